"""The share of required repeats that idle auditors can run. See journal/required-repeats.md."""

import numpy as np

from roundledger.ledger.audits.pool import can_raise_repeat_rate
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import Floats, Integers
from roundledger.protocol.manifest import MILLION, AuditPolicy

# The rate is a multiple of this, so that noise in the measurements rarely needs an entry.
RATE_STEP_PPM = 50_000
# Of the fast auditors' idle time. Fuller queues delay finality, and spare audits use the rest.
MAX_UTILIZATION = 0.7
# A repeat excludes the operators of the host and of the first auditor. With fewer than four, many
# would go to the referee.
MAX_OPERATOR_SHARE = 1 / 4
# Each audit beyond the policy costs the replicas a poll and a pass. Repeats may take half of these.
MAX_EXTRA_AUDITS_PER_SECOND = 250


def select_repeat_ppm(
    state: LedgerState, auditors: Integers, capacities: Floats, host_count: int, max_share: float
) -> int:
    """Return the highest rate that the `capacities` of `auditors`, in audits per round, sustain.

    No key counts for more than `max_share` of the audits, so keys that withhold their capacity
    take away no more than the cap would have given them. 0 leaves the rate of the audit policy.
    """
    policy = state.audits.policy
    if not (state.rules.raises_repeat_rate and can_raise_repeat_rate(policy)):
        return 0
    key_hashes = np.bitwise_xor.reduce(state.table.participants["invite_key"][auditors], axis=1)
    operators = np.unique(key_hashes, return_inverse=True)[1]
    max_ppm = compute_max_repeat_ppm(policy, state.policy.round_ms, host_count)
    rates_ppm = range(max_ppm, policy.repeat_ppm, -RATE_STEP_PPM)
    return find_sustained_ppm(rates_ppm, capacities, operators, host_count, max_share)


def compute_max_repeat_ppm(policy: AuditPolicy, round_ms: int, host_count: int) -> int:
    """Return the highest raised rate that the replicas allow."""
    max_extra_count = MAX_EXTRA_AUDITS_PER_SECOND / 2 * round_ms / 1000
    max_ppm = min(MILLION, policy.repeat_ppm + int(MILLION * max_extra_count / host_count))
    return max_ppm - max_ppm % RATE_STEP_PPM


def find_sustained_ppm(
    rates_ppm: range, capacities: Floats, operators: Integers, host_count: int, max_share: float
) -> int:
    """Return the first of `rates_ppm` that the auditors sustain, or 0."""
    for repeat_ppm in rates_ppm:
        audit_count = host_count * (1 + repeat_ppm / MILLION)
        counts = np.minimum(max_share * audit_count, MAX_UTILIZATION * capacities)
        counts = np.minimum(MAX_OPERATOR_SHARE * audit_count, np.bincount(operators, counts))
        if counts.sum() >= audit_count:
            return repeat_ppm
    return 0


def compute_optional_rate(state: LedgerState) -> float:
    """Return the duplicates and spare audits per second that the raised repeats leave."""
    extra_ppm = max(0, state.audits.pool.repeat_ppm - state.audits.policy.repeat_ppm)
    host_count = max(len(round_.host_indexes) for round_ in state.rounds.values())
    repeat_rate = host_count * extra_ppm / MILLION * 1000 / state.policy.round_ms
    return MAX_EXTRA_AUDITS_PER_SECOND - min(repeat_rate, MAX_EXTRA_AUDITS_PER_SECOND / 2)
