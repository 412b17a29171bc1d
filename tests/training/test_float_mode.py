"""A thread with another floating-point mode computes nothing that could be signed."""

import ctypes
import platform
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import VerificationError
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import (
    ExecutionFailedError,
    execute_contribution,
)
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.self_test import verify_program
from tests.client.scenarios import build_decoder_recipe
from tests.support.runs import TEST_TEXT

pytestmark = [
    pytest.mark.skipif(
        (sys.platform, platform.machine()) != ("linux", "x86_64"), reason="sets the MXCSR register"
    ),
    pytest.mark.parametrize(
        "mode_bits",
        [0x8000, 0x0040, 0x2000, 0x4000, 0x6000],
        ids=["flush to zero", "denormals are zero", "downward", "upward", "toward zero"],
    ),
]


def call_in_mode(mode_bits, function, *arguments):
    """The mode ends with its thread."""

    def set_mode():
        library, environment = ctypes.CDLL("libm.so.6"), (ctypes.c_uint32 * 8)()
        library.fegetenv(environment)
        environment[7] |= mode_bits
        library.fesetenv(environment)

    with ThreadPoolExecutor(1, initializer=set_mode) as pool:
        return pool.submit(function, *arguments).result()


def test_self_test_names_the_mode(mode_bits):
    with pytest.raises(VerificationError, match="this process"):
        call_in_mode(mode_bits, verify_program, load_program(build_decoder_recipe()), None)


@pytest.mark.parametrize("is_fused", [True, False])
def test_mode_that_changes_later_fails_the_execution_but_not_the_program(mode_bits, is_fused):
    program = load_program(build_decoder_recipe())
    program = program if is_fused else program.remove_fused_paths()
    weights = build_initial_weights(program)
    inputs = program, Slot(1, weights.digest, 0), weights, WholeDataset(TEST_TEXT)
    with pytest.raises(ExecutionFailedError, match="this process") as caught:
        call_in_mode(mode_bits, execute_contribution, *inputs)
    assert not caught.value.is_program_defect
