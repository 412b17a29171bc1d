"""The training of a slot carries its level, and each signed digest selects one of the two."""

import pytest
from msgspec.structs import replace

from roundledger.protocol.amendments import (
    UPPER_LEVEL,
    Amendments,
    TrainingAmendment,
    TrainingChange,
    get_work_factor,
    hash_training,
    select_named_training,
)
from roundledger.training.dataset import WholeDataset
from roundledger.training.registry import load_program
from roundledger.training.sequential import SequentialRun
from tests.client.scenarios import build_decoder_recipe
from tests.support.runs import TEST_TEXT


def build_amendments(**changes_by_round):
    return Amendments(
        training=tuple(
            TrainingAmendment(change=change, first_round=int(name.removeprefix("round_")))
            for name, change in changes_by_round.items()
        )
    )


AMENDMENTS = build_amendments(
    round_2=TrainingChange(upper_step_factor=4),
    round_4=TrainingChange(local_steps=3),
    round_6=TrainingChange(upper_step_factor=1),
)


@pytest.mark.parametrize("round_number,factor", [(1, 1), (2, 4), (5, 4), (6, 1)])
def test_digest_of_each_level_selects_that_level(round_number, factor):
    lower, upper = (AMENDMENTS.select_level(round_number, item) for item in (False, True))
    assert (get_work_factor(lower.training), get_work_factor(upper.training)) == (1, factor)
    for level in (lower, upper):
        assert AMENDMENTS.select_named(round_number, level.compute_named_digest()) == level
        digest = hash_training(level.training)
        assert select_named_training(AMENDMENTS.training, round_number, digest) == level.training
    assert AMENDMENTS.select_named(round_number, bytes(32)) == lower


def test_round_with_one_level_ignores_a_digest_of_the_upper_level():
    training = (*AMENDMENTS.training, UPPER_LEVEL)
    digest = Amendments(training=training).compute_digest()
    assert AMENDMENTS.select_named(6, digest) == AMENDMENTS
    assert select_named_training(AMENDMENTS.training, 6, hash_training(training)) == training[:-1]


@pytest.mark.parametrize("is_upper,local_steps", [(False, 2), (True, 8)])
def test_slot_equals_that_of_a_plain_program_with_its_steps(is_upper, local_steps):
    recipe, dataset = build_decoder_recipe(), WholeDataset(TEST_TEXT)
    settings = recipe.program.settings | {"local_steps": local_steps}
    plain_recipe = replace(recipe, program=replace(recipe.program, settings=settings))
    run = SequentialRun(recipe, dataset)
    run.amendments = build_amendments(round_1=TrainingChange(upper_step_factor=4))
    actual = run.execute_slot(1, is_upper)
    expected = SequentialRun(plain_recipe, dataset).execute_slot(1)
    assert actual.step_digests == expected.step_digests
    assert actual.stripe_payloads == expected.stripe_payloads


@pytest.mark.parametrize("is_upper", [False, True])
def test_sequential_data_advances_by_the_upper_steps_at_both_levels(is_upper):
    program = load_program(build_decoder_recipe())
    programs = {
        number: program.amend_training(AMENDMENTS.select_level(number, is_upper).training)
        for number in range(1, 8)
    }
    assert [item.step_stride for item in programs.values()] == [2, 8, 8, 12, 12, 3, 3]
    counts = [item.count_earlier_steps(number) for number, item in programs.items()]
    assert counts == [0, 2, 10, 18, 30, 42, 45]
