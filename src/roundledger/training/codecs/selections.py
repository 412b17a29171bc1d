"""Two more encoders of the top_k layout, for updates. Each entry is a sign.

Hosts keep no error feedback, so the largest magnitudes are the same few parameters on every host
and in every round. These selections spread a fleet's entries over all parameters. A record depends
only on its own chunk, which keeps tile proofs small. See journal/update-selection.md.
"""

import numpy as np

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.base import (
    MAX_STORED_SCALE,
    ByteArray,
    Int32Array,
    compute_isqrt,
    fit_scale,
    write_magnitudes,
    write_scale,
)
from roundledger.training.codecs.top_k import Layout, TopKCodec, select_largest, write_entries
from roundledger.training.jit import jit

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


@jit
def _compute_reciprocal_norm(energy: int) -> int:
    return (1 << (_SCORE_BITS + _RECIPROCAL_BITS)) // (compute_isqrt(energy) + 1)


@jit
def _select_balanced(scores: Int32Array, capacity: int, indexes: Int32Array) -> int:
    """Normalize the rows and then the columns of `scores` in place, and select the largest."""
    matrix = scores.reshape(_MATRIX_WIDTH, _MATRIX_WIDTH)
    column_energies = np.zeros(_MATRIX_WIDTH, np.int32)
    for row_index in range(_MATRIX_WIDTH):
        row, energy = matrix[row_index], 0
        for column in range(len(row)):
            energy += row[column] * row[column]
        reciprocal = _compute_reciprocal_norm(energy)
        for column in range(len(row)):
            row[column] = row[column] * reciprocal >> _RECIPROCAL_BITS
            column_energies[column] += row[column] * row[column]
    reciprocals = np.empty(_MATRIX_WIDTH, np.int64)
    for column in range(_MATRIX_WIDTH):
        reciprocals[column] = _compute_reciprocal_norm(column_energies[column])
    peak = np.int32(0)
    for row_index in range(_MATRIX_WIDTH):
        row = matrix[row_index]
        for column in range(len(row)):
            row[column] = row[column] * reciprocals[column] >> _RECIPROCAL_BITS
            peak = max(peak, row[column])
    return select_largest(scores, int(np.int64(peak)), capacity, indexes)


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
    capacity, _, _, _ = layout
    indexes, codes = np.empty(capacity, np.int32), np.empty(capacity, np.int32)
    magnitudes = np.empty(CHUNK_PARAMETERS, np.int32)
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
            entry_count = _select_balanced(magnitudes, capacity, indexes)
        for entry in range(entry_count):
            codes[entry] = -1 if chunk[indexes[entry]] < 0 else 1
        # The entries share the chunk's whole magnitude. With a least-squares scale, the mean of
        # spread updates would be close to the outer optimizer's epsilon.
        scale = fit_scale(total, entry_count, squared_cap * len(chunk))
        if scale:
            write_scale(records[chunk_index], min(scale, MAX_STORED_SCALE))
            write_entries(records[chunk_index], indexes, codes, entry_count, layout)
