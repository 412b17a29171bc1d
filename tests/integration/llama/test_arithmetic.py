"""The `llama` program computes the right gradients, and the same bytes in every configuration."""

import os
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.training.device_test import verify_device
from roundledger.training.llama.calls import Call, Symbol
from roundledger.training.llama.evaluation import compute_mean_loss
from roundledger.training.llama.fused import load_weights
from roundledger.training.llama.model import GradientPass
from roundledger.training.llama.runtime import load_backend, run_reference
from roundledger.training.llama.self_test import compare_backend
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.values import ValueType
from tests.integration.llama.support import (
    IRREGULAR_SETTINGS,
    NARROW_HEAD_SETTINGS,
    WIDE_HEAD_SETTINGS,
    create_extreme_weights,
    create_program,
    execute_slot,
)


@pytest.mark.parametrize("settings", [IRREGULAR_SETTINGS, WIDE_HEAD_SETTINGS, NARROW_HEAD_SETTINGS])
def test_gradients_match_autograd(settings):
    program, backend = create_program({**settings, "layer_count": 2}), load_backend("cpu")
    dimensions = program.dimensions
    vector = load_weights(backend, build_initial_weights(program).get_stripes())
    windows = torch.randint(320, (2, 193), generator=torch.Generator().manual_seed(0))
    columns = (part.reshape(-1, 1) for part in (windows[:, :-1], windows[:, 1:]))
    gradients = GradientPass(backend, dimensions, vector).compute_gradients(*columns)
    weights = {
        name: backend.select_matrix(vector, *matrix).requires_grad_()
        for name, matrix in dimensions.matrices.items()
    }
    compute_mean_loss(dimensions, weights, windows).backward()
    for (name, weight), gradient in zip(weights.items(), gradients, strict=True):
        assert (gradient - weight.grad).norm() < 0.05 * weight.grad.norm(), name


@pytest.mark.parametrize("settings", [{}, IRREGULAR_SETTINGS, WIDE_HEAD_SETTINGS])
def test_fused_steps_equal_their_operations(settings):
    program = create_program(settings)
    assert execute_slot(program) == execute_slot(program.remove_fused_paths())


@pytest.mark.parametrize("kind", [None, "zero", "largest", "random", "all magnitudes"])
def test_tiles_equal_the_backend_for_any_base_weights(kind):
    """The reference raises on any value that is not finite."""
    program = create_program({**IRREGULAR_SETTINGS, "layer_count": 2})
    weights = create_extreme_weights(program, kind) if kind else build_initial_weights(program)
    compare_backend(program, weights.get_stripes(), leaf_count=11)


@pytest.mark.parametrize("settings", [WIDE_HEAD_SETTINGS, NARROW_HEAD_SETTINGS])
def test_other_head_widths_pass_the_self_tests(settings):
    program = create_program(settings)
    compare_backend(program, create_extreme_weights(program, "all magnitudes").get_stripes(), 11)
    load_program(program.get_probe_recipe()).run_self_test()


def test_a_recipe_omits_the_head_settings_that_earlier_releases_imply():
    settings = create_program({"head_width": 64, "head_count": 0}).recipe.program.settings
    assert not {"head_width", "head_count"} & settings.keys()


@pytest.mark.parametrize(
    "variables",
    [
        {"OMP_NUM_THREADS": "3"},
        {"OMP_NUM_THREADS": "1", "ATEN_CPU_CAPABILITY": "default", "NUMBA_CPU_NAME": "generic"},
        {"OMP_NUM_THREADS": "2", "ATEN_CPU_CAPABILITY": "avx2", "ONEDNN_MAX_CPU_ISA": "AVX2"},
    ],
)
def test_known_answer_holds_with_other_instruction_sets(variables):
    code = "from roundledger.training.registry import run_self_test; run_self_test('llama')"
    subprocess.run([sys.executable, "-c", code], env=os.environ | variables, check=True)


def test_self_test_names_an_inexact_kernel(monkeypatch):
    def sum_in_float(gradient):
        return gradient.square().sum(-1, keepdim=True)

    monkeypatch.setattr(load_backend("cpu"), "compute_row_squares", sum_in_float)
    with pytest.raises(VerificationError, match="compute_row_squares"):
        create_program().run_self_test()


def test_comparison_with_the_cpu_finds_a_fault_that_no_sampled_tile_holds(monkeypatch):
    def compute_swiglu(gate_up):
        output = cpu.compute_swiglu(gate_up)
        output[20, 100] = 1
        return output

    cpu, program = load_backend("cpu"), create_program()
    faulty = SimpleNamespace(**vars(cpu) | {"compute_swiglu": compute_swiglu})
    for module in ("fused", "runtime"):
        target = f"roundledger.training.llama.{module}.load_backend"
        monkeypatch.setattr(target, {"cpu": cpu, "faulty": faulty, "exact": cpu}.get)
    program.device = "exact"
    verify_device(program, ())
    program.device = "faulty"
    program.run_self_test()
    with pytest.raises(VerificationError, match="differently from the CPU"):
        verify_device(program, ())


@pytest.mark.parametrize("value", [np.nan, np.inf, 3e38])
def test_inputs_without_a_portable_result_are_rejected(value):
    call = Call("quantize_rows", (Symbol("rows", ValueType((1, 64), np.float32)), 1))
    with pytest.raises(VerificationError):
        run_reference(call, [np.full((1, 64), value, np.float32)], 0)


@pytest.mark.parametrize(("device", "message"), [("gpu", "is not auto"), ("cuda:99", "NVIDIA")])
def test_an_absent_device_is_an_error(device, message):
    with pytest.raises(ConfigurationError, match=message):
        load_program(create_program().recipe, device)
