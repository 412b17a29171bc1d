import pytest

from roundledger.owner.forecast.deltas import recommend_delta
from roundledger.owner.forecast.pace import Links


@pytest.mark.parametrize(
    ("downlink_mbit", "server_mbit", "expected"),
    [(100, 10**5, 360), (5, 10**5, 138), (1, 10**5, 57), (100, 600, 57)],
)
def test_the_slower_side_limits_the_delta(downlink_mbit, server_mbit, expected):
    recommendation = recommend_delta(
        1_200_000_000, 90, 600, Links(downlink_mbit, 20, server_mbit, 1200)
    )
    assert recommendation.entries_per_chunk == expected
