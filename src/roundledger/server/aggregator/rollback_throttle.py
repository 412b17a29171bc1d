"""Delays a member's large downloads from its peers while they sum rounds again.

A member that lacks much cannot report before its peers do, and serving it takes their cores.
See journal/resumming-at-full-size.md.
"""

import asyncio
from collections.abc import Callable

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.stripes import ObjectRead, RangeRead
from roundledger.server.aggregator.endpoints import FetchRequest, FinalStateRequest
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.pacing import PAUSE_POLL_INTERVAL_MS
from roundledger.server.aggregator.stripe import MAX_TRANSFER_BYTES, Stripe

# A member that lacks less than this share of its weights' size may still report in time.
UNDELAYED_WEIGHTS_FRACTION = 1 / 8
# The sealed rounds may need this member for their majority. It therefore waits for at most this
# share of a round after the latest seal or commit.
MAX_COMMIT_WAIT_ROUND_FRACTION = 1 / 4


class RollbackThrottle:
    def __init__(self, ledger: LedgerView, stripe: Stripe) -> None:
        self._ledger = ledger
        self._stripe = stripe
        # The bytes that this member has requested while the rounds of `_epoch` were summed again.
        self._epoch = self._requested_bytes = 0

    async def delay_request(self, request: object, is_needed: Callable[[], bool]) -> None:
        """`is_needed` returns True if the peers that answer are no majority without this member."""
        byte_count, ledger = self._estimate_reply_bytes(request), self._ledger
        if not (byte_count and self._is_resumming()):
            return
        if self._epoch != ledger.state.epoch:
            self._epoch, self._requested_bytes = ledger.state.epoch, 0
        self._requested_bytes += byte_count
        if self._requested_bytes <= UNDELAYED_WEIGHTS_FRACTION * self._stripe.weights_bytes:
            return
        max_wait_ms = MAX_COMMIT_WAIT_ROUND_FRACTION * ledger.state.policy.round_ms
        while self._is_resumming() and not is_needed():
            if get_monotonic_ms() >= ledger.round_closed_ms + max_wait_ms:
                return
            await asyncio.sleep(PAUSE_POLL_INTERVAL_MS / 1000)

    def _is_resumming(self) -> bool:
        """Return whether the next commit replaces an abandoned one, without any recomputation."""
        state = self._ledger.state
        if not (state.rollbacks and (sealed_rounds := state.sealed_rounds)):
            return False
        round_ = sealed_rounds[0]
        has_kept_base = round_.base.log_index < state.rollbacks[-1].log_index
        return has_kept_base and bool(self._ledger.list_abandoned_commits(round_.round_number))

    def _estimate_reply_bytes(self, request: object) -> int:
        match request:
            case ObjectRead(offset=0):  # A whole delta, for which a client may be waiting.
                return 0
            case RangeRead():
                return request.max_bytes or MAX_TRANSFER_BYTES
            case FetchRequest():
                return len(request.update_digests) * self._stripe.payload_bytes
            case FinalStateRequest():  # The peer reads and hashes the whole snapshot.
                return self._stripe.state_bytes
        return 0
