"""`reference.attention`, compiled: its many small operations would hold the GIL.

The limbs are float32 here. Their products sum to less than 2 ** 24, so those sums are exact in any
order. Every other operation is that of the reference, in its order.
"""

import numpy as np
import torch
from torch import Tensor

from roundledger.training.intrinsics import prefer_wide_vectors
from roundledger.training.jit import jit
from roundledger.training.llama.dimensions import BLOCK_SIZE
from roundledger.training.llama.model import Quantized
from roundledger.training.llama.reference.arithmetic import (
    EXP2_COEFFICIENTS,
    MIN_EXPONENT,
    MIN_MAGNITUDE,
)
from roundledger.training.llama.reference.attention import MASKED_SCORE
from roundledger.training.values import Value

# The limbs of one head, and the scale of each of its rows.
_Rows = tuple[Value, Value]
_LINEAR, _QUADRATIC, _CUBIC = map(np.float32, EXP2_COEFFICIENTS)
_MIN_MAGNITUDE_BITS = np.float32(MIN_MAGNITUDE).view(np.int32)


@jit
def find_magnitude(values: Value) -> np.int32:
    """Return the bits of the largest magnitude. Unlike one of floats, this maximum vectorizes."""
    bits, magnitude = values.view(np.int32), _MIN_MAGNITUDE_BITS
    for index in range(len(bits)):
        magnitude = max(magnitude, np.int32(bits[index] & 0x7FFFFFFF))
    return magnitude


@jit
def _compute_exp2(exponent: np.float32) -> np.float32:
    exponent = min(max(exponent, np.float32(MIN_EXPONENT)), np.float32(0))
    integer_part = np.rint(exponent)
    fraction = exponent - integer_part
    mantissa = ((fraction * _CUBIC + _QUADRATIC) * fraction + _LINEAR) * fraction + np.float32(1)
    bits = np.float32(mantissa).view(np.int32) + (np.int32(integer_part) << 23)
    return np.int32(bits).view(np.float32)


@jit
def _multiply_integers(left: Value, right: Value) -> Value:
    prefer_wide_vectors()
    result = np.zeros((len(left), right.shape[1]), np.float32)
    for row in range(0, len(left), 2):
        for inner in range(0, len(right), 4):
            a0, a1 = left[row, inner], left[row, inner + 1]
            a2, a3 = left[row, inner + 2], left[row, inner + 3]
            b0, b1 = left[row + 1, inner], left[row + 1, inner + 1]
            b2, b3 = left[row + 1, inner + 2], left[row + 1, inner + 3]
            for column in range(right.shape[1]):
                x0, x1 = right[inner, column], right[inner + 1, column]
                x2, x3 = right[inner + 2, column], right[inner + 3, column]
                result[row, column] += a0 * x0 + a1 * x1 + (a2 * x2 + a3 * x3)
                result[row + 1, column] += b0 * x0 + b1 * x1 + (b2 * x2 + b3 * x3)
    return result


@jit
def _select_block(matrix: _Rows, start: int) -> _Rows:
    return matrix[0][start : start + BLOCK_SIZE], matrix[1][start : start + BLOCK_SIZE]


@jit
def _multiply_rows(left: _Rows, right_columns: Value, right_scales: Value) -> Value:
    result = _multiply_integers(left[0], right_columns)
    for row in range(BLOCK_SIZE):
        for column in range(BLOCK_SIZE):
            result[row, column] = result[row, column] * left[1][row] * right_scales[column]
    return result


@jit
def _add_product(block: Value, matrix: _Rows, output: Value) -> None:
    """Add the reference's `_multiply_block(block, matrix)` to the first rows of `output`."""
    left, scales = np.empty((BLOCK_SIZE, BLOCK_SIZE), np.float32), np.empty(BLOCK_SIZE, np.float32)
    for row in range(BLOCK_SIZE):
        for column in range(BLOCK_SIZE):
            left[row, column] = block[row, column] * matrix[1][column]
        magnitude = np.int32(find_magnitude(left[row])).view(np.float32)
        scales[row] = magnitude * np.float32(1 / 127)
        factor = np.float32(1) / magnitude * np.float32(127)
        for column in range(BLOCK_SIZE):
            left[row, column] = np.rint(left[row, column] * factor)
    product = _multiply_integers(left, matrix[0])
    for row in range(BLOCK_SIZE):
        for column in range(output.shape[1]):
            output[row, column] += product[row, column] * scales[row]


