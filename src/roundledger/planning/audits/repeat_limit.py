"""Keeps a wrong estimate of the capacity from raising the repeat rate beyond what auditors run.

A round keeps its rate, so the rate rises slowly and falls at once.
"""

from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import RowSet

MAX_RISE_PPM = 100_000
# Audits are late if the rounds of at least this age have this share of one round's pending.
LATE_ROUND_COUNT, MAX_LATE_SHARE = 2, 0.1


def limit_repeat_ppm(state: LedgerState, repeat_ppm: int) -> int:
    """Return the rate to log for the next round. 0 leaves that of the audit policy."""
    if not (newest := state.rounds.get(state.last_opened_round)):
        return min(repeat_ppm, state.audits.pool.repeat_ppm)
    old = [
        i for i in state.rounds.values() if i.round_number + LATE_ROUND_COUNT <= newest.round_number
    ]
    late_count = sum(round_.audits.count_members(RowSet.REQUIRED) for round_ in old)
    if old and late_count > MAX_LATE_SHARE * len(old[-1].host_indexes):
        return 0
    return min(repeat_ppm, newest.audits.policy.repeat_ppm + MAX_RISE_PPM)
