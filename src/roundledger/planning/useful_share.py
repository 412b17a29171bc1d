"""The part of the online fleet's compute that becomes training."""

from roundledger.ledger.state import LedgerState
from roundledger.planning.audits.auditors import WEIGHT_PER_AUDIT


def estimate_useful_share(state: LedgerState) -> float | None:
    """Compare the head's contributions with the idle capacity by which the auditors are weighted.

    A key without a weight counts as fully used. None: the leader has measured no key yet.
    """
    pool, commit = state.audits.pool, state.head_commit
    if not (commit and pool.weights):
        return None
    idle_count = sum(pool.weights.get(index, 0) for index in pool.online) / WEIGHT_PER_AUDIT
    return round(commit.contribution_count / max(1, commit.contribution_count + idle_count), 3)
