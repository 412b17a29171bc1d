"""The `Disk` contract on both implementations, and `FileDisk`'s system calls."""

import errno
import os
import random
from unittest.mock import patch

import pytest

from roundledger.protocol.errors import ConfigurationError
from roundledger.storage import direct_io
from roundledger.storage.disk import FileDisk, MissingFileError, StorageError, lock_directory
from tests.simulation.disk import MemoryDisk


@pytest.fixture(params=["file", "memory"])
def disk(request, tmp_path):
    return FileDisk(tmp_path / "data") if request.param == "file" else MemoryDisk()


def test_append_read_and_truncate(disk):
    file = disk.open_file("a/b/file", create=True)
    file.append([b"ab", b"", memoryview(b"cd"), *[bytearray(b"e")] * 3000])
    assert (file.get_size(), file.read(1, 4), file.read(3003, 9)) == (3004, b"bcde", b"e")
    file.truncate(1)
    file.append([b"z"])
    assert (disk.get_size("a/b/file"), file.read(0, 9)) == (2, b"az")
    file.close()
    with pytest.raises(StorageError):
        file.append([b"late"])


def test_uncached_file_has_the_content_of_a_cached_one(disk):
    block, large = direct_io.ALIGNMENT_BYTES, direct_io.MIN_TRANSFER_BYTES
    staging, generator = direct_io.STAGING_BYTES, random.Random(0)
    file, expected = disk.open_file("file", create=True, is_cached=False), b""
    # The appends start and end on and off the boundaries of blocks and of the staging buffer.
    shapes = [
        [large],
        [staging],
        [1, large],
        [block - 2],
        [large, 1],
        [7, 2 * staging],
        [999] * 300,
    ]
    for sizes in shapes:
        buffers = list(map(generator.randbytes, sizes))
        file.append(buffers)
        expected += b"".join(buffers)
    assert disk.open_file("file").read(0, len(expected) + 1) == expected
    for offset in 0, 1, block - 1, len(expected) - 5, len(expected), len(expected) + block:
        for size in 9, large, staging, staging + 1, len(expected):
            assert file.read(offset, size) == expected[offset : offset + size]
    file.close()
    with pytest.raises(StorageError):
        file.read(0, large)


def test_uncached_file_works_if_the_disk_needs_a_larger_alignment(tmp_path, monkeypatch):
    monkeypatch.setattr(direct_io, "ALIGNMENT_BYTES", 64)
    file = FileDisk(tmp_path).open_file("file", create=True, is_cached=False)
    data = random.Random(0).randbytes(direct_io.MIN_TRANSFER_BYTES)
    file.append([b"first"])
    file.append([data])
    assert file.read(5, len(data)) == data
    assert (tmp_path / "file").read_bytes() == b"first" + data


def test_failed_uncached_append_leaves_no_part(tmp_path):
    def write_until_full(descriptor, buffers, offset):
        written_bytes = write_buffers(descriptor, buffers, offset)
        if offset + written_bytes > direct_io.MIN_TRANSFER_BYTES:
            raise OSError(errno.ENOSPC, "No space left on device")
        return written_bytes

    write_buffers = os.pwritev
    file = FileDisk(tmp_path).open_file("file", create=True, is_cached=False)
    file.append([b"kept"])
    with patch("os.pwritev", write_until_full), pytest.raises(StorageError, match="No space left"):
        file.append([b"x" * direct_io.MIN_TRANSFER_BYTES])
    file.append([b"!"])
    assert (tmp_path / "file").read_bytes() == b"kept!"


def test_rename_list_and_delete(disk):
    for name in "a/2", "a/1", "a/b/3":
        disk.open_file(name, create=True).close()
    assert (disk.list_files("a"), disk.list_files(), disk.list_files("x")) == (["1", "2"], [], [])
    disk.rename_file("a/1", "c/1")
    for name in "a/2", "a/2", "x/y":
        disk.delete_file(name)
    assert (disk.list_files("a"), disk.list_files("c")) == ([], ["1"])
    for operation in disk.open_file, disk.get_size:
        with pytest.raises(MissingFileError, match="a/1"):
            operation("a/1")
    assert disk.get_free_bytes() > 0


def test_first_sync_covers_every_new_directory(tmp_path):
    file = FileDisk(tmp_path / "data").open_file("a/file", create=True)
    inodes = []
    with patch("os.fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino)):
        file.sync()
        file.sync()
    names = ["data/a/file", "data/a", "data", "", "data/a/file"]
    assert inodes == [(tmp_path / name).stat().st_ino for name in names]


def test_inaccessible_parent_is_not_synced(tmp_path):
    with patch("os.access", return_value=False):
        disk = FileDisk(tmp_path)
    with patch("roundledger.storage.system_calls.sync_directory") as sync_directory:
        disk.delete_file("file")
    sync_directory.assert_called_once_with(tmp_path)


def test_lock_syncs_the_ancestors_that_it_creates(tmp_path):
    with (
        patch("roundledger.storage.system_calls.sync_directory") as sync_directory,
        lock_directory(tmp_path / "parent" / "data"),
    ):
        sync_directory.assert_called_once_with(tmp_path)


def test_short_writes_continue_and_a_full_disk_leaves_no_partial_append(tmp_path):
    def write_three_bytes(descriptor, buffers, offset):
        if offset >= 12:
            raise OSError(errno.ENOSPC, "No space left on device")
        return os.pwrite(descriptor, b"".join(buffers)[:3], offset)

    file = FileDisk(tmp_path).open_file("file", create=True)
    with patch("os.pwritev", write_three_bytes):
        file.append([b"a", b"bc", b"defgh"])
        with pytest.raises(StorageError, match="No space left"):
            file.append([b"0123456789"])
    file.append([b"i"])
    assert (tmp_path / "file").read_bytes() == b"abcdefghi"


def test_failed_sync_discards_unsynced_appends_even_if_truncation_fails_at_first(tmp_path):
    file = FileDisk(tmp_path).open_file("file", create=True)
    file.append([b"kept"])
    file.sync()
    file.append([b"discarded"])
    error = OSError(errno.EIO, "Input/output error")
    with (
        patch("os.fsync", side_effect=error),
        patch("os.ftruncate", side_effect=error),
        pytest.raises(StorageError, match="Input/output error"),
    ):
        file.sync()
    file.append([b"!"])
    file.sync()
    assert (tmp_path / "file").read_bytes() == b"kept!"


def test_directory_lock_is_exclusive(tmp_path):
    for _ in range(2):
        with (
            lock_directory(tmp_path / "data"),
            pytest.raises(ConfigurationError, match="another process is using"),
        ):
            lock_directory(tmp_path / "data").__enter__()
