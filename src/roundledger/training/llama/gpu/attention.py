"""Attention and its gradients.

An operand is a tuple (integers, scales, transposed integers), since int8 matrix instructions need a
contiguous inner dimension.
"""

import torch
import triton
import triton.language as tl

from roundledger.training.llama.dimensions import BLOCK_SIZE
from roundledger.training.llama.gpu.primitives import (
    TILE,
    compute_exp2,
    compute_magnitude,
    get_row_offsets,
    get_tile_offsets,
    launch_kernel,
    quantize_values,
    round_to_integer,
)
from roundledger.training.llama.reference import attention

MASKED_SCORE = tl.constexpr(attention.MASKED_SCORE)


@triton.jit
def apply_causal_mask(tile, fill_value, is_diagonal, TRANSPOSE: tl.constexpr):
    if is_diagonal:
        rows, columns = tl.arange(0, TILE)[:, None], tl.arange(0, TILE)[None, :]
        tile = tl.where(rows <= columns if TRANSPOSE else rows >= columns, tile, fill_value)
    return tile


@triton.jit
def get_transposed_offsets(tile_index, WIDTH: tl.constexpr):
    return (tile_index * WIDTH + tl.arange(0, WIDTH))[:, None] * TILE + tl.arange(0, TILE)[None, :]


@triton.jit
def load_tile(matrix, tile_index, WIDTH: tl.constexpr):
    """Load all three parts of a tile. The compiler removes the unused loads."""
    return (
        tl.load(matrix[0] + get_tile_offsets(tile_index, WIDTH)),
        tl.load(matrix[1] + get_row_offsets(tile_index)),
        tl.load(matrix[2] + get_transposed_offsets(tile_index, WIDTH)),
    )


@triton.jit
def multiply_integers(left, right):
    return tl.dot(left, right.T, out_dtype=tl.int32).to(tl.float32)


@triton.jit
def multiply_rows(left, right, TRANSPOSE: tl.constexpr):
    """Return `left @ right.T` or its transpose. The scales of `left` apply first in both."""
    if TRANSPOSE:
        result = multiply_integers(right[0], left[0]) * left[1][None, :] * right[1][:, None]
    else:
        result = multiply_integers(left[0], right[0]) * left[1][:, None] * right[1][None, :]
    return result


@triton.jit
def multiply_tile(tile, matrix):
    tile = tile * matrix[1][None, :]
    magnitude = compute_magnitude(tile)
    integers, _ = quantize_values(tile, magnitude, 1)
    return multiply_integers(integers, matrix[2]) * (magnitude * (1 / 127))


@triton.jit
def compute_attention_kernel(
    queries, keys, values, outputs, maxima, inverse_totals, group_size, WIDTH: tl.constexpr
):
    position, head, tile_count = tl.program_id(0), tl.program_id(1), tl.num_programs(0)
    query_index = head * tile_count + position
    query = load_tile(queries, query_index, WIDTH)
    maximum = tl.full((TILE,), MASKED_SCORE, tl.float32)
    total = tl.zeros((TILE,), tl.float32)
    output = tl.zeros((TILE, WIDTH), tl.float32)
    for key_position in range(position + 1):
        key_index = head // group_size * tile_count + key_position
        is_diagonal = position == key_position
        scores = multiply_rows(query, load_tile(keys, key_index, WIDTH), False)
        scores = apply_causal_mask(scores, MASKED_SCORE, is_diagonal, False)
        new_maximum = tl.maximum(maximum, tl.max(scores, 1))
        decay = compute_exp2(maximum - new_maximum)
        weights = compute_exp2(scores - new_maximum[:, None])
        weights = apply_causal_mask(weights, 0.0, is_diagonal, False)
        tile_total = tl.sum(round_to_integer(weights * 2.0**21), 1).to(tl.float32) * 2.0**-21
        tile_output = multiply_tile(weights, load_tile(values, key_index, WIDTH))
        total = total * decay + tile_total
        output = output * decay[:, None] + tile_output
        maximum = new_maximum
    inverse_total = tl.div_rn(1.0, total)
    tl.store(outputs + get_tile_offsets(query_index, WIDTH), output * inverse_total[:, None])
    tl.store(maxima + get_row_offsets(query_index), maximum)
    tl.store(inverse_totals + get_row_offsets(query_index), inverse_total)


