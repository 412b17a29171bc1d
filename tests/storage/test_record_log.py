"""`RecordLog` against a list, under failed writes, crashes and damage."""

from contextlib import suppress
from random import Random
from unittest.mock import patch

import pytest

from roundledger.storage import record_log
from roundledger.storage.disk import DamagedRecordError, FileDisk, StorageError
from roundledger.storage.framing import HEADER_BYTES
from roundledger.storage.record_log import RecordLog
from tests.simulation.disk import MemoryDisk

UNLIMITED_BYTES = 10**9
PAYLOADS = [b"%04d" % number for number in range(1, 31)]


class PowerLoss(BaseException):
    pass


@pytest.fixture(autouse=True)
def use_small_segments(monkeypatch):
    monkeypatch.setattr(record_log, "RECORDS_PER_SEGMENT", 4)
    monkeypatch.setattr(record_log, "MAX_CACHED_SEGMENTS", 2)


def read_each_record(log):
    """Return every record, with None for the damaged ones."""
    payloads = [None] * log.last_index
    for index in range(log.last_index):
        with suppress(DamagedRecordError):
            [payloads[index]] = log.read(index + 1, index + 1, 1)
    return payloads


def test_reads_ranges_across_segments_on_real_files(tmp_path):
    disk = FileDisk(tmp_path)
    log = RecordLog(disk, "log")
    log.append([*PAYLOADS[:10], *PAYLOADS])
    log.truncate(10)
    log.append(PAYLOADS[10:])
    log.close()
    log = RecordLog(disk, "log")
    assert log.read(3, 99, UNLIMITED_BYTES) == PAYLOADS[2:]
    assert log.read(3, 99, 5 * (4 + HEADER_BYTES)) == PAYLOADS[2:7]
    assert (log.read(3, 99, 1), log.read(31, 99, 1)) == ([b"0003"], [])


def test_opening_reads_only_the_last_segment():
    disk = MemoryDisk()
    RecordLog(disk, "log").append(PAYLOADS)
    with patch.object(disk, "open_file", wraps=disk.open_file) as open_file:
        assert RecordLog(disk, "log").last_index == 30
    assert open_file.call_count == 1


def test_missing_segment_is_repaired_in_parts():
    disk = MemoryDisk()
    log = RecordLog(disk, "log")
    log.append(PAYLOADS)
    disk.delete_file("log/0000000001.segment")
    assert log.read(1, 30, UNLIMITED_BYTES) == PAYLOADS[:4]
    log.repair(6, PAYLOADS[5:7])
    assert read_each_record(log)[3:9] == [b"0004", None, b"0006", b"0007", None, b"0009"]
    log.repair(5, PAYLOADS[4:])
    assert read_each_record(RecordLog(disk, "log")) == PAYLOADS


def test_failures_and_crashes_lose_no_acknowledged_record():
    random, disk = Random(0), MemoryDisk()

    def lose_power_sometimes(*_):
        if random.random() < 0.03:
            raise PowerLoss

    log, expected = RecordLog(disk, "log"), []
    for step in range(5000):
        kept_count = max(0, len(expected) - random.choice([0, 0, 3, 14]))
        new = [b"%d.%d" % (step, number) for number in range(random.randrange(7))]
        previous, expected = expected, expected[:kept_count] + new
        disk.failure_rate, disk.before_write = 0.05, lose_power_sometimes
        try:
            while True:
                with suppress(StorageError):
                    log.truncate(kept_count)
                    log.append(new)
                    start = random.randint(0, len(expected))
                    log.repair(start + 1, expected[start : start + random.randrange(3)])
                    break
        except PowerLoss:
            disk.failure_rate, disk.before_write = 0, None
            disk.crash()
            log = RecordLog(disk, "log", is_only_copy=True)
            survivors = read_each_record(log)
            assert log.last_index >= kept_count
            assert survivors in (previous[: log.last_index], expected[: log.last_index])
            expected = survivors
        assert read_each_record(log) == expected


def test_damaged_records_are_never_returned_and_can_be_repaired():
    damaged_count = 0
    for seed in range(500):
        random, disk = Random(seed), MemoryDisk(seed)
        log = RecordLog(disk, "log")
        log.append(PAYLOADS[: random.randint(1, 30)])
        for _ in range(3):
            disk.flip_bit()
        if random.random() < 0.5:
            disk.delete_file(f"log/{random.choice(disk.list_files('log'))}")
            log = RecordLog(disk, "log")
        log.truncate(random.randint(0, 40))
        log.append(PAYLOADS[log.last_index :])
        for index, payload in enumerate(read_each_record(log)):
            assert payload in (PAYLOADS[index], None)
        while None in (payloads := read_each_record(log)):
            damaged_count += 1
            index = payloads.index(None)
            log.repair(index + 1, PAYLOADS[index : index + 1])
        disk.crash()
        assert read_each_record(RecordLog(disk, "log")) == PAYLOADS
    assert damaged_count > 500
