"""The outer optimizer: integer AdamW, with each moment rounded to 16 bits between rounds.

Every quantity is an integer below 2 ** 52. The kernel holds them in float64, where sums and
products are exact and the floor of a quotient or square root equals the integer result, because
integer division and square roots do not vectorize. Small moments, as under the norm cap of large
models, are as exact in float32. See journal/narrow-moments.md.
"""

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.manifest import MILLION
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.schedule import compute_rate_ppm
from roundledger.training.codecs.base import EPSILON, Accumulator, Int32Array
from roundledger.training.intrinsics import prefer_wide_vectors
from roundledger.training.jit import jit, jit_inline

Int16Array = NDArray[np.int16]

# No step moves a weight beyond this magnitude (8.0 in Q16). Quantizing the step may overshoot it.
WEIGHT_LIMIT = 2**19
WEIGHT_FRACTION_BITS = 16
# The mean update has four more fraction bits than the weights.
MEAN_MULTIPLIER = 16
FIRST_MOMENT_ROUNDS = 4
SECOND_MOMENT_ROUNDS = 32
MAX_RESIDUAL = 2**15 - 1
# Rates have this many more fraction bits than the weights, so that a step is rounded only once.
RATE_FRACTION_BITS = 10
DECAY_FRACTION_BITS = 28

# A packed moment is the bit length of its magnitude, then the 10 bits after the leading one.
# That is a float64 with a smaller exponent bias and without the last 42 of its 52 fraction bits.
_DROPPED_BITS = 42
_BIAS_DIFFERENCE = 1022 << 10
# The same for float32.
_NARROW_DROPPED_BITS = 13
_NARROW_BIAS_DIFFERENCE = 126 << 10
_NARROW_ROUNDING = (1 << 12) - (_NARROW_BIAS_DIFFERENCE << _NARROW_DROPPED_BITS)
# Below these limits, a scaled total, a mean's square and a moment are under 2 ** 22.
_NARROW_NUMERATOR_LIMIT = 2**22
_NARROW_MEAN_LIMIT = 2**11 - 1
_NARROW_PACKED_LIMIT = 23 << 10
# One large value makes this many parameters take float64.
_GROUP_PARAMETERS = 256

# The packed first and second moments of a group.
_Moments = tuple[Int16Array, Int16Array]
# Its unrounded first moments, and the integer square roots of its unrounded second ones.
_Terms = tuple[Int32Array, Int32Array]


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
def _pack_narrow(magnitude: np.float32) -> np.int32:
    bits = np.int32(np.float32(magnitude).view(np.int32) + _NARROW_ROUNDING)
    return max(np.int32(bits >> _NARROW_DROPPED_BITS), np.int32(0))


@jit_inline
def _unpack_narrow(packed: np.int32) -> np.float32:
    bits = np.int32((packed + _NARROW_BIAS_DIFFERENCE) << _NARROW_DROPPED_BITS)
    return np.float32(np.floor(bits.view(np.float32)))


@jit_inline
def _divide_narrow(numerator: np.float32, denominator: int) -> np.float32:
    """Like `_divide_rounded`, while the magnitude of the offset numerator is below 2 ** 22."""
    offset, factor = np.float32(denominator // 2 + 0.5), np.float32(1 / denominator)
    return np.float32(np.floor((numerator + offset) * factor))


@jit_inline
def _is_narrow(totals: Accumulator, update_count: int, moments: _Moments) -> bool:
    """Return whether `_update_narrow` is exact for these values."""
    prefer_wide_vectors()
    firsts, seconds = moments
    low, high = totals[0], totals[0]
    for index in range(len(totals)):
        low, high = min(low, totals[index]), max(high, totals[index])
    first_peak, second_peak = np.uint16(0), np.uint16(0)
    for index in range(len(totals)):
        first_peak = max(first_peak, np.uint16(abs(firsts[index])))
        second_peak = max(second_peak, np.uint16(seconds[index]))
    numerator = MEAN_MULTIPLIER * max(-int(np.int64(low)), int(np.int64(high))) + update_count
    return bool(
        (numerator < min(_NARROW_NUMERATOR_LIMIT, _NARROW_MEAN_LIMIT * update_count))
        & (first_peak < _NARROW_PACKED_LIMIT)
        & (second_peak < _NARROW_PACKED_LIMIT)
    )


@jit_inline
def _update_narrow(
    totals: Accumulator, update_count: int, second_rounds: int, moments: _Moments, terms: _Terms
) -> None:
    """Like `_update_wide`, in float32, of which a vector has twice as many."""
    prefer_wide_vectors()
    (firsts, seconds), (numerators, roots) = moments, terms
    for index in range(len(totals)):
        total = np.float32(np.int32(totals[index]))
        mean = _divide_narrow(np.float32(MEAN_MULTIPLIER) * total, update_count)
        first = _unpack_narrow(np.int32(abs(firsts[index])))
        first = -first if firsts[index] < 0 else first
        first += _divide_narrow(mean - first, FIRST_MOMENT_ROUNDS)
        second = _unpack_narrow(np.int32(seconds[index]))
        second += _divide_narrow(mean * mean - second, second_rounds)
        numerators[index], roots[index] = np.int32(first), np.int32(np.sqrt(second))
        packed_first = _pack_narrow(np.abs(first))
        firsts[index] = -packed_first if first < 0 else packed_first
        seconds[index] = _pack_narrow(second)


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
def _write_steps(
    terms: _Terms, rate: int, decay: int, weights: Int32Array, steps: Int32Array
) -> None:
    prefer_wide_vectors()
    numerators, roots = terms
    decay_factor = decay / (1 << (DECAY_FRACTION_BITS - RATE_FRACTION_BITS))
    for index in range(len(steps)):
        step = np.floor(float(rate) * float(numerators[index]) / (float(roots[index]) + EPSILON))
        # The decay is part of the delta, so that applying a delta remains an invertible addition.
        step -= np.floor(decay_factor * weights[index])
        steps[index] = _divide_rounded(step, float(1 << RATE_FRACTION_BITS))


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

    `rate` and `decay` are the results of `scale_rates`.
    """
    prefer_wide_vectors()
    steps = np.empty(len(totals), np.int32)
    terms = np.empty(_GROUP_PARAMETERS, np.int32), np.empty(_GROUP_PARAMETERS, np.int32)
    second_rounds = min(step_number, SECOND_MOMENT_ROUNDS)
    for start in range(0, len(totals), _GROUP_PARAMETERS):
        group = slice(start, start + _GROUP_PARAMETERS)
        moments = first_moments[group], second_moments[group]
        if _is_narrow(totals[group], update_count, moments):
            _update_narrow(totals[group], update_count, second_rounds, moments, terms)
        else:
            _update_wide(totals[group], update_count, second_rounds, moments, terms)
        _write_steps(terms, rate, decay, weights[group], steps[group])
    return steps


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
    for index in range(len(steps)):
        lowest, highest = -WEIGHT_LIMIT - weights[index], WEIGHT_LIMIT - weights[index]
        steps[index] = min(max(steps[index], min(lowest, 0)), max(highest, 0))
