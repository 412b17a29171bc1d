"""The auditors that draws cover.

See journal/audits-at-acceptance.md for the attack that each rule prevents.
"""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from roundledger.ledger.audits.state import AuditorPool
from roundledger.ledger.state import LedgerState
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import MILLION, AuditPolicy

# No key's share exceeds this percentage of 1 / `compute_cap_size`.
MAX_SHARE_PERCENT = 250
# `fleet_size` is the most auditors that were online within this many round lengths.
PEAK_ROUND_COUNT = 40
# Audits wait while fewer than `established_size` / this are ready.
MIN_READY_DIVISOR = 8
# A visitor of under ten rounds stays below this, although its departure is noticed late.
ESTABLISHED_ROUND_COUNT = 12


def is_pool_short(pool: AuditorPool) -> bool:
    """Return whether too few auditors are ready to keep every share below the cap."""
    return MAX_SHARE_PERCENT * len(pool.ready) < 100 * pool.fleet_size


def is_pool_depleted(pool: AuditorPool) -> bool:
    return MIN_READY_DIVISOR * len(pool.ready) < max(1, pool.established_size)


def compute_takeover_ms(state: LedgerState, start_ms: int = 0) -> int:
    """Return when the referee takes over from auditors that have been idle since `start_ms`."""
    return start_ms + PEAK_ROUND_COUNT * state.policy.round_ms


def is_pool_absent(state: LedgerState) -> bool:
    """Return whether no auditor was ready in the last `PEAK_ROUND_COUNT` round lengths."""
    return not state.audits.pool.fleet_size and state.time_ms >= compute_takeover_ms(state)


def compute_cap_size(pool: AuditorPool) -> int:
    """Return the number of auditors to which the cap on a key's share refers.

    An absent key counts as two thirds. Counted in full, half the fleet leaving would push more
    audits to the slow keys than they can run. 5% of the keys still hold under 16% of the shares.
    """
    return -(-(2 * pool.fleet_size + len(pool.ready)) // 3)


def record_peak(peaks: list[tuple[int, int]], size: int, time_ms: int, round_ms: int) -> None:
    """Record that a set had `size` members until `time_ms`."""
    start_ms = time_ms - PEAK_ROUND_COUNT * round_ms
    peaks[:] = [item for item in peaks if item[0] > size and item[1] > start_ms]
    peaks.append((size, time_ms))


def find_peak(peaks: list[tuple[int, int]], size: int, time_ms: int, round_ms: int) -> int:
    """Return the largest recent size of a set that has `size` members now."""
    start_ms = time_ms - PEAK_ROUND_COUNT * round_ms
    return max(size, next((peak for peak, end_ms in peaks if end_ms > start_ms), 0))


def compute_fleet_size(state: LedgerState, time_ms: int) -> int:
    """Lapsed keys count, unless they alone would keep audits waiting for good."""
    pool, round_ms = state.audits.pool, state.policy.round_ms
    online_peak = find_peak(pool.online_peaks, len(pool.online), time_ms, round_ms)
    ready_peak = find_peak(pool.ready_peaks, len(pool.ready), time_ms, round_ms)
    peak = online_peak if MIN_READY_DIVISOR * ready_peak >= online_peak else ready_peak
    return min(peak, len(state.active_auditors))


def _count_established(state: LedgerState) -> int:
    participants = state.table.participants
    is_established = participants["online_round_count"] >= ESTABLISHED_ROUND_COUNT
    return int(np.count_nonzero(is_established & participants["is_online"]))


def compute_established_size(state: LedgerState, time_ms: int) -> int:
    """Return the part of the fleet size for which audits wait. See journal/departing-crowds.md."""
    fleet_size = compute_fleet_size(state, time_ms)
    if not state.rules.waits_for_established_auditors:
        return fleet_size
    peaks, count = state.audits.pool.established_peaks, _count_established(state)
    return min(fleet_size, find_peak(peaks, count, time_ms, state.policy.round_ms))


def can_raise_repeat_rate(policy: AuditPolicy) -> bool:
    """In a sampled round, idle capacity is better spent on unaudited contributions."""
    return policy.sample_ppm == MILLION and policy.best_effort and policy.repeat_ppm > 0


def build_round_policy(state: LedgerState) -> AuditPolicy:
    """Return the audit policy of a round that opens now."""
    policy, repeat_ppm = state.audits.policy, state.audits.pool.repeat_ppm
    is_raised = can_raise_repeat_rate(policy) and repeat_ppm > policy.repeat_ppm
    return replace(policy, repeat_ppm=repeat_ppm) if is_raised else policy


def invalidate_draws(state: LedgerState) -> None:
    """Reject the draws that the leader computed before this entry, which replay could not check."""
    state.audits.pool.version = state.log_index


def change_members(
    state: LedgerState, online: Iterable[ParticipantIndex], offline: Iterable[ParticipantIndex]
) -> None:
    """Also applies the lapses and answers since the previous call."""
    pool, round_ms = state.audits.pool, state.policy.round_ms
    record_peak(pool.online_peaks, len(pool.online), state.time_ms, round_ms)
    record_peak(pool.ready_peaks, len(pool.ready), state.time_ms, round_ms)
    record_peak(pool.established_peaks, _count_established(state), state.time_ms, round_ms)
    arrived = {index: None for index in online if index in state.active_auditors}
    pool.online |= arrived
    departed = [index for index in offline if pool.online.pop(index, True) is None]
    pool.lapsed = {index: False for index, has_answered in pool.lapsed.items() if not has_answered}
    pool.ready = pool.online.copy()
    for index in pool.lapsed:
        pool.ready.pop(index, None)
    table, participants = state.table, state.table.participants
    participants["is_online"][table.find_participants(arrived)] = True
    participants["is_online"][table.find_participants(departed)] = False
    participants["is_ready"] = participants["is_online"]
    participants["is_ready"][table.find_participants(pool.lapsed)] = False
    pool.fleet_size = compute_fleet_size(state, state.time_ms)
    pool.established_size = compute_established_size(state, state.time_ms)
    invalidate_draws(state)


def count_online_round(state: LedgerState) -> None:
    """Call when a round first opens."""
    participants = state.table.participants
    participants["online_round_count"] += participants["is_online"]
