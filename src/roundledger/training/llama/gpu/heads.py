"""Conversions between token rows and heads, on the grid (context_length / 64, heads, windows)."""

import math

import torch
import triton
import triton.language as tl

from roundledger.training.llama.dimensions import BLOCK_SIZE
from roundledger.training.llama.gpu.primitives import (
    LOG2_E,
    TILE,
    compute_magnitude,
    compute_sum,
    get_row_offsets,
    get_tile_offsets,
    launch_kernel,
    quantize_values,
)
from roundledger.training.llama.model import Quantized


@triton.jit
def get_head_tile_index(member=0, GROUP_SIZE: tl.constexpr = 1):
    head = tl.program_id(2) * tl.num_programs(1) + tl.program_id(1)
    return (head * GROUP_SIZE + member) * tl.num_programs(0) + tl.program_id(0)


@triton.jit
def get_token_offsets(row_stride, WIDTH: tl.constexpr):
    rows = get_row_offsets(tl.program_id(2) * tl.num_programs(0) + tl.program_id(0))
    return rows[:, None] * row_stride + (tl.program_id(1) * WIDTH + tl.arange(0, WIDTH))[None, :]


@triton.jit
def apply_rope(tile, cosines, signed_sines, SINE_FACTOR: tl.constexpr, WIDTH: tl.constexpr):
    first_half, second_half = tile.reshape(TILE, 2, WIDTH // 2).permute(0, 2, 1).split()
    swapped = tl.join(second_half, first_half).permute(0, 2, 1).reshape(TILE, WIDTH)
    offsets = get_tile_offsets(tl.program_id(0), WIDTH)
    sine = tl.load(signed_sines + offsets) * SINE_FACTOR
    return tile * tl.load(cosines + offsets) + swapped * sine


@triton.jit
def quantize_heads_kernel(
    source, row_stride, high_limbs, scales, cosines, signed_sines, outputs, corrections,
    FACTOR: tl.constexpr, WIDTH: tl.constexpr,
):  # fmt: skip
    tile = tl.load(source + get_token_offsets(row_stride, WIDTH)).to(tl.float32)
    if cosines is not None:
        tile = apply_rope(tile, cosines, signed_sines, 1.0, WIDTH) * FACTOR
    magnitude = compute_magnitude(tile)
    high, _ = quantize_values(tile, magnitude, 1)
    scale, tile_index = magnitude * (1 / 127), get_head_tile_index()
    rows, offsets = get_row_offsets(tile_index)[:, None], get_tile_offsets(tile_index, WIDTH)
    tl.store(high_limbs + offsets, high)
    tl.store(scales + rows, scale)
    rounded = high.to(tl.float32)
    if outputs is not None:
        tl.store(corrections + rows, compute_sum(rounded * tl.load(outputs + offsets)) * scale)


def quantize_heads(
    values, context_length, head_width, kv_head_count, tables=(None, None), factor=1.0, output=None
):
    """Return the quantized heads, and their dot products with `output` if it is given."""
    batch_size, head_count = len(values) // context_length, values.shape[1] // head_width
    shape = (batch_size * kv_head_count, head_count // kv_head_count, context_length)
    limbs = values.new_empty((*shape, head_width), dtype=torch.int8)
    scales = values.new_empty((*shape, 1), dtype=torch.float32)
    correction = None if output is None else torch.empty_like(scales)
    launch_kernel(
        quantize_heads_kernel,
        (context_length // BLOCK_SIZE, head_count, batch_size),
        *(values, values.stride(0), limbs, scales, *tables, output, correction),
        *(factor, head_width),
        num_warps=8,
    )
    return Quantized(limbs, scales), correction


def quantize_attention_inputs(qkv, cosine, signed_sine, kv_head_count):
    kv_width = kv_head_count * cosine.shape[1]
    query, key, value = qkv.split((qkv.shape[-1] - 2 * kv_width, kv_width, kv_width), -1)
    layout, tables = (*cosine.shape, kv_head_count), (cosine, signed_sine)
    return (
        quantize_heads(query, *layout, tables, LOG2_E.value / math.sqrt(cosine.shape[1]))[0],
        quantize_heads(key, *layout, tables)[0],
        quantize_heads(value, *layout)[0],
    )


def quantize_attention_gradient(gradient, output, kv_head_count):
    return quantize_heads(gradient, *output.shape[2:], kv_head_count, output=output)


@triton.jit
def merge_heads_kernel(
    heads, destination, row_stride, cosines, signed_sines,
    FACTOR: tl.constexpr, WIDTH: tl.constexpr, GROUP_SIZE: tl.constexpr,
):  # fmt: skip
    tile = tl.load(heads + get_tile_offsets(get_head_tile_index(0, GROUP_SIZE), WIDTH))
    for member in tl.static_range(1, GROUP_SIZE):
        tile += tl.load(heads + get_tile_offsets(get_head_tile_index(member, GROUP_SIZE), WIDTH))
    if cosines is not None:
        tile = apply_rope(tile * FACTOR, cosines, signed_sines, -1.0, WIDTH)
    tl.store(destination + get_token_offsets(row_stride, WIDTH), tile)


def store_heads(heads, destination, tables=(None, None), factor=1.0):
    """Write `heads` in token order. Groups are summed if `destination` has fewer heads."""
    context_length, head_width = heads.shape[2:]
    head_count = destination.shape[1] // head_width
    launch_kernel(
        merge_heads_kernel,
        (context_length // BLOCK_SIZE, head_count, len(destination) // context_length),
        *(heads, destination, destination.stride(0), *tables),
        *(factor, head_width, heads.numel() // destination.numel()),
        num_warps=8,
    )


def allocate_merged_heads(heads, kv_head_count, extra_width=0):
    group_count, group_size, context_length, head_width = heads.shape
    token_count = group_count // kv_head_count * context_length
    width = kv_head_count * group_size * head_width + extra_width
    return heads.new_empty((token_count, width), dtype=torch.bfloat16)


def merge_heads(heads, kv_head_count):
    output = allocate_merged_heads(heads, kv_head_count)
    store_heads(heads, output)
    return output


def merge_attention_gradients(query, key, value, cosine, signed_sine, kv_head_count):
    kv_width = kv_head_count * cosine.shape[1]
    output = allocate_merged_heads(query, kv_head_count, 2 * kv_width)
    parts = output.split((output.shape[1] - 2 * kv_width, kv_width, kv_width), -1)
    store_heads(query, parts[0], (cosine, signed_sine), 1 / math.sqrt(cosine.shape[1]))
    store_heads(key, parts[1], (cosine, signed_sine), 1 / LOG2_E.value)
    store_heads(value, parts[2])
    return output


FUNCTIONS = (
    merge_heads,
    quantize_attention_inputs,
    quantize_attention_gradient,
    merge_attention_gradients,
)
