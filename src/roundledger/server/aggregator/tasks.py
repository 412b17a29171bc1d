"""The loop that runs the aggregator's background work, and the failures that it survives."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import NoReturn

from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import StorageError

logger = logging.getLogger(__name__)


# Failures of a peer or a disk. Any other exception is a bug, and ends the process.
RECOVERABLE_ERRORS = (RequestError, StorageError, VerificationError)
# Fewer consecutive failures than this are normal during a failover.
LOGGED_FAILURE_COUNT = 10


@contextmanager
def convert_storage_errors() -> Iterator[None]:
    """Raise a failed write as `UnavailableError`, which a `Batcher` passes to its callers."""
    try:
        yield
    except StorageError as error:
        raise UnavailableError(str(error)) from error


class ChangeSignal(ChangeNotifier):
    """Drives level-triggered tasks, which must not miss a change that happens while they run."""

    def __init__(self) -> None:
        super().__init__()
        self._version = 0

    def notify(self) -> None:
        self._version += 1
        super().notify()

    async def wait_for_next_change(self, timeout_ms: int) -> None:
        version = self._version
        await self.wait_until(lambda: self._version != version, timeout_ms)

    async def run_reconciler(
        self,
        reconcile: Callable[[], Awaitable[None]],
        retry_interval_ms: int,
        max_idle_ms: int | None = None,
        pause_ms: int = 0,
    ) -> NoReturn:
        """Call `reconcile` now, after every change, and `retry_interval_ms` after a failure."""
        failure_count = 0

        def has_changed() -> bool:
            return self._version != reconciled_version

        while True:
            reconciled_version = self._version
            try:
                await reconcile()
            except RECOVERABLE_ERRORS as error:
                failure_count += 1
                if failure_count == LOGGED_FAILURE_COUNT:
                    logger.warning("%s keeps failing: %s", reconcile.__qualname__, error)
                await asyncio.sleep(retry_interval_ms / 1000)
            else:
                failure_count = 0
                if pause_ms:
                    await asyncio.sleep(pause_ms / 1000)
                await self.wait_until(has_changed, max_idle_ms)
