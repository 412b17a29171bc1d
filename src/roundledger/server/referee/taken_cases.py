"""The cases of other referees that this one runs as its own. See journal/referee-bursts.md."""

from collections.abc import Sequence

from roundledger.concurrency import get_monotonic_ms
from roundledger.server.referee.cases import Case

# In executions. An owner that has not settled a case within this time may be down.
TAKEOVER_EXECUTION_COUNT = 2
# A case that has run here for this share of an execution is finished here.
MIN_PROGRESS_FRACTION = 1 / 2


class TakenCases:
    def __init__(self, lane_count: int) -> None:
        self._lane_count = lane_count
        self._execution_ms = 0.0
        # By case: since when it is listed, and since when it has a lane.
        self._listed_ms: dict[Case, float] = {}
        self._started_ms: dict[Case, float] = {}

    def update_cases(self, ranked: Sequence[Case], execution_ms: float) -> None:
        now_ms, self._execution_ms = get_monotonic_ms(), execution_ms
        self._listed_ms = {case: self._listed_ms.get(case, now_ms) for case in ranked}
        running = ranked[: self._lane_count]
        self._started_ms = {case: self._started_ms.get(case, now_ms) for case in running}

    def select_cases(self) -> set[Case]:
        now_ms, execution_ms = get_monotonic_ms(), self._execution_ms
        if not execution_ms:
            return set()
        max_listed_ms = now_ms - TAKEOVER_EXECUTION_COUNT * execution_ms
        max_started_ms = now_ms - MIN_PROGRESS_FRACTION * execution_ms
        return {
            *(case for case, time_ms in self._listed_ms.items() if time_ms <= max_listed_ms),
            *(case for case, time_ms in self._started_ms.items() if time_ms <= max_started_ms),
        }
