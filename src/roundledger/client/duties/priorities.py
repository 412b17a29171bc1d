"""The order in which a participant's duties get its device and its link.

| Rank | Job                                                                          |
|------|------------------------------------------------------------------------------|
| 0    | The own slot, once it has no slack before its deadline                       |
| 1    | Disputes, then audits of rounds before the slot's, except best-effort ones   |
| 2    | The own slot, then those of other hosts                                      |
| 3    | Disputes that have their verdict, then other audits                          |

Hosts are training on the contributions of rank 1, so a fake among them wastes the slot anyway. But
a late slot delays its own audit, so it yields only to first audits and their duplicates, and only
for the time of one execution. See journal/audits-at-acceptance.md.

The whole fleet waits for a recomputed slot. The first of a round is planned as if it had a round
length, and a further one has no slack. See journal/recomputation-at-scale.md.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import TypeVar

from roundledger.client.execution.compute import ComputeEngine, ComputeJob, Purpose, Rank
from roundledger.protocol.api.participation import AuditTask, DisputeTask
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import Slot
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)

T = TypeVar("T")

# A slot is planned to be computed this share of a round before its deadline, or earlier.
DEADLINE_MARGIN_ROUND_FRACTION = 0.15
# Factors on the measured durations of a contribution and of its upload.
COMPUTE_MARGIN = 1.15
UPLOAD_MARGIN = 1.5
# A round that has not opened this long after the last deadline may be waiting for audits.
MAX_OPENING_DELAY_ROUND_FRACTION = 0.1


class DevicePriorities:
    """Ranks the jobs of `engine`. All times are the event loop's."""

    def __init__(
        self, engine: ComputeEngine, participant_index: ParticipantIndex, round_ms: int
    ) -> None:
        # The duration of the latest upload.
        self.upload_seconds = 0.0
        self._engine = engine
        self._participant_index = participant_index
        self.round_seconds = round_ms / 1000
        self._audits: dict[Slot, tuple[int, AuditReason]] = {}
        self._decided_slots: set[Slot] = set()
        self._slot_round = 0
        # Of the latest slot. The engine's speed is that of a lower slot.
        self._work_factor = 1
        self._is_slot_urgent = False
        # Until when audits may precede the slot.
        self._yield_end_time = -math.inf
        self._urgency_timer: asyncio.TimerHandle | None = None
        engine.rank_job = self._rank_job

    def order_audits(self, tasks: Sequence[AuditTask]) -> None:
        self._audits = {
            task.header.body.slot: (index, task.reason) for index, task in enumerate(tasks)
        }
        self._engine.reschedule_jobs()

    def order_disputes(self, tasks: Sequence[DisputeTask]) -> None:
        slots = {task.header.body.slot for task in tasks if task.has_verdict}
        if slots != self._decided_slots:
            self._decided_slots = slots
            self._engine.reschedule_jobs()

    def plan_slot(
        self, round_number: int, deadline_time: float | None, work_factor: int = 1
    ) -> None:
        """Make room for a slot that has just opened. A recomputed one has no `deadline_time`."""
        loop, is_further = asyncio.get_running_loop(), round_number == self._slot_round
        self._slot_round, self._work_factor = round_number, work_factor
        if self._urgency_timer:
            self._urgency_timer.cancel()
        end_time = loop.time() + (0 if is_further else self.round_seconds)
        start_time = self._find_latest_start(end_time if deadline_time is None else deadline_time)
        self._yield_end_time = loop.time() + COMPUTE_MARGIN * self._estimate_slot_seconds()
        # Another job's step cannot be interrupted, so none may begin later than this.
        urgency_time = start_time - self._engine.estimate_speed().step_seconds
        self._is_slot_urgent = urgency_time <= loop.time()
        if not self._is_slot_urgent:
            self._urgency_timer = loop.call_at(urgency_time, self._expire_slack)
        if deadline_time is None:
            self._engine.cancel_reservation()
            self._engine.reschedule_jobs()
        else:
            self._engine.reserve_device(start_time, deadline_time)

    def release_slot(self) -> None:
        """End the reservation of a slot that was closed before its computation ended."""
        self._engine.cancel_reservation()

    def expect_slot(self, opening_time: float) -> None:
        """Keep a long step of an audit from delaying the slot of the round that opens next."""
        start_time = self._find_latest_start(opening_time + self.round_seconds)
        self._engine.reserve_device(
            max(opening_time, start_time),
            opening_time + MAX_OPENING_DELAY_ROUND_FRACTION * self.round_seconds,
        )

    def _estimate_slot_seconds(self) -> float:
        return self._engine.estimate_speed().contribution_seconds * self._work_factor

    def _find_latest_start(self, deadline_time: float) -> float:
        if not (compute_seconds := self._estimate_slot_seconds()):
            return -math.inf
        margin_seconds = max(
            DEADLINE_MARGIN_ROUND_FRACTION * self.round_seconds,
            UPLOAD_MARGIN * self.upload_seconds,
        )
        return deadline_time - margin_seconds - COMPUTE_MARGIN * compute_seconds

    def _expire_slack(self) -> None:
        self._is_slot_urgent = True
        self._engine.reschedule_jobs()

    def _rank_job(self, job: ComputeJob) -> Rank:
        slot = job.slot
        if job.purpose is Purpose.SLOT:
            return (0 if self._is_slot_urgent else 2, slot.host_index != self._participant_index)
        if job.purpose is Purpose.DISPUTE:
            return (3 if slot in self._decided_slots else 1, -1)
        # An audit that the ledger does not list is the participant's own choice.
        index, reason = self._audits.get(slot, (0, AuditReason.BEST_EFFORT))
        is_urgent = reason is not AuditReason.BEST_EFFORT and slot.round_number < self._slot_round
        if is_urgent:
            has_time = asyncio.get_running_loop().time() < self._yield_end_time
            is_urgent = has_time and reason.is_unanswered
        return (1 if is_urgent else 3, index)


class LoadPriorities:
    """Lets the download of a slot's base interrupt all others, which share its cache and link."""

    def __init__(self) -> None:
        self.foreground_count = 0
        self._idle_event = asyncio.Event()
        self._background_scopes: list[asyncio.Timeout] = []

    @contextmanager
    def load_in_foreground(self) -> Iterator[None]:
        self.foreground_count += 1
        self._idle_event.clear()
        for scope in self._background_scopes:
            if scope.when() is None:
                scope.reschedule(0)
        try:
            yield
        finally:
            self.foreground_count -= 1
            if not self.foreground_count:
                self._idle_event.set()

    async def load_in_background(self, load: Callable[[], Awaitable[T]]) -> T:
        """Start `load` again after each interruption. The cache keeps its progress."""
        while True:
            while self.foreground_count:
                await self._idle_event.wait()
            try:
                async with asyncio.timeout(None) as scope:
                    self._background_scopes.append(scope)
                    return await load()
            except TimeoutError:
                continue
            finally:
                self._background_scopes.remove(scope)
