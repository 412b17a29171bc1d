"""A short disk frees its backups, whatever has happened to some of them."""

import asyncio
import re
from random import Random

import pytest

from roundledger.protocol.history import Advisory
from roundledger.server.aggregator.repair import final_rounds
from roundledger.server.aggregator.store import evictable_files, history_store
from roundledger.server.aggregator.store.archive import ThrottledError
from roundledger.storage.disk import StorageError
from tests.aggregator.cluster import run_simulated
from tests.aggregator.test_backups import LARGE_HOST_COUNT, archive_fakes
from tests.aggregator.test_parities import delete_objects, remove_data
from tests.simulation.loop import wait_until


@pytest.fixture(autouse=True)
def reduce_directory_size(monkeypatch):
    for module in evictable_files, final_rounds, history_store:
        monkeypatch.setattr(module, "ROUNDS_PER_DIRECTORY", 2)


async def archive_rounds(round_count, **settings):
    return await archive_fakes(
        LARGE_HOST_COUNT,
        (),
        round_count,
        stripe_groups=((0,),),
        **{"scrub_interval_ms": 10**7} | settings,
    )


def list_backup_rounds(cluster):
    names = cluster.list_files(0, ".backup")
    return [int(name.rpartition("/")[2].removesuffix(".backup")) for name in names]


def fill_disk(cluster):
    cluster.disks[0].get_free_bytes = lambda: 0


def require_one_eviction(cluster):
    disk, space = cluster.disks[0], cluster.nodes[0].members[0].store.space
    capacity_bytes = disk.get_used_bytes() + space.count_required_bytes(margin_rounds=1) - 1
    disk.get_free_bytes = lambda: capacity_bytes - disk.get_used_bytes()


def add_advisory(cluster, round_number):
    header = cluster.replica.round_replies[round_number][1][0].body
    state = cluster.nodes[0].members[0].store.ledger.state
    state.advisories.append(Advisory(1, header.slot, header.executor_index))


def fail_calls(target, method_name, is_failing, error_type):
    method = getattr(target, method_name)

    def call_method(name, *arguments):
        if is_failing(name):
            raise error_type(f"{method_name} failed for {name}")
        return method(name, *arguments)

    setattr(target, method_name, call_method)


@pytest.mark.parametrize(
    ("method_name", "suffix"), [("delete_file", "01.backup"), ("list_files", "final/0000000")]
)
@run_simulated
async def test_a_lasting_disk_error_blocks_no_later_eviction(method_name, suffix):
    cluster = await archive_rounds(3)
    fail_calls(cluster.disks[0], method_name, lambda name: name.endswith(suffix), StorageError)
    fill_disk(cluster)
    await asyncio.sleep(30)
    assert list_backup_rounds(cluster) == [1]
    delattr(cluster.disks[0], method_name)
    await asyncio.sleep(30)
    assert list_backup_rounds(cluster) == []


@run_simulated
async def test_blocks_that_the_archive_keeps_refusing_block_no_later_eviction():
    cluster = await archive_rounds(6)
    fail_calls(
        cluster.archive,
        "read_object",
        lambda key: re.search("/000000000[1-4]/", key),
        ThrottledError,
    )
    add_advisory(cluster, 6)
    fill_disk(cluster)
    await asyncio.sleep(200)
    assert list_backup_rounds(cluster) == [1, 2, 3, 4]


@run_simulated
async def test_a_backup_that_was_skipped_during_a_repair_is_evicted_afterwards():
    cluster = await archive_rounds(3)
    await asyncio.sleep(5)
    delete_objects(cluster, "000000")
    fill_disk(cluster)
    await wait_until(lambda: list_backup_rounds(cluster) == [1])
    del cluster.disks[0].get_free_bytes
    await cluster.wait_until_archived()
    fill_disk(cluster)
    await asyncio.sleep(30)
    assert list_backup_rounds(cluster) == []


@run_simulated
async def test_the_backups_of_rounds_with_advisories_do_not_stop_the_run():
    cluster = await archive_rounds(3)
    for round_number in 1, 2, 3:
        add_advisory(cluster, round_number)
    await asyncio.sleep(5)
    disk, space = cluster.disks[0], cluster.nodes[0].members[0].store.space
    capacity_bytes = disk.get_used_bytes() + space.count_required_bytes()
    disk.get_free_bytes = lambda: capacity_bytes - disk.get_used_bytes()
    await asyncio.sleep(30)
    assert "disk_space" not in cluster.list_problems(0)


