"""The replicated log on disk: its entries, and a state file with the vote and the outline.

The outline can be rebuilt from the entries. It is stored so that a start reads only the end of
the log, and so that a damaged entry's term is known and a peer's copy can be matched to it.
"""

import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import Literal

from roundledger.consensus.log import Outline, StoredState, Write
from roundledger.consensus.messages import Entry, HardState
from roundledger.protocol.encoding import Record, decode, encode
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.storage.record_log import RecordLog
from roundledger.storage.snapshot import read_snapshot, write_snapshot

LOG_DIRECTORY = "log"
STATE_FILE_NAME = f"{LOG_DIRECTORY}/state"
REBUILD_BATCH_BYTES = 4 * 1024 * 1024


class _StateFile(Record, frozen=True):
    # It also versions the entries.
    format_version: Literal[1]
    hard_state: HardState
    outline: Outline


class LogStore:
    """Every method blocks and may be called from any thread.

    Opening drops whatever it cannot identify, because the rejoin rule makes a shortened log as
    safe as an old disk. With `is_only_copy` it raises `DamagedRecordError` instead.
    """

    def __init__(self, disk: Disk, *, is_only_copy: bool) -> None:
        self._disk = disk
        # Cancelling a task does not stop its thread, so `close` has to wait for it.
        self._write_lock = threading.Lock()
        # None unless the file is known to be durable: its writer may have died after the rename.
        self._state_file: _StateFile | None = None
        hard_state, outline = HardState(), Outline()
        with suppress(DamagedRecordError):
            payload = read_snapshot(disk, STATE_FILE_NAME)
            check_encoded_version(STATE_FILE_NAME, payload, _StateFile)
            state_file = decode(payload, _StateFile)
            hard_state, outline = state_file.hard_state, state_file.outline
        # After the version check, because recovery truncates what it cannot parse.
        self._records = RecordLog(disk, LOG_DIRECTORY, is_only_copy=is_only_copy)
        outline = outline.get_prefix(self._records.last_index)
        if not self._matches_entries(outline):
            outline = self._rebuild_outline(is_only_copy)
        if hard_state.term < outline.term_starts[-1].term:
            hard_state = HardState(outline.term_starts[-1].term)
        self.initial_state = StoredState(hard_state, outline, self._records.last_index)

    def write(self, write: Write) -> None:
        with self._write_lock:
            # In this order, the stored outline describes every stored entry after any crash.
            self._records.truncate(write.previous_index)
            state_file = _StateFile(1, write.state.hard_state, write.state.outline)
            if state_file != self._state_file:
                self._state_file = None
                write_snapshot(self._disk, STATE_FILE_NAME, encode(state_file))
                self._state_file = state_file
            self._records.append([encode(entry) for entry in write.entries])

    def read_entries(self, first_index: int, last_index: int, max_bytes: int) -> list[Entry]:
        """Read as `RecordLog.read` does."""
        records = self._records.read(first_index, last_index, max_bytes)
        return [decode(record, Entry) for record in records]

    def repair_entries(self, entries: Sequence[Entry]) -> None:
        with self._write_lock:
            self._records.repair(entries[0].log_index, [encode(entry) for entry in entries])

    def close(self) -> None:
        with self._write_lock:
            self._records.close()

    def _matches_entries(self, outline: Outline) -> bool:
        """Detect a state file that is missing, or was copied at another time than the entries."""
        # Logs that agree on the term of one entry are equal up to it, so one comparison suffices.
        for log_index in range(self._records.last_index, 0, -1):
            with suppress(DamagedRecordError):
                [entry] = self.read_entries(log_index, log_index, 1)
                has_change = any(index == log_index for index, _ in outline.changes)
                return entry.term == outline.get_term(log_index) and has_change == bool(
                    entry.change
                )
        return self._records.last_index == 0

    def _rebuild_outline(self, is_only_copy: bool) -> Outline:
        outline, next_index, last_index = Outline(), 1, self._records.last_index
        try:
            while entries := self.read_entries(next_index, last_index, REBUILD_BATCH_BYTES):
                outline = outline.add_entries(entries)
                next_index += len(entries)
        except DamagedRecordError:
            if is_only_copy:
                raise
            self._records.truncate(next_index - 1)
        return outline
