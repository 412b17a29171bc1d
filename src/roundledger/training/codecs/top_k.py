"""Chunked top-k: the largest magnitudes of each chunk, with Elias-Fano coded indexes.

After the scale, a record has a bitmap and then one bit field per entry, in order of index. Entry
i sets bit `i + (index >> low_bits)` of the bitmap. Its field holds the low bits of its index, a
sign bit, and the magnitude of its code minus one. That takes about 8.2 bits per index instead of
12 at the density that large models use.
"""

from collections.abc import Sequence

import numpy as np

from roundledger.protocol.encoding import Buffer
from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.base import (
    BLOCK_PARAMETERS,
    MAX_MAGNITUDE,
    MAX_STORED_SCALE,
    SCALE_BYTES,
    Accumulator,
    ByteArray,
    Codec,
    Defect,
    Int32Array,
    check_scale,
    fit_scale,
    read_scale,
    write_magnitudes,
    write_scale,
)
from roundledger.training.codecs.largest import allocate_candidates, select_largest
from roundledger.training.codecs.vector_kernels import count_valid_chunks, process_chunks
from roundledger.training.jit import jit, jit_inline, view_read_only

# (capacity, low_bits, value_bits, fields_offset). A plain tuple keeps kernel dispatch fast.
Layout = tuple[int, int, int, int]
# The indexes of some entries, and their codes or values.
_Entries = tuple[Int32Array, Int32Array]
# The scratch space of `encode_chunk`: a record's entries, a chunk's magnitudes, and its candidates.
_Selection = tuple[_Entries, Int32Array, Int32Array]

# The layout of large models, whose whole chunks `vector_kernels` takes.
_VECTOR_LAYOUT = (57, 6, 1, 17)
_BLOCK_CHUNKS = BLOCK_PARAMETERS // CHUNK_PARAMETERS
_VALUES_PER_CACHE_LINE = 16
# Entries are decoded this many at a time, by vector instructions.
_LANE_COUNT = 8
# An 8-byte load holds this many bits from any bit offset.
_WORD_BITS = 57
# By byte: the number of set bits, and the number of clear bits below each of those.
_BYTE_BITS = np.arange(256)[:, None] >> np.arange(8) & 1
_ONE_COUNTS = _BYTE_BITS.sum(axis=1)
_ZERO_COUNTS = (np.argsort(1 - _BYTE_BITS, kind="stable") - np.arange(8)).astype(np.int32)


