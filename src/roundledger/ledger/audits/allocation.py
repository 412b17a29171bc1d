"""Divides a new round's first audits among the auditors, by weight and without replacement.

See journal/audits-at-acceptance.md for the attack that each rule prevents.
"""

import numpy as np

from roundledger.ledger.audits.pool import (
    compute_cap_size,
    invalidate_draws,
    is_pool_short,
)
from roundledger.ledger.audits.shares import TOTAL_SHARE, compute_ready_shares, compute_shares
from roundledger.ledger.audits.state import Allocation
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import Integers, Records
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


def _compute_carry_over(participants: Records, previous: Allocation) -> Integers:
    """Return each key's unused positions beyond its share of them, with `TOTAL_SHARE` for one."""
    drawn_counts, shares = (
        participants["drawn_count"].astype(np.int64),
        participants["target_share"],
    )
    unused_count = previous.position_count - drawn_counts.sum()
    carry_over = participants["balance"] - drawn_counts * TOTAL_SHARE - shares * unused_count
    return np.where(shares, carry_over, 0)


def count_positions(host_count: int) -> int:
    return host_count + max(host_count, MIN_UNUSED_POSITION_COUNT)


def build_allocation(state: LedgerState, previous: Allocation | None) -> Allocation | None:
    """Fix the weights of a new round, and carry over the positions that `previous` did not use."""
    pool, table, participants = state.audits.pool, state.table, state.table.participants
    invalidate_draws(state)
    carry_over = _compute_carry_over(participants, previous) if previous else 0
    pool.weights |= pool.next_weights
    pool.next_weights, participants["drawn_count"] = {}, 0
    if not pool.ready or is_pool_short(pool):
        return None
    ready, participants["target_share"] = np.flatnonzero(participants["is_ready"]), 0
    participants["target_share"][ready] = compute_ready_shares(pool, table.list_indexes(ready))
    host_indexes = _list_expected_hosts(state)
    count = count_positions(len(host_indexes))
    # Positions above the cap stay owed, or a capped key would on average get less than the cap.
    owed = participants["target_share"] * count
    participants["balance"] = np.maximum(0, owed + np.minimum(owed, carry_over))
    auditors, cap_size = np.flatnonzero(owed), compute_cap_size(pool)
    indexes = participants["participant_index"][auditors]
    shares, ranking = compute_shares(indexes, participants["balance"][auditors], cap_size)
    ranking = ranking[shares[ranking] > 0]
    ranked_shares = dict(zip(indexes[ranking].tolist(), shares[ranking].tolist(), strict=True))
    return Allocation(host_indexes, count, ranked_shares, cap_size)
