"""Every read of the members' shared volume fails for a while, although no byte is damaged."""

import asyncio
import errno
import os
from contextlib import closing, contextmanager
from random import Random
from unittest.mock import patch

import pytest

from roundledger.server.aggregator.store.data_format import FORMAT_FILE_NAME
from roundledger.server.probed_disk import create_probed_disk
from roundledger.storage.disk import DamagedRecordError, FileDisk, StorageError
from roundledger.storage.segment import SegmentFile
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_archive_losses import refuse_reexecutions
from tests.simulation import disk

OUTAGE_SECONDS = 60


@contextmanager
def fail_reads(is_failing):
    read_file = disk._MemoryFile.read

    def read_or_fail(file, offset, size):
        if is_failing(file):
            raise DamagedRecordError("Input/output error")
        return read_file(file, offset, size)

    with patch.object(disk._MemoryFile, "read", read_or_fail):
        yield


@pytest.mark.parametrize("error_rate", [0.5, 1])
@pytest.mark.parametrize("is_restarted", [False, True])
@run_simulated
async def test_a_read_outage_erases_no_update(is_restarted, error_rate):
    cluster, random = await Cluster().start(), Random(1)
    refuse_reexecutions(cluster, range(4))
    await cluster.run_rounds(2)
    with fail_reads(lambda _: random.random() < error_rate):
        if is_restarted:
            cluster.restart_nodes()
        await asyncio.sleep(OUTAGE_SECONDS)
    await cluster.wait_until_ready()
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)


@run_simulated
async def test_a_round_that_becomes_final_in_a_read_outage_keeps_its_abandoned_delta():
    cluster = await Cluster().start()
    refuse_reexecutions(cluster, range(4))
    await cluster.run_rounds(1)
    abandoned = cluster.state.head_commit
    cluster.replica.convict_participant(2)
    await cluster.run_rounds(1)
    await asyncio.sleep(1)
    with fail_reads(lambda _: True):
        await cluster.finalize_rounds()
        await asyncio.sleep(OUTAGE_SECONDS)
    await cluster.wait_for_history()
    cluster.restart_nodes()
    await cluster.wait_until_ready()
    await cluster.check_all_rounds(0)
    await cluster.check_objects(0, abandoned)


@run_simulated
async def test_a_member_with_a_bad_sector_starts_on_a_full_disk():
    cluster = await Cluster().start()
    await cluster.run_rounds(1)
    cluster.crash_node(0)
    full_disk = cluster.disks[0]
    bad_inode = full_disk._inodes[cluster.list_files(0, ".uploads")[0]]
    full_disk.capacity_bytes = full_disk.get_used_bytes()
    with fail_reads(lambda file: file._inode is bad_inode):
        cluster.start_node(0)
        await cluster.wait_until_ready()


def test_recovery_truncates_nothing_while_only_buffered_reads_fail(tmp_path):
    with SegmentFile(
        create_probed_disk(FileDisk(tmp_path), FORMAT_FILE_NAME), "file", create=True
    ) as segment:
        segment.append([b"payload"])
        with patch("os.pread", side_effect=OSError(errno.EIO, "")), pytest.raises(StorageError):
            list(segment.recover())
        assert segment.read_record(0) == b"payload"
    assert [path.name for path in tmp_path.iterdir()] == ["file"]


@pytest.mark.parametrize("free_bytes", [0, 2**30])
def test_page_cache_does_not_answer_the_probe_of_a_failed_volume(tmp_path, free_bytes):
    """The file system has no direct I/O, and only reads of cached files succeed."""
    for name in FORMAT_FILE_NAME, "file":
        (tmp_path / name).write_bytes(b"content")
    evicted_inodes, read_at = {(tmp_path / "file").stat().st_ino}, os.pread

    def read_cached(descriptor, size, offset):
        if os.fstat(descriptor).st_ino in evicted_inodes:
            raise OSError(errno.EIO, "Input/output error")
        return read_at(descriptor, size, offset)

    def record_advice(descriptor, *arguments):
        if arguments == (0, 0, os.POSIX_FADV_DONTNEED):
            evicted_inodes.add(os.fstat(descriptor).st_ino)

    with (
        patch("os.pread", read_cached),
        patch("os.posix_fadvise", record_advice),
        patch("roundledger.storage.direct_io.open_descriptor", return_value=None),
        patch.object(FileDisk, "get_free_bytes", return_value=free_bytes),
        closing(create_probed_disk(FileDisk(tmp_path), FORMAT_FILE_NAME).open_file("file")) as file,
        pytest.raises(StorageError, match="the volume fails"),
    ):
        file.read(0, 1)