class TopKCodec(Codec):
    def __init__(self, entries_per_chunk: int, value_bits: int) -> None:
        low_bits = (CHUNK_PARAMETERS // entries_per_chunk).bit_length() - 1
        bitmap_bits = entries_per_chunk + (CHUNK_PARAMETERS >> low_bits) - 1
        fields_offset = SCALE_BYTES + (bitmap_bits + 7) // 8
        self._record_bytes = fields_offset + (entries_per_chunk * (low_bits + value_bits) + 7) // 8
        self.layout = (entries_per_chunk, low_bits, value_bits, fields_offset)

    def stack_records(self, payloads: Sequence[Buffer], parameter_count: int) -> ByteArray:
        """Return the bytes by payload and chunk, so that one kernel call takes the whole batch.

        A call per block and payload lasts 10 us, which is less than a contended GIL takes.
        """
        arrays = [self.view_payload(payload, parameter_count) for payload in payloads]
        return view_read_only(np.stack(list(map(self._split_records, arrays))))

    def count_vector_chunks(self, parameter_count: int) -> int:
        """Return how many of a payload's first chunks `vector_kernels` can take."""
        return parameter_count // CHUNK_PARAMETERS if self.layout == _VECTOR_LAYOUT else 0

    def _split_records(self, payload: ByteArray) -> ByteArray:
        return payload.reshape(-1, self._record_bytes)

    def _get_record_bytes(self, value_count: int) -> int:
        return self._record_bytes

    def _encode(self, values: Int32Array, squared_cap: int, payload: ByteArray) -> None:
        _encode_chunks(values, squared_cap, self._split_records(payload), self.layout)

    def _generate(
        self, noise: ByteArray, parameter_count: int, magnitude: int, payload: ByteArray
    ) -> None:
        noise_records, records = self._split_records(noise), self._split_records(payload)
        _generate_chunks(noise_records, parameter_count, magnitude, records, self.layout)

    def _find_defect(
        self, payload: ByteArray, parameter_count: int, squared_cap: int
    ) -> tuple[int, int]:
        if valid_count := self.count_vector_chunks(parameter_count):
            valid_count = count_valid_chunks(payload, valid_count, squared_cap)
        defect, chunk_index = _find_defect(
            self._split_records(payload)[valid_count:],
            parameter_count - valid_count * CHUNK_PARAMETERS,
            squared_cap,
            self.layout,
        )
        return defect, valid_count + chunk_index

    def _accumulate(self, payloads: list[ByteArray], totals: Accumulator, sign: int) -> None:
        if chunk_count := self.count_vector_chunks(len(totals)):
            process_chunks(payloads, chunk_count, totals, sign)
        if len(totals := totals[chunk_count * CHUNK_PARAMETERS :]):
            tails = [payload[chunk_count * self._record_bytes :].data for payload in payloads]
            _accumulate_batch(self.stack_records(tails, len(totals)), totals, sign, self.layout)


@jit
def _get_max_code(layout: Layout) -> int:
    _, _, value_bits, _ = layout
    return 1 << (value_bits - 1)


@jit
def _get_max_scale(layout: Layout) -> int:
    return min(MAX_STORED_SCALE, MAX_MAGNITUDE // _get_max_code(layout))


@jit
def _allocate_entries(layout: Layout) -> _Entries:
    """Return index and code buffers that are large enough for a bitmap with every bit set."""
    _, _, _, fields_offset = layout
    return np.empty(8 * fields_offset, np.int32), np.empty(8 * fields_offset, np.int32)


@jit_inline
def write_entries(
    record: ByteArray, indexes: Int32Array, codes: Int32Array, entry_count: int, layout: Layout
) -> None:
    _, low_bits, value_bits, offset = layout
    pending, pending_bits = 0, 0
    for entry in range(entry_count):
        position = entry + (indexes[entry] >> low_bits)
        record[SCALE_BYTES + (position >> 3)] |= 1 << (position & 7)
        value = (abs(codes[entry]) - 1) << 1 | (codes[entry] < 0)
        pending |= (value << low_bits | indexes[entry] & ((1 << low_bits) - 1)) << pending_bits
        pending_bits += low_bits + value_bits
        while pending_bits >= 8:
            record[offset] = pending & 0xFF
            offset, pending, pending_bits = offset + 1, pending >> 8, pending_bits - 8
    if pending_bits:
        record[offset] = pending


@jit_inline
def _read_word(record: ByteArray, bit_offset: int) -> int:
    """Return at least `_WORD_BITS` bits from `bit_offset`, with zeros beyond the record."""
    start, word = np.uint64(bit_offset >> 3), 0
    if (bit_offset >> 3) + 8 <= len(record):
        for index in range(8):  # The compiler merges these into one load.
            word |= int(np.int64(record[start + np.uint64(index)])) << 8 * index
    else:
        for index in range(len(record) - (bit_offset >> 3)):
            word |= int(np.int64(record[start + np.uint64(index)])) << 8 * index
    return word >> (bit_offset & 7)


@jit_inline
def _read_fields(
    record: ByteArray, indexes: Int32Array, codes: Int32Array, entry_count: int, layout: Layout
) -> None:
    """Append the low bits to `indexes` and fill `codes`, also for a few entries too many."""
    _, low_bits, value_bits, offset = layout
    field_bits = low_bits + value_bits
    entry, fields_per_word = 0, min(_LANE_COUNT, _WORD_BITS // field_bits)
    while entry < entry_count:
        word = _read_word(record, 8 * offset + entry * field_bits)
        # The next word overwrites the lanes beyond `fields_per_word`.
        for lane in range(_LANE_COUNT):
            codes[np.uint64(entry + lane)] = word >> (lane * field_bits & 63)
        entry += fields_per_word
    for entry in range(-(-entry_count // _LANE_COUNT) * _LANE_COUNT):
        field = np.int32(codes[entry] & ((1 << field_bits) - 1))
        indexes[entry] = indexes[entry] << low_bits | field & ((1 << low_bits) - 1)
        magnitude = np.int32((field >> (low_bits + 1)) + 1)
        codes[entry] = -magnitude if field >> low_bits & 1 else magnitude


@jit_inline
def _has_zero_padding(record: ByteArray, entry_count: int, layout: Layout) -> bool:
    _, low_bits, value_bits, offset = layout
    padding, start = 0, 8 * offset + entry_count * (low_bits + value_bits)
    for bit_offset in range(start, 8 * len(record), _WORD_BITS):
        padding |= _read_word(record, bit_offset)
    return padding == 0


@jit_inline
def _read_bitmap(record: ByteArray, indexes: Int32Array, layout: Layout) -> int:
    """Write the high bits of each index. Return the entry count, which may exceed the capacity."""
    _, _, _, fields_offset = layout
    entry_count = 0
    for byte_index in range(fields_offset - SCALE_BYTES):
        byte, zero_count = record[SCALE_BYTES + byte_index], 8 * byte_index - entry_count
        for lane in range(_LANE_COUNT):
            indexes[np.uint64(entry_count + lane)] = zero_count + _ZERO_COUNTS[byte, lane]
        entry_count += _ONE_COUNTS[byte]
    return entry_count


@jit
def allocate_selection(layout: Layout) -> _Selection:
    return _allocate_entries(layout), np.empty(CHUNK_PARAMETERS, np.int32), allocate_candidates()


@jit_inline
def encode_chunk(
    chunk: Int32Array, squared_cap: int, record: ByteArray, layout: Layout, selection: _Selection
) -> int:
    """Fill the zero-filled `record`. Return the count of the entries, which stay in `selection`."""
    capacity, _, _, _ = layout
    max_code, ((indexes, codes), magnitudes, candidates) = _get_max_code(layout), selection
    peak = write_magnitudes(chunk, magnitudes)
    for index in range(len(chunk), CHUNK_PARAMETERS):
        magnitudes[index] = 0
    entry_count = select_largest(magnitudes, capacity, indexes, candidates)
    step = (peak + max_code - 1) // max_code
    correlation, code_energy = 0, 0
    for entry in range(entry_count):
        magnitude = magnitudes[np.uint32(indexes[entry])]
        code = max((magnitude + step // 2) // step, 1) if max_code > 1 else 1
        codes[entry] = -code if chunk[np.uint32(indexes[entry])] < 0 else code
        correlation += code * magnitude
        code_energy += code * code
    scale = fit_scale(correlation, code_energy, squared_cap * len(chunk))
    if scale:
        write_scale(record, min(scale, _get_max_scale(layout)))
        write_entries(record, indexes, codes, entry_count, layout)
    return entry_count


@jit
def _encode_chunks(
    values: Int32Array, squared_cap: int, records: ByteArray, layout: Layout
) -> None:
    selection = allocate_selection(layout)
    for chunk_index, start in enumerate(range(0, len(values), CHUNK_PARAMETERS)):
        chunk = values[start : start + CHUNK_PARAMETERS]
        encode_chunk(chunk, squared_cap, records[chunk_index], layout, selection)


@jit
def _generate_chunks(
    noise: ByteArray, parameter_count: int, magnitude: int, records: ByteArray, layout: Layout
) -> None:
    """Divide each chunk into equal intervals, and draw one entry from each."""
    capacity, low_bits, _, _ = layout
    indexes, codes = _allocate_entries(layout)
    for chunk_index, start in enumerate(range(0, parameter_count, CHUNK_PARAMETERS)):
        value_count = min(CHUNK_PARAMETERS, parameter_count - start)
        entry_count = min(capacity, value_count)
        interval_q16 = (value_count << 16) // entry_count + 1
        # An interval can be longer than 2 ** low_bits, so the draws share 16 more random bits.
        shared_bits = read_scale(noise[chunk_index])
        indexes[:entry_count] = 0
        _read_fields(noise[chunk_index], indexes, codes, entry_count, layout)
        for entry in range(entry_count):
            first, stop = entry * interval_q16 >> 16, (entry + 1) * interval_q16 >> 16
            fraction = indexes[entry] << 16 | shared_bits
            indexes[entry] = first + (fraction * (stop - first) >> (low_bits + 16))
            codes[entry] = min(max(codes[entry], -magnitude), magnitude)
        write_scale(records[chunk_index], max(magnitude // _get_max_code(layout), 1))
        write_entries(records[chunk_index], indexes, codes, entry_count, layout)


@jit
def _find_defect(
    records: ByteArray, parameter_count: int, squared_cap: int, layout: Layout
) -> tuple[int, int]:
    return _check_records(records, parameter_count, squared_cap, layout, _allocate_entries(layout))


@jit_inline
def _check_records(
    records: ByteArray, parameter_count: int, squared_cap: int, layout: Layout, entries: _Entries
) -> tuple[int, int]:
    capacity, _, _, _ = layout
    max_scale, (indexes, codes) = _get_max_scale(layout), entries
    for chunk_index, start in enumerate(range(0, parameter_count, CHUNK_PARAMETERS)):
        value_count = min(CHUNK_PARAMETERS, parameter_count - start)
        record = records[chunk_index]
        entry_count = _read_bitmap(record, indexes, layout)
        if entry_count > capacity:
            return Defect.RANGE.value, chunk_index
        _read_fields(record, indexes, codes, entry_count, layout)
        is_canonical = _has_zero_padding(record, entry_count, layout)
        for entry in range(entry_count - 1):
            is_canonical &= indexes[entry] < indexes[entry + 1]
        if not is_canonical:
            return Defect.NOT_CANONICAL.value, chunk_index
        if entry_count and indexes[entry_count - 1] >= value_count:
            return Defect.RANGE.value, chunk_index
        code_energy = 0
        for entry in range(entry_count):
            code_energy += codes[entry] * codes[entry]
        defect = check_scale(read_scale(record), max_scale, code_energy, squared_cap * value_count)
        if defect:
            return defect, chunk_index
    return Defect.NONE.value, 0


@jit
def decode_block(
    payload_records: ByteArray, first_parameter: int, parameter_count: int, layout: Layout
) -> tuple[Int32Array, Int32Array]:
    """Return the indexes, from `first_parameter`, and the values of one block's entries."""
    records = payload_records[first_parameter // CHUNK_PARAMETERS :][:_BLOCK_CHUNKS]
    capacity, _, _, _ = layout
    indexes = np.empty(len(records) * capacity, np.int32)
    values = np.empty_like(indexes)
    count = _decode_records(
        records, parameter_count, layout, _allocate_entries(layout), (indexes, values)
    )
    return indexes[:count], values[:count]


@jit_inline
def _decode_records(
    records: ByteArray, parameter_count: int, layout: Layout, entries: _Entries, output: _Entries
) -> int:
    """Fill `output`, and return the entry count. `entries` is scratch space for one record."""
    capacity, _, _, _ = layout
    (chunk_indexes, codes), (indexes, values) = entries, output
    total_count = 0
    for chunk_index, start in enumerate(range(0, parameter_count, CHUNK_PARAMETERS)):
        record = records[chunk_index]
        # The two calls of min() keep an invalid payload within bounds.
        entry_count = min(_read_bitmap(record, chunk_indexes, layout), capacity)
        _read_fields(record, chunk_indexes, codes, entry_count, layout)
        scale = read_scale(record)
        for entry in range(entry_count):
            output_index = np.uint64(total_count + entry)
            indexes[output_index] = min(start + chunk_indexes[entry], parameter_count - 1)
            values[output_index] = scale * codes[entry]
        total_count += entry_count
    return total_count


@jit
def _accumulate_batch(batch: ByteArray, totals: Accumulator, sign: int, layout: Layout) -> int:
    """The result only keeps the compiler from removing the prefetching reads."""
    prefetched = 0
    for start in range(0, len(totals), BLOCK_PARAMETERS):
        block = totals[start : start + BLOCK_PARAMETERS]
        # Reading a block in order is much cheaper than the cache misses of sparse accesses.
        for index in range(0, len(block), _VALUES_PER_CACHE_LINE):
            prefetched += block[index]
        for payload_index in range(len(batch)):
            indexes, values = decode_block(batch[payload_index], start, len(block), layout)
            for entry in range(len(indexes)):
                block[np.uint32(indexes[entry])] += sign * values[entry]
    return prefetched
