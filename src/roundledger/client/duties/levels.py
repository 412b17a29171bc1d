"""Chooses a participant's work level from its measured speed, and confirms the level of a slot."""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from roundledger.client.calls.session import WITNESS_COUNT, Session
from roundledger.client.duties.context import ParticipantContext
from roundledger.client.duties.priorities import DEADLINE_MARGIN_ROUND_FRACTION, DevicePriorities
from roundledger.concurrency import TaskScope
from roundledger.protocol.api.levels import (
    GET_SLOT_LEVEL,
    REPORT_LEVEL,
    LevelDuties,
    LevelRequest,
    SlotLevelRead,
)
from roundledger.protocol.contributions import Slot
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.levels import DROP_SHARE, RISE_SHARE, LevelReport, encode_capacity
from roundledger.protocol.replies import RequestError, UnavailableError

# The time of its downloads is the median of this many slots.
TIMED_SLOT_COUNT = 3
MAX_START_DELAY_ROUND_FRACTION = 0.25
# An upper slot that is not delivered this share of a round before its deadline counts as missed.
# The report then still precedes the next round.
MISS_MARGIN_ROUND_FRACTION = 0.04
# After a miss, the key stays lower for the first number of rounds. Each further miss doubles that
# up to the second, and each delivered upper slot takes one round off.
MIN_BACKOFF_ROUND_COUNT, MAX_BACKOFF_ROUND_COUNT = 2, 64
# Every report is a ledger entry, so a capacity is reported again only if it has changed by this
# factor. Unless it has halved, the previous report must also be that many rounds old.
CAPACITY_TOLERANCE, CAPACITY_INTERVAL_ROUND_COUNT = 1.2, 4


async def confirm_level(session: Session, slot: Slot, is_upper: bool, source_name: str) -> bool:
    """Return whether two replicas give `slot` the upper level. `source_name` said `is_upper`."""
    levels = {source_name: is_upper}
    read = SlotLevelRead(round_number=slot.round_number, host_index=slot.host_index)
    witness_count = min(WITNESS_COUNT, len(session.replica_names))
    while list(levels.values()).count(is_upper) < witness_count:
        if len(levels) == len(session.replica_names):
            raise UnavailableError(f"the replicas disagree on the level of {slot}")
        name, reply = await session.select_replica(GET_SLOT_LEVEL, read, excluded_names=levels)
        if reply.is_upper is None:
            session.suspect_node(name)
            raise UnavailableError(f"{name} knows no level of round {slot.round_number}")
        levels[name] = is_upper = reply.is_upper
    return is_upper


