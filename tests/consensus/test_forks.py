"""Replicas that return to their own disks while the others run on empty or restored ones."""

import asyncio

import pytest

from roundledger.consensus.log import LOG_START, Log, LogDivergedError, StoredState
from roundledger.consensus.messages import HardState, LogPosition, create_entry
from roundledger.consensus.settings import LogSettings
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.log import endpoints
from tests.consensus.cluster import Cluster, simulate
from tests.consensus.test_replicated_log import FIRST_SEGMENT


def copy_images(cluster):
    return [replica.disk.copy_image() for replica in cluster.replicas]


async def restart_replicas(cluster, images=None):
    if images:
        cluster.committed.clear()
    for replica in cluster.replicas:
        replica.restart(images[replica.index] if images else None)
    await cluster.wait_until_settled()


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("is_wiped", [True, False])
@pytest.mark.parametrize("extra_term_count", [-1, 0, 1])
def test_leader_of_another_history_changes_no_returning_log(
    replica_count, is_wiped, extra_term_count
):
    cluster = Cluster(replica_count)

    async def run_scenario():
        await cluster.commit(b"shared")
        await cluster.wait_until_settled()
        backups = [{}] * replica_count if is_wiped else copy_images(cluster)
        for _ in range(2):
            await restart_replicas(cluster)
        await cluster.commit(b"confirmed")
        original_term = (await cluster.wait_for_leader()).log.term
        await asyncio.sleep(3)
        originals = copy_images(cluster)

        await restart_replicas(cluster, backups)
        while (await cluster.wait_for_leader()).log.term < original_term + extra_term_count:
            await restart_replicas(cluster)
        await cluster.commit(*[b"forked"] * 20)
        cluster.committed.clear()
        for replica, image in zip(cluster.replicas[:-1], originals, strict=False):
            replica.restart(image)
            await asyncio.sleep(6)
            assert replica.disk.copy_image()[FIRST_SEGMENT].startswith(image[FIRST_SEGMENT])
            assert not replica.log.is_available()
        assert "another history" in " ".join(
            replica.log.get_status().stall_reason for replica in cluster.replicas
        )

        cluster.committed.clear()
        cluster.replicas[-1].restart(originals[-1])
        for replica in await cluster.wait_until_settled():
            assert list(filter(None, await replica.read_log())) == [b"shared", b"confirmed"]

    cluster.loop.run(run_scenario())


@simulate(3)
async def test_replica_with_another_origin_does_not_disturb_the_others(cluster):
    await cluster.wait_until_settled()
    originals = copy_images(cluster)
    await restart_replicas(cluster, [{}] * 3)
    for _ in range(3):
        await restart_replicas(cluster)
    foreign_images = copy_images(cluster)
    await restart_replicas(cluster, originals)
    leader, follower, _ = await cluster.wait_until_settled()
    term = leader.log.term
    follower.restart(foreign_images[follower.index])
    await asyncio.sleep(5)
    await cluster.commit(b"x")
    assert leader.log.term == term and follower.name in leader.log.describe_conflict()

    follower.restart({})
    await cluster.wait_until_settled()
    assert leader.log.describe_conflict() is None


@simulate(3)
async def test_no_entry_is_copied_to_a_log_of_another_history(cluster):
    leader, follower, _ = await cluster.wait_until_settled()
    first = LogPosition(leader.log.term, 3)
    request = endpoints.CopyRequest(first, leader.log.find_rejoin_nonce(3) + 1)
    transport = cluster.network.create_transport(follower.name)
    with pytest.raises(UnavailableError, match="another history"):
        await transport.call(leader.name, endpoints.COPY_ENTRIES, request, timeout_ms=100)


def test_anchor_is_durable_and_was_committed_in_its_own_term():
    log = Log(3, StoredState(HardState(1)), LogSettings())
    log.append((create_entry(1, 1), create_entry(1, 2)))
    log.commit_index = 1
    assert log.find_next_anchor() is None
    log.begin_write()
    log.end_write(True)
    assert log.find_next_anchor() == LogPosition(1, 1)
    log.set_hard_state(HardState(3))
    assert log.find_next_anchor() is None


@pytest.mark.parametrize(
    ("anchor", "expected_index"),
    [(LOG_START, 0), (LogPosition(1, 2), 2), (LogPosition(2, 2), 0), (LogPosition(1, 3), 0)],
)
def test_anchor_protects_only_a_log_that_contains_it(anchor, expected_index):
    log = Log(3, StoredState(), LogSettings(), anchor)
    log.append((create_entry(1, 1), create_entry(1, 2)))
    assert log.get_anchored_index() == expected_index


def test_single_replica_does_not_take_a_damaged_last_entry_for_a_torn_write():
    cluster = Cluster(1)

    async def run_scenario():
        await cluster.commit(b"confirmed")
        await asyncio.sleep(3)
        [replica] = cluster.replicas
        replica.disk.flip_bit(FIRST_SEGMENT, replica.disk.get_size(FIRST_SEGMENT) - 3)
        cluster.committed.clear()
        replica.restart()
        await cluster.wait_for_leader()

    with pytest.raises(LogDivergedError, match="lacks the committed entry 3"):
        cluster.loop.run(run_scenario())


def test_single_replica_drops_no_entry_that_it_has_just_confirmed():
    cluster = Cluster(1)
    [replica] = cluster.replicas

    damaged_images = []

    async def run_scenario():
        await cluster.commit(b"confirmed")
        replica.disk.flip_bit(FIRST_SEGMENT, replica.disk.get_size(FIRST_SEGMENT) - 3)
        damaged_images.append(replica.disk.copy_image())
        cluster.committed.clear()
        replica.restart()
        await cluster.wait_until_settled()

    with pytest.raises(LogDivergedError, match="lacks the committed entry 3"):
        cluster.loop.run(run_scenario())
    assert [replica.disk.copy_image()] == damaged_images


@pytest.mark.parametrize("seed", range(4))
def test_single_replica_starts_after_failed_writes_and_power_cuts(seed):
    cluster = Cluster(1, seed)
    [replica] = cluster.replicas

    async def run_scenario():
        for _ in range(30):
            await cluster.commit(b"confirmed")
            replica.disk.failure_rate = cluster.random.choice([0.0, 0.3])
            replica.log.propose([b"x", b"y"], replica.log.term)
            await asyncio.sleep(cluster.random.random() * cluster.random.choice([0.003, 0.5]))
            replica.disk.failure_rate = 0.0
            replica.restart()
        await cluster.wait_until_settled()
        assert (await replica.read_log()).count(b"confirmed") == 30

    cluster.loop.run(run_scenario())
