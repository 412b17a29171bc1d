"""The decoder's operations in plain NumPy. These are what the referee executes.

Every operand is an int64 matrix with 16 fraction bits and a magnitude of at most `VALUE_LIMIT`,
except `tokens`, which has one row per window: the input bytes and then one more byte.
"""

from collections.abc import Callable, Sequence
from enum import IntEnum, auto

import numpy as np
from numpy.typing import NDArray

from roundledger.training.graph import Value

Matrix = NDArray[np.int64]

FRACTION_BITS = 16
ONE = 1 << FRACTION_BITS
VALUE_LIMIT = 1 << 22
WEIGHT_LIMIT = 1 << 19
VOCABULARY_SIZE = 256
# A sum of this many products stays within 2 ** 53, where float64 arithmetic is exact.
MAX_INNER_DIMENSION = 512
# Gradients that sum over all tokens are scaled down by this many bits, to avoid saturation.
GRADIENT_SHIFT = 4
# Each local step moves each tensor by this root mean square, which is 2 ** -11.
STEP_SIZE = 32

# The table holds exp(-index / 256) with 30 fraction bits. Its last entry is 0.
EXPONENT_SHIFT = 8
LAST_EXPONENT_INDEX = 4095
_EXPONENT_RATIO = 1069555701


class Opcode(IntEnum):
    SLICE_TENSOR = auto()
    EMBED_TOKENS = auto()
    MULTIPLY_MATRICES = auto()
    SWAP_AXES = auto()
    ADD_MATRICES = auto()
    MASK_INACTIVE = auto()
    NORMALIZE_ROWS = auto()
    BACKPROPAGATE_NORM = auto()
    APPLY_SOFTMAX = auto()
    BACKPROPAGATE_SOFTMAX = auto()
    SUBTRACT_TARGETS = auto()
    SUM_BY_TOKEN = auto()
    SUM_BY_POSITION = auto()
    UPDATE_TENSOR = auto()


def _build_exponent_table() -> Matrix:
    entries = [1 << 30]
    while len(entries) < LAST_EXPONENT_INDEX:
        entries.append((entries[-1] * _EXPONENT_RATIO + (1 << 29)) >> 30)
    return np.array([*entries, 0], np.int64)


EXPONENT_TABLE = _build_exponent_table()


def _shift_rounded(values: Matrix, shift: int) -> Matrix:
    return (values + (1 << (shift - 1))) >> shift


def _compute_isqrt(values: Matrix) -> Matrix:
    """Return exact floors of square roots. IEEE 754 rounding guarantees that below 2 ** 52."""
    roots: Matrix = np.sqrt(values).astype(np.int64)
    return roots


def _sum_rows(values: Matrix) -> Matrix:
    sums: Matrix = values.sum(axis=1, keepdims=True)
    return sums


def _compute_inverse_norms(values: Matrix) -> Matrix:
    return (1 << 32) // _compute_isqrt(_sum_rows(values * values) // values.shape[1] + ONE)


def slice_tensor(
    parameters: Matrix, offset: int, row_count: int, column_count: int, limit: int
) -> Matrix:
    tensor = parameters[offset : offset + row_count * column_count]
    return tensor.clip(-limit, limit).reshape(row_count, column_count)


def embed_tokens(tokens: Matrix, embedding: Matrix, positions: Matrix) -> Matrix:
    return (embedding[tokens[:, :-1]] + positions).reshape(-1, embedding.shape[1])


def multiply_stacks(
    left: Value, right: Value, batch_count: int, transpose_left: int, transpose_right: int
) -> NDArray[np.float64]:
    """Multiply `batch_count` pairs of matrices, which are stacked along the rows."""
    lefts = left.astype(np.float64).reshape(batch_count, -1, left.shape[1])
    rights = right.astype(np.float64).reshape(batch_count, -1, right.shape[1])
    products = (lefts.mT if transpose_left else lefts) @ (rights.mT if transpose_right else rights)
    return products.reshape(-1, products.shape[2])


def multiply_matrices(
    left: Matrix,
    right: Matrix,
    batch_count: int,
    transpose_left: int,
    transpose_right: int,
    shift: int,
) -> Matrix:
    products = multiply_stacks(left, right, batch_count, transpose_left, transpose_right)
    return _shift_rounded(products.astype(np.int64), shift)


def swap_axes(
    values: Matrix, first_count: int, second_count: int, inner_count: int, column_count: int
) -> Matrix:
    """Exchange the middle axes of `values`, viewed as (outer, first, second, inner)."""
    blocks = values.reshape(-1, first_count, second_count, inner_count)
    return blocks.swapaxes(1, 2).reshape(-1, column_count)


def add_matrices(left: Matrix, right: Matrix) -> Matrix:
    return left + right


def mask_inactive(values: Matrix, activations: Matrix) -> Matrix:
    """Keep `values` where `activations` is positive. This is both ReLU and its derivative."""
    return values * (activations > 0)


