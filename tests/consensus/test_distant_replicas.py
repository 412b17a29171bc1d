"""The election timeout follows the measured round trip and the load."""

import asyncio
import itertools
from random import Random

from tests.consensus.cluster import simulate

REGIONS = (0, 0, 1, 1, 2)
ROUND_TRIPS_MS = {(0, 1): 80, (0, 2): 150, (1, 2): 120}


def place_in_regions(cluster, loss_rate):
    """As with TCP, a lost packet delays the later ones until it has been sent again."""
    transmit, random, loop = cluster.network.transmit, Random(0), cluster.loop
    regions = {replica.name: REGIONS[replica.index] for replica in cluster.replicas}
    arrival_seconds = dict.fromkeys(itertools.product(regions, repeat=2), 0)

    def transmit_later(source, target, *arguments):
        round_trip_ms = ROUND_TRIPS_MS.get(tuple(sorted((regions[source], regions[target]))), 0)
        is_lost = round_trip_ms and random.random() < loss_rate
        delay_ms = round_trip_ms / 2 + is_lost * (round_trip_ms + 200)
        seconds = max(arrival_seconds[source, target], loop.time() + delay_ms / 1000)
        arrival_seconds[source, target] = seconds
        loop.call_at(seconds, transmit, source, target, *arguments)

    cluster.network.transmit = transmit_later


def list_timeouts_ms(cluster):
    return [replica.log._core.timer.timeout_ms for replica in cluster.replicas]


@simulate(5)
async def test_followers_in_three_regions_keep_their_leader_despite_retransmissions(cluster):
    place_in_regions(cluster, loss_rate=0.01)
    leader, *_ = await cluster.wait_until_settled()
    await asyncio.sleep(25)
    term = leader.log.term
    for _ in range(600):
        await asyncio.sleep(0.05)
        assert [replica.log.leader_index for replica in cluster.replicas] == [leader.index] * 5
    assert leader.log.term == term
    assert all(320 <= timeout_ms <= 700 for timeout_ms in list_timeouts_ms(cluster))


@simulate(3)
async def test_near_replicas_keep_the_configured_timeout_unless_the_load_needs_more(cluster):
    await cluster.wait_until_settled()
    await asyncio.sleep(25)
    assert list_timeouts_ms(cluster) == [250] * 3
    for timeout_ms in (900, 250):
        for replica in cluster.replicas:
            replica.log.expect_pauses(timeout_ms)
        await asyncio.sleep(0.2)
        assert list_timeouts_ms(cluster) == [timeout_ms] * 3
