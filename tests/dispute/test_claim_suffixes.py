"""Replay accepts every fraud proof that a game yields, whatever a party's signature names."""

from functools import cache

import pytest
from msgspec.structs import replace

from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.amendments import (
    UPPER_LEVEL,
    TrainingAmendment,
    TrainingChange,
    hash_training,
)
from roundledger.protocol.api.disputes import ClaimsAnswer
from tests.client.scenarios import SMALL_DECODER
from tests.support.games import CHALLENGER, GameFixture, play_game

TWO_LEVELS = (TrainingAmendment(change=TrainingChange(upper_step_factor=2), first_round=1),)


def build_training(level_count):
    return (*TWO_LEVELS, *[UPPER_LEVEL] * level_count)


@cache
def create_fixture(level_count):
    fixture = GameFixture("decoder", SMALL_DECODER)
    fixture.program = fixture.program.amend_training(build_training(level_count))
    fixture.dataset.training = fixture.program.training
    return fixture


def sign_claim(fixture, claim, level_count):
    suffix = hash_training(build_training(level_count))
    return fixture.keys[CHALLENGER].sign(fixture.run.run_id, claim.body, suffix)


def play_false_challenge(fixture, level_count):
    def sign_again(question, answers):
        if isinstance(answer := answers.get(CHALLENGER), ClaimsAnswer):
            answers[CHALLENGER] = ClaimsAnswer(sign_claim(fixture, answer.claim, level_count))
        return answers

    game, parties = fixture.create_game(fixture.program, corrupt_operation(fixture.program, 0, 9))
    return play_game(game, parties, sign_again)


def verify_like_replay(fixture, proof):
    key = fixture.public_keys[CHALLENGER]
    verify_fraud_proof(fixture.run.run_id, fixture.program, proof, key, TWO_LEVELS)


@pytest.mark.parametrize("claimed_count", range(4))
@pytest.mark.parametrize("slot_count", range(2))
def test_only_a_claim_that_names_the_level_of_its_slot_gives_a_proof(slot_count, claimed_count):
    fixture = create_fixture(slot_count)
    game = play_false_challenge(fixture, claimed_count)
    assert len(game.fraud_proofs) == (claimed_count == slot_count)
    for proof in game.fraud_proofs:
        verify_like_replay(fixture, proof)


def test_stored_proof_that_names_the_upper_level_twice_verifies():
    fixture = create_fixture(1)
    [proof] = play_false_challenge(fixture, 1).fraud_proofs
    verify_like_replay(fixture, replace(proof, claim=sign_claim(fixture, proof.claim, 2)))
