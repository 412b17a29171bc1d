"""Leaves uploads in the kernel's socket buffers until the group can store them.

Reading them at once would fill the heap, and would not make them durable sooner.
See journal/upload-path.md.
"""

import asyncio
from collections.abc import Hashable
from weakref import WeakValueDictionary

from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.rpc import caller_address
from roundledger.server.aggregator.ingest.admission import UploadAdmission
from roundledger.server.waiting import ChangeNotifier

MAX_BACKLOG_BYTES_PER_STRIPE = 32 * MEBIBYTE
# Waiting uploads resume at this pace, so that the backlog reflects them before it overflows.
UPLOADS_PER_ITERATION = 32
# A group that stores nothing must still answer its uploads, and keep their headers.
MAX_DELAY_MS = 100


class WriteBacklog:
    """The payload bytes of one process whose quorum writes are undecided.

    A slow minority adds nothing to it, and neither does a body that a client is still sending.
    """

    def __init__(self, stripe_count: int) -> None:
        self.admission = UploadAdmission()
        self.stripe_count = stripe_count
        self._changes = ChangeNotifier()
        self._waiting_count = 0
        self._permits = asyncio.Semaphore(UPLOADS_PER_ITERATION)
        # Waiting uploads are unauthenticated, so one address must not fill the queue of `_permits`.
        self._address_permits: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()

    def finish_write(self, write_id: Hashable, *, is_durable: bool) -> None:
        """End what `admission.start_write` has begun."""
        self.admission.finish_write(write_id, is_durable=is_durable)
        self._changes.notify()

    async def wait_for_capacity(self) -> None:
        """Return when the body of one more upload should be read."""
        if not self._waiting_count and self._has_capacity():
            return
        address_permits = self._address_permits.setdefault(
            caller_address.get(), asyncio.Semaphore(UPLOADS_PER_ITERATION)
        )
        self._waiting_count += 1
        try:
            async with address_permits, self._permits:
                await self._changes.wait_until(self._has_capacity, MAX_DELAY_MS)
                await asyncio.sleep(0)
        finally:
            self._waiting_count -= 1

    def _has_capacity(self) -> bool:
        return self.admission.backlog_bytes < self.stripe_count * MAX_BACKLOG_BYTES_PER_STRIPE
