"""Divides a new round's first audits among the auditors, by weight and without replacement.

See journal/audits-at-acceptance.md for the attack that each rule prevents.
"""

import numpy as np

from roundledger.ledger.audits.pool import (
    TOTAL_SHARE,
    compute_cap_size,
    compute_shares,
    invalidate_draws,
    is_pool_short,
)
from roundledger.ledger.audits.state import Allocation
from roundledger.ledger.state import LedgerState
from roundledger.protocol.identifiers import ParticipantIndex

# Positions that no host gets keep late hosts from inferring theirs from the earlier draws.
MIN_UNUSED_POSITION_COUNT = 600


def _list_expected_hosts(state: LedgerState) -> list[ParticipantIndex]:
    """Hosts that have left get no position, or the draws would become less even."""
    recent_rounds = list(state.rounds.values())[-2:]
    if not recent_rounds:
        return sorted(state.active_hosts)
    recent_hosts = set().union(*(round_.host_indexes for round_ in recent_rounds))
    for index in reversed(state.participants):
        if state.participants[index].enroll_index < recent_rounds[0].open_index:
            break
        recent_hosts.add(index)
    return sorted(recent_hosts & state.active_hosts)


def _compute_carry_over(state: LedgerState, previous: Allocation) -> dict[ParticipantIndex, int]:
    """Return each key's unused positions beyond its share of them, with `TOTAL_SHARE` for one."""
    pool, drawn_counts = state.audits.pool, state.table.participants["drawn_count"]
    unused_count = previous.position_count - int(drawn_counts.sum(dtype=np.int64))
    counts = drawn_counts[state.table.find_participants(pool.target_shares)].tolist()
    return {
        index: pool.balances[index] - count * TOTAL_SHARE - share * unused_count
        for (index, share), count in zip(pool.target_shares.items(), counts, strict=True)
    }


def count_positions(host_count: int) -> int:
    return host_count + max(host_count, MIN_UNUSED_POSITION_COUNT)


def build_allocation(state: LedgerState, previous: Allocation | None) -> Allocation | None:
    """Fix the weights of a new round, and carry over the positions that `previous` did not use."""
    pool = state.audits.pool
    invalidate_draws(state)
    carry_over = _compute_carry_over(state, previous) if previous else {}
    pool.weights |= pool.next_weights
    pool.next_weights, state.table.participants["drawn_count"] = {}, 0
    if not pool.ready or is_pool_short(pool):
        return None
    pool.target_shares = compute_shares(pool.ready, pool.weights, compute_cap_size(pool))
    host_indexes = _list_expected_hosts(state)
    count = count_positions(len(host_indexes))
    # Positions above the cap stay owed, or a capped key would on average get less than the cap.
    pool.balances = {
        index: max(0, share * count + min(share * count, carry_over.get(index, 0)))
        for index, share in pool.target_shares.items()
    }
    shares = compute_shares(pool.balances, pool.balances, compute_cap_size(pool))
    return Allocation(host_indexes, count, shares, compute_cap_size(pool))
