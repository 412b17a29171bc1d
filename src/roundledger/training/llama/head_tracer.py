"""The tracer's functions on attention heads, whose axes are (group, member, position, channel)."""

from functools import partial

import numpy as np

from roundledger.training.llama.builder import OperationBuilder, Slab, build_matrix_type
from roundledger.training.llama.calls import Call, Symbol, list_symbols
from roundledger.training.llama.dimensions import Rope
from roundledger.training.llama.model import BFLOAT16, Quantized
from roundledger.training.values import Region, Shape, ValueType

TILE_POSITIONS = 16


def _build_head_type(shape: Shape, dtype: type, channel_count: int | None = None) -> ValueType:
    channel_count = channel_count or shape[3]
    tile_shape = (1, 1, TILE_POSITIONS, channel_count)
    return ValueType((*shape[:3], channel_count), dtype, tile_shape=tile_shape)


def _select_head(call: Call, shape: Shape, region: Region) -> Slab:
    """A tile needs all positions of its query head, and of that head's keys and values."""
    regions = [
        (region[0], region[1] if symbol.shape[1] > 1 else range(1), *symbol.region[2:])
        for symbol in list_symbols(call)
    ]
    return Slab(regions, (*region[:2], *map(range, shape[2:])))


class HeadTracer(OperationBuilder):
    _rope_tables: list[Symbol]

    def build_rope_tables(self, rope: Rope, positions: range) -> list[Symbol]:
        def select_slab(region: Region) -> Slab:
            return Slab([], region, Call("build_rope_tables", (rope, region[0])))

        call = Call("build_rope_tables", (rope, positions))
        table_type = ValueType((len(positions), rope.head_width), np.float32)
        self._rope_tables = [self.add_call(call, table_type, select_slab, item) for item in (0, 1)]
        return self._rope_tables

    def quantize_attention_inputs(
        self, qkv: Symbol, cosine: Symbol, signed_sine: Symbol, kv_head_count: int
    ) -> list[Quantized]:
        call = Call("quantize_attention_inputs", (qkv, cosine, signed_sine, kv_head_count))
        context_length, head_width = cosine.shape
        group_count = qkv.shape[0] // context_length * kv_head_count
        group_sizes = (qkv.shape[1] // (kv_head_count * head_width) - 2, 1, 1)
        return [
            self._add_quantized_heads(call, (group_count, size, *cosine.shape), 2 * index)
            for index, size in enumerate(group_sizes)
        ]

    def quantize_attention_gradient(
        self, gradient: Symbol, output: Symbol, kv_head_count: int
    ) -> tuple[Quantized, Symbol]:
        call = Call("quantize_attention_gradient", (gradient, output, kv_head_count))
        quantized = self._add_quantized_heads(call, output.shape, 0)
        correction_type = _build_head_type(output.shape, np.float32, 1)
        return quantized, self._add_token_call(call, correction_type, 2)

    def compute_attention(self, *qkv: Quantized) -> list[Symbol]:
        return self._add_head_call(Call("compute_attention", qkv), (qkv[0].high.shape[3], 1, 1))

    def compute_attention_gradients(self, *inputs: Quantized | Symbol) -> list[Symbol]:
        call = Call("compute_attention_gradients", inputs)
        return self._add_head_call(call, list_symbols(call)[0].shape[3:] * 3)

    def merge_heads(self, heads: Symbol, kv_head_count: int) -> Symbol:
        return self._add_merge(Call("merge_heads", (heads, kv_head_count)), 0)

    def merge_attention_gradients(self, *arguments: Symbol | int) -> Symbol:
        return self._add_merge(Call("merge_attention_gradients", arguments), 2)

    def _add_head_call(self, call: Call, channel_counts: Shape) -> list[Symbol]:
        shape = list_symbols(call)[0].shape
        types = [_build_head_type(shape, np.float32, count) for count in channel_counts]
        return [
            self.add_call(call, item, partial(_select_head, call, item.shape), index)
            for index, item in enumerate(types)
        ]

    def _add_quantized_heads(self, call: Call, shape: Shape, output_index: int) -> Quantized:
        return Quantized(
            self._add_token_call(call, _build_head_type(shape, np.int8), output_index),
            self._add_token_call(call, _build_head_type(shape, np.float32, 1), output_index + 1),
        )

    def _add_merge(self, call: Call, extra_member_count: int) -> Symbol:
        group_count, group_size, context_length, head_width = list_symbols(call)[0].shape
        kv_head_count = call.arguments[-1]
        width = kv_head_count * (group_size + extra_member_count) * head_width
        shape = (group_count // kv_head_count * context_length, width)
        output_type = build_matrix_type(shape, BFLOAT16, (TILE_POSITIONS, width))
        return self.restore_tiles(self._add_token_call(call, output_type, 0))

    def _add_token_call(self, call: Call, output_type: ValueType, output_index: int) -> Symbol:
        """Add a call that treats each token separately. Its last argument is `kv_head_count`."""
        tables, kv_head_count = self._rope_tables, call.arguments[-1]
        context_length = tables[0].shape[0]

        def select_slab(region: Region) -> Slab:
            if len(region) == 2:
                window_index, start = divmod(region[0].start, context_length)
                positions = range(start, start + len(region[0]))
            else:
                window_index, positions = region[0].start // kv_head_count, region[2]
            offset, first_group = window_index * context_length, window_index * kv_head_count

            def select_region(shape: Shape) -> Region:
                if len(shape) == 2:
                    return range(offset + positions.start, offset + positions.stop), range(shape[1])
                groups = range(first_group, first_group + kv_head_count)
                return groups, range(shape[1]), positions, range(shape[3])

            regions = [
                (positions, symbol.region[1]) if symbol in tables else select_region(symbol.shape)
                for symbol in list_symbols(call)
            ]
            return Slab(regions, select_region(output_type.shape))

        return self.add_call(call, output_type, select_slab, output_index)
