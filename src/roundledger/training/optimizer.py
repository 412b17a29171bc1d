"""The outer optimizer: integer AdamW, with each moment rounded to 16 bits between rounds.

Every quantity is an integer below 2 ** 52. The kernel holds them in float64, where sums and
products are exact and the floor of a quotient or square root equals the integer result, because
integer division and square roots do not vectorize.
"""

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.manifest import MILLION
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.schedule import compute_rate_ppm
from roundledger.training.codecs.base import EPSILON, Accumulator, Int32Array
from roundledger.training.intrinsics import prefer_wide_vectors
from roundledger.training.jit import jit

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
    decay_factor = decay / (1 << (DECAY_FRACTION_BITS - RATE_FRACTION_BITS))
    second_rounds = float(min(step_number, SECOND_MOMENT_ROUNDS))
    for index in range(len(totals)):
        mean = _divide_rounded(MEAN_MULTIPLIER * float(totals[index]), float(update_count))
        first = _unpack_magnitude(abs(first_moments[index]))
        first = -first if first_moments[index] < 0 else first
        first += _divide_rounded(mean - first, float(FIRST_MOMENT_ROUNDS))
        second = _unpack_magnitude(second_moments[index] & 0xFFFF)
        second += _divide_rounded(mean * mean - second, second_rounds)
        step = np.floor(rate * first / (np.floor(np.sqrt(second)) + EPSILON))
        # The decay is part of the delta, so that applying a delta remains an invertible addition.
        step -= np.floor(decay_factor * weights[index])
        steps[index] = _divide_rounded(step, float(1 << RATE_FRACTION_BITS))
        packed_first = _pack_magnitude(abs(first))
        first_moments[index] = -packed_first if first < 0 else packed_first
        second_moments[index] = _pack_magnitude(second)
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
