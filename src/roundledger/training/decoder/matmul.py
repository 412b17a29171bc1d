"""An exact int32 matrix product on packed float64 panels.

Numba reaches BLAS only through SciPy, and LLVM does not keep a tile of accumulators in vector
registers by itself. The two innermost blocks are therefore written as portable LLVM vector IR.
Every partial sum is an integer within 2 ** 53, so order and fused rounding cannot change it.
"""

from collections.abc import Callable
from itertools import product
from typing import Any

import numpy as np
from llvmlite import ir  # type: ignore[import-untyped]
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from roundledger.training.decoder.operations import VALUE_LIMIT
from roundledger.training.jit import jit

Matrix = NDArray[np.int32]
Panels = NDArray[np.float64]

# Every dimension must be a multiple of LANES, and the output's columns of TILE_COLUMNS.
LANES = 8
TILE_ROWS = 8
TILE_COLUMNS = 16

# Numba annotates neither of these as they are called.
_define_intrinsic: Callable[[Callable[..., Any]], Callable[..., None]] = intrinsic
_allocate_variable: Callable[..., Any] = cgutils.alloca_once_value

_INT32 = ir.IntType(32)
_INT64 = ir.IntType(64)
_INT_VECTOR = ir.VectorType(_INT32, LANES)
_FLOAT_VECTOR = ir.VectorType(ir.DoubleType(), LANES)


