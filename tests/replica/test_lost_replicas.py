"""The owner's declaration that a replica which did not survive a power cut is lost."""

import asyncio

import pytest

from roundledger.consensus.membership import DeclaredLoss
from roundledger.owner.servers.lost_replicas import declare_lost
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.lost_replicas import (
    DECLARE_LOST,
    LIST_PROCESSES,
    DeclarationRequest,
    LossDeclaration,
)
from roundledger.protocol.groups import GroupPlan, PlaceStripes
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.server.replica.settings import ReplicaSettings
from tests.replica.cluster import ReplicaCluster, ScriptedAggregator, simulate
from tests.replica.test_voter_changes import ChangingCluster
from tests.simulation.loop import wait_until
from tests.support.nodes import build_removal


def cut_power(cluster, lost_indexes, images=(), aggregator_indexes=None):
    """Restart the other machines, with the disk contents `images` by node name."""
    for name in sorted(cluster.processes.keys() & cluster.disks.keys()):
        cluster.kill_process(name)
    for name, image in dict(images).items():
        cluster.disks[name].restore_image(image)
    indexes = [i for i in range(len(cluster.replica_names)) if i not in lost_indexes]
    for index in indexes:
        cluster.start_node(cluster.replica_names[index])
    for index in indexes[:3] if aggregator_indexes is None else aggregator_indexes:
        cluster.aggregators[index] = ScriptedAggregator(cluster, index)


async def declare(cluster, *indexes):
    session = cluster.create_session("owner")
    session.retry_timeout_ms = 20_000
    return await declare_lost(session, cluster.run, cluster.keyed_run.owner_key, indexes)


@pytest.mark.parametrize(("replica_count", "lost_indexes"), [(3, [2]), (5, [4]), (5, [3, 4])])
def test_run_goes_on_after_the_declaration_and_the_replica_may_return(replica_count, lost_indexes):
    cluster = ReplicaCluster(replica_count=replica_count)

    async def run_scenario():
        await cluster.finalize_rounds(1)
        assert not await declare(cluster, *lost_indexes)
        cut_power(cluster, lost_indexes)
        await asyncio.sleep(60)
        assert "declare-lost" in (await cluster.fetch_status("replica-0")).waiting_for.message
        assert await declare(cluster, *lost_indexes)
        await cluster.finalize_rounds(1)
        for index in lost_indexes:
            cluster.start_node(cluster.replica_names[index])
        await wait_until(
            lambda: all(item.state.final_round == 2 for item in cluster.nodes.values())
        )

    cluster.run_scenario(run_scenario)


@simulate(replica_count=5)
async def test_declaration_names_exactly_the_absent_replicas(cluster):
    cut_power(cluster, [3, 4])
    await asyncio.sleep(1)
    for indexes, message in ([4], "replica-3 is absent too"), ([2, 3, 4], "replica-2 answers"):
        with pytest.raises(InvalidRequestError, match=message):
            await declare(cluster, *indexes)


@simulate()
async def test_lost_replica_counts_with_an_empty_disk(cluster):
    cut_power(cluster, [2], {"replica-1": {}})
    await asyncio.sleep(1)
    with pytest.raises(InvalidRequestError, match="a majority would have lost its data"):
        await declare(cluster, 2)


@simulate()
async def test_one_aggregator_with_a_later_entry_prevents_the_declaration(cluster):
    names = "replica-0", "replica-1", "aggregator-0", "aggregator-2"
    images = {name: cluster.disks[name].copy_image() for name in names}
    await cluster.finalize_rounds(2)
    await asyncio.sleep(5)
    cut_power(cluster, [2], images, aggregator_indexes=range(3))
    await asyncio.sleep(1)
    with pytest.raises(InvalidRequestError, match="aggregator-1 has seen a later entry"):
        await declare(cluster, 2)


@simulate()
async def test_later_entry_counts_after_its_aggregator_has_failed(cluster):
    names = "replica-0", "replica-1", "aggregator-0", "aggregator-2"
    images = {name: cluster.disks[name].copy_image() for name in names}
    await cluster.finalize_rounds(2)
    await asyncio.sleep(5)
    cut_power(cluster, [2], images, aggregator_indexes=range(3))
    await asyncio.sleep(2)
    cluster.kill_process("aggregator-1")
    await asyncio.sleep(20)
    with pytest.raises(InvalidRequestError, match="aggregator-1 has seen a later entry"):
        await declare(cluster, 2)


