"""Dense ternary: five base-3 digits per byte, where 0, 1 and 2 stand for codes 0, 1 and -1.

In a record with `width` digit bytes, digit d of byte i belongs to value `d * width + i`. Each
digit position thus covers consecutive values, and the loops vectorize without shuffles.
"""

import numpy as np

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.base import (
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
from roundledger.training.jit import jit

DIGITS_PER_BYTE = 5
MAX_BYTE = 3**DIGITS_PER_BYTE - 1
MAX_WIDTH = -(-CHUNK_PARAMETERS // DIGITS_PER_BYTE)
RECORD_BYTES = SCALE_BYTES + MAX_WIDTH


class TernaryCodec(Codec):
    def _get_record_bytes(self, value_count: int) -> int:
        return SCALE_BYTES + (value_count + DIGITS_PER_BYTE - 1) // DIGITS_PER_BYTE

    def _encode(self, values: Int32Array, squared_cap: int, payload: ByteArray) -> None:
        _encode_chunks(values, squared_cap, payload)

    def _generate(
        self, noise: ByteArray, parameter_count: int, magnitude: int, payload: ByteArray
    ) -> None:
        _generate_chunks(noise, parameter_count, magnitude, payload)

    def _find_defect(
        self, payload: ByteArray, parameter_count: int, squared_cap: int
    ) -> tuple[int, int]:
        return _find_defect(payload, parameter_count, squared_cap)

    def _accumulate(self, payloads: list[ByteArray], totals: Accumulator, sign: int) -> None:
        for parameter_slice, byte_slice in self.iterate_blocks(len(totals)):
            for payload in payloads:
                _accumulate_chunks(payload[byte_slice], totals[parameter_slice], sign)


@jit
def _write_digits(record: ByteArray, digits: ByteArray) -> None:
    packed = record[SCALE_BYTES:]
    for position in range(DIGITS_PER_BYTE):
        plane, weight = digits[position * len(packed) : (position + 1) * len(packed)], 3**position
        for index in range(len(plane)):
            packed[index] += plane[index] * weight


@jit
def _read_digits(record: ByteArray, buffer: ByteArray) -> ByteArray:
    """Return the record's digits, padding included, as a slice of `buffer`."""
    packed = record[SCALE_BYTES:]
    # Each multiplier divides a byte by the next power of 3, after a shift by 16 bits.
    for position, multiplier in enumerate((65536, 21846, 7282, 2428, 810)):
        plane = buffer[position * len(packed) :]
        for index in range(len(packed)):
            quotient = np.uint8(np.uint32(packed[index] * multiplier) >> 16)
            plane[index] = quotient % np.uint8(3)
    return buffer[: DIGITS_PER_BYTE * len(packed)]


@jit
def _count_nonzero(digits: ByteArray) -> int:
    count = np.int16(0)
    for index in range(len(digits)):
        count = np.int16(count + (digits[index] != 0))
    return int(count)


@jit
def _encode_chunks(values: Int32Array, squared_cap: int, payload: ByteArray) -> None:
    """Keep the values above 3/4 of the mean nonzero magnitude, at their own mean magnitude."""
    magnitudes = np.empty(CHUNK_PARAMETERS, np.int32)
    digits = np.empty(CHUNK_PARAMETERS, np.uint8)
    for chunk_index, start in enumerate(range(0, len(values), CHUNK_PARAMETERS)):
        chunk = values[start : start + CHUNK_PARAMETERS]
        if write_magnitudes(chunk, magnitudes) == 0:
            continue
        nonzero_sum, nonzero_count = _sum_greater(magnitudes[: len(chunk)], 0)
        threshold = np.int32(3 * nonzero_sum // (4 * nonzero_count))
        kept_sum, kept_count = _sum_greater(magnitudes[: len(chunk)], int(threshold))
        for index in range(len(chunk)):
            digits[index] = (magnitudes[index] > threshold) * (1 + (chunk[index] < 0))
        scale = fit_scale(kept_sum, kept_count, squared_cap * len(chunk))
        record = payload[chunk_index * RECORD_BYTES : (chunk_index + 1) * RECORD_BYTES]
        write_scale(record, min(scale, MAX_STORED_SCALE))
        _write_digits(record, digits[: len(chunk)])


@jit
def _sum_greater(magnitudes: Int32Array, threshold: int) -> tuple[int, int]:
    """Return the sum and the count of the magnitudes above `threshold`."""
    total, count = 0, 0
    for index in range(len(magnitudes)):
        total += magnitudes[index] if magnitudes[index] > threshold else 0
        count += magnitudes[index] > threshold
    return total, count


@jit
def _generate_chunks(
    noise: ByteArray, parameter_count: int, magnitude: int, payload: ByteArray
) -> None:
    buffer = np.empty(DIGITS_PER_BYTE * MAX_WIDTH, np.uint8)
    for chunk_index, offset in enumerate(range(0, len(payload), RECORD_BYTES)):
        value_count = min(CHUNK_PARAMETERS, parameter_count - chunk_index * CHUNK_PARAMETERS)
        digits = _read_digits(noise[offset : offset + RECORD_BYTES], buffer)[:value_count]
        record = payload[offset : offset + RECORD_BYTES]
        write_scale(record, magnitude if _count_nonzero(digits) else 0)
        _write_digits(record, digits)


@jit
def _find_defect(payload: ByteArray, parameter_count: int, squared_cap: int) -> tuple[int, int]:
    buffer = np.empty(DIGITS_PER_BYTE * MAX_WIDTH, np.uint8)
    for chunk_index, offset in enumerate(range(0, len(payload), RECORD_BYTES)):
        value_count = min(CHUNK_PARAMETERS, parameter_count - chunk_index * CHUNK_PARAMETERS)
        record = payload[offset : offset + RECORD_BYTES]
        packed, highest_byte = record[SCALE_BYTES:], np.uint8(0)
        for index in range(len(packed)):
            highest_byte = max(highest_byte, packed[index])
        if highest_byte > MAX_BYTE:
            return Defect.RANGE.value, chunk_index
        digits = _read_digits(record, buffer)
        if _count_nonzero(digits[value_count:]):
            return Defect.NOT_CANONICAL.value, chunk_index
        defect = check_scale(
            read_scale(record), MAX_STORED_SCALE, _count_nonzero(digits), squared_cap * value_count
        )
        if defect:
            return defect, chunk_index
    return Defect.NONE.value, 0


@jit
def _accumulate_chunks(payload: ByteArray, totals: Accumulator, sign: int) -> None:
    buffer = np.empty(DIGITS_PER_BYTE * MAX_WIDTH, np.uint8)
    for chunk_index, start in enumerate(range(0, len(totals), CHUNK_PARAMETERS)):
        chunk = totals[start : start + CHUNK_PARAMETERS]
        record = payload[chunk_index * RECORD_BYTES : (chunk_index + 1) * RECORD_BYTES]
        digits, scale = _read_digits(record, buffer), sign * read_scale(record)
        for index in range(len(chunk)):
            digit = np.int64(digits[index])
            chunk[index] += ((digit & 1) - (digit >> 1)) * scale