class _VectorBuilder:
    """Emits vector instructions. `arguments` has a data pointer for each array argument."""

    def __init__(self, context: Any, builder: Any, signature: Any, values: Any) -> None:
        self._builder = builder
        self.arguments = [
            context.make_array(kind)(context, builder, value).data
            if isinstance(kind, types.Array)
            else value
            for kind, value in zip(signature.args, values, strict=True)
        ]

    def get_address(self, pointer: Any, row: Any, stride: Any, column: Any) -> Any:
        row, stride, column = (
            _INT64(value) if isinstance(value, int) else value for value in (row, stride, column)
        )
        return self._builder.gep(
            pointer, [self._builder.add(self._builder.mul(row, stride), column)]
        )

    def load_vector(self, address: Any, vector_type: Any) -> Any:
        return self._builder.load(self._builder.bitcast(address, vector_type.as_pointer()), align=4)

    def store_vector(self, address: Any, vector: Any) -> None:
        pointer = self._builder.bitcast(address, vector.type.as_pointer())
        self._builder.store(vector, pointer, align=4)

    def broadcast_scalar(self, scalar: Any) -> Any:
        vector = self._builder.insert_element(_FLOAT_VECTOR(None), scalar, _INT32(0))
        return self._builder.shuffle_vector(vector, vector, _INT_VECTOR(None))

    def call_intrinsic(self, name: str, *vectors: Any) -> Any:
        function_type = ir.FunctionType(_FLOAT_VECTOR, [_FLOAT_VECTOR] * len(vectors))
        function = self._builder.module.declare_intrinsic(
            f"llvm.{name}.v{LANES}f64", fnty=function_type
        )
        return self._builder.call(function, vectors)

    def transpose_rows(self, rows: list[Any]) -> list[Any]:
        """Transpose a square block with log2(LANES) perfect shuffles."""
        half = LANES // 2
        masks = [
            _INT_VECTOR([start + lane // 2 + LANES * (lane % 2) for lane in range(LANES)])
            for start in (0, half)
        ]
        for _ in range(LANES.bit_length() - 1):
            rows = [
                self._builder.shuffle_vector(rows[index], rows[index + half], mask)
                for index, mask in product(range(half), masks)
            ]
        return rows

    def round_and_saturate(self, sums: Any, scale: Any) -> Any:
        vector = self.call_intrinsic("fmuladd", sums, scale, _FLOAT_VECTOR([0.5] * LANES))
        for comparison, bound in (("<", VALUE_LIMIT), (">", -VALUE_LIMIT)):
            limit = _FLOAT_VECTOR([float(bound)] * LANES)
            is_within = self._builder.fcmp_ordered(comparison, vector, limit)
            vector = self._builder.select(is_within, vector, limit)
        return self._builder.fptosi(self.call_intrinsic("floor", vector), _INT_VECTOR)


def _emit_pack_block(context: Any, builder: Any, signature: Any, values: Any) -> None:
    vectors = _VectorBuilder(context, builder, signature, values)
    panels, panel_offset, panel_width, source, offset, stride, transpose = vectors.arguments
    rows = [
        vectors.load_vector(vectors.get_address(source, index, stride, offset), _INT_VECTOR)
        for index in range(LANES)
    ]

    def store_rows(block: list[Any]) -> None:
        for index, row in enumerate(block):
            address = vectors.get_address(panels, index, panel_width, panel_offset)
            vectors.store_vector(address, builder.sitofp(row, _FLOAT_VECTOR))

    with builder.if_else(transpose) as (if_transposed, otherwise):
        with if_transposed:
            store_rows(vectors.transpose_rows(rows))
        with otherwise:
            store_rows(rows)


def _emit_multiply_tile(context: Any, builder: Any, signature: Any, values: Any) -> None:
    vectors = _VectorBuilder(context, builder, signature, values)
    output, offset, stride, panels, left_offset, right_offset, depth, scale = vectors.arguments
    output = builder.gep(output, [offset])
    left, right = builder.gep(panels, [left_offset]), builder.gep(panels, [right_offset])
    # Without AVX-512's 32 wide registers the accumulators would spill, so the tile takes 4 passes.
    divisor = 1 if "+avx512f" in context.codegen().magic_tuple()[2] else 2
    height, width = TILE_ROWS // divisor, TILE_COLUMNS // divisor
    for top, start in product(range(0, TILE_ROWS, height), range(0, TILE_COLUMNS, width)):
        sums = {
            position: _allocate_variable(builder, _FLOAT_VECTOR(None))
            for position in product(range(top, top + height), range(start, start + width, LANES))
        }
        with cgutils.for_range(builder, depth) as loop:
            for (row, column), total in sums.items():
                scalar = builder.load(vectors.get_address(left, loop.index, TILE_ROWS, row))
                address = vectors.get_address(right, loop.index, TILE_COLUMNS, column)
                factors = (
                    vectors.broadcast_scalar(scalar),
                    vectors.load_vector(address, _FLOAT_VECTOR),
                )
                builder.store(
                    vectors.call_intrinsic("fmuladd", *factors, builder.load(total)), total
                )
        for (row, column), total in sums.items():
            result = vectors.round_and_saturate(
                builder.load(total), vectors.broadcast_scalar(scale)
            )
            vectors.store_vector(vectors.get_address(output, row, stride, column), result)


@_define_intrinsic
def _pack_block(
    typing_context: Any,
    panels: Any,
    panel_offset: Any,
    panel_width: Any,
    source: Any,
    offset: Any,
    stride: Any,
    transpose: Any,
) -> Any:
    """Convert a block of LANES x LANES values of `source` into LANES rows of a panel."""
    index = types.int64
    return types.void(panels, index, index, source, index, index, types.boolean), _emit_pack_block


@_define_intrinsic
def _multiply_tile(
    typing_context: Any,
    output: Any,
    offset: Any,
    stride: Any,
    panels: Any,
    left_offset: Any,
    right_offset: Any,
    depth: Any,
    scale: Any,
) -> Any:
    """Store the rounded and saturated product of two panels, times `scale`, in a tile."""
    index = types.int64
    signature = types.void(output, index, index, panels, index, index, index, types.float64)
    return signature, _emit_multiply_tile


@jit
def _pack_panel(
    panels: Panels,
    panel_offset: int,
    panel_width: int,
    source: Matrix,
    first_row: int,
    first_lane: int,
    depth: int,
    transpose: bool,
) -> None:
    """Copy `panel_width` columns of `source`, or rows if `transpose`, to a row-major panel."""
    stride = source.shape[1]
    lane_stride, depth_stride = (stride, 1) if transpose else (1, stride)
    for lane in range(0, panel_width, LANES):
        for index in range(0, depth, LANES):
            offset = first_row * stride + (first_lane + lane) * lane_stride + index * depth_stride
            target = panel_offset + index * panel_width + lane
            _pack_block(panels, target, panel_width, source, offset, stride, transpose)


@jit
def multiply_matrices(
    output: Matrix, left: Matrix, right: Matrix, arguments: NDArray[np.int64], panels: Panels
) -> None:
    batch_count, transpose_left, transpose_right = arguments[0], arguments[1] > 0, arguments[2] > 0
    scale = 1.0 / (1 << arguments[3])
    left_rows, right_rows = len(left) // batch_count, len(right) // batch_count
    row_count, column_count = len(output) // batch_count, output.shape[1]
    depth = left_rows if transpose_left else left.shape[1]
    right_offset = row_count * depth
    # Variables, unlike literals, do not make Numba compile `_pack_panel` once per value.
    left_width, right_width = int(np.int64(TILE_ROWS)), int(np.int64(TILE_COLUMNS))
    for batch in range(batch_count):
        left_row, right_row = batch * left_rows, batch * right_rows
        for row in range(0, row_count, TILE_ROWS):
            _pack_panel(
                panels, row * depth, left_width, left, left_row, row, depth, not transpose_left
            )
        for column in range(0, column_count, TILE_COLUMNS):
            _pack_panel(
                panels, right_offset, right_width, right, right_row, column, depth, transpose_right
            )
            for row in range(0, row_count, TILE_ROWS):
                offset = (batch * row_count + row) * column_count + column
                _multiply_tile(
                    output, offset, column_count, panels, row * depth, right_offset, depth, scale
                )
