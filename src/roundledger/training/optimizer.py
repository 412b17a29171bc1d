"""The outer optimizer: integer AdamW, with each moment rounded to 16 bits between rounds.

Every quantity is an integer below 2 ** 52. The kernel holds them in float64, where sums and
products are exact and the floor of a quotient or square root equals the integer result, because
integer division and square roots do not vectorize. Small moments, as under the norm cap of large
models, take the kernels of `narrow_steps`.
"""

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.manifest import MILLION
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.schedule import compute_rate_ppm
from roundledger.training.codecs.base import EPSILON, Accumulator, Int32Array
from roundledger.training.codecs.record_vectors import prefetch_line
from roundledger.training.intrinsics import count_trailing_zeros, get_address, prefer_wide_vectors
from roundledger.training.jit import jit, jit_inline
from roundledger.training.lanes import LANE_COUNT
from roundledger.training.narrow_steps import (
    DECAY_FRACTION_BITS,
    FIRST_MOMENT_ROUNDS,
    MEAN_LIMIT,
    MEAN_MULTIPLIER,
    NUMERATOR_LIMIT,
    RATE_FRACTION_BITS,
    estimate_steps,
    is_narrow,
    update_narrow,
)

Int16Array = NDArray[np.int16]

# No step moves a weight beyond this magnitude (8.0 in Q16). Quantizing the step may overshoot it.
WEIGHT_LIMIT = 2**19
WEIGHT_FRACTION_BITS = 16
# Clamping a weight to this magnitude keeps its distance from the limit within int32.
_MAX_WEIGHT = 2**31 - 1 - WEIGHT_LIMIT
SECOND_MOMENT_ROUNDS = 32
MAX_RESIDUAL = 2**15 - 1

# A packed moment is the bit length of its magnitude, then the 10 bits after the leading one.
# That is a float64 with a smaller exponent bias and without the last 42 of its 52 fraction bits.
_DROPPED_BITS = 42
_BIAS_DIFFERENCE = 1022 << 10
# The moments of this many parameters are updated before their steps are computed, so that the
# square roots and the divisions each overlap with other instructions.
_GROUP_PARAMETERS = 1024
_CACHE_LINE_BYTES = 64

# The packed first and second moments of a group.
_Moments = tuple[Int16Array, Int16Array]
# Its unrounded first moments, and the integer square roots of its unrounded second ones.
_Terms = tuple[Int32Array, Int32Array]
# The update count, the step number, which counts from 1, and the results of `scale_rates`.
StepConstants = tuple[int, int, int, int]


def scale_rates(recipe: Recipe, step_number: int) -> tuple[int, int]:
    """Return one step's learning rate, and the share of each weight that decays, in fixed point."""
    factor_ppm = compute_rate_ppm(recipe.schedules, step_number)
    rate_shift, weight_decay_ppm = recipe.optimizer.rate_shift, recipe.weight_decay_ppm
    rate = (factor_ppm << (WEIGHT_FRACTION_BITS + RATE_FRACTION_BITS - rate_shift)) // MILLION
    decay = (factor_ppm * weight_decay_ppm << (DECAY_FRACTION_BITS - rate_shift)) // MILLION**2
    return rate, decay


@jit
def _pack_magnitude(magnitude: float) -> int:
    bits = int(np.float64(magnitude).view(np.int64))
    return max(((bits + (1 << (_DROPPED_BITS - 1))) >> _DROPPED_BITS) - _BIAS_DIFFERENCE, 0)


@jit
def _unpack_magnitude(packed: int) -> float:
    return float(np.floor(np.int64((packed + _BIAS_DIFFERENCE) << _DROPPED_BITS).view(np.float64)))


@jit
def _divide_rounded(numerator: float, denominator: float) -> float:
    """Multiply by the reciprocal, which a loop computes once.

    The half keeps the product 1 / (2 * denominator) from any integer. That exceeds the error of
    both roundings while the numerator's magnitude is below 2 ** 51.
    """
    return float(np.floor((numerator + (np.floor(denominator / 2) + 0.5)) * (1 / denominator)))


@jit_inline
def _update_wide(
    totals: Accumulator, update_count: int, second_rounds: int, moments: _Moments, terms: _Terms
) -> None:
    prefer_wide_vectors()
    (firsts, seconds), (numerators, roots) = moments, terms
    for index in range(len(totals)):
        mean = _divide_rounded(MEAN_MULTIPLIER * float(totals[index]), float(update_count))
        first = _unpack_magnitude(abs(firsts[index]))
        first = -first if firsts[index] < 0 else first
        first += _divide_rounded(mean - first, float(FIRST_MOMENT_ROUNDS))
        second = _unpack_magnitude(seconds[index] & 0xFFFF)
        second += _divide_rounded(mean * mean - second, float(second_rounds))
        numerators[index], roots[index] = np.int32(first), np.int32(np.sqrt(second))
        packed_first = _pack_magnitude(abs(first))
        firsts[index] = -packed_first if first < 0 else packed_first
        seconds[index] = _pack_magnitude(second)


@jit_inline
def _prefetch_lanes(array: NDArray[np.generic], start: int) -> None:
    for offset in range(0, LANE_COUNT * array.itemsize, _CACHE_LINE_BYTES):
        prefetch_line(get_address(array) + start * array.itemsize + offset)


