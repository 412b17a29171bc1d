"""The float32 and float64 paths of the optimizer equal integer arithmetic, also at their limits."""

import os
import subprocess
import sys
from math import isqrt

import numpy as np
import pytest

from roundledger.protocol.recipe import CHUNK_PARAMETERS, LARGE_MODEL_CODEC, CodecName, CodecSpec
from roundledger.training import aggregation, warmup
from roundledger.training.aggregation import StripeState, StripeSum, advance_stripe
from roundledger.training.codecs import top_k
from roundledger.training.codecs.base import BLOCK_PARAMETERS
from roundledger.training.jit import Kernel
from roundledger.training.optimizer import compute_steps, update_moments
from tests.training.codec_reference import divide_rounded, pack_moment, round_moment
from tests.training.test_aggregation import create_recipe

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
    replayed_rows = rows.copy()
    update_moments(np.array(totals, np.int32), update_count, step_number, *replayed_rows)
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
    assert np.array_equal(replayed_rows, rows)


@pytest.mark.parametrize("rate", [0, 2**19, 2**19 - 3, 12_345_677, 2**26])
@pytest.mark.parametrize("decay", [0, DECAY, 2**27 + 1])
def test_estimated_steps_are_exact_next_to_every_rounding_boundary(rate, decay):
    """About 200 of these steps are within 1 / 2048 of a half-integer."""
    generator, count = np.random.default_rng([rate, decay]), 200_003
    totals, weights = (
        (generator.uniform(-1, 1, count) * 2 ** generator.uniform(0, bits, count)).astype(np.int32)
        for bits in (13, 20)
    )
    rows = np.zeros((2, count), np.int16)
    steps = compute_steps(totals, 7, 1, rate, decay, weights, *rows)
    means = (16 * totals.astype(np.int64) + 3) // 7
    scaled = rate * ((means + 2) // 4) // (abs(means) + 16) - decay * weights.astype("i8") // 2**18
    assert np.array_equal(steps, (scaled + 2**9) // 2**10)


def advance_rounds(spec, error_feedback):
    count = 2 * BLOCK_PARAMETERS + CHUNK_PARAMETERS + 77
    recipe = create_recipe(count, spec, rate_shift=3, error_feedback=error_feedback)
    generator, stripe_sum = np.random.default_rng(0), StripeSum(recipe, 0)
    state = StripeState.from_weights(recipe, generator.integers(-550_000, 550_000, count, np.int32))
    stripe_sum.update_count = 600
    for _ in range(3):
        stripe_sum.totals = 127 * generator.integers(-9, 10, count, np.int32)
        stripe_sum.totals[::1001] <<= 12
        stripe_sum.totals[:CHUNK_PARAMETERS] = 0
        state, _, result = advance_stripe(recipe, state, stripe_sum)
    return result


@pytest.mark.parametrize("spec", [LARGE_MODEL_CODEC, CodecSpec(CodecName.TOP_K, 300, 3)])
@pytest.mark.parametrize("error_feedback", [False, True])
def test_top_k_step_is_one_kernel_call_and_equals_the_general_step(
    monkeypatch, spec, error_feedback
):
    calls, call_kernel = [], Kernel.__call__
    monkeypatch.setattr(Kernel, "__call__", lambda *items: calls.append(1) or call_kernel(*items))
    result = advance_rounds(spec, error_feedback)
    assert len(calls) == 3
    monkeypatch.setattr(aggregation, "TopKCodec", None)
    assert advance_rounds(spec, error_feedback) == result


def test_a_processor_without_wide_vectors_or_fused_products_gives_the_same_steps(tmp_path):
    source = (
        f"import {__name__} as tests\n"
        "tests.test_small_and_large_values_give_the_integer_results(2047, 31)\n"
        "tests.test_estimated_steps_are_exact_next_to_every_rounding_boundary(2**26, 209_715)"
    )
    options = {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.run([sys.executable, "-c", source], env=os.environ | options, check=True)


def test_the_warmup_compiles_the_encoder_that_the_fused_step_does_not_call(monkeypatch):
    kernels, call_kernel = set(), Kernel.__call__
    monkeypatch.setattr(
        Kernel, "__call__", lambda *items: kernels.add(items[0]) or call_kernel(*items)
    )
    monkeypatch.setattr(warmup, "load_aggregation_kernels", lambda *_: None)
    warmup.compile_codec_kernels(LARGE_MODEL_CODEC)
    assert top_k._encode_chunks in kernels
