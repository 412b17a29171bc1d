"""Rotation, quantization and the int8 matrix product."""

from typing import NamedTuple

import torch
import triton
import triton.language as tl
from triton import cdiv, next_power_of_2
from triton.tools.tensor_descriptor import TensorDescriptor

from roundledger.training.llama.dimensions import BLOCK_SIZE
from roundledger.training.llama.gpu.primitives import (
    MAX_MAGNITUDE,
    MIN_MAGNITUDE,
    TILE,
    get_program_index,
    launch_kernel,
    load_float,
    load_four_words,
    quantize_values,
    stack_columns,
)
from roundledger.training.llama.model import Quantized
from roundledger.training.llama.reference.arithmetic import TORCH_DTYPES

SINGLE_PASS, MAGNITUDE_PASS, STORE_PASS = map(tl.constexpr, range(3))
MAX_SINGLE_PASS_BLOCKS = 256


class MatmulConfig(NamedTuple):
    rows: int
    columns: int
    inner: int  # Must divide the inner size unless `use_tma` is set.
    warp_count: int
    stage_count: int
    use_tma: bool = False


HOPPER_CONFIGS = {
    1: MatmulConfig(128, 128, 128, 4, 3, use_tma=True),
    2: MatmulConfig(128, 128, 128, 8, 4, use_tma=True),
}
PORTABLE_CONFIGS = {
    1: MatmulConfig(128, 128, 64, 4, 4),
    2: MatmulConfig(128, 128, 64, 8, 4),
}


