"""The outer optimizer: integer Adam, with each moment rounded to 16 bits between rounds.

Every quantity is an integer below 2 ** 52. The kernel holds them in float64, where sums and
products are exact and the floor of a quotient or square root equals the integer result, because
integer division and square roots do not vectorize.
"""

import numpy as np
from numpy.typing import NDArray

from roundledger.training.codecs.base import Accumulator, Int32Array
from roundledger.training.jit import jit

Int16Array = NDArray[np.int16]

# No step moves a weight beyond this magnitude (8.0 in Q16). Quantizing the step may overshoot it.
WEIGHT_LIMIT = 2**19
WEIGHT_FRACTION_BITS = 16
# The mean update has four more fraction bits than the weights.
MEAN_MULTIPLIER = 16
FIRST_MOMENT_ROUNDS = 4
SECOND_MOMENT_ROUNDS = 32
EPSILON = 16
MAX_RESIDUAL = 2**15 - 1

# A packed moment is the bit length of its magnitude, then the 10 bits after the leading one.
# That is a float64 with a smaller exponent bias and without the last 42 of its 52 fraction bits.
_DROPPED_BITS = 42
_BIAS_DIFFERENCE = 1022 << 10


@jit
def _pack_magnitude(magnitude: float) -> int:
    bits = int(np.float64(magnitude).view(np.int64))
    return max(((bits + (1 << (_DROPPED_BITS - 1))) >> _DROPPED_BITS) - _BIAS_DIFFERENCE, 0)


@jit
def _unpack_magnitude(packed: int) -> float:
    return float(np.floor(np.int64((packed + _BIAS_DIFFERENCE) << _DROPPED_BITS).view(np.float64)))


@jit
def _divide_rounded(numerator: float, denominator: float) -> float:
    return float(np.floor((numerator + np.floor(denominator / 2)) / denominator))


@jit
def compute_steps(
    totals: Accumulator,
    update_count: int,
    step_number: int,
    rate_shift: int,
    first_moments: Int16Array,
    second_moments: Int16Array,
) -> Int32Array:
    """Update the packed moments in place, and return the Adam steps. Steps count from 1."""
    steps = np.empty(len(totals), np.int32)
    rate = float(1 << (WEIGHT_FRACTION_BITS - rate_shift))
    second_rounds = float(min(step_number, SECOND_MOMENT_ROUNDS))
    for index in range(len(totals)):
        mean = _divide_rounded(MEAN_MULTIPLIER * float(totals[index]), float(update_count))
        first = _unpack_magnitude(abs(first_moments[index]))
        first = -first if first_moments[index] < 0 else first
        first += _divide_rounded(mean - first, float(FIRST_MOMENT_ROUNDS))
        second = _unpack_magnitude(second_moments[index] & 0xFFFF)
        second += _divide_rounded(mean * mean - second, second_rounds)
        steps[index] = _divide_rounded(rate * first, np.floor(np.sqrt(second)) + EPSILON)
        packed_first = _pack_magnitude(abs(first))
        first_moments[index] = -packed_first if first < 0 else packed_first
        second_moments[index] = _pack_magnitude(second)
    return steps


@jit
def limit_steps(steps: Int32Array, weights: Int32Array) -> None:
    """Shorten, in place, each step that would move its weight beyond `WEIGHT_LIMIT`."""
    for index in range(len(steps)):
        lowest, highest = -WEIGHT_LIMIT - weights[index], WEIGHT_LIMIT - weights[index]
        steps[index] = min(max(steps[index], min(lowest, 0)), max(highest, 0))
