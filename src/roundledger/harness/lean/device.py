"""The time that a lean participant's executions take: one at a time, the most urgent first."""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from roundledger.protocol.api.participation import AuditTask
from roundledger.protocol.contributions import Slot


@dataclass(slots=True, eq=False)
class Job:
    slot: Slot
    # None if the job fills `slot`.
    audit: AuditTask | None
    remaining_seconds: float
    # From its end on the device until the duties list it again.
    is_finished: bool = False
    # Duties that list it at a later log index show that its answer has not counted.
    answer_index: float = float("inf")


class Device:
    """A more urgent job suspends the running one, which keeps its progress."""

    def __init__(self, on_finished: Callable[[list[Job]], object]) -> None:
        self._on_finished = on_finished
        self._jobs: Sequence[Job] = ()
        self._running: Job | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._end_seconds = 0.0

    def replace_jobs(self, jobs: Sequence[Job]) -> None:
        """`jobs` are in order of urgency."""
        self._jobs, finished = jobs, []
        for job in jobs:
            if job.is_finished:
                continue
            if job.remaining_seconds:
                self._run_job(job)
                break
            job.is_finished = True
            finished.append(job)
        else:
            self._run_job(None)
        if finished:
            self._on_finished(finished)

    def _run_job(self, job: Job | None) -> None:
        if job is self._running:
            return
        loop = asyncio.get_running_loop()
        if self._running and self._timer:
            self._timer.cancel()
            self._running.remaining_seconds = max(0, self._end_seconds - loop.time())
        self._running = job
        if job:
            self._end_seconds = loop.time() + job.remaining_seconds
            self._timer = loop.call_later(job.remaining_seconds, self._finish_job, job)

    def _finish_job(self, job: Job) -> None:
        job.remaining_seconds, self._running = 0, None
        self.replace_jobs(self._jobs)
