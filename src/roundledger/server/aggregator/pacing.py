"""Delays a process's bulk work while a more urgent transfer needs its link and its cores."""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, nullcontext

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.participation import MAX_ATTACHED_PARAMETER_COUNT
from roundledger.server.aggregator.derive.permits import DerivationPermits
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.memory_budget import MemoryBudget
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.waiting import ChangeNotifier

# A low estimate of how fast one process serves deltas.
DISTRIBUTED_BYTES_PER_MS = 60_000
MAX_DISTRIBUTION_ROUND_FRACTION = 1 / 10
# Beyond that estimate, bulk work waits until no derivation or delta read has happened for this
# long, and until this share of a round has passed at the latest.
QUIET_INTERVAL_MS = 500
MAX_DELAY_ROUND_FRACTION = 1 / 5
# Bulk work also pauses while a sealed round is derived, and while uploads wait after the first of
# these shares of a round, but never beyond the second. It thus advances in every round.
PAUSE_ROUND_FRACTIONS = 1 / 3, 2
PAUSE_POLL_INTERVAL_MS = 100
# Half of a process's threads.
MAX_DERIVATION_THREAD_COUNT = 16


class BulkPacer:
    def __init__(
        self,
        ledger: LedgerView,
        stripes: Sequence[Stripe],
        core_count: int,
        is_overloaded: Callable[[], bool] = bool,
    ) -> None:
        """`stripes` changes when a copy moves. `is_overloaded` tells whether uploads wait."""
        self._is_overloaded = is_overloaded
        self._ledger = ledger
        self._stripes = stripes
        self._transfer_count = self._urgent_count = self._result_count = 0
        self._urgent_end_ms = self._result_end_ms = -math.inf
        # The event loop needs no core of its own, because it is idle between a seal and its commit.
        self.derivation_permits = DerivationPermits(min(core_count, MAX_DERIVATION_THREAD_COUNT))
        self.memory = MemoryBudget(stripes)
        self.state_transfer_lock = asyncio.Lock()
        self._step_lock = asyncio.Lock()
        self._changes = ChangeNotifier()

    @property
    def _served_bytes_per_host(self) -> float:
        """The replicas distribute the delta of a small model."""
        state = self._ledger.state
        if state.manifest.recipe.parameter_count <= MAX_ATTACHED_PARAMETER_COUNT:
            return 0
        return sum(
            stripe.delta_bytes / len(state.groups[stripe.index].member_indexes)
            for stripe in self._stripes
        )

    @property
    def max_delay_ms(self) -> int:
        max_fraction = MAX_DELAY_ROUND_FRACTION if self._served_bytes_per_host else 0
        return int(max_fraction * self._ledger.state.policy.round_ms)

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
        while (delay_ms := self._compute_delay_ms()) > 0:  # noqa: ASYNC110
            await asyncio.sleep(delay_ms / 1000)

    @asynccontextmanager
    async def schedule_bulk_step(self) -> AsyncIterator[None]:
        """For a large model, run one step at a time, and none while hosts wait for a delta."""
        if not self.max_delay_ms:
            yield
            return
        # The holder of the lock may be waiting for a lease.
        async with nullcontext() if self.memory.is_leaseholder() else self._step_lock:
            await self.wait_for_distribution()
            yield

    @contextmanager
    def prioritize_delta(self) -> Iterator[None]:
        """Enter this to derive or to serve a delta."""
        self._urgent_count += 1
        try:
            yield
        finally:
            self._urgent_count -= 1
            self._urgent_end_ms = get_monotonic_ms()

    @contextmanager
    def prioritize_result(self) -> Iterator[None]:
        """Enter this to derive a sealed round."""
        self._result_count += 1
        try:
            with self.prioritize_delta():
                yield
        finally:
            self._result_count -= 1
            self._result_end_ms = get_monotonic_ms()

    async def wait_for_results(self) -> None:
        """A stripe that is behind the head yields to those whose results a commit may await.

        Its group has committed without it. It resumes before the next round could need it.
        """
        ledger = self._ledger
        while (now_ms := get_monotonic_ms()) < ledger.round_closed_ms + self.max_delay_ms:
            if not self._result_count and now_ms > self._result_end_ms + QUIET_INTERVAL_MS:
                return
            await asyncio.sleep(PAUSE_POLL_INTERVAL_MS / 1000)

    def _compute_delay_ms(self) -> float:
        now_ms = get_monotonic_ms()
        round_ms, elapsed_ms = (
            self._ledger.state.policy.round_ms,
            now_ms - self._ledger.round_closed_ms,
        )
        start_ms, end_ms = (fraction * round_ms for fraction in PAUSE_ROUND_FRACTIONS)
        is_busy = self._result_count or (elapsed_ms > start_ms and self._is_overloaded())
        if is_busy and elapsed_ms < end_ms and self.max_delay_ms:
            return PAUSE_POLL_INTERVAL_MS
        quiet_end_ms = (now_ms if self._urgent_count else self._urgent_end_ms) + QUIET_INTERVAL_MS
        return min(quiet_end_ms, self._ledger.round_closed_ms + self.max_delay_ms) - now_ms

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
