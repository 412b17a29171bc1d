"""Reads log entries from memory or disk, and repairs damaged ones from other replicas."""

import asyncio
import logging
from collections import deque
from collections.abc import Sequence
from itertools import takewhile

from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.consensus.core import Consensus
from roundledger.consensus.leadership import Leadership
from roundledger.consensus.messages import AppendRequest, Entry, LogPosition
from roundledger.consensus.settings import LogSettings
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole, Transport
from roundledger.server.replica.log.endpoints import (
    COPY_ENTRIES,
    CopyReply,
    CopyRequest,
    OutlineReply,
    OutlineRequest,
)
from roundledger.server.replica.log.pending_reads import PendingReads
from roundledger.server.replica.log.store import LogStore, require_intact_entries
from roundledger.storage.disk import DamagedRecordError, StorageError

logger = logging.getLogger(__name__)


class LogReader:
    def __init__(
        self,
        core: Consensus,
        store: LogStore,
        transport: Transport,
        settings: LogSettings,
        write_lock: asyncio.Lock,
        known_commit_index: int,
        pending_reads: PendingReads,
        peer_indexes: Sequence[int],
    ) -> None:
        """`known_commit_index` is an index that was committed before this process started.

        The caller keeps `peer_indexes` current.
        """
        self._peer_indexes = peer_indexes
        self._core = core
        self._log = core.log
        self._store = store
        self._transport = transport
        self._settings = settings
        self._write_lock = write_lock
        self._pending_reads = pending_reads
        self._known_commit_index = max(
            known_commit_index, store.skipped_index, core.log.get_anchored_index()
        )
        # The skipped entries that are not known to be on this replica's disk.
        self.uncopied_entry_count = store.skipped_index

    async def read_entries(
        self, first_index: int, last_index: int, max_bytes: int
    ) -> Sequence[Entry]:
        """Return one or more entries from `first_index`, or raise `UnavailableError`."""
        first = self._log.get_position(first_index)
        try:
            return await self._read_own_copy(first_index, last_index, max_bytes)
        except StorageError as error:
            entries = await self._fetch_copy(first)
            if not entries:
                raise UnavailableError(f"{error}, and no reachable replica has a copy") from error
        await self._store_copy(entries)
        end = 0
        while end < min(len(entries), last_index + 1 - first_index) and max_bytes > 0:
            max_bytes -= entries[end].get_size()
            end += 1
        return entries[:end]

    async def handle_copy_request(self, request: CopyRequest) -> CopyReply:
        if not self._log.contains(request.first):
            return CopyReply(())
        nonce = self._log.outline.find_rejoin_nonce(request.first.log_index)
        if request.rejoin_nonce not in (None, nonce):
            raise UnavailableError(f"entry {request.first.log_index} is of another history")
        try:
            entries = await self._read_own_copy(
                request.first.log_index, self._log.last_index, self._settings.max_batch_bytes
            )
        except StorageError as error:
            raise UnavailableError(str(error)) from error
        return CopyReply(tuple(entries))

    async def handle_outline_request(self, request: OutlineRequest) -> OutlineReply:
        last_index = request.last_index
        known_index = min(self._known_commit_index, self._log.durable_index)
        if last_index > (commit_index := max(self._log.commit_index, known_index)):
            raise UnavailableError(f"{commit_index=} is behind {last_index}")
        [entry] = await self.read_entries(last_index, last_index, 1)
        return OutlineReply(self._log.outline.get_prefix(last_index), entry)

    async def add_stored_entries(self, request: AppendRequest) -> AppendRequest:
        """Complete a leader's request whose entries have left memory."""
        core, first_index = self._core, request.previous.log_index + 1
        core.get_leadership(request.term)
        try:
            with self._pending_reads.track_read(first_index):
                entries = await self.read_entries(
                    first_index, self._log.last_index, self._settings.max_batch_bytes
                )
        except UnavailableError:
            if first_index > self._log.commit_index and isinstance(core.role, Leadership):
                core.yield_leadership()  # Nothing can commit behind an unreadable entry.
            raise
        # Only while the term's leadership lasts are these still the entries after `previous`.
        core.get_leadership(request.term)
        return replace(request, entries=tuple(entries))

    async def scrub_entries(self) -> None:
        """Read the stored log over and over, so that damage is repaired while copies exist."""
        missed_indexes = await self._copy_skipped_entries()
        next_index, last_index = 1, 0
        while True:
            await asyncio.sleep(self._settings.scrub_interval_ms / 1000)
            await self._retry_skipped_entries(missed_indexes)
            if next_index > last_index:
                # A pass has a fixed end. Otherwise it would follow a growing log forever.
                next_index, last_index = 1, min(self._log.commit_index, self._log.durable_index)
            next_index += await self._scrub_batch(next_index, last_index) or 1

    async def _copy_skipped_entries(self) -> deque[int]:
        """Make one pass, and return the indexes of the entries that no peer has supplied."""
        next_index, last_index, missed_indexes = 1, self._store.skipped_index, deque[int]()
        while next_index <= last_index:
            if not self._has_caught_up():
                await asyncio.sleep(self._settings.retry_interval_ms / 1000)
            elif entry_count := await self._count_stored_entries(next_index, last_index):
                self._record_copies(entry_count)
                next_index += entry_count
            elif entry_count is None or not await self._repair_entries(next_index, last_index):
                missed_indexes.append(next_index)
                next_index += 1
                await asyncio.sleep(self._settings.scrub_interval_ms / 1000)
        return missed_indexes

    def _has_caught_up(self) -> bool:
        """Until then a quorum may wait for this replica, so old entries must not share its link."""
        own = self._core.own
        if own.replica_index in self._log.membership.latest:
            return own.is_active
        return self._core.has_quorum_contact(get_monotonic_ms())

    async def _retry_skipped_entries(self, missed_indexes: deque[int]) -> None:
        while missed_indexes and await self._scrub_batch(missed_indexes[0], missed_indexes[0]):
            missed_indexes.popleft()
            self._record_copies(1)
        missed_indexes.rotate(-1)

    def _record_copies(self, entry_count: int) -> None:
        self.uncopied_entry_count -= entry_count
        if not self.uncopied_entry_count:
            self._store.skipped_index = 0

    async def _scrub_batch(self, first_index: int, last_index: int) -> int:
        """Repair entries from `first_index` up to an intact batch. Return the count of both."""
        next_index = first_index
        while next_index <= last_index:
            if entry_count := await self._count_stored_entries(next_index, last_index):
                return next_index + entry_count - first_index
            if entry_count is None:
                break
            if not (entry_count := await self._repair_entries(next_index, last_index)):
                break
            next_index += entry_count
        return next_index - first_index

    async def _count_stored_entries(self, first_index: int, last_index: int) -> int | None:
        """Return 0 if the first is damaged, and None if a failure leaves that unknown."""
        try:
            max_bytes = self._settings.max_batch_bytes
            return len(await self._read_disk(first_index, last_index, max_bytes))
        except DamagedRecordError:
            return 0
        except StorageError as error:
            logger.warning("cannot read log entry %d: %s", first_index, error)
            return None

    async def _repair_entries(self, first_index: int, last_index: int) -> int:
        log = self._log
        entries: Sequence[Entry]
        if first_index >= log.first_tail_index:
            entries = log.get_entries(first_index, last_index, self._settings.max_batch_bytes)
        else:
            entries = await self._fetch_copy(log.get_position(first_index))
        if not entries:
            logger.error("no reachable replica has an intact copy of log entry %d", first_index)
        return await self._store_copy(entries)

    async def _read_own_copy(
        self, first_index: int, last_index: int, max_bytes: int
    ) -> Sequence[Entry]:
        if first_index >= self._log.first_tail_index:
            entries = self._log.get_entries(first_index, last_index, max_bytes)
            require_intact_entries(entries)
            return entries
        return await self._read_disk(
            first_index, min(last_index, self._log.durable_index), max_bytes
        )

    async def _read_disk(
        self, first_index: int, last_index: int, max_bytes: int
    ) -> Sequence[Entry]:
        with self._pending_reads.track_read(first_index):
            stored = await asyncio.to_thread(
                self._store.read_entries, first_index, last_index, max_bytes
            )
        entries = self._select_matching(stored, first_index)
        if not entries:
            raise DamagedRecordError(f"stored entry {first_index} belongs to another log")
        return entries

    def _select_matching(self, entries: Sequence[Entry], first_index: int) -> Sequence[Entry]:
        """Return the prefix of `entries` that is in the log now."""
        log = self._log
        for offset, entry in enumerate(entries):
            is_in_log = entry.log_index == first_index + offset <= log.last_index
            if not is_in_log or not log.outline.describes(entry):
                return entries[:offset]
        return entries

    async def _fetch_copy(self, first: LogPosition) -> Sequence[Entry]:
        core, log = self._core, self._log
        membership = log.build_membership(first.log_index - 1)
        possible_holders, peer_indexes = set(membership.cold_quorum), self._peer_indexes
        if membership.change_count != log.membership.change_count:
            possible_holders.update(
                log.membership.latest
            )  # The later voters may have committed it.
        possible_holders.discard(core.own.replica_index)
        for replica_index in sorted(peer_indexes, key=lambda index: index != core.leader_index):
            try:
                reply = await self._transport.call(
                    NodeRole.REPLICA.format_name(replica_index),
                    COPY_ENTRIES,
                    CopyRequest(first, log.outline.find_rejoin_nonce(first.log_index)),
                    timeout_ms=self._settings.peer_timeout_ms,
                )
            except RequestError:
                continue
            if not all(entry.is_intact() for entry in reply.entries):
                continue
            if reply.entries:
                return self._select_matching(reply.entries, first.log_index)
            possible_holders.discard(replica_index)
        is_committed = first.log_index <= max(log.commit_index, self._known_commit_index)
        if peer_indexes and not possible_holders and not is_committed and log.contains(first):
            # No quorum has it. Keeping it would block every election that needs this replica.
            logger.warning("discarding damaged, uncommitted log entry %d", first.log_index)
            core.discard_entries(first.log_index)
        return ()

    async def _store_copy(self, entries: Sequence[Entry]) -> int:
        """Return how many of `entries` replaced their stored records."""

        def is_stored(entry: Entry) -> bool:
            position = LogPosition(entry.term, entry.log_index)
            return entry.log_index <= self._log.durable_index and self._log.contains(position)

        async with self._write_lock:
            if replacements := list(takewhile(is_stored, entries)):
                first_index = replacements[0].log_index
                try:
                    await asyncio.to_thread(self._store.repair_entries, replacements)
                    if first_index > self._store.skipped_index:
                        logger.warning("repaired damaged log entry %d", first_index)
                    return len(replacements)
                except StorageError as error:
                    logger.warning("cannot repair log entry %d: %s", first_index, error)
        return 0