@jit
def _convert_scores(scores: Value, maximum: np.float32, visible_count: int) -> None:
    """Replace one row's scores by their weights."""
    for column in range(len(scores)):
        scores[column] = _compute_exp2(scores[column] - maximum)
    scores[visible_count:] = 0


@jit
def _attend(
    query: _Rows, key: _Rows, value: _Rows, output: Value, maximum: Value, total: Value
) -> None:
    for start in range(0, len(output), BLOCK_SIZE):
        keys, key_scales = _select_block(key, start)
        key_columns = keys.T.copy()
        for first_row in range(start, len(output), BLOCK_SIZE):
            weights = _multiply_rows(_select_block(query, first_row), key_columns, key_scales)
            for row in range(first_row, first_row + BLOCK_SIZE):
                scores, visible_count = weights[row - first_row], row - start + 1
                new_maximum = max(maximum[row], scores[:visible_count].max())
                decay = _compute_exp2(maximum[row] - new_maximum)
                _convert_scores(scores, new_maximum, visible_count)
                count = 0
                for column in range(BLOCK_SIZE):
                    count += int(np.rint(scores[column] * np.float32(2**21)))
                total[row] = total[row] * decay + np.float32(count) * np.float32(2**-21)
                maximum[row] = new_maximum
                for column in range(output.shape[1]):
                    output[row, column] *= decay
            _add_product(weights, _select_block(value, start), output[first_row:])


@jit
def _backpropagate(
    query: _Rows,
    key: _Rows,
    value: _Rows,
    gradient: _Rows,
    statistics: tuple[Value, ...],
    outputs: tuple[Value, ...],
) -> None:
    maximum, inverse_total, correction = statistics
    for start in range(0, len(maximum), BLOCK_SIZE):
        keys, values = _select_block(key, start), _select_block(value, start)
        key_columns, value_columns = keys[0].T.copy(), values[0].T.copy()
        for first_row in range(start, len(maximum), BLOCK_SIZE):
            queries, gradients = _select_block(query, first_row), _select_block(gradient, first_row)
            weights = _multiply_rows(queries, key_columns, keys[1])
            products = _multiply_rows(gradients, value_columns, values[1])
            for index, row in enumerate(range(first_row, first_row + BLOCK_SIZE)):
                _convert_scores(weights[index], maximum[row], row - start + 1)
                for column in range(BLOCK_SIZE):
                    weights[index, column] *= inverse_total[row]
                    difference = products[index, column] - correction[row]
                    products[index, column] = weights[index, column] * difference
            _add_product(products, keys, outputs[0][first_row:])
            _add_product(products.T.copy(), queries, outputs[1][start:])
            _add_product(weights.T.copy(), gradients, outputs[2][start:])


def _select_column(tensor: Tensor, head: tuple[int, ...]) -> Value:
    return np.ascontiguousarray(tensor.numpy()[head][:, 0])


def _select_head(matrix: Quantized, head: tuple[int, ...]) -> _Rows:
    """The heads of a group share their keys and values."""
    head = head[0], head[1] % matrix.high.shape[1]
    return matrix.high.numpy()[head].astype(np.float32, "C"), _select_column(matrix.scales, head)


def compute_attention(query: Quantized, key: Quantized, value: Quantized) -> tuple[Tensor, ...]:
    output = torch.zeros(query.high.shape)
    maximum, total = torch.full(query.scales.shape, MASKED_SCORE), torch.zeros(query.scales.shape)
    for head in np.ndindex(*output.shape[:2]):
        queries, keys, values = (_select_head(item, head) for item in (query, key, value))
        maxima, totals = (item.numpy()[head].reshape(-1) for item in (maximum, total))
        _attend(queries, keys, values, output.numpy()[head], maxima, totals)
    inverse_total = torch.ones_like(total) / total
    return output * inverse_total, maximum + 0.0, inverse_total


def compute_attention_gradients(
    query: Quantized, key: Quantized, value: Quantized, gradient: Quantized, *statistics: Tensor
) -> tuple[Tensor, ...]:
    outputs = tuple(torch.zeros(query.high.shape) for _ in range(3))
    for head in np.ndindex(*query.high.shape[:2]):
        queries, keys, values, gradients = (
            _select_head(item, head) for item in (query, key, value, gradient)
        )
        columns = tuple(_select_column(item, head) for item in statistics)
        arrays = tuple(item.numpy()[head] for item in outputs)
        _backpropagate(queries, keys, values, gradients, columns, arrays)
    return outputs
