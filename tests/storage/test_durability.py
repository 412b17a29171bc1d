"""The order of the system calls that make a file durable, and reads of an unreadable sector."""

import errno
import os
from unittest.mock import patch

import pytest

from roundledger.storage.disk import DamagedRecordError, FileDisk, StorageError
from roundledger.storage.local_files import write_record_file
from roundledger.storage.record_log import RecordLog
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import write_snapshot

PAYLOADS = [b"entry %d" % number for number in range(1500)]
BAD_OFFSET = 4096


@pytest.fixture
def events(monkeypatch):
    """The inode number of each synced file or directory, and "rename" for each rename."""
    recorded, replace_path = [], os.replace
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: recorded.append(os.fstat(descriptor).st_ino)
    )
    monkeypatch.setattr(
        os, "replace", lambda *paths: recorded.append("rename") or replace_path(*paths)
    )
    return recorded


@pytest.mark.parametrize(
    "write_file",
    [
        lambda path: write_record_file(path, "key", bytes(32), is_secret=True),
        lambda path: write_snapshot(FileDisk(path.parent), path.name, b"payload"),
    ],
    ids=["key", "snapshot"],
)
def test_content_is_synced_before_the_rename_and_the_name_after_it(tmp_path, events, write_file):
    write_file(tmp_path / "file")
    rename_index = events.index("rename")
    assert (tmp_path / "file").stat().st_ino in events[:rename_index]
    assert tmp_path.stat().st_ino in events[rename_index:]


def test_move_and_deletion_sync_each_changed_directory(tmp_path, events):
    disk = FileDisk(tmp_path)
    disk.open_file("a/file", create=True).close()
    disk.rename_file("a/file", "b/file")
    source_inode, target_inode = ((tmp_path / name).stat().st_ino for name in "ab")
    assert {source_inode, target_inode} <= set(events[events.index("rename") :])
    events.clear()
    disk.delete_file("b/file")
    assert events == [target_inode]


@pytest.mark.parametrize(("size", "expected"), [(2, b"ab"), (6, b"abcd")])
def test_failed_sync_after_a_truncation_keeps_only_synced_bytes(tmp_path, size, expected):
    file = FileDisk(tmp_path).open_file("file", create=True)
    file.append([b"abcd"])
    file.sync()
    file.append([b"efgh"])
    file.truncate(size)
    file.append([b"ij"])
    with (
        patch("os.fsync", side_effect=OSError(errno.EIO, "")),
        pytest.raises(StorageError) as raised,
    ):
        file.sync()
    assert raised.type is StorageError and (tmp_path / "file").read_bytes() == expected


def test_name_of_an_existing_root_is_synced(tmp_path, events):
    FileDisk(tmp_path).open_file("file", create=True).sync()
    assert tmp_path.parent.stat().st_ino in events


def test_unreadable_records_of_a_batch_read_as_damaged(tmp_path):
    segment = SegmentFile(FileDisk(tmp_path), "file", create=True)
    segment.append([b"a", b"b"])
    with patch("os.pread", side_effect=OSError(errno.EIO, "")):
        assert segment.read_records([range(20), range(17, 34)]) == [None, None]
    assert list(segment.recover(100)) == [] and segment.get_size() == 34


def test_only_an_unreadable_sector_counts_as_damage(tmp_path):
    RecordLog(FileDisk(tmp_path), "log").append(PAYLOADS[:1])
    with patch("os.pread", side_effect=OSError(errno.ENOMEM, "")), pytest.raises(StorageError):
        RecordLog(FileDisk(tmp_path), "log")


@pytest.mark.parametrize("segment_number", [0, 1])
def test_segment_with_an_unreadable_sector_is_repaired(tmp_path, monkeypatch, segment_number):
    def read_with_bad_sector(descriptor, size, offset):
        """Return the bytes before `BAD_OFFSET`, and fail on its sector, as the kernel does."""
        if os.fstat(descriptor).st_ino == bad_inode and offset < BAD_OFFSET + 512:
            if offset >= BAD_OFFSET:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            size = min(size, BAD_OFFSET - offset)
        return read_range(descriptor, size, offset)

    RecordLog(FileDisk(tmp_path), "log").append(PAYLOADS)
    # The second link prevents reuse of the inode number.
    (tmp_path / "link").hardlink_to(tmp_path / f"log/{segment_number:010}.segment")
    bad_inode, read_range = (tmp_path / "link").stat().st_ino, os.pread
    monkeypatch.setattr(os, "pread", read_with_bad_sector)
    if segment_number == 1:
        with pytest.raises(DamagedRecordError):
            RecordLog(FileDisk(tmp_path), "log", is_only_copy=True)

    log = RecordLog(FileDisk(tmp_path), "log")
    readable = log.read(1, log.last_index, 10**9)
    assert len(readable) % 1024 > 150 and readable == PAYLOADS[: len(readable)] != PAYLOADS
    log.repair(len(readable) + 1, PAYLOADS[len(readable) :])
    assert log.read(1, log.last_index, 10**9) == (readable if segment_number else PAYLOADS)
