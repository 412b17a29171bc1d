"""The loop that runs the aggregator's background work, and the failures that it survives."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Generic, NamedTuple, NoReturn, TypeVar

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.aggregator.memory_budget import scope_leases
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import StorageError

ItemT = TypeVar("ItemT")

logger = logging.getLogger(__name__)

# Failures of a peer or a disk. Any other exception is a bug, and ends the process.
RECOVERABLE_ERRORS = (RequestError, StorageError, VerificationError)
# Fewer consecutive failures than this are normal during a failover.
LOGGED_FAILURE_COUNT = 10
# A failing item is attempted again after up to this many retry intervals.
MAX_RETRY_INTERVALS = 16
# Work that is off a round's critical path does not run at each of its thousands of changes.
BACKGROUND_PAUSE_MS = 20


class BackoffError(UnavailableError):
    """A request was not sent, because its server is failing. That says nothing about its item."""


@contextmanager
def convert_storage_errors() -> Iterator[None]:
    """Raise a failed write as `UnavailableError`, which a `Batcher` passes to its callers."""
    try:
        yield
    except StorageError as error:
        raise UnavailableError(str(error)) from error


class ItemFailure(NamedTuple):
    error: Exception
    attempt_count: int
    attempt_ms: int
    retry_ms: int


class RetrySchedule(Generic[ItemT]):
    """Delays each failing item by itself, so that it neither blocks nor starves the others."""

    def __init__(
        self, settings: AggregatorSettings, max_intervals: int = MAX_RETRY_INTERVALS
    ) -> None:
        self._max_intervals = max_intervals
        self._retry_interval_ms = settings.retry_interval_ms
        self.failures: dict[ItemT, ItemFailure] = {}

    def record_failure(self, item: ItemT, error: Exception, min_delay_ms: int = 0) -> None:
        previous, now_ms = self.failures.get(item), get_monotonic_ms()
        count = previous.attempt_count + 1 if previous else 1
        delay_ms = max(min_delay_ms, min(count, self._max_intervals) * self._retry_interval_ms)
        # The traceback would keep a sum and a batch of payloads in memory.
        error.__context__ = error.__cause__ = None
        self.failures[item] = ItemFailure(
            error.with_traceback(None), count, now_ms, now_ms + delay_ms
        )

    def is_due(self, item: ItemT) -> bool:
        return item not in self.failures or self.failures[item].retry_ms <= get_monotonic_ms()

    def get_attempt_ms(self, item: ItemT) -> int:
        """Return the time of the item's latest failure, or -1."""
        return self.failures[item].attempt_ms if item in self.failures else -1

    async def attempt_all(
        self, items: Iterable[ItemT], attempt: Callable[[ItemT], Awaitable[object]]
    ) -> None:
        """Attempt the due items, the latest failures last. Raise while any item has failed."""
        ordered = sorted(items, key=self.get_attempt_ms)
        for item in self.failures.keys() - ordered:
            del self.failures[item]
        for item in filter(self.is_due, ordered):
            try:
                await attempt(item)
            except BackoffError:
                raise
            except RECOVERABLE_ERRORS as error:
                self.record_failure(item, error)
            else:
                self.failures.pop(item, None)
        for failure in self.failures.values():
            raise UnavailableError(f"{len(self.failures)} items have failed: {failure.error}")


class ChangeSignal(ChangeNotifier):
    """Drives level-triggered tasks, which must not miss a change that happens while they run."""

    def __init__(self) -> None:
        super().__init__()
        self.version = 0

    def notify(self) -> None:
        self.version += 1
        super().notify()

    def recheck_conditions(self) -> None:
        """Wake the callers of `wait_until`, without a change that reconcilers would act on."""
        super().notify()

    async def wait_for_next_change(self, timeout_ms: int) -> None:
        version = self.version
        await self.wait_until(lambda: self.version != version, timeout_ms)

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
            return self.version != reconciled_version

        while True:
            reconciled_version = self.version
            try:
                with scope_leases():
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
