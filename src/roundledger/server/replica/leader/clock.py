"""Ledger time, as the leader measures it."""

# The leader reads its clock at least this often.
CLOCK_INTERVAL_MS = 100
# A gap between two readings that exceeds both of these means that the process was paused or could
# not serve. Shorter ones cost hosts nothing, and a busy leader has many.
MAX_STEP_MS = 2 * CLOCK_INTERVAL_MS
MAX_STEP_ROUND_FRACTION = 1 / 50


class LedgerClock:
    """Counts monotonic time while the leader runs and has a quorum."""

    def __init__(self, time_ms: int, round_ms: int) -> None:
        self._max_step_ms = max(MAX_STEP_MS, int(MAX_STEP_ROUND_FRACTION * round_ms))
        self.time_ms = time_ms
        self._last_reading_ms: int | None = None

    def advance(self, now_ms: int) -> None:
        if self._last_reading_ms is not None:
            self.time_ms += min(now_ms - self._last_reading_ms, self._max_step_ms)
        self._last_reading_ms = now_ms

    def stop(self) -> None:
        """Do not count the time until the next `advance`."""
        self._last_reading_ms = None