@triton.jit
def load_blocks(pointers, mask, stride, IS_CONTIGUOUS: tl.constexpr):
    """Return a tuple of 64 vectors, so that each thread holds a whole block in registers."""
    columns = ()
    if not IS_CONTIGUOUS:
        for index in tl.static_range(TILE):
            columns += (load_float(pointers + index * stride, mask),)
    elif pointers.dtype.element_ty == tl.float32:
        for index in tl.static_range(0, TILE, 4):
            columns += load_four_words(pointers + index, mask)
    else:
        for index in tl.static_range(0, TILE // 2, 4):
            words = load_four_words(pointers.to(tl.pointer_type(tl.int32)) + index, mask)
            for word in tl.static_range(4):
                columns += (
                    (words[word] << 16).to(tl.float32, bitcast=True),
                    (words[word] & -65536).to(tl.float32, bitcast=True),
                )
    return columns


@triton.jit
def rotate_blocks(columns):
    """Each stage combines adjacent columns and rotates the six index bits by one."""
    for _ in tl.static_range(6):
        sums, differences = (), ()
        for index in tl.static_range(0, TILE, 2):
            sums += (columns[index] + columns[index + 1],)
            differences += (columns[index] - columns[index + 1],)
        columns = sums + differences
    return stack_columns(columns, 6) * 0.125


@triton.jit
def quantize_rows_kernel(
    values, high_limbs, low_limbs, scales, magnitudes, column_count, row_stride, column_stride,
    IS_CONTIGUOUS: tl.constexpr, LIMBS: tl.constexpr, ROWS: tl.constexpr, BLOCKS: tl.constexpr,
    PASS: tl.constexpr,
):  # fmt: skip
    """Each variant compiles for 2 s, so the strides are run-time values."""
    threads = tl.arange(0, ROWS * BLOCKS)
    rows = get_program_index(0) * ROWS + threads // BLOCKS
    starts = (get_program_index(1) * BLOCKS + threads % BLOCKS) * TILE
    mask = starts < column_count
    pointers = values + rows * row_stride + starts * column_stride
    blocks = rotate_blocks(load_blocks(pointers, mask, column_stride, IS_CONTIGUOUS))
    if PASS == STORE_PASS:
        magnitude = tl.load(magnitudes + rows).to(tl.float32, bitcast=True)
    else:
        magnitude = tl.max(tl.max(tl.abs(blocks), 1).reshape(ROWS, BLOCKS), 1, keep_dims=True)
        magnitude = tl.maximum(magnitude, MIN_MAGNITUDE).broadcast_to(ROWS, BLOCKS)
        magnitude = magnitude.reshape(ROWS * BLOCKS)
    if PASS == MAGNITUDE_PASS:
        bits = magnitude.to(tl.int32, bitcast=True)
        tl.atomic_max(magnitudes + rows, bits, threads % BLOCKS == 0, sem="relaxed")
    else:
        high, low = quantize_values(blocks, magnitude[:, None], LIMBS)
        offsets = (rows * column_count + starts)[:, None] + tl.arange(0, TILE)[None, :]
        tl.store(high_limbs + offsets, high, mask[:, None])
        if LIMBS == 2:
            tl.store(low_limbs + offsets, low, mask[:, None])
        tl.store(scales + rows, magnitude * (1 / 127), starts == 0)


def quantize_rows(values, limb_count):
    """`values` is a row-major or column-major matrix whose dimensions are multiples of 64."""
    row_count, column_count = values.shape
    block_count = column_count // BLOCK_SIZE
    limbs = values.new_empty((limb_count, row_count, column_count), dtype=torch.int8)
    scales = values.new_empty((row_count, 1), dtype=torch.float32)
    if values.is_contiguous() and block_count <= MAX_SINGLE_PASS_BLOCKS:
        tile_blocks, passes, magnitudes = max(2, next_power_of_2(block_count)), [SINGLE_PASS], None
    else:
        tile_blocks, passes = 128 if values.is_contiguous() else 1, [MAGNITUDE_PASS, STORE_PASS]
        magnitudes = values.new_zeros(row_count, dtype=torch.int32)
    tile_rows = min(BLOCK_SIZE, cdiv(128, tile_blocks))
    for pass_kind in passes:
        launch_kernel(
            quantize_rows_kernel,
            (row_count // tile_rows, cdiv(block_count, tile_blocks)),
            *(values, limbs[0], limbs[-1], scales, magnitudes, column_count, *values.stride()),
            *(values.is_contiguous(), limb_count, tile_rows, tile_blocks, pass_kind.value),
            num_warps=tile_rows * tile_blocks // 32,
        )
    return Quantized(limbs[0], scales, limbs[1] if limb_count == 2 else None)


def quantize_columns(values, limb_count):
    return quantize_rows(values.T, limb_count)


@triton.jit
def load_limb(limb, row, inner, row_count, inner_size, ROWS: tl.constexpr, INNER: tl.constexpr):
    if isinstance(limb, tl.tensor_descriptor):
        tile = limb.load([row, inner])
    else:
        rows = tl.minimum(row + tl.arange(0, ROWS), row_count - 1).to(tl.int64)
        tile = tl.load(limb + rows[:, None] * inner_size + tl.arange(0, INNER)[None, :] + inner)
    return tile


@triton.jit
def multiply_matrices_kernel(
    left_high, left_low, left_scales, right_high, right_scales, output,
    row_count, column_count, inner_size, LEFT_LIMBS: tl.constexpr,
    ROWS: tl.constexpr, COLUMNS: tl.constexpr, INNER: tl.constexpr,
):  # fmt: skip
    column_tile_count = tl.cdiv(column_count, COLUMNS)
    row_tile, column_tile = tl.swizzle2d(
        tl.program_id(0) // column_tile_count,
        tl.program_id(0) % column_tile_count,
        tl.cdiv(row_count, ROWS),
        column_tile_count,
        16,
    )
    row, column = row_tile * ROWS, column_tile * COLUMNS
    total = tl.zeros((ROWS, COLUMNS), tl.int32)
    cross = tl.zeros((ROWS, COLUMNS), tl.int32)
    for inner in range(0, inner_size, INNER):
        left = load_limb(left_high, row, inner, row_count, inner_size, ROWS, INNER)
        right = load_limb(right_high, column, inner, column_count, inner_size, COLUMNS, INNER)
        total = tl.dot(left, right.T, total, out_dtype=tl.int32)
        if LEFT_LIMBS == 2:
            low = load_limb(left_low, row, inner, row_count, inner_size, ROWS, INNER)
            cross = tl.dot(low, right.T, cross, out_dtype=tl.int32)
    result = total.to(tl.float32)
    if LEFT_LIMBS == 2:
        result += cross.to(tl.float32) * (1 / 256)
    rows, columns = row + tl.arange(0, ROWS)[:, None], column + tl.arange(0, COLUMNS)[None, :]
    result *= tl.load(left_scales + rows, rows < row_count)
    result *= tl.load(right_scales + columns, columns < column_count)
    result = tl.minimum(tl.maximum(result, -MAX_MAGNITUDE), MAX_MAGNITUDE)
    if isinstance(output, tl.tensor_descriptor):
        output.store([row, column], result.to(output.dtype))
    else:
        mask = (rows < row_count) & (columns < column_count)
        tl.store(output + rows.to(tl.int64) * column_count + columns, result, mask)


def multiply_matrices(left, right, dtype, *, configs):
    """`configs` maps the limb count of `left` to a `MatmulConfig`."""
    (row_count, inner_size), column_count = left.high.shape, len(right.high)
    limb_count = 1 if left.low is None else 2
    config = configs[limb_count]

    def wrap_tensor(tensor, *tile_shape):
        return TensorDescriptor.from_tensor(tensor, list(tile_shape)) if config.use_tma else tensor

    output = left.scales.new_empty((row_count, column_count), dtype=TORCH_DTYPES[dtype])
    low = None if left.low is None else wrap_tensor(left.low, config.rows, config.inner)
    operands = wrap_tensor(left.high, config.rows, config.inner), low, left.scales
    operands += wrap_tensor(right.high, config.columns, config.inner), right.scales
    launch_kernel(
        multiply_matrices_kernel,
        (cdiv(row_count, config.rows) * cdiv(column_count, config.columns),),
        *(*operands, wrap_tensor(output, config.rows, config.columns)),
        *(row_count, column_count, inner_size, limb_count),
        *(config.rows, config.columns, config.inner),
        num_warps=config.warp_count,
        num_stages=config.stage_count,
    )
    return output


FUNCTIONS = (quantize_rows, quantize_columns)
