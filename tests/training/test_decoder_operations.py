"""The Python-integer reference, the NumPy operations and the compiled kernels agree."""

import math
import os
import subprocess
import sys

import numpy as np
import pytest

from roundledger.training.decoder.compiler import CompiledRoutine
from roundledger.training.decoder.model import PARAMETERS, TOKENS, Instruction, Routine
from roundledger.training.decoder.operations import (
    EXPONENT_TABLE,
    VALUE_LIMIT,
    Opcode,
    apply_operation,
)
from tests.training import decoder_reference

TOKENS_SHAPE = (32, 17)
# (opcode, input shapes, arguments), with the largest dimensions that the settings allow.
CASES = [
    (Opcode.SLICE_TENSOR, [PARAMETERS], (48, 16, 32, 2**19)),
    (Opcode.EMBED_TOKENS, [TOKENS, (256, 16), (16, 16)], ()),
    (Opcode.MULTIPLY_MATRICES, [(8, 512), (512, 16)], (1, 0, 0, 16)),
    (Opcode.MULTIPLY_MATRICES, [(512, 8), (512, 16)], (1, 1, 0, 20)),
    # This shift keeps the largest possible sum below saturation.
    (Opcode.MULTIPLY_MATRICES, [(8, 512), (16, 512)], (1, 0, 1, 32)),
    (Opcode.MULTIPLY_MATRICES, [(64, 16), (64, 16)], (2, 0, 1, 18)),
    (Opcode.MULTIPLY_MATRICES, [(64, 32), (64, 16)], (2, 1, 0, 18)),
    (Opcode.MULTIPLY_MATRICES, [(64, 32), (64, 16)], (2, 0, 0, 16)),
    (Opcode.SWAP_AXES, [(32, 64)], (16, 4, 16, 16)),
    (Opcode.SWAP_AXES, [(128, 16)], (4, 16, 16, 64)),
    (Opcode.ADD_MATRICES, [(16, 64), (16, 64)], ()),
    (Opcode.MASK_INACTIVE, [(16, 64), (16, 64)], ()),
    (Opcode.NORMALIZE_ROWS, [(16, 16)], ()),
    (Opcode.NORMALIZE_ROWS, [(16, 256)], ()),
    (Opcode.BACKPROPAGATE_NORM, [(16, 16), (16, 16)], (4,)),
    (Opcode.BACKPROPAGATE_NORM, [(16, 256), (16, 256)], (8,)),
    (Opcode.APPLY_SOFTMAX, [(64, 32)], (1,)),
    (Opcode.APPLY_SOFTMAX, [(16, 256)], (0,)),
    (Opcode.BACKPROPAGATE_SOFTMAX, [(16, 256), (16, 256)], ()),
    (Opcode.SUBTRACT_TARGETS, [(32, 256), TOKENS], ()),
    (Opcode.SUM_BY_TOKEN, [(512, 16), TOKENS], ()),
    (Opcode.SUM_BY_POSITION, [(512, 16)], (16,)),
    (Opcode.UPDATE_TENSOR, [(32, 64), (32, 64)], ()),
]
DISTRIBUTIONS = {
    "zero": lambda generator, shape: np.zeros(shape),
    "tiny": lambda generator, shape: generator.integers(-3, 4, shape),
    "typical": lambda generator, shape: generator.integers(-(2**16), 2**16, shape),
    "uniform": lambda generator, shape: generator.integers(-VALUE_LIMIT, VALUE_LIMIT, shape),
    "maximum": lambda generator, shape: np.full(shape, VALUE_LIMIT),
    "minimum": lambda generator, shape: np.full(shape, -VALUE_LIMIT),
    "extreme": lambda generator, shape: generator.choice([-VALUE_LIMIT, VALUE_LIMIT - 1], shape),
    "sparse": lambda generator, shape: VALUE_LIMIT * (generator.random(shape) < 0.01),
}
# The distributions of the first and of the remaining inputs.
DISTRIBUTION_PAIRS = [(name, name) for name in DISTRIBUTIONS] + [
    ("extreme", "tiny"),
    ("tiny", "extreme"),
    ("maximum", "minimum"),
    ("typical", "sparse"),
]


def run_kernel(opcode, inputs, arguments, output_shape):
    """Run one compiled instruction, whose matrix inputs are sliced from the parameters."""
    instructions, names, matrices = [], [], []
    tokens = np.zeros(TOKENS_SHAPE, np.uint8)
    for value in inputs:
        if value.dtype == np.uint8:
            tokens = value
            names.append(TOKENS)
            continue
        names.append(PARAMETERS if value.ndim == 1 else f"input{len(names)}")
        if value.ndim == 2:
            location = (sum(matrix.size for matrix in matrices), *value.shape, VALUE_LIMIT)
            instructions.append(
                Instruction(names[-1], value.shape, Opcode.SLICE_TENSOR, (PARAMETERS,), location)
            )
        matrices.append(value)
    instructions.append(Instruction("output", output_shape, opcode, tuple(names), arguments))
    routine = CompiledRoutine(Routine(tokens.shape, tuple(instructions), ("output",)))
    result = routine.compute_results(np.concatenate(matrices, axis=None), tokens.tobytes())
    return result.reshape(output_shape)


def create_input(generator, opcode, shape, distribution):
    draw_values = DISTRIBUTIONS[distribution]
    if shape == TOKENS:
        window_count = 2 if opcode is Opcode.SUBTRACT_TARGETS else TOKENS_SHAPE[0]
        return (draw_values(generator, TOKENS_SHAPE)[:window_count] % 256).astype(np.uint8)
    return draw_values(generator, 1024 if shape == PARAMETERS else shape).astype(np.int32)


def test_cases_cover_every_opcode():
    assert {opcode for opcode, _, _ in CASES} == set(Opcode)


@pytest.mark.parametrize(("opcode", "shapes", "arguments"), CASES)
def test_three_implementations_agree(opcode, shapes, arguments):
    generator = np.random.default_rng(opcode)
    for pair in DISTRIBUTION_PAIRS:
        inputs = [
            create_input(generator, opcode, shape, pair[min(index, 1)])
            for index, shape in enumerate(shapes)
        ]
        lists = [value.tolist() for value in inputs]
        expected = np.array(
            decoder_reference.apply_operation(opcode.name.lower(), lists, arguments)
        )
        assert np.array_equal(apply_operation(opcode, inputs, arguments), expected), pair
        assert np.array_equal(run_kernel(opcode, inputs, arguments, expected.shape), expected), pair


def test_exponent_table_approximates_exp():
    expected = [math.exp(-index / 256) for index in range(len(EXPONENT_TABLE))]
    np.testing.assert_allclose(EXPONENT_TABLE / 2**30, expected, atol=2e-7)


def test_matrix_kernel_is_exact_without_wide_vector_registers(tmp_path):
    code = """
import numpy as np
from roundledger.training.decoder.matmul import multiply_matrices
left, right, output = np.random.default_rng(0).integers(-2**18, 2**18, (3, 32, 32), np.int32)
multiply_matrices(output, left, right, np.array([1, 0, 0, 20]), np.zeros(2 * left.size))
print(np.array_equal(output, (left.astype(np.int64) @ right + 2**19) >> 20))
"""
    variables = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    assert subprocess.check_output([sys.executable, "-c", code], env=variables) == b"True\n"
