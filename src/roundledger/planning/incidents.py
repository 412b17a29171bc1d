"""Spaces new rounds while keys are being convicted faster than the referee checks their work.

Each round that is not final adds a check to every later conviction. The pause also lets the audits
find the head's other fakes before hosts train on them. See journal/presumed-fakes.md.
"""

from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.reads import Blocker

# The keys whose struck work awaits the referee.
MIN_INCIDENT_KEY_COUNT = 3
# In round lengths: the longest pause, and the time after which the convictions count as ended.
MAX_PAUSE_ROUNDS, QUIET_ROUNDS = 0.75, 2
# In round lengths. A referee that is less late than this catches up without a pause.
OVERDUE_ROUNDS = 0.5


def find_incident_blocker(state: LedgerState, time_ms: int) -> Blocker | None:
    """Delay a new round while struck work holds a round whose window has ended."""
    oldest, round_ms = state.oldest_round, state.policy.round_ms
    if (
        not (oldest and oldest.struck and oldest.window_start_ms is not None and state.rollbacks)
        or state.head_round < state.last_opened_round
        or time_ms >= state.last_deadline_ms + MAX_PAUSE_ROUNDS * round_ms
        or time_ms >= state.rollbacks[-1].time_ms + QUIET_ROUNDS * round_ms
        or time_ms
        < oldest.window_start_ms + state.get_window_ms(oldest) + OVERDUE_ROUNDS * round_ms
        or all(item.finding for item in oldest.struck.values())
    ):
        return None
    struck = (item for round_ in state.rounds.values() for item in round_.struck.values())
    key_count = len({item.executor_index for item in struck if item.finding is None})
    if key_count < MIN_INCIDENT_KEY_COUNT:
        return None
    return Blocker("audit_pace", f"the referee is checking the work of {key_count} convicted keys")