def normalize_rows(values: Matrix) -> Matrix:
    return _shift_rounded(values * _compute_inverse_norms(values), FRACTION_BITS)


def backpropagate_norm(gradient: Matrix, values: Matrix, width_bits: int) -> Matrix:
    """Return the gradient at the input of `normalize_rows`, which has 2 ** width_bits columns."""
    inverse_norms = _compute_inverse_norms(values)
    outputs = _shift_rounded(values * inverse_norms, FRACTION_BITS)
    means = _shift_rounded(_sum_rows(gradient * outputs), FRACTION_BITS + width_bits)
    projected = gradient - _shift_rounded(outputs * means, FRACTION_BITS)
    return _shift_rounded(projected * inverse_norms, FRACTION_BITS)


def apply_softmax(scores: Matrix, is_causal: int) -> Matrix:
    """Return the softmax of each row. Causal scores are square matrices stacked along the rows."""
    row_count, column_count = scores.shape
    if is_causal:
        is_visible = np.arange(column_count) <= np.arange(row_count)[:, None] % column_count
        scores = np.where(is_visible, scores, -2 * VALUE_LIMIT)
    indexes = _shift_rounded(scores.max(axis=1, keepdims=True) - scores, EXPONENT_SHIFT)
    exponentials = EXPONENT_TABLE[np.minimum(indexes, LAST_EXPONENT_INDEX)]
    return _shift_rounded(exponentials * ((1 << 60) // _sum_rows(exponentials)), 44)


def backpropagate_softmax(gradient: Matrix, probabilities: Matrix) -> Matrix:
    means = _shift_rounded(_sum_rows(probabilities * gradient), FRACTION_BITS)
    return _shift_rounded(probabilities * (gradient - means), FRACTION_BITS)


def subtract_targets(probabilities: Matrix, tokens: Matrix) -> Matrix:
    """Return the gradient of the summed cross-entropy at the logits."""
    gradient = probabilities.copy()
    gradient[np.arange(len(gradient)), tokens[:, 1:].reshape(-1)] -= ONE
    return gradient


def sum_by_token(gradient: Matrix, tokens: Matrix) -> Matrix:
    sums = np.zeros((VOCABULARY_SIZE, gradient.shape[1]), np.int64)
    np.add.at(sums, tokens[:, :-1].reshape(-1), gradient)
    return _shift_rounded(sums, GRADIENT_SHIFT)


def sum_by_position(gradient: Matrix, context_length: int) -> Matrix:
    sums = gradient.reshape(-1, context_length, gradient.shape[1]).sum(axis=0)
    return _shift_rounded(sums, GRADIENT_SHIFT)


def update_tensor(tensor: Matrix, gradient: Matrix) -> Matrix:
    """Take one step of SGD, normalized to a root mean square of `STEP_SIZE`."""
    norm = _compute_isqrt((gradient * gradient).sum(keepdims=True) // gradient.size)
    step = _shift_rounded(gradient * (STEP_SIZE * ONE // (norm + 1)), FRACTION_BITS)
    return (tensor - step).clip(-WEIGHT_LIMIT, WEIGHT_LIMIT)


_FUNCTIONS: dict[Opcode, Callable[..., Matrix]] = {
    Opcode.SLICE_TENSOR: slice_tensor,
    Opcode.EMBED_TOKENS: embed_tokens,
    Opcode.MULTIPLY_MATRICES: multiply_matrices,
    Opcode.SWAP_AXES: swap_axes,
    Opcode.ADD_MATRICES: add_matrices,
    Opcode.MASK_INACTIVE: mask_inactive,
    Opcode.NORMALIZE_ROWS: normalize_rows,
    Opcode.BACKPROPAGATE_NORM: backpropagate_norm,
    Opcode.APPLY_SOFTMAX: apply_softmax,
    Opcode.BACKPROPAGATE_SOFTMAX: backpropagate_softmax,
    Opcode.SUBTRACT_TARGETS: subtract_targets,
    Opcode.SUM_BY_TOKEN: sum_by_token,
    Opcode.SUM_BY_POSITION: sum_by_position,
    Opcode.UPDATE_TENSOR: update_tensor,
}
# These form no integer products, so widening their inputs would only cost a copy.
_NARROW_OPCODES = frozenset(
    {
        Opcode.SLICE_TENSOR,
        Opcode.EMBED_TOKENS,
        Opcode.MULTIPLY_MATRICES,
        Opcode.SWAP_AXES,
        Opcode.ADD_MATRICES,
        Opcode.MASK_INACTIVE,
    }
)


def apply_operation(opcode: Opcode, inputs: Sequence[Value], arguments: Sequence[int]) -> Value:
    """Run one operation on stored values, and saturate its output to an int32 matrix."""
    if opcode not in _NARROW_OPCODES:
        inputs = [value.astype(np.int64) for value in inputs]
    output = _FUNCTIONS[opcode](*inputs, *arguments)
    return output.clip(-VALUE_LIMIT, VALUE_LIMIT).astype(np.int32, copy=False)
