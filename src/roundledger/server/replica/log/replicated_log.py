"""Runs the consensus state machine on a disk, a transport and the event loop's clock."""

import asyncio
import logging
from collections.abc import AsyncIterator, Coroutine, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from random import Random
from typing import Any

from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.consensus.core import Consensus
from roundledger.consensus.guarded import guard_attributes
from roundledger.consensus.leadership import Leadership
from roundledger.consensus.log import LogDivergedError, StoredState
from roundledger.consensus.membership import UNUSED_NONCE
from roundledger.consensus.messages import (
    AppendReply,
    AppendRequest,
    Entry,
    Envelope,
    LogPosition,
    PeerMessage,
    VoteReply,
)
from roundledger.consensus.settings import LogSettings
from roundledger.consensus.status import (
    LogStatus,
    explain_commit_delay,
    explain_conflict,
    explain_lost_logs,
    explain_stall,
)
from roundledger.protocol.api.common import Empty
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError, RoundledgerError
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import CheckedTransport, NodeRole, Service, Transport
from roundledger.server.replica.log import endpoints
from roundledger.server.replica.log.anchor import (
    ANCHOR_FILE_NAME,
    build_missing_entry_error,
    read_anchor,
    save_anchors,
    write_anchor,
)
from roundledger.server.replica.log.endpoints import MessageReply, MessageRequest, ReadIndexReply
from roundledger.server.replica.log.loss_marker import clear_loss, record_loss
from roundledger.server.replica.log.opening import open_log_store
from roundledger.server.replica.log.pending_reads import PendingReads
from roundledger.server.replica.log.read_barrier import ReadIndexBatcher
from roundledger.server.replica.log.reader import LogReader
from roundledger.server.replica.log.retries import retry_write
from roundledger.server.replica.log.routes import MessageRouter
from roundledger.server.replica.log.store import LogStore, require_intact_entries
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.segment import MissingRecordsError

CONNECTION_CHECK_INTERVAL_MS = 500
# Longer than the probes need to notice that a connection works again.
MAX_DISCONNECTED_MS = 3_000

logger = logging.getLogger(__name__)


