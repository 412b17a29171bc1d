"""Dense int8: one code in -127..127 per value."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.base import (
    MAX_MAGNITUDE,
    SCALE_BYTES,
    Accumulator,
    ByteArray,
    Codec,
    Defect,
    Int32Array,
    check_scale,
    compute_isqrt,
    read_scale,
    write_magnitudes,
    write_scale,
)
from roundledger.training.intrinsics import prefer_wide_vectors
from roundledger.training.jit import jit, jit_inline

MAX_CODE = 127
MAX_SCALE = -(-MAX_MAGNITUDE // MAX_CODE)
RECORD_BYTES = SCALE_BYTES + CHUNK_PARAMETERS
# After each kernel call, a worker thread takes the interpreter lock from the event loop.
PAYLOADS_PER_CALL = 64


class Int8Codec(Codec):
    def _get_record_bytes(self, value_count: int) -> int:
        return SCALE_BYTES + value_count

    def _encode(self, values: Int32Array, squared_cap: int, payload: ByteArray) -> None:
        _encode_chunks(values, squared_cap, payload)

    def _generate(
        self, noise: ByteArray, parameter_count: int, magnitude: int, payload: ByteArray
    ) -> None:
        _generate_chunks(noise, magnitude, payload)

    def _find_defect(
        self, payload: ByteArray, parameter_count: int, squared_cap: int
    ) -> tuple[int, int]:
        return _find_defect(payload, squared_cap)

    def _accumulate(self, payloads: list[ByteArray], totals: Accumulator, sign: int) -> None:
        for group, count in group_payloads(payloads):
            _accumulate_group(group, count, totals, sign)


def group_payloads(payloads: list[ByteArray]) -> Iterator[tuple[tuple[ByteArray, ...], int]]:
    """Yield padded groups and their true sizes. Numba compiles a kernel once per tuple length."""
    for start in range(0, len(payloads), PAYLOADS_PER_CALL):
        group = payloads[start : start + PAYLOADS_PER_CALL]
        yield (*group, *group[:1] * (PAYLOADS_PER_CALL - len(group))), len(group)


@jit
def _encode_chunks(values: Int32Array, squared_cap: int, payload: ByteArray) -> None:
    magnitudes = np.empty(CHUNK_PARAMETERS, np.int32)
    for chunk_index, start in enumerate(range(0, len(values), CHUNK_PARAMETERS)):
        chunk = values[start : start + CHUNK_PARAMETERS]
        record = payload[chunk_index * RECORD_BYTES : (chunk_index + 1) * RECORD_BYTES]
        codes = record[SCALE_BYTES:].view(np.int8)
        peak = write_magnitudes(chunk, magnitudes)
        if peak == 0:
            continue
        scale = (min(peak, MAX_MAGNITUDE) + MAX_CODE - 1) // MAX_CODE
        # Integer division does not vectorize. The added 0.5 keeps each quotient at least
        # 0.5 / scale away from an integer, so truncating the float product is exact.
        offset, reciprocal = (scale - 1) // 2 + 0.5, 1.0 / scale
        code_energy = np.int32(0)
        for index in range(len(chunk)):
            code = np.int32((magnitudes[index] + offset) * reciprocal)
            codes[index] = -code if chunk[index] < 0 else code
            code_energy = np.int32(code_energy + code * code)
        energy_limit = squared_cap * len(chunk)
        if scale * scale * code_energy > energy_limit:
            # The scale is too coarse to meet the limit closely, so the codes shrink as well.
            scale = compute_isqrt(energy_limit // int(code_energy)) + 1
            numerator = compute_isqrt(energy_limit)
            denominator = compute_isqrt(scale * scale * int(code_energy)) + 1
            for index in range(len(chunk)):
                codes[index] = np.sign(codes[index]) * (
                    abs(codes[index]) * numerator // denominator
                )
            if not codes.any():
                continue
        write_scale(record, scale)


@jit
def _generate_chunks(noise: ByteArray, magnitude: int, payload: ByteArray) -> None:
    for index in range(len(noise)):
        payload[index] = (np.uint16(noise[index] * (2 * magnitude + 1)) >> 8) - magnitude
    for offset in range(0, len(payload), RECORD_BYTES):
        record = payload[offset : offset + RECORD_BYTES]
        write_scale(record, 1 if record[SCALE_BYTES:].any() else 0)


@jit
def _find_defect(payload: ByteArray, squared_cap: int) -> tuple[int, int]:
    for chunk_index, offset in enumerate(range(0, len(payload), RECORD_BYTES)):
        record = payload[offset : offset + RECORD_BYTES]
        codes = record[SCALE_BYTES:].view(np.int8)
        code_energy, lowest_code = np.int32(0), np.int8(0)
        for index in range(len(codes)):
            code_energy = np.int32(code_energy + codes[index] * codes[index])
            lowest_code = min(lowest_code, codes[index])
        if lowest_code < -MAX_CODE:
            return Defect.RANGE.value, chunk_index
        defect = check_scale(
            read_scale(record), MAX_SCALE, int(code_energy), squared_cap * len(codes)
        )
        if defect:
            return defect, chunk_index
    return Defect.NONE.value, 0


@jit
def _accumulate_group(
    payloads: tuple[ByteArray, ...], payload_count: int, totals: Accumulator, sign: int
) -> None:
    """Add chunk by chunk, so that the totals stay in the level-1 cache."""
    for chunk_index, start in enumerate(range(0, len(totals), CHUNK_PARAMETERS)):
        chunk = totals[start : start + CHUNK_PARAMETERS]
        for index in range(payload_count):
            _add_record(payloads[index][chunk_index * RECORD_BYTES :], chunk, sign)


@jit_inline
def _add_record(record: ByteArray, chunk: Accumulator, sign: int) -> None:
    prefer_wide_vectors()
    codes, scale = record[SCALE_BYTES:], np.int32(sign * read_scale(record))
    for index in range(len(chunk)):
        chunk[index] += np.int32(np.int8(codes[index]) * scale)


@jit_inline
def decode_chunk(payload: ByteArray, chunk_index: int, values: NDArray[np.float32]) -> None:
    """Write a whole chunk of values, which are 0 beyond the payload's end."""
    prefer_wide_vectors()
    record = payload[chunk_index * RECORD_BYTES : (chunk_index + 1) * RECORD_BYTES]
    codes, scale = record[SCALE_BYTES:], np.float32(read_scale(record))
    for index in range(len(codes)):
        values[index] = np.float32(np.int8(codes[index])) * scale
    values[len(codes) :] = 0
