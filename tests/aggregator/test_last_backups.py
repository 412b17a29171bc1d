"""The archive has lost two missed fakes of round 1, so backups hold the only copies of its sum."""

import asyncio
from contextlib import suppress

import pytest

from roundledger.protocol.replies import UnavailableError
from tests.aggregator.cluster import run_simulated
from tests.aggregator.test_backups import (
    LARGE_HOST_COUNT,
    archive_fakes,
    check_replay_inputs_after_loss,
    read_backups,
)
from tests.aggregator.test_parities import delete_objects, remove_data, replace_member
from tests.simulation.loop import wait_until


async def lose_archive():
    cluster = await archive_fakes(LARGE_HOST_COUNT)
    await check_replay_inputs_after_loss(cluster)
    return cluster


async def wait_until_replaced(cluster, index):
    await cluster.wait_until_ready()
    await wait_until(lambda: not cluster.get_metric(index, "incomplete_final_rounds"))


@run_simulated
async def test_the_sum_is_served_by_every_member_if_only_one_had_the_backup():
    """`export` asks for a sum only once a majority has answered that it replaces the updates."""
    cluster = await archive_fakes(LARGE_HOST_COUNT, scrub_interval_ms=10**6)
    for index in 1, 2:
        cluster.disks[index].delete_file(*cluster.list_files(index, ".backup"))
    cluster.archive.objects.clear()
    for node in cluster.nodes.values():
        node.members[0].store.record_damage(1)
    await check_replay_inputs_after_loss(cluster)


@pytest.mark.parametrize("suffix", [".backup", ".result"])
@run_simulated
async def test_a_damaged_file_of_a_round_with_only_a_sum_is_repaired(suffix):
    cluster = await lose_archive()
    disk, [name] = cluster.disks[0], cluster.list_files(0, suffix)
    expected = disk.copy_image()[name]
    disk.flip_bit(name, len(expected) - 1)
    await asyncio.sleep(60)
    assert disk.copy_image()[name] == expected


@run_simulated
async def test_a_member_is_complete_only_while_it_has_the_sum():
    cluster = await lose_archive()
    assert not cluster.get_metric(0, "incomplete_final_rounds")
    assert cluster.list_problems(0) == ["final_round_incomplete"]
    for index, disk in enumerate(cluster.disks):
        [name] = cluster.list_files(index, ".backup")
        disk.flip_bit(name, disk.get_size(name) - 1)
    await asyncio.sleep(60)
    assert cluster.get_metric(0, "incomplete_final_rounds") == 1


def limit_free_bytes(cluster, index, margin_rounds):
    free_bytes = cluster.nodes[index].members[0].store.space.count_required_bytes(margin_rounds)
    cluster.disks[index].get_free_bytes = lambda: free_bytes


@run_simulated
async def test_the_sum_outlives_the_replacement_of_every_member_by_a_short_disk():
    cluster = await lose_archive()
    for index in cluster.indexes:
        limit_free_bytes(cluster, index, margin_rounds=2)
        replace_member(cluster, index)
        await wait_until_replaced(cluster, index)
    await check_replay_inputs_after_loss(cluster)


@run_simulated
async def test_a_replacement_without_space_for_the_sum_is_never_complete():
    cluster = await lose_archive()
    limit_free_bytes(cluster, 0, margin_rounds=0)
    replace_member(cluster, 0)
    for _ in range(300):
        await asyncio.sleep(0.1)
        assert cluster.get_metric(0, "incomplete_final_rounds")


@run_simulated
async def test_a_short_replacement_omits_the_backup_of_an_intact_round():
    cluster = await archive_fakes(LARGE_HOST_COUNT)
    limit_free_bytes(cluster, 0, margin_rounds=2)
    replace_member(cluster, 0)
    await wait_until_replaced(cluster, 0)
    assert not read_backups(cluster, 0)


@run_simulated
async def test_two_new_members_complete_the_round_from_the_only_old_one():
    cluster = await lose_archive()
    for indexes in (1, 2), (0,):
        for index in indexes:
            replace_member(cluster, index)
        for index in indexes:
            await wait_until_replaced(cluster, index)
    await check_replay_inputs_after_loss(cluster)


@run_simulated
async def test_lost_readers_of_removed_data_keep_no_member_incomplete():
    cluster = await lose_archive()
    await remove_data(cluster, (0, 1))
    await wait_until_replaced(cluster, 0)
    replace_member(cluster, 0)
    await wait_until_replaced(cluster, 0)
    assert read_backups(cluster, 0) == read_backups(cluster, 1)


@run_simulated
async def test_readers_of_removed_data_are_copied_once_the_archive_has_them_again():
    cluster = await archive_fakes(LARGE_HOST_COUNT)
    objects = dict(cluster.archive.objects)
    await check_replay_inputs_after_loss(cluster)
    await remove_data(cluster, (0, 1))
    cluster.archive.objects.update(objects)
    await asyncio.sleep(30)
    assert len(cluster.list_files(0, ".update")) == 2


@run_simulated
async def test_short_replacements_keep_the_last_copies_of_readers_of_removed_data():
    cluster = await archive_fakes(LARGE_HOST_COUNT, round_count=3, scrub_interval_ms=10**6)
    await remove_data(cluster, (0, 1))
    delete_objects(cluster, "000000")
    for node in cluster.nodes.values():
        node.members[0].store.archive.clear_cache()
    for index in cluster.indexes:
        limit_free_bytes(cluster, index, margin_rounds=2)
        replace_member(cluster, index)
        await wait_until_replaced(cluster, index)
    with suppress(UnavailableError):
        await cluster.check_updates(0, 1)
    await asyncio.sleep(30)
    await cluster.check_updates(0, 1)


@run_simulated
async def test_a_damaged_copy_of_a_reader_of_removed_data_is_replaced():
    cluster = await archive_fakes(LARGE_HOST_COUNT)
    await remove_data(cluster, (1,))
    disk, [name] = cluster.disks[0], cluster.list_files(0, ".update")
    expected = disk.copy_image()[name]
    disk.flip_bit(name)
    await asyncio.sleep(20)
    assert disk.copy_image()[name] == expected


@run_simulated
async def test_a_damaged_copy_is_replaced_although_other_readers_of_its_round_are_lost():
    cluster = await archive_fakes(LARGE_HOST_COUNT)
    await remove_data(cluster, (0, 1, 2))
    for index, disk in enumerate(cluster.disks):
        for name in cluster.list_files(index, ".update")[1:]:
            disk.delete_file(name)
    cluster.restart_nodes()
    await check_replay_inputs_after_loss(cluster)
    disk, [name] = cluster.disks[0], cluster.list_files(0, ".update")
    expected = disk.copy_image()[name]
    disk.flip_bit(name)
    await asyncio.sleep(20)
    assert disk.copy_image()[name] == expected
