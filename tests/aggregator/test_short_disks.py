"""Space that rollbacks and other containers take from a short disk."""

import asyncio
import socket
from random import Random

import pytest

from roundledger.storage import disk
from tests.aggregator.cluster import Cluster, create_archive, run_simulated

HOST_COUNT, ROUND_COUNT = 12, 6


@run_simulated
async def test_recomputed_rounds_fit_where_their_abandoned_uploads_were():
    cluster = await Cluster(HOST_COUNT, 4000).start()
    await cluster.run_rounds(ROUND_COUNT)
    await asyncio.sleep(1)
    for index in cluster.indexes:
        required_bytes = cluster.get_metric(index, "disk_required_bytes")
        cluster.disks[index].capacity_bytes = cluster.disks[index].get_used_bytes() + required_bytes
    cluster.replica.convict_participant(0)
    for _ in range(ROUND_COUNT):
        if not cluster.state.open_round:
            cluster.replica.open_round()
        await asyncio.sleep(1)
        await cluster.run_rounds(1)
    await cluster.finalize_rounds()
    await cluster.wait_for_history()
    await cluster.check_all_rounds(0)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("has_second_bucket", [False, True])
@run_simulated
async def test_a_returning_archive_frees_a_disk_without_a_free_byte(
    is_restarted, has_second_bucket
):
    bucket = create_archive() if has_second_bucket else None
    cluster = await Cluster(
        HOST_COUNT, 4000, archive=create_archive(), backup_bucket=bucket
    ).start()
    with cluster.archive.fail_requests(Random(1)):
        await cluster.run_rounds(ROUND_COUNT, is_finalized=True)
        await asyncio.sleep(10)
        for item in cluster.disks:
            item.capacity_bytes = item.get_used_bytes()
        if is_restarted:
            cluster.restart_nodes()
    await asyncio.sleep(60)
    for index in cluster.indexes:
        assert not cluster.count_local_rounds(index)
        await cluster.check_all_rounds(index)


@run_simulated
async def test_the_archive_frees_a_disk_without_a_free_inode():
    cluster = await Cluster(archive=create_archive()).start()
    with cluster.archive.fail_requests(Random(1)):
        await cluster.run_rounds(ROUND_COUNT, is_finalized=True)
        await asyncio.sleep(10)
    item = cluster.disks[0]
    open_file, max_count = item.open_file, len(item.copy_image())

    def open_within_limit(name, *, create=False, **options):
        if create and len(item.copy_image()) >= max_count:
            raise disk.StorageError("no inode is free")
        return open_file(name, create=create, **options)

    item.open_file = open_within_limit
    await asyncio.sleep(60)
    assert not cluster.count_local_rounds(0)
    await cluster.check_all_rounds(0)


@pytest.mark.skipif(not disk.BOOT_ID_PATH.exists(), reason="only Linux has containers")
def test_containers_recognize_a_shared_volume(tmp_path, monkeypatch):
    expected = disk.identify_file_system(tmp_path)
    monkeypatch.setattr(socket, "gethostname", lambda: "another-container")
    assert disk.identify_file_system(tmp_path) == expected
