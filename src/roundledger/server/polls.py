"""Long polls, and the pace at which a burst of them resumes."""

import asyncio
from collections import deque
from collections.abc import Hashable, Iterable
from typing import Generic, TypeVar

from roundledger.protocol.api.common import MAX_WAIT_MS

KeyT = TypeVar("KeyT", bound=Hashable)

POLLS_PER_ITERATION = 128


class Pacer:
    """Resumes at most `batch_size` tasks per iteration, so heartbeats are not starved."""

    def __init__(self, batch_size: int) -> None:
        self._batch_size = batch_size
        self._waiters: deque[asyncio.Future[None]] = deque()

    def enqueue(self, waiter: asyncio.Future[None]) -> None:
        if not self._waiters:
            waiter.get_loop().call_soon(self._resume_batch)
        self._waiters.append(waiter)

    async def wait_for_turn(self) -> None:
        waiter = asyncio.get_running_loop().create_future()
        self.enqueue(waiter)
        await waiter

    def _resume_batch(self) -> None:
        for _ in range(min(self._batch_size, len(self._waiters))):
            if not (waiter := self._waiters.popleft()).done():
                waiter.set_result(None)
        if self._waiters:
            asyncio.get_running_loop().call_soon(self._resume_batch)


class ParkedPolls(Generic[KeyT]):
    """Each poll waits under a key, so a change costs nothing for polls that it does not affect."""

    def __init__(self) -> None:
        self.pacer = Pacer(POLLS_PER_ITERATION)
        self._waiters: dict[KeyT, dict[asyncio.Future[None], None]] = {}

    def __len__(self) -> int:
        return sum(map(len, self._waiters.values()))

    def count_polls(self, key: KeyT) -> int:
        return len(self._waiters.get(key, ()))

    async def park_poll(self, key: KeyT, wait_ms: int) -> None:
        """Return once `key` is woken, or after `wait_ms`."""
        loop = asyncio.get_running_loop()
        waiters, waiter = self._waiters.setdefault(key, {}), loop.create_future()
        waiters[waiter] = None
        timer = loop.call_later(min(wait_ms, MAX_WAIT_MS) / 1000, self.pacer.enqueue, waiter)
        try:
            await waiter
        finally:
            timer.cancel()
            del waiters[waiter]
            if not waiters and self._waiters.get(key) is waiters:
                del self._waiters[key]

    def wake_polls(self, keys: Iterable[KeyT] | None) -> None:
        """None wakes all of them."""
        for key in list(self._waiters) if keys is None else keys:
            for waiter in self._waiters.pop(key, ()):
                self.pacer.enqueue(waiter)
