"""Selects the largest magnitudes of a chunk, without a pass over it for each step of a bisection.

See journal/step-in-place.md.
"""

import numpy as np

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.base import Int32Array
from roundledger.training.intrinsics import (
    MASK_BITS,
    count_ones,
    count_trailing_zeros,
    get_address,
    mask_greater,
    prefer_wide_vectors,
)
from roundledger.training.jit import jit, jit_inline

_COLUMN_COUNT = 256
# This many candidates of each mask are listed without a branch, whether or not it has them.
_UNROLLED_COUNT = 3


@jit
def allocate_candidates() -> Int32Array:
    """Return the scratch space of `select_largest`: a row of indexes and one of magnitudes."""
    return np.empty((2, CHUNK_PARAMETERS + MASK_BITS), np.int32)


@jit_inline
def _count_greater(values: Int32Array, count: int, threshold: int) -> int:
    """Read `count` values, and those up to the next multiple of `MASK_BITS`."""
    total = 0
    for start in range(0, count, MASK_BITS):
        total += count_ones(mask_greater(get_address(values) + 4 * start, threshold))
    return total


@jit_inline
def _find_threshold(values: Int32Array, count: int, low: int, high: int, capacity: int) -> int:
    """Return the lowest threshold from `low` to `high` that at most `capacity` values exceed."""
    while low < high:
        middle = (low + high) >> 1
        is_too_low = _count_greater(values, count, middle) > capacity
        low, high = middle + 1 if is_too_low else low, high if is_too_low else middle
    return low


@jit_inline
def _list_greater(magnitudes: Int32Array, threshold: int, indexes: Int32Array) -> int:
    count = 0
    for start in range(0, CHUNK_PARAMETERS, MASK_BITS):
        mask = mask_greater(get_address(magnitudes) + 4 * start, threshold)
        position, count = count, count + count_ones(mask)
        while True:
            for offset in range(_UNROLLED_COUNT):
                indexes[np.uint64(position + offset)] = start + count_trailing_zeros(mask)
                mask &= mask - 1
            position += _UNROLLED_COUNT
            if not mask:
                break
    return count


@jit_inline
def select_largest(
    magnitudes: Int32Array, capacity: int, indexes: Int32Array, candidates: Int32Array
) -> int:
    """Write the indexes of the largest nonzero magnitudes. A tie goes to the lower index.

    `magnitudes` has a whole chunk, and `candidates` is from `allocate_candidates`.
    """
    prefer_wide_vectors()
    candidate_indexes, values, peak = candidates[0], candidates[1], np.int32(0)
    for column in range(_COLUMN_COUNT):
        maximum = np.int32(0)
        for row in range(CHUNK_PARAMETERS // _COLUMN_COUNT):
            maximum = max(maximum, magnitudes[row * _COLUMN_COUNT + column])
        values[column], peak = maximum, max(peak, maximum)
    upper_bound = int(np.int64(peak))
    # Unless it is 0, more than `capacity` columns reach this bound, so no smaller magnitude counts.
    bound = _find_threshold(values, _COLUMN_COUNT, 0, upper_bound, capacity)
    count = _list_greater(magnitudes, max(bound - 1, 0), candidate_indexes)
    for index in range(count):
        values[index] = magnitudes[np.uint32(candidate_indexes[index])]
    for index in range(MASK_BITS):
        values[np.uint64(count + index)] = 0
    threshold = _find_threshold(values, count, bound, upper_bound, capacity)
    tie_count = capacity - _count_greater(values, count, threshold)
    entry_count = 0
    for index in range(count):
        if entry_count == capacity:
            break
        is_tie = values[index] == threshold
        indexes[np.uint64(entry_count)] = candidate_indexes[index]
        entry_count += (values[index] > threshold) | (is_tie & (tie_count > 0))
        tie_count -= is_tie
    return entry_count
