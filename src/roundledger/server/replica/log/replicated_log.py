"""Runs the consensus state machine on a disk, a transport and the event loop's clock."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from random import Random
from typing import Any

from roundledger.concurrency import get_monotonic_ms
from roundledger.consensus.core import Consensus
from roundledger.consensus.log import LogDivergedError, StoredState
from roundledger.consensus.membership import DeclaredLoss
from roundledger.consensus.messages import (
    AppendReply,
    AppendRequest,
    Entry,
    Envelope,
    PeerMessage,
    VoteReply,
)
from roundledger.consensus.replica import Following
from roundledger.consensus.settings import LogSettings
from roundledger.protocol.api.common import Empty
from roundledger.protocol.errors import CorruptMemoryError, RoundledgerError
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import CheckedTransport, Service, Transport
from roundledger.server.ledger_identity.decisions import check_applied_index
from roundledger.server.ledger_identity.log_identity import LogIdentity
from roundledger.server.ledger_identity.markers import OriginMarker
from roundledger.server.replica.log import endpoints
from roundledger.server.replica.log.endpoints import MessageReply, MessageRequest
from roundledger.server.replica.log.pending_reads import PendingReads
from roundledger.server.replica.log.read_barrier import ReadIndexes
from roundledger.server.replica.log.reader import LogReader
from roundledger.server.replica.log.routes import MessageRouter
from roundledger.server.replica.log.store import LogStore, require_intact_entries
from roundledger.server.replica.log.view import LogView
from roundledger.storage.disk import Disk, StorageError

logger = logging.getLogger(__name__)


class ReplicatedLog(LogView):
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
        origin: OriginMarker = OriginMarker(),  # noqa: B008 (immutable)
    ) -> None:
        """`replica_count` is the number of the first voters. `applied_index` is the index of the
        owner's snapshot. `known_commit_index` is an index that an earlier process applied.

        `random` draws the nonce, so it must not repeat the values of an earlier start.
        """
        self.replica_index = replica_index
        self._replica_count = replica_count
        # The other replicas, with or without a vote.
        self._peer_indexes = [index for index in range(replica_count) if index != replica_index]
        self._transport = CheckedTransport(transport)
        self._random = random
        self._settings = settings
        is_only_copy = (replica_index, replica_count) == (0, 1)
        self._identity = LogIdentity(disk, origin, is_only_copy=is_only_copy)
        self.applied_index = applied_index
        self._snapshot_index = max(applied_index, known_commit_index)
        # An idle core answers for the properties until `run` has read the disk.
        self._core = Consensus(replica_index, replica_count, StoredState(), settings, random)
        self._reader = None
        self._tasks = asyncio.TaskGroup()
        self._write_lock = asyncio.Lock()
        self._has_requests = asyncio.Event()
        self._has_changes = asyncio.Event()
        self._has_flushed = asyncio.Event()
        self._changed = asyncio.Event()
        self._published_state: tuple[object, ...] = ()
        self._read_error = None
        self._pending_reads = PendingReads(settings.hanging_disk_timeout_ms)
        self._fatal_error: RoundledgerError | None = None
        self._read_indexes = ReadIndexes(
            lambda: self._core, self._transport, service, settings, self._request_flush
        )
        self.router = MessageRouter(
            replica_index,
            lambda: self.voter_indexes,
            self._transport,
            service,
            settings.peer_timeout_ms,
            self._handle_message,
        )
        service.bind(endpoints.COPY_ENTRIES, self._handle_copy_request)
        service.bind(endpoints.GET_OUTLINE, self._handle_outline_request)
        service.bind(endpoints.DESCRIBE_LOG, self._handle_description_request)

    def wait_for_change(self) -> Coroutine[Any, Any, object]:
        """Wait for a new term, leader, availability, commit index or applied index."""
        return self._changed.wait()

    async def wait_for_room(self, timeout_ms: int) -> None:
        """Return once few enough entries await the disk for `propose`, or after `timeout_ms`."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_ms / 1000):
                while self._core.log.is_backlogged:
                    await self._wait_for_flush()

    def propose(self, payloads: Sequence[bytes], expected_term: int) -> int:
        """Append `payloads` and return the index of the last, or raise `UnavailableError`.

        They took effect if `commit_index` reaches that index and its term is `expected_term`.
        """
        with self._stop_at_corruption():
            last_index = self._core.propose(payloads, expected_term)
        self._has_requests.set()
        self._has_changes.set()
        return last_index

    def hold_contradicted_log(self) -> int:
        """Append `HOLD_CONTRADICTED` as the leader. Return an index that covers that entry."""
        with self._stop_at_corruption():
            self._core.get_leadership(self.term).hold_contradicted_log(self._core.own)
            self._flush_core()
        return self.last_index

    def set_replicas(self, replica_indexes: Iterable[int], target_indexes: Sequence[int]) -> None:
        """Name all replicas, and the voters that the applied entries order.

        A leader acts on them only once it has applied all earlier terms, so repeat the call.
        """
        self._peer_indexes[:] = (i for i in replica_indexes if i != self.replica_index)
        if self.is_ready_leader():
            leadership = self._core.get_leadership(self.term)
            leadership.set_replicas(self._peer_indexes, target_indexes)

    def record_floor(self, change_count: int) -> None:
        self._core.record_floor(change_count)

    def expect_pauses(self, election_timeout_ms: int) -> None:
        """Raise the election timeout for a fleet that has outgrown the settings."""
        self._core.timer.load_timeout_ms = election_timeout_ms

    def declare_loss(self, loss: DeclaredLoss) -> None:
        self._get_reader()
        self._core.declare_loss(loss)

    def yield_leadership(self) -> None:
        self._core.yield_leadership()
        self._publish_changes()

    @asynccontextmanager
    async def pause_proposals(self, term: int, successor_index: int) -> AsyncIterator[None]:
        """Enter once the successor has stored the whole log of this leader of `term`."""
        leadership = self._core.get_leadership(term)
        leadership.refuses_proposals = True
        try:
            progress = leadership.progress
            while (item := progress.get(successor_index)) and item.durable_index < self.last_index:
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
            self.record_applied(first_index + len(payloads) - 1)

    def record_applied(self, log_index: int) -> None:
        """Call this before any `await` within a batch of `follow`."""
        self.applied_index, self._read_error = log_index, None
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
        store, provenance = await self._identity.open_log(self._snapshot_index)
        settings, identity = self._settings, self._identity

        def rewrite_state_file() -> None:
            """Appends can outlast the ability to replace a file, which every `REJOIN` needs."""
            store.needs_state_file = True
            core.log.request_write()
            self._has_changes.set()

        try:
            indexes = self.replica_index, self._replica_count
            core = Consensus(*indexes, store.initial_state, settings, self._random, provenance)
            self._core = core
            reader = LogReader(
                core,
                store,
                self._transport,
                settings,
                self._write_lock,
                self._snapshot_index,
                self._pending_reads,
                self._peer_indexes,
            )
            async with self._tasks:
                for coroutine in (
                    self._write_changes(store),
                    self._send_requests(),
                    self._read_indexes.run(),
                    self.router.run(),
                    reader.scrub_entries(),
                    identity.claim_directory(core, self._wait_for_flush, self._publish_changes),
                    identity.save_anchors(
                        core, settings.hanging_disk_timeout_ms, rewrite_state_file
                    ),
                ):
                    self._tasks.create_task(coroutine)
                self._reader = reader
                try:
                    await self._send_ticks()
                finally:
                    self._reader = None
        # Before Python 3.11.4, `except*` would wrap the raised error in a new group.
        except ExceptionGroup as errors:
            if errors.split(RoundledgerError)[1]:
                raise
            raise errors.exceptions[0] from None
        finally:
            store.close()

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

    async def _request_flush(self, is_done: Callable[[], bool]) -> None:
        self._has_requests.set()
        while not is_done():
            await self._wait_for_flush()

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
                check_applied_index(self._core.rejoin_index - 1, self._snapshot_index)
            self._pending_reads.advance_time(self._settings.heartbeat_interval_ms)
            if (
                self.is_leader
                and len(self.voter_indexes) > 1
                and self._pending_reads.describe_hang()
            ):
                self._core.yield_leadership()
            self._core.tick(get_monotonic_ms())
            self._flush_core()
            role = self._core.role
            if isinstance(role, Following) and self._core.timer.has_just_missed_heartbeat():
                self._tasks.create_task(self._probe_leader(role.latest_request))
            await asyncio.sleep(tick_seconds)
        raise self._fatal_error

    async def _probe_leader(self, latest_request: AppendRequest) -> None:
        index, timeout_ms = latest_request.sender.replica_index, self._settings.election_timeout_ms
        if self.router.is_connected(index) and await self.router.is_refusing(index, timeout_ms):
            self._core.suspect_leader(latest_request)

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
                await self._identity.anchor_write(write)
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
        self._contact_ms, leadership = None, (self.term, self.leader_index)
        is_current = self.is_available() or self.is_current_learner()
        state = (*leadership, is_current, self.commit_index, self.applied_index)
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
                raise UnavailableError(
                    "the logs have different histories, or the sender has former voters"
                )
        except LogDivergedError as error:
            self.stop_with_error(error)

    async def _send_envelope(self, envelope: Envelope) -> None:
        message = envelope.message
        try:
            if envelope.needs_stored_entries and isinstance(message, AppendRequest):
                message = await self._get_reader().add_stored_entries(message)
            result = await self.router.send_message(envelope.target_index, message)
            for reply in result.replies:
                self._receive_message(reply)
        except RequestError:
            if isinstance(message, AppendRequest):
                require_intact_entries(message.entries)
            self._core.report_lost(envelope)
        self._flush_core()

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

    async def _handle_outline_request(
        self, request: endpoints.OutlineRequest
    ) -> endpoints.OutlineReply:
        with self._stop_at_corruption():
            return await self._get_reader().handle_outline_request(request)

    async def _handle_description_request(self, _: Empty) -> endpoints.LogDescription:
        return self.build_description()
