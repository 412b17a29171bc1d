"""A short disk gives up a backup only if a second bucket has it."""

import asyncio
from random import Random

import pytest

from roundledger.protocol.api.stripes import GET_SUM, ObjectRead
from roundledger.server.aggregator.store import remote_backups
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_archive_losses import refuse_reexecutions
from tests.simulation.loop import wait_until

# The backup holds the updates of the first, and the sum of the second.
HOST_COUNTS = 2, 8


@pytest.fixture(autouse=True)
def reduce_block_size(monkeypatch):
    monkeypatch.setattr(remote_backups, "ARCHIVE_BLOCK_BYTES", 64)


async def finalize_fakes(host_count=8, *, has_bucket=True, **settings):
    """Return a cluster whose final round 1 has two fakes that no re-execution reproduces."""
    bucket = create_archive() if has_bucket else None
    settings |= {"is_archive_replicated": False}
    cluster = Cluster(host_count, archive=create_archive(), backup_bucket=bucket, **settings)
    await cluster.start()
    refuse_reexecutions(cluster, {0, 1})
    await cluster.run_rounds(1, is_finalized=True)
    return cluster


def fill_disks(cluster):
    for disk in cluster.disks:
        disk.get_free_bytes = lambda: 0


def count_backups(cluster):
    return sum(len(cluster.list_files(index, ".backup")) for index in cluster.indexes)


def list_block_keys(cluster):
    return sorted(key for key in cluster.backup_bucket.objects if not key.endswith("receipt"))


async def check_round_after_archive_loss(cluster):
    cluster.archive.objects.clear()
    for disk in cluster.disks:
        vars(disk).pop("get_free_bytes", None)
    await asyncio.sleep(90)
    commit = cluster.replica.round_replies[1][0].commit
    for index in cluster.indexes:
        if commit.contribution_count == HOST_COUNTS[0]:
            await cluster.check_updates(index, 1)
        else:
            await cluster.call(index, GET_SUM, ObjectRead(0, 1, commit.results[0].aggregate))


@pytest.mark.parametrize("host_count", [*HOST_COUNTS, 4])
@pytest.mark.parametrize("has_bucket", [False, True])
@pytest.mark.parametrize("is_full_before_backup", [False, True])
@run_simulated
async def test_missed_fakes_outlive_full_disks_together_with_a_loss_in_the_archive(
    host_count, has_bucket, is_full_before_backup
):
    cluster = await finalize_fakes(host_count, has_bucket=has_bucket)
    await (cluster.wait_for_history() if is_full_before_backup else cluster.wait_until_archived())
    fill_disks(cluster)
    await asyncio.sleep(30)
    file_count = count_backups(cluster) + sum(map(cluster.count_local_rounds, cluster.indexes))
    assert file_count == (0 if has_bucket else 3)
    if is_full_before_backup and not has_bucket:
        return  # The disks have kept the updates themselves.
    assert ("backups_fill_disk" in cluster.list_problems(0)) != has_bucket
    await check_round_after_archive_loss(cluster)


@pytest.mark.parametrize("host_count", HOST_COUNTS)
@run_simulated
async def test_the_second_bucket_alone_restores_a_round(host_count):
    cluster = await finalize_fakes(host_count)
    await asyncio.sleep(30)
    cluster.archive.objects.clear()
    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await check_round_after_archive_loss(cluster)
    await cluster.run_rounds(1)


@run_simulated
async def test_one_member_uploads_each_block_once():
    cluster = await finalize_fakes()
    await asyncio.sleep(3)
    cluster.restart_nodes()
    await asyncio.sleep(60)
    written_keys = [key for key in cluster.backup_bucket.written_keys if "receipt" not in key]
    assert sorted(written_keys) == list_block_keys(cluster)


@run_simulated
async def test_a_backup_stays_while_the_second_bucket_is_down():
    cluster = await finalize_fakes()
    with cluster.backup_bucket.fail_requests(Random(1)):
        await cluster.wait_until_archived()
        fill_disks(cluster)
        await asyncio.sleep(60)
        assert count_backups(cluster) == 3
        assert "archive_unavailable" in cluster.list_problems(0)
    await wait_until(lambda: not count_backups(cluster), interval_ms=100)


@run_simulated
async def test_a_backup_stays_until_its_copy_is_durable():
    cluster = await finalize_fakes(archive_durability_ms=10_000)
    with cluster.backup_bucket.fail_requests(Random(1)):
        await cluster.wait_until_archived()
    fill_disks(cluster)
    await wait_until(lambda: list_block_keys(cluster))
    await asyncio.sleep(9)
    assert count_backups(cluster) == 3
    cluster.backup_bucket.objects.clear()
    await asyncio.sleep(9)
    assert count_backups(cluster) == 3
    await wait_until(lambda: not count_backups(cluster), interval_ms=100)
    await check_round_after_archive_loss(cluster)


@pytest.mark.parametrize("is_evicted", [False, True])
@pytest.mark.parametrize("is_damaged", [False, True])
@run_simulated
async def test_a_lost_block_of_the_second_bucket_is_replaced(is_damaged, is_evicted):
    """Either the scrubber finds it after the eviction, or the evictor before."""
    cluster = await finalize_fakes(scrub_interval_ms=5_000 if is_evicted else 10**7)
    await cluster.wait_until_archived()
    if is_evicted:
        fill_disks(cluster)
    await asyncio.sleep(30)
    assert count_backups(cluster) == (0 if is_evicted else 3)
    objects, key = cluster.backup_bucket.objects, list_block_keys(cluster)[1]
    expected = objects.pop(key)
    if is_damaged:
        objects[key] = bytes([expected[0] ^ 1]) + expected[1:]
    fill_disks(cluster)
    await asyncio.sleep(60)
    assert objects[key] == expected
    assert not count_backups(cluster)


@pytest.mark.parametrize("has_bucket", [False, True])
@run_simulated
async def test_a_short_replacement_omits_only_a_backup_that_the_second_bucket_has(has_bucket):
    cluster = await finalize_fakes(has_bucket=has_bucket)
    await asyncio.sleep(30)
    free_bytes = cluster.get_metric(0, "disk_required_bytes") * 2
    cluster.crash_node(0)
    cluster.disks[0].wipe()
    cluster.disks[0].get_free_bytes = lambda: free_bytes
    cluster.start_node(0)
    await wait_until(lambda: not cluster.get_metric(0, "incomplete_final_rounds"))
    assert bool(cluster.list_files(0, ".backup")) != has_bucket


@run_simulated
async def test_a_short_disk_without_a_second_bucket_replaces_rounds_by_their_backups():
    cluster = await finalize_fakes(24, has_bucket=False, parameter_count=4000)
    await cluster.wait_for_history()
    for disk in cluster.disks:
        disk.capacity_bytes = disk.get_used_bytes() + 20_000
    await cluster.wait_until_archived()
    assert count_backups(cluster) == 3


@run_simulated
async def test_a_disk_that_stays_full_after_a_deletion_does_not_take_the_round_for_lost():
    cluster = await finalize_fakes()
    await cluster.wait_for_history()
    fill_disks(cluster)
    await asyncio.sleep(30)
    assert not any(cluster.get_metric(index, "damaged_files_total") for index in cluster.indexes)
    await cluster.check_updates(0, 1)
    for disk in cluster.disks:
        del disk.get_free_bytes
    await asyncio.sleep(10)
    cluster.restart_nodes()
    await asyncio.sleep(1)
    assert not any(map(cluster.count_local_rounds, cluster.indexes))
    assert not any(cluster.get_metric(i, "incomplete_final_rounds") for i in cluster.indexes)
