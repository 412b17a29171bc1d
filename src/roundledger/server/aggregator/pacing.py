"""Delays a process's bulk work while a more urgent transfer needs its link and its cores."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.participation import MAX_ATTACHED_PARAMETER_COUNT
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.waiting import ChangeNotifier

# A low estimate of how fast one process serves deltas.
DISTRIBUTED_BYTES_PER_MS = 60_000
MAX_DISTRIBUTION_ROUND_FRACTION = 1 / 10


class BulkPacer:
    def __init__(self, ledger: LedgerView, stripes: Sequence[Stripe]) -> None:
        self._ledger = ledger
        manifest = ledger.state.manifest
        # The replicas distribute the delta of a small model.
        self._served_bytes_per_host = sum(
            stripe.delta_bytes / len(manifest.stripe_groups[stripe.index])
            for stripe in stripes
            if manifest.recipe.parameter_count > MAX_ATTACHED_PARAMETER_COUNT
        )
        self._transfer_count = 0
        self._changes = ChangeNotifier()

    def estimate_distribution_ms(self) -> float:
        """Return for how much longer hosts wait for the latest delta."""
        state = self._ledger.state
        duration_ms = min(
            len(state.active_hosts) * self._served_bytes_per_host // DISTRIBUTED_BYTES_PER_MS,
            MAX_DISTRIBUTION_ROUND_FRACTION * state.policy.round_ms,
        )
        return max(0, self._ledger.round_closed_ms + duration_ms - get_monotonic_ms())

    async def wait_for_distribution(self) -> None:
        await asyncio.sleep(self.estimate_distribution_ms() / 1000)

    @contextmanager
    def prioritize_state_transfer(self) -> Iterator[None]:
        self._transfer_count += 1
        try:
            yield
        finally:
            self._transfer_count -= 1
            self._changes.notify()

    async def wait_for_state_transfers(self) -> None:
        """A member counts again once it has the head state, so repair yields the link to that."""
        await self._changes.wait_until(lambda: not self._transfer_count, None)
