"""Keeps a wrong estimate of the capacity from raising the repeat rate beyond what auditors run.

A round keeps its rate, so the rate rises slowly and falls at once.
"""

import numpy as np

from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import RowSet
from roundledger.planning.audits.queues import list_queued_audits

MAX_RISE_PPM = 100_000
# Audits are late if the rounds of at least this age have this share of one round's pending, and
# wait for this share of the auditors. So fewer keys cannot lower the rate by stalling.
LATE_ROUND_COUNT, MAX_LATE_SHARE = 2, 0.1


def _are_audits_late(state: LedgerState) -> bool:
    last_round = state.last_opened_round - LATE_ROUND_COUNT
    old = [round_ for round_ in state.rounds.values() if round_.round_number <= last_round]
    late_count = sum(round_.audits.count_members(RowSet.REQUIRED) for round_ in old)
    if not old or late_count <= MAX_LATE_SHARE * len(old[-1].host_indexes):
        return False
    queued = list_queued_audits(state.table)
    is_late = queued.is_awaited & (queued.round_numbers <= last_round)
    # The replacements of a key that stalled are not late themselves.
    is_late &= queued.assignments["time_ms"] + state.policy.round_ms <= state.time_ms
    return bool(
        len(np.unique(queued.auditors[is_late])) > MAX_LATE_SHARE * state.audits.pool.fleet_size
    )


def limit_repeat_ppm(state: LedgerState, repeat_ppm: int) -> int:
    """Return the rate to log for the next round. 0 leaves that of the audit policy."""
    if not (newest := state.rounds.get(state.last_opened_round)):
        return min(repeat_ppm, state.audits.pool.repeat_ppm)
    if not repeat_ppm or _are_audits_late(state):
        return 0
    return min(repeat_ppm, newest.audits.policy.repeat_ppm + MAX_RISE_PPM)
