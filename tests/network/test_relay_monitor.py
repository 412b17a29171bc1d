"""When relays count as filling a link, and what the link then does."""

import asyncio

import pytest

from roundledger.network.congestion import TcpStatistics
from roundledger.network.link_scheduler import START_RATE_GAIN, LinkScheduler
from roundledger.network.relay_monitor import MEMORY_SECONDS, RelayMonitor, is_saturated
from tests.aggregator.cluster import run_simulated

PEER_NAMES = "abcd"
PEER_RATE = 100_000


def record_saturations(relays, names, now):
    for name in PEER_NAMES:
        relays.add_peer(name)
    for name in names:
        relays.record_saturation(name, PEER_RATE, now)


@pytest.mark.parametrize(
    ("rtt_ms", "byte_count", "expected"),
    [(150, 100_000, True), (60, 100_000, False), (150, 1000, False), (150, 10**8, False)],
)
def test_only_a_slow_transfer_behind_a_queue_is_saturated(rtt_ms, byte_count, expected):
    statistics = TcpStatistics(1000 * rtt_ms, 0, 0, 0, 0, min_rtt_us=50_000)
    assert is_saturated(statistics, byte_count, 1) == expected


def test_link_is_full_only_if_most_peers_are_saturated_at_once():
    relays = RelayMonitor()
    record_saturations(relays, "ab", 0)
    record_saturations(relays, "c", 5)
    assert relays.was_saturated("a", 5) and relays.get_link_rate(5) is None
    record_saturations(relays, "abx", 5)
    assert relays.is_link_full(5) and not relays.is_link_full(60)
    assert relays.get_link_rate(60) == 3 * PEER_RATE
    assert relays.get_link_rate(5 + MEMORY_SECONDS) is None
    relays.record_headroom("a")
    assert not relays.was_saturated("a", 60) and relays.get_link_rate(60) is None


@run_simulated
async def test_full_link_is_named_and_starts_one_delta_per_participant_at_a_time():
    link, loop = LinkScheduler(), asyncio.get_running_loop()

    async def list_delays(indexes):
        async def measure_delay(index):
            start_time = loop.time()
            await link.wait_for_start(index, int(START_RATE_GAIN * 4 * PEER_RATE))
            return round(loop.time() - start_time)

        return await asyncio.gather(*map(measure_delay, indexes))

    assert await list_delays(range(3)) == [0, 0, 0] and not link.describe_overload()
    record_saturations(link.relays, PEER_NAMES, loop.time())
    assert "full of uploads and their relays" in link.describe_overload()
    assert await list_delays([0, 0, 0, 1, 2, 3, 4, 5, 6, 7]) == [0, 0, 0, 1, 2, 3, 4, 5, 5, 5]
