"""The float32 and float64 paths of the optimizer equal integer arithmetic, also at their limits."""

from math import isqrt

import numpy as np
import pytest

from roundledger.training.optimizer import compute_steps
from tests.training.codec_reference import divide_rounded, pack_moment, round_moment

GROUP_PARAMETERS = 256
RATE, DECAY = 2**19 - 3, 209_715


def draw_groups(generator, limits, is_signed=True):
    """Return one group per limit. Half of its magnitudes are within 2% of that limit."""
    shares = generator.uniform(0, 1, (len(limits), GROUP_PARAMETERS))
    shares[:, ::2] = 1 - shares[:, ::2] / 50
    signs = generator.choice([-1, 1], shares.shape) if is_signed else 1
    return (signs * shares * np.array(limits)[:, None]).astype(np.int64).ravel().tolist()


@pytest.mark.parametrize("update_count", [1, 3, 599, 2047, 6000, 2**22 + 1])
@pytest.mark.parametrize("step_number", [1, 7, 31, 40])
def test_small_and_large_values_give_the_integer_results(update_count, step_number):
    generator = np.random.default_rng([update_count, step_number])
    # The first three groups are narrow. Each further one exceeds a limit, the last ones by far.
    narrow_total = max(0, min(2**22, 2047 * update_count) - update_count - 1) // 16
    factors = np.array(
        [[0.01] * 3, [1, 0.001, 1], [1] * 3, *(1 + np.eye(3) / 9), *(1 + 9 * np.eye(3))]
    )
    totals = draw_groups(generator, factors[:, 0] * narrow_total)
    firsts = list(map(round_moment, draw_groups(generator, factors[:, 1] * (2**22 - 2048))))
    seconds = list(map(round_moment, draw_groups(generator, factors[:, 2] * (2**22 - 2048), False)))
    weights = draw_groups(generator, [2**19] * len(factors))
    rows = np.array([list(map(pack_moment, row)) for row in (firsts, seconds)]).astype(np.int16)
    arguments = update_count, step_number, RATE, DECAY, np.array(weights, np.int32), *rows
    steps = compute_steps(np.array(totals, np.int32), *arguments)

    expected = []
    for total, first, second, weight in zip(totals, firsts, seconds, weights, strict=True):
        mean = divide_rounded(16 * total, update_count)
        first += divide_rounded(mean - first, 4)
        second += divide_rounded(mean**2 - second, min(step_number, 32))
        step = RATE * first // (isqrt(second) + 16) - DECAY * weight // 2**18
        moments = (pack_moment(round_moment(item)) for item in (first, second))
        expected.append([divide_rounded(step, 2**10), *moments])
    assert np.column_stack([steps, *rows]).tolist() == expected
