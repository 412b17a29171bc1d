"""No fault of a file under a running `RecordLog` moves a record to another index."""

from contextlib import contextmanager, suppress
from unittest.mock import patch

import pytest

from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.storage.record_log import RECORDS_PER_SEGMENT, RecordLog
from tests.simulation.disk import MemoryDisk, _MemoryFile
from tests.storage.test_record_log import read_each_record

SEGMENT_NAME = "log/0000000000.segment"


@contextmanager
def fail_reads(name_suffix):
    read = _MemoryFile.read

    def read_or_fail(file, offset, size):
        if file._name.endswith(name_suffix):
            raise DamagedRecordError("Input/output error")
        return read(file, offset, size)

    with patch.object(_MemoryFile, "read", read_or_fail):
        yield


def reopen_log(payloads):
    disk = MemoryDisk()
    RecordLog(disk, "log").append(payloads)
    return disk, RecordLog(disk, "log")


@pytest.mark.parametrize("is_deleted", [True, False])
def test_append_after_the_segment_has_vanished_keeps_its_index(is_deleted):
    disk, log = reopen_log([b"1", b"2"])
    disk.delete_file(SEGMENT_NAME) if is_deleted else disk.open_file(SEGMENT_NAME).truncate(0)
    log.append([b"3"])
    assert read_each_record(log) == read_each_record(RecordLog(disk, "log")) == [None, None, b"3"]


def test_append_during_read_errors_keeps_its_index():
    disk, log = reopen_log([b"1", b"2"])
    with fail_reads(".segment"):
        log.repair(1, [b"1"])
        log.append([b"3"])
    assert read_each_record(log) == read_each_record(RecordLog(disk, "log")) == [b"1", None, b"3"]


def test_repair_discards_nothing_while_every_read_fails():
    _, log = reopen_log([b"1", b"2"])
    with fail_reads(""):
        with pytest.raises(StorageError):
            log.repair(1, [b"1"])
        with suppress(StorageError):
            log.append([b"3"])
    assert read_each_record(log)[:2] == [b"1", b"2"]


def test_passing_read_error_hides_no_record_afterwards():
    _, log = reopen_log([b"x"] * (RECORDS_PER_SEGMENT + 1))
    with fail_reads(""), pytest.raises(DamagedRecordError):
        log.read(1, 1, 1)
    assert log.read(1, 1, 1) == [b"x"]
