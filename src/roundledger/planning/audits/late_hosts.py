"""Finds the hosts whose own slot is overdue. They are absent or slow, so draws skip them.

See journal/first-audits-before-repeats.md.
"""

import numpy as np

from roundledger.ledger.state import LedgerState
from roundledger.planning.audits.answer_times import select_filled_hosts
from roundledger.planning.audits.devices import DeviceEstimator
from roundledger.planning.audits.queues import count_excess_rounds
from roundledger.protocol.identifiers import ParticipantIndex

# A slot is overdue after this multiple of its host's median time.
LATE_FACTOR = 1.2
# If over 1 / this of the due slots are overdue, the servers are the probable cause.
MAX_LATE_DIVISOR = 5
# In round lengths before the deadline. The hosts return in time for the next allocation.
RETURN_MARGIN = 0.1


def find_late_hosts(
    state: LedgerState, estimator: DeviceEstimator, time_ms: int
) -> set[ParticipantIndex]:
    """Return none while the fleet has time for duplicates, which need no change of the pool."""
    table, round_ = state.table, state.open_round
    if (
        not (round_ and state.audits.pool.repeat_weights and count_excess_rounds(state))
        or round_.has_roster
        or time_ms >= round_.deadline_ms - RETURN_MARGIN * state.policy.round_ms
    ):
        return set()
    timeouts_ms = LATE_FACTOR * estimator.estimate_slot_times_ms()
    due_count = np.count_nonzero(round_.opened_ms + timeouts_ms <= time_ms)
    # A host may have run an audit before its slot.
    starts_ms = np.maximum(round_.opened_ms, table.participants["answer_ms"])
    late = np.flatnonzero((starts_ms + timeouts_ms <= time_ms) & ~select_filled_hosts(round_))
    return set(table.list_indexes(late)) if MAX_LATE_DIVISOR * len(late) <= due_count else set()
