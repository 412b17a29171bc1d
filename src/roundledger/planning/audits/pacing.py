"""Spaces the rounds evenly while the auditors cannot keep up."""

from itertools import pairwise
from statistics import median

from roundledger.ledger.audits.hooks import count_backlog_rounds
from roundledger.ledger.state import LedgerState
from roundledger.planning.audits.queues import count_excess_rounds
from roundledger.planning.incidents import find_incident_blocker
from roundledger.protocol.api.reads import Blocker

# Pacing starts this many rounds below the backlog bound or the history bound.
BACKLOG_MARGIN = 2
# Below 1, so that the pace rises again as far as the auditors allow.
INTERVAL_FACTOR = 0.9
# With fewer intervals, one outage could set their median.
MIN_INTERVAL_COUNT = 5


def find_pace_blocker(state: LedgerState, time_ms: int) -> Blocker | None:
    """Without this, rounds would open in bursts, whenever the last audit of an old one ends."""
    if blocker := find_incident_blocker(state, time_ms):
        return blocker
    deadlines_ms = [round_.deadline_ms for round_ in state.rounds.values()]
    if len(deadlines_ms) <= MIN_INTERVAL_COUNT or state.head_round < state.last_opened_round:
        return None
    interval_ms = median(later - earlier for earlier, later in pairwise(deadlines_ms))
    pause_ms = int(INTERVAL_FACTOR * interval_ms) - state.policy.round_ms
    if pause_ms <= 0 or time_ms >= deadlines_ms[-1] + pause_ms:
        return None
    policy = state.policy
    # Repeats follow first audits, so a fleet without time for both reaches the history bound.
    awaits_repeats = (
        state.audits.pool.repeat_weights
        and count_excess_rounds(state)
        and len(state.rounds) >= policy.history_bound - BACKLOG_MARGIN
    )
    has_backlog = count_backlog_rounds(state) >= max(2, policy.backlog_bound - BACKLOG_MARGIN)
    if not (awaits_repeats or has_backlog):
        return None
    return Blocker(
        "audit_pace", f"audits get {pause_ms} ms between rounds, because they are behind"
    )
