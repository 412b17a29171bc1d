"""Makes a large fleet's small uploads wait for each other before they are checked.

Their checks then run with warm caches, and each member gets them in one call and one sync.
See journal/aggregator-cpu-time.md.
"""

import asyncio

from roundledger.ledger.state import LedgerState
from roundledger.planning.intervals import compute_remaining_ms
from roundledger.server.aggregator.ingest.admission import MIN_QUEUED_PAYLOAD_BYTES
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.waiting import ChangeNotifier

# The stripes of one update wait for at most the least of these together.
MAX_INTERVAL_MS = 100
HOSTS_PER_INTERVAL_MS = 4
INTERVAL_REMAINING_FRACTION = 1 / 16
# A batch occupies the event loop until all of it is checked.
MAX_BATCH_COUNT = 64


def compute_interval_ms(state: LedgerState, stripe: Stripe) -> float:
    """Return 0 where a delay would lengthen the round, or hide the rate of a full link."""
    if state.policy.seal_when_complete or stripe.payload_bytes >= MIN_QUEUED_PAYLOAD_BYTES:
        return 0
    total_ms = min(
        MAX_INTERVAL_MS,
        len(state.active_hosts) // HOSTS_PER_INTERVAL_MS,
        INTERVAL_REMAINING_FRACTION * compute_remaining_ms(state),
    )
    return total_ms // stripe.recipe.stripe_count


class UploadBatches:
    def __init__(self, ledger: LedgerView, stripe: Stripe) -> None:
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
        if self._waiting_count == MAX_BATCH_COUNT:
            self._timer.cancel()
            asyncio.get_running_loop().call_soon(self._start_batch)
        await self._starts.wait_for_change()

    def _start_interval(self) -> None:
        if interval_ms := compute_interval_ms(self._ledger.state, self._stripe):
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(interval_ms / 1000, self._start_batch)

    def _start_batch(self) -> None:
        self._timer = None
        if self._waiting_count:
            self._waiting_count = 0
            self._starts.notify()
            self._start_interval()
