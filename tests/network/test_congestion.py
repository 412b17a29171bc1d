"""The estimate of a link's rate, against a model of a link and of its clients."""

from collections import deque

import pytest

from roundledger.network.congestion import (
    INTERVAL_SECONDS,
    MAX_QUEUE_DELAY_US,
    RateController,
    TcpStatistics,
    is_congested,
)

SAMPLE_COUNT = 12
BUFFER_SECONDS = 0.05


def run_link(controller, capacity, seconds, slow_client_count=0, *, is_for_hosts=False):
    """Return the share of `capacity` that was used, and the share of the bytes that was dropped."""
    queue_bytes = sent_bytes = dropped_bytes = 0
    # The samples show the queue of two intervals earlier.
    delays_us = deque([0, 0])
    for _ in range(round(seconds / INTERVAL_SECONDS)):
        interval_bytes = controller.bytes_per_second * INTERVAL_SECONDS
        sent_bytes += interval_bytes
        queue_bytes = max(0, queue_bytes + interval_bytes - capacity * INTERVAL_SECONDS)
        dropped_bytes += max(0, queue_bytes - capacity * BUFFER_SECONDS)
        queue_bytes = min(queue_bytes, capacity * BUFFER_SECONDS)
        delays_us.append(1e6 * queue_bytes / capacity)
        is_full = delays_us.popleft() > MAX_QUEUE_DELAY_US
        samples = [is_full or index < slow_client_count for index in range(SAMPLE_COUNT)]
        controller.observe_interval(
            samples, interval_bytes, is_limiting=True, is_disturbed=False, is_for_hosts=is_for_hosts
        )
    return (sent_bytes - dropped_bytes) / (capacity * seconds), dropped_bytes / sent_bytes


@pytest.mark.parametrize("slow_client_count", [0, SAMPLE_COUNT // 2])
def test_rate_follows_the_link_and_leaves_no_loss(slow_client_count):
    controller = RateController()
    for capacity in (3e6, 1e9, 2e8, 5e5):
        run_link(controller, capacity, 15, slow_client_count)
        used_share, loss_rate = run_link(controller, capacity, 30, slow_client_count)
        assert used_share > 0.85 and loss_rate < 0.001, capacity


def test_hosts_reach_a_fast_link_in_about_a_second_and_readers_do_not():
    controller = RateController()
    run_link(controller, 1e9, 1.1, is_for_hosts=True)
    assert controller.bytes_per_second > 125e6
    run_link(controller, 1e9, 0.1)
    assert controller.bytes_per_second < 6e6


@pytest.mark.parametrize("capacity", [1.5e6, 3e6, 1e7, 125e6])
def test_fast_start_ends_near_the_rate_of_the_link(capacity):
    controller = RateController()
    used_share, loss_rate = run_link(controller, capacity, 10, is_for_hosts=True)
    assert used_share > 0.8 and loss_rate < 0.12


@pytest.mark.parametrize(
    ("samples", "is_disturbed"), [([True], False), ([True] * 8, True), ([], True)]
)
def test_one_client_or_a_burst_of_round_traffic_changes_no_rate(samples, is_disturbed):
    controller = RateController()
    rate = controller.bytes_per_second
    for _ in range(10):
        controller.observe_interval(samples, 10**5, is_limiting=True, is_disturbed=is_disturbed)
    assert controller.bytes_per_second == rate


@pytest.mark.parametrize("was_full", [False, True])
def test_connections_that_do_not_move_stop_the_growth_only_after_congestion(was_full):
    controller = RateController()
    run_link(controller, 3e6 if was_full else 1e12, 3)
    rate = controller.bytes_per_second
    for _ in range(10):
        controller.observe_interval([None] * 8, 10**5, is_limiting=True, is_disturbed=False)
    assert (controller.bytes_per_second == rate) == was_full


def test_clients_that_are_all_slow_get_more_transfers_and_not_a_lower_rate():
    controller, client_rate = RateController(), 60_000
    for _ in range(1200):
        samples = [controller.transfer_bytes_per_second > client_rate] * SAMPLE_COUNT
        sent_bytes = controller.bytes_per_second * INTERVAL_SECONDS
        controller.observe_interval(samples, sent_bytes, is_limiting=True, is_disturbed=False)
    assert controller.bytes_per_second > 1000 * client_rate


@pytest.mark.parametrize(
    ("before_rtt_us", "after", "expected"),
    [
        (60_000, TcpStatistics(61_000, 0, 9_000, 3, 0), False),
        (60_000, TcpStatistics(60_000, 0, 9_000, 0, 0), None),
        # Three acknowledgements have moved the smoothed value a third of the way.
        (60_000, TcpStatistics(68_000, 0, 9_000, 3, 0), True),
        (110_000, TcpStatistics(94_000, 0, 9_000, 3, 0), False),
        (60_000, TcpStatistics(60_000, 1, 9_000, 3, 0), True),
        (60_000, TcpStatistics(60_000, 0, 9_000, 3, 8_000), False),
        (60_000, TcpStatistics(60_000, 0, 9_000, 3, 8_001), True),
        (60_000, TcpStatistics(60_000, 0, 4_000, 3, 8_001), None),
        (60_000, TcpStatistics(90_000, 1, 4_000, 3, 4_000), None),
        # A reader on the server's machine delays its acknowledgements while it waits for a core.
        (60_000, TcpStatistics(90_000, 1, 9_000, 3, 0, 10, 65_483), False),
        (60_000, TcpStatistics(60_000, 0, 9_000, 3, 8_001, 10, 65_483), True),
        (60_000, TcpStatistics(90_000, 0, 9_000, 3, 0, 10, 1_448), True),
        (60_000, TcpStatistics(90_000, 0, 9_000, 3, 0, 500, 65_483), True),
    ],
)
def test_connection_shows_delay_loss_and_backlog(before_rtt_us, after, expected):
    assert is_congested(TcpStatistics(before_rtt_us, 0, 0, 0, 0), after, 60_000, 8_000) is expected
