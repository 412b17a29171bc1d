import numpy as np
import pytest
from msgspec import structs

from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import DecodingError
from roundledger.training.aggregation import StripeState, StripeSum, advance_stripe
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import BLOCK_PARAMETERS
from roundledger.training.leverage import measure_leverages
from roundledger.training.optimizer import tabulate_step_scales
from roundledger.training.screen_kernels import LEVERAGE, SKETCH_SIZE, SKETCH_START
from roundledger.training.screens import (
    StatisticsCollector,
    StripeStatistics,
    select_high_leverage,
    select_outliers,
    sum_statistics,
)
from tests.training.test_aggregation import create_recipe, sum_payloads
from tests.training.test_codecs import for_each_spec

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
QUIET_PARAMETERS = slice(640, 648)


def create_updates(seed, host_count=60, parameter_count=20_000):
    """Return updates that share a direction and per-parameter magnitudes, as gradients do."""
    generator = np.random.default_rng(seed)
    magnitudes = 20 * np.random.default_rng(0).exponential(size=parameter_count)
    magnitudes[QUIET_PARAMETERS] = 0
    direction = generator.normal(0, 0.5, parameter_count)
    noise = generator.normal(size=(host_count, parameter_count))
    return (magnitudes * (direction + noise)).astype(np.int32)


def build_state(recipe, stripe_index):
    """Return a stripe whose second moments follow the magnitudes of honest updates."""
    values = create_updates(0, 8, recipe.parameter_count)[:, recipe.get_stripe_range(stripe_index)]
    stripe_sum = StripeSum(recipe, stripe_index)
    stripe_sum.totals[:], stripe_sum.update_count = abs(values).sum(axis=0), len(values)
    return advance_stripe(recipe, StripeState.from_weights(recipe, values[0].copy()), stripe_sum)[0]


def compute_statistics(updates, spec=None, stripe_count=2):
    """Host `2 * i` submits `updates[i]`. Payloads are measured in reverse, in two batches."""
    recipe = create_recipe(updates.shape[1], spec, stripe_count)
    codec = create_codec(recipe.update_codec)
    host_indexes = range(0, 2 * len(updates), 2)[::-1]
    statistics = []
    for stripe_index, stripe in enumerate(np.hsplit(updates, recipe.stripe_bounds[1:-1])):
        payloads = [codec.encode(values, recipe.norm_cap) for values in stripe[::-1]]
        stripe_sum = sum_payloads(recipe, payloads, stripe_index)
        collector = StatisticsCollector(
            recipe, stripe_index, stripe_sum, build_state(recipe, stripe_index), b"seed"
        )
        for batch in slice(2), slice(2, None):
            collector.add_payloads(host_indexes[batch], payloads[batch])
        statistics.append(decode(encode(collector.build_statistics()), StripeStatistics))
    return statistics


def compute_reference_sign(parameter_index):
    key = int.from_bytes(hash_bytes("sketch", b"seed")[:4], "little")
    mixed = (key + parameter_index) * 0x9E3779B1 % 2**32
    return -1 if (mixed ^ mixed >> 15) * 0x85EBCA6B & 2**31 else 1


@for_each_spec
def test_statistics_match_the_reference_for_any_stripe_count(spec):
    codec, parameter_count = create_codec(spec), BLOCK_PARAMETERS + 5001
    updates = create_updates(1, 5, parameter_count)
    values = np.array([codec.decode(codec.encode(row, 256), len(row)) for row in updates], float)
    total = values.sum(axis=0)
    moments = (
        build_state(create_recipe(parameter_count, spec, 1), 0).optimizer_rows[1].view(np.uint16)
    )
    squares = (values * tabulate_step_scales()[moments]) ** 2
    leverages = np.add.reduceat(squares, range(0, parameter_count, SKETCH_SIZE), axis=1)
    expected = np.transpose(
        [
            (values**2).sum(1),
            values @ total,
            values**2 @ abs(total),
            leverages.sum(1),
            leverages.max(1),
        ]
    )
    signed = values * [compute_reference_sign(index) for index in range(parameter_count)]
    sketches = [signed[:, bucket::SKETCH_SIZE].sum(axis=1) for bucket in range(SKETCH_SIZE)]
    for stripe_count in 1, 3:
        statistics = compute_statistics(updates, spec, stripe_count)
        rows = sum_statistics(statistics)
        np.testing.assert_allclose(rows[:, :SKETCH_START], expected, rtol=1e-4)
        assert np.array_equal(rows[:, SKETCH_START:].T, sketches)
        assert sum(stripe.aggregate_magnitude for stripe in statistics) == abs(total).sum()


