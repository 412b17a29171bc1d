"""Which headers the leader withholds until the referee has confirmed their executor's work."""

from roundledger.ledger.audits.trials import needs_trial
from roundledger.ledger.conditions import count_delivered_slots
from roundledger.ledger.state import LedgerState
from roundledger.protocol.contributions import Header


def must_await_trial(state: LedgerState, header: Header, time_ms: int) -> bool:
    """A withheld header costs at most its slot, and a fake that is summed restarts a round.

    `header` is admissible. A round that lacks `min_contributions` takes it at its deadline.
    """
    if not needs_trial(state, header.executor_index):
        return False
    round_ = state.rounds[header.slot.round_number]
    is_needed = count_delivered_slots(state, round_) < state.policy.min_contributions
    return not (is_needed and time_ms >= round_.deadline_ms)
