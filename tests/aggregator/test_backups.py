"""The archive loses more irreproducible updates of a round than its parity restores."""

import asyncio
from random import Random

import pytest

from roundledger.protocol.api.stripes import GET_SUM, ObjectRead
from roundledger.protocol.replies import NotFoundError
from roundledger.server.aggregator.repair import backups as backup_repairs
from roundledger.server.aggregator.store import backups
from roundledger.server.aggregator.store.catalog import (
    INCOMPLETE_STATES,
    RoundState,
)
from roundledger.training.sum_coding import decode_sum
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_archive_losses import refuse_reexecutions
from tests.aggregator.test_parities import delete_objects, remove_data, replace_member
from tests.aggregator.test_pruned_sums import check_pruned_round, start_with_pruned_rounds
from tests.aggregator.test_swapped_files import swap_files
from tests.simulation.loop import wait_until

# The updates of the first are smaller than their sum.
SMALL_HOST_COUNT, LARGE_HOST_COUNT = HOST_COUNTS = 2, 8


@pytest.fixture(autouse=True)
def reduce_record_size(monkeypatch):
    monkeypatch.setattr(backups, "BACKUP_RECORD_BYTES", 24)
    monkeypatch.setattr(backups, "MAX_TRANSFER_BYTES", 48)


async def archive_fakes(host_count, fake_indexes=(0, 1), round_count=1, **settings):
    cluster = await Cluster(host_count, archive=create_archive(), **settings).start()
    refuse_reexecutions(cluster, fake_indexes)
    await cluster.run_rounds(round_count, is_finalized=True)
    await cluster.wait_until_archived()
    return cluster


def delete_files(cluster, suffix):
    for index in cluster.indexes:
        cluster.disks[index].delete_file(*cluster.list_files(index, suffix))


def read_backups(cluster, index):
    image = cluster.disks[index].copy_image()
    return [image[name] for name in cluster.list_files(index, ".backup")]


async def check_replay_inputs_after_loss(cluster):
    cluster.archive.objects.clear()
    await asyncio.sleep(60)
    commit = cluster.replica.round_replies[1][0].commit
    digest, host_count = commit.results[0].aggregate, commit.contribution_count
    for index in cluster.indexes:
        if host_count == SMALL_HOST_COUNT:
            await cluster.check_updates(index, 1)
            assert not cluster.list_problems(index)
        else:
            with pytest.raises(NotFoundError, match="sum remains"):
                await cluster.check_updates(index, 1)
            data = (await cluster.call(index, GET_SUM, ObjectRead(0, 1, digest))).data
            stripe_sum = decode_sum(cluster.recipe, 0, data, host_count)
            assert stripe_sum.compute_digest() == digest


@pytest.mark.parametrize("host_count", HOST_COUNTS)
@pytest.mark.parametrize(("fake_indexes", "has_parity"), [({0, 1}, True), ({0}, False)])
@run_simulated
async def test_a_round_stays_replayable_after_the_archive_loses_its_missed_fakes(
    fake_indexes, has_parity, host_count
):
    cluster = await archive_fakes(host_count, fake_indexes)
    if not has_parity:
        delete_files(cluster, ".parity")
    await check_replay_inputs_after_loss(cluster)


@run_simulated
async def test_the_lost_sum_of_a_round_that_read_removed_data_is_archived_again():
    cluster = await start_with_pruned_rounds(create_archive())
    await remove_data(cluster, (0, 1))
    delete_objects(cluster, "sum-")
    await asyncio.sleep(90)
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await cluster.wait_until_ready()
    await check_pruned_round(cluster, 1)


@pytest.mark.parametrize("host_count", HOST_COUNTS)
@run_simulated
async def test_a_complete_replacement_has_copied_the_backup_without_the_archive(host_count):
    cluster = await archive_fakes(host_count, scrub_interval_ms=10**6)
    [expected] = read_backups(cluster, 0)
    with cluster.archive.fail_requests(Random(1)):
        replace_member(cluster, 0)
        await wait_until(lambda: not cluster.get_metric(0, "incomplete_final_rounds"))
    assert read_backups(cluster, 0) == [expected]


@pytest.mark.parametrize("host_count", HOST_COUNTS)
@run_simulated
async def test_a_round_that_an_earlier_release_archived_gets_a_backup(host_count):
    cluster = await archive_fakes(host_count)
    delete_files(cluster, ".parity")
    delete_files(cluster, ".backup")
    await asyncio.sleep(20)
    await check_replay_inputs_after_loss(cluster)


