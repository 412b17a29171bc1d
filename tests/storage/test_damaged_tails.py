"""Truncation and repair next to damage, each followed by a power cut."""

import pytest

from roundledger.storage import framing, record_log
from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.storage.record_log import RecordLog
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import read_snapshot, write_snapshot
from tests.simulation.disk import MemoryDisk

FIRST_SEGMENT = "log/0000000000.segment"
PAYLOADS = [b"%d" % number for number in range(1, 8)]
RECORD_BYTES = framing.HEADER_BYTES + 1


def create_log(monkeypatch, record_count, seed=0):
    monkeypatch.setattr(record_log, "RECORDS_PER_SEGMENT", 5)
    disk = MemoryDisk(seed)
    log = RecordLog(disk, "log")
    log.append(PAYLOADS[:record_count])
    return disk, log


@pytest.mark.parametrize("seed", range(12))
def test_truncation_is_durable_also_after_a_failed_attempt(monkeypatch, seed):
    disk, log = create_log(monkeypatch, 7, seed)
    disk.failure_rate = 1
    with pytest.raises(StorageError):
        log.truncate(2)
    assert log.read(1, 7, 1000) == PAYLOADS[:2]
    disk.failure_rate = 0
    log.truncate(3)
    disk.crash()
    assert RecordLog(disk, "log").last_index == 2


def test_truncation_behind_a_damaged_header_keeps_the_indexes(monkeypatch):
    disk, _ = create_log(monkeypatch, 7)
    disk.flip_bit(FIRST_SEGMENT, 2 * RECORD_BYTES + 2)
    log = RecordLog(disk, "log")
    assert log.read(1, 7, 1000) == PAYLOADS[:2]
    with pytest.raises(DamagedRecordError):
        log.read(5, 5, 1000)
    log.truncate(3)
    log.append([b"x"])
    disk.crash()
    assert RecordLog(disk, "log").read(4, 9, 1000) == [b"x"]


def test_partly_repaired_last_segment_keeps_its_length(monkeypatch):
    disk, log = create_log(monkeypatch, 3)
    for record_number in 1, 2:
        disk.flip_bit(FIRST_SEGMENT, record_number * RECORD_BYTES - 1)
    log.repair(2, PAYLOADS[1:])
    log.repair(6, PAYLOADS)
    assert log.read(2, 9, 1000) == PAYLOADS[1:3] and log.read(2, 9, RECORD_BYTES) == PAYLOADS[1:2]
    disk.crash()
    assert RecordLog(disk, "log").last_index == 3
    assert disk.list_files("log") == ["0000000000.segment"]


def test_payload_that_changed_after_its_checksum_reads_as_damaged():
    disk = MemoryDisk()
    write_snapshot(disk, "file", b"changed", framing.compute_checksum([b"original"]))
    with pytest.raises(DamagedRecordError):
        read_snapshot(disk, "file")


def test_incomplete_oversized_and_headerless_records_are_refused(monkeypatch):
    disk = MemoryDisk()
    SegmentFile(disk, "file", create=True).append([b"a", b"bb"])
    disk.open_file("file").truncate(2 * RECORD_BYTES)
    segment = SegmentFile(disk, "file")
    assert [record.payload for record in segment.scan()] == [b"a"]
    assert segment.read_records([range(1, 2 * RECORD_BYTES)]) == [None]
    monkeypatch.setattr(framing, "MAX_PAYLOAD_BYTES", 1)
    with pytest.raises(StorageError, match="exceeds"):
        segment.append([b"cc"])
