"""Intermittent read errors must not make a replica drop intact records."""

import asyncio
from contextlib import contextmanager, suppress
from random import Random
from unittest.mock import patch

import pytest

from roundledger.consensus.messages import create_entry
from roundledger.server.replica.log.opening import open_log_store
from roundledger.server.replica.log.store import LOG_DIRECTORY, _encode_entries
from roundledger.server.replica.state.history_records import HistoryDirectory
from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.storage.record_log import RecordLog
from tests.simulation.disk import MemoryDisk, _MemoryFile
from tests.simulation.loop import SimulatedLoop

ENTRIES = [create_entry(1, index, b"payload", None) for index in range(1, 41)]


@contextmanager
def fail_random_reads(seed):
    read, random = _MemoryFile.read, Random(seed)

    def read_or_fail(file, offset, size):
        if random.random() < 0.4:
            raise DamagedRecordError("Input/output error")
        return read(file, offset, size)

    with patch.object(_MemoryFile, "read", read_or_fail):
        yield


@pytest.mark.parametrize("is_starting", [False, True])
def test_intermittent_read_errors_erase_no_log_entry(monkeypatch, is_starting):
    monkeypatch.setattr("roundledger.server.replica.log.opening.MAX_READ_ATTEMPTS", 1)
    disk = MemoryDisk()
    RecordLog(disk, LOG_DIRECTORY).append(_encode_entries(ENTRIES))

    async def run_scenario():
        store = await open_log_store(disk, is_only_copy=False)
        for seed in range(50):
            with fail_random_reads(seed), suppress(StorageError, TimeoutError):
                if is_starting:
                    await asyncio.wait_for(open_log_store(disk, is_only_copy=False), 40)
                else:
                    store.repair_entries(ENTRIES[:1])
        store = await open_log_store(disk, is_only_copy=False)
        assert store.read_entries(1, len(ENTRIES), 10**9) == ENTRIES

    SimulatedLoop(0).run(run_scenario())


def test_intermittent_read_errors_erase_no_final_round():
    disk, records = MemoryDisk(), [b"1", b"2", b"3"]
    HistoryDirectory(disk, "history").write_records(1, records)
    for seed in range(50):
        with fail_random_reads(seed), suppress(StorageError):
            HistoryDirectory(disk, "history").write_records(1, records[:1])
    assert list(map(HistoryDirectory(disk, "history").read_record, (1, 2, 3))) == records
