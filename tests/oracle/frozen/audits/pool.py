"""The auditors that draws cover, their capped shares, and each round's allocation.

See journal/audits-at-acceptance.md for the attack that each rule prevents.
"""

from bisect import bisect_right
from collections.abc import Iterable, Mapping
from itertools import accumulate, repeat

from msgspec import msgpack

from roundledger.protocol.digests import Digest, hash_bytes
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from tests.oracle.frozen.audits.state import Allocation, AuditorPool
from tests.oracle.frozen.state import LedgerState, Round

TOTAL_SHARE = 2**32
# No key's share exceeds this percentage of 1 / `compute_cap_size`.
MAX_SHARE_PERCENT = 250
# `fleet_size` is the most auditors that were online within this many round lengths.
PEAK_ROUND_COUNT = 40
# Audits wait while fewer than `established_size` / this are ready.
MIN_READY_DIVISOR = 8
# A visitor of under ten rounds stays below this, although its departure is noticed late.
ESTABLISHED_ROUND_COUNT = 12
# Positions that no host is allocated keep late hosts from inferring theirs from the earlier draws.
MIN_UNUSED_POSITION_COUNT = 600


class ShareTable:
    def __init__(self, shares: Mapping[ParticipantIndex, int]) -> None:
        self._indexes = sorted(shares)
        self._ends = list(accumulate(map(shares.__getitem__, self._indexes)))
        self.total = self._ends[-1]

    def find_auditor(self, point: int) -> ParticipantIndex:
        return self._indexes[bisect_right(self._ends, point % self.total)]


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


