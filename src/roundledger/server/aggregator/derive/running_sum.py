"""The sum of a round's updates, built as they arrive so that little is left to do at the seal."""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial

from roundledger.concurrency import compute_by_size, get_monotonic_ms
from roundledger.ledger.state import Round
from roundledger.planning.intervals import compute_remaining_ms
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE, Buffer
from roundledger.protocol.identifiers import RoundNumber
from roundledger.server.aggregator.store.running_parity import RunningParity
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.sums import RoundSum
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import StripeSum, TotalsHasher

# In this last share of a round, a batch waits for only this share of its payloads, because the
# commit waits for all that remain at the seal.
LATE_ROUND_FRACTION = 1 / 30
LATE_BATCH_FRACTION = 1 / 4
# Adding this many dense bytes takes about as long as the switch to a thread and back.
MIN_BATCH_BYTES = 2 * MEBIBYTE
MIN_BATCHES_PER_ROUND = 4
# A large sum is completed and hashed once before the deadline, in case no further update is
# accepted. That starts as early as this rate of one core requires, but at least this share of a
# round early. See journal/digest-before-the-seal.md.
EARLY_PARAMETERS_PER_MS = 200_000
MIN_EARLY_ROUND_FRACTION = 1 / 200
# An acceptance ends that hash after a part of this many totals, or about 15 ms.
HASHED_PART_PARAMETERS = 2**23

# Adds the payloads of these update digests to the sum.
AddBatch = Callable[[StripeSum, Sequence[Digest], Sequence[Buffer]], Awaitable[None]]


