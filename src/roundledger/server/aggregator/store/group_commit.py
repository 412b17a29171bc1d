"""Batches of blocking writes that follow each other without waiting for the event loop.

An iteration of a busy event loop takes longer than a write and its sync, so a `Batcher`, which
needs three iterations between batches, would leave the disk idle. See journal/upload-path.md.
"""

import asyncio
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


@dataclass(eq=False)
class _Batch(Generic[ItemT]):
    items: list[ItemT] = field(default_factory=list)
    completions: list[asyncio.Future[BaseException | None]] = field(default_factory=list)


class GroupCommit(Generic[ItemT, ResultT]):
    """Occupies at most two threads: one writes a batch, and the other awaits its turn."""

    def __init__(
        self,
        write_batch: Callable[[list[ItemT]], ResultT],
        on_written: Callable[[list[ItemT], ResultT], None],
    ) -> None:
        """`write_batch` runs on a thread, and `on_written` then on the event loop."""
        self._write_batch = write_batch
        self._on_written = on_written
        self._write_lock = threading.Lock()
        # Guards `_open_batch`, which takes items until its thread has the turn.
        self._batch_lock = threading.Lock()
        self._open_batch: _Batch[ItemT] | None = None
        self._jobs: set[asyncio.Future[ResultT]] = set()

    def submit_items(self, items: Sequence[ItemT]) -> asyncio.Future[BaseException | None]:
        """Return a future for the error of their batch. Cancelling it does not stop the write."""
        loop = asyncio.get_running_loop()
        with self._batch_lock:
            if (batch := self._open_batch) is None:
                batch = self._open_batch = _Batch()
                job = loop.run_in_executor(None, self._run_batch, batch)
                job.add_done_callback(partial(self._finish_batch, batch))
                self._jobs.add(job)
            batch.items += items
        batch.completions.append(loop.create_future())
        return batch.completions[-1]

    def is_idle(self) -> bool:
        return not self._jobs

    async def wait_until_idle(self) -> None:
        while self._jobs:
            await asyncio.wait(self._jobs)

    def _run_batch(self, batch: _Batch[ItemT]) -> ResultT:
        with self._write_lock:
            with self._batch_lock:
                self._open_batch = None
            return self._write_batch(batch.items)

    def _finish_batch(self, batch: _Batch[ItemT], job: asyncio.Future[ResultT]) -> None:
        self._jobs.remove(job)
        if (error := job.exception()) is None:
            self._on_written(batch.items, job.result())
        for completion in batch.completions:
            if not completion.done():
                completion.set_result(error)
