"""The stored records of final rounds. zlib's checksum covers each from its derivation on."""

import threading
import zlib
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec

from roundledger.ledger.certification import add_unaudited_counts
from roundledger.protocol.api.reads import Phase, RoundSummary
from roundledger.protocol.digests import hash_values
from roundledger.protocol.encoding import Record, decode, encode
from roundledger.protocol.history import FinalRound
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.server.probed_disk import create_probed_disk
from roundledger.server.replica.log.store import STATE_FILE_NAME
from roundledger.server.replica.state.snapshots import Snapshot
from roundledger.server.replica.state.summaries import build_summary
from roundledger.storage.disk import Disk, MissingFileError, StorageError
from roundledger.storage.record_log import RecordLog
from roundledger.storage.snapshot import write_snapshot

# The directory names carry the format version. A new version starts empty and is derived again.
DETAILS_DIRECTORY = "history-3/details"
TOTALS_DIRECTORY = "history-3/totals"
# This empty file exists until the rounds before a peer's snapshot have been copied.
INCOMPLETE_MARKER = "history-3/incomplete"
COMPRESSION_LEVEL = 1


class RoundDetails(Record, frozen=True):
    final_round: FinalRound
    # By executor, up to this round. With them, a certificate needs no scan of earlier rounds.
    unaudited_counts: dict[ParticipantIndex, int]


class _RoundTotals(Record, frozen=True):
    """Stored apart from the details, so that listing rounds reads little."""

    # Without its contributions.
    final_round: FinalRound
    reexecuted_count: int


class Records(NamedTuple):
    details: bytes
    totals: bytes


def encode_records(details: RoundDetails) -> Records:
    final_round = details.final_round
    totals = _RoundTotals(
        msgspec.structs.replace(final_round, contributions=()),
        sum(contribution.is_reexecuted for contribution in final_round.contributions),
    )
    # The canonical encoder has no integer keys.
    encoded = (msgspec.msgpack.encode(details), encode(totals))
    return Records(*(zlib.compress(data, COMPRESSION_LEVEL) for data in encoded))


def derive_records(final_round: FinalRound, snapshot: Snapshot) -> Records:
    """Also advance the counts and the history digest of `snapshot` by `final_round`."""
    add_unaudited_counts(snapshot.unaudited_counts, final_round)
    records = encode_records(RoundDetails(final_round, snapshot.unaudited_counts))
    # Compressed bytes may differ between builds of zlib.
    contents = map(decompress_record, records)
    snapshot.history_digest = hash_values("history", snapshot.history_digest, *contents)
    return records


def decompress_record(record: bytes) -> bytes:
    """Return empty bytes for a record that is empty or has changed since its derivation."""
    try:
        return zlib.decompress(record)
    except zlib.error:
        return b""


def decode_totals(record: bytes) -> FinalRound:
    """Return the round without its contributions."""
    return decode(record, _RoundTotals).final_round


def decode_summary(record: bytes) -> RoundSummary:
    totals = decode(record, _RoundTotals)
    final_round, commit = totals.final_round, totals.final_round.commit
    return build_summary(
        commit.round_number,
        final_round.compute_base_digest(),
        commit,
        phase=Phase.FINAL,
        contribution_count=commit.contribution_count,
        reexecuted_count=totals.reexecuted_count,
        loss_micronats=final_round.loss_micronats,
        finalized_ms=final_round.finalized_ms,
    )


def read_record(log: RecordLog, round_number: int) -> bytes:
    """Return empty bytes for a record that is damaged, missing or a placeholder."""
    try:
        return b"".join(log.read(round_number, round_number, 1))
    except StorageError:
        return b""


def write_records(log: RecordLog, first_round: int, records: Sequence[bytes]) -> None:
    """Store consecutive records. Placeholders take the indexes of earlier ones that are lost."""
    stored_count = max(0, log.last_index + 1 - first_round)
    if any(
        read_record(log, number) != record
        for number, record in enumerate(records[:stored_count], first_round)
    ):
        log.repair(first_round, records)
    log.append([*[b""] * (first_round - 1 - log.last_index), *records[stored_count:]])


class HistoryDirectory:
    """Until it opens, each use tries again. Peers and the log can supply every record meanwhile."""

    def __init__(self, disk: Disk, directory: str) -> None:
        self._disk = create_probed_disk(disk, STATE_FILE_NAME)
        self._directory = directory
        self._lock = threading.Lock()
        self._log: RecordLog | None = None
        with suppress(StorageError):
            self._open_log()

    def read_record(self, round_number: int) -> bytes:
        try:
            return read_record(self._open_log(), round_number)
        except StorageError:
            return b""

    def write_records(self, first_round: int, records: Sequence[bytes]) -> None:
        write_records(self._open_log(), first_round, records)

    def _open_log(self) -> RecordLog:
        with self._lock:
            self._log = self._log or RecordLog(self._disk, self._directory)
            return self._log


def is_history_complete(disk: Disk) -> bool:
    """An I/O error counts as `INCOMPLETE_MARKER`, which costs only a copy from the peers."""
    try:
        disk.get_size(INCOMPLETE_MARKER)
    except StorageError as error:
        return isinstance(error, MissingFileError)
    return False


def delete_history(disk: Disk) -> None:
    write_snapshot(disk, INCOMPLETE_MARKER, b"")
    for directory in DETAILS_DIRECTORY, TOTALS_DIRECTORY:
        for name in disk.list_files(directory):
            disk.delete_file(f"{directory}/{name}")
