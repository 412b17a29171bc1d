"""The spacing of messages whose cost to the leader grows with the number of aggregators."""

from roundledger.ledger.state import LedgerState

BATCHING_MS_PER_AGGREGATOR = 10
MAX_BATCHING_MS = 500
MIN_BATCHES_PER_ROUND = 200


def compute_batching_ms(state: LedgerState) -> int:
    """Return for how long acceptances, draws and passes may wait for others in an open round.

    The leader sends each entry to every aggregator. See journal/real-size.md.
    """
    if state.policy.seal_when_complete:
        return 0  # Any delay would lengthen the round.
    return min(
        MAX_BATCHING_MS,
        BATCHING_MS_PER_AGGREGATOR * state.manifest.aggregator_count,
        state.policy.round_ms // MIN_BATCHES_PER_ROUND,
    )


def compute_remaining_ms(state: LedgerState) -> int:
    """Return the time from the latest entry to the open round's deadline, or 0."""
    round_ = state.open_round
    return max(0, round_.deadline_ms - state.time_ms) if round_ and not round_.has_roster else 0