@jit_inline
def _update_group(
    totals: Accumulator,
    constants: StepConstants,
    moments: _Moments,
    terms: _Terms,
    weights: Int32Array,
) -> None:
    """Update up to `_GROUP_PARAMETERS` moments, and prefetch `weights` unless that is empty."""
    update_count, step_number, _, _ = constants
    second_rounds = min(step_number, SECOND_MOMENT_ROUNDS)
    numerator_limit = min(NUMERATOR_LIMIT, MEAN_LIMIT * update_count) - update_count
    total_limit = max(numerator_limit, 0) // MEAN_MULTIPLIER
    for start in range(0, len(totals), LANE_COUNT):
        if len(weights):
            _prefetch_lanes(weights, start)
        totals_address = get_address(totals) + 4 * start
        firsts, seconds = get_address(moments[0]) + 2 * start, get_address(moments[1]) + 2 * start
        is_whole = totals.itemsize == 4 and start + LANE_COUNT <= len(totals)
        if is_whole and is_narrow(totals_address, firsts, seconds, total_limit):
            numerators, roots = get_address(terms[0]) + 4 * start, get_address(terms[1]) + 4 * start
            update_narrow(
                totals_address, firsts, seconds, update_count, second_rounds, numerators, roots
            )
        else:
            part = slice(start, start + LANE_COUNT)
            part_moments = moments[0][part], moments[1][part]
            part_terms = terms[0][part], terms[1][part]
            _update_wide(totals[part], update_count, second_rounds, part_moments, part_terms)


@jit_inline
def _compute_step(numerator: int, root: int, weight: int, rate: int, decay: int) -> float:
    step = np.floor(float(rate) * float(numerator) / (float(root) + EPSILON))
    # The decay is part of the delta, so that applying a delta remains an invertible addition.
    step -= np.floor(decay / (1 << (DECAY_FRACTION_BITS - RATE_FRACTION_BITS)) * weight)
    return _divide_rounded(step, float(1 << RATE_FRACTION_BITS))


@jit
def allocate_terms() -> _Terms:
    return np.empty(_GROUP_PARAMETERS, np.int32), np.empty(_GROUP_PARAMETERS, np.int32)


@jit_inline
def write_steps(
    totals: Accumulator,
    constants: StepConstants,
    weights: Int32Array,
    moments: _Moments,
    terms: _Terms,
    steps: Int32Array,
) -> None:
    """Like `compute_steps`, for contiguous arrays. `terms` is from `allocate_terms`."""
    prefer_wide_vectors()
    (_, _, rate, decay), (numerators, roots) = constants, terms
    for first in range(0, len(totals), _GROUP_PARAMETERS):
        group = slice(first, first + _GROUP_PARAMETERS)
        group_moments = moments[0][group], moments[1][group]
        group_weights, group_steps = weights[group], steps[group]
        _update_group(totals[group], constants, group_moments, terms, group_weights)
        for start in range(0, len(group_steps), LANE_COUNT):
            _prefetch_lanes(totals, first + _GROUP_PARAMETERS + start)
            _prefetch_lanes(moments[0], first + _GROUP_PARAMETERS + start)
            _prefetch_lanes(moments[1], first + _GROUP_PARAMETERS + start)
            if start + LANE_COUNT > len(group_steps):
                inexact_mask = (1 << len(group_steps) - start) - 1
            else:
                inexact_mask = estimate_steps(
                    get_address(numerators) + 4 * start,
                    get_address(roots) + 4 * start,
                    get_address(group_weights) + 4 * start,
                    rate,
                    decay,
                    get_address(group_steps) + 4 * start,
                )
            while inexact_mask:
                index = start + count_trailing_zeros(inexact_mask)
                inexact_mask &= inexact_mask - 1
                group_steps[index] = _compute_step(
                    numerators[index], roots[index], group_weights[index], rate, decay
                )


@jit
def compute_steps(
    totals: Accumulator,
    update_count: int,
    step_number: int,
    rate: int,
    decay: int,
    weights: Int32Array,
    first_moments: Int16Array,
    second_moments: Int16Array,
) -> Int32Array:
    """Update the packed moments in place, and return the AdamW steps. Steps count from 1.

    `rate` and `decay` are the results of `scale_rates`. All arrays must be contiguous.
    """
    prefer_wide_vectors()
    steps, constants = np.empty(len(totals), np.int32), (update_count, step_number, rate, decay)
    write_steps(
        totals, constants, weights, (first_moments, second_moments), allocate_terms(), steps
    )
    return steps


@jit
def update_moments(
    totals: Accumulator,
    update_count: int,
    step_number: int,
    first_moments: Int16Array,
    second_moments: Int16Array,
) -> None:
    """Like `compute_steps`, without the steps."""
    prefer_wide_vectors()
    constants, terms = (update_count, step_number, 0, 0), allocate_terms()
    for first in range(0, len(totals), _GROUP_PARAMETERS):
        group = slice(first, first + _GROUP_PARAMETERS)
        moments = first_moments[group], second_moments[group]
        _update_group(totals[group], constants, moments, terms, terms[0][:0])


@jit
def tabulate_step_scales() -> NDArray[np.float32]:
    """Return 1 / Adam's denominator for each packed second moment, read as unsigned."""
    scales = np.empty(2**16, np.float32)
    for packed in range(len(scales)):
        scales[packed] = 1 / (np.floor(np.sqrt(_unpack_magnitude(packed))) + EPSILON)
    return scales


@jit
def limit_steps(steps: Int32Array, weights: Int32Array) -> None:
    """Shorten, in place, each step that would move its weight beyond `WEIGHT_LIMIT`."""
    prefer_wide_vectors()
    limit = np.int32(WEIGHT_LIMIT)
    for index in range(len(steps)):
        weight = min(max(weights[index], np.int32(-_MAX_WEIGHT)), np.int32(_MAX_WEIGHT))
        lowest = min(np.int32(-limit - weight), np.int32(0))
        highest = max(np.int32(limit - weight), np.int32(0))
        steps[index] = min(max(steps[index], lowest), highest)
