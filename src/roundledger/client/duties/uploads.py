"""Delivers one signed update until the ledger has decided on it."""

import asyncio
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import count
from typing import Any, cast

from msgspec import structs

from roundledger.client.calls.groups import call_group
from roundledger.client.calls.session import Session
from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.stripes import (
    UPLOAD_STRIPE,
    ContributionStatus,
    StripeUpload,
    UploadReply,
)
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import NotFoundError, QueuedError, UnavailableError
from roundledger.protocol.rpc import Endpoint, ReplyT, progress_listener
from roundledger.training.execution import Execution

MAX_PARALLEL_UPLOADS = 4
# Hedging after a fraction of the remaining time gets a late host past two silent aggregators,
# while the early majority adds no load to aggregators that are merely busy.
HEDGE_FRACTION = 1 / 4
# In hedge delays: how long an aggregator may wait for the header's acceptance.
ACCEPTANCE_WAIT_FACTOR = 4
# A payload up to this size costs less than a round trip to ask whether it is needed.
MAX_UNASKED_PAYLOAD_BYTES = 1024
# After this many resends of one stripe, each further one waits twice as long as the one before.
MAX_PROMPT_RESENDS = 3
# A silent aggregator asks for no payload, so one copy gets past any number of them.
MAX_PAYLOADS_IN_FLIGHT = 2
# After a futile second copy, the next one waits this multiple of the time that the first one took.
PROBE_DELAY_FACTOR = 4
# By then the round is sealed, unless it waits for this update.
SUSPENDED_HEDGE_DELAY_MS = 1_000
# On full links, a request for a turn waits at one aggregator for the greater of these.
MIN_QUEUE_WAIT_MS = 1_000
QUEUE_WAIT_ROUND_FRACTION = 1 / 10
# The reply to a payload may then take this share of a round, because the seal waits too.
CONGESTED_REPLY_ROUND_FRACTION = 1 / 2


@dataclass
class UploadHedging:
    """Shared by a host's uploads. A small payload shows no progress, even on a slow link.

    Copies that share that link all arrive late, so after one was sent, uploads hedge only past
    their deadline until one succeeds. Its latency then delays the session's hedges.
    """

    is_suspended: bool = False


class _SecondCopies:
    """Decides which stripes of one update may travel to two aggregators at once.

    One slow member looks like the full links of all. So one copy at a time probes another member.
    Others follow only if it was much faster. See journal/second-copies-on-full-links.md.
    """

    def __init__(self) -> None:
        self._slow_names: set[str] = set()
        self._next_probe_ms = -math.inf

    @contextmanager
    def admit_copy(self, first_name: str, first_send_ms: float) -> Iterator[None]:
        """The block sends it, and is cancelled if `first_name` stores the first copy before."""
        if first_name in self._slow_names:
            yield
            return
        if (start_ms := get_monotonic_ms()) < self._next_probe_ms:
            raise UnavailableError(f"no second copy has overtaken those to {first_name}")
        self._next_probe_ms, delay_ms = math.inf, 0.0
        try:
            yield
            if get_monotonic_ms() - start_ms < start_ms - first_send_ms:
                self._slow_names.add(first_name)
        except asyncio.CancelledError:
            delay_ms = PROBE_DELAY_FACTOR * (get_monotonic_ms() - first_send_ms)
            raise
        finally:
            self._next_probe_ms = get_monotonic_ms() + delay_ms


def _postpone_hedge(delay_ms: int) -> None:
    if listener := progress_listener.get():
        listener(delay_ms)


