"""Whole steps at a run's own size, whose digests the owner signs and every device must match.

The test depends on neither the data nor the seed, so a successor with the same model inherits it.
"""

from collections.abc import Sequence

from msgspec import structs

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest, create_hasher
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.recipe import Recipe
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import execute_contribution
from roundledger.training.program import Program
from roundledger.training.registry import build_initial_weights, load_program

DEVICE_TEST_BYTES = 2**18


def build_test_dataset() -> WholeDataset:
    return WholeDataset(create_hasher("self-test").digest(DEVICE_TEST_BYTES))


def _build_recipe(program: Program) -> Recipe | None:
    recipe = program.get_device_test_recipe()
    return recipe and structs.replace(recipe, seed=0, dataset=build_test_dataset().spec)


def has_same_device_test(first: Program, second: Program) -> bool:
    inputs = [
        recipe and (recipe.program, recipe.stripe_bounds, recipe.update_codec, recipe.norm_cap)
        for recipe in map(_build_recipe, (first, second))
    ]
    return inputs[0] == inputs[1]


def compute_test_digests(program: Program, device: str = "cpu") -> tuple[Digest, ...]:
    """Return the state after each step, or nothing for a program without this test."""
    if not (recipe := _build_recipe(program)):
        return ()
    test_program = load_program(recipe)
    test_program.device = device
    weights = build_initial_weights(test_program)
    slot = Slot(RoundNumber(1), weights.digest, ParticipantIndex(0))
    execution = execute_contribution(test_program, slot, weights, build_test_dataset())
    return (*execution.step_digests, execution.update_digest)


def verify_device(program: Program, signed_digests: Sequence[Digest]) -> None:
    """Without `signed_digests`, compare any other device than the CPU with this machine's CPU."""
    if not signed_digests and program.device == "cpu":
        return
    actual = compute_test_digests(program, program.device)
    expected = signed_digests or compute_test_digests(program)
    source = "the owner's CPU" if signed_digests else "the CPU"
    for index in range(max(len(actual), len(expected))):
        if tuple(actual[index : index + 1]) != tuple(expected[index : index + 1]):
            raise VerificationError(
                f"device {program.device!r} computed step {index} differently from {source}; "
                "its contributions would fail audits"
            )