class RunningSum:
    def __init__(
        self,
        store: StripeStore,
        round_: Round,
        start: RoundSum | None,
        add_batch: AddBatch,
        *,
        keeps_payloads: bool,
        builds_parity: bool,
    ) -> None:
        """Take over the totals of `start`, the sum of an earlier seal of the round."""
        self._store = store
        self._stripe = store.stripe
        self._add_batch = add_batch
        self._keeps_payloads = keeps_payloads
        self.round_number = round_.round_number
        self.base_digest = round_.base_digest
        self._sum = start.stripe_sum if start else None
        self._digests = start.update_digests if start else Counter()
        self._arrival_count = len(self._list_arrivals()) if start else 0
        has_parity = builds_parity and not start
        self.parity = RunningParity(store.stripe.payload_bytes) if has_parity else None
        # The ledger time from which `_early_ms` was estimated, and the timer that announces it.
        self._estimated_time_ms = -1
        self._early_ms = math.inf
        self._early_timer: asyncio.TimerHandle | None = None
        self._has_tried_early = False

    async def add_arrivals(self) -> None:
        """Add stored updates, on the assumption that the ledger will accept them."""
        if self._is_early_digest_due():
            self._has_tried_early = True
            with suppress(DamagedRecordError):
                await self._hash_accepted()
        arrivals, state, stripe = self._list_arrivals(), self._store.ledger.state, self._stripe
        is_late = compute_remaining_ms(state) < LATE_ROUND_FRACTION * state.policy.round_ms
        dense_count = min(
            MIN_BATCH_BYTES // stripe.payload_bytes,
            len(state.active_hosts) // MIN_BATCHES_PER_ROUND,
        )
        batch_count = max(stripe.sparse_batch_count, dense_count)
        min_count = batch_count * (LATE_BATCH_FRACTION if is_late else 1)
        if len(arrivals) - self._arrival_count < min_count:
            return
        digests, self._arrival_count = arrivals[self._arrival_count :], len(arrivals)
        with suppress(DamagedRecordError):  # `correct` adds them once they are repaired.
            await self._add_updates(digests)

    async def correct(self, sealed_digests: Sequence[Digest]) -> StripeSum:
        """Return the sum of exactly `sealed_digests`."""
        stripe, sealed = self._stripe, Counter(sealed_digests)
        if sealed.items() == self._digests.items():  # Much faster than the differences below.
            return await self._obtain_sum()
        try:
            for batch in stripe.split_batches(list((self._digests - sealed).elements())):
                payloads = await self._store.rounds.read(self.round_number, batch)
                await asyncio.to_thread((await self._obtain_sum()).subtract_payloads, payloads)
                self._digests.subtract(batch)
                await self._toggle_parity(payloads)
        except DamagedRecordError:
            # Only accepted updates are repaired, so this one can never be subtracted.
            self._sum, self._digests, self.parity = None, Counter(), None
        await self._add_updates(list((sealed - self._digests).elements()))
        return await self._obtain_sum()

    def _find_open_round(self) -> Round | None:
        round_ = self._store.ledger.state.open_round
        identity = self.round_number, self.base_digest
        is_own = round_ and (round_.round_number, round_.base_digest) == identity
        return round_ if round_ and is_own and not round_.has_roster else None

    def _is_early_digest_due(self) -> bool:
        """Ledger time advances only with entries, so a timer causes the call that returns True."""
        state, stripe = self._store.ledger.state, self._stripe
        if self._has_tried_early or not (stripe.holds_one_state and self._find_open_round()):
            return False
        now_ms, round_ms = get_monotonic_ms(), state.policy.round_ms
        if state.time_ms != self._estimated_time_ms:
            work_ms = stripe.held_stripe_count * stripe.parameter_count / EARLY_PARAMETERS_PER_MS
            lead_ms = max(MIN_EARLY_ROUND_FRACTION * round_ms, work_ms)
            delay_ms = compute_remaining_ms(state) - int(
                min(lead_ms, LATE_ROUND_FRACTION * round_ms)
            )
            self._estimated_time_ms, self._early_ms = state.time_ms, now_ms + delay_ms
            if self._early_timer:
                self._early_timer.cancel()
            # Timers may fire a millisecond early.
            self._early_timer = asyncio.get_running_loop().call_later(
                (max(0, delay_ms) + 1) / 1000, self._store.changes.notify_routine
            )
        return now_ms >= self._early_ms

    async def _hash_accepted(self) -> None:
        """Do nothing while many updates await acceptance, which would change the sum again."""
        if not (round_ := self._find_open_round()):
            return
        digests, arrival_count = round_.list_update_digests(), len(self._list_arrivals())
        max_waiting_count = LATE_BATCH_FRACTION * self._stripe.sum_batch_count
        holds_all = all(self._store.rounds.holds(self.round_number, item) for item in digests)
        if not (digests and holds_all) or arrival_count - len(digests) > max_waiting_count:
            return
        self._arrival_count = arrival_count
        stripe_sum = await self.correct(digests)
        hasher = TotalsHasher(stripe_sum.update_count)
        for start in range(0, len(stripe_sum.totals), HASHED_PART_PARAMETERS):
            current = self._store.ledger.state.rounds.get(RoundNumber(self.round_number))
            if current is None or current.contribution_count != len(digests):
                return
            part = stripe_sum.totals[start : start + HASHED_PART_PARAMETERS]
            await asyncio.to_thread(hasher.update, part)
        stripe_sum.early_digest = hasher.digest()

    async def _obtain_sum(self) -> StripeSum:
        """Allocate late, when the previous round's sum has usually released its memory."""
        if self._sum is None:
            self._sum = await self._stripe.create_sum()
        return self._sum

    def _list_arrivals(self) -> Sequence[Digest]:
        return self._store.rounds.list_arrivals(self.round_number, self.base_digest)

    async def _add_updates(self, digests: Sequence[Digest]) -> None:
        store, number = self._store, self.round_number
        is_last_use = not (self._keeps_payloads and store.count_cacheable_updates())
        for batch in store.split_cached_first(digests, lambda digest: digest):
            payloads = await store.load_payloads(number, batch, is_last_use=is_last_use)
            await self._add_batch(await self._obtain_sum(), batch, payloads)
            self._digests.update(batch)
            await self._toggle_parity(payloads)

    async def _toggle_parity(self, payloads: Sequence[Buffer]) -> None:
        if self.parity:
            byte_count = len(payloads) * self._stripe.payload_bytes
            await compute_by_size(byte_count, partial(self.parity.toggle_payloads, payloads))
