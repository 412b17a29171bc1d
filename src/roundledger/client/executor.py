"""The interface through which a participant computes, and its implementation with CPU limits."""

import asyncio
import heapq
import itertools
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from functools import partial
from typing import Protocol, TypeVar

from roundledger.protocol.contributions import Header, Slot
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution, execute_contribution
from roundledger.training.program import Program
from roundledger.training.weights import Weights

T = TypeVar("T")


class Executor(Protocol):
    """A participant signs whatever its executor returns."""

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        """Compute a contribution, as the slot's host or as a substitute."""

    async def reexecute_header(
        self, header: Header, weights: Weights, dataset: Dataset
    ) -> Execution:
        """Compute the result that an audit compares with `header`."""

    def get_dispute_program(self, header: Header) -> Program:
        """Return the program whose trace the participant presents in a dispute about `header`."""


class Priority(IntEnum):
    SLOT = 0
    AUDIT = 1


class ComputePool:
    """Runs computations in order of priority on at most `thread_count` threads.

    After each computation, its thread idles so that it is busy for `duty_cycle` of the time. With
    `thread_count` 0, computations run on the event loop, one per iteration.
    """

    def __init__(self, thread_count: int = 1, duty_cycle: float = 1.0) -> None:
        self._is_inline = thread_count == 0
        self._free_count = max(1, thread_count)
        self._idle_ratio = 1 / duty_cycle - 1
        self._waiters: list[tuple[Priority, int, asyncio.Future[None]]] = []
        self._sequence_numbers = itertools.count()

    async def run_computation(self, priority: Priority, compute: Callable[[], T]) -> T:
        await self._acquire_thread(priority)
        loop = asyncio.get_running_loop()
        if self._is_inline:
            loop.call_soon(self._release_thread)
            return compute()
        start_time = loop.time()

        def schedule_release(_: object) -> None:
            loop.call_later((loop.time() - start_time) * self._idle_ratio, self._release_thread)

        # A thread cannot be interrupted, so it stays occupied if the caller is cancelled.
        future = loop.run_in_executor(None, compute)
        future.add_done_callback(schedule_release)
        return await asyncio.shield(future)

    async def _acquire_thread(self, priority: Priority) -> None:
        if self._free_count:
            self._free_count -= 1
            return
        waiter = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (priority, next(self._sequence_numbers), waiter))
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():
                self._release_thread()
            raise

    def _release_thread(self) -> None:
        while self._waiters:
            *_, waiter = heapq.heappop(self._waiters)
            if not waiter.done():
                waiter.set_result(None)
                return
        self._free_count += 1


@dataclass(frozen=True)
class ProgramExecutor:
    program: Program
    pool: ComputePool

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        compute = partial(execute_contribution, self.program, slot, weights, dataset)
        return await self.pool.run_computation(Priority.SLOT, compute)

    async def reexecute_header(
        self, header: Header, weights: Weights, dataset: Dataset
    ) -> Execution:
        compute = partial(execute_contribution, self.program, header.slot, weights, dataset)
        return await self.pool.run_computation(Priority.AUDIT, compute)

    def get_dispute_program(self, header: Header) -> Program:
        return self.program