@pytest.mark.parametrize("is_swapped", [False, True])
@pytest.mark.parametrize("mean_summed_bytes", [0, backup_repairs.MEAN_SUMMED_BYTES])
@run_simulated
async def test_a_damaged_backup_is_replaced(monkeypatch, is_swapped, mean_summed_bytes):
    monkeypatch.setattr(backup_repairs, "MEAN_SUMMED_BYTES", mean_summed_bytes)
    cluster = await archive_fakes(LARGE_HOST_COUNT, round_count=2)
    expected = read_backups(cluster, 0)
    if is_swapped:
        swap_files(cluster, "backup")
    else:
        cluster.disks[0].flip_bit(cluster.list_files(0, ".backup")[0])
    assert read_backups(cluster, 0) != expected
    await asyncio.sleep(20)
    assert read_backups(cluster, 0) == expected


@run_simulated
async def test_a_round_with_an_abandoned_commit_gets_its_updates_back():
    cluster = await Cluster(LARGE_HOST_COUNT, archive=create_archive()).start()
    refuse_reexecutions(cluster, {0, 1})
    await cluster.run_rounds(1)
    cluster.replica.convict_participant(2)
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_until_archived()
    cluster.archive.objects.clear()
    await asyncio.sleep(60)
    await cluster.check_updates(0, 1)


@run_simulated
async def test_a_short_disk_evicts_the_oldest_backup_and_restores_it_later():
    cluster = await archive_fakes(LARGE_HOST_COUNT, round_count=3)
    await asyncio.sleep(5)
    disk, expected = cluster.disks[0], read_backups(cluster, 0)
    space = cluster.nodes[0].members[0].store.space
    capacity_bytes = disk.get_used_bytes() + space.count_required_bytes(margin_rounds=1) - 1
    disk.get_free_bytes = lambda: capacity_bytes - disk.get_used_bytes()
    await asyncio.sleep(30)
    assert read_backups(cluster, 0) == expected[1:]
    assert cluster.get_metric(0, "evicted_backups_total") == 1
    assert not cluster.list_problems(0)
    del disk.get_free_bytes
    await asyncio.sleep(30)
    assert read_backups(cluster, 0) == expected


@run_simulated
async def test_a_short_disk_keeps_the_last_copy_of_a_sum():
    cluster = await archive_fakes(LARGE_HOST_COUNT, round_count=2)
    expected = read_backups(cluster, 0)
    delete_objects(cluster, "000000")
    await asyncio.sleep(60)
    cluster.disks[0].get_free_bytes = lambda: 0
    await asyncio.sleep(30)
    assert read_backups(cluster, 0) == expected[:1]


@run_simulated
async def test_a_backup_is_evicted_only_if_the_archive_shows_its_round():
    cluster = await archive_fakes(LARGE_HOST_COUNT, round_count=2, scrub_interval_ms=10**6)
    expected = read_backups(cluster, 0)
    delete_objects(cluster, "000000")
    with cluster.archive.fail_requests(Random(1)):
        cluster.disks[0].get_free_bytes = lambda: 0
        await asyncio.sleep(30)
    assert read_backups(cluster, 0) == expected
    await asyncio.sleep(30)
    assert read_backups(cluster, 0) == expected[:1]


@run_simulated
async def test_a_backup_is_not_evicted_if_its_round_has_a_damaged_block():
    cluster = await archive_fakes(LARGE_HOST_COUNT, round_count=2, scrub_interval_ms=10**6)
    expected, objects = read_backups(cluster, 0), cluster.archive.objects
    [key] = [key for key in objects if key.endswith("/0000000001/000000")]
    objects[key] = bytes([objects[key][0] ^ 1]) + objects[key][1:]
    cluster.disks[0].get_free_bytes = lambda: 0
    await asyncio.sleep(30)
    assert read_backups(cluster, 0) == expected[:1]


@pytest.mark.parametrize("fake_indexes", [{0}, {0, 1}])
@run_simulated
async def test_the_repair_of_many_lost_rounds_does_not_fill_the_disk(fake_indexes):
    cluster = await archive_fakes(
        LARGE_HOST_COUNT, fake_indexes, 12, stripe_groups=((0,),), parameter_count=4000
    )
    disk, store = cluster.disks[0], cluster.nodes[0].members[0].store
    capacity_bytes = disk.get_used_bytes() + store.space.count_required_bytes(margin_rounds=4)
    disk.get_free_bytes = lambda: capacity_bytes - disk.get_used_bytes()
    cluster.archive.objects.clear()
    for round_number in range(1, 13):
        store.record_damage(round_number)
    await asyncio.sleep(200)
    assert "disk_space" not in cluster.list_problems(0)
    assert not cluster.count_local_rounds(0)
    assert not store.catalog.list_rounds(RoundState.INCOMPLETE)
    assert bool(store.catalog.list_rounds(*INCOMPLETE_STATES)) == (len(fake_indexes) > 1)
