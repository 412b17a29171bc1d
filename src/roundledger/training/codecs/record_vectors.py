"""Decodes one top_k record of 57 one-bit entries as a vector of 64 lanes, in portable LLVM IR.

Importing this module imports Numba. Records are named by their addresses, so that a kernel takes a
batch of payloads without copying them into one array.
"""

from collections.abc import Callable, Iterable
from typing import Any

from llvmlite import ir  # type: ignore[import-untyped]
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from roundledger.protocol.recipe import CHUNK_PARAMETERS

CAPACITY, LOW_BITS, FIELD_BITS = 57, 6, 7
RECORD_BYTES, FIELDS_OFFSET = 67, 17
LANE_COUNT = 64

_INT8, _INT16, _INT32, _INT64 = map(ir.IntType, (8, 16, 32, 64))
_FLOAT = ir.FloatType()
# Numba does not annotate these as they are called.
_cgutils: Any = cgutils
_types: Any = types
_create_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic


def _build_vector(element_type: Any, values: float | Iterable[int]) -> Any:
    lanes = list(values) if isinstance(values, Iterable) else [values] * LANE_COUNT
    return ir.Constant(ir.VectorType(element_type, len(lanes)), lanes)


class _Emitter:
    def __init__(self, builder: Any) -> None:
        self.builder = builder

    def get_pointer(self, address: Any, pointee_type: Any) -> Any:
        return self.builder.inttoptr(address, pointee_type.as_pointer())

    def load_vector(self, address: Any, element_type: Any) -> Any:
        pointer = self.get_pointer(address, ir.VectorType(element_type, LANE_COUNT))
        return self.builder.load(pointer, align=1)

    def store_value(self, address: Any, value: Any) -> None:
        self.builder.store(value, self.get_pointer(address, value.type), align=1)

    def broadcast_scalar(self, scalar: Any, element_type: Any) -> Any:
        builder, empty = self.builder, ir.VectorType(element_type, LANE_COUNT)(None)
        vector = builder.insert_element(empty, builder.trunc(scalar, element_type), _INT32(0))
        return builder.shuffle_vector(vector, vector, _build_vector(_INT32, 0))

    def shift_lanes(self, vector: Any, distance: int, fill_value: float) -> Any:
        lanes = [lane - distance if lane >= distance else LANE_COUNT for lane in range(LANE_COUNT)]
        fill = _build_vector(vector.type.element, fill_value)
        return self.builder.shuffle_vector(vector, fill, _build_vector(_INT32, lanes))

    def call_intrinsic(self, name: str, return_type: Any, *arguments: Any, **options: Any) -> Any:
        function_type = ir.FunctionType(return_type, [item.type for item in arguments])
        function = _cgutils.get_or_insert_function(self.builder.module, function_type, name)
        return self.builder.call(function, arguments, **options)

    def decode_record(self, record: Any, high_bits: Any, entry_count: Any) -> tuple[Any, Any, Any]:
        """Return each lane's index, its bit field, and whether it is an entry.

        `high_bits` is the address of one byte per entry, which holds `index >> LOW_BITS`.
        """
        builder, words_type = self.builder, ir.VectorType(_INT16, LANE_COUNT)
        # The record's last 64 bytes hold all fields, so no load leaves the payload.
        skipped_bytes = RECORD_BYTES - LANE_COUNT
        tail = self.load_vector(builder.add(record, _INT64(skipped_bytes)), _INT8)
        first_bit = 8 * (FIELDS_OFFSET - skipped_bytes)
        bits = [first_bit + FIELD_BITS * lane for lane in range(LANE_COUNT)]
        byte_pairs = [min(bit // 8 + part, LANE_COUNT) for bit in bits for part in (0, 1)]
        words = builder.shuffle_vector(
            tail, _build_vector(_INT8, 0), _build_vector(_INT32, byte_pairs)
        )
        shifts = _build_vector(_INT16, [bit % 8 for bit in bits])
        fields = builder.lshr(builder.bitcast(words, words_type), shifts)
        fields = builder.and_(fields, _build_vector(_INT16, (1 << FIELD_BITS) - 1))
        high_words = builder.zext(self.load_vector(high_bits, _INT8), words_type)
        indexes = builder.or_(
            builder.shl(high_words, _build_vector(_INT16, LOW_BITS)),
            builder.and_(fields, _build_vector(_INT16, (1 << LOW_BITS) - 1)),
        )
        lanes, counts = (
            _build_vector(_INT16, range(LANE_COUNT)),
            self.broadcast_scalar(entry_count, _INT16),
        )
        return indexes, fields, builder.icmp_signed("<", lanes, counts)


def _define_intrinsic(return_type: Any) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Make a function of an `_Emitter` and of int64 values callable from kernels."""

    def define(emit: Callable[..., Any]) -> Callable[..., Any]:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            return emit(_Emitter(builder), *_cgutils.unpack_tuple(builder, arguments[0]))

        def type_call(context: Any, *argument_types: Any) -> Any:
            arguments = _types.StarArgTuple([types.int64] * len(argument_types))
            return return_type(arguments), generate

        return _create_intrinsic(type_call)

    return define


@_define_intrinsic(types.int64)
def load_byte(emitter: _Emitter, address: Any) -> Any:
    return emitter.builder.zext(emitter.builder.load(emitter.get_pointer(address, _INT8)), _INT64)


@_define_intrinsic(types.void)
def store_word(emitter: _Emitter, address: Any, word: Any) -> None:
    emitter.store_value(address, word)


@_define_intrinsic(types.void)
def prefetch_line(emitter: _Emitter, address: Any) -> None:
    """Any address is allowed."""
    pointer, options = emitter.get_pointer(address, _INT8), map(_INT32, (0, 3, 1))
    emitter.call_intrinsic("llvm.prefetch.p0", ir.VoidType(), pointer, *options)


@_define_intrinsic(types.boolean)
def has_invalid_entry(emitter: _Emitter, record: Any, high_bits: Any, entry_count: Any) -> Any:
    """Return whether an index is out of order or beyond a whole chunk, or the padding is not 0."""
    builder = emitter.builder
    indexes, fields, is_entry = emitter.decode_record(record, high_bits, entry_count)
    is_unordered = builder.icmp_signed("<=", indexes, emitter.shift_lanes(indexes, 1, -1))
    is_beyond = builder.icmp_signed(">=", indexes, _build_vector(_INT16, CHUNK_PARAMETERS))
    has_padding = builder.icmp_signed("!=", fields, _build_vector(_INT16, 0))
    defects = builder.select(is_entry, builder.or_(is_unordered, is_beyond), has_padding)
    return builder.icmp_unsigned("!=", builder.bitcast(defects, _INT64), _INT64(0))


@_define_intrinsic(types.void)
def write_entries(
    emitter: _Emitter,
    record: Any,
    high_bits: Any,
    entry_count: Any,
    scale: Any,
    indexes_address: Any,
    values_address: Any,
) -> None:
    """Write 64 uint16 indexes within a chunk, and 64 int32 values, which are 0 beyond the count."""
    builder = emitter.builder
    indexes, fields, is_entry = emitter.decode_record(record, high_bits, entry_count)
    scales = emitter.broadcast_scalar(scale, _INT32)
    is_negative = builder.icmp_signed(">=", fields, _build_vector(_INT16, 1 << LOW_BITS))
    values = builder.select(is_negative, builder.neg(scales), scales)
    emitter.store_value(values_address, builder.select(is_entry, values, _build_vector(_INT32, 0)))
    indexes = builder.and_(indexes, _build_vector(_INT16, CHUNK_PARAMETERS - 1))
    emitter.store_value(indexes_address, indexes)


@_define_intrinsic(_types.UniTuple(types.float32, 2))
def sum_terms(emitter: _Emitter, terms_address: Any, indexes_address: Any, entry_count: Any) -> Any:
    """Return the sum of the entries' float32 terms, and the highest of any 64 aligned indexes."""
    builder, zeros = emitter.builder, _build_vector(_FLOAT, 0.0)
    lanes, counts = (
        _build_vector(_INT16, range(LANE_COUNT)),
        emitter.broadcast_scalar(entry_count, _INT16),
    )
    is_entry = builder.icmp_signed("<", lanes, counts)
    sums = builder.select(is_entry, emitter.load_vector(terms_address, _FLOAT), zeros)
    options = {"fastmath": ("reassoc", "nnan", "nsz")}
    total = emitter.call_intrinsic(
        "llvm.vector.reduce.fadd.v64f32", _FLOAT, _FLOAT(0), sums, **options
    )
    indexes = emitter.load_vector(indexes_address, _INT16)
    groups = builder.lshr(indexes, _build_vector(_INT16, LOW_BITS))
    groups = builder.trunc(groups, ir.VectorType(_INT8, LANE_COUNT))
    # A segmented prefix sum. Equal groups are adjacent.
    for distance in (1, 2, 4, 8, 16, 32):
        is_same = builder.icmp_signed("==", groups, emitter.shift_lanes(groups, distance, -1))
        added = builder.fadd(sums, emitter.shift_lanes(sums, distance, 0.0))
        sums = builder.select(is_same, added, sums)
    peak = emitter.call_intrinsic("llvm.vector.reduce.fmax.v64f32", _FLOAT, sums, **options)
    return _cgutils.pack_array(builder, (total, peak))
