"""Final rounds on disk, with the round number as the record index.

The records are derived from the log and equal on all replicas. A damaged or missing one is
copied from a peer or, if no peer has it, derived again.
"""

import asyncio
import logging
import zlib
from collections.abc import Sequence
from contextlib import suppress
from itertools import count, islice, takewhile
from typing import NamedTuple

import msgspec

from roundledger.ledger.certification import add_unaudited_counts
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.api.reads import Phase, RoundRead, RoundSummary
from roundledger.protocol.encoding import Record, decode, encode
from roundledger.protocol.history import FinalRound
from roundledger.protocol.replies import UnavailableError
from roundledger.server.node import NodeContext
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import GET_STORED_ROUND, StoredRoundReply
from roundledger.server.replica.state.snapshots import create_snapshot
from roundledger.server.replica.state.summaries import build_summary
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import StorageError
from roundledger.storage.record_log import RecordLog

# The directory names carry the format version. A new version starts empty and is derived again.
DETAILS_DIRECTORY = "history-1/details"
TOTALS_DIRECTORY = "history-1/totals"
COMPRESSION_LEVEL = 1
RETRY_DELAY_MS = 200
MAX_WRITE_BATCH_ROUNDS = 256
REBUILD_BATCH_BYTES = 256 * 1024

logger = logging.getLogger(__name__)


class RoundDetails(Record, frozen=True):
    final_round: FinalRound
    # By executor, up to this round. With them, a certificate needs no scan of earlier rounds.
    unaudited_counts: dict[int, int]


class _RoundTotals(Record, frozen=True):
    """Stored apart from the details, so that listing rounds reads little."""

    # Without its contributions.
    final_round: FinalRound
    reexecuted_count: int


class _Records(NamedTuple):
    details: bytes
    totals: bytes


def _encode_records(details: RoundDetails) -> _Records:
    final_round = details.final_round
    totals = _RoundTotals(
        msgspec.structs.replace(final_round, contributions=()),
        sum(contribution.is_reexecuted for contribution in final_round.contributions),
    )
    # The canonical encoder has no integer keys.
    return _Records(
        zlib.compress(msgspec.msgpack.encode(details), COMPRESSION_LEVEL), encode(totals)
    )


def _decode_details(record: bytes) -> RoundDetails:
    return decode(zlib.decompress(record), RoundDetails)


def _decode_summary(record: bytes) -> RoundSummary:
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


def _read_record(log: RecordLog, round_number: int) -> bytes:
    """Return empty bytes for a record that is damaged, missing or a placeholder."""
    try:
        return b"".join(log.read(round_number, round_number, 1))
    except StorageError:
        return b""


def _write_records(log: RecordLog, first_round: int, records: Sequence[bytes]) -> None:
    """Store consecutive records. Placeholders take the indexes of earlier ones that are lost."""
    stored_count = max(0, log.last_index + 1 - first_round)
    if not all(
        _read_record(log, first_round + offset) for offset in range(len(records))[:stored_count]
    ):
        log.repair(first_round, records)
    log.append([*[b""] * (first_round - 1 - log.last_index), *records[stored_count:]])