def compute_shares(
    auditor_indexes: Iterable[ParticipantIndex],
    weights: Mapping[ParticipantIndex, int],
    cap_size: int,
) -> dict[ParticipantIndex, int]:
    """Divide `TOTAL_SHARE` by weight. What exceeds the cap goes to the others, weighted or not."""
    # Two stable sorts of integers are faster than one of pairs.
    ranking = sorted(auditor_indexes, reverse=True)
    if not ranking:
        return {}
    weights = dict(zip(ranking, map(weights.get, ranking, repeat(0)), strict=True))
    ranking.sort(key=weights.__getitem__, reverse=True)
    max_share = TOTAL_SHARE * MAX_SHARE_PERCENT // (100 * cap_size)
    max_share = max(max_share, TOTAL_SHARE // len(ranking))
    remaining_share, remaining_weight = TOTAL_SHARE, sum(weights.values())
    shares = {}
    for rank, index in enumerate(ranking):
        if remaining_weight:
            weight = weights[index]
            share = remaining_share * weight // remaining_weight
            remaining_weight -= weight
        else:
            share = remaining_share // (len(ranking) - rank)
        if share > max_share:
            share = max_share
        remaining_share -= share
        if share:
            shares[index] = share
    return shares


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
    participants = map(state.participants.__getitem__, state.audits.pool.online)
    return sum(item.audits.online_round_count >= ESTABLISHED_ROUND_COUNT for item in participants)


def compute_established_size(state: LedgerState, time_ms: int) -> int:
    """Return the part of the fleet size for which audits wait. See journal/departing-crowds.md."""
    fleet_size = compute_fleet_size(state, time_ms)
    if not state.rules.waits_for_established_auditors:
        return fleet_size
    peaks, count = state.audits.pool.established_peaks, _count_established(state)
    return min(fleet_size, find_peak(peaks, count, time_ms, state.policy.round_ms))


def invalidate_draws(state: LedgerState) -> None:
    """Reject the draws that the leader computed before this entry, which replay could not check."""
    state.audits.pool.version = state.log_index


def _list_drawable_hosts(round_: Round) -> Iterable[ParticipantIndex]:
    """A sealed round without a sample draws one of all its contributions."""
    needs_draw = round_.is_sealed and not round_.audits.is_sample_drawn
    return round_.get_filled_hosts() if needs_draw else round_.audits.undrawn_hosts


def hash_draw_inputs(state: LedgerState) -> Digest:
    """Hash the inputs of draws that only the leader's own entries or a new version change."""
    audits, pool = state.audits, state.audits.pool
    rounds = (item for item in state.rounds.values() if item.round_number > audits.revealed_round)
    terms = [(round_.audits.policy, round_.audits.allocation) for round_ in rounds]
    undrawn = [
        (item.contribution_id, item.header.slot, item.audits.header_count)
        for round_ in state.rounds.values()
        for item in map(round_.get_contribution, _list_drawable_hosts(round_))
    ]
    values: tuple[object, ...] = (
        state.run_id,
        audits.beacon_position,
        audits.block_draw_count,
        undrawn,
        pool.ready,
        pool.weights,
        pool.fleet_size,
        terms,
    )
    if pool.repeat_weights:
        values += (pool.repeat_weights,)
    # `undrawn` does not tell these from a sealed round's other hosts.
    if state.rules.hashes_undrawn_hosts:
        values += ([round_.audits.undrawn_hosts for round_ in state.rounds.values()],)
    if audits.derivation:
        values += (audits.derivation,)
    return hash_bytes("draw-inputs", msgpack.encode(values))


def change_members(
    state: LedgerState, online: Iterable[ParticipantIndex], offline: Iterable[ParticipantIndex]
) -> None:
    """Also applies the lapses and answers since the previous call."""
    pool, round_ms = state.audits.pool, state.policy.round_ms
    record_peak(pool.online_peaks, len(pool.online), state.time_ms, round_ms)
    record_peak(pool.ready_peaks, len(pool.ready), state.time_ms, round_ms)
    record_peak(pool.established_peaks, _count_established(state), state.time_ms, round_ms)
    pool.online |= {index: None for index in online if index in state.active_auditors}
    for index in offline:
        pool.online.pop(index, None)
    pool.lapsed = {index: False for index, has_answered in pool.lapsed.items() if not has_answered}
    pool.ready = pool.online.copy()
    for index in pool.lapsed:
        pool.ready.pop(index, None)
    pool.fleet_size = compute_fleet_size(state, state.time_ms)
    pool.established_size = compute_established_size(state, state.time_ms)
    invalidate_draws(state)


def count_online_round(state: LedgerState) -> None:
    """Call when a round first opens."""
    for index in state.audits.pool.online:
        state.participants[index].audits.online_round_count += 1


def _list_expected_hosts(state: LedgerState) -> list[ParticipantIndex]:
    """Hosts that have left get no position, or the allocation would grow and be less even."""
    recent_rounds = list(state.rounds.values())[-2:]
    if not recent_rounds:
        return sorted(state.active_hosts)
    recent_hosts = set().union(*(round_.host_indexes for round_ in recent_rounds))
    for index in reversed(state.participants):
        if state.participants[index].enroll_index < recent_rounds[0].open_index:
            break
        recent_hosts.add(index)
    return sorted(recent_hosts & state.active_hosts)


def _compute_carry_over(
    pool: AuditorPool, previous: Allocation | None
) -> dict[ParticipantIndex, int]:
    """Return each key's unused positions beyond its share of them, in units of 1/`TOTAL_SHARE`."""
    if previous is None:
        return {}
    unused_count = previous.position_count - sum(pool.allocated_counts.values())
    return {
        index: pool.balances[index]
        - pool.allocated_counts.get(index, 0) * TOTAL_SHARE
        - share * unused_count
        for index, share in pool.target_shares.items()
    }


def count_positions(host_count: int) -> int:
    return host_count + max(host_count, MIN_UNUSED_POSITION_COUNT)


def build_allocation(state: LedgerState, previous: Allocation | None) -> Allocation | None:
    """Fix the weights of a new round, and refill the positions that `previous` did not use."""
    pool = state.audits.pool
    invalidate_draws(state)
    carry_over = _compute_carry_over(pool, previous)
    pool.weights |= pool.next_weights
    pool.next_weights, pool.allocated_counts = {}, {}
    if not pool.ready or is_pool_short(pool):
        return None
    pool.target_shares = compute_shares(pool.ready, pool.weights, compute_cap_size(pool))
    host_indexes = _list_expected_hosts(state)
    position_count = count_positions(len(host_indexes))
    # Positions above the cap stay owed, or a capped key would on average get less than the cap.
    pool.balances = {
        index: max(
            0, share * position_count + min(share * position_count, carry_over.get(index, 0))
        )
        for index, share in pool.target_shares.items()
    }
    shares = compute_shares(pool.balances, pool.balances, compute_cap_size(pool))
    return Allocation(host_indexes, position_count, shares, compute_cap_size(pool))
