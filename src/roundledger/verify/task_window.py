"""A thread pool with backpressure, whose errors surface in order of submission."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ParamSpec, Self, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

TASKS_PER_THREAD = 4


class TaskWindow:
    """Tasks start in order, so a task may wait for any earlier one without a deadlock."""

    def __init__(self, thread_count: int) -> None:
        self._pool = ThreadPoolExecutor(thread_count)
        self._max_task_count = TASKS_PER_THREAD * thread_count
        self._result_getters: deque[Callable[[], object]] = deque()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        try:
            while error_type is None and self._result_getters:
                self._result_getters.popleft()()
        finally:
            self._pool.shutdown(cancel_futures=True)

    def submit_task(self, task: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """Wait for the oldest task if the window is full, and raise its error if it failed."""
        if len(self._result_getters) >= self._max_task_count:
            self._result_getters.popleft()()
        future = self._pool.submit(task, *args, **kwargs)
        self._result_getters.append(future.result)
        return future
