"""A deterministic asyncio event loop with virtual time and simulated processes.

loop = SimulatedLoop(seed)
process = loop.create_process("replica-0")
process.start(replica.run())
loop.run(scenario())
"""

import asyncio
import contextvars
import heapq
import itertools
import math
import random
from collections import deque
from contextlib import suppress

DEFAULT_THREAD_DELAY_MS = (0.05, 2.0)
MAX_CALLBACKS_PER_INSTANT = 2_000_000
MAX_CLOSE_ATTEMPTS = 10
WALL_START_SECONDS = 1_800_000_000

CURRENT_PROCESS = contextvars.ContextVar("current_process", default=None)


class SimulationStalledError(Exception):
    """Nothing is scheduled, or callbacks keep running while no time passes."""


class ProcessKilled(BaseException):
    """Unwinds the `to_thread` work during which its own process was killed."""


class _Handle:
    __slots__ = ("arguments", "callback", "context")

    def __init__(self, callback, arguments, context):
        self.callback = callback
        self.arguments = arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = self.arguments = None

    def cancelled(self):
        return self.callback is None


class _NumberedTask(asyncio.Task):
    """`TaskGroup` cancels its tasks in set order, which must not depend on their addresses."""

    def __init__(self, number, coroutine, **options):
        self._number = number
        super().__init__(coroutine, **options)

    def __hash__(self):
        return self._number


class SimulatedProcess:
    """Owns every task and callback that its code creates. A restart is a new process."""

    def __init__(self, loop, name):
        self.loop = loop
        self.name = name
        self.is_alive = True
        self.is_running = True
        # The range of the delay before `to_thread` work runs. Raise it to model a slow disk.
        self.thread_delay_ms = DEFAULT_THREAD_DELAY_MS
        self.deferred_handles = []
        # What `loop.time()` and `loop.get_wall_time()` add to the true time in this process.
        self.monotonic_offset_seconds = self.wall_offset_seconds = 0.0

    def create_context(self):
        context = contextvars.Context()
        context.run(CURRENT_PROCESS.set, self)
        return context

    def call(self, function, *arguments):
        """Call `function` now, so that whatever it schedules belongs to this process."""
        return self.create_context().run(function, *arguments)

    def create_task(self, coroutine):
        """Run `coroutine` in this process. The task never finishes if the process is killed."""
        return self.loop.create_task(coroutine, context=self.create_context())

    def start(self, coroutine):
        """Like `create_task`, and an exception from `coroutine` fails the simulation."""
        task = self.create_task(coroutine)
        task.add_done_callback(
            lambda _: task.cancelled() or task.result(), context=contextvars.Context()
        )
        return task

    def pause(self):
        """Stop running this process's callbacks while time goes on, as SIGSTOP does."""
        self.is_running = False

    def resume(self):
        self.is_running = self.is_alive
        self.loop.ready_handles.extend(self.deferred_handles)
        self.deferred_handles = []

    def kill(self):
        """End the process as SIGKILL does: not even its `finally` blocks run.

        A call from this process's own `to_thread` work, through `MemoryDisk.before_write`, also
        aborts that work.
        """
        self.is_alive = self.is_running = False
        self.deferred_handles = []
        if self.loop.is_in_thread and CURRENT_PROCESS.get() is self:
            raise ProcessKilled


