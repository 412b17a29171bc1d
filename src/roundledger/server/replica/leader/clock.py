"""Ledger time, as the leader measures it."""

# The leader reads its clock at least this often.
CLOCK_INTERVAL_MS = 100
# A longer gap between two readings means that the process was paused or could not serve.
MAX_STEP_MS = 2 * CLOCK_INTERVAL_MS


class LedgerClock:
    """Counts monotonic time while the leader runs and has a quorum."""

    def __init__(self, time_ms: int) -> None:
        self.time_ms = time_ms
        self._last_reading_ms: int | None = None

    def advance(self, now_ms: int) -> None:
        if self._last_reading_ms is not None:
            self.time_ms += min(now_ms - self._last_reading_ms, MAX_STEP_MS)
        self._last_reading_ms = now_ms

    def stop(self) -> None:
        """Do not count the time until the next `advance`."""
        self._last_reading_ms = None
