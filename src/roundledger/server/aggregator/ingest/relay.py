"""Writes an update to every member of its group, and waits for a majority only."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import chain, repeat
from typing import NamedTuple, NoReturn

from roundledger.concurrency import TaskScope
from roundledger.ledger.audits.pardons import precedes_pardon
from roundledger.ledger.state import LedgerState
from roundledger.protocol.checksums import verify_checksum
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.server.aggregator.endpoints import (
    RELAY_UPDATES,
    RelayRequest,
)
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.records import StoredObject
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS

# The limits of the queues to one member, over all stripes. Repair fetches what they drop.
MAX_QUEUE_BYTES = 128 * MEBIBYTE
MAX_QUEUE_COUNT = 16_384
# A batch takes about ten iterations of two busy event loops, during which the next ones must leave.
MAX_CONCURRENT_BATCHES = 4
HOSTS_PER_SPACING_MS = 200
MAX_SPACING_MS = 30


def compute_spacing_ms(state: LedgerState) -> int:
    """Return the least time between two partial batches of updates, or of reported headers.

    Otherwise each upload of a large fleet costs its own calls and fsyncs on every member.
    """
    return min(MAX_SPACING_MS, len(state.active_hosts) // HOSTS_PER_SPACING_MS)


class RelayedUpdate(NamedTuple):
    header: SignedHeader
    # None asks only whether a member has stored the update already.
    stored: StoredObject | None = None
    # That of its `PendingUpdate`.
    log_index: int = 0


# Returns for each update whether it is durable on one member's disk.
StoreBatch = Callable[[Sequence[RelayedUpdate]], Awaitable[Sequence[bool]]]


class _QuorumWrite:
    __slots__ = (
        "_missing_count",
        "_on_outcome",
        "_tolerated_failure_count",
        "is_decided",
        "update",
    )

    def __init__(
        self,
        update: RelayedUpdate,
        on_outcome: Callable[[bool], None],
        member_count: int,
        majority: int,
    ) -> None:
        self.update = update
        self.is_decided = False
        self._on_outcome = on_outcome
        self._missing_count = majority
        self._tolerated_failure_count = member_count - majority

    def record_vote(self, is_stored: bool) -> None:
        self._missing_count -= is_stored
        self._tolerated_failure_count -= not is_stored
        if not self.is_decided and (self._missing_count == 0 or self._tolerated_failure_count < 0):
            self.is_decided = True
            self._on_outcome(is_stored)


class _MemberQueue:
    def __init__(self, stripe: Stripe, ledger: LedgerView, store_batch: StoreBatch) -> None:
        self._stripe = stripe
        self._ledger = ledger
        self._store_batch = store_batch
        max_count = MAX_QUEUE_BYTES // (stripe.held_stripe_count * stripe.payload_bytes)
        self._max_count = max(stripe.batch_count, min(MAX_QUEUE_COUNT, max_count))
        # One is woken for each batch, where an event would wake them all.
        self._idle_senders: list[asyncio.Future[None]] = []
        self._is_waking = False
        # While it runs, only a full batch leaves.
        self._spacing_timer: asyncio.TimerHandle | None = None
        self.writes: deque[_QuorumWrite] = deque()

    def enqueue(self, write: _QuorumWrite) -> None:
        if len(self.writes) >= self._max_count:
            self.writes.popleft().record_vote(False)
        self.writes.append(write)
        self._wake_sender()

    async def run_sender(self) -> NoReturn:
        while True:
            while not self._has_due_batch():
                self._idle_senders.append(asyncio.get_running_loop().create_future())
                await self._idle_senders[-1]
                self._is_waking = False
            if not self._spacing_timer and (spacing_ms := compute_spacing_ms(self._ledger.state)):
                loop = asyncio.get_running_loop()
                self._spacing_timer = loop.call_later(spacing_ms / 1000, self._end_spacing)
            if not await self._send_batch():
                await asyncio.sleep(self._stripe.settings.retry_interval_ms / 1000)
                # A failing member is sent only what still needs its vote, or else one probe.
                undecided = [write for write in self.writes if not write.is_decided]
                self.writes = deque(undecided or list(self.writes)[-1:])

    def _has_due_batch(self) -> bool:
        return len(self.writes) >= (self._stripe.batch_count if self._spacing_timer else 1)

    def _end_spacing(self) -> None:
        self._spacing_timer = None
        self._wake_sender()

    def _wake_sender(self) -> None:
        if self._idle_senders and not self._is_waking and self._has_due_batch():
            self._is_waking, sender = True, self._idle_senders.pop()
            if not sender.cancelled():
                sender.set_result(None)

    async def _send_batch(self) -> bool:
        stripe = self._stripe
        batch = [self.writes.popleft() for _ in range(min(len(self.writes), stripe.batch_count))]
        self._wake_sender()
        try:
            votes = await self._store_batch([write.update for write in batch])
        except RECOVERABLE_ERRORS:
            votes = ()
        for write, is_stored in zip(batch, chain(votes, repeat(False)), strict=False):
            write.record_vote(is_stored)
        return bool(votes)


class Relay:
    """This node's disk is one member among the others, so a slow or full one delays nothing."""

    def __init__(
        self, stripe: Stripe, ledger: LedgerView, peers: PeerGroup, store_locally: StoreBatch
    ) -> None:
        async def send_batch(name: str, updates: Sequence[RelayedUpdate]) -> Sequence[bool]:
            state, objects = ledger.state, [item.stored for item in updates]
            # An update that a pardon has overtaken in the queue must not look new to the member.
            outdated = (
                item.log_index
                for item in updates
                if state.audits.pardons and precedes_pardon(state, item.header.body, item.log_index)
            )
            request = RelayRequest(
                stripe.index,
                min(outdated, default=state.log_index),
                tuple(item.header for item in updates),
                tuple(stored.label.siblings if stored else None for stored in objects),
                tuple(memoryview(stored.data) if stored else None for stored in objects),
            )
            verify_checksum(reply := await peers.call(name, RELAY_UPDATES, request))
            return reply.is_stored

        def create_queue(name: str) -> _MemberQueue:
            is_own = name == peers.own_name
            return _MemberQueue(
                stripe, ledger, store_locally if is_own else partial(send_batch, name)
            )

        self._peers = peers
        self._create_queue = create_queue
        # By name, also of former members.
        self._queues: dict[str, _MemberQueue] = {}
        self._unstarted_queues: asyncio.Queue[_MemberQueue] = asyncio.Queue()
        # An upload that was waiting for the ledger can outlive its stripe's release.
        self._has_stopped = False

    async def run(self) -> None:
        try:
            async with TaskScope() as scope:
                while True:
                    queue = await self._unstarted_queues.get()
                    for _ in range(MAX_CONCURRENT_BATCHES):
                        scope.create_task(queue.run_sender())
        finally:
            self._has_stopped = True

    def count_queued(self) -> int:
        return sum(len(queue.writes) for queue in self._queues.values())

    def replicate(self, update: RelayedUpdate, on_outcome: Callable[[bool], None]) -> None:
        """Call `on_outcome` once, with whether `update` became durable on a majority."""
        if self._has_stopped:
            on_outcome(False)
            return
        names = self._peers.member_names
        write = _QuorumWrite(update, on_outcome, len(names), self._peers.majority)
        for name in names:
            if (queue := self._queues.get(name)) is None:
                queue = self._queues[name] = self._create_queue(name)
                self._unstarted_queues.put_nowait(queue)
            queue.enqueue(write)
