"""Linux marks pages clean when their write-back fails, so that a later sync skips them."""

import errno
import os

import pytest

from roundledger.storage import system_calls
from roundledger.storage.disk import FileDisk, StorageError
from roundledger.storage.segment import SegmentFile


class WriteBackModel:
    """Tracks which bytes of one file have reached the device."""

    def __init__(self, monkeypatch):
        self.dirty_offsets, self.durable_offsets, self.is_failing = set(), set(), False
        self._write_at = system_calls.write_at
        monkeypatch.setattr(system_calls, "write_at", self._record_write)
        monkeypatch.setattr(system_calls, "sync_file", self._write_back)

    def _record_write(self, descriptor, views, offset):
        byte_count = self._write_at(descriptor, views, offset)
        self.dirty_offsets.update(range(offset, offset + byte_count))
        return byte_count

    def _write_back(self, _):
        offsets, self.dirty_offsets = self.dirty_offsets, set()
        if self.is_failing:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        self.durable_offsets |= offsets


def recover_payloads(disk):
    with SegmentFile(disk, "segment") as segment:
        return [record.payload for record in segment.recover()]


def test_recovered_records_are_durable_after_a_failed_sync(tmp_path, monkeypatch):
    disk, model = FileDisk(tmp_path), WriteBackModel(monkeypatch)
    with SegmentFile(disk, "segment", create=True) as segment:
        segment.append([b"synced"])
        segment.sync()
        segment.append([b"unsynced", b"at the kill"])
    model.is_failing = True
    with pytest.raises(StorageError):
        recover_payloads(disk)
    model.is_failing = False
    assert recover_payloads(disk) == [b"synced", b"unsynced", b"at the kill"]
    assert model.durable_offsets == set(range(disk.get_size("segment")))
