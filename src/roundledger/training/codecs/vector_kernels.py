"""Validates, sums and measures the whole chunks of top_k payloads with 57 one-bit entries.

The general kernels of `top_k` take all other layouts and a last, partial chunk, and are the oracle
of these. A batch is added chunk by chunk, so that the chunk's totals stay in the level-1 cache.
See journal/vector-kernels.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs import record_vectors as vectors
from roundledger.training.codecs.base import SCALE_BYTES, Accumulator, ByteArray, Int32Array
from roundledger.training.codecs.record_vectors import (
    CAPACITY,
    FIELDS_OFFSET,
    LANE_COUNT,
    RECORD_BYTES,
)
from roundledger.training.intrinsics import get_address
from roundledger.training.jit import jit, jit_inline, view_read_only

FloatArray = NDArray[np.float32]
# The second moments of a stripe, and by payload the sum of its leverages and their peak.
LeverageArrays = tuple[NDArray[np.uint16], FloatArray]
# By record of a group: its address, its entry count, and 128 bytes for its indexes' high bits;
# then its decoded indexes and values, and its entries' second moments.
Scratch = tuple[
    NDArray[np.int64],
    NDArray[np.int64],
    ByteArray,
    NDArray[np.uint16],
    Int32Array,
    NDArray[np.uint16],
]

# Records are decoded in groups, so that no vector load waits for the narrow stores just before it.
GROUP_RECORDS = 16
# A bitmap with every bit set has 120 entries, and a store of 64 bytes may follow the first 64.
_HIGH_BITS_BYTES = 128
_CACHE_LINE_BYTES = 64
_PREFETCH_BYTES = 3 * _CACHE_LINE_BYTES
# One payload leaves most of a chunk's cache lines untouched.
_MIN_PREFETCHED_PAYLOAD_COUNT = 2

# By byte: the number of set bits, and one byte per set bit with the number of clear bits below it.
_BYTE_BITS = np.arange(256)[:, None] >> np.arange(8) & 1
_ONE_COUNTS = _BYTE_BITS.sum(axis=1)
_ZERO_COUNTS = np.argsort(1 - _BYTE_BITS, kind="stable") - np.arange(8)
_ZERO_WORDS = (
    (_ZERO_COUNTS * (np.arange(8) < _ONE_COUNTS[:, None])).astype("u1").view("<i8").ravel()
)
_NO_LEVERAGES = (
    view_read_only(np.empty(0, np.uint16)),
    np.empty((0, 2), np.float32),
)


def count_valid_chunks(payload: ByteArray, chunk_count: int, squared_cap: int) -> int:
    """Return the index of the first invalid one of the first `chunk_count` chunks, or the count."""
    return _count_valid_chunks(payload, chunk_count, squared_cap, allocate_scratch())


def process_chunks(
    payloads: Sequence[ByteArray],
    chunk_count: int,
    totals: Accumulator,
    sign: int,
    leverages: LeverageArrays = _NO_LEVERAGES,
) -> None:
    """Add `sign` times the payloads to `totals`, and measure them. Either may be empty.

    Each contiguous payload must hold `chunk_count` records.
    """
    _process_chunks(
        list_addresses(payloads), chunk_count, totals, sign, leverages, allocate_scratch()
    )


def list_addresses(payloads: Sequence[ByteArray]) -> NDArray[np.int64]:
    return np.array([payload.ctypes.data for payload in payloads], np.int64)


def allocate_scratch() -> Scratch:
    lanes = GROUP_RECORDS, LANE_COUNT
    return (
        np.empty(GROUP_RECORDS, np.int64),
        np.empty(GROUP_RECORDS, np.int64),
        np.zeros((GROUP_RECORDS, _HIGH_BITS_BYTES), np.uint8),
        np.empty(lanes, np.uint16),
        np.empty(lanes, np.int32),
        np.zeros(lanes, np.uint16),
    )


@jit_inline
def _expand_bitmap(record: int, high_bits: int) -> int:
    """Write one byte per entry at `high_bits`. Return the entry count, which can be up to 120."""
    entry_count: int = vectors.compress_bitmap(record, high_bits)
    if entry_count >= 0:
        return entry_count
    entry_count = 0
    for byte_index in range(FIELDS_OFFSET - SCALE_BYTES):
        byte = np.uint64(vectors.load_byte(record + SCALE_BYTES + byte_index))
        earlier_zeros = (8 * byte_index - entry_count) * 0x0101010101010101
        vectors.store_word(high_bits + entry_count, _ZERO_WORDS[byte] + earlier_zeros)
        entry_count += _ONE_COUNTS[byte]
    return entry_count


@jit_inline
def _load_scale(record: int) -> int:
    scale: int = vectors.load_byte(record) | vectors.load_byte(record + 1) << 8
    return scale


@jit
def _count_valid_chunks(
    payload: ByteArray, chunk_count: int, squared_cap: int, scratch: Scratch
) -> int:
    _, counts, high_bits, _, _, _ = scratch
    for first_chunk in range(0, chunk_count, GROUP_RECORDS):
        size = min(GROUP_RECORDS, chunk_count - first_chunk)
        first_record = get_address(payload) + first_chunk * RECORD_BYTES
        first_bits = get_address(high_bits)
        for index in range(size):
            record = first_record + index * RECORD_BYTES
            vectors.prefetch_line(record + 2 * GROUP_RECORDS * RECORD_BYTES)
            counts[index] = _expand_bitmap(record, first_bits + index * _HIGH_BITS_BYTES)
        for index in range(size):
            record, count = first_record + index * RECORD_BYTES, counts[index]
            scale = _load_scale(record)
            if (
                (count > CAPACITY)
                | vectors.has_invalid_entry(record, first_bits + index * _HIGH_BITS_BYTES, count)
                | ((scale == 0) != (count == 0))
                | (scale * scale * count > squared_cap * CHUNK_PARAMETERS)
            ):
                return first_chunk + index
    return chunk_count


@jit
def _process_chunks(
    addresses: NDArray[np.int64],
    chunk_count: int,
    totals: Accumulator,
    sign: int,
    leverages: LeverageArrays,
    scratch: Scratch,
) -> None:
    """A group holds consecutive records in order of chunk and payload, whatever the batch size."""
    payload_count, record_count = len(addresses), len(addresses) * chunk_count
    for first_record in range(0, record_count, GROUP_RECORDS):
        size = min(GROUP_RECORDS, record_count - first_record)
        position = divmod(first_record, payload_count)
        decode_group(addresses, position, size, sign, scratch)
        if len(totals):
            _add_group(totals, position, size, payload_count, scratch)
        if len(leverages[1]):
            measure_group(leverages, position, size, scratch)


@jit_inline
def decode_group(
    addresses: NDArray[np.int64], position: tuple[int, int], size: int, sign: int, scratch: Scratch
) -> None:
    records, counts, high_bits, indexes, values, _ = scratch
    chunk_index, payload_index = position
    for index in range(size):
        records[index] = record = addresses[np.uint64(payload_index)] + chunk_index * RECORD_BYTES
        vectors.prefetch_line(record + _PREFETCH_BYTES)
        count = _expand_bitmap(record, get_address(high_bits[index]))
        counts[index] = min(count, CAPACITY)
        chunk_index, payload_index = advance_position(chunk_index, payload_index, len(addresses))
    for index in range(size):
        vectors.write_entries(
            records[index],
            high_bits[index].ctypes.data,
            counts[index],
            sign * _load_scale(records[index]),
            indexes[index].ctypes.data,
            values[index].ctypes.data,
        )


@jit_inline
def advance_position(chunk_index: int, payload_index: int, payload_count: int) -> tuple[int, int]:
    is_last = payload_index + 1 == payload_count
    return chunk_index + is_last, 0 if is_last else payload_index + 1


@jit_inline
def prefetch_next_chunk(chunk: NDArray[np.generic], payload_index: int, payload_count: int) -> None:
    """Each record requests its share of the next chunk, so the transfer overlaps all of them."""
    if payload_count >= _MIN_PREFETCHED_PAYLOAD_COUNT:
        chunk_bytes = CHUNK_PARAMETERS * chunk.itemsize
        share_bytes = _CACHE_LINE_BYTES * -(-chunk_bytes // (_CACHE_LINE_BYTES * payload_count))
        start = payload_index * share_bytes
        for offset in range(start, min(start + share_bytes, chunk_bytes), _CACHE_LINE_BYTES):
            vectors.prefetch_line(get_address(chunk) + chunk_bytes + offset)


@jit_inline
def _add_group(
    totals: Accumulator, position: tuple[int, int], size: int, payload_count: int, scratch: Scratch
) -> None:
    _, _, _, indexes, values, _ = scratch
    chunk_index, payload_index = position
    for index in range(size):
        chunk = totals[np.uint64(chunk_index * CHUNK_PARAMETERS) :]
        prefetch_next_chunk(chunk, payload_index, payload_count)
        for entry in range(CAPACITY):
            chunk[indexes[index, entry]] += values[index, entry]
        chunk_index, payload_index = advance_position(chunk_index, payload_index, payload_count)


@jit_inline
def measure_group(
    leverages: LeverageArrays, position: tuple[int, int], size: int, scratch: Scratch
) -> None:
    records, counts, _, indexes, _, moments = scratch
    second_moments, rows = leverages
    chunk_index, payload_index = position
    for index in range(size):
        chunk = second_moments[np.uint64(chunk_index * CHUNK_PARAMETERS) :]
        prefetch_next_chunk(chunk, payload_index, len(rows))
        for entry in range(CAPACITY):
            moments[index, entry] = chunk[indexes[index, entry]]
        chunk_index, payload_index = advance_position(chunk_index, payload_index, len(rows))
    payload_index = position[1]
    for index in range(size):
        total, peak = vectors.sum_terms(
            moments[index].ctypes.data, indexes[index].ctypes.data, counts[index]
        )
        row, squared_scale = rows[np.uint64(payload_index)], _load_scale(records[index]) ** 2
        row[0] += squared_scale * total
        row[1] = max(row[1], squared_scale * peak)
        payload_index = advance_position(0, payload_index, len(rows))[1]
