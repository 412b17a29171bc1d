"""Decodes one top_k record of 57 one-bit entries as a vector of 64 lanes, in portable LLVM IR.

Records are named by their addresses, so that a kernel takes a batch of payloads without copying
them into one array.
"""

from collections.abc import Callable, Iterable
from typing import Any

from llvmlite import ir  # type: ignore[import-untyped]

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.base import EPSILON, SCALE_BYTES
from roundledger.training.jit import Intrinsic, has_cpu_feature

CAPACITY, LOW_BITS, FIELD_BITS = 57, 6, 7
RECORD_BYTES, FIELDS_OFFSET = 67, 17
LANE_COUNT = 64

_INT8, _INT16, _INT32, _INT64 = map(ir.IntType, (8, 16, 32, 64))
_FLOAT = ir.FloatType()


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
        function = self.builder.module.declare_intrinsic(name, fnty=function_type)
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


def _define_intrinsic(return_type: str) -> Callable[[Callable[..., Any]], Intrinsic]:
    """Make a function of an `_Emitter` and of int64 values callable from kernels."""
    return lambda emit: Intrinsic(
        return_type, lambda builder, *values: emit(_Emitter(builder), *values)
    )


@_define_intrinsic("int64")
def load_byte(emitter: _Emitter, address: Any) -> Any:
    return emitter.builder.zext(emitter.builder.load(emitter.get_pointer(address, _INT8)), _INT64)


@_define_intrinsic("void")
def store_word(emitter: _Emitter, address: Any, word: Any) -> None:
    emitter.store_value(address, word)


@_define_intrinsic("void")
def prefetch_line(emitter: _Emitter, address: Any) -> None:
    """Any address is allowed."""
    pointer, options = emitter.get_pointer(address, _INT8), map(_INT32, (0, 3, 1))
    emitter.call_intrinsic("llvm.prefetch.p0", ir.VoidType(), pointer, *options)


@_define_intrinsic("int64")
def compress_bitmap(emitter: _Emitter, record: Any, high_bits: Any) -> Any:
    """Write one byte per entry at `high_bits`, and return the entry count, which can be up to 120.

    Return -1 on a processor that cannot compress bytes, where a table is faster than LLVM's code.
    """
    if not has_cpu_feature("avx512vbmi2"):
        return _INT64(-1)
    builder, lanes = emitter.builder, _build_vector(_INT8, range(LANE_COUNT))
    count = _INT64(0)
    for first_bit in 0, LANE_COUNT:
        address = builder.add(record, _INT64(SCALE_BYTES + first_bit // 8))
        word = builder.load(emitter.get_pointer(address, _INT64), align=1)
        if first_bit:
            word = builder.and_(
                word, _INT64((1 << 8 * (FIELDS_OFFSET - SCALE_BYTES) - first_bit) - 1)
            )
        mask = builder.bitcast(word, ir.VectorType(ir.IntType(1), LANE_COUNT))
        positions = emitter.call_intrinsic(
            "llvm.x86.avx512.mask.compress.v64i8", lanes.type, lanes, lanes, mask
        )
        offsets = emitter.broadcast_scalar(builder.sub(_INT64(first_bit), count), _INT8)
        zero_counts = builder.add(builder.sub(positions, lanes), offsets)
        emitter.store_value(builder.add(high_bits, count), zero_counts)
        count = builder.add(count, builder.ctpop(word))
    return count


@_define_intrinsic("boolean")
def has_invalid_entry(emitter: _Emitter, record: Any, high_bits: Any, entry_count: Any) -> Any:
    """Return whether an index is out of order or beyond a whole chunk, or the padding is not 0."""
    builder = emitter.builder
    indexes, fields, is_entry = emitter.decode_record(record, high_bits, entry_count)
    is_unordered = builder.icmp_signed("<=", indexes, emitter.shift_lanes(indexes, 1, -1))
    is_beyond = builder.icmp_signed(">=", indexes, _build_vector(_INT16, CHUNK_PARAMETERS))
    has_padding = builder.icmp_signed("!=", fields, _build_vector(_INT16, 0))
    defects = builder.select(is_entry, builder.or_(is_unordered, is_beyond), has_padding)
    return builder.icmp_unsigned("!=", builder.bitcast(defects, _INT64), _INT64(0))


@_define_intrinsic("void")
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


@_define_intrinsic("UniTuple(float32, 2)")
def sum_terms(
    emitter: _Emitter, moments_address: Any, indexes_address: Any, entry_count: Any
) -> Any:
    """Return the sum of 1 / Adam's squared denominators, and the highest of 64 aligned indexes.

    `moments_address` has each entry's packed second moment, which is a float32 with another bias.
    """
    builder, zeros = emitter.builder, _build_vector(_FLOAT, 0.0)
    lanes, counts = (
        _build_vector(_INT16, range(LANE_COUNT)),
        emitter.broadcast_scalar(entry_count, _INT16),
    )
    is_entry = builder.icmp_signed("<", lanes, counts)
    moments = builder.zext(
        emitter.load_vector(moments_address, _INT16), ir.VectorType(_INT32, LANE_COUNT)
    )
    bits = builder.shl(
        builder.add(moments, _build_vector(_INT32, 126 << 10)), _build_vector(_INT32, 13)
    )
    # The quarter keeps an approximate root of a square from falling below its integer.
    squares = builder.fadd(builder.bitcast(bits, zeros.type), _build_vector(_FLOAT, 0.25))
    roots = emitter.call_intrinsic("llvm.sqrt.v64f32", zeros.type, squares, fastmath=("fast",))
    roots = emitter.call_intrinsic("llvm.floor.v64f32", zeros.type, roots)
    denominators = builder.fadd(roots, _build_vector(_FLOAT, float(EPSILON)))
    denominators = builder.fmul(denominators, denominators)
    terms = builder.fdiv(_build_vector(_FLOAT, 1.0), denominators, flags=("fast",))
    sums = builder.select(is_entry, terms, zeros)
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
    pair = builder.insert_value(ir.ArrayType(_FLOAT, 2)(None), total, 0)
    return builder.insert_value(pair, peak, 1)
