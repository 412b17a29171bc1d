"""Which headers the leader withholds until the referee has confirmed their executor's work."""

from roundledger.ledger.audits.trials import needs_trial
from roundledger.ledger.conditions import count_delivered_slots
from roundledger.ledger.state import LedgerState
from roundledger.protocol.contributions import Header


def must_await_trial(state: LedgerState, header: Header, time_ms: int) -> bool:
    """A withheld header costs at most its slot, and a fake that is summed restarts a round.

    `header` is admissible. No round that needs it waits for the referee beyond its deadline.
    """
    if not needs_trial(state, header.executor_index):
        return False
    round_ = state.rounds[header.slot.round_number]
    is_needed = count_delivered_slots(state, round_) < state.policy.min_contributions
    is_recomputed = header.slot.host_index in round_.host_indexes
    return not (is_recomputed or (is_needed and time_ms >= round_.deadline_ms))
