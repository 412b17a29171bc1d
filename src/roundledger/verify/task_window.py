"""A thread pool with backpressure, whose errors surface in order of submission."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, ParamSpec, Self, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

TASKS_PER_THREAD = 4


class TaskWindow:
    """Tasks start in order, so a task may wait for any earlier one without a deadlock."""

    def __init__(self, thread_count: int) -> None:
        self._pool = ThreadPoolExecutor(thread_count)
        self._max_task_count = TASKS_PER_THREAD * thread_count
        self._futures: deque[Future[Any]] = deque()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        try:
            while error_type is None and self._futures:
                self._futures.popleft().result()
        finally:
            self._pool.shutdown(cancel_futures=True)

    def submit_task(self, task: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """Wait for the oldest task if the window is full, and raise its error if it failed."""
        while self._futures and self._futures[0].done() and not self._futures[0].exception():
            self._futures.popleft()  # Its result can be a whole stripe.
        if len(self._futures) >= self._max_task_count:
            self._futures.popleft().result()
        future = self._pool.submit(task, *args, **kwargs)
        self._futures.append(future)
        return future