@triton.jit
def compute_score_gradient(
    query, key, value, gradient, statistics, query_index, is_diagonal, TRANSPOSE: tl.constexpr
):
    """Return a tile's softmax weights and score gradient."""
    offsets = tl.expand_dims(get_row_offsets(query_index), 0 if TRANSPOSE else 1)
    maxima, inverse_totals, corrections = statistics
    scores = multiply_rows(query, key, TRANSPOSE)
    weights = compute_exp2(scores - tl.load(maxima + offsets))
    weights = apply_causal_mask(weights, 0.0, is_diagonal, TRANSPOSE)
    weights *= tl.load(inverse_totals + offsets)
    products = multiply_rows(gradient, value, TRANSPOSE)
    return weights, weights * (products - tl.load(corrections + offsets))


@triton.jit
def compute_query_gradient_kernel(
    queries, keys, values, gradients, statistics, query_gradients, group_size, WIDTH: tl.constexpr
):
    position, head, tile_count = tl.program_id(0), tl.program_id(1), tl.num_programs(0)
    query_index = head * tile_count + position
    query, gradient = (
        load_tile(queries, query_index, WIDTH),
        load_tile(gradients, query_index, WIDTH),
    )
    query_gradient = tl.zeros((TILE, WIDTH), tl.float32)
    for key_position in range(position + 1):
        key_index = head // group_size * tile_count + key_position
        key, value = load_tile(keys, key_index, WIDTH), load_tile(values, key_index, WIDTH)
        is_diagonal = position == key_position
        _, score_gradient = compute_score_gradient(
            query, key, value, gradient, statistics, query_index, is_diagonal, False
        )
        query_gradient += multiply_tile(score_gradient, key)
    tl.store(query_gradients + get_tile_offsets(query_index, WIDTH), query_gradient)


@triton.jit
def compute_key_value_gradients_kernel(
    queries, keys, values, gradients, statistics, key_gradients, value_gradients, group_size,
    WIDTH: tl.constexpr,
):  # fmt: skip
    position, head, tile_count = tl.program_id(0), tl.program_id(1), tl.num_programs(0)
    key_index = head // group_size * tile_count + position
    key, value = load_tile(keys, key_index, WIDTH), load_tile(values, key_index, WIDTH)
    key_gradient = tl.zeros((TILE, WIDTH), tl.float32)
    value_gradient = tl.zeros((TILE, WIDTH), tl.float32)
    for query_position in range(position, tile_count):
        query_index = head * tile_count + query_position
        query, gradient = (
            load_tile(queries, query_index, WIDTH),
            load_tile(gradients, query_index, WIDTH),
        )
        is_diagonal = position == query_position
        weights, score_gradient = compute_score_gradient(
            query, key, value, gradient, statistics, query_index, is_diagonal, True
        )
        value_gradient += multiply_tile(weights, gradient)
        key_gradient += multiply_tile(score_gradient, query)
    offsets = get_tile_offsets(head * tile_count + position, WIDTH)
    tl.store(key_gradients + offsets, key_gradient)
    tl.store(value_gradients + offsets, value_gradient)


@triton.jit
def transpose_tiles_kernel(source, destination, WIDTH: tl.constexpr):
    tile = tl.load(source + get_tile_offsets(tl.program_id(0), WIDTH))
    tl.store(destination + get_transposed_offsets(tl.program_id(0), WIDTH), tile.T)


def build_operand(matrix, needs_transpose):
    transposed = limbs = matrix.high
    if needs_transpose:
        transposed, grid = torch.empty_like(limbs), (matrix.scales.numel() // BLOCK_SIZE,)
        launch_kernel(transpose_tiles_kernel, grid, limbs, transposed, limbs.shape[3])
    return limbs, matrix.scales, transposed


def launch_attention_kernel(kernel, query, *arguments):
    group_count, group_size, context_length, head_width = query.high.shape
    grid = (context_length // BLOCK_SIZE, group_count * group_size)
    launch_kernel(kernel, grid, *arguments, group_size, head_width, num_warps=4, num_stages=2)


def compute_attention(query, key, value):
    operands = [build_operand(matrix, matrix is value) for matrix in (query, key, value)]
    output = torch.empty_like(query.high, dtype=torch.float32)
    results = output, torch.empty_like(query.scales), torch.empty_like(query.scales)
    launch_attention_kernel(compute_attention_kernel, query, *operands, *results)
    return results


def compute_attention_gradients(query, key, value, gradient, maximum, inverse_total, correction):
    matrices = (query, key, value, gradient)
    operands = [build_operand(matrix, matrix is not value) for matrix in matrices]
    arguments = (query, *operands, (maximum, inverse_total, correction))
    results = [torch.empty_like(query.high, dtype=torch.float32) for _ in range(3)]
    launch_attention_kernel(compute_query_gradient_kernel, *arguments, results[0])
    launch_attention_kernel(compute_key_value_gradients_kernel, *arguments, *results[1:])
    return results


FUNCTIONS = (compute_attention, compute_attention_gradients)
