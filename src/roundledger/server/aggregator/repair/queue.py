"""Runs all work on a stripe's final rounds, in order of priority, and retries what fails.

Each kind of repair has workers of its own, so a hanging archive or a re-execution that takes
minutes delays no other kind. See journal/round-catalog.md.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass
from enum import IntEnum
from heapq import nsmallest
from typing import NoReturn

from roundledger.concurrency import TaskScope, get_monotonic_ms
from roundledger.server.aggregator.memory_budget import scope_leases
from roundledger.server.aggregator.tasks import (
    BACKGROUND_PAUSE_MS,
    LOGGED_FAILURE_COUNT,
    RECOVERABLE_ERRORS,
    BackoffError,
    ChangeSignal,
    RetrySchedule,
)

logger = logging.getLogger(__name__)


class RepairPriority(IntEnum):
    # This disk lacks the round's files.
    URGENT = 0
    NORMAL = 1
    # A further copy. It waits until each urgent round has had an attempt, and with it the space.
    OPTIONAL = 2


@dataclass(frozen=True)
class Repair:
    """One kind of work. `repair_round` must check that its round still needs it."""

    priority: RepairPriority
    list_rounds: Callable[[], Iterable[int]]
    repair_round: Callable[[int], Awaitable[object]]
    retries: RetrySchedule[int]
    # The lowest rank comes first. By default, that is the oldest round that has not failed.
    rank_round: Callable[[int], tuple[int, ...]] | None = None
    # It starts with one worker, and does again after a failure. Each success adds one.
    max_worker_count: int = 1
    # The rounds are listed and ranked again after this many.
    max_batch_count: int | None = None
    # The rounds are listed at this interval. With None, they are after each change of the store.
    poll_interval_ms: int | None = None
    # No further round starts for this long after a failure.
    failure_pause_ms: int = 0
    get_min_retry_ms: Callable[[int], int] = lambda round_number: 0


class _Lane:
    """The waiting and the running rounds of one kind of repair."""

    def __init__(self, repair: Repair) -> None:
        self.repair = repair
        self.waiting_rounds: deque[int] = deque()
        self.running_rounds: set[int] = set()
        self.worker_count = 0
        self.worker_limit = 1
        self.failure_count = 0
        # The version of the store at the latest listing.
        self.listed_version = -1
        # The next listing is not before the first time, and not after the second.
        self.earliest_ms = -math.inf
        self.latest_ms = -math.inf

    @property
    def can_list(self) -> bool:
        return not self.waiting_rounds and self.worker_count < self.worker_limit

    def get_listing_ms(self, version: int) -> float:
        has_changed = self.repair.poll_interval_ms is None and version != self.listed_version
        return max(self.earliest_ms, -math.inf if has_changed else self.latest_ms)

    def has_unattempted_round(self) -> bool:
        failures = self.repair.retries.failures
        return any(item not in failures for item in (*self.waiting_rounds, *self.running_rounds))

    def list_due_rounds(self, version: int) -> None:
        repair, retries, now_ms = self.repair, self.repair.retries, get_monotonic_ms()
        self.listed_version = version
        self.latest_ms = math.inf
        if interval_ms := repair.poll_interval_ms:  # All lanes of a process wake up together.
            self.latest_ms = now_ms + interval_ms - now_ms % interval_ms
        numbers = set(repair.list_rounds()) - self.running_rounds
        for number in retries.failures.keys() - numbers - self.running_rounds:
            del retries.failures[number]
        rank_round = repair.rank_round or (lambda item: (retries.get_attempt_ms(item), item))
        due_rounds = sorted(filter(retries.is_due, numbers))
        count = repair.max_batch_count or len(due_rounds)
        self.waiting_rounds.extend(nsmallest(count, due_rounds, key=rank_round))
        if len(due_rounds) > count and repair.poll_interval_ms is None:
            self.latest_ms = now_ms
        retry_times = (item.retry_ms for item in retries.failures.values())
        self.latest_ms = min([self.latest_ms, *(time for time in retry_times if time > now_ms)])

    def pause_listing(self, duration_ms: int) -> None:
        self.waiting_rounds.clear()
        self.earliest_ms = self.latest_ms = get_monotonic_ms() + duration_ms


class RepairQueue:
    def __init__(
        self, repairs: Sequence[Repair], changes: ChangeSignal, retry_interval_ms: int
    ) -> None:
        self._lanes = [_Lane(item) for item in sorted(repairs, key=lambda item: item.priority)]
        self._changes = changes
        self._retry_interval_ms = retry_interval_ms
        self._has_idle_worker = False

    async def run(self) -> NoReturn:
        changes = self._changes

        def has_changed() -> bool:
            return self._has_idle_worker or changes.version != version

        async with TaskScope() as scope:
            while True:
                version, self._has_idle_worker = changes.version, False
                for lane in self._lanes:
                    self._start_workers(scope, lane)
                await asyncio.sleep(BACKGROUND_PAUSE_MS / 1000)
                await changes.wait_until(has_changed, self._compute_timeout_ms())

    def _may_start(self, lane: _Lane) -> bool:
        return lane.repair.priority is not RepairPriority.OPTIONAL or not any(
            item.repair.priority is RepairPriority.URGENT and item.has_unattempted_round()
            for item in self._lanes
        )

    def _compute_timeout_ms(self) -> int | None:
        """The other lanes are woken by the end of a worker."""
        lanes = [lane for lane in self._lanes if lane.can_list and self._may_start(lane)]
        times = [lane.get_listing_ms(self._changes.version) for lane in lanes]
        timeout_ms = max(0, min(times, default=math.inf) - get_monotonic_ms())
        return None if timeout_ms == math.inf else int(timeout_ms)

    def _start_workers(self, scope: TaskScope, lane: _Lane) -> None:
        if not self._may_start(lane):
            return
        version = self._changes.version
        if lane.can_list and lane.get_listing_ms(version) <= get_monotonic_ms():
            try:
                lane.list_due_rounds(version)
            except RECOVERABLE_ERRORS as error:
                self._log_failure(lane, error)
                lane.pause_listing(self._retry_interval_ms)
        for _ in range(min(len(lane.waiting_rounds), lane.worker_limit - lane.worker_count)):
            lane.worker_count += 1
            scope.create_task(self._run_worker(lane))

    async def _run_worker(self, lane: _Lane) -> None:
        while lane.waiting_rounds and lane.worker_count <= lane.worker_limit:
            if not self._may_start(lane):
                break
            lane.running_rounds.add(number := lane.waiting_rounds.popleft())
            await self._attempt_round(lane, number)
            lane.running_rounds.discard(number)
        lane.worker_count -= 1
        self._has_idle_worker = True
        self._changes.recheck_conditions()

    async def _attempt_round(self, lane: _Lane, number: int) -> None:
        repair = lane.repair
        try:
            with scope_leases():
                await repair.repair_round(number)
        except BackoffError as error:
            self._log_failure(lane, error)
            lane.pause_listing(self._retry_interval_ms)
        except RECOVERABLE_ERRORS as error:
            self._log_failure(lane, error)
            repair.retries.record_failure(number, error, repair.get_min_retry_ms(number))
            lane.worker_limit = 1
            lane.latest_ms = min(lane.latest_ms, repair.retries.failures[number].retry_ms)
            if repair.failure_pause_ms:
                lane.pause_listing(repair.failure_pause_ms)
        else:
            repair.retries.failures.pop(number, None)
            lane.failure_count = 0
            lane.worker_limit = min(lane.worker_limit + 1, repair.max_worker_count)

    def _log_failure(self, lane: _Lane, error: Exception) -> None:
        lane.failure_count += 1
        if lane.failure_count == LOGGED_FAILURE_COUNT:
            function = getattr(lane.repair.repair_round, "func", lane.repair.repair_round)
            logger.warning("%s keeps failing: %s", function.__qualname__, error)
