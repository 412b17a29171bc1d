"""Lets any number of concurrent reads share one confirmation of the commit index."""

import asyncio
from collections.abc import Awaitable, Callable

from roundledger.protocol.replies import RequestError


class ReadIndexBatcher:
    def __init__(
        self, fetch_read_index: Callable[[], Awaitable[int]], retry_interval_ms: int
    ) -> None:
        self._fetch_read_index = fetch_read_index
        self._retry_interval_ms = retry_interval_ms
        # An ordered set. A waiter that times out removes itself.
        self._waiters: dict[asyncio.Future[int], None] = {}
        self._has_waiters = asyncio.Event()

    async def get_read_index(self) -> int:
        """Return the result of a fetch that began after this call; an earlier one may be stale."""
        waiter: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = None
        self._has_waiters.set()
        try:
            return await waiter
        finally:
            del self._waiters[waiter]

    async def run(self) -> None:
        while True:
            await self._has_waiters.wait()
            self._has_waiters.clear()
            while waiters := [waiter for waiter in self._waiters if not waiter.done()]:
                try:
                    read_index = await self._fetch_read_index()
                except RequestError:
                    await asyncio.sleep(self._retry_interval_ms / 1000)
                    continue
                for waiter in waiters:
                    if not waiter.done():
                        waiter.set_result(read_index)
