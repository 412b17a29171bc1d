"""The scheduler of one compute device, for participants and the referee alike.

Every execution of a program is a generator that yields between steps. The engine gives the device
to the most urgent one, and suspends another for it. See journal/compute-engine.md.
"""

import asyncio
import itertools
import math
import time
import traceback
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum
from functools import partial
from typing import Any, NamedTuple, TypeVar

from roundledger.protocol.contributions import Slot
from roundledger.training.execution import Computation

T = TypeVar("T")

# The number of recent executions from which the device's speed is estimated.
SPEED_SAMPLE_COUNT = 5
# A job whose latest step took this multiple of the device's usual step is planned by that step.
SLOW_STEP_FACTOR = 3


class Purpose(IntEnum):
    """Why a slot is executed, in the default order of urgency."""

    SLOT = 0
    DISPUTE = 1
    AUDIT = 2


class ComputeJob(NamedTuple):
    purpose: Purpose
    slot: Slot
    # Its cost, in slots of the lower work level.
    work_factor: int = 1


# The lower one is the more urgent. Jobs of equal rank run in order of arrival.
Rank = tuple[int, ...]


class Speed(NamedTuple):
    """The device time of one lower slot and of its longest step, idle periods included."""

    contribution_seconds: float = 0
    step_seconds: float = 0


@dataclass(eq=False)
class _Task:
    job: ComputeJob
    computation: Computation[Any]
    result: asyncio.Future[Any]
    sequence_number: int
    paced_seconds: float
    is_displaceable: Callable[[], bool]
    release_device: Callable[[], None] | None = None
    completed_share: float = 0
    max_step_share: float = 0
    busy_seconds: float = 0
    idle_seconds: float = 0
    # Of the latest step that ran by itself, idle periods included.
    step_seconds: float = 0
    # The computing thread reads it after each step.
    is_interrupted: bool = False
    # At most one. In `result`, it would form a cycle with its traceback, which has the inputs.
    errors: list[Exception] = field(default_factory=list)

    def run_steps(self, stops_after_step: bool) -> tuple[Any] | None:
        """Run on a thread until interrupted. Return the result in a tuple once there is one."""
        while True:
            try:
                share, self.release_device = next(self.computation)
            except StopIteration as stop:
                return (stop.value,)
            self.completed_share += share
            self.max_step_share = max(self.max_step_share, share)
            is_last_step = math.isclose(self.completed_share, 1)
            if not is_last_step and (self.is_interrupted or (stops_after_step and share)):
                return None

    def discard_state(self) -> None:
        """The traceback of an error or a cancellation can refer to this task for a long time."""
        self.release_device = None
        self.computation.close()


def _clear_frames(error: BaseException) -> None:
    """Free the values of a failed step now, because the next attempt needs their memory."""
    pending, visited_ids = [error], set()
    while pending:
        if id(error := pending.pop()) not in visited_ids:
            visited_ids.add(id(error))
            traceback.clear_frames(error.__traceback__)
            pending += filter(None, (error.__cause__, error.__context__))


