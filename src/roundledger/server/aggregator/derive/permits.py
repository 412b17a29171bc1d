"""The threads on which a process derives its stripes. See journal/order-of-hashes.md."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class DerivationPermits:
    """Permits go to the earliest waiter. A deferrable one yields to all others, but idles none."""

    def __init__(self, permit_count: int) -> None:
        self._free_count = permit_count
        # Whether each is deferrable, in order of arrival.
        self._waiters: dict[asyncio.Future[None], bool] = {}

    @asynccontextmanager
    async def hold_permit(self, *, is_deferrable: bool) -> AsyncIterator[None]:
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = is_deferrable
        self._grant_permits()
        try:
            await waiter
            yield
        finally:
            self._waiters.pop(waiter, None)
            self._free_count += waiter.done() and not waiter.cancelled()
            self._grant_permits()

    def _grant_permits(self) -> None:
        while self._free_count and self._waiters:
            del self._waiters[waiter := min(self._waiters, key=self._waiters.__getitem__)]
            if not waiter.cancelled():
                self._free_count -= 1
                waiter.set_result(None)
