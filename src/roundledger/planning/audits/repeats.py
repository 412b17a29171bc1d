"""The share of passes that a second auditor repeats. See journal/every-pass-repeated.md.

It does not depend on the fleet's idle time. A busy fleet delays rounds at the history bound.
"""

from collections.abc import Iterable

import numpy as np

from roundledger.ledger.audits.pool import can_raise_repeat_rate
from roundledger.ledger.state import LedgerState
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import MILLION, AuditPolicy

# The rate is a multiple of this, so that a changing number of hosts rarely needs an entry.
RATE_STEP_PPM = 50_000
# A repeat excludes the operators of the host and of the first auditor. With fewer operators, many
# would go to the referee.
MIN_OPERATOR_COUNT = 4
# Each audit beyond the policy costs the replicas a poll and a pass. Repeats may take half of these.
MAX_EXTRA_AUDITS_PER_SECOND = 250
# They may take this share if that repeats every pass, because no spares are needed then.
FULL_REPEAT_SHARE = 0.8


def has_enough_operators(state: LedgerState, arriving_indexes: Iterable[ParticipantIndex]) -> bool:
    """Count the ready auditors, and those that the same plan logs as online."""
    table = state.table
    is_counted = table.participants["is_ready"] | table.select_participants(arriving_indexes)
    keys = table.participants["invite_key"][is_counted]
    for _ in range(MIN_OPERATOR_COUNT - 1):
        keys = keys[np.any(keys != keys[:1], axis=1)]
    return len(keys) > 0


def select_repeat_ppm(state: LedgerState, host_count: int) -> int:
    """Return the rate for a run with enough operators. 0 leaves that of the audit policy."""
    policy = state.audits.policy
    if not (state.rules.raises_repeat_rate and can_raise_repeat_rate(policy)):
        return 0
    max_ppm = compute_max_repeat_ppm(policy, state.policy.round_ms, max(1, host_count))
    return max_ppm if max_ppm > policy.repeat_ppm else 0


def compute_max_repeat_ppm(policy: AuditPolicy, round_ms: int, host_count: int) -> int:
    """Return the highest raised rate that the replicas allow."""
    max_extra_ppm = MILLION * MAX_EXTRA_AUDITS_PER_SECOND * round_ms / 1000 / host_count
    if policy.repeat_ppm + FULL_REPEAT_SHARE * max_extra_ppm >= MILLION:
        return MILLION
    max_ppm = policy.repeat_ppm + int(max_extra_ppm / 2)
    return max_ppm - max_ppm % RATE_STEP_PPM


def compute_optional_rate(state: LedgerState) -> float:
    """Return the duplicates and spare audits per second that the raised repeats leave."""
    extra_ppm = max(0, state.audits.pool.repeat_ppm - state.audits.policy.repeat_ppm)
    host_count = max(len(round_.host_indexes) for round_ in state.rounds.values())
    repeat_rate = host_count * extra_ppm / MILLION * 1000 / state.policy.round_ms
    max_share = FULL_REPEAT_SHARE if state.audits.pool.repeat_ppm == MILLION else 1 / 2
    return MAX_EXTRA_AUDITS_PER_SECOND - min(repeat_rate, max_share * MAX_EXTRA_AUDITS_PER_SECOND)