@pytest.mark.parametrize("outage_seconds", [0, *range(5, 100, 10)])
@run_simulated
async def test_the_backup_of_a_round_with_an_advisory_is_evicted_last(outage_seconds):
    cluster = await archive_rounds(2)
    add_advisory(cluster, 1)
    await asyncio.sleep(5)
    with cluster.archive.fail_requests(Random(1)):
        require_one_eviction(cluster)
        await asyncio.sleep(outage_seconds)
    await asyncio.sleep(30)
    assert list_backup_rounds(cluster) == [1]


@run_simulated
async def test_a_backup_stays_if_a_loss_is_found_while_its_blocks_are_verified():
    cluster = await archive_rounds(1)
    read_object, store = cluster.archive.read_object, cluster.nodes[0].members[0].store

    async def read_before_loss(key, max_bytes):
        data = await read_object(key, max_bytes)
        delete_objects(cluster, "000000")
        store.record_damage(1)
        return data

    cluster.archive.read_object = read_before_loss
    fill_disk(cluster)
    await asyncio.sleep(30)
    assert list_backup_rounds(cluster) == [1]


async def keep_removed_data(**settings):
    """Return a cluster whose disk has a copy of every update of round 1."""
    cluster = await archive_rounds(2, **settings)
    await remove_data(cluster, tuple(range(LARGE_HOST_COUNT)))
    assert len(cluster.list_files(0, ".update")) == LARGE_HOST_COUNT
    return cluster


@pytest.mark.parametrize("keep_backups", [False, True])
@run_simulated
async def test_copies_of_updates_that_read_removed_data_are_evicted_first(keep_backups):
    cluster = await keep_removed_data(keep_backups=keep_backups)
    expected = list_backup_rounds(cluster)
    require_one_eviction(cluster)
    for _ in range(2):
        await asyncio.sleep(30)
        assert not cluster.list_files(0, ".update")
        assert list_backup_rounds(cluster) == expected
        assert not cluster.get_metric(0, "incomplete_final_rounds")
        cluster.restart_nodes()


@run_simulated
async def test_copies_without_a_backup_stay_while_the_archive_is_down():
    cluster = await keep_removed_data(keep_backups=False)
    with cluster.archive.fail_requests(Random(1)):
        fill_disk(cluster)
        await asyncio.sleep(30)
    assert len(cluster.list_files(0, ".update")) == LARGE_HOST_COUNT


@run_simulated
async def test_a_removal_leaves_the_space_for_new_rounds():
    cluster = await archive_rounds(2, min_free_bytes=10**6)
    disk, space = cluster.disks[0], cluster.nodes[0].members[0].store.space
    disk.get_free_bytes = lambda: space.count_required_bytes(margin_rounds=2)
    await space.measure_disk()
    await remove_data(cluster, (0, 1))
    assert not cluster.list_files(0, ".update")
    del disk.get_free_bytes
    await wait_until(lambda: len(cluster.list_files(0, ".update")) == 2)


@run_simulated
async def test_copies_stay_if_the_archive_has_lost_their_block_unnoticed():
    cluster = await keep_removed_data()
    delete_objects(cluster, "000000")
    fill_disk(cluster)
    await asyncio.sleep(30)
    assert len(cluster.list_files(0, ".update")) == LARGE_HOST_COUNT


@run_simulated
async def test_evicted_copies_return_with_the_space():
    cluster = await keep_removed_data()
    fill_disk(cluster)
    await wait_until(lambda: not cluster.list_files(0, ".update"))
    del cluster.disks[0].get_free_bytes
    await asyncio.sleep(30)
    assert len(cluster.list_files(0, ".update")) == LARGE_HOST_COUNT


@run_simulated
async def test_copies_yield_their_space_to_a_missing_backup():
    cluster = await keep_removed_data(scrub_interval_ms=5_000)
    disk, space = cluster.disks[0], cluster.nodes[0].members[0].store.space
    disk.delete_file(cluster.list_files(0, ".backup")[1])
    capacity_bytes = disk.get_used_bytes() + space.count_required_bytes(margin_rounds=1)
    disk.get_free_bytes = lambda: capacity_bytes - disk.get_used_bytes()
    await space.measure_disk()
    await asyncio.sleep(30)
    assert list_backup_rounds(cluster) == [1, 2]
    assert not cluster.list_files(0, ".update")
