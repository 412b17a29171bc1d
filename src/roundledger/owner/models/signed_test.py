"""Computes the digests with which volunteers and referees test their devices."""

from collections.abc import Callable

from roundledger.network.runtime import count_usable_cores, read_memory_limit_bytes
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import WEIGHT_BYTES, Recipe
from roundledger.training.device_test import compute_test_digests, has_same_device_test
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.llama.memory import estimate_cpu_needs
from roundledger.training.program import format_gib
from roundledger.training.registry import load_program

# In parameters times tokens. A small model's operations are too short to divide.
WORK_PER_THREAD, MAX_THREAD_COUNT = 2**36, 8


class SignedTest:
    """Its constructor refuses a machine that is too small, before the data is tokenized."""

    def __init__(self, recipe: Recipe, predecessor: Manifest | None) -> None:
        self._program, self._inherited_digests = load_program(recipe), tuple[Digest, ...]()
        if predecessor and has_same_device_test(self._program, load_program(predecessor.recipe)):
            self._inherited_digests = predecessor.extensions.self_test_digests
        dimensions = Dimensions(**recipe.program.settings)
        useful_count = 1 + dimensions.parameter_count * dimensions.token_count // WORK_PER_THREAD
        self._thread_count = min(useful_count, MAX_THREAD_COUNT, count_usable_cores())
        step_bytes = estimate_cpu_needs(dimensions).execution_bytes
        needed_bytes = step_bytes + WEIGHT_BYTES * recipe.parameter_count
        if not self._inherited_digests and needed_bytes > (limit := read_memory_limit_bytes()):
            raise ConfigurationError(
                f"the self-test's digests need {format_gib(needed_bytes)} of memory, and this "
                f"machine has {format_gib(limit)}. Use a larger one, or set sign_self_test = false "
                "in [model]; every GPU host then needs that memory, and the time, at each start"
            )

    def compute_digests(self, report_note: Callable[[str], None]) -> tuple[Digest, ...]:
        """A wrong digest would lock every correct device out, so two executions must agree."""
        if self._inherited_digests:
            return self._inherited_digests
        results = []
        for number in (1, 2):
            report_note(f"Computing the self-test's steps on the CPU ({number} of 2).")
            results.append(compute_test_digests(self._program, f"cpu:{self._thread_count}"))
        if results[0] != results[1]:
            raise VerificationError(
                "two executions of the self-test's steps differ; check this machine's memory"
            )
        return results[0]
