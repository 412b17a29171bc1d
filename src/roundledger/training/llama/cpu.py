"""The CPU backend: compiled versions of the operations whose work grows with the parameters."""

from contextlib import nullcontext
from functools import cache, partial
from typing import Any

import numpy as np
import torch
from torch import Tensor

from roundledger.protocol.digests import Digest, create_hasher
from roundledger.protocol.recipe import Recipe
from roundledger.training.codecs import create_codec
from roundledger.training.jit import jit
from roundledger.training.llama.cpu_attention import (
    compute_attention,
    compute_attention_gradients,
    find_magnitude,
)
from roundledger.training.llama.dimensions import BLOCK_SIZE
from roundledger.training.llama.model import ADAM_EPSILON, BETA1, BETA2, AdamState, Quantized
from roundledger.training.llama.reference import arithmetic, layers, parameters
from roundledger.training.values import Value, serialize_value

CACHED_ELEMENTS = 2**16
# Any sum of this many products of int8 values is at most 2 ** 24, and so exact in float32.
EXACT_FLOAT_TERMS = 1024
# Such a product converts this many rows of its right operand at a time.
PRODUCT_ROWS = 2048


@jit
def _combine_neighbors(source: Value, target: Value) -> None:
    """Run one stage of the Hadamard transform, and move the lowest index bit to the top."""
    sums, differences = target[: len(target) // 2], target[len(target) // 2 :]
    for index in range(len(sums)):
        sums[index] = source[2 * index] + source[2 * index + 1]
        differences[index] = source[2 * index] - source[2 * index + 1]


@jit
def _quantize_rows(values: Value, limbs: Value, scales: Value, first_row: int) -> None:
    column_count = values.shape[1]
    block_count = column_count // BLOCK_SIZE
    odd, rotated = np.empty(column_count, np.float32), np.empty(column_count, np.float32)
    integers = np.empty(column_count, np.int32)
    limit = np.float32(127 * 256 ** (len(limbs) - 1))
    for row in range(len(values)):
        for stage in range(3):
            _combine_neighbors(rotated if stage else values[row], odd)
            _combine_neighbors(odd, rotated)
        rotated *= np.float32(0.125)
        magnitude = np.int32(find_magnitude(rotated)).view(np.float32)
        scales[first_row + row, 0] = magnitude * np.float32(1 / 127)
        factor = np.float32(1) / magnitude * limit
        for index in range(column_count):
            integers[index] = np.int32(np.rint(rotated[index] * factor))
        # The six stages have left each block's elements `block_count` apart.
        blocks = integers.reshape(BLOCK_SIZE, block_count)
        for limb in range(len(limbs)):
            offset, shift = (128, 8) if limb + 1 < len(limbs) else (0, 0)
            output = limbs[limb, first_row + row].reshape(block_count, BLOCK_SIZE)
            for block in range(block_count):
                for index in range(BLOCK_SIZE):
                    output[block, index] = (blocks[index, block] + offset) >> shift


@jit
def _quantize_columns(values: Value, limbs: Value, scales: Value) -> None:
    strip = np.empty((BLOCK_SIZE, len(values)), np.float32)
    for start in range(0, values.shape[1], BLOCK_SIZE):
        for first_row in range(0, len(values), 8):
            source, target = values[first_row:, start:], strip[:, first_row:]
            for column in range(BLOCK_SIZE):
                for row in range(8):
                    target[column, row] = source[row, column]
        _quantize_rows(strip, limbs, scales, start)


def _quantize_matrix(values: Tensor, limb_count: int, *, is_transposed: bool) -> Quantized:
    array = values.float().contiguous().numpy()
    shape = array.shape[::-1] if is_transposed else array.shape
    limbs = torch.empty((limb_count, *shape), dtype=torch.int8)
    scales = torch.empty((shape[0], 1), dtype=torch.float32)
    if is_transposed:
        _quantize_columns(array, limbs.numpy(), scales.numpy())
    else:
        _quantize_rows(array, limbs.numpy(), scales.numpy(), 0)
    return Quantized(limbs[0], scales, *limbs[1:])


@jit
def _sum_row_squares(gradient: Value, totals: Value) -> None:
    squares = np.empty(gradient.shape[1], np.float32)
    for row in range(len(gradient)):
        for index in range(len(squares)):
            squares[index] = gradient[row, index] * gradient[row, index]
        biased_exponent = (find_magnitude(squares) >> 23) - 29
        inverse_unit = np.int32((254 - biased_exponent) << 23).view(np.float32)
        total = np.int64(0)
        for index in range(len(squares)):
            total += np.int32(squares[index] * inverse_unit)
        totals[row, 0] = np.float32(total) * np.int32(biased_exponent << 23).view(np.float32)


def compute_row_squares(gradient: Tensor) -> Tensor:
    totals = gradient.new_empty((len(gradient), 1))
    _sum_row_squares(gradient.numpy(), totals.numpy())
    return totals


def compute_logit_gradient(logits: Tensor, targets: Tensor, token_count: int) -> Tensor:
    """Run the reference on a few rows at a time, so that its temporaries stay in the cache."""
    gradient, row_count = torch.empty_like(logits), max(1, CACHED_ELEMENTS // logits.shape[1])
    for start in range(0, len(logits), row_count):
        rows = slice(start, start + row_count)
        gradient[rows] = layers.compute_logit_gradient(logits[rows], targets[rows], token_count)
    return gradient


@jit
def _apply_adam(
    weights: Value, means: Value, variances: Value, gradients: Value, factors: Value
) -> None:
    clip_factor, step_size = factors[0], factors[1]
    for index in range(len(gradients)):
        gradient = gradients[index] * clip_factor
        mean = means[index] * np.float32(BETA1) + gradient * np.float32(1 - BETA1)
        square = gradient * gradient
        variance = variances[index] * np.float32(BETA2) + square * np.float32(1 - BETA2)
        weights[index] -= mean / (np.sqrt(variance) + np.float32(ADAM_EPSILON)) * step_size
        means[index], variances[index] = mean, variance


def apply_adam(
    state: AdamState, gradients: list[Tensor], clip_factor: Tensor, step_size: float
) -> AdamState:
    factors, offset = np.array((clip_factor.item(), step_size), np.float32), 0
    for gradient in gradients:
        weights, means, variances = (vector[offset:].numpy() for vector in state)
        _apply_adam(weights, means, variances, gradient.flatten().numpy(), factors)
        offset += gradient.numel()
    return state


@cache
def _is_int_mm_usable() -> bool:
    """Without AVX-512 VNNI, `torch._int_mm` is a scalar loop, or saturates at 16 bits in oneDNN."""
    matrix = torch.full((BLOCK_SIZE, BLOCK_SIZE), 127, dtype=torch.int8)
    is_fast = torch.cpu._is_vnni_supported() and torch.backends.mkldnn.is_available()
    return bool(is_fast and (torch._int_mm(matrix, matrix.T) == BLOCK_SIZE * 127**2).all())


def _multiply_limbs(left: Tensor, right: Tensor) -> Tensor:
    if _is_int_mm_usable():
        return torch._int_mm(left, right.T)
    result = torch.zeros((len(left), len(right)), dtype=torch.int32)
    for start in range(0, left.shape[1], EXACT_FLOAT_TERMS):
        terms = slice(start, start + EXACT_FLOAT_TERMS)
        left_part = left[:, terms].float()
        for rows, target in zip(
            right.split(PRODUCT_ROWS), result.split(PRODUCT_ROWS, 1), strict=True
        ):
            target += (left_part @ rows[:, terms].float().T).int()
    return result


class VectorHasher:
    """`hash_value` of a vector of `size` elements, from its consecutive segments."""

    def __init__(self, size: int) -> None:
        self._hasher = create_hasher("object")

    def add_segment(self, segment: Tensor) -> None:
        self._hasher.update(serialize_value(segment.numpy()))

    def compute_digest(self) -> Digest:
        return self._hasher.digest()


def load_segment(target: Tensor, base: Tensor) -> None:
    target.copy_(parameters.convert_weights(base))


def encode_segment(trained: Tensor, base: Tensor, scale: float, recipe: Recipe) -> bytes:
    update = parameters.compute_update(trained, base, scale)
    return create_codec(recipe.update_codec).encode(update.numpy(), recipe.norm_cap)


FUNCTIONS: dict[str, Any] = {
    "device": "cpu",
    "select_device": nullcontext,
    "create_vector_hasher": VectorHasher,
    "quantize_rows": partial(_quantize_matrix, is_transposed=False),
    "quantize_columns": partial(_quantize_matrix, is_transposed=True),
    "multiply_matrices": partial(arithmetic.multiply_matrices, multiply_limbs=_multiply_limbs),
    "compute_row_squares": compute_row_squares,
    "compute_logit_gradient": compute_logit_gradient,
    "compute_attention": compute_attention,
    "compute_attention_gradients": compute_attention_gradients,
    "apply_adam": apply_adam,
    "map_items": map,
    "load_segment": load_segment,
    "encode_segment": encode_segment,
}