@pytest.mark.parametrize("outage_seconds", [30, 34, 38])
def test_declaration_hears_an_aggregator_whose_polls_time_out(outage_seconds):
    cluster = ReplicaCluster(replica_count=5)

    async def run_scenario():
        names = "replica-0", "replica-1", "replica-2", "aggregator-0", "aggregator-2"
        images = {name: cluster.disks[name].copy_image() for name in names}
        await cluster.finalize_rounds(2)
        await asyncio.sleep(5)
        for name in "replica-3", "replica-4", *names:
            cluster.kill_process(name)
        # Its poll timeout grows while no machine answers.
        cluster.network.partition(["aggregator-1"], cluster.replica_names)
        await asyncio.sleep(outage_seconds)
        cluster.network.heal()
        cluster.network.partition(["aggregator-1"], ["replica-3", "replica-4"])
        for name in names:
            cluster.disks[name].restore_image(images[name])
        for index in range(3):
            cluster.start_node(f"replica-{index}")
        for index in 0, 2:
            ScriptedAggregator(cluster, index)
        for _ in range(20):
            with pytest.raises(InvalidRequestError, match="aggregator-1 has seen a later entry"):
                await declare(cluster, 3, 4)
            await asyncio.sleep(0.7)

    cluster.run_scenario(run_scenario)


def test_declaration_uses_the_groups_after_the_last_snapshot():
    cluster = ChangingCluster()
    cluster.replica_settings = ReplicaSettings()

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.finalize_round()
        await cluster.add_learner("aggregator-3")
        groups = ((3, 1, 2),) * len(cluster.observer.state.groups)
        await cluster.issue_action(PlaceStripes(GroupPlan(stripe_groups=groups)))
        await cluster.wait_for_state(lambda state: not any(item.move for item in state.groups))
        await cluster.issue_action(build_removal("aggregator-0"))
        await asyncio.sleep(3)
        for name in list(cluster.nodes):
            cluster.kill_process(name)
        for name in "replica-0", "replica-1", "aggregator-1", "aggregator-3", "referee-0":
            cluster.start_node(name)
        await asyncio.sleep(1)
        assert await declare(cluster, 2)
        await cluster.finalize_round()

    cluster.loop.run(run_scenario())


@simulate()
async def test_declaration_waits_for_the_aggregators(cluster):
    cut_power(cluster, [2], aggregator_indexes=[0])
    await asyncio.sleep(1)
    with pytest.raises(UnavailableError, match="each aggregator group"):
        await declare(cluster, 2)


@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_declaration_counts_no_position_from_before_the_survivors_absence(fault):
    cluster = ReplicaCluster()

    async def run_scenario():
        await cluster.finalize_rounds(1)
        await asyncio.sleep(1.25)
        leader = next(name for name in cluster.replica_names if cluster.nodes[name].log.is_leader)
        restored, lost = (name for name in cluster.replica_names if name != leader)
        image = cluster.disks[restored].copy_image()
        aggregator_names = [f"aggregator-{index}" for index in range(3)]
        if fault == "pause":
            cluster.processes[leader].pause()
        else:
            cluster.network.partition([leader], [restored, lost])
            await asyncio.sleep(3)
            cluster.network.partition([leader], aggregator_names)
        await cluster.finalize_rounds(1)
        for name in restored, lost, *aggregator_names:
            cluster.kill_process(name)
        cluster.disks[restored].restore_image(image)
        cluster.start_node(restored)
        cluster.network.heal()
        await asyncio.sleep(10)
        if fault == "pause":
            cluster.processes[leader].resume()
        await asyncio.sleep(2)
        with pytest.raises(UnavailableError, match="each aggregator group"):
            await declare(cluster, cluster.replica_names.index(lost))

    cluster.run_scenario(run_scenario)


@simulate()
async def test_declaration_is_void_after_a_restart(cluster):
    cut_power(cluster, [2])
    await asyncio.sleep(10)
    nonces = (await cluster.call_node("replica-0", LIST_PROCESSES, Empty())).nonces
    declaration = LossDeclaration(lost_indexes=(2,), nonces=nonces)
    request = DeclarationRequest(cluster.keyed_run.owner_key.sign(cluster.run.run_id, declaration))
    cluster.kill_process("replica-1")
    cluster.start_node("replica-1")
    await asyncio.sleep(10)
    with pytest.raises(InvalidRequestError, match="repeat the command"):
        await cluster.call_node("replica-0", DECLARE_LOST, request)


def test_a_leader_suspends_a_declared_replica_that_had_answered_it():
    cluster = ReplicaCluster(replica_count=3)

    async def run_scenario():
        await cluster.finalize_rounds(1)
        leader = next(node.log for node in cluster.nodes.values() if node.log.is_leader)
        index = (leader.get_incarnation().replica_index + 1) % 3
        nonces = tuple(leader.list_member_nonces())
        cluster.kill_process(cluster.replica_names[index])
        await asyncio.sleep(1)
        leader.declare_loss(DeclaredLoss(frozenset([index]), nonces))
        await wait_until(lambda: index not in leader.list_unsuspended_indexes(), 10_000)

    cluster.run_scenario(run_scenario)
