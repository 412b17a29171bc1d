"""Compiled forms of `operations`, and the loop that runs a table of them.

Each kernel writes its first argument, which overlaps no input. Numba computes in int64, and the
casts to int32 select cheaper vector instructions where the range allows them.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from roundledger.training.decoder.matmul import Matrix, Panels, multiply_matrices
from roundledger.training.decoder.operations import (
    EXPONENT_SHIFT,
    EXPONENT_TABLE,
    FRACTION_BITS,
    GRADIENT_SHIFT,
    LAST_EXPONENT_INDEX,
    ONE,
    STEP_SIZE,
    VALUE_LIMIT,
    WEIGHT_LIMIT,
    Opcode,
)
from roundledger.training.jit import jit

Vector = NDArray[np.int32]
# A machine integer, whose width Numba infers.
Integer = Any

_EXPONENTS = EXPONENT_TABLE.astype(np.int32)


@jit
def _shift_rounded(value: Integer, shift: Integer) -> Integer:
    return (value + (1 << (shift - 1))) >> shift


@jit
def _saturate_value(value: Integer) -> Integer:
    return min(max(value, -VALUE_LIMIT), VALUE_LIMIT)


@jit
def _copy_vector(target: Vector, source: NDArray[Any], count: int) -> None:
    for index in range(count):
        target[index] = source[index]


@jit
def _slice_tensor(output: Vector, parameters: Vector, limit: int) -> None:
    for index in range(len(output)):
        output[index] = min(max(parameters[index], np.int32(-limit)), np.int32(limit))


@jit
def _embed_tokens(output: Matrix, tokens: Matrix, embedding: Matrix, positions: Matrix) -> None:
    for row in range(len(output)):
        window, position = divmod(row, len(positions))
        token = tokens[window, position]
        for column in range(output.shape[1]):
            total = embedding[token, column] + positions[position, column]
            output[row, column] = _saturate_value(total)


@jit
def _swap_axes(
    output: Vector, values: Vector, first_count: int, second_count: int, inner_count: int
) -> None:
    targets, sources = output.reshape(-1, inner_count), values.reshape(-1, inner_count)
    for outer in range(0, len(sources), first_count * second_count):
        for first in range(first_count):
            for second in range(second_count):
                target = outer + second * first_count + first
                source = outer + first * second_count + second
                for column in range(inner_count):
                    targets[target, column] = sources[source, column]


@jit
def _add_matrices(output: Vector, left: Vector, right: Vector) -> None:
    for index in range(len(output)):
        output[index] = _saturate_value(left[index] + right[index])


@jit
def _mask_inactive(output: Vector, values: Vector, activations: Vector) -> None:
    for index in range(len(output)):
        output[index] = values[index] * (activations[index] > 0)


@jit
def _sum_products(left: Matrix, right: Matrix, row: int) -> Integer:
    total = 0
    for column in range(left.shape[1]):
        total += left[row, column] * right[row, column]
    return total


@jit
def _normalize_row(output: Matrix, values: Matrix, row: int) -> Integer:
    """Normalize one row, whose values cannot saturate, and return its inverse norm."""
    mean_square = _sum_products(values, values, row) // values.shape[1]
    inverse_norm = np.int32((1 << 32) // int(math.sqrt(mean_square + ONE)))
    for column in range(values.shape[1]):
        output[row, column] = _shift_rounded(values[row, column] * inverse_norm, FRACTION_BITS)
    return inverse_norm


@jit
def _normalize_rows(output: Matrix, values: Matrix) -> None:
    for row in range(len(values)):
        _normalize_row(output, values, row)


@jit
def _backpropagate_norm(output: Matrix, gradient: Matrix, values: Matrix, width_bits: int) -> None:
    for row in range(len(values)):
        inverse_norm = _normalize_row(output, values, row)
        mean = _shift_rounded(_sum_products(gradient, output, row), FRACTION_BITS + width_bits)
        for column in range(values.shape[1]):
            component = _shift_rounded(output[row, column] * mean, FRACTION_BITS)
            scaled = (gradient[row, column] - component) * inverse_norm
            output[row, column] = _saturate_value(_shift_rounded(scaled, FRACTION_BITS))


@jit
def _apply_softmax(output: Matrix, scores: Matrix, is_causal: int) -> None:
    column_count = scores.shape[1]
    for row in range(len(scores)):
        visible_count = row % column_count + 1 if is_causal else column_count
        peak = scores[row, 0]
        for column in range(visible_count):
            peak = max(peak, scores[row, column])
        total = 0
        for column in range(visible_count):
            index = _shift_rounded(peak - scores[row, column], EXPONENT_SHIFT)
            exponential = _EXPONENTS[np.uint64(min(index, LAST_EXPONENT_INDEX))]
            output[row, column] = exponential
            total += exponential
        reciprocal = np.int32((1 << 60) // total)
        for column in range(column_count):
            probability = _shift_rounded(output[row, column] * reciprocal, 44)
            output[row, column] = probability if column < visible_count else 0


@jit
def _backpropagate_softmax(output: Matrix, gradient: Matrix, probabilities: Matrix) -> None:
    for row in range(len(output)):
        mean = _shift_rounded(_sum_products(gradient, probabilities, row), FRACTION_BITS)
        for column in range(output.shape[1]):
            scaled = probabilities[row, column] * (gradient[row, column] - mean)
            output[row, column] = _saturate_value(_shift_rounded(scaled, FRACTION_BITS))


@jit
def _subtract_targets(output: Matrix, tokens: Matrix) -> None:
    """`output` starts as a copy of the probabilities."""
    for row in range(len(output)):
        window, position = divmod(row, tokens.shape[1] - 1)
        target = tokens[window, position + 1]
        output[row, target] = _saturate_value(output[row, target] - ONE)


@jit
def _sum_gradient_rows(output: Matrix, gradient: Matrix, tokens: Matrix) -> None:
    """Sum rows by token, or by position if `tokens` is empty."""
    sums = np.zeros(output.shape, np.int64)
    for row in range(len(gradient)):
        target = tokens[divmod(row, tokens.shape[1] - 1)] if len(tokens) else row % len(output)
        for column in range(output.shape[1]):
            sums[target, column] += gradient[row, column]
    for row in range(len(output)):
        for column in range(output.shape[1]):
            output[row, column] = _saturate_value(_shift_rounded(sums[row, column], GRADIENT_SHIFT))


@jit
def _update_tensor(output: Vector, tensor: Vector, gradient: Vector) -> None:
    total = 0
    for index in range(len(gradient)):
        total += gradient[index] * gradient[index]
    gain = np.int32(STEP_SIZE * ONE // (int(math.sqrt(total // len(gradient))) + 1))
    for index in range(len(gradient)):
        weight = tensor[index] - _shift_rounded(gradient[index] * gain, FRACTION_BITS)
        output[index] = min(max(weight, -WEIGHT_LIMIT), WEIGHT_LIMIT)


@jit
def _view_operand(arena: Vector, operand: NDArray[np.int64]) -> tuple[Matrix, Vector]:
    vector = arena[operand[0] : operand[0] + operand[1] * operand[2]]
    return vector.reshape(operand[1], operand[2]), vector


@jit
def run_table(
    table: NDArray[np.void],
    parameters: Vector,
    tokens: NDArray[np.uint8],
    arena: Vector,
    panels: Panels,
    results: Matrix,
) -> None:
    """Execute `table` once per row of `tokens`, each time on the previous row of `results`."""
    for index in range(len(tokens)):
        result = results[index]
        _copy_vector(arena, tokens[index], tokens.shape[1])
        for row in table:
            opcode, operands, arguments = row["opcode"], row["operands"], row["arguments"]
            output, flat_output = _view_operand(arena, operands[0])
            first, flat_first = _view_operand(arena, operands[1])
            second, flat_second = _view_operand(arena, operands[2])
            if opcode == Opcode.SLICE_TENSOR.value:
                _slice_tensor(flat_output, parameters[arguments[0] :], arguments[3])
            elif opcode == Opcode.EMBED_TOKENS.value:
                _embed_tokens(output, first, second, _view_operand(arena, operands[3])[0])
            elif opcode == Opcode.MULTIPLY_MATRICES.value:
                multiply_matrices(output, first, second, arguments, panels)
            elif opcode == Opcode.SWAP_AXES.value:
                _swap_axes(flat_output, flat_first, arguments[0], arguments[1], arguments[2])
            elif opcode == Opcode.ADD_MATRICES.value:
                _add_matrices(flat_output, flat_first, flat_second)
            elif opcode == Opcode.MASK_INACTIVE.value:
                _mask_inactive(flat_output, flat_first, flat_second)
            elif opcode == Opcode.NORMALIZE_ROWS.value:
                _normalize_rows(output, first)
            elif opcode == Opcode.BACKPROPAGATE_NORM.value:
                _backpropagate_norm(output, first, second, arguments[0])
            elif opcode == Opcode.APPLY_SOFTMAX.value:
                _apply_softmax(output, first, arguments[0])
            elif opcode == Opcode.BACKPROPAGATE_SOFTMAX.value:
                _backpropagate_softmax(output, first, second)
            elif opcode == Opcode.SUBTRACT_TARGETS.value:
                _copy_vector(flat_output, flat_first, output.size)
                _subtract_targets(output, second)
            elif opcode == Opcode.UPDATE_TENSOR.value:
                _update_tensor(flat_output, flat_first, flat_second)
            else:  # SUM_BY_TOKEN and SUM_BY_POSITION
                _sum_gradient_rows(output, first, second)
            if row["result_offset"] >= 0:
                _copy_vector(result[row["result_offset"] :], flat_output, output.size)
        parameters = result