class _StripeSender:
    """The transport of one stripe. After the first attempt, it sends bytes only on request.

    On full links, so does the first attempt.
    """

    def __init__(
        self, session: Session, round_ms: int, hedging: UploadHedging, copies: _SecondCopies | None
    ) -> None:
        self._copies = copies
        self._hedging = hedging
        self._session = session
        self._round_ms = round_ms
        self._has_sent = False
        self._resend_count = 0
        # The node and the start of each payload in flight, the oldest first.
        self._transfers: list[tuple[str, int]] = []
        self._resend_due_ms: float = 0
        # When a payload that has not failed was last sent.
        self._send_ms = -math.inf
        # The call's own `wait_ms` can expire in the queue.
        self.awaits_acceptance = False
        self.has_seen_congestion = False
        # The nodes that have asked for the payload, or queued its offer.
        self.responsive_names: set[str] = set()

    async def call(
        self, node_name: str, endpoint: Endpoint[Any, ReplyT], request: Any, *, timeout_ms: int
    ) -> ReplyT:
        if (self._has_sent or self._session.is_congested) and (
            len(request.payload) > MAX_UNASKED_PAYLOAD_BYTES
        ):
            send_ms = self._send_ms
            with suppress(NotFoundError):
                return await self._offer_payload(node_name, endpoint, request, timeout_ms)
            if self._session.is_congested and self._send_ms > send_ms:
                raise QueuedError("another aggregator has given this stripe its turn first")
            if self._copies and self._transfers:
                with self._copies.admit_copy(*self._transfers[0]):
                    self._reserve_resend(node_name)
                    # The acceptance needs the other stripes, whose copies may wait for this one.
                    request = structs.replace(request, wait_ms=0)
                    return await self._send_payload(node_name, endpoint, request, timeout_ms)
            if self._has_sent:
                self._reserve_resend(node_name)
        return await self._send_payload(node_name, endpoint, request, timeout_ms)

    async def _send_payload(
        self, node_name: str, endpoint: Endpoint[Any, ReplyT], request: Any, timeout_ms: int
    ) -> ReplyT:
        if self._session.is_congested:
            delay_ms = min(MAX_WAIT_MS, int(CONGESTED_REPLY_ROUND_FRACTION * self._round_ms))
            _postpone_hedge(delay_ms)
            if self.awaits_acceptance and not (self._copies and self._transfers):
                request = structs.replace(request, wait_ms=delay_ms)
                timeout_ms += delay_ms
        self._has_sent, self._send_ms = True, get_monotonic_ms()
        self._transfers.append(transfer := (node_name, get_monotonic_ms()))
        try:
            return await self._send_request(node_name, endpoint, request, timeout_ms)
        except UnavailableError:
            if len(self._transfers) == 1:
                self._send_ms = -math.inf
            raise
        finally:
            self._transfers.remove(transfer)

    async def _offer_payload(
        self, node_name: str, endpoint: Endpoint[Any, ReplyT], request: Any, timeout_ms: int
    ) -> ReplyT:
        """Ask for a turn only if no copy is on its way, or was stored within a round length."""
        wait_ms = 0
        has_copy = self._transfers or get_monotonic_ms() - self._send_ms < self._round_ms
        if self._session.is_congested and not has_copy:
            wait_ms = max(MIN_QUEUE_WAIT_MS, int(QUEUE_WAIT_ROUND_FRACTION * self._round_ms))
            _postpone_hedge(wait_ms := min(wait_ms, MAX_WAIT_MS))
        offer = structs.replace(
            request, payload=memoryview(b""), omits_payload=True, queue_wait_ms=wait_ms
        )
        try:
            return await self._send_request(node_name, endpoint, offer, timeout_ms + wait_ms)
        except (NotFoundError, QueuedError) as error:
            self.responsive_names.add(node_name)
            self._session.is_congested |= isinstance(error, QueuedError)
            raise

    async def _send_request(
        self, node_name: str, endpoint: Endpoint[Any, ReplyT], request: Any, timeout_ms: int
    ) -> ReplyT:
        reply = await self._session.transport.call(
            node_name, endpoint, request, timeout_ms=timeout_ms
        )
        if cast(UploadReply, reply).is_congested:
            self._session.is_congested = self.has_seen_congestion = True
        return reply

    def _reserve_resend(self, node_name: str) -> None:
        now_ms = get_monotonic_ms()
        if len(self._transfers) >= MAX_PAYLOADS_IN_FLIGHT:
            raise UnavailableError(f"{node_name} lacks a stripe that is on its way to two others")
        if now_ms < self._resend_due_ms:
            raise UnavailableError(f"{node_name} lacks a stripe after {self._resend_count} resends")
        self._resend_count += 1
        self._hedging.is_suspended |= bool(self._transfers)
        if (excess_count := self._resend_count - MAX_PROMPT_RESENDS) > 0:
            delay_ms = int(self._session.min_hedge_ms) << excess_count
            self._resend_due_ms = now_ms + min(delay_ms, self._round_ms)


