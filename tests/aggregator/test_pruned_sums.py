"""The sums that replace pruned updates, and pruning that races with other events."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol.api import stripes
from roundledger.protocol.api.reads import GET_CERTIFICATE
from roundledger.protocol.history import Variation
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.takedowns import ChunkRange, Exclusion
from roundledger.server.aggregator.store.catalog import (
    RoundState,
)
from roundledger.server.aggregator.store.final_index import FinalIndex, Location
from roundledger.training.sum_coding import decode_sum
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_archive_losses import refuse_reexecutions, sum_metric
from tests.simulation.loop import wait_until

HOST_COUNT = 8


async def run_verified_rounds(cluster, round_count):
    replies = cluster.replica.round_replies
    for _ in range(round_count):
        await cluster.run_rounds(1)
        summary, *rest = replies[number := cluster.state.head_round]
        replies[number] = replace(summary, reexecuted_count=summary.contribution_count), *rest
        await cluster.finalize_rounds()


async def check_pruned_round(cluster, round_number):
    commit = cluster.replica.round_replies[round_number][0].commit
    digest = commit.results[0].aggregate
    for index in cluster.indexes:
        with pytest.raises(NotFoundError, match="retention_rounds"):
            await cluster.check_updates(index, round_number)
        reply = await cluster.call(
            index, stripes.GET_SUM, stripes.ObjectRead(0, round_number, digest)
        )
        stripe_sum = decode_sum(cluster.recipe, 0, reply.data, commit.contribution_count)
        assert stripe_sum.compute_digest() == digest


async def start_with_pruned_rounds(archive):
    cluster = await Cluster(HOST_COUNT, archive=archive, retention_rounds=1).start()
    await run_verified_rounds(cluster, 3)
    await asyncio.sleep(20)
    return cluster


@pytest.mark.parametrize("has_archive", [False, True])
@run_simulated
async def test_the_sum_of_a_pruned_fake_survives_the_replacement_of_every_member(has_archive):
    cluster = await start_with_pruned_rounds(create_archive() if has_archive else None)
    requested = refuse_reexecutions(cluster, {0})
    for index in cluster.indexes:
        cluster.crash_node(index)
        cluster.disks[index].wipe()
        cluster.start_node(index)
        await cluster.wait_for_history()
    await check_pruned_round(cluster, 1)
    assert not requested
    assert len(cluster.list_files(0, "final/0000000/0000000001.sum")) == (not has_archive)


@run_simulated
async def test_a_lost_group_replays_pruned_rounds_from_the_archived_sums():
    cluster = await start_with_pruned_rounds(create_archive())
    cluster.block_referee()
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await cluster.wait_until_ready()
    await run_verified_rounds(cluster, 1)
    await check_pruned_round(cluster, 1)


@pytest.mark.parametrize("has_archive", [False, True])
@run_simulated
async def test_a_damaged_sum_is_restored(has_archive):
    cluster = await start_with_pruned_rounds(create_archive() if has_archive else None)
    if has_archive:
        [key] = [key for key in cluster.archive.objects if "/0000000001/sum-" in key]
        del cluster.archive.objects[key]
    else:
        cluster.disks[0].flip_bit(*cluster.list_files(0, "0000000001.sum"))
    await asyncio.sleep(60)
    await check_pruned_round(cluster, 1)


@run_simulated
async def test_updates_stay_if_their_sum_is_larger():
    cluster = await Cluster(2, retention_rounds=1).start()
    await run_verified_rounds(cluster, 3)
    await asyncio.sleep(20)
    await cluster.check_all_rounds(0)


@run_simulated
async def test_pruning_waits_for_no_snapshot():
    cluster = await Cluster(HOST_COUNT, retention_rounds=1).start()
    for node in cluster.nodes.values():
        node.members[0].states._is_snapshot_due = lambda: False
    await run_verified_rounds(cluster, 3)
    await asyncio.sleep(5)
    assert cluster.count_local_rounds(0) == 1
    cluster.block_referee()
    cluster.restart_nodes()
    await cluster.wait_until_ready()
    await run_verified_rounds(cluster, 1)


@pytest.mark.parametrize("delay_ms", [0, 2_000, 6_000])
@run_simulated
async def test_retention_counts_no_lost_object(delay_ms):
    archive = create_archive()
    cluster = await Cluster(HOST_COUNT, archive=archive, retention_rounds=1).start()
    await run_verified_rounds(cluster, 1)
    ledger = cluster.nodes[0].ledger
    call_replica = ledger.call_replica

    async def prune_late(endpoint, request):
        await asyncio.sleep(20 * (endpoint is GET_CERTIFICATE))
        return await call_replica(endpoint, request)

    ledger.call_replica = prune_late
    await asyncio.sleep(delay_ms / 1000)
    await run_verified_rounds(cluster, 1)
    await asyncio.sleep(60)
    assert not sum_metric(cluster, "archive_lost_objects_total")
    await check_pruned_round(cluster, 1)


@run_simulated
async def test_updates_that_were_served_after_an_exclusion_stay():
    """`data remove` relies on that. The archive pauses just when round 1 is due."""
    archive = create_archive()
    cluster = await Cluster(HOST_COUNT, archive=archive, retention_rounds=1).start()
    await run_verified_rounds(cluster, 1)
    await cluster.wait_until_archived()
    wait_for_reply, is_running = archive._wait_for_reply, asyncio.Event()

    async def wait_for_resumption():
        await is_running.wait()
        await wait_for_reply()

    archive._wait_for_reply = wait_for_resumption
    await run_verified_rounds(cluster, 1)
    await asyncio.sleep(1)
    for node in cluster.nodes.values():
        node.state.exclusions = (Exclusion(3, (ChunkRange(0, 1),), 2),)
    is_running.set()
    await asyncio.sleep(20)
    for index in cluster.indexes:
        await cluster.check_updates(index, 1)


@run_simulated
async def test_updates_are_withheld_during_the_last_check_for_an_exclusion():
    cluster = await Cluster(HOST_COUNT, retention_rounds=1).start()
    await run_verified_rounds(cluster, 1)
    is_checking = asyncio.Event()

    async def hang_in_barrier():
        is_checking.set()
        await asyncio.sleep(60)

    await cluster.run_rounds(1)
    cluster.nodes[0].ledger.synchronize = hang_in_barrier
    await cluster.finalize_rounds()
    await wait_until(is_checking.is_set)
    with pytest.raises(UnavailableError):
        await cluster.check_updates(0, 1)


@run_simulated
async def test_a_round_keeps_an_update_whose_result_varies():
    cluster = await Cluster(HOST_COUNT, retention_rounds=1).start()
    await run_verified_rounds(cluster, 1)
    slot = cluster.replica.round_replies[1][1][0].body.slot
    for node in cluster.nodes.values():
        node.state.variations.append(Variation(1, slot))
    await run_verified_rounds(cluster, 2)
    await asyncio.sleep(20)
    await check_pruned_round(cluster, 2)
    await cluster.check_updates(0, 1)


@run_simulated
async def test_a_member_that_kept_the_updates_adopts_the_archived_sum():
    cluster = await Cluster(HOST_COUNT, archive=create_archive(), retention_rounds=1).start()
    await run_verified_rounds(cluster, 1)
    await cluster.wait_until_archived()
    slot = cluster.replica.round_replies[1][1][0].body.slot
    cluster.nodes[0].state.variations.append(Variation(1, slot))
    await run_verified_rounds(cluster, 1)
    await asyncio.sleep(60)
    await check_pruned_round(cluster, 1)


@run_simulated
async def test_a_sum_that_is_missing_at_a_start_is_copied_without_a_scrubber():
    cluster = await Cluster(HOST_COUNT, retention_rounds=1, scrub_interval_ms=10**6).start()
    await run_verified_rounds(cluster, 3)
    await asyncio.sleep(5)
    [name] = cluster.list_files(0, "0000000001.sum")
    cluster.disks[0].delete_file(name)
    cluster.restart_nodes()
    await asyncio.sleep(5)
    assert cluster.list_files(0, name)


@run_simulated
async def test_a_round_that_is_restored_during_another_pruning_is_pruned_again():
    cluster = await Cluster(HOST_COUNT, stripe_groups=((0,),), retention_rounds=1).start()
    await run_verified_rounds(cluster, 2)
    await asyncio.sleep(5)
    store, is_released = cluster.nodes[0].members[0].store, asyncio.Event()
    call_replica = store.ledger.call_replica

    async def delay_certificate(endpoint, request):
        if endpoint is GET_CERTIFICATE:
            await is_released.wait()
        return await call_replica(endpoint, request)

    store.ledger.call_replica = delay_certificate
    await run_verified_rounds(cluster, 1)
    await asyncio.sleep(1)
    cluster.disks[0].delete_file(*cluster.list_files(0, "0000000001.sum"))
    await asyncio.sleep(30)
    await cluster.check_updates(0, 1)
    is_released.set()
    await asyncio.sleep(30)
    assert cluster.count_local_rounds(0) == 1


@run_simulated
async def test_a_new_archive_has_lost_no_round_that_an_earlier_release_pruned():
    cluster = await Cluster(retention_rounds=1).start()
    await cluster.run_rounds(40, is_finalized=True)
    await cluster.wait_for_history()
    for node in cluster.nodes.values():
        history = node.members[0].store.history
        index = FinalIndex((await history.read_index(1)).commit, Location.PRUNED)
        await history.write_result(index, await history.read_result(1))
        await history.delete_other_copies(index)
    cluster.archive = create_archive()
    cluster.restart_nodes()
    await asyncio.sleep(120)
    for node_index, node in cluster.nodes.items():
        assert cluster.get_metric(node_index, "archive_lost_objects_total") == 0
        assert await node.members[0].store.archive.find_index(1) == index
        assert node.members[0].store.catalog.get_state(1) is not RoundState.UNARCHIVED
