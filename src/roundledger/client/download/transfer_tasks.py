"""The tasks of a downloader's requests in flight, which can outlive the call that started them."""

import asyncio
from collections.abc import Coroutine
from typing import Any


class TransferTasks:
    def __init__(self) -> None:
        # Otherwise a task ends with the call that waits for it.
        self.keeps_tasks = False
        # Each with the timer that cancels it, while no call waits for it.
        self._tasks: dict[asyncio.Task[None], asyncio.TimerHandle | None] = {}

    def create_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._set_timer(task, None)
        return task

    def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()

    def cancel_later(self, task: asyncio.Task[None], delay_ms: int) -> None:
        """A call of `wait_for_task` revokes this."""
        if not task.done():
            self._set_timer(task, task.get_loop().call_later(delay_ms / 1000, task.cancel))

    async def wait_for_task(self, task: asyncio.Task[None], grace_ms: int) -> None:
        """Raise the task's error. If this call is cancelled, the task has `grace_ms` to end."""
        if not task.done():
            self._set_timer(task, None)
            try:
                await asyncio.wait([task])
            except asyncio.CancelledError:
                if self.keeps_tasks:
                    self.cancel_later(task, grace_ms)
                else:
                    task.cancel()
                raise
        if not task.cancelled():
            task.result()

    def _set_timer(self, task: asyncio.Task[None], timer: asyncio.TimerHandle | None) -> None:
        """Hosts that share a cache resume each other's tasks."""
        if task not in self._tasks:
            task.add_done_callback(self._remove_task)
        elif previous := self._tasks[task]:
            previous.cancel()
        self._tasks[task] = timer

    def _remove_task(self, task: asyncio.Task[None]) -> None:
        self._set_timer(task, None)
        del self._tasks[task]
        if not task.cancelled():
            task.exception()  # Nobody may be waiting for it.
