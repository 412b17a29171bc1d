"""Makes a large fleet's uploads wait for each other before they are checked.

Their checks then run with warm caches, and each member gets them in one call and one sync.
See journal/aggregator-cpu-time.md and journal/batches-of-large-uploads.md.
"""

import asyncio

from roundledger.ledger.state import LedgerState
from roundledger.network.peer_bulk import MIN_BULK_REQUEST_BYTES
from roundledger.planning.intervals import compute_remaining_ms
from roundledger.server.aggregator.ingest.admission import MIN_QUEUED_PAYLOAD_BYTES, UploadAdmission
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.waiting import ChangeNotifier

# The small stripes of one update wait for at most the least of these together.
MAX_INTERVAL_MS = 100
HOSTS_PER_INTERVAL_MS = 4
INTERVAL_REMAINING_FRACTION = 1 / 16
# A batch occupies the event loop until all of it is checked.
MAX_BATCH_COUNT = 64
# A large stripe waits for at most the least of these, while its host sends others. That ends this
# share of a round before the deadline, so that it delays no host that finishes computing late.
MAX_LARGE_INTERVAL_MS = 1_000
LARGE_INTERVAL_MS_PER_HOST = 1
LARGE_INTERVAL_ROUND_FRACTION = 1 / 150
UNBATCHED_ROUND_FRACTION = 1 / 6


def compute_interval_ms(state: LedgerState, stripe: Stripe, admission: UploadAdmission) -> float:
    """Return 0 where a delay would lengthen the round, or hide the rate of a full link."""
    if state.policy.seal_when_complete:
        return 0
    if stripe.payload_bytes >= MIN_BULK_REQUEST_BYTES and not admission.is_congested():
        round_ms = state.policy.round_ms
        spare_ms = max(0, compute_remaining_ms(state) - UNBATCHED_ROUND_FRACTION * round_ms)
        return int(
            min(
                MAX_LARGE_INTERVAL_MS,
                LARGE_INTERVAL_MS_PER_HOST * len(state.active_hosts),
                LARGE_INTERVAL_ROUND_FRACTION * round_ms,
                INTERVAL_REMAINING_FRACTION * spare_ms,
            )
        )
    if stripe.payload_bytes >= MIN_QUEUED_PAYLOAD_BYTES:
        return 0
    total_ms = min(
        MAX_INTERVAL_MS,
        len(state.active_hosts) // HOSTS_PER_INTERVAL_MS,
        INTERVAL_REMAINING_FRACTION * compute_remaining_ms(state),
    )
    return total_ms // stripe.recipe.stripe_count


class UploadBatches:
    def __init__(self, ledger: LedgerView, stripe: Stripe, admission: UploadAdmission) -> None:
        self._admission = admission
        self._ledger = ledger
        self._stripe = stripe
        self._starts = ChangeNotifier()
        self._waiting_count = 0
        self._timer: asyncio.TimerHandle | None = None

    async def wait_for_batch(self) -> None:
        """An upload that follows an interval without any does not wait."""
        if self._timer is None:
            self._start_interval()
            return
        self._waiting_count += 1
        if self._waiting_count == min(MAX_BATCH_COUNT, self._stripe.batch_count):
            self._timer.cancel()
            asyncio.get_running_loop().call_soon(self._start_batch)
        await self._starts.wait_for_change()

    def _start_interval(self) -> None:
        if interval_ms := compute_interval_ms(self._ledger.state, self._stripe, self._admission):
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(interval_ms / 1000, self._start_batch)

    def _start_batch(self) -> None:
        self._timer = None
        if self._waiting_count:
            self._waiting_count = 0
            self._starts.notify()
            self._start_interval()
