"""The interface and the framing that all codecs share.

A payload is one fixed-size record per chunk, so the payload of a range of chunks is the
concatenation of their records. A record starts with a little-endian uint16 scale, and a decoded
value is that scale times a small integer code. A chunk of zeros is a record of zero bytes.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.digests import create_hasher
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.intrinsics import prefer_wide_vectors
from roundledger.training.jit import jit, jit_inline, view_read_only

ByteArray = NDArray[np.uint8]
Int32Array = NDArray[np.int32]
Accumulator = NDArray[np.int32] | NDArray[np.int64]

# Encoding saturates its input here, and no valid payload decodes to twice this magnitude.
MAX_MAGNITUDE = 2**20
# The square of the norm cap that limits nothing.
MAX_SQUARED_CAP = (2 * MAX_MAGNITUDE) ** 2
SCALE_BYTES = 2
MAX_STORED_SCALE = 2**16 - 1
# The outer optimizer adds this to its denominators, which the kernels of the leverage compute too.
EPSILON = 16
# 512 KiB of int32 values, which stay in the L2 cache while a batch of payloads is added to them.
BLOCK_PARAMETERS = 32 * CHUNK_PARAMETERS


class Defect(IntEnum):
    NONE = 0
    RANGE = 1
    NOT_CANONICAL = 2
    NORM = 3


_DEFECT_MESSAGES = {
    Defect.RANGE: "has a scale, code or index that is out of range",
    Defect.NOT_CANONICAL: "is not canonically encoded",
    Defect.NORM: "has a root mean square above norm_cap={norm_cap}",
}


class Codec(ABC):
    """A lossy fixed-size encoding of int32 values. It never changes the sign of a value."""

    def get_encoded_bytes(self, parameter_count: int) -> int:
        """Return the size of every payload of `parameter_count` values."""
        full_chunk_count, remainder = divmod(parameter_count, CHUNK_PARAMETERS)
        last_record_bytes = self._get_record_bytes(remainder) if remainder else 0
        return full_chunk_count * self._get_record_bytes(CHUNK_PARAMETERS) + last_record_bytes

    def encode(self, values: Int32Array, norm_cap: int | None) -> bytes:
        """Encode `values`, scaling down each chunk whose root mean square exceeds `norm_cap`."""
        if values.dtype != np.int32 or values.ndim != 1:
            raise TypeError(f"expected an int32 vector, got {values.dtype} of shape {values.shape}")
        payload = np.zeros(self.get_encoded_bytes(len(values)), np.uint8)
        self._encode(view_read_only(values), _square_cap(norm_cap), payload)
        return payload.tobytes()

    def generate(self, seed: bytes, parameter_count: int, norm_cap: int | None) -> bytes:
        """Return a valid pseudorandom payload that depends only on the arguments."""
        byte_count = self.get_encoded_bytes(parameter_count)
        noise = np.frombuffer(create_hasher("payload").update(seed).digest(byte_count), np.uint8)
        payload = np.zeros(byte_count, np.uint8)
        self._generate(noise, parameter_count, min(norm_cap or 127, 127), payload)
        return payload.tobytes()

    def validate(self, payload: Buffer, parameter_count: int, norm_cap: int | None) -> None:
        """Raise `VerificationError` unless the size, ranges, padding and norms are valid."""
        defect, chunk_index = self._find_defect(
            self.view_payload(payload, parameter_count), parameter_count, _square_cap(norm_cap)
        )
        if defect:
            message = _DEFECT_MESSAGES[Defect(defect)].format(norm_cap=norm_cap)
            raise VerificationError(f"chunk {chunk_index} of the payload {message}")

    def decode(self, payload: Buffer, parameter_count: int) -> Int32Array:
        """Decode a valid payload. Any other bytes give arbitrary values, but are memory-safe."""
        values = np.zeros(parameter_count, np.int32)
        self.accumulate([payload], values)
        return values

    def accumulate(self, payloads: Sequence[Buffer], totals: Accumulator, sign: int = 1) -> None:
        """Add `sign` times each decoded payload to `totals`, one cache-sized block at a time."""
        arrays = [self.view_payload(payload, len(totals)) for payload in payloads]
        if arrays:
            self._accumulate(arrays, totals, sign)

    def iterate_blocks(self, parameter_count: int) -> Iterator[tuple[slice, slice]]:
        """Yield the parameters of each block and the payload bytes that encode them."""
        block_bytes = self.get_encoded_bytes(BLOCK_PARAMETERS)
        for index, start in enumerate(range(0, parameter_count, BLOCK_PARAMETERS)):
            yield (
                slice(start, start + BLOCK_PARAMETERS),
                slice(index * block_bytes, (index + 1) * block_bytes),
            )

    def view_payload(self, payload: Buffer, parameter_count: int) -> ByteArray:
        # The kernels do not check bounds: their memory safety rests on this size check.
        array = np.frombuffer(memoryview(payload).toreadonly(), np.uint8)
        expected_bytes = self.get_encoded_bytes(parameter_count)
        if len(array) != expected_bytes:
            raise VerificationError(
                f"payload has {len(array)} bytes, expected {expected_bytes} "
                f"for parameter_count={parameter_count}"
            )
        return array

    @abstractmethod
    def _get_record_bytes(self, value_count: int) -> int: ...

    @abstractmethod
    def _encode(self, values: Int32Array, squared_cap: int, payload: ByteArray) -> None:
        """Write the records of `values` to the zero-filled `payload`."""

    @abstractmethod
    def _generate(
        self, noise: ByteArray, parameter_count: int, magnitude: int, payload: ByteArray
    ) -> None:
        """Fill the zero-filled `payload` from `noise` so that it meets a cap of `magnitude`."""

    @abstractmethod
    def _find_defect(
        self, payload: ByteArray, parameter_count: int, squared_cap: int
    ) -> tuple[int, int]:
        """Return the first `Defect` value and the index of its chunk."""

    @abstractmethod
    def _accumulate(self, payloads: list[ByteArray], totals: Accumulator, sign: int) -> None: ...


def _square_cap(norm_cap: int | None) -> int:
    return MAX_SQUARED_CAP if norm_cap is None else min(norm_cap**2, MAX_SQUARED_CAP)


@jit
def compute_isqrt(value: int) -> int:
    """Return the floor of the square root of a `value` below 2 ** 62."""
    root = int(math.sqrt(value))
    return root - (root * root > value)


@jit_inline
def read_scale(record: ByteArray) -> int:
    return int(np.int64(record[0]) | np.int64(record[1]) << 8)


@jit
def write_scale(record: ByteArray, scale: int) -> None:
    record[0] = scale & 0xFF
    record[1] = scale >> 8


@jit
def write_magnitudes(chunk: Int32Array, magnitudes: Int32Array) -> int:
    """Write the saturated magnitude of each value, and return the largest."""
    # Narrowing casts in these kernels undo Numba's promotion to int64, which halves the lane count.
    prefer_wide_vectors()
    peak, limit = np.int32(0), np.int32(MAX_MAGNITUDE)
    for index in range(len(chunk)):
        magnitudes[index] = abs(min(max(chunk[index], np.int32(-limit)), limit))
        peak = max(peak, magnitudes[index])
    return int(np.int64(peak))


@jit
def fit_scale(correlation: int, code_energy: int, energy_limit: int) -> int:
    """Return the least-squares scale, reduced if necessary to meet `energy_limit`.

    `correlation` is the dot product of the codes with the values that they approximate.
    """
    if code_energy == 0:
        return 0
    best_scale = (correlation + code_energy // 2) // code_energy
    return min(best_scale, compute_isqrt(energy_limit // code_energy))


@jit
def check_scale(scale: int, max_scale: int, code_energy: int, energy_limit: int) -> int:
    """Return the `Defect` value of a chunk whose squared codes sum to `code_energy`."""
    if scale > max_scale:
        return Defect.RANGE.value
    if (scale == 0) != (code_energy == 0):
        return Defect.NOT_CANONICAL.value
    if scale * scale * code_energy > energy_limit:
        return Defect.NORM.value
    return Defect.NONE.value
