"""Tasks, timeouts and the clock, for the asyncio code of nodes and clients alike."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextlib import suppress
from types import TracebackType
from typing import Any, Self, TypeVar, cast

# Hashing fewer bytes takes less time than a switch to a thread.
MAX_INLINE_BYTES = 256 * 1024

T = TypeVar("T")


class TaskScope:
    """A task group that cancels its tasks at the end of the block and raises its first error.

    A cancellation from outside takes precedence over that error. `asyncio.TaskGroup` drops the
    cancellation instead, so a loop that handles the error would outlive its node's shutdown.
    """

    def __init__(self) -> None:
        self._tasks: dict[asyncio.Task[Any], None] = {}
        # The task that runs the block, until the block ends.
        self._owner: asyncio.Task[Any] | None = None
        self._initial_cancel_count = 0
        self._task_error: BaseException | None = None
        self._all_done: asyncio.Future[None] | None = None

    async def __aenter__(self) -> Self:
        self._owner = cast(asyncio.Task[Any], asyncio.current_task())
        self._initial_cancel_count = self._owner.cancelling()
        return self

    async def __aexit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        owner, self._owner = cast(asyncio.Task[Any], self._owner), None
        if self._task_error:
            owner.uncancel()
        else:
            self._cancel_tasks()
        is_cancelled = False
        while self._tasks:
            self._all_done = owner.get_loop().create_future()
            try:
                await self._all_done
            except asyncio.CancelledError:
                is_cancelled = True
        task_error, self._task_error = self._task_error, None
        is_cancelled |= owner.cancelling() > self._initial_cancel_count
        # A reference cycle through this frame would keep every cancelled frame, and the weights
        # in it, until a full collection.
        del owner
        if error and not isinstance(error, Exception | asyncio.CancelledError):
            return
        if is_cancelled:
            if isinstance(error, asyncio.CancelledError):
                return
            raise asyncio.CancelledError
        if task_error:
            raise task_error from task_error.__cause__

    def create_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Once the block is ending, the task is cancelled before it starts."""
        task = asyncio.get_running_loop().create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._remove_task)
        if self._owner is None or self._task_error:
            task.cancel()
        return task

    def _cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _remove_task(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()) and not self._task_error:
            self._task_error = error
            if self._owner:
                self._cancel_tasks()
                self._owner.cancel()
        if not self._tasks and self._all_done and not self._all_done.done():
            self._all_done.set_result(None)


async def run_concurrently(coroutines: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Return the results in order. The first exception cancels the other coroutines."""
    pending = list(coroutines)
    if len(pending) <= 1:
        return [await pending[0]] if pending else []
    async with TaskScope() as scope:
        tasks = [scope.create_task(coroutine) for coroutine in pending]
        return [await task for task in tasks]


async def retry_until_success(
    attempt: Callable[[], Awaitable[T]],
    error_types: type[Exception] | tuple[type[Exception], ...],
    delay_ms: float,
    on_error: Callable[[Exception, int], None] | None = None,
) -> T:
    """Repeat `attempt` after each of `error_types`. `on_error` also gets the failure count."""
    failure_count = 0
    while True:
        try:
            return await attempt()
        except error_types as error:
            failure_count += 1
            if on_error:
                on_error(error, failure_count)
        await asyncio.sleep(delay_ms / 1000)


async def compute_by_size(byte_count: int, compute: Callable[[], T]) -> T:
    """Run `compute`, which processes `byte_count` bytes, on a thread unless it is brief."""
    return compute() if byte_count <= MAX_INLINE_BYTES else await asyncio.to_thread(compute)


async def wait_for_event(event: asyncio.Event, timeout_ms: int) -> None:
    """Return once `event` is set, or after `timeout_ms`."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_ms / 1000):
            await event.wait()


def get_monotonic_ms() -> int:
    """Return the event loop's time, which the simulator controls."""
    return round(asyncio.get_running_loop().time() * 1000)


async def await_shielded(awaitable: Awaitable[T]) -> T:
    """Return the result of `awaitable`, which continues if the caller is cancelled.

    Its error is then dropped. Since Python 3.14, `asyncio.shield` logs it with a traceback.
    """
    future = asyncio.ensure_future(awaitable)
    if not future.done():
        future.add_done_callback(lambda _: future.cancelled() or future.exception())
        await asyncio.wait([future])
    return future.result()