class HistoryStore:
    def __init__(self, context: NodeContext, cluster: Cluster) -> None:
        self.repair_count = 0
        self._run = context.run
        self._cluster = cluster
        self._details = RecordLog(context.disk, DETAILS_DIRECTORY)
        self._totals = RecordLog(context.disk, TOTALS_DIRECTORY)
        # By round number: served from memory until they are durable.
        self._unsaved: dict[int, _Records] = {}
        # The latest round that no replica could supply, or 0.
        self._last_lost_round = 0
        self._changes = ChangeNotifier()
        # Readers get one thread, so that they never delay the log's fsync.
        self._read_lock = asyncio.Lock()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_rounds())
            tasks.create_task(self._rebuild_lost_rounds())

    def add_round(self, final_round: FinalRound, unaudited_counts: dict[int, int]) -> None:
        """Store `final_round`, and advance `unaudited_counts` by it."""
        add_unaudited_counts(unaudited_counts, final_round)
        self._queue_round(RoundDetails(final_round, unaudited_counts))

    async def wait_until_saved(self, last_round: int) -> None:
        await self._changes.wait_until(
            lambda: all(round_number > last_round for round_number in self._unsaved), None
        )

    async def load_details(self, round_number: int) -> RoundDetails:
        record = await self._read_details(round_number)
        return _decode_details(record or (await self._repair_round(round_number)).details)

    async def load_summaries(self, round_numbers: Sequence[int]) -> list[RoundSummary]:
        unsaved = self._unsaved
        records = {number: unsaved[number].totals for number in round_numbers if number in unsaved}
        if saved_numbers := [number for number in round_numbers if number not in records]:
            async with self._read_lock:
                records |= await asyncio.to_thread(
                    lambda: {number: _read_record(self._totals, number) for number in saved_numbers}
                )
        return [
            _decode_summary(records[number] or (await self._repair_round(number)).totals)
            for number in round_numbers
        ]

    async def get_stored_round(self, request: RoundRead) -> StoredRoundReply:
        if record := await self._read_details(request.round_number):
            return StoredRoundReply(record)
        raise UnavailableError(f"no intact record of round {request.round_number}")

    async def _read_details(self, round_number: int) -> bytes:
        if records := self._unsaved.get(round_number):
            return records.details
        async with self._read_lock:
            return await asyncio.to_thread(_read_record, self._details, round_number)

    def _queue_round(self, details: RoundDetails) -> _Records:
        records = self._unsaved[details.final_round.commit.round_number] = _encode_records(details)
        self._changes.notify()
        return records

    async def _repair_round(self, round_number: int) -> _Records:
        cluster, request = self._cluster, RoundRead(round_number=round_number)
        # This replica comes first: its own details can replace damaged totals.
        for node_name in (cluster.node_name, *cluster.peer_names):
            with suppress(UnavailableError):
                reply = await cluster.call_replica(node_name, GET_STORED_ROUND, request)
                self.repair_count += 1
                logger.warning("repaired the record of round %d from %s", round_number, node_name)
                return self._queue_round(_decode_details(reply.record))
        self._last_lost_round = max(self._last_lost_round, round_number)
        self._changes.notify()
        raise UnavailableError(f"the record of round {round_number} is being rebuilt from the log")

    async def _save_rounds(self) -> None:
        while True:
            await self._changes.wait_until(lambda: self._unsaved, None)
            first_round = min(self._unsaved)
            numbers = takewhile(self._unsaved.__contains__, count(first_round))
            batch = [self._unsaved[number] for number in islice(numbers, MAX_WRITE_BATCH_ROUNDS)]
            try:
                await asyncio.to_thread(self._write_batch, first_round, batch)
            except StorageError as error:
                logger.warning("cannot store round %d: %s", first_round, error)
                await asyncio.sleep(RETRY_DELAY_MS / 1000)
                continue
            for round_number in range(first_round, first_round + len(batch)):
                del self._unsaved[round_number]
            self._changes.notify()

    def _write_batch(self, first_round: int, batch: Sequence[_Records]) -> None:
        _write_records(self._details, first_round, [records.details for records in batch])
        _write_records(self._totals, first_round, [records.totals for records in batch])

    async def _rebuild_lost_rounds(self) -> None:
        while True:
            await self._changes.wait_until(lambda: self._last_lost_round, None)
            logger.warning("rebuilding rounds up to %d from the log", self._last_lost_round)
            scratch = create_snapshot(self._run)
            while scratch.state.final_round < self._last_lost_round:
                for encoded_entry in await self._read_log(scratch.state.log_index + 1):
                    if final_round := apply_entry(scratch.state, encoded_entry).final_round:
                        self.add_round(final_round, scratch.unaudited_counts)
                await self.wait_until_saved(scratch.state.final_round - MAX_WRITE_BATCH_ROUNDS)
            self._last_lost_round = 0
            self.repair_count += 1

    async def _read_log(self, first_index: int) -> list[bytes]:
        await asyncio.sleep(0)  # Reading from the log's memory would never yield to requests.
        while True:
            with suppress(UnavailableError):
                if entries := await self._cluster.log.read_entries(
                    first_index, REBUILD_BATCH_BYTES
                ):
                    return entries
            await asyncio.sleep(RETRY_DELAY_MS / 1000)
