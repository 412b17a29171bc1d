"""The replicated log on disk: its entries, and a state file with the vote and the outline.

The outline can be rebuilt from the entries. It is stored so that a start reads only the end of
the log, and so that a damaged entry's term is known and a peer's copy can be matched to it.
"""

import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Literal

from msgspec.structs import astuple

from roundledger.consensus.log import Outline, StoredState, Write
from roundledger.consensus.messages import Entry, HardState, MembershipChange, create_entry
from roundledger.protocol.encoding import Record, Unsigned, decode, encode
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import DamagedRecordError, Disk, StorageError
from roundledger.storage.record_log import RecordLog, round_down_to_segment
from roundledger.storage.snapshot import read_snapshot, write_snapshot

LOG_DIRECTORY = "log"
STATE_FILE_NAME = f"{LOG_DIRECTORY}/state"
REBUILD_BATCH_BYTES = 4 * 1024 * 1024


class _StateFile(Record, frozen=True):
    # It also versions the entries. Version 1 ends after `outline`. Version 3 equals version 2, and
    # keeps out release 0.2.0, which knows neither the later entries nor `log/anchor`.
    format_version: Literal[1, 2, 3]
    hard_state: HardState
    outline: Outline
    # The file was written when the log had at least this length. It may be an old copy, so a
    # start compares `outline` with every later entry.
    described_index: Unsigned = 0
    # The entries up to this index were skipped, and some are still to be copied from peers.
    skipped_index: Unsigned = 0


class _StoredEntry(Record, frozen=True):
    term: Unsigned
    log_index: Unsigned
    payload: bytes
    change: MembershipChange | None


def require_intact_entries(entries: Sequence[Entry]) -> None:
    for entry in entries:
        if not entry.is_intact():
            raise CorruptMemoryError(f"log entry {entry.log_index} fails its checksum in memory")


def _encode_entries(entries: Sequence[Entry]) -> list[bytes]:
    records = [encode(_StoredEntry(*astuple(entry)[:-1])) for entry in entries]
    require_intact_entries(entries)
    return records


class LogStore:
    """Every method blocks and may be called from any thread.

    Opening drops whatever it cannot identify, because the rejoin rule makes a shortened log as
    safe as an old disk. With `is_only_copy` it raises `DamagedRecordError` instead.
    """

    def __init__(self, disk: Disk, *, is_only_copy: bool, synced_index: int = 0) -> None:
        self._disk = disk
        # Cancelling a task does not stop its thread, so `close` has to wait for it.
        self._write_lock = threading.Lock()
        self._is_closed = False
        # None unless the file is known to be durable: its writer may have died after the rename.
        self._state_file: _StateFile | None = None
        # Set it to have the next write replace the file, even with the same content.
        self.needs_state_file = False
        state_file = _StateFile(3, HardState(), Outline())
        with suppress(DamagedRecordError):
            payload = read_snapshot(disk, STATE_FILE_NAME)
            check_encoded_version(STATE_FILE_NAME, payload, _StateFile)
            state_file = decode(payload, _StateFile)
        # After the version check, because recovery truncates what it cannot parse.
        self._records = RecordLog(
            disk, LOG_DIRECTORY, is_only_copy=is_only_copy, synced_index=synced_index
        )
        hard_state = state_file.hard_state
        outline = state_file.outline.get_prefix(self._records.last_index)
        if not self._matches_entries(outline, state_file.described_index):
            outline = self._rebuild_outline(is_only_copy)
        if hard_state.term < outline.term_starts[-1].term:
            hard_state = HardState(outline.term_starts[-1].term)
        self.initial_state = StoredState(hard_state, outline, self._records.last_index)
        # Set it to 0 once every skipped entry is stored. The next write records that.
        self.skipped_index = min(state_file.skipped_index, self._records.last_index)

    def write(self, write: Write) -> None:
        with self._lock_for_writing():
            records = _encode_entries(write.entries)
            # In this order, the stored outline describes every stored entry after any crash.
            self._records.truncate(write.previous_index)
            self._write_state_file(write.state, write.previous_index)
            self._records.append(records)

    def skip_prefix(self, outline: Outline, entry: Entry) -> None:
        """Start an empty log at the committed `entry`, which is the first of a segment."""
        hard_state = self.initial_state.hard_state
        if hard_state.term < entry.term:
            hard_state = HardState(entry.term)
        with self._lock_for_writing():
            records = _encode_entries([entry])
            self.initial_state = StoredState(hard_state, outline, entry.log_index)
            self.skipped_index = entry.log_index - 1
            self._write_state_file(self.initial_state, self.skipped_index)
            self._records.skip_records(self.skipped_index)
            self._records.append(records)

    def read_entries(self, first_index: int, last_index: int, max_bytes: int) -> list[Entry]:
        """Read as `RecordLog.read` does. A record of another index counts as damaged."""
        records = self._records.read(first_index, last_index, max_bytes)
        entries = [create_entry(*astuple(decode(record, _StoredEntry))) for record in records]
        for offset, entry in enumerate(entries):
            if entry.log_index != first_index + offset:
                if not offset:
                    raise DamagedRecordError(f"record {first_index} is entry {entry.log_index}")
                return entries[:offset]
        return entries

    def repair_entries(self, entries: Sequence[Entry]) -> None:
        with self._lock_for_writing():
            self._records.repair(entries[0].log_index, _encode_entries(entries))

    def close(self) -> None:
        with self._write_lock:
            self._is_closed = True
            self._records.close()

    @contextmanager
    def _lock_for_writing(self) -> Iterator[None]:
        with self._write_lock:
            if self._is_closed:
                raise StorageError("the log store is closed")
            yield

    def _write_state_file(self, state: StoredState, stored_index: int) -> None:
        described_index = round_down_to_segment(stored_index)
        state_file = _StateFile(
            3, state.hard_state, state.outline, described_index, self.skipped_index
        )
        if self.needs_state_file or state_file != self._state_file:
            self._state_file, self.needs_state_file = None, False
            write_snapshot(self._disk, STATE_FILE_NAME, encode(state_file))
            self._state_file = state_file

    def _matches_entries(self, outline: Outline, described_index: int) -> bool:
        """Detect a state file that is missing, or was copied at another time than the entries."""
        changes, has_match = dict(outline.changes), False
        for log_index in range(self._records.last_index, 0, -1):
            # Logs that agree on the term of one entry are equal up to it.
            if has_match and log_index <= described_index:
                break
            with suppress(DamagedRecordError):
                [entry] = self.read_entries(log_index, log_index, 1)
                expected = (outline.get_term(log_index), changes.get(log_index))
                if (entry.term, entry.change) != expected:
                    return False
                has_match = True
        return has_match or self._records.last_index == 0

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
