"""The sum of a round's updates, built as they arrive so that little is left to do at the seal."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress

from roundledger.protocol.digests import Digest
from roundledger.server.aggregator.stripe import Stripe
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import StripeSum

# Adding a batch reads and writes all totals, however sparse its payloads are. They therefore wait
# until they have one byte for this many parameters. Dense payloads never wait.
MAX_PARAMETERS_PER_BATCH_BYTE = 4


class RunningSum:
    def __init__(self, stripe: Stripe, round_number: int, base_digest: Digest) -> None:
        self._stripe = stripe
        self.round_number = round_number
        self.base_digest = base_digest
        self._sum = StripeSum(stripe.recipe, stripe.index)
        # A multiset, because two hosts can submit the same bytes.
        self._digests: Counter[Digest] = Counter()
        self._arrival_count = 0
        min_batch_bytes = stripe.parameter_count // MAX_PARAMETERS_PER_BATCH_BYTE
        self._min_batch_count = min(stripe.batch_count, min_batch_bytes // stripe.payload_bytes)

    async def add_arrivals(self) -> None:
        """Add stored updates, on the assumption that the ledger will accept them."""
        arrivals = self._stripe.rounds.list_arrivals(self.round_number, self.base_digest)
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
                payloads = await stripe.rounds.read(self.round_number, batch)
                await asyncio.to_thread(self._sum.subtract_payloads, payloads)
                self._digests.subtract(batch)
        except DamagedRecordError:
            # Only accepted updates are repaired, so this one can never be subtracted.
            self._sum, self._digests = StripeSum(stripe.recipe, stripe.index), Counter()
        await self._add_updates(list((sealed - self._digests).elements()))
        return self._sum

    async def _add_updates(self, digests: Sequence[Digest]) -> None:
        stripe, number = self._stripe, self.round_number
        # The first member of the round's rotation needs every update again, for the screens.
        is_screener = stripe.peers.rotate_members(number)[0] == stripe.peers.own_name
        is_last_use = not (is_screener and stripe.count_cacheable_updates())
        for batch in stripe.split_cached_first(digests, lambda digest: digest):
            payloads = await stripe.rounds.load_payloads(number, batch, is_last_use=is_last_use)
            await asyncio.to_thread(self._sum.add_payloads, payloads)
            self._digests.update(batch)
