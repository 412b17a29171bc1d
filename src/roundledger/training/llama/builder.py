"""Turns calls of backend functions into tiled operations.

A tile is computed by the same function as the whole value, on the rows, columns or attention heads
that it depends on. That gives a slab of the output, which is then cropped to the tile.
"""

import math
from collections.abc import Callable, Sequence
from functools import cache
from importlib.util import find_spec
from typing import Any, NamedTuple

import numpy as np

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.evidence import MAX_WITNESS_BYTES
from roundledger.training.graph import Operation, OperationContext, Tiling
from roundledger.training.hash_tree import LEAF_BYTES
from roundledger.training.llama.calls import Call, Symbol, list_symbols
from roundledger.training.values import Region, Shape, Value, ValueType, crop_value

# An output tile shrinks until it needs at most this much of each input, or one strip of its tiles.
STRIP_BYTES = 512 * 1024
# The rest of a witness is left for the state's opening and the claimed leaf.
MAX_REGION_BYTES = MAX_WITNESS_BYTES - 256 * 1024


class Slab(NamedTuple):
    """The regions of a call's inputs, and the region of the output that it computes from them."""

    inputs: Sequence[Region | None]
    output: Region
    # Replaces the call, for a function that has no inputs to tell it the region.
    call: Call | None = None


def require_modules(*names: str) -> None:
    if missing_names := [name for name in names if find_spec(name) is None]:
        raise ConfigurationError(
            f"program 'llama' needs {', '.join(missing_names)} here; "
            'in the source directory of roundledger, run: pip install ".[llama]"'
        )


@cache
def build_matrix_type(shape: Shape, dtype: Any, limits: Shape | None = None) -> ValueType:
    """Choose tiles of one leaf that make the strips of rows and of columns equally long."""
    tile_shape, limits = [1, 1], limits or shape
    while math.prod(tile_shape) * np.dtype(dtype).itemsize < LEAF_BYTES:
        axes = [
            axis
            for axis, extent in enumerate(tile_shape)
            if 2 * extent <= limits[axis] and shape[axis] % (2 * extent) == 0
        ]
        if not axes:
            break
        tile_shape[max(axes, key=lambda axis: shape[axis] // tile_shape[axis])] *= 2
    return ValueType(shape, dtype, tile_shape=tuple(tile_shape))


def _build_unlimited_type(matrix: Symbol) -> ValueType:
    dtype: Any = matrix.type.dtype
    return build_matrix_type(matrix.shape, dtype)


@cache
def get_max_extent(matrix_type: ValueType, axis: int) -> int:
    """Return how many whole rows (`axis` 0) or columns (`axis` 1) one output tile may need."""
    strip_bytes = matrix_type.tile_counts[1 - axis] * matrix_type.padded_tile_bytes
    extent = matrix_type.shape[axis] // matrix_type.tile_counts[axis]
    return extent * max(1, STRIP_BYTES // strip_bytes)


class OperationBuilder:
    """Collects the operations of one step. Only executing one imports PyTorch."""

    def __init__(self, prefix: str, device: str) -> None:
        self.operations: list[Operation] = []
        self._prefix = prefix
        self._device = device

    def create_name(self, label: str) -> str:
        return f"{self._prefix}/{len(self.operations)}/{label}"

    def add_operation(self, operation: Operation) -> Symbol:
        self.operations.append(operation)
        return Symbol(operation.name, operation.output_type)

    def add_call(
        self,
        call: Call,
        output_type: ValueType,
        select_slab: Callable[[Region], Slab],
        output_index: int = 0,
    ) -> Symbol:
        """Add the operation that computes one of the flattened results of `call`."""
        device = self._device

        def compute_value(context: OperationContext, *inputs: Value) -> Value:
            from roundledger.training.llama.runtime import run_call

            return run_call(device, call, inputs, output_index)

        def compute_tile(context: OperationContext, region: Region, *inputs: Value) -> Value:
            require_modules("torch")
            from roundledger.training.llama.runtime import run_reference

            slab = select_slab(region)
            output = run_reference(slab.call or call, inputs, output_index)
            return crop_value(output, slab.output, region)

        return self.add_operation(
            Operation(
                self.create_name(f"{call.function_name}.{output_index}"),
                tuple(symbol.name for symbol in list_symbols(call)),
                output_type,
                compute_value,
                tiling=Tiling(lambda region: select_slab(region).inputs, compute_tile),
            )
        )

    def add_matrix_call(
        self, call: Call, signature: str, shape: Shape, dtype: type, output_index: int = 0
    ) -> Symbol:
        """Add a call whose `signature` labels the axes of its inputs and output, like `r*,c*->rc`.

        Equal letters are indexes that correspond, and `*` is an axis that is needed whole.
        """
        input_text, output_labels = signature.split("->")
        inputs = list(zip(list_symbols(call), input_text.split(","), strict=True))
        limits = dict(zip(output_labels, shape, strict=True))
        for symbol, labels in inputs:
            for axis, label in enumerate(labels):
                if label != "*" and "*" in labels:
                    limits[label] = min(limits[label], get_max_extent(symbol.type, axis))

        def select_slab(region: Region) -> Slab:
            indexes = dict(zip(output_labels, region, strict=True))

            def select_region(labels: str, sizes: Shape) -> Region:
                pairs = zip(labels, sizes, strict=True)
                return tuple(range(size) if item == "*" else indexes[item] for item, size in pairs)

            regions = [select_region(labels, symbol.shape) for symbol, labels in inputs]
            return Slab(regions, select_region(output_labels, shape))

        output_type = build_matrix_type(shape, dtype, tuple(limits.values()))
        return self.restore_tiles(self.add_call(call, output_type, select_slab, output_index))

    def restore_tiles(self, matrix: Symbol) -> Symbol:
        """Copy a matrix whose tiles had to shrink, since padding would inflate later proofs."""
        output_type = _build_unlimited_type(matrix)
        if output_type.serialized_bytes == matrix.type.serialized_bytes or matrix.shape[1] == 1:
            return matrix
        return self.copy_matrix(matrix)

    def copy_matrix(self, matrix: Symbol) -> Symbol:
        """Return the same values in tiles that balance the strips of rows and of columns."""
        return self.add_operation(
            Operation(
                self.create_name("copy"),
                (matrix.name,),
                _build_unlimited_type(matrix),
                lambda context, value: value,
                tiling=Tiling(lambda region: [region], lambda context, region, value: value),
            )
        )
