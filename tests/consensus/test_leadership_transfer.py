"""A leader transfers its leadership only to a replica that reaches a majority much sooner."""

import asyncio
import itertools
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

from roundledger.server.replica.log import leadership_transfer
from tests.consensus.cluster import simulate
from tests.simulation.loop import SimulatedLoop


def delay_messages(cluster, is_distant, seconds=0.05):
    """Add `seconds` to each message from or to a replica whose name satisfies `is_distant`."""
    transmit = cluster.network.transmit

    def transmit_later(source, target, *arguments):
        delay_seconds = seconds if is_distant(source) or is_distant(target) else 0
        cluster.loop.call_later(delay_seconds, transmit, source, target, *arguments)

    cluster.network.transmit = transmit_later


@simulate(5)
async def test_distant_leader_hands_over_once_without_an_election_timeout(cluster):
    leader, *_ = await cluster.wait_until_settled()
    term, end_seconds = leader.log.term, cluster.loop.time() + 4
    delay_messages(cluster, lambda name: name == leader.name)
    while cluster.loop.time() < end_seconds:
        async with asyncio.timeout(0.24):
            await cluster.commit(b"x")
    assert cluster.find_leader(leader).log.term == term + 1
    await asyncio.sleep(10)
    assert cluster.find_leader().log.term == term + 1


@simulate(3)
async def test_leader_stays_if_every_replica_is_as_distant(cluster):
    leader, *_ = await cluster.wait_until_settled()
    term = leader.log.term
    delay_messages(cluster, lambda _: True)
    await asyncio.sleep(10)
    assert leader.log.is_leader and leader.log.term == term


@simulate(3)
async def test_leader_stays_if_only_bursts_of_load_delay_it(cluster):
    leader, *_ = await cluster.wait_until_settled()
    term = leader.log.term
    delay_messages(cluster, lambda name: name == leader.name and cluster.loop.time() % 4 < 1.6)
    await asyncio.sleep(60)
    assert leader.log.is_leader and leader.log.term == term


@simulate(3)
async def test_leader_stays_unless_a_delay_lasts_a_whole_round(cluster):
    leader, *_ = await cluster.wait_until_settled()
    term, is_lasting = leader.log.term, False
    leader.transfer._get_period_ms = lambda: 20_000
    delay_messages(
        cluster, lambda name: name == leader.name and (is_lasting or cluster.loop.time() % 20 < 12)
    )
    await asyncio.sleep(90)
    assert leader.log.is_leader and leader.log.term == term
    is_lasting = True
    await asyncio.sleep(24)
    assert cluster.find_leader(leader).log.term == term + 1


@simulate(3)
async def test_overloaded_leader_stays_unless_another_machine_is_much_faster(cluster):
    leader, *_ = await cluster.wait_until_settled()
    term, logs = leader.log.term, {replica.name: replica.log for replica in cluster.replicas}
    delay_messages(cluster, lambda name: logs[name].is_leader)
    for replica in cluster.replicas:
        replica.transfer._measure_local_delay = AsyncMock(return_value=100)
    leader.work_ms = 90
    await asyncio.sleep(60)
    assert leader.log.is_leader and leader.log.term == term
    leader.work_ms = 150
    await asyncio.sleep(60)
    assert cluster.find_leader(leader).log.term == term + 1


@simulate(3)
async def test_transfers_become_rare_if_leading_makes_any_replica_slow(cluster):
    leader, *_ = await cluster.wait_until_settled()
    term, logs = leader.log.term, {replica.name: replica.log for replica in cluster.replicas}
    delay_messages(cluster, lambda name: logs[name].is_leader)
    await asyncio.sleep(60)
    assert cluster.find_leader().log.term == term + 3


@simulate(3)
async def test_leader_hands_over_within_its_tenure_if_it_is_far_slower_than_the_last(cluster):
    leader, *_ = await cluster.wait_until_settled()
    logs = {replica.name: replica.log for replica in cluster.replicas}
    delay_messages(cluster, lambda name: logs[name].is_leader, seconds=0.03)
    await asyncio.sleep(45)
    leader = cluster.find_leader()
    term = leader.log.term
    delay_messages(cluster, lambda name: name == leader.name, seconds=0.08)
    await asyncio.sleep(4)
    assert cluster.find_leader(leader).log.term == term + 1


@simulate(3)
async def test_leader_resumes_if_its_successor_does_not_take_over(cluster):
    leader, *followers = await cluster.wait_until_settled()
    for follower in followers:
        follower.log.take_over = lambda _: None
    delay_messages(cluster, lambda name: name == leader.name)
    for _ in range(60):
        async with asyncio.timeout(1.5):
            await cluster.commit(b"x")
    assert leader.log.is_leader


def test_only_replica_looks_for_no_successor_after_a_pause(monkeypatch):
    monkeypatch.setattr(
        leadership_transfer, "get_monotonic_ms", itertools.count(step=1_000).__next__
    )
    log = Mock(is_leader=True, term=1, replica_index=0, voter_indexes=[0])
    log.list_unsuspended_indexes.return_value, log.router.is_connected.return_value = [0], True

    async def run_for_a_minute():
        with suppress(TimeoutError):
            async with asyncio.timeout(60):
                await leadership_transfer.LeadershipTransfer(log, Mock(), Mock(), lambda: 0).run()

    SimulatedLoop().run(run_for_a_minute())
    log.pause_proposals.assert_not_called()
