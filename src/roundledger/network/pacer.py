"""Spreads a burst of work over iterations of the event loop."""

import asyncio
from collections import deque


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
