"""An aggregator group loses every disk while hosts, auditors and a referee keep working."""

import pytest

from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol.api.stripes import GET_UPDATES, UpdatesRead
from roundledger.protocol.rpc import NodeRole
from tests.client.scenarios import (
    AUDITOR_INDEXES,
    assert_final_lineage,
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.simulation.archive import SimulatedArchive
from tests.simulation.loop import wait_until
from tests.support.convictions import get_convictions

HOST_COUNT = 3


async def wipe_aggregators(cluster, host_count):
    """Wait until the open round is full, so that it loses accepted updates too."""
    await cluster.wait_for_state(
        lambda state: state.open_round and len(state.open_round.contributions) == host_count
    )
    names = NodeRole.AGGREGATOR.select_names(cluster.node_names)
    for name in names:
        cluster.kill_process(name)
        cluster.disks[name].wipe()
    # Its cached weights would hide that they must be rebuilt first.
    cluster.kill_process("referee-0")
    for name in (*names, "referee-0"):
        cluster.start_node(name)


async def check_every_copy(cluster):
    session = cluster.create_session("reader")
    session.retry_timeout_ms = 60_000
    for commit in (final_round.commit for final_round in cluster.observer.final_rounds):
        for index, result in enumerate(commit.results):
            request = UpdatesRead(index, commit.round_number, result.aggregate)
            copies = {
                bytes((await session.call([name], GET_UPDATES, request)).data)
                for name in cluster.run.manifest.list_group_names(index)
            }
            assert len(copies) == 1


@pytest.mark.parametrize("stripe_count", [1, 2])
@pytest.mark.parametrize("has_archive", [False, True])
def test_final_rounds_outside_the_archive_are_reexecuted(stripe_count, has_archive, seed=0):
    cluster = create_cluster(
        seed, recipe=build_decoder_recipe(stripe_count), last_round=6, start_host_count=HOST_COUNT
    )
    cluster.archive = SimulatedArchive(cluster.loop, 0) if has_archive else None

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(HOST_COUNT):
            cluster.start_participant(index)
        if has_archive:
            objects = cluster.archive.objects
            await wait_until(lambda: sum(key.endswith("index") for key in objects) >= stripe_count)
            cluster.archive.corrupts_writes = True
        await cluster.wait_for_state(lambda state: state.final_round >= 3)
        await wipe_aggregators(cluster, HOST_COUNT)
        if has_archive:
            cluster.archive.corrupts_writes = False
        state = await wait_for_completion(cluster)
        await check_every_copy(cluster)
        return state

    assert not get_convictions(cluster.loop.run(run_scenario()))
    assert_final_lineage(cluster, [range(HOST_COUNT)] * 6)


def test_non_final_rounds_are_reexecuted_in_order_and_expose_a_fake(seed=0):
    cluster = create_cluster(
        seed, recipe=build_decoder_recipe(2), last_round=5, start_host_count=HOST_COUNT + 1
    )
    # The audits of round 4 need the delta of round 3, which the fake makes irreproducible.
    cluster.archive = SimulatedArchive(cluster.loop, 0)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(HOST_COUNT):
            cluster.start_participant(index)
        fault = CorruptOperation(step_index=1, operation_index=9, first_round=3)
        cluster.start_participant(HOST_COUNT, behaviors=[fault])
        await cluster.wait_for_state(lambda state: len(state.active_auditors) == 2)
        for index in AUDITOR_INDEXES:
            cluster.participants[index].pause()
        await cluster.wait_for_state(lambda state: state.head_round == 4)
        await wipe_aggregators(cluster, HOST_COUNT + 1)
        await cluster.wait_for_state(lambda state: state.convictions)
        for index in AUDITOR_INDEXES:
            cluster.participants[index].resume()
        state = await wait_for_completion(cluster)
        await check_every_copy(cluster)
        return state

    assert list(get_convictions(cluster.loop.run(run_scenario()))) == [HOST_COUNT]
    assert_final_lineage(cluster, [range(HOST_COUNT)] * 5)
