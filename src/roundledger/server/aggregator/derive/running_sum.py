"""The sum of a round's updates, built as they arrive so that little is left to do at the seal."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from roundledger.ledger.state import Round
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.sums import RoundSum
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import StripeSum

# Adding a batch reads and writes all totals, however sparse its payloads are. They therefore wait
# until they have one byte for this many parameters. Dense payloads never wait.
MAX_PARAMETERS_PER_BATCH_BYTE = 3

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
    ) -> None:
        """Take over the totals of `start`, the sum of an earlier seal of the round."""
        self._store = store
        self._stripe = stripe = store.stripe
        self._add_batch = add_batch
        self._keeps_payloads = keeps_payloads
        self.round_number = round_.round_number
        self.base_digest = round_.base_digest
        self._sum = start.stripe_sum if start else StripeSum(stripe.recipe, stripe.index)
        self._digests = start.update_digests if start else Counter()
        self._arrival_count = len(self._list_arrivals()) if start else 0
        min_batch_bytes = stripe.parameter_count // MAX_PARAMETERS_PER_BATCH_BYTE
        self._min_batch_count = min(stripe.batch_count, min_batch_bytes // stripe.payload_bytes)

    async def add_arrivals(self) -> None:
        """Add stored updates, on the assumption that the ledger will accept them."""
        arrivals = self._list_arrivals()
        if len(arrivals) - self._arrival_count < self._min_batch_count:
            return
        digests, self._arrival_count = arrivals[self._arrival_count :], len(arrivals)
        with suppress(DamagedRecordError):  # `correct` adds them once they are repaired.
            await self._add_updates(digests)

    async def correct(self, sealed_digests: Sequence[Digest]) -> StripeSum:
        """Return the sum of exactly `sealed_digests`."""
        stripe, sealed = self._stripe, Counter(sealed_digests)
        if sealed.items() == self._digests.items():  # Much faster than the differences below.
            return self._sum
        try:
            for batch in stripe.split_batches(list((self._digests - sealed).elements())):
                payloads = await self._store.rounds.read(self.round_number, batch)
                await asyncio.to_thread(self._sum.subtract_payloads, payloads)
                self._digests.subtract(batch)
        except DamagedRecordError:
            # Only accepted updates are repaired, so this one can never be subtracted.
            self._sum, self._digests = StripeSum(stripe.recipe, stripe.index), Counter()
        await self._add_updates(list((sealed - self._digests).elements()))
        return self._sum

    def _list_arrivals(self) -> Sequence[Digest]:
        return self._store.rounds.list_arrivals(self.round_number, self.base_digest)

    async def _add_updates(self, digests: Sequence[Digest]) -> None:
        store, number = self._store, self.round_number
        is_last_use = not (self._keeps_payloads and store.count_cacheable_updates())
        for batch in store.split_cached_first(digests, lambda digest: digest):
            payloads = await store.rounds.load_payloads(number, batch, is_last_use=is_last_use)
            await self._add_batch(self._sum, batch, payloads)
            self._digests.update(batch)
