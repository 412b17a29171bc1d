"""Tasks, timeouts and the clock, for the asyncio code of nodes and clients alike."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from types import TracebackType
from typing import Any, Self, TypeVar

# Hashing fewer bytes takes less time than a switch to a thread.
MAX_INLINE_BYTES = 256 * 1024

T = TypeVar("T")


class TaskScope:
    """A task group that cancels its tasks at the end of the block and raises its first error."""

    def __init__(self) -> None:
        self._group = asyncio.TaskGroup()
        self._tasks: dict[asyncio.Task[Any], None] = {}

    async def __aenter__(self) -> Self:
        await self._group.__aenter__()
        return self

    async def __aexit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        for task in self._tasks:
            task.cancel()
        if isinstance(error, asyncio.CancelledError):
            # The group would raise it again, in a reference cycle that keeps every cancelled
            # frame, and the weights in it, until a full collection. It propagates without that.
            error_type = error = traceback = None
        try:
            await self._group.__aexit__(error_type, error, traceback)
        except BaseExceptionGroup as errors:
            first_error = errors.exceptions[0]
            raise first_error from first_error.__cause__
        finally:
            # The group refers to the current task, which would close another such cycle.
            self._group = asyncio.TaskGroup()

    def create_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = self._group.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task


async def run_concurrently(coroutines: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Return the results in order. The first exception cancels the other coroutines."""
    pending = list(coroutines)
    if len(pending) <= 1:
        return [await pending[0]] if pending else []
    async with TaskScope() as scope:
        tasks = [scope.create_task(coroutine) for coroutine in pending]
        return [await task for task in tasks]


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
