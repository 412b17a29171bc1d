"""The memory that suspended executions and disputes of one process compete for."""

import asyncio
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from threading import RLock

POLL_INTERVAL_MS = 50


class SpareMemory:
    """By default, it is unlimited. Any thread may acquire and release a suspension."""

    def __init__(
        self, total_bytes: int = sys.maxsize, suspended_bytes: int = 0, dispute_bytes: int = 0
    ) -> None:
        self.allows_disputes = dispute_bytes <= total_bytes
        self._suspended_bytes = suspended_bytes
        self._dispute_bytes = dispute_bytes
        # It is negative while a dispute waits, so that no further suspension precedes that.
        self._free_bytes = total_bytes
        # Reentrant, because a garbage collection can close a suspended execution at any point.
        self._counter_lock = RLock()
        self._dispute_lock = asyncio.Lock()

    @property
    def is_contended(self) -> bool:
        """Return whether a dispute waits for memory."""
        return self._free_bytes < 0

    def try_acquire_suspension(self) -> bool:
        with self._counter_lock:
            if is_available := self._suspended_bytes <= self._free_bytes:
                self._free_bytes -= self._suspended_bytes
            return is_available

    def release_suspension(self) -> None:
        self._add_free_bytes(self._suspended_bytes)

    @asynccontextmanager
    async def reserve_dispute(self) -> AsyncIterator[None]:
        """Wait until enough suspended executions have resumed, or other disputes have ended."""
        async with self._dispute_lock:
            self._add_free_bytes(-self._dispute_bytes)
            try:
                while self._free_bytes < 0:  # noqa: ASYNC110 (other threads release it)
                    await asyncio.sleep(POLL_INTERVAL_MS / 1000)
            except asyncio.CancelledError:
                self._add_free_bytes(self._dispute_bytes)
                raise
        try:
            yield
        finally:
            self._add_free_bytes(self._dispute_bytes)

    def _add_free_bytes(self, byte_count: int) -> None:
        with self._counter_lock:
            self._free_bytes += byte_count
