"""The share and the order of each dataset's samples."""

from collections import Counter, defaultdict

import pytest

from roundledger.protocol.amendments import TrainingAmendment
from roundledger.training.mixing import DataMix
from tests.simulation.added_data import build_addition

ROUND_POSITIONS = 1000


def create_mix(*additions, sample_bytes=1):
    """Each of `additions` is a first round and a weight."""
    training = tuple(
        TrainingAmendment(change=build_addition(index, weight_ppm).change, first_round=first_round)
        for index, (first_round, weight_ppm) in enumerate(additions, 1)
    )
    return DataMix(training, sample_bytes, lambda number: (number - 1) * ROUND_POSITIONS)


def count_samples(mix, round_number):
    positions = range((round_number - 1) * ROUND_POSITIONS, round_number * ROUND_POSITIONS)
    return Counter(mix.locate_sample(position).dataset_index for position in positions)


@pytest.mark.parametrize("weight_ppm", [1_000, 137_000, 500_000, 900_000, 1_000_000])
def test_each_dataset_has_its_share_and_no_sample_is_skipped_or_repeated(weight_ppm):
    mix = create_mix((2, 250_000), (3, weight_ppm), (3, 100_000))
    assert (count_samples(mix, 1), count_samples(mix, 2)) == ({0: 1000}, {0: 750, 1: 250})
    weight, counts = weight_ppm / 1e6, count_samples(mix, 4)
    expected = [675 * (1 - weight), 225 * (1 - weight), 900 * weight, 100]
    assert [counts[index] for index in range(4)] == pytest.approx(expected, abs=2)
    positions = defaultdict(list)
    for sample in map(mix.locate_sample, range(4 * ROUND_POSITIONS)):
        positions[sample.dataset_index].append(sample.position)
    assert all(items == list(range(len(items))) for items in positions.values())


@pytest.mark.parametrize("weight_ppm", [100_000, 900_000])
def test_every_host_gets_the_same_mix(weight_ppm):
    mix = create_mix((1, weight_ppm))
    for host_index in range(10):
        samples = map(mix.locate_sample, range(host_index, 10_000, 10))
        assert sum(item.dataset_index for item in samples) == pytest.approx(
            weight_ppm / 1e3, abs=40
        )


def test_dataset_without_a_whole_sample_is_ignored():
    assert count_samples(create_mix((1, 500_000), sample_bytes=10**6), 1) == {0: ROUND_POSITIONS}
