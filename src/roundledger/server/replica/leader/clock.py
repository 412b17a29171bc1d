"""Ledger time, as the leader measures it."""

from collections import Counter

from roundledger.ledger.state import LedgerState
from roundledger.planning.intervals import scale_timeout_ms

# The leader reads its clock at least this often.
CLOCK_INTERVAL_MS = 100
# A gap between two readings that exceeds both of these means that the process was paused or could
# not serve. Shorter ones cost hosts nothing, and a busy leader has many.
MAX_STEP_MS = 2 * CLOCK_INTERVAL_MS
MAX_STEP_ROUND_FRACTION = 1 / 50
# While a plan has not committed for both of these, nobody can challenge either. A leader on a busy
# core needs seconds for each plan, and shorter delays cost a long round and window nothing.
MAX_COMMIT_DELAY_MS = 1_000
MAX_COMMIT_DELAY_FRACTION = 1 / 20
COMMIT_DELAY_CAUSE = "no quorum of the replicas stored an entry"


def compute_max_step_ms(state: LedgerState) -> int:
    """A large fleet lengthens the leader's own steps, such as a draw or a check of its state."""
    fleet_ms = scale_timeout_ms(state.manifest, MAX_STEP_MS, len(state.active_hosts))
    return max(fleet_ms, int(MAX_STEP_ROUND_FRACTION * state.policy.round_ms))


def compute_max_commit_delay_ms(state: LedgerState) -> int:
    period_ms = min(state.policy.round_ms, state.policy.window_ms)
    return max(MAX_COMMIT_DELAY_MS, int(MAX_COMMIT_DELAY_FRACTION * period_ms))


class LedgerClock:
    """Counts monotonic time while the leader runs and has a quorum."""

    def __init__(self, time_ms: int, max_step_ms: int) -> None:
        self.max_step_ms = max_step_ms
        self.time_ms = time_ms
        # The time that was not counted, by cause.
        self.uncounted_ms: Counter[str] = Counter()
        # The total that stalls and slow commits have cost, which a faster leader might avoid.
        self.delayed_ms = 0
        self._last_reading_ms: int | None = None
        self._stop_cause: str | None = None

    def advance(self, now_ms: int) -> None:
        if self._last_reading_ms is not None:
            gap_ms = now_ms - self._last_reading_ms
            step_ms = 0 if self._stop_cause else min(gap_ms, self.max_step_ms)
            self.time_ms += step_ms
            if gap_ms > step_ms:
                self.uncounted_ms[self._stop_cause or "the leader was stalled"] += gap_ms - step_ms
                if self._stop_cause in (None, COMMIT_DELAY_CAUSE):
                    self.delayed_ms += gap_ms - step_ms
        self._last_reading_ms, self._stop_cause = now_ms, None

    def stop(self, cause: str) -> None:
        """Do not count the time until the next `advance`."""
        self._stop_cause = cause
