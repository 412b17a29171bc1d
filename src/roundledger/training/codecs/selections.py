"""Two more encoders of the top_k layout, for updates. Each entry is a sign.

Hosts keep no error feedback, so the largest magnitudes are the same few parameters on every host
and in every round. These selections spread a fleet's entries over all parameters. A record depends
only on its own chunk, which keeps tile proofs small. See journal/update-selection.md.
"""

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.base import (
    MAX_STORED_SCALE,
    ByteArray,
    Int32Array,
    fit_scale,
    write_magnitudes,
    write_scale,
)
from roundledger.training.codecs.largest import allocate_candidates, select_largest
from roundledger.training.codecs.top_k import Layout, TopKCodec, write_entries
from roundledger.training.intrinsics import prefer_wide_vectors
from roundledger.training.jit import jit, jit_inline

_MATRIX_WIDTH = 64
# A score is a magnitude over the norm of its row or column, with this many fraction bits.
_SCORE_BITS = 12
_RECIPROCAL_BITS = 24
_HASH_MULTIPLIER = 0x9E3779B1


class SpreadCodec(TopKCodec):
    """The `sampled` codec if `is_sampled`, and otherwise the `balanced` one."""

    def __init__(self, entries_per_chunk: int, is_sampled: bool) -> None:
        super().__init__(entries_per_chunk, value_bits=1)
        self._is_sampled = is_sampled

    def _encode(self, values: Int32Array, squared_cap: int, payload: ByteArray) -> None:
        records = self._split_records(payload)
        _encode_chunks(values, squared_cap, records, self.layout, self._is_sampled)


@jit_inline
def _invert_norms(energies: NDArray[np.float64]) -> None:
    """Replace each energy by the factor that turns a magnitude into a score."""
    prefer_wide_vectors()
    for index in range(_MATRIX_WIDTH):
        norm = np.floor(np.sqrt(energies[index])) + 1
        energies[index] = np.floor(2.0 ** (_SCORE_BITS + _RECIPROCAL_BITS) / norm) / (
            1 << _RECIPROCAL_BITS
        )


@jit_inline
def _balance_scores(
    scores: Int32Array, factors: NDArray[np.float64], column_energies: Int32Array
) -> None:
    """Normalize the rows and then the columns of `scores`. The other arrays are scratch space.

    All values are integers below 2 ** 47, or those over a power of two, so float64 is exact.
    """
    prefer_wide_vectors()
    # LLVM would unroll an inner loop of constant length, and then gather across the rows.
    width = len(factors)
    for row in range(width):
        energy = np.uint64(0)
        for column in range(width):
            magnitude = np.uint64(np.uint32(scores[row, column]))
            energy += magnitude * magnitude
        factors[row] = np.int64(energy)
    _invert_norms(factors)
    for column in range(width):
        column_energies[column] = 0
    for row in range(width):
        factor = factors[row]
        for column in range(width):
            scores[row, column] = score = np.int32(scores[row, column] * factor)
            column_energies[column] += score * score
    for column in range(width):
        factors[column] = column_energies[column]
    _invert_norms(factors)
    for row in range(width):
        for column in range(width):
            scores[row, column] = np.int32(scores[row, column] * factors[column])


@jit
def _select_sampled(magnitudes: Int32Array, total: int, capacity: int, indexes: Int32Array) -> int:
    """Select by systematic sampling: `capacity` equidistant points on the cumulative magnitude."""
    # The first point comes from the content, so it differs by host and round without a seed.
    checksum = 0
    for index in range(len(magnitudes)):
        checksum += (index + 1) * magnitudes[index]
    fraction = (checksum & 0x7FFFFFFF) * _HASH_MULTIPLIER >> 16 & 0xFFFF
    distance, entry_count = fraction * total >> 16, 0
    for index in range(len(magnitudes)):
        distance -= capacity * magnitudes[index]
        if distance < 0:
            distance %= total
            indexes[entry_count] = index
            entry_count += 1
    return entry_count


@jit
def _encode_chunks(
    values: Int32Array, squared_cap: int, records: ByteArray, layout: Layout, is_sampled: bool
) -> None:
    prefer_wide_vectors()
    capacity, _, _, _ = layout
    indexes, codes = np.empty(capacity, np.int32), np.empty(capacity, np.int32)
    magnitudes, candidates = np.empty(CHUNK_PARAMETERS, np.int32), allocate_candidates()
    factors, energies = np.empty(_MATRIX_WIDTH, np.float64), np.empty(_MATRIX_WIDTH, np.int32)
    matrix = magnitudes.reshape(_MATRIX_WIDTH, _MATRIX_WIDTH)
    for chunk_index, start in enumerate(range(0, len(values), CHUNK_PARAMETERS)):
        chunk = values[start : start + CHUNK_PARAMETERS]
        write_magnitudes(chunk, magnitudes)
        magnitudes[len(chunk) :] = 0
        total = 0
        for index in range(len(magnitudes)):
            total += magnitudes[index]
        if is_sampled:
            entry_count = _select_sampled(magnitudes, total, capacity, indexes)
        else:
            _balance_scores(matrix, factors, energies)
            entry_count = select_largest(magnitudes, capacity, indexes, candidates)
        for entry in range(entry_count):
            codes[entry] = -1 if chunk[indexes[entry]] < 0 else 1
        # The entries share the chunk's whole magnitude. With a least-squares scale, the mean of
        # spread updates would be close to the outer optimizer's epsilon.
        scale = fit_scale(total, entry_count, squared_cap * len(chunk))
        if scale:
            write_scale(records[chunk_index], min(scale, MAX_STORED_SCALE))
            write_entries(records[chunk_index], indexes, codes, entry_count, layout)