@guard_attributes("applied_index", "_snapshot_index", "_has_loss_marker")
class ReplicatedLog:
    """One replica of a log of byte strings. Run `run` and iterate `follow` side by side."""

    def __init__(
        self,
        replica_index: int,
        replica_count: int,
        disk: Disk,
        transport: Transport,
        service: Service,
        random: Random,
        settings: LogSettings,
        applied_index: int = 0,
        known_commit_index: int = 0,
        known_origin: int = UNUSED_NONCE,
        is_origin_tracked: bool = True,
    ) -> None:
        """`applied_index` is the index of the owner's snapshot. `known_commit_index` is an index
        that an earlier process applied, if that is later. `known_origin` is as in `Consensus`.
        Unless `is_origin_tracked`, an earlier process may have held a log without recording that.

        `random` draws the nonce, so it must not repeat the values of an earlier start.
        """
        self._replica_index = replica_index
        self._replica_count = replica_count
        self._disk = disk
        self._transport = CheckedTransport(transport)
        self._random = random
        self._settings = settings
        self._known_origin = known_origin
        self._may_have_held_log = bool(known_origin) or not is_origin_tracked
        self._has_loss_marker = False
        self.applied_index = applied_index
        self._snapshot_index = max(applied_index, known_commit_index)
        # An idle core answers for the properties until `run` has read the disk.
        self._core = Consensus(replica_index, replica_count, StoredState(), settings, random)
        self._reader: LogReader | None = None
        self._tasks = asyncio.TaskGroup()
        self._write_lock = asyncio.Lock()
        self._has_requests = asyncio.Event()
        self._has_changes = asyncio.Event()
        self._has_flushed = asyncio.Event()
        self._changed = asyncio.Event()
        self._published_state: tuple[object, ...] = ()
        self._read_error: str | None = None
        self._pending_reads = PendingReads(settings.hanging_disk_timeout_ms)
        self._fatal_error: RoundledgerError | None = None
        self._read_indexes = ReadIndexBatcher(self._fetch_read_index, settings.retry_interval_ms)
        self._router = MessageRouter(
            replica_index,
            replica_count,
            self._transport,
            service,
            settings.peer_timeout_ms,
            self._handle_message,
        )
        service.bind(endpoints.GET_READ_INDEX, self._handle_read_index)
        service.bind(endpoints.COPY_ENTRIES, self._handle_copy_request)
        service.bind(endpoints.GET_OUTLINE, self._handle_outline_request)
        service.bind(endpoints.DESCRIBE_LOG, self._handle_description_request)

    @property
    def term(self) -> int:
        return self._core.term

    @property
    def leader_index(self) -> int | None:
        return self._core.leader_index

    @property
    def is_leader(self) -> bool:
        return isinstance(self._core.role, Leadership)

    @property
    def commit_index(self) -> int:
        return self._core.log.commit_index

    @property
    def last_index(self) -> int:
        return self._core.log.last_index

    @property
    def uncopied_entry_count(self) -> int:
        return self._reader.uncopied_entry_count if self._reader else 0

    @property
    def has_rejoined(self) -> bool:
        """Whether this process has stored and applied the log up to its own `REJOIN` entry."""
        core = self._core
        is_active = core.own.is_active and not self._has_loss_marker
        return is_active and self.applied_index >= core.rejoin_index > self._snapshot_index

    @property
    def has_begun_ledger(self) -> bool:
        return self._core.has_begun_ledger

    @property
    def origin(self) -> int:
        return self._core.log.outline.origin

    @property
    def nonce(self) -> int:
        return self._core.own.nonce

    def list_member_nonces(self) -> list[int]:
        """A leader omits the processes that have not shown in its term that they are active."""
        core = self._core
        if isinstance(core.role, Leadership):
            return core.role.list_active_nonces(core.own)
        return list(core.log.membership.member_nonces.values())

    def describe_conflict(self) -> str | None:
        indexes = self._core.list_conflicting_indexes(get_monotonic_ms())
        return explain_conflict(indexes) if indexes else None

    def build_description(self) -> endpoints.LogDescription:
        indexes = self._core.list_conflicting_indexes(get_monotonic_ms())
        return endpoints.LogDescription(self._core.log.outline, self.last_index, tuple(indexes))

    def describe_commit_delay(self) -> str:
        return explain_commit_delay(self._core.get_health(get_monotonic_ms()), self.commit_index)

    def describe_lost_logs(self) -> str | None:
        """Return the cause if replicas without their logs keep a leader from being elected."""
        indexes = self._core.list_lost_indexes()
        return explain_lost_logs(indexes) if indexes and self.leader_index is None else None

    def list_unsuspended_indexes(self) -> list[int]:
        return self._core.log.membership.cold_quorum

    def has_broken_connection(self) -> bool:
        return not all(map(self._router.is_connected, self.list_unsuspended_indexes()))

    async def count_connections(self, timeout_ms: int) -> int:
        return await self._router.count_connections(timeout_ms)

    def find_rejoin_nonce(self, log_index: int) -> int:
        return self._core.log.outline.find_rejoin_nonce(log_index)

    def get_term(self, log_index: int) -> int:
        return self._core.log.outline.get_term(log_index)

    def is_available(self) -> bool:
        """Return whether this replica has rejoined, caught up and lately heard from a quorum.

        It reads the clock, so it is also right in the first callback after a process pause.
        """
        return (
            self._reader is not None
            and self.has_rejoined
            and self._describe_read_failure() is None
            and self._core.has_quorum_contact(get_monotonic_ms())
        )

    def is_ready_leader(self) -> bool:
        """Return whether this replica leads, is available and has applied all earlier terms."""
        role = self._core.role
        is_current = isinstance(role, Leadership) and self.applied_index >= role.first_index
        return is_current and self.is_available()

    def get_status(self) -> LogStatus:
        replicas = self._core.get_health(get_monotonic_ms())
        is_available = self.is_available()
        waiting_for, stall_reason = explain_stall(replicas, self.leader_index)
        if not is_available:
            stall_reason = self.describe_conflict() or self.describe_lost_logs() or stall_reason
        return LogStatus(
            self._replica_index,
            self.term,
            self.leader_index,
            self.commit_index,
            self.last_index,
            is_available,
            () if is_available else waiting_for,
            None if is_available else self._describe_read_failure() or stall_reason,
            replicas,
        )

    def wait_for_change(self) -> Coroutine[Any, Any, object]:
        """Wait for a new term, leader, availability, commit index or applied index."""
        return self._changed.wait()

    def propose(self, payloads: Sequence[bytes], expected_term: int) -> int:
        """Append `payloads` and return the index of the last, or raise `UnavailableError`.

        They took effect if `commit_index` reaches that index and its term is `expected_term`.
        """
        with self._stop_at_corruption():
            last_index = self._core.propose(payloads, expected_term)
        self._has_requests.set()
        self._has_changes.set()
        return last_index

    def yield_leadership(self) -> None:
        self._core.yield_leadership()
        self._publish_changes()

    @asynccontextmanager
    async def pause_proposals(self, term: int, successor_index: int) -> AsyncIterator[None]:
        """Enter once the successor has stored the whole log of this leader of `term`."""
        leadership = self._core.get_leadership(term)
        leadership.refuses_proposals = True
        try:
            while leadership.progress[successor_index].durable_index < self.last_index:
                await self._wait_for_flush()
            yield
        finally:
            leadership.refuses_proposals = False

    def take_over(self, term: int) -> None:
        with self._stop_at_corruption():
            self._core.take_over(term)
            self._flush_core()

    def stop_with_error(self, error: RoundledgerError) -> None:
        """Stop serving and replicating at once. `run` raises `error` at its next tick."""
        self._fatal_error, self._reader, self._read_error = error, None, str(error)
        with suppress(CorruptMemoryError):
            self.yield_leadership()

    async def follow(self) -> AsyncIterator[list[tuple[int, bytes]]]:
        """Yield batches of committed (log index, payload) after `applied_index`, without end.

        Consensus's own entries are empty. A batch counts as applied when the next is requested.
        """
        while True:
            while self.commit_index <= self.applied_index:
                await self.wait_for_change()
            first_index = self.applied_index + 1
            try:
                # It can also wait for a write, which repairs the entry.
                with self._pending_reads.track_read(first_index):
                    payloads = await self.read_entries(first_index, self._settings.max_batch_bytes)
            except UnavailableError as error:
                self._read_error = str(error)
                await asyncio.sleep(self._settings.retry_interval_ms / 1000)
                continue
            yield list(enumerate(payloads, first_index))
            self.applied_index, self._read_error = first_index + len(payloads) - 1, None
            self._publish_changes()

    async def read_entries(self, first_index: int, max_bytes: int) -> list[bytes]:
        """Return committed payloads from `first_index`, until they reach `max_bytes`."""
        if not 1 <= first_index <= self.commit_index:
            return []
        return await self._read_payloads(first_index, self.commit_index, max_bytes)

    async def read_logged_entries(self, first_index: int, max_bytes: int) -> list[bytes]:
        """Like `read_entries`, but return one or more payloads that need not be committed."""
        if first_index > self.last_index:
            raise UnavailableError(f"last_index={self.last_index} is behind {first_index}")
        return await self._read_payloads(first_index, self.last_index, max_bytes)

    async def _read_payloads(
        self, first_index: int, last_index: int, max_bytes: int
    ) -> list[bytes]:
        reader = self._get_reader()
        with self._stop_at_corruption():
            entries = await reader.read_entries(first_index, last_index, max(max_bytes, 1))
        return [entry.payload for entry in entries]

    async def wait_for_read_barrier(self, timeout_ms: int) -> int:
        """Return an applied index that covers every entry committed before this call."""
        try:
            async with asyncio.timeout(timeout_ms / 1000):
                read_index = await self._read_indexes.get_read_index()
                while self.applied_index < read_index:
                    await self.wait_for_change()
                return read_index
        except TimeoutError:
            reason = self.get_status().stall_reason or "the leader did not answer"
            raise UnavailableError(f"no read barrier within {timeout_ms} ms: {reason}") from None

    async def run(self) -> None:
        """Replicate until cancelled, or raise `LogDivergedError` or `CorruptMemoryError`."""
        is_only_copy = self._replica_count == 1
        anchor = await asyncio.to_thread(read_anchor, self._disk)
        try:
            store = await open_log_store(
                self._disk,
                is_only_copy=is_only_copy,
                synced_index=anchor.log_index if is_only_copy else 0,
            )
        except MissingRecordsError as error:
            raise build_missing_entry_error(anchor) from error
        try:
            # The first read may have failed in an outage, whose end `open_log_store` has awaited.
            if not anchor.log_index and store.initial_state.last_index:
                anchor = await asyncio.to_thread(read_anchor, self._disk)
            if is_only_copy:
                self._require_snapshot_entries(store.initial_state.last_index)
            self._require_known_origin(store.initial_state.outline.origin)
            self._has_loss_marker = await record_loss(self._disk, store, self._may_have_held_log)
            self._core = Consensus(
                self._replica_index,
                self._replica_count,
                store.initial_state,
                self._settings,
                self._random,
                anchor,
                self._known_origin,
                is_new=self._has_loss_marker,
                may_have_held_log=self._may_have_held_log,
            )
            if is_only_copy and not self._core.log.contains(anchor):
                raise build_missing_entry_error(anchor)
            reader = LogReader(
                self._core,
                store,
                self._transport,
                self._settings,
                self._write_lock,
                self._snapshot_index,
                self._pending_reads,
            )
            async with self._tasks:
                self._tasks.create_task(self._write_changes(store))
                self._tasks.create_task(self._send_requests())
                self._tasks.create_task(self._read_indexes.run())
                self._tasks.create_task(self._router.run())
                self._tasks.create_task(self._yield_while_disconnected())
                self._tasks.create_task(self._clear_loss_marker())
                self._tasks.create_task(reader.scrub_entries())
                if not is_only_copy:
                    self._tasks.create_task(self._save_anchors(store))
                self._reader = reader
                try:
                    await self._send_ticks()
                finally:
                    self._reader = None
        except* RoundledgerError as errors:
            raise errors.exceptions[0] from None
        finally:
            store.close()

    async def _save_anchors(self, store: LogStore) -> None:
        def rewrite_state_file() -> None:
            """Appends can outlast the ability to replace a file, which every `REJOIN` needs."""
            store.needs_state_file = True
            self._core.log.request_write()
            self._has_changes.set()

        find_anchor, timeout_ms = (
            self._core.log.find_next_anchor,
            self._settings.hanging_disk_timeout_ms,
        )
        await save_anchors(self._disk, find_anchor, timeout_ms, rewrite_state_file)

    async def _yield_while_disconnected(self) -> None:
        """Reports, forwarded requests and state checks need direct calls in both directions."""
        disconnected_ms = 0
        while True:
            await asyncio.sleep(CONNECTION_CHECK_INTERVAL_MS / 1000)
            membership = self._core.log.membership
            connected_count = sum(map(self._router.is_connected, membership.cold_quorum))
            if not self.is_leader or connected_count >= membership.majority:
                disconnected_ms = 0
            elif (
                disconnected_ms := disconnected_ms + CONNECTION_CHECK_INTERVAL_MS
            ) >= MAX_DISCONNECTED_MS:
                logger.warning("yielding: no majority has direct connections with this leader")
                self.yield_leadership()

    async def _clear_loss_marker(self) -> None:
        if self._has_loss_marker:
            while not self._core.own.is_active:
                await self._wait_for_flush()
            await clear_loss(self._disk)
            self._has_loss_marker = False
            self._publish_changes()

    def _require_known_origin(self, origin: int) -> None:
        if origin and self._known_origin not in (UNUSED_NONCE, origin):
            raise ConfigurationError(
                f"the data directory holds a log of origin {origin:014x}, but this replica has "
                f"held one of origin {self._known_origin:014x}: start it on that data directory, "
                "or delete origin.* in its node directory to use this one"
            )

    def _require_snapshot_entries(self, last_index: int) -> None:
        if last_index < self._snapshot_index:
            raise LogDivergedError(
                f"the log ends at index {last_index}, but index {self._snapshot_index} was "
                "applied before: restore the replicas' log directories"
            )

    @contextmanager
    def _stop_at_corruption(self) -> Iterator[None]:
        try:
            yield
        except CorruptMemoryError as error:
            self.stop_with_error(error)
            raise UnavailableError(str(error)) from error

    async def _wait_for_flush(self) -> None:
        self._has_flushed.clear()
        await self._has_flushed.wait()

    def _get_reader(self) -> LogReader:
        if self._reader is None:
            raise UnavailableError("the replicated log is not running")
        return self._reader

    async def _send_ticks(self) -> None:
        tick_seconds = self._settings.heartbeat_interval_ms / 1000
        self._flush_core()
        # Replicas that start together must not time out on the same tick.
        await asyncio.sleep(tick_seconds * self._random.random())
        while self._fatal_error is None:
            if self._core.own.is_active:
                self._require_snapshot_entries(self._core.rejoin_index - 1)
            self._pending_reads.advance_time(self._settings.heartbeat_interval_ms)
            if self.is_leader and self._replica_count > 1 and self._pending_reads.describe_hang():
                self._core.yield_leadership()
            self._core.tick(get_monotonic_ms())
            self._flush_core()
            await asyncio.sleep(tick_seconds)
        raise self._fatal_error

    def _describe_read_failure(self) -> str | None:
        """Heartbeats need no disk, so they do not show that a state or a follower stands still."""
        return self._read_error or self._pending_reads.describe_hang()

    async def _send_requests(self) -> None:
        """Send the proposals and read barriers of one pass of the event loop together."""
        while True:
            await self._has_requests.wait()
            self._has_requests.clear()
            self._flush_core()

    async def _write_changes(self, store: LogStore) -> None:
        while True:
            await self._has_changes.wait()
            try:
                async with self._write_lock:
                    self._has_changes.clear()
                    if not (write := self._core.begin_write()):
                        continue
                    await asyncio.to_thread(store.write, write)
                if self._replica_count == 1 and write.entries:
                    # Not as a failed write, whose retry would first truncate the anchored entries.
                    last = LogPosition(write.entries[-1].term, write.state.last_index)
                    await retry_write(ANCHOR_FILE_NAME, partial(write_anchor, self._disk, last))
                self._core.end_write(True, get_monotonic_ms())
                self._flush_core()
            except StorageError as error:
                if not self._core.own.is_disk_failing:
                    logger.error("cannot write the replicated log: %s", error)
                self._core.end_write(False, get_monotonic_ms())
                self._flush_core()
                await asyncio.sleep(self._settings.retry_interval_ms / 1000)

    def _flush_core(self, caller_index: int | None = None) -> list[VoteReply | AppendReply]:
        """Act on the core's output. The replies for `caller_index` are returned, not sent."""
        replies = []
        for envelope in self._core.take_envelopes(get_monotonic_ms()):
            message = envelope.message
            if envelope.target_index == caller_index and isinstance(
                message, VoteReply | AppendReply
            ):
                replies.append(message)
            elif self._reader:
                self._tasks.create_task(self._send_envelope(envelope))
        if not self._core.log.is_durable:
            self._has_changes.set()
        self._has_flushed.set()
        self._publish_changes()
        return replies

    def _publish_changes(self) -> None:
        leadership = (self.term, self.leader_index)
        state = (*leadership, self.is_available(), self.commit_index, self.applied_index)
        if state != self._published_state:
            if self.leader_index is not None and leadership != self._published_state[:2]:
                logger.info("the leader of term %d is replica %d", *leadership)
            self._published_state = state
            self._changed.set()
            self._changed = asyncio.Event()

    def _receive_message(self, message: PeerMessage) -> None:
        """Raise `UnavailableError` for a message of another history, which thus counts as lost."""
        self._get_reader()  # A fatal error may have interrupted a step of the core.
        try:
            if not self._core.receive(message, get_monotonic_ms()):
                self._publish_changes()
                raise UnavailableError("the logs of the two replicas have different histories")
        except LogDivergedError as error:
            self.stop_with_error(error)

    async def _send_envelope(self, envelope: Envelope) -> None:
        message = envelope.message
        try:
            if envelope.needs_stored_entries and isinstance(message, AppendRequest):
                message = await self._add_stored_entries(message)
            result = await self._router.send_message(envelope.target_index, message)
            for reply in result.replies:
                self._receive_message(reply)
        except RequestError:
            if isinstance(message, AppendRequest):
                require_intact_entries(message.entries)
            self._core.report_lost(envelope)
        self._flush_core()

    async def _add_stored_entries(self, request: AppendRequest) -> AppendRequest:
        first_index = request.previous.log_index + 1
        self._core.get_leadership(request.term)
        try:
            with self._pending_reads.track_read(first_index):
                entries = await self._get_reader().read_entries(
                    first_index, self.last_index, self._settings.max_batch_bytes
                )
        except UnavailableError:
            if first_index > self.commit_index and self.is_leader:
                self._core.yield_leadership()  # Nothing can commit behind an unreadable entry.
            raise
        # Only while the term's leadership lasts are these still the entries after `previous`.
        self._core.get_leadership(request.term)
        return replace(request, entries=tuple(entries))

    async def _fetch_read_index(self) -> int:
        if self.leader_index is None or self.is_leader:
            reply = await self._handle_read_index(Empty())
        else:
            reply = await self._transport.call(
                NodeRole.REPLICA.format_name(self.leader_index),
                endpoints.GET_READ_INDEX,
                Empty(),
                timeout_ms=self._core.timer.contact_timeout_ms,
            )
        return reply.commit_index

    async def _handle_read_index(self, _: Empty) -> ReadIndexReply:
        term = self.term
        leadership = self._core.get_leadership(term)
        # Until the term's first entry commits, earlier commits may be unknown to this leader.
        read_index = max(self.commit_index, leadership.first_index)
        sequence = leadership.request_heartbeat()
        self._has_requests.set()
        while not self._core.get_leadership(term).is_confirmed(self._core.own, sequence):
            await self._wait_for_flush()
        return ReadIndexReply(read_index)

    async def _handle_message(self, request: MessageRequest) -> MessageReply:
        message = request.message
        if isinstance(message, AppendRequest) and not all(map(Entry.is_intact, message.entries)):
            raise UnavailableError("an entry of the request fails its checksum")
        with self._stop_at_corruption():
            self._receive_message(message)
            return MessageReply(self._flush_core(message.sender.replica_index))

    async def _handle_copy_request(self, request: endpoints.CopyRequest) -> endpoints.CopyReply:
        with self._stop_at_corruption():
            return await self._get_reader().handle_copy_request(request)

    async def _handle_description_request(self, _: Empty) -> endpoints.LogDescription:
        return self.build_description()

    async def _handle_outline_request(
        self, request: endpoints.OutlineRequest
    ) -> endpoints.OutlineReply:
        last_index = request.last_index
        if last_index > self.commit_index:
            raise UnavailableError(f"commit_index={self.commit_index} is behind {last_index}")
        with self._stop_at_corruption():
            [entry] = await self._get_reader().read_entries(last_index, last_index, 1)
        return endpoints.OutlineReply(self._core.log.outline.get_prefix(last_index), entry)
