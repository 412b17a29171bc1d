"""Long polls, and the pace at which a burst of them resumes."""

import asyncio
from collections import OrderedDict, deque
from collections.abc import Hashable, Iterable
from typing import Generic, TypeVar

from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.rpc import caller_address

KeyT = TypeVar("KeyT", bound=Hashable)

POLLS_PER_ITERATION = 128


class Pacer:
    """Resumes at most `batch_size` tasks per iteration, so heartbeats are not starved.

    Addresses take turns.
    """

    def __init__(self, batch_size: int) -> None:
        self._batch_size = batch_size
        self._queues: OrderedDict[str, deque[asyncio.Future[None]]] = OrderedDict()

    def enqueue(self, waiter: asyncio.Future[None], address: str) -> None:
        if not self._queues:
            waiter.get_loop().call_soon(self._resume_batch)
        if (queue := self._queues.get(address)) is None:
            queue = self._queues[address] = deque()
        queue.append(waiter)

    async def wait_for_turn(self) -> None:
        waiter = asyncio.get_running_loop().create_future()
        self.enqueue(waiter, caller_address.get())
        await waiter

    def _resume_batch(self) -> None:
        for _ in range(self._batch_size):
            address, queue = self._queues.popitem(last=False)
            if not (waiter := queue.popleft()).done():
                waiter.set_result(None)
            if queue:
                self._queues[address] = queue
            elif not self._queues:
                return
        asyncio.get_running_loop().call_soon(self._resume_batch)


class ParkedPolls(Generic[KeyT]):
    """Each poll waits under a key, so a change costs nothing for polls that it does not affect."""

    def __init__(self) -> None:
        self.pacer = Pacer(POLLS_PER_ITERATION)
        # Each with its address.
        self._waiters: dict[KeyT, dict[asyncio.Future[None], str]] = {}

    def __len__(self) -> int:
        return sum(map(len, self._waiters.values()))

    def count_polls(self, key: KeyT) -> int:
        return len(self._waiters.get(key, ()))

    async def park_poll(self, key: KeyT, wait_ms: int) -> None:
        """Return once `key` is woken, or after `wait_ms`."""
        loop = asyncio.get_running_loop()
        waiters, waiter = self._waiters.setdefault(key, {}), loop.create_future()
        waiters[waiter] = address = caller_address.get()
        timer = loop.call_later(
            min(wait_ms, MAX_WAIT_MS) / 1000, self.pacer.enqueue, waiter, address
        )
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
            for waiter, address in self._waiters.pop(key, {}).items():
                self.pacer.enqueue(waiter, address)
