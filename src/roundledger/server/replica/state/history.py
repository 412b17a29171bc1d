"""Final rounds on disk, with the round number as the record index.

The records are derived from the log and equal on all replicas. A damaged or missing one is
copied from a peer or, if no peer has it, derived again.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from itertools import count, islice, takewhile

from roundledger.ledger.transition import apply_entry
from roundledger.protocol.api.reads import RoundSummary
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import CorruptMemoryError, DecodingError
from roundledger.protocol.history import FinalRound
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.fair_queues import FairSemaphore
from roundledger.server.node import NodeContext
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import (
    GET_STORED_ROUND,
    PEER_TIMEOUT_MS,
    StoredRoundReply,
    StoredRoundRequest,
)
from roundledger.server.replica.state.history_records import (
    DETAILS_DIRECTORY,
    INCOMPLETE_MARKER,
    TOTALS_DIRECTORY,
    HistoryDirectory,
    Records,
    RoundDetails,
    decode_summary,
    decode_totals,
    derive_records,
    encode_records,
    is_history_complete,
)
from roundledger.server.replica.state.record_positions import find_link, unpack_record
from roundledger.server.replica.state.snapshots import Snapshot, create_snapshot
from roundledger.server.replica.state.state_checks import StateChecker
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import StorageError

RETRY_DELAY_MS = 200
MAX_WRITE_BATCH_ROUNDS = 256
REBUILD_BATCH_BYTES = 256 * 1024
SCRUB_INTERVAL_MS = 2_000
SCRUB_BATCH_ROUNDS = 32
READ_BATCH_ROUNDS = 32

logger = logging.getLogger(__name__)


class HistoryStore:
    def __init__(self, context: NodeContext, cluster: Cluster, checker: StateChecker) -> None:
        self.repair_count = self.uncopied_round_count = 0
        self._run = context.run
        self._cluster = cluster
        self._checker = checker
        if not is_history_complete(context.disk):
            self.uncopied_round_count = checker.confirmed_final_round
        # The background copy has yet to reach the rounds up to this one.
        self._last_skipped_round = self.uncopied_round_count
        # Counted apart from the state, so that no wrong round number replaces a stored record.
        self._last_added_round: int = checker.confirmed_final_round
        self._details = HistoryDirectory(context.disk, DETAILS_DIRECTORY)
        self._totals = HistoryDirectory(context.disk, TOTALS_DIRECTORY)
        # By round number: served from memory until they are durable.
        self._unsaved: dict[int, Records] = {}
        # The latest round that no replica could supply, or 0.
        self._last_lost_round = 0
        self._changes = ChangeNotifier()
        # Readers get one thread, so that they never delay the log's fsync.
        self._read_lock = FairSemaphore()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_rounds())
            tasks.create_task(self._copy_skipped_rounds())
            tasks.create_task(self._rebuild_lost_rounds())
            tasks.create_task(self._scrub_rounds())

    def add_round(self, final_round: FinalRound, snapshot: Snapshot) -> None:
        self._last_added_round += 1
        self._derive_round(self._last_added_round, final_round, snapshot)

    async def wait_until_saved(self, last_round: int) -> None:
        await self._changes.wait_until(
            lambda: all(round_number > last_round for round_number in self._unsaved), None
        )

    async def load_details(self, round_number: int) -> RoundDetails:
        record = await self._read_details(round_number)
        record = record or unpack_record(
            (await self._repair_round(round_number)).details, round_number
        )
        return decode(record, RoundDetails)

    async def load_summaries(self, round_numbers: Sequence[int]) -> list[RoundSummary]:
        """Other readers take their turns between the batches."""
        summaries: list[RoundSummary] = []
        for start in range(0, len(round_numbers), READ_BATCH_ROUNDS):
            records = await self._load_batch(round_numbers[start : start + READ_BATCH_ROUNDS])
            summaries += map(decode_summary, records)
        return summaries

    async def load_totals(self, round_number: int) -> FinalRound:
        """Return the round without its contributions."""
        return decode_totals(*await self._load_batch([round_number]))

    async def _load_batch(self, round_numbers: Sequence[int]) -> list[bytes]:
        unsaved = self._unsaved
        records = {number: unsaved[number].totals for number in round_numbers if number in unsaved}
        if saved_numbers := [number for number in round_numbers if number not in records]:
            async with self._read_lock:
                records |= await asyncio.to_thread(
                    lambda: {number: self._totals.read_record(number) for number in saved_numbers}
                )
        return [
            unpack_record(records[number], number)
            or unpack_record((await self._repair_round(number)).totals, number)
            for number in round_numbers
        ]

    async def get_stored_round(self, request: StoredRoundRequest) -> StoredRoundReply:
        """Give out only a record that a majority has derived alike."""
        checker, round_number = self._checker, request.round_number
        if await checker.changes.wait_until(
            lambda: checker.confirmed_final_round >= round_number, PEER_TIMEOUT_MS
        ) and (record := await self._read_details(round_number)):
            nonce = self._cluster.log.find_rejoin_nonce(find_link(record).log_index)
            return StoredRoundReply(record, nonce)
        raise UnavailableError(f"no intact, confirmed record of round {round_number}")

    async def _read_details(self, round_number: int) -> bytes:
        if records := self._unsaved.get(round_number):
            return unpack_record(records.details, round_number)
        async with self._read_lock:
            record = await asyncio.to_thread(self._details.read_record, round_number)
        return unpack_record(record, round_number)

    def _derive_round(self, round_number: int, final_round: FinalRound, snapshot: Snapshot) -> None:
        if final_round.commit.round_number != round_number:
            raise CorruptMemoryError(
                f"final round {round_number} has round_number={final_round.commit.round_number}"
            )
        self._queue_rounds({round_number: derive_records(final_round, snapshot)})

    def _queue_rounds(self, records_by_round: dict[int, Records]) -> None:
        self._unsaved |= records_by_round
        self._changes.notify()

    async def _fetch_records(self, round_number: int, node_names: list[str]) -> Records:
        """Move the nodes that fail to the end of `node_names`. If all do, start a rebuild."""
        request = StoredRoundRequest(RoundNumber(round_number))
        for node_name in list(node_names):
            with suppress(RequestError, DecodingError):
                reply = await self._cluster.call_replica(node_name, GET_STORED_ROUND, request)
                details = decode(reply.data, RoundDetails)
                if self._is_own_round(details.final_round, round_number, reply.rejoin_nonce):
                    return encode_records(details)
            node_names.append(node_names.pop(0))
        self._last_lost_round = max(self._last_lost_round, round_number)
        self._changes.notify()
        raise UnavailableError(f"the record of round {round_number} is being rebuilt from the log")

    def _is_own_round(self, final_round: FinalRound, round_number: int, rejoin_nonce: int) -> bool:
        log, log_index = self._cluster.log, final_round.link.log_index
        return (
            final_round.commit.round_number == round_number
            and log_index <= log.last_index
            and log.find_rejoin_nonce(log_index) == rejoin_nonce
        )

    async def _repair_round(self, round_number: int) -> Records:
        # This replica comes first: its own details can replace damaged totals.
        node_names = [self._cluster.node_name, *self._cluster.peer_names]
        records = await self._fetch_records(round_number, node_names)
        if round_number > self._last_skipped_round:
            self.repair_count += 1
            logger.warning("repaired the record of round %d from %s", round_number, node_names[0])
            self._queue_rounds({round_number: records})
        return records

    async def _copy_skipped_rounds(self) -> None:
        """Copy the rounds before a peer's snapshot, the latest first."""
        if not self.uncopied_round_count:
            return
        peer_names = list(self._cluster.peer_names)
        missed_numbers: list[int] = []
        while numbers := range(1, self._last_skipped_round + 1)[-MAX_WRITE_BATCH_ROUNDS:]:
            missed_numbers += await self._copy_rounds(numbers, peer_names)
            self._last_skipped_round -= len(numbers)
        while missed_numbers:
            await self._changes.wait_until(lambda: not self._last_lost_round, PEER_TIMEOUT_MS)
            missed_numbers = await self._copy_rounds(missed_numbers, peer_names)
        with suppress(StorageError):
            await asyncio.to_thread(self._cluster.context.disk.delete_file, INCOMPLETE_MARKER)

    async def _copy_rounds(self, round_numbers: Sequence[int], peer_names: list[str]) -> list[int]:
        """Return the rounds that no replica has supplied."""
        # A rebuild from the log may have supplied a round that no peer has.
        peer_names += [name for name in self._cluster.peer_names if name not in peer_names]
        log, node_names, records = self._cluster.log, [*peer_names, self._cluster.node_name], {}
        for number in round_numbers:
            await self._cluster.role_changes.wait_until(
                lambda: log.is_available() or log.is_current_learner(), None
            )
            with suppress(UnavailableError):
                records[number] = await self._fetch_records(number, node_names)
        self._queue_rounds(records)
        await self.wait_until_saved(max(round_numbers))
        self.uncopied_round_count -= len(records)
        return [number for number in round_numbers if number not in records]

    async def _scrub_rounds(self) -> None:
        """Read the stored rounds over and over, so that a lost one is repaired unasked."""
        numbers = range(0)
        while True:
            await asyncio.sleep(SCRUB_INTERVAL_MS / 1000)
            if self.uncopied_round_count or not self._cluster.log.is_available():
                continue
            # A pass has a fixed end. Otherwise it would follow a growing history forever.
            numbers = numbers or range(1, self._last_added_round + 1)
            batch, numbers = numbers[:SCRUB_BATCH_ROUNDS], numbers[SCRUB_BATCH_ROUNDS:]
            saved_numbers = [number for number in batch if number not in self._unsaved]
            if not saved_numbers:
                continue
            async with self._read_lock:
                damaged_numbers = await asyncio.to_thread(self._list_damaged_rounds, saved_numbers)
            for number in damaged_numbers:
                with suppress(UnavailableError):
                    await self._repair_round(number)

    def _list_damaged_rounds(self, round_numbers: list[int]) -> list[int]:
        directories = self._details, self._totals
        return [
            number
            for number in round_numbers
            if not all(unpack_record(item.read_record(number), number) for item in directories)
        ]

    async def _save_rounds(self) -> None:
        problems = self._cluster.context.problems
        while True:
            await self._changes.wait_until(lambda: self._unsaved, None)
            first_round = min(self._unsaved)
            numbers = takewhile(self._unsaved.__contains__, count(first_round))
            batch = [self._unsaved[number] for number in islice(numbers, MAX_WRITE_BATCH_ROUNDS)]
            try:
                await asyncio.to_thread(self._write_batch, first_round, batch)
            except StorageError as error:
                logger.warning("cannot store round %d: %s", first_round, error)
                problems.report_problem(
                    "history_failing",
                    f"cannot store final round {first_round} in its history directory, so it "
                    "keeps new records in memory and writes no snapshot; its log has the cause",
                )
                await asyncio.sleep(RETRY_DELAY_MS / 1000)
                continue
            problems.clear_problem("history_failing")
            for round_number in range(first_round, first_round + len(batch)):
                del self._unsaved[round_number]
            self._changes.notify()

    def _write_batch(self, first_round: int, batch: Sequence[Records]) -> None:
        self._details.write_records(first_round, [records.details for records in batch])
        self._totals.write_records(first_round, [records.totals for records in batch])

    async def _rebuild_lost_rounds(self) -> None:
        while True:
            await self._changes.wait_until(lambda: self._last_lost_round, None)
            logger.warning("rebuilding rounds up to %d from the log", self._last_lost_round)
            scratch = create_snapshot(self._run)
            while scratch.state.final_round < self._last_lost_round:
                for encoded_entry in await self._read_log(scratch.state.log_index + 1):
                    if final_round := apply_entry(scratch.state, encoded_entry).final_round:
                        self._derive_round(scratch.state.final_round, final_round, scratch)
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
