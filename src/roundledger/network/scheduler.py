"""Division of the event loop's time among client addresses."""

import asyncio
import time
from collections import OrderedDict, defaultdict, deque


class FairScheduler:
    """Resumes `batch_size` tasks per iteration of the event loop, round-robin by address.

    A turn lasts until its task next suspends. An address whose turns have taken `slice_ms` gets no
    more in that iteration, so expensive requests delay mainly their own address. Nothing is
    refused, and a lone address can use all of the time that the node's other work leaves.
    """

    def __init__(self, batch_size: int, slice_ms: float) -> None:
        # Constant during a turn, and different once the task has suspended.
        self.batch_number = 0
        self._batch_size = batch_size
        self._slice_seconds = slice_ms / 1000
        self._queues: OrderedDict[str, deque[asyncio.Future[None]]] = OrderedDict()
        # These move to the front of their queues together, which keeps their order.
        self._first_waiters: list[tuple[str, asyncio.Future[None]]] = []
        self._used_seconds: defaultdict[str | None, float] = defaultdict(float)
        self._turn_address: str | None = None
        self._turn_start_seconds = 0.0
        self._is_scheduled = self._has_resumed_tasks = False
        # The turns that can still start without a wait in this iteration. 0 while any task waits.
        self._free_turn_count = batch_size

    def try_start_turn(self, address: str) -> bool:
        """Start a turn at once if the iteration has room. Otherwise, call `wait_for_turn`."""
        if not (self._free_turn_count and self._start_turn(address)):
            return False
        self._free_turn_count -= 1
        if not self._is_scheduled:
            self._schedule_batch()
        return True

    async def wait_for_turn(self, address: str, *, is_continuation: bool = False) -> None:
        """A continuation of started work precedes the address's other waiters."""
        await self._add_waiter(address, is_first=is_continuation)
        while not self._start_turn(address):
            await self._add_waiter(address, is_first=True)

    def _add_waiter(self, address: str, *, is_first: bool) -> asyncio.Future[None]:
        waiter = asyncio.get_running_loop().create_future()
        self._free_turn_count = 0
        if is_first:
            self._first_waiters.append((address, waiter))
        else:
            self._queues.setdefault(address, deque()).append(waiter)
        if not self._is_scheduled:
            self._schedule_batch()
        return waiter

    def _schedule_batch(self) -> None:
        self._is_scheduled = True
        asyncio.get_running_loop().call_soon(self._resume_batch)

    def _start_turn(self, address: str) -> bool:
        """The tasks of a batch run consecutively, so each one ends the turn before it."""
        now_seconds = time.perf_counter()
        self._used_seconds[self._turn_address] += now_seconds - self._turn_start_seconds
        self._turn_address, self._turn_start_seconds = address, now_seconds
        return self._used_seconds[address] < self._slice_seconds

    def _resume_batch(self) -> None:
        while self._first_waiters:
            address, waiter = self._first_waiters.pop()
            self._queues.setdefault(address, deque()).appendleft(waiter)
        self.batch_number += 1
        self._used_seconds.clear()
        # The previous batch's tasks have run in this iteration, so it has no room left.
        is_busy = self._has_resumed_tasks or bool(self._queues)
        self._turn_address, self._is_scheduled = None, False
        self._has_resumed_tasks = bool(self._queues)
        if not is_busy:
            self._free_turn_count = self._batch_size
            return
        for _ in range(self._batch_size):
            if not self._queues:
                break
            address, queue = self._queues.popitem(last=False)
            if not (waiter := queue.popleft()).done():
                waiter.set_result(None)
            if queue:
                self._queues[address] = queue
        self._schedule_batch()
