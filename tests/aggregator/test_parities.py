"""The archive loses a fake that the audits missed, and no member has a copy or a backup."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.nodes import REEXECUTE_STRIPE
from roundledger.protocol.api.stripes import GET_SUM, ObjectRead
from roundledger.protocol.orders import RemoveData
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.protocol.takedowns import RemovedChunks, RoundReaders
from tests.aggregator.cluster import Cluster, create_archive, run_simulated, select_round_keys
from tests.aggregator.test_archive_losses import refuse_reexecutions
from tests.simulation.loop import wait_until


async def archive_fake(host_index=0, **settings):
    cluster = await Cluster(archive=create_archive(), keep_backups=False, **settings).start()
    refuse_reexecutions(cluster, {host_index})
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    return cluster


def get_round_objects(cluster):
    objects = cluster.archive.objects
    return {key: objects[key] for key in select_round_keys(objects)}


async def check_recovery(cluster):
    expected = get_round_objects(cluster)
    cluster.archive.objects.clear()
    await asyncio.sleep(60)
    for index in cluster.nodes:
        await cluster.check_updates(index, 1)
        assert not cluster.list_problems(index)
    assert get_round_objects(cluster) == expected


def get_history(cluster, index):
    return cluster.nodes[index].members[0].store.history


@pytest.mark.parametrize("stripe_groups", [((0,),), ((0, 1, 2),), ((0, 1, 2), (1, 2, 3))])
@pytest.mark.parametrize("host_index", [0, 3])
@run_simulated
async def test_a_lost_fake_is_derived_from_the_parity(host_index, stripe_groups):
    await check_recovery(
        await archive_fake(host_index, parameter_count=8200, stripe_groups=stripe_groups)
    )


@run_simulated
async def test_the_parity_outlives_the_replacement_of_every_member():
    cluster = await archive_fake()
    for index in cluster.indexes:
        cluster.crash_node(index)
        cluster.disks[index].wipe()
        cluster.start_node(index)
        await cluster.wait_until_ready()
        await wait_until(lambda i=index: not cluster.get_metric(i, "incomplete_final_rounds"))
    await check_recovery(cluster)


@run_simulated
async def test_a_wrong_parity_restores_nothing():
    cluster = await archive_fake()
    for index in 0, 1:
        parity = bytearray(await get_history(cluster, index).find_parity(1))
        parity[-1] ^= 1
        await get_history(cluster, index).write_parity(1, parity)
    await check_recovery(cluster)


@run_simulated
async def test_the_scrubber_restores_a_missing_parity():
    cluster = await archive_fake()
    [name] = cluster.list_files(0, ".parity")
    cluster.disks[0].delete_file(name)
    await asyncio.sleep(20)
    assert await get_history(cluster, 0).find_parity(1) == await get_history(
        cluster, 1
    ).find_parity(1)


@run_simulated
async def test_a_lost_sum_that_holds_a_fake_is_restored():
    archive = create_archive()
    cluster = await Cluster(8, archive=archive, retention_rounds=1, keep_backups=False).start()
    refuse_reexecutions(cluster, {0})
    await cluster.run_rounds(1)
    summary, *rest = cluster.replica.round_replies[1]
    cluster.replica.round_replies[1] = replace(summary, reexecuted_count=8), *rest
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(20)
    [key] = [key for key in archive.objects if key.endswith("/sum-000000")]
    expected = archive.objects.pop(key)
    await asyncio.sleep(90)
    request = ObjectRead(0, 1, summary.commit.results[0].aggregate)
    assert (await cluster.call(0, GET_SUM, request)).data == expected


@pytest.mark.parametrize(("host_indexes", "delay_seconds"), [((0,), 0), ((0, 2, 3), 5)])
@run_simulated
async def test_lost_updates_that_read_removed_data_are_restored(host_indexes, delay_seconds):
    """The parity restores one at once, and the members soon keep a copy of each."""
    cluster = await archive_fake()

    async def reexecute_stripe(request):
        if request.header.body.slot.host_index in host_indexes:
            raise UnavailableError("the owner has removed chunk_index=0")
        await asyncio.sleep(1)
        return await cluster._reexecute_stripe(request)

    referee = Service(lambda: cluster.state.position)
    referee.bind(REEXECUTE_STRIPE, reexecute_stripe)
    cluster.network.attach("referee-0", referee)
    for node in cluster.nodes.values():
        node.state.removal = RemoveData(RemovedChunks(), (RoundReaders(1, host_indexes),))
    if delay_seconds:
        cluster.replica.open_round()
        await asyncio.sleep(delay_seconds)
    await check_recovery(cluster)


def replace_member(cluster, index):
    cluster.crash_node(index)
    cluster.disks[index].wipe()
    cluster.start_node(index)


async def remove_data(cluster, host_indexes):
    for state in cluster.state, *(node.state for node in cluster.nodes.values()):
        state.removal = RemoveData(RemovedChunks(), (RoundReaders(1, host_indexes),))
    cluster.replica.open_round()
    await asyncio.sleep(5)


async def archive_sum():
    cluster = await Cluster(
        8, archive=create_archive(), retention_rounds=1, keep_backups=False
    ).start()
    await cluster.run_rounds(1)
    summary, *rest = cluster.replica.round_replies[1]
    cluster.replica.round_replies[1] = replace(summary, reexecuted_count=8), *rest
    await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(20)
    return cluster


def delete_objects(cluster, *prefixes):
    for key in list(cluster.archive.objects):
        if key.partition("/0000000001/")[2].startswith(prefixes):
            del cluster.archive.objects[key]


@run_simulated
async def test_a_replacement_is_incomplete_while_the_members_with_a_parity_are_silent():
    cluster = await archive_fake(scrub_interval_ms=10**6)
    cluster.network.partition(["aggregator-0"], ["aggregator-1", "aggregator-2"])
    replace_member(cluster, 0)
    await asyncio.sleep(30)
    assert cluster.get_metric(0, "incomplete_final_rounds")
    cluster.network.heal()
    await wait_until(lambda: not cluster.get_metric(0, "incomplete_final_rounds"))
    assert cluster.list_files(0, ".parity")


@run_simulated
async def test_a_replacement_copies_the_readers_of_removed_data_without_the_archive():
    cluster = await archive_fake()
    await remove_data(cluster, (0, 2))
    with cluster.archive.fail_requests(Random(1)):
        replace_member(cluster, 0)
        await cluster.wait_until_ready()
        await wait_until(lambda: not cluster.get_metric(0, "incomplete_final_rounds"))
        assert len(cluster.list_files(0, ".update")) == 2


@run_simulated
async def test_a_member_is_incomplete_until_it_has_the_readers_of_removed_data():
    cluster = await archive_fake()
    with cluster.archive.fail_requests(Random(1)):
        await remove_data(cluster, (0, 2))
        assert cluster.get_metric(0, "incomplete_final_rounds")


@run_simulated
async def test_a_held_round_whose_sum_was_lost_is_archived_again():
    cluster = await archive_sum()
    await remove_data(cluster, (0,))
    delete_objects(cluster, "sum-")
    await asyncio.sleep(120)
    cluster.block_referee()
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await cluster.wait_until_ready()
    await cluster.check_updates(0, 1)


@pytest.mark.parametrize("lost_names", [("index",), ("index", "delta-")])
@run_simulated
async def test_a_lost_group_reads_an_archived_sum_without_its_index(lost_names):
    cluster = await archive_sum()
    cluster.block_referee()
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    delete_objects(cluster, *lost_names)
    await cluster.wait_until_ready()


@run_simulated
async def test_a_start_notices_missing_updates_that_the_archive_does_not_have_yet():
    cluster = await Cluster(archive=create_archive(), scrub_interval_ms=10**6).start()
    with cluster.archive.fail_requests(Random(1)):
        await cluster.run_rounds(3, is_finalized=True)
        await cluster.wait_for_history()
        await asyncio.sleep(1)
        cluster.crash_node(0)
        cluster.disks[0].delete_file(*cluster.list_files(0, "0000000001.uploads"))
        cluster.start_node(0)
        await cluster.wait_until_ready()
        await wait_until(lambda: not cluster.get_metric(0, "incomplete_final_rounds"))
        assert cluster.count_local_rounds(0) == 3


async def skip_last_parity(round_count, **settings):
    """Every disk is short when the last round leaves it."""
    cluster = await Cluster(archive=create_archive(), **settings).start()
    refuse_reexecutions(cluster, {0})
    await cluster.run_rounds(round_count - 1, is_finalized=True)
    await cluster.wait_until_archived()
    with cluster.archive.fail_requests(Random(1)):
        await cluster.run_rounds(1, is_finalized=True)
        await cluster.wait_for_history()
        space = cluster.nodes[0].members[0].store.space
        set_free_bytes(cluster, space.count_required_bytes(margin_rounds=-2))
        await asyncio.sleep(5)
    await cluster.wait_until_archived()
    for index in cluster.indexes:
        assert len(cluster.list_files(index, ".parity")) == round_count - 1
    return cluster


def set_free_bytes(cluster, free_bytes):
    for disk in cluster.disks:
        disk.get_free_bytes = lambda: free_bytes


@run_simulated
async def test_a_skipped_parity_is_built_once_it_delays_no_round():
    cluster = await skip_last_parity(2, keep_backups=False)
    space = cluster.nodes[0].members[0].store.space
    set_free_bytes(cluster, space.count_required_bytes() + 1)
    await asyncio.sleep(30)
    assert len(cluster.list_files(0, ".parity")) == 1
    set_free_bytes(cluster, space.count_required_bytes(margin_rounds=1))
    await asyncio.sleep(30)
    set_free_bytes(cluster, 10**9)
    await check_recovery(cluster)


@run_simulated
async def test_rounds_before_the_first_parity_get_one_only_from_spare_space():
    """Release 0.2.0 may have archived them, on disks that were sized without parities."""
    cluster = await skip_last_parity(1)
    space = cluster.nodes[0].members[0].store.space
    set_free_bytes(cluster, space.count_required_bytes(margin_rounds=1))
    await asyncio.sleep(30)
    assert not cluster.list_files(0, ".parity")
    set_free_bytes(cluster, 10**9)
    await asyncio.sleep(30)
    assert cluster.list_files(0, ".parity")
