"""`ReplicatedLog` under single faults. Durations are virtual, so they are exact on any machine."""

import asyncio

import pytest

from roundledger.consensus.log import LogDivergedError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.log.store import STATE_FILE_NAME
from roundledger.storage.record_log import RecordLog
from tests.consensus.cluster import Cluster, simulate
from tests.simulation.disk import DEFAULT_CAPACITY_BYTES
from tests.simulation.loop import wait_until

FIRST_SEGMENT = "log/0000000000.segment"
PAYLOADS = [b"entry %d" % number for number in range(2500)]


@simulate(3)
async def test_commit_takes_one_write_and_one_round_trip(cluster):
    leader, follower, _ = await cluster.wait_until_settled()
    cluster.network.delay_ms = (5, 5)
    for replica in cluster.replicas:
        replica.process.thread_delay_ms = (20, 20)
    start = cluster.loop.time()
    log_index = await cluster.commit(b"x")
    assert cluster.loop.time() - start == pytest.approx(0.030, abs=0.001)
    await asyncio.sleep(0.006)
    assert follower.log.applied_index == log_index
    assert await leader.log.read_entries(log_index, 1) == [b"x"]
    assert await leader.log.read_entries(log_index + 1, 1) == []


@simulate(3)
async def test_only_the_expected_terms_leader_takes_proposals(cluster):
    leader, follower, _ = await cluster.wait_until_settled()
    for log, term in (follower.log, leader.log.term), (leader.log, leader.log.term - 1):
        with pytest.raises(UnavailableError, match="not the leader"):
            log.propose([b"x"], term)


@simulate(5)
async def test_new_leader_serves_within_600_ms(cluster):
    leader, *_ = await cluster.wait_until_settled()
    leader.crash()
    async with asyncio.timeout(0.6):
        await cluster.commit(b"x")


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("seed", range(5))
def test_leader_that_refuses_calls_is_replaced_before_the_election_timeout(replica_count, seed):
    cluster = Cluster(replica_count, seed)

    async def run_scenario():
        leader, *_ = await cluster.wait_until_settled()
        leader.crash()
        async with asyncio.timeout(0.2):
            await cluster.commit(b"x")

    cluster.loop.run(run_scenario())


async def stall_leader(cluster, duration_ms):
    """Return whether it still leads the same term afterwards."""
    leader, *_ = await cluster.wait_until_settled()
    term = leader.log.term
    leader.process.pause()
    await asyncio.sleep(duration_ms / 1000)
    leader.process.resume()
    await cluster.commit(b"x")
    return leader.log.term == term


@simulate(3)
async def test_leader_that_only_misses_heartbeats_keeps_its_term(cluster):
    for _ in range(10):
        assert await stall_leader(cluster, 140)


@pytest.mark.xfail(strict=True, reason="followers cannot tell a long stall from a lost machine")
@simulate(3)
async def test_leader_that_stalls_beyond_the_election_timeout_keeps_its_term(cluster):
    assert await stall_leader(cluster, 2 * cluster.settings.election_timeout_ms)


@simulate(5)
async def test_repeated_leader_deaths_do_not_lengthen_failover(cluster):
    for _ in range(8):
        leader, *_ = await cluster.wait_until_settled()
        leader.restart()
        async with asyncio.timeout(1.5):  # Allows for one split vote.
            await cluster.commit(b"x")


@simulate(3)
async def test_slow_writes_everywhere_cause_no_election(cluster):
    for replica in cluster.replicas:
        replica.process.thread_delay_ms = (500, 1500)
    leader, *_ = await cluster.wait_until_settled()
    term = leader.log.term
    for _ in range(10):
        await cluster.commit(b"x")
    assert leader.log.term == term
    leader.crash()
    await cluster.commit(b"y")


@simulate(3)
async def test_election_timeout_backs_off_when_processes_stall(cluster):
    async def stall_leader(stall_count):
        for _ in range(stall_count):
            leader = await cluster.wait_for_leader()
            leader.process.pause()
            await asyncio.sleep(0.8)
            leader.process.resume()
            await asyncio.sleep(1)
        return leader.log.term

    assert await stall_leader(5) == await stall_leader(20)
    await asyncio.sleep(45)
    (await cluster.wait_for_leader()).crash()
    async with asyncio.timeout(0.6):
        await cluster.commit(b"x")


@simulate(3)
async def test_leader_with_a_full_disk_yields(cluster):
    leader, *_ = await cluster.wait_until_settled()
    leader.disk.capacity_bytes = 0
    await cluster.commit(b"x")
    successor = await cluster.wait_for_leader(leader)
    await asyncio.sleep(0.1)
    assert successor.log.get_status().replicas[leader.index].state == "disk_failing"

    leader.disk.capacity_bytes = DEFAULT_CAPACITY_BYTES
    await asyncio.sleep(1)
    health = successor.log.get_status().replicas[leader.index]
    assert (health.state, health.durable_index) == ("active", successor.log.last_index)


@simulate(3)
async def test_leader_with_a_slow_disk_yields(cluster):
    leader, *_ = await cluster.wait_until_settled()
    leader.process.thread_delay_ms = (20_000, 20_000)
    async with asyncio.timeout(3):
        await cluster.commit(b"x")
        await cluster.wait_for_leader(leader)


@simulate(3)
async def test_leader_that_can_only_send_is_replaced(cluster):
    leader, *followers = await cluster.wait_until_settled()
    cluster.network.block([follower.name for follower in followers], [leader.name])
    await cluster.wait_for_leader(leader)
    assert not leader.log.is_available()