class LevelSelector:
    """Keeps the key's report in the ledger current. All times are the event loop's."""

    def __init__(
        self,
        context: ParticipantContext,
        priorities: DevicePriorities,
        scope: TaskScope,
        is_auditor: bool,
    ) -> None:
        self._context = context
        self._priorities = priorities
        self._scope = scope
        self._is_auditor = is_auditor
        self._duties: LevelDuties | None = None
        # The replica that sent the latest duties.
        self.source_name = ""
        # From the start of each recent slot until it had its weights.
        self._load_seconds: deque[float] = deque(maxlen=TIMED_SLOT_COUNT)
        self._backoff_round_count = MIN_BACKOFF_ROUND_COUNT
        # The key stays lower until this round has opened.
        self._retry_round = 0
        self._was_late = False
        self._sent_report: LevelReport | None = None

    def update_duties(self, duties: LevelDuties | None, source_name: str) -> None:
        self._duties, self.source_name = duties, source_name
        self._report_changes()

    @contextmanager
    def time_slot(self, deadline_ms: float | None, is_upper: bool) -> Iterator[Callable[[], None]]:
        """Enclose the work on the key's own slot. Call the result once its weights are loaded."""
        loop, round_seconds = asyncio.get_running_loop(), self._priorities.round_seconds
        opening_time = (deadline_ms or math.inf) / 1000 - round_seconds
        miss_time = opening_time + (1 - MISS_MARGIN_ROUND_FRACTION) * round_seconds
        is_late = loop.time() > opening_time + MAX_START_DELAY_ROUND_FRACTION * round_seconds
        # One late start shows only that the key was absent when the round opened.
        was_absent, self._was_late = is_late and not self._was_late, is_late
        if was_absent or deadline_ms is None or not self._duties:
            yield lambda: None
            return
        timer = loop.call_at(miss_time, self._record_miss) if is_upper else None
        try:
            yield lambda: self._load_seconds.append(loop.time() - opening_time)
        finally:
            if timer:
                timer.cancel()
        if is_upper and loop.time() < miss_time:
            self._backoff_round_count = max(MIN_BACKOFF_ROUND_COUNT, self._backoff_round_count - 1)
        self._report_changes()

    def _record_miss(self) -> None:
        if self._duties:
            self._retry_round = self._duties.last_opened_round + self._backoff_round_count
            self._backoff_round_count = min(MAX_BACKOFF_ROUND_COUNT, 2 * self._backoff_round_count)
            self._report_changes()

    def _report_changes(self) -> None:
        duties = self._duties
        lower_seconds = self._context.engine.estimate_speed().contribution_seconds
        if not (duties and duties.upper_step_factor > 1 and duties.last_opened_round):
            return
        if self._context.settings.is_host and not (self._load_seconds or self._retry_round):
            return  # After a restart, the logged report holds until a slot is timed.
        upper_seconds = lower_seconds * duties.upper_step_factor
        is_upper = self._fits_upper_slot(duties, upper_seconds)
        own_seconds = upper_seconds if is_upper else lower_seconds * self._context.settings.is_host
        report = LevelReport(
            audit_capacity=self._compute_capacity(own_seconds, upper_seconds),
            is_upper=is_upper,
            participant_index=self._context.participant_index,
            round_number=RoundNumber(duties.last_opened_round),
        )
        # The duties of the round in which a report was sent may not show it yet.
        sent = self._sent_report
        previous = sent if sent and sent.round_number == report.round_number else duties.report
        if report.supersedes(previous) and _differs_enough(report, previous):
            self._sent_report = report
            self._scope.create_task(self._send_report(report))

    def _fits_upper_slot(self, duties: LevelDuties, upper_seconds: float) -> bool:
        if not (upper_seconds and self._load_seconds):
            return False
        available_seconds = (
            (1 - DEADLINE_MARGIN_ROUND_FRACTION) * self._priorities.round_seconds
            - sorted(self._load_seconds)[(len(self._load_seconds) - 1) // 2]
            - self._priorities.upload_seconds
        )
        share = DROP_SHARE if duties.report and duties.report.is_upper else RISE_SHARE
        may_retry = duties.last_opened_round >= self._retry_round
        return may_retry and upper_seconds <= share * available_seconds

    def _compute_capacity(self, own_seconds: float, upper_seconds: float) -> int:
        if not (self._is_auditor and upper_seconds):
            return 0
        audit_count = (self._priorities.round_seconds - own_seconds) / upper_seconds
        max_count = self._context.settings.max_audits_per_round
        return encode_capacity(min(audit_count, max_count or audit_count))

    async def _send_report(self, report: LevelReport) -> None:
        request = LevelRequest(self._context.sign_statement(report))
        with suppress(RequestError):  # The next round's duties show whether it is logged.
            await self._context.session.call_replica(REPORT_LEVEL, request)


def _differs_enough(report: LevelReport, previous: LevelReport | None) -> bool:
    if previous is None:
        return report.is_upper or report.audit_capacity > 0
    old, new = previous.audit_capacity, report.audit_capacity
    is_due = report.round_number >= previous.round_number + CAPACITY_INTERVAL_ROUND_COUNT
    has_changed = max(old, new) > CAPACITY_TOLERANCE * min(old, new)
    return report.is_upper != previous.is_upper or 2 * new < old or (is_due and has_changed)