class SimulatedLoop(asyncio.AbstractEventLoop):
    def __init__(self, seed=0):
        self.random = random.Random(seed)
        self.ready_handles = deque()
        self.is_in_thread = False
        # Called whenever all callbacks of one instant have run; invariant checks go here.
        self.after_step = None
        # Events this close together run in one iteration, as they do on a busy event loop.
        self.batching_ms = 0
        # The share of the delay of `to_thread` work that passes between the work and its result.
        self.result_delay_share = 0
        self._now = 0.0
        self._timers = []
        self._timer_ids = itertools.count()
        self._task_numbers = itertools.count()
        # Strong references: collecting a killed process's task would run its `finally` blocks.
        self._tasks = {}
        self._unowned_context = contextvars.Context()
        self._errors = []
        self._is_closed = False

    def create_process(self, name):
        return SimulatedProcess(self, name)

    def run(self, coroutine):
        """Return the result of `coroutine` and close the loop, as `asyncio.run` does."""
        try:
            return self.run_until_complete(coroutine)
        finally:
            self.close()

    def run_until_complete(self, future):
        """Also raise any exception of a callback, or of a task whose result nobody retrieved."""
        future = asyncio.ensure_future(future, loop=self)
        asyncio._set_running_loop(self)
        try:
            while True:
                self._run_ready_handles()
                if self._errors:
                    raise self._errors.pop(0)
                if self.after_step:
                    self.after_step()
                if future.done():
                    return future.result()
                if not self.ready_handles:
                    self._advance_time()
        finally:
            asyncio._set_running_loop(None)

    def _run_ready_handles(self):
        ready_handles = self.ready_handles
        for _ in range(MAX_CALLBACKS_PER_INSTANT):
            if not ready_handles:
                handle = None  # In Python 3.12, a cancelled task's traceback keeps this frame.
                return
            handle = ready_handles.popleft()
            if handle.callback is not None:
                process = handle.context.get(CURRENT_PROCESS)
                if process is None or process.is_running:
                    handle.context.run(handle.callback, *handle.arguments)
                elif process.is_alive:
                    process.deferred_handles.append(handle)
        raise SimulationStalledError(f"busy loop at {self._now:.6f} s in {handle.callback}")

    def _advance_time(self):
        timers, batch_end = self._timers, math.inf
        while timers and (timers[0][0] < batch_end or not self.ready_handles):
            deadline, _, handle = heapq.heappop(timers)
            if handle.callback is not None:
                self._now = max(self._now, deadline)
                self.ready_handles.append(handle)
                batch_end = min(batch_end, deadline + self.batching_ms / 1000)
        if not self.ready_handles:
            raise SimulationStalledError(f"deadlock at {self._now:.6f} s: nothing is scheduled")

    def close(self):
        self._is_closed = True
        asyncio._set_running_loop(self)
        try:
            while self._tasks:
                task, _ = self._tasks.popitem()
                # Each attempt unwinds the coroutine up to its next `await` in a `finally` block.
                for _ in range(MAX_CLOSE_ATTEMPTS):
                    with suppress(Exception, BaseExceptionGroup, asyncio.CancelledError):
                        task.get_coro().close()
                        break
        finally:
            asyncio._set_running_loop(None)

    def time(self):
        process = CURRENT_PROCESS.get()
        return self._now + process.monotonic_offset_seconds if process else self._now

    def get_true_time(self):
        return self._now

    def get_wall_time(self):
        """A replacement for `time.time`."""
        process = CURRENT_PROCESS.get()
        return WALL_START_SECONDS + self._now + (process.wall_offset_seconds if process else 0)

    def step_monotonic_clock(self, process, step_seconds):
        """Advance one process's clock, which fires its timers early."""
        process.monotonic_offset_seconds += step_seconds
        for index, (deadline, timer_id, handle) in enumerate(self._timers):
            if handle.context.get(CURRENT_PROCESS) is process:
                self._timers[index] = (deadline - step_seconds, timer_id, handle)
        heapq.heapify(self._timers)

    def call_soon(self, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context)
        self.ready_handles.append(handle)
        return handle

    call_soon_threadsafe = call_soon

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(when - self.time(), callback, *arguments, context=context)

    def call_later(self, delay, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context)
        heapq.heappush(self._timers, (self._now + delay, next(self._timer_ids), handle))
        return handle

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, name=None, context=None):
        task = _NumberedTask(next(self._task_numbers), coro, loop=self, name=name, context=context)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop, context=self._unowned_context)
        return task

    def run_in_executor(self, executor, func, *arguments):
        """Run `func` inline after a seeded delay. A fault can strike before its result arrives."""
        future = self.create_future()
        process = CURRENT_PROCESS.get()
        delay_range_ms = process.thread_delay_ms if process else DEFAULT_THREAD_DELAY_MS
        delay_ms = self.random.uniform(*delay_range_ms)
        result_delay_ms = max(DEFAULT_THREAD_DELAY_MS[0], delay_ms * self.result_delay_share)

        def run_work():
            self.is_in_thread = True
            try:
                resolve, outcome = future.set_result, func(*arguments)
            except ProcessKilled:
                return
            except Exception as error:
                resolve, outcome = future.set_exception, error
            finally:
                self.is_in_thread = False
            self.call_later(result_delay_ms / 1000, lambda: future.done() or resolve(outcome))

        self.call_later(delay_ms * (1 - self.result_delay_share) / 1000, run_work)
        return future

    def call_exception_handler(self, context):
        if not self._is_closed:
            self._errors.append(context.get("exception") or RuntimeError(context["message"]))

    def get_debug(self):
        return False

    def is_running(self):
        return asyncio._get_running_loop() is self

    def is_closed(self):
        return self._is_closed


async def wait_until(condition, timeout_ms=60_000, interval_ms=5):
    """Poll `condition` and return its first true result, or raise `TimeoutError`."""
    async with asyncio.timeout(timeout_ms / 1000):
        while True:
            if result := condition():
                return result
            await asyncio.sleep(interval_ms / 1000)
