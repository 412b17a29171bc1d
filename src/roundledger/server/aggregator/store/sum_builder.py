"""Adds payloads that come from a source which may hang, such as the archive or a peer."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Self

from roundledger.protocol.encoding import Buffer
from roundledger.server.aggregator.stripe import Stripe
from roundledger.training.aggregation import StripeSum
from roundledger.training.sum_coding import decode_sum, encode_sum

# Encoding a large sum and decoding it again takes about half as long.
STALL_TIMEOUT_MS = 1_000


class SumBuilder:
    """While the next batch is late and other work waits for memory, the sum is held encoded."""

    def __init__(self, stripe: Stripe) -> None:
        self._stripe = stripe
        self._sum: StripeSum | None = None
        # The encoded sum and its update count.
        self._encoding: tuple[asyncio.Future[Buffer], int] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        """An error's traceback refers to this object."""
        self._cancel_timer()
        self._sum = self._encoding = None

    async def add_batch(self, add_payloads: Callable[[StripeSum], object]) -> None:
        """`add_payloads` runs on a thread."""
        await asyncio.to_thread(add_payloads, await self.obtain_sum())
        if self._stripe.holds_one_state:
            self._start_timer()

    async def obtain_sum(self) -> StripeSum:
        self._cancel_timer()
        stripe = self._stripe
        if self._encoding:
            data, update_count = await self._encoding[0], self._encoding[1]
            decode = partial(decode_sum, stripe.recipe, stripe.index, data, update_count)
            self._sum, self._encoding = await stripe.allocate(decode), None
        self._sum = self._sum or await stripe.create_sum()
        return self._sum

    def _start_timer(self) -> None:
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(STALL_TIMEOUT_MS / 1000, self._release_memory)

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = None

    def _release_memory(self) -> None:
        memory = self._stripe.memory
        if self._sum and memory.has_waiters:
            encoding = asyncio.ensure_future(asyncio.to_thread(encode_sum, self._sum))
            self._encoding, self._sum = (encoding, self._sum.update_count), None
        else:
            self._start_timer()
