"""Compares a contribution of the Triton kernels with the CPU's. Run it with TRITON_INTERPRET=1."""

import dataclasses
import sys

import numpy as np
import torch
import triton.language as tl
from msgspec.structs import replace
from triton.runtime import interpreter

from roundledger.protocol.recipe import CHUNK_PARAMETERS, CodecName, CodecSpec
from roundledger.training.llama import cpu, gpu, placement
from roundledger.training.llama.runtime import load_backend
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.values import hash_value
from tests.integration.llama.support import create_extreme_weights, create_program, execute_slot


def convert_float(values, input_dtype, output_dtype, rounding_mode):
    """Round to nearest even, as compiled kernels do. Triton 3.6's interpreter truncates."""
    tensor = torch.from_numpy(np.array(values))
    if (input_dtype, output_dtype) == (tl.float32, tl.bfloat16):
        return tensor.bfloat16().view(torch.uint16).numpy()
    assert (input_dtype, output_dtype) == (tl.bfloat16, tl.float32)
    return tensor.view(torch.bfloat16).float().numpy()


def patch_interpreter():
    patch_tensor, patch_language = interpreter._patch_lang_tensor, interpreter._patch_lang
    patched_modules = set()

    def patch_index(tensor, scope):
        """NumPy 2.4 no longer converts an array of one element to an integer."""
        patch_tensor(tensor, scope)
        scope.set_attr(tensor, "__index__", lambda self: int(self.handle.data.item()))

    def patch_language_once(function):
        """The interpreter would patch `triton.language` at every call, which takes milliseconds."""
        if function.__module__ not in patched_modules:
            patched_modules.add(function.__module__)
            patch_language(function)
        return interpreter._LangPatchScope()

    interpreter._convert_float, interpreter._patch_lang_tensor = convert_float, patch_index
    interpreter._patch_lang = patch_language_once
    # Without `debug`, it would compute each overflow check and then discard the result.
    builder = interpreter.interpreter_builder
    builder.options = dataclasses.replace(builder.options, sanitize_overflow=False)


def compare_selections(backend):
    """Compare the GPU's `balanced` encoder with the codec on ties, zeros and extreme values."""
    generator = np.random.default_rng(0)
    shifts = np.repeat([9, 11, 16, 24, 30, 31, 20], CHUNK_PARAMETERS)[:-100]
    values = generator.integers(-(2**31), 2**31, len(shifts)) >> shifts
    sparse = values[:CHUNK_PARAMETERS] * (generator.random(CHUNK_PARAMETERS) < 0.005)
    constants = np.repeat([0, 2**20, -1], CHUNK_PARAMETERS)
    trained = torch.from_numpy(np.concatenate([sparse, constants, values])).float()
    base, recipe = torch.zeros(len(trained), dtype=torch.int32), create_program().recipe
    for capacity, norm_cap in (57, 64), (57, 2**20), (1, 64), (CHUNK_PARAMETERS, 2**20):
        spec = CodecSpec(CodecName.BALANCED, capacity, 1)
        arguments = trained, base, 1.0, replace(recipe, update_codec=spec, norm_cap=norm_cap)
        assert backend.encode_segment(*arguments) == cpu.encode_segment(*arguments), capacity


def main(capability, head_width, weights_kind="", variant=""):
    heads = {"head_width": int(head_width), "head_count": 0 if head_width == "64" else 2}
    program = create_program(
        {"width": 192, "mlp_width": 64, "vocabulary_size": 192, "local_steps": 1, **heads}
    )
    weights = build_initial_weights(program)
    weights = create_extreme_weights(program, weights_kind) if weights_kind else weights
    expected = execute_slot(program, weights)
    patch_interpreter()
    placement.SEGMENT_SIZE = placement.TRANSFER_SIZE = 2**15
    placement.HEAD_SLICE_TOKENS, placement.HEAD_SLICE_ENTRIES = 64, 128
    device = placement.format_device("cpu", placement.Placement(variant))
    vars(backend := load_backend(device)).update(gpu.create_functions("cpu", int(capability)))
    assert execute_slot(load_program(program.recipe, device), weights) == expected
    if variant:
        compare_selections(backend)
    for size in (1024, 1088) if variant else ():
        vector, hasher = torch.rand(size), backend.create_vector_hasher(size)
        for segment in vector.split(512):
            hasher.add_segment(segment)
        assert hasher.compute_digest() == hash_value(vector.numpy())


if __name__ == "__main__":
    main(*sys.argv[1:])