class Upload:
    """Every attempt sends the same bytes, so no retry can be an equivocation."""

    def __init__(
        self,
        session: Session,
        manifest: Manifest,
        header: SignedHeader,
        execution: Execution,
        get_remaining_ms: Callable[[], float],
        *,
        round_ms: int | None = None,
        hedging: UploadHedging | None = None,
    ) -> None:
        """`round_ms` replaces the manifest's."""
        self._hedging = hedging or UploadHedging()
        self._hedges_early = not self._hedging.is_suspended
        self._session = session
        self._manifest = manifest
        self._header = header
        self._payloads = execution.stripe_payloads
        self._tree = MerkleTree(execution.stripe_digests)
        self._get_remaining_ms = get_remaining_ms
        round_ms = round_ms or manifest.policy.round_ms
        copies = _SecondCopies() if len(self._payloads) > 1 else None
        self._senders = [
            _StripeSender(session, round_ms, self._hedging, copies) for _ in self._payloads
        ]

    async def deliver_update(self) -> ContributionStatus:
        """Return a status other than `STORED`, or raise an aggregator's final error."""
        rotations = count()
        while True:
            start_ms = get_monotonic_ms()
            # An aggregator can fail after it stored a stripe, so a repeat prefers other ones.
            status = await self._send_stripes(next(rotations))
            if status is not ContributionStatus.STORED:
                self._hedging.is_suspended = False
                self._record_congestion()
                return status
            await asyncio.sleep((start_ms + self._compute_hedge_ms() - get_monotonic_ms()) / 1000)

    def _record_congestion(self) -> None:
        """On full links every node is slow at times. If hosts left it, its link would idle."""
        session = self._session
        session.is_congested = any(sender.has_seen_congestion for sender in self._senders)
        for sender in self._senders if session.is_congested else ():
            for name in sender.responsive_names:
                session.suspects.clear_node(name)

    async def _send_stripes(self, rotation: int) -> ContributionStatus:
        stripe_count, executor_index = len(self._payloads), self._header.body.executor_index
        # Hosts start at different stripes, so that all groups receive at once.
        unsent = [(executor_index + offset) % stripe_count for offset in range(stripe_count)]
        status = ContributionStatus.STORED

        async def send_unsent_stripes() -> None:
            nonlocal status
            while unsent and status is ContributionStatus.STORED:
                stripe_index = unsent.pop()
                stripe_status = await self._send_stripe(stripe_index, rotation, is_last=not unsent)
                if stripe_status is not ContributionStatus.STORED:
                    status = stripe_status

        worker_count = min(MAX_PARALLEL_UPLOADS, stripe_count)
        await run_concurrently(send_unsent_stripes() for _ in range(worker_count))
        return status

    async def _send_stripe(
        self, stripe_index: int, rotation: int, *, is_last: bool
    ) -> ContributionStatus:
        hedge_ms = self._compute_hedge_ms()
        request = StripeUpload(
            self._header,
            self._tree.build_proof(stripe_index),
            memoryview(self._payloads[stripe_index]),
            wait_ms=min(MAX_WAIT_MS, int(ACCEPTANCE_WAIT_FACTOR * hedge_ms)) if is_last else 0,
        )
        self._senders[stripe_index].awaits_acceptance = is_last
        remaining_ms, is_early = self._get_remaining_ms(), self._hedges_early
        reply = await call_group(
            self._session,
            self._manifest,
            stripe_index,
            UPLOAD_STRIPE,
            request,
            hedge_ms=hedge_ms
            if is_early
            else max(hedge_ms, remaining_ms + SUSPENDED_HEDGE_DELAY_MS),
            deadline_ms=get_monotonic_ms() + remaining_ms if is_early else math.inf,
            rotation=rotation,
            transport=self._senders[stripe_index],
        )
        return reply.status

    def _compute_hedge_ms(self) -> float:
        """Past the deadline, the cluster itself is delayed, so the delay grows again."""
        return max(self._session.min_hedge_ms, abs(self._get_remaining_ms()) * HEDGE_FRACTION)
