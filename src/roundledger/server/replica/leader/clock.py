"""Ledger time, as the leader measures it."""

from collections import Counter

# The leader reads its clock at least this often.
CLOCK_INTERVAL_MS = 100
# A gap between two readings that exceeds both of these means that the process was paused or could
# not serve. Shorter ones cost hosts nothing, and a busy leader has many.
MAX_STEP_MS = 2 * CLOCK_INTERVAL_MS
MAX_STEP_ROUND_FRACTION = 1 / 50


class LedgerClock:
    """Counts monotonic time while the leader runs and has a quorum."""

    def __init__(self, time_ms: int, round_ms: int) -> None:
        self.round_ms = round_ms
        self.time_ms = time_ms
        # The time that was not counted, by cause.
        self.uncounted_ms: Counter[str] = Counter()
        self._last_reading_ms: int | None = None
        self._stop_cause: str | None = None

    def advance(self, now_ms: int) -> None:
        if self._last_reading_ms is not None:
            gap_ms = now_ms - self._last_reading_ms
            max_step_ms = max(MAX_STEP_MS, int(MAX_STEP_ROUND_FRACTION * self.round_ms))
            step_ms = 0 if self._stop_cause else min(gap_ms, max_step_ms)
            self.time_ms += step_ms
            if gap_ms > step_ms:
                self.uncounted_ms[self._stop_cause or "the leader was stalled"] += gap_ms - step_ms
        self._last_reading_ms, self._stop_cause = now_ms, None

    def stop(self, cause: str) -> None:
        """Do not count the time until the next `advance`."""
        self._stop_cause = cause