@for_each_spec
def test_every_conspicuous_fake_is_selected(spec):
    previous, updates = create_updates(1), create_updates(2)
    updates[1] = 0
    updates[2] = np.random.default_rng(0).permutation(updates[2])
    updates[3] *= -1
    updates[4] *= 2
    updates[5] = previous[5]
    updates[6] = updates[7]
    selected = select_outliers(
        compute_statistics(updates, spec), compute_statistics(previous, spec), 6
    )
    assert sorted(selected) == [2, 4, 6, 8, 10, 12, 14]


@for_each_spec
def test_a_few_values_on_parameters_that_no_other_update_moves_are_selected(spec):
    updates = create_updates(1)
    updates[9, QUIET_PARAMETERS] = 250
    updates[0] = updates[0] * 1.4
    assert select_outliers(compute_statistics(updates, spec), None, 1)[0] == 18
    selected = select_high_leverage(compute_statistics(updates, spec), 10)
    assert selected[0] == 18 and len(selected) < 4


def test_noise_with_an_ordinary_norm_and_cosine_is_selected():
    updates = create_updates(1)
    noise = np.random.default_rng(0).normal(size=updates.shape[1])
    fake = noise + 0.8 * np.sign(updates.sum(axis=0))
    updates[9] = fake * np.linalg.norm(updates[9]) / np.linalg.norm(fake)
    updates[0] = updates[0] * 1.4
    assert select_outliers(compute_statistics(updates), None, 1) == (18,)


def test_selection_exceeds_the_count_only_for_conspicuous_updates():
    updates = create_updates(1)
    assert len(select_outliers(compute_statistics(updates), None, 3)) == 3
    updates[:4] *= 2
    assert sorted(select_outliers(compute_statistics(updates), None, 3)) == [0, 2, 4, 6]
    updates[4:10] *= 2
    assert len(select_outliers(compute_statistics(updates), None, 3)) == 6


def test_independent_updates_are_not_conspicuous():
    updates = np.random.default_rng(0).integers(-99, 100, (300, 5000), np.int32)
    updates[299] = updates[150] = updates[3]
    selected = select_outliers(compute_statistics(updates), None, 10)
    assert len(selected) == 11 and sorted(selected[:3]) == [6, 300, 598]


@pytest.mark.parametrize("host_count", [0, 1, 2, 5])
def test_degenerate_rounds_select_distinct_hosts(host_count):
    statistics = compute_statistics(np.zeros((host_count, 5000), np.int32))
    empty_round = compute_statistics(np.zeros((0, 5000), np.int32))
    assert select_outliers(statistics, None, 0) == ()
    assert len(set(select_outliers(statistics, empty_round, 2))) == min(host_count, 2)


def test_inconsistent_statistics_are_rejected():
    first, second = compute_statistics(create_updates(1, host_count=3))
    with pytest.raises(ValueError, match="host_indexes"):
        select_outliers([first, structs.replace(second, host_indexes=(0, 1, 2))], None, 1)
    with pytest.raises(DecodingError, match="do not match"):
        decode(encode([[0], first.rows, 1, 1.0]), StripeStatistics)


@for_each_spec
@pytest.mark.parametrize("parameter_count", [100, 8192, BLOCK_PARAMETERS + 5000])
def test_leverages_of_one_pass_equal_those_of_the_screens(spec, parameter_count):
    recipe = create_recipe(parameter_count, spec, 1)
    codec, state = create_codec(spec), build_state(recipe, 0)
    updates = create_updates(1, 19, parameter_count)
    updates[3], updates[4, 200:] = 0, 0
    payloads = [codec.encode(values, recipe.norm_cap) for values in updates]
    expected_sum, stripe_sum = sum_payloads(recipe, payloads, 0), StripeSum(recipe, 0)
    collector = StatisticsCollector(recipe, 0, expected_sum, state, b"seed")
    collector.add_payloads(range(len(payloads)), payloads)
    expected = sum_statistics([collector.build_statistics()])[:, LEVERAGE:SKETCH_START]
    for optional_sum in stripe_sum, None:
        rows = measure_leverages(recipe, state, payloads, optional_sum)
        np.testing.assert_allclose(rows, expected, rtol=1e-4)
    assert stripe_sum.compute_digest() == expected_sum.compute_digest()