@simulate(3)
async def test_messages_buffered_during_a_pause_are_not_recent_contact(cluster):
    leader, follower, _ = await cluster.wait_until_settled()
    for replica in follower, leader:
        replica.process.pause()
        await asyncio.sleep(5)
        cluster.isolate(replica)
        replica.process.resume()
        assert not replica.log.is_available()
        await asyncio.sleep(0.001)
        assert not replica.log.is_available()


@simulate(3, election_timeout_ms=5000)
async def test_read_barrier_needs_a_quorum(cluster):
    leader, follower, _ = await cluster.wait_until_settled()
    log_index = await cluster.commit(b"x")
    message_count = cluster.network.message_count
    barriers = [follower.log.wait_for_read_barrier(100) for _ in range(1000)]
    assert set(await asyncio.gather(*barriers)) == {log_index}
    assert cluster.network.message_count - message_count < 30

    cluster.isolate(leader)
    with pytest.raises(UnavailableError, match="no read barrier within 100 ms"):
        await leader.log.wait_for_read_barrier(100)
    assert leader.log.is_leader


@simulate(3)
async def test_status_names_the_replica_that_a_stalled_cluster_waits_for(cluster):
    leader, restarted, dead = await cluster.wait_until_settled()
    dead.crash()
    restarted.restart()
    await asyncio.sleep(5)
    for replica in leader, restarted:
        status = replica.log.get_status()
        assert status.waiting_for == (dead.index,)
        assert f"waiting for {dead.name} (unreachable)" in status.stall_reason

    dead.restart(image={})
    await cluster.wait_until_settled()
    await asyncio.sleep(1)
    for replica in cluster.replicas:
        status = replica.log.get_status()
        assert (status.waiting_for, status.stall_reason) == ((), None)
        assert [health.state for health in status.replicas] == ["active"] * 3


@simulate(3, max_tail_bytes=1000)
async def test_empty_replica_catches_up_in_large_batches(cluster):
    await cluster.commit(*PAYLOADS)
    leader, follower, _ = await cluster.wait_until_settled()
    message_count = cluster.network.message_count
    follower.restart(image={})
    await cluster.wait_until_settled()
    assert cluster.network.message_count - message_count < 100
    assert await follower.read_log() == await leader.read_log()


@simulate(3, max_tail_bytes=1000)
async def test_damage_on_every_disk_is_repaired_across_a_power_cut(cluster):
    last_index = await cluster.commit(*PAYLOADS)
    a, b, c = await cluster.wait_until_settled()
    expected = RecordLog(a.disk, "log").read(1, last_index, 10**9)
    for replica in a, b, c:
        replica.crash()
    a.disk.flip_bit(FIRST_SEGMENT, 2)
    b.disk.delete_file("log/0000000001.segment")
    c.disk.flip_bit(STATE_FILE_NAME)
    for replica in a, b, c:
        replica.start(applied_index=last_index)

    await asyncio.sleep(15)
    for replica in a, b, c:
        assert RecordLog(replica.disk, "log").read(1, last_index, 10**9) == expected


@simulate(3, max_tail_bytes=1000)
async def test_entry_that_is_damaged_everywhere_is_not_served(cluster):
    last_index = await cluster.commit(*PAYLOADS)
    leader, *_ = await cluster.wait_until_settled()
    for replica in cluster.replicas:
        replica.disk.flip_bit(FIRST_SEGMENT, 17)
    with pytest.raises(UnavailableError, match="record 1 of log is damaged"):
        await leader.log.read_entries(1, 1000)
    assert await cluster.commit(b"x") == last_index + 1


@simulate(3)
async def test_damaged_uncommitted_entry_does_not_block_a_cold_start(cluster):
    leader, *_ = await cluster.wait_until_settled()
    await asyncio.sleep(0.1)
    cluster.isolate(leader)
    offset = leader.disk.get_size(FIRST_SEGMENT)
    for payload in b"damaged", b"later":
        leader.log.propose([payload], leader.log.term)
        await asyncio.sleep(0.01)
    leader.disk.flip_bit(FIRST_SEGMENT, offset + 20)
    for replica in cluster.replicas:
        replica.restart()
    cluster.network.heal()

    await cluster.commit(b"x")
    await cluster.wait_until_settled()
    assert list(filter(None, await leader.read_log())) == [b"x"]


@simulate(3)
async def test_state_file_that_is_older_than_the_entries_is_rebuilt(cluster):
    leader, follower, _ = await cluster.wait_until_settled()
    old_state_file = follower.disk.copy_image()[STATE_FILE_NAME]
    leader.restart()
    log_index = await cluster.commit(b"x")
    await asyncio.sleep(1)

    cluster.isolate(follower)
    follower.restart(follower.disk.copy_image() | {STATE_FILE_NAME: old_state_file})
    await wait_until(lambda: follower.log.last_index)
    assert follower.log.get_term(log_index) == follower.log.term == leader.log.term


@pytest.mark.parametrize("replica_count", [1, 3])
def test_log_that_is_shorter_than_the_snapshot_stops_the_replica(replica_count):
    cluster = Cluster(replica_count)

    async def wipe_every_log():
        log_index = await cluster.commit(*PAYLOADS[:20])
        cluster.committed.clear()
        for replica in cluster.replicas:
            replica.restart(image={}, applied_index=log_index)
        await cluster.wait_for_leader()

    with pytest.raises(LogDivergedError, match="was applied before"):
        cluster.loop.run(wipe_every_log())
