"""One bad machine must not stop the others: a broken disk, or broken connections."""

import asyncio
from unittest.mock import patch

import pytest

from roundledger.consensus.messages import MembershipKind
from roundledger.storage.disk import StorageError
from tests.consensus.cluster import Cluster, simulate
from tests.consensus.test_scenarios import start_group
from tests.simulation.disk import DEFAULT_CAPACITY_BYTES
from tests.simulation.loop import wait_until

HANGING_DELAY_MS = 10**9


async def commit_for(cluster, duration_seconds):
    for _ in range(duration_seconds):
        await cluster.commit(b"x")
        await asyncio.sleep(1)


async def require_commit(cluster):
    async with asyncio.timeout(15):
        await cluster.commit(b"last")


async def list_unsuspended(cluster):
    return (await cluster.wait_for_leader()).log.list_unsuspended_indexes()


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("is_hanging", [True, False])
def test_cold_start_does_not_wait_for_a_replica_that_cannot_write(replica_count, is_hanging):
    cluster = Cluster(replica_count)

    async def run_scenario():
        *healthy, broken = await cluster.wait_until_settled()
        if is_hanging:
            broken.process.thread_delay_ms = (HANGING_DELAY_MS, HANGING_DELAY_MS)
        else:
            broken.disk.capacity_bytes = 0
        await commit_for(cluster, 37)
        assert broken.index not in await list_unsuspended(cluster)
        for replica in healthy if is_hanging else cluster.replicas:
            replica.restart()
        await require_commit(cluster)
        assert broken.index not in await list_unsuspended(cluster)

        broken.disk.capacity_bytes = DEFAULT_CAPACITY_BYTES
        broken.restart()
        await cluster.wait_until_settled()

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("direction", ["both", "outgoing", "incoming"])
def test_leader_suspends_no_replica_that_the_others_reach(replica_count, direction):
    cluster = Cluster(replica_count)

    async def run_scenario():
        leader, *followers = await cluster.wait_until_settled()
        lost = followers[: replica_count // 2]
        if direction != "incoming":
            cluster.network.block([leader.name], [replica.name for replica in lost])
        if direction != "outgoing":
            cluster.network.block([replica.name for replica in lost], [leader.name])
        await commit_for(cluster, 40)
        assert len(await list_unsuspended(cluster)) == replica_count
        assert not leader.log.is_leader or not any(replica.is_serving() for replica in lost)
        leader.crash()
        await require_commit(cluster)

    cluster.loop.run(run_scenario())


@simulate(3)
async def test_longest_log_with_a_broken_connection_blocks_no_cold_start(cluster):
    leader, other, moved = await cluster.wait_until_settled()
    cluster.network.partition([leader.name], [moved.name])
    other.crash()
    leader.log.propose([b"longest"], leader.log.term)
    await asyncio.sleep(2)
    for replica in other, moved:
        replica.restart()
    await require_commit(cluster)
    cluster.network.heal()
    await cluster.wait_until_settled()


@simulate(5)
async def test_replica_that_reaches_no_majority_itself_does_not_lead(cluster):
    leader, _, *lost = await cluster.wait_until_settled()
    cluster.network.partition([leader.name], [replica.name for replica in lost])
    await asyncio.sleep(10)
    for _ in range(10):
        (await cluster.wait_for_leader(leader)).log.yield_leadership()
        await asyncio.sleep(2)
        assert not leader.log.is_leader


@simulate(3)
async def test_leader_that_accepts_no_connection_yields(cluster):
    leader, *_ = await cluster.wait_until_settled()
    receive_request = cluster.network.receive_request

    def drop_requests_to_leader(future, source, target, *arguments):
        if target != leader.name:
            receive_request(future, source, target, *arguments)

    cluster.network.receive_request = drop_requests_to_leader
    await asyncio.sleep(15)
    assert cluster.find_leader(leader) and not leader.is_serving()


@simulate(5)
async def test_leader_needs_a_direct_majority_of_unsuspended_replicas(cluster):
    leader, _, full, *lost = await cluster.wait_until_settled()
    cluster.network.partition([leader.name], [replica.name for replica in lost])
    await asyncio.sleep(10)
    full.disk.capacity_bytes = 0
    await commit_for(cluster, 45)
    assert cluster.find_leader(leader)


@pytest.mark.parametrize("replica_count", [3, 5])
def test_slow_disk_of_one_voter_only_delays_a_cold_start(replica_count):
    cluster = Cluster(replica_count)

    async def run_scenario():
        *healthy, slow = await cluster.wait_until_settled()
        slow.process.thread_delay_ms = (4_900, 4_900)
        for replica in healthy:
            replica.restart()
        async with asyncio.timeout(40):
            await cluster.commit(b"x")

    cluster.loop.run(run_scenario())


def test_two_healthy_replicas_continue_after_a_hanging_leader_missed_one_of_them():
    cluster = Cluster(3)

    async def run_scenario():
        leader, _, absent = await cluster.wait_until_settled()
        cluster.isolate(absent)
        leader.process.thread_delay_ms = (HANGING_DELAY_MS, HANGING_DELAY_MS)
        leader.log.propose([b"x"], leader.log.term)
        await asyncio.sleep(40)
        cluster.network.heal()
        async with asyncio.timeout(60):
            await cluster.commit(b"y")

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("is_leader_broken", [True, False])
@pytest.mark.parametrize("is_hanging", [True, False])
def test_disk_that_broke_in_an_idle_ledger_prevents_a_suspension(
    replica_count, is_leader_broken, is_hanging
):
    cluster = Cluster(replica_count)

    async def run_scenario():
        leader, follower, *others = await cluster.wait_until_settled()
        for absent in others[: replica_count // 2]:
            cluster.isolate(absent)
        broken = leader if is_leader_broken else follower
        if is_hanging:
            broken.process.thread_delay_ms = (HANGING_DELAY_MS, HANGING_DELAY_MS)
        else:
            broken.disk.capacity_bytes = 0
        await asyncio.sleep(40)
        cluster.network.heal()
        await require_commit(cluster)

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("is_leader", [True, False])
def test_replica_whose_reads_hang_neither_serves_nor_leads(is_leader):
    cluster = Cluster(3)

    async def run_scenario():
        leader, follower, _ = await cluster.wait_until_settled()
        stuck = leader if is_leader else follower
        read_entries, is_readable = stuck.log._reader.read_entries, asyncio.Event()

        async def read_late(*arguments):
            await is_readable.wait()
            return await read_entries(*arguments)

        stuck.log._reader.read_entries = read_late
        leader.log.propose([b"x"], leader.log.term)
        await asyncio.sleep(7)
        assert not stuck.is_serving() and "has not ended" in stuck.log.get_status().stall_reason
        await require_commit(cluster)
        stuck.process.call(is_readable.set)
        await cluster.wait_until_settled()

    cluster.loop.run(run_scenario())


@simulate(3)
async def test_leader_whose_reads_of_old_entries_hang_lets_another_supply_a_replacement(cluster):
    await cluster.commit(b"only on the disks")
    for replica in cluster.replicas:
        replica.restart()
    leader, replaced, _ = await cluster.wait_until_settled()
    read_entries = leader.log._reader._store.read_entries
    run_in_thread = asyncio.to_thread

    async def hang_reads(function, *arguments, **options):
        if function == read_entries:
            await asyncio.Event().wait()
        return await run_in_thread(function, *arguments, **options)

    with patch("asyncio.to_thread", hang_reads):
        replaced.restart({})
        await wait_until(replaced.is_serving, 15_000)
        assert not leader.is_serving()
        await require_commit(cluster)


@pytest.mark.parametrize("is_hanging", [True, False])
def test_replica_that_can_append_but_create_no_file_is_suspended(is_hanging):
    cluster = Cluster(3)
    run_in_thread = asyncio.to_thread

    async def run_scenario():
        _, restarted, broken = await cluster.wait_until_settled()

        def fail_rename(*_):
            raise StorageError("no free inodes")

        async def hang_renames(*arguments, **options):
            try:
                return await run_in_thread(*arguments, **options)
            except StorageError:
                if is_hanging:
                    await asyncio.Event().wait()
                raise

        broken.disk.rename_file = fail_rename
        with patch("asyncio.to_thread", hang_renames):
            await commit_for(cluster, 45)
            assert broken.index not in await list_unsuspended(cluster)
            restarted.restart()
            await require_commit(cluster)

    cluster.loop.run(run_scenario())


def test_restart_beside_a_dead_replica_looks_the_same_as_a_lost_commit():
    """No rule can therefore let B and C continue in the first case, and wait in the second."""
    views, committed_counts = [], []
    for has_committed_more in False, True:
        group, c, a, b = start_group()
        old_disk = b.disk
        c.stop()  # Paused, for a time that it cannot measure.
        if has_committed_more:
            b.core.yield_leadership()
            group.elect(a)
            a.propose("x")
            group.settle()
        a.stop()
        group.random.seed(0)
        b.restart(old_disk)
        c.is_up, group.now_ms, group.transcript = True, 10_000, []
        group.run_for(10_000)
        views.append((b.disk, c.disk, group.transcript))
        committed_counts.append(len(group.committed))
    assert views[0] == views[1] and committed_counts[0] < committed_counts[1]


def test_suspended_leader_rejoins_only_after_a_normal_quorum():
    group, a, b, c = start_group(suspend_timeout_ms=100)
    c.stop()
    group.run_for(200)
    c.disk = a.disk
    for node in a, b, c:
        node.restart()
    c.expire_election_timeout()
    while not c.is_leader:
        group.deliver_all()
        next(node for node in group.nodes if node.write).finish_write()
        group.deliver_all()
    assert c.core.log.membership.latest[c.index].kind is MembershipKind.CONFIRM_SUSPEND
    group.run_for(200)
    assert group.format_committed().endswith("term(2) rejoin(A) rejoin(B) rejoin(C)")


@pytest.mark.xfail(
    strict=True,
    raises=TimeoutError,
    reason="a restarted replica cannot prove that its disk is not an old copy",
)
def test_two_of_three_replicas_continue_after_one_of_them_restarts():
    cluster = Cluster(3)

    async def run_scenario():
        _, restarted, dead = await cluster.wait_until_settled()
        dead.crash()
        restarted.restart()
        async with asyncio.timeout(60):
            await cluster.commit(b"x")

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("replica_count", [3, 5])
def test_leader_with_a_broken_connection_hands_over_once(replica_count):
    cluster = Cluster(replica_count)

    async def run_scenario():
        leader, follower, *_ = await cluster.wait_until_settled()
        cluster.network.partition([leader.name], [follower.name])
        await commit_for(cluster, 20)
        term = (await cluster.wait_for_leader()).log.term
        await commit_for(cluster, 30)
        assert all(replica.is_serving() for replica in cluster.replicas)
        assert (await cluster.wait_for_leader()).log.term == term

    cluster.loop.run(run_scenario())


@simulate(3)
async def test_replica_that_reaches_nobody_causes_no_transfer(cluster):
    leader, follower, _ = await cluster.wait_until_settled()
    term = leader.log.term
    cluster.isolate(follower)
    await commit_for(cluster, 25)
    assert leader.log.is_leader and leader.log.term == term
