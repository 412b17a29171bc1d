"""The Triton kernels without a GPU: interpreted for their logic, and compiled for their opcodes."""

import os
import re
import subprocess
import sys
from contextlib import suppress
from types import SimpleNamespace

import pytest
import torch
import triton
from triton.backends.compiler import GPUTarget

from roundledger.network.runtime import SINGLE_THREAD_ENVIRONMENT
from roundledger.training.llama import gpu, reference
from roundledger.training.llama.fused import DeviceVector
from roundledger.training.llama.gpu import primitives
from roundledger.training.llama.model import create_state, run_step
from tests.integration.llama.support import IRREGULAR_SETTINGS, WIDE_HEAD_SETTINGS, create_program

SHARED_MEMORY_KIB = {86: 99, 90: 227, 120: 99}
FLOAT_OPCODE = re.compile(r"\.(b?f16|t?f32|f64|e\dm\d)")
# ptxas may contract an `add` or a `mul` that has no `.rn`, or that works on pairs.
EXACT_OPCODE = re.compile(
    r"(add|sub|mul|div|rcp|sqrt)\.rn\.f32|(abs|neg|min|max|mov|selp)\.f32|setp\.\w+\.(f32|bf16)"
    r"|cvt\.(rn\.f32\.[su]\d+|rzi\.s32\.f32|rn\.bf16(x2)?\.f32|f32\.bf16)"
)


@pytest.mark.parametrize(
    "arguments",
    [
        ["86", "64"],
        ["90", "64"],
        ["86", "64", "all magnitudes"],
        ["86", "32", "", "two-passes"],
        ["90", "128"],
    ],
)
@pytest.mark.long
def test_interpreted_kernels_give_the_digests_of_the_cpu(arguments):
    command = [sys.executable, "-m", "tests.integration.llama.interpreted_gpu", *arguments]
    environment = os.environ | SINGLE_THREAD_ENVIRONMENT | {"TRITON_INTERPRET": "1"}
    subprocess.run(command, env=environment, check=True)


def intercept_launches(monkeypatch, capability):
    """Return a dictionary that collects each kernel, compiled instead of launched."""
    kernels, run_kernel = {}, triton.JITFunction.run

    def compile_kernel(function, *arguments, warmup, **options):
        kernel = run_kernel(function, *arguments, warmup=True, **options)
        kernels[kernel.hash] = kernel

    driver = SimpleNamespace(
        get_current_target=lambda: GPUTarget("cuda", capability, 32),
        get_current_device=lambda: f"sm_{capability}",
        get_current_stream=lambda device: None,
    )
    monkeypatch.setattr(triton.runtime.driver, "_active", driver)
    monkeypatch.setattr(triton.JITFunction, "run", compile_kernel)
    return kernels


def list_inexact_opcodes(kernel):
    ptx = re.sub(r"//.*", "", kernel.asm["ptx"])
    opcodes = set(re.findall(r"(?<![\w.%$\"/])[a-z]\w*(?:\.[\w:]+)+", ptx))
    inexact = [
        item for item in opcodes if FLOAT_OPCODE.search(item) and not EXACT_OPCODE.fullmatch(item)
    ]
    # A float sum is `add.rn.f32` in PTX, so only Triton's IR shows that its order is unspecified.
    reductions = re.findall(r'"tt\.reduce".*?tt\.reduce\.return', kernel.asm["ttir"], re.DOTALL)
    return inexact + re.findall(r"arith\.(?:add|mul)f", "".join(reductions))


@pytest.mark.parametrize("settings", [IRREGULAR_SETTINGS, WIDE_HEAD_SETTINGS], ids=["64", "128"])
@pytest.mark.parametrize("capability", SHARED_MEMORY_KIB)
def test_compiled_kernels_have_only_exact_opcodes(monkeypatch, capability, settings):
    kernels = intercept_launches(monkeypatch, capability)
    backend = SimpleNamespace(**reference.FUNCTIONS | gpu.create_functions("meta", capability))
    dimensions = create_program(settings).dimensions
    weights = torch.empty(dimensions.parameter_count, device="meta")
    tokens = torch.empty((dimensions.token_count, 1), dtype=torch.int32, device="meta")
    run_step(backend, dimensions, 0, create_state(backend, dimensions, weights), tokens, tokens)
    gpu.updates.select_balanced(tokens.flatten(), 57)
    with suppress(NotImplementedError):  # A meta tensor has no digest to copy out.
        DeviceVector(backend, weights)
    assert "hash_parents_kernel" in {kernel.name for kernel in kernels.values()}
    for kernel in kernels.values():
        assert list_inexact_opcodes(kernel) == [], kernel.name
        assert kernel.metadata.shared <= 1024 * SHARED_MEMORY_KIB[capability], kernel.name


def test_default_compiler_options_would_be_reported(monkeypatch):
    kernels, vector = intercept_launches(monkeypatch, 86), torch.empty(64, device="meta")
    monkeypatch.setattr(primitives, "EXACT_OPTIONS", {})
    gpu.parameters.apply_adam([vector] * 3, [vector], vector, 0.1)
    (kernel,) = kernels.values()
    assert "fma.rn.f32" in list_inexact_opcodes(kernel)
