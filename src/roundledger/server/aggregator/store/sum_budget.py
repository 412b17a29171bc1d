"""Bounds the sums that repairs build in one process. See journal/aggregator-cpu-time.md."""

import asyncio
from collections import defaultdict
from contextlib import AbstractAsyncContextManager, nullcontext

from roundledger.protocol.rpc import Priority, call_priority
from roundledger.server.aggregator.stripe import Stripe


class SumBudget:
    """One large sum at a time for each priority, so that a replay waits for no bulk repair."""

    def __init__(self) -> None:
        self._locks: defaultdict[Priority, asyncio.Lock] = defaultdict(asyncio.Lock)

    def reserve_sum(self, stripe: Stripe) -> AbstractAsyncContextManager[None]:
        return self._locks[call_priority.get()] if stripe.holds_one_state else nullcontext()
