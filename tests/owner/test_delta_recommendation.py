import pytest

from roundledger.owner.forecast.deltas import recommend_delta


@pytest.mark.parametrize(
    ("downlink_mbit", "server_mbit", "expected"),
    [(100, 10**5, 360), (5, 10**5, 138), (1, 10**5, 57), (100, 600, 57)],
)
def test_the_slower_side_limits_the_delta(downlink_mbit, server_mbit, expected):
    recommendation = recommend_delta(1_200_000_000, 90, 600, downlink_mbit, server_mbit)
    assert recommendation.entries_per_chunk == expected