class ComputeEngine:
    """Runs at most `thread_count` computations at once, in the order of `rank_job`.

    After each step a thread idles, so that it is busy for `duty_cycle` of the time. With
    `thread_count` 0, steps run on the event loop. Simulated machines of one process have an engine
    each, and take their threads from a common `parent`.
    """

    def __init__(
        self,
        thread_count: int = 1,
        duty_cycle: float = 1.0,
        *,
        parent: "ComputeEngine | None" = None,
    ) -> None:
        # Call `reschedule_jobs` whenever its results may have changed.
        self.rank_job: Callable[[ComputeJob], Rank] = lambda job: (job.purpose,)
        # Emulates a slower device: the seconds that a job takes for each unit of its `work_factor`.
        self.pace: Callable[[ComputeJob], float] | None = None
        # Runs on a thread after each computation. Its exception replaces the result or the error.
        self.verify_environment: Callable[[], None] | None = None
        self._max_running_count = max(1, thread_count)
        self._duty_cycle = duty_cycle
        self._is_inline: bool = parent._is_inline if parent else thread_count == 0
        self._thread_permits: asyncio.Semaphore = (
            parent._thread_permits if parent else asyncio.Semaphore(self._max_running_count)
        )
        self._waiting_tasks: list[_Task] = []
        self._running_tasks: dict[_Task, asyncio.Task[None]] = {}
        self._sequence_numbers = itertools.count()
        self._speeds: deque[Speed] = deque(maxlen=SPEED_SAMPLE_COUNT)
        # The start of the reservation, and the timer that ends it.
        self._reservation: tuple[float, asyncio.TimerHandle] | None = None

    async def run_computation(
        self,
        job: ComputeJob,
        computation: Computation[T],
        is_displaceable: Callable[[], bool] = lambda: True,
    ) -> T:
        """Return the result of `computation`. Cancellation frees the device after one step.

        Once it runs, it keeps the device against any job or reservation unless `is_displaceable`.
        """
        result: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        paced_seconds = self.pace(job) * job.work_factor if self.pace else 0
        sequence_number = next(self._sequence_numbers)
        task = _Task(job, computation, result, sequence_number, paced_seconds, is_displaceable)
        self._waiting_tasks.append(task)
        self.reschedule_jobs()
        try:
            value = await result
            if task.errors:
                raise task.errors.pop()
        except asyncio.CancelledError:
            task.errors.clear()
            self.reschedule_jobs()
            raise
        except Exception:
            await self.run_environment_check()
            raise
        await self.run_environment_check()
        return value

    async def run_environment_check(self) -> None:
        if self.verify_environment:
            await asyncio.to_thread(self.verify_environment)

    def estimate_speed(self) -> Speed:
        """Return the median of the recent executions, or zeros before the first."""
        return sorted(self._speeds)[len(self._speeds) // 2] if self._speeds else Speed()

    def reserve_device(self, start_time: float, end_time: float) -> None:
        """Until `end_time`, begin no step that would end after `start_time`, except a slot's.

        Both are times of the event loop. The call replaces the previous reservation.
        """
        if self._reservation:
            self._reservation[1].cancel()
        timer = asyncio.get_running_loop().call_at(end_time, self.cancel_reservation)
        self._reservation = (start_time, timer)
        self.reschedule_jobs()

    def cancel_reservation(self) -> None:
        if self._reservation:
            self._reservation[1].cancel()
            self._reservation = None
            self.reschedule_jobs()

    def reschedule_jobs(self) -> None:
        """Start the most urgent jobs, and interrupt those that they displace."""
        if not (self._waiting_tasks or self._running_tasks):
            return
        for task in [task for task in self._waiting_tasks if task.result.done()]:
            self._waiting_tasks.remove(task)
            task.discard_state()
        selected_tasks = self._select_tasks()
        for task in self._running_tasks:
            task.is_interrupted = task not in selected_tasks
        for task in selected_tasks:
            if task in self._waiting_tasks and len(self._running_tasks) < self._max_running_count:
                self._waiting_tasks.remove(task)
                self._running_tasks[task] = asyncio.create_task(self._run_task(task))

    def _select_tasks(self) -> list[_Task]:
        tasks = filter(self._may_begin_step, (*self._running_tasks, *self._waiting_tasks))
        ordered = sorted(tasks, key=lambda task: (self.rank_job(task.job), task.sequence_number))
        return sorted(ordered, key=self._may_displace)[: self._max_running_count]

    def _may_displace(self, task: _Task) -> bool:
        return task not in self._running_tasks or task.is_displaceable()

    def _may_begin_step(self, task: _Task) -> bool:
        if task.result.done():
            return False
        if (start_time := self._get_reserved_time(task)) is None:
            return True
        step_seconds = self.estimate_speed().step_seconds
        if task.step_seconds > SLOW_STEP_FACTOR * step_seconds > 0:
            step_seconds = task.step_seconds
        return asyncio.get_running_loop().time() + step_seconds <= start_time

    def _get_reserved_time(self, task: _Task) -> float | None:
        """Return the start of the reservation, unless there is none or `task` may use it."""
        is_excluded = task.job.purpose is not Purpose.SLOT and self._may_displace(task)
        return self._reservation[0] if self._reservation and is_excluded else None

    async def _run_task(self, task: _Task) -> None:
        """Hold the device until `task` is finished, cancelled or displaced."""
        try:
            while task in self._select_tasks():
                task.is_interrupted = False
                await self._advance_task(task)
            if not task.result.done():
                if task.release_device:
                    await self._run_on_thread(task.release_device)
                self._waiting_tasks.append(task)
        except Exception as error:
            _clear_frames(error)
            if not task.result.done():
                task.errors.append(error)
                task.result.set_result(None)
        if task.result.done():
            task.discard_state()
        del self._running_tasks[task]
        self.reschedule_jobs()

    async def _advance_task(self, task: _Task) -> None:
        loop = asyncio.get_running_loop()
        start_time, start_cpu_seconds = loop.time(), time.process_time()
        is_paced = bool(task.paced_seconds) or self._duty_cycle < 1
        stops_after_step = is_paced or self._get_reserved_time(task) is not None
        outcome = await self._run_on_thread(partial(task.run_steps, stops_after_step))
        if task.paced_seconds:
            # Relative to the whole job, so that late timers do not add up.
            due_seconds = task.completed_share * task.paced_seconds - task.busy_seconds
            await asyncio.sleep(start_time + due_seconds - loop.time())
        busy_seconds = loop.time() - start_time
        task.busy_seconds += busy_seconds
        used_seconds = busy_seconds
        if not task.paced_seconds:
            # The time in which this process was paused or waited for a core is idle time already.
            used_seconds = min(busy_seconds, time.process_time() - start_cpu_seconds)
        idle_seconds = max(0, used_seconds / self._duty_cycle - busy_seconds)
        task.idle_seconds += idle_seconds
        if stops_after_step:
            task.step_seconds = used_seconds / self._duty_cycle
        if outcome and not task.result.done():
            task.result.set_result(*outcome)
            if task.job.purpose is not Purpose.DISPUTE and task.completed_share:
                seconds = (task.busy_seconds + task.idle_seconds) / task.completed_share
                self._speeds.append(
                    Speed(seconds / task.job.work_factor, seconds * task.max_step_share)
                )
        if self._duty_cycle < 1:
            await asyncio.sleep(idle_seconds)

    async def _run_on_thread(self, compute: Callable[[], T]) -> T:
        async with self._thread_permits:
            if self._is_inline:
                # One computation per iteration of the event loop, so that I/O continues.
                await asyncio.sleep(0)
                return compute()
            return await asyncio.get_running_loop().run_in_executor(None, compute)
