"""Keeps a version 2 ledger's pool of auditors current: presence, timeouts and weights."""

from collections.abc import Iterator, Mapping, Set

import numpy as np

from roundledger.ledger.audits.pool import (
    MAX_SHARE_PERCENT,
    compute_cap_size,
    compute_established_size,
    compute_fleet_size,
    is_pool_short,
)
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import Floats, Integers
from roundledger.planning.audits.devices import DeviceEstimator
from roundledger.planning.audits.late_hosts import find_late_hosts
from roundledger.planning.audits.queues import list_queued_audits
from roundledger.planning.audits.repeats import has_enough_operators, select_repeat_ppm
from roundledger.planning.audits.timeouts import TimeoutPlanner
from roundledger.planning.audits.weights import (
    DUE_SHARE,
    Devices,
    compute_idle_capacities,
    divide_audits,
)
from roundledger.protocol.draws import AuditorWeight, SetRepeatWeights, UpdateAuditors
from roundledger.protocol.entries import Command, Tick
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.manifest import MILLION

WEIGHT_PER_AUDIT = 1000
# After an overdue audit, the rate of a key's passes limits its weight for this many rounds.
THROTTLED_ROUND_COUNT = 8
# A fleet lacks fast keys if their capacity and the cap leave them less than this share of audits.
MIN_FAST_SHARE = 0.8
# Every node does work for each auditor when the pool changes, so updates are spaced by its size.
AUDITORS_PER_UPDATE_MS = 4

_Weights = tuple[AuditorWeight, ...]


def _count_hosts(state: LedgerState) -> int:
    return max((len(round_.host_indexes) for round_ in state.rounds.values()), default=0)


class AuditorTracker:
    """`live_indexes` is a view of the auditors that are polling."""

    def __init__(
        self, state: LedgerState, estimator: DeviceEstimator, live_indexes: Set[ParticipantIndex]
    ) -> None:
        self._state = state
        self._estimator = estimator
        self._live_indexes = live_indexes
        self._timeouts = TimeoutPlanner(state, estimator)
        self._next_update_ms = 0
        self._weighted_round = state.last_opened_round
        self._has_progressed = True
        # The most hosts of a round when the auditors were last weighed, or 0.
        self._host_count = _count_hosts(state)
        # The latest version of the pool that had enough operators for repeats.
        self._diverse_version = -1

    def select_repeat_ppm(self) -> int:
        """Return the rate for the next round that opens."""
        state, pool = self._state, self._state.audits.pool
        if pool.version != self._diverse_version:
            if not has_enough_operators(state, self._list_arrivals()):
                # The rounds that open in the auditors' absence are audited after their return.
                return pool.repeat_ppm if is_pool_short(pool) else 0
            self._diverse_version = pool.version
        return select_repeat_ppm(state, self._host_count or len(state.active_hosts))

    def observe_command(self, command: Command) -> None:
        self._has_progressed |= not isinstance(command, UpdateAuditors | SetRepeatWeights | Tick)
        self._estimator.observe_command(command)
        self._timeouts.observe_command(command)

    def plan_updates(self, time_ms: int, is_reconnecting: bool) -> Iterator[Command]:
        state, pool = self._state, self._state.audits.pool
        weights, repeat_weights = self._plan_weights(time_ms)
        if repeat_weights:
            yield SetRepeatWeights(repeat_weights)
        if time_ms < self._next_update_ms and not weights:
            return
        self._next_update_ms = time_ms + len(pool.online) // AUDITORS_PER_UPDATE_MS
        late_indexes = find_late_hosts(state, self._estimator, time_ms)
        online = [index for index in self._list_arrivals() if index not in late_indexes]
        # While the run waits, a key that keeps reconnecting must not make the ledger grow.
        logs_departures = self._has_progressed and not is_reconnecting
        departed = (pool.online.keys() - self._live_indexes) | (late_indexes & pool.online.keys())
        offline = sorted(departed) if logs_departures else []
        self._has_progressed &= not offline
        timeouts = self._timeouts.plan_timeouts(time_ms) if not is_reconnecting else ()
        update = UpdateAuditors(tuple(online), tuple(offline), timeouts, weights)
        is_due = (
            update != UpdateAuditors()
            or any(pool.lapsed.values())
            or compute_fleet_size(state, time_ms) != pool.fleet_size
            or compute_established_size(state, time_ms) != pool.established_size
        )
        if is_due:
            yield update

    def _list_arrivals(self) -> list[ParticipantIndex]:
        state = self._state
        return sorted(
            (self._live_indexes - state.audits.pool.online.keys()) & state.active_auditors
        )

    def _estimate_devices(self, round_number: int, time_ms: int) -> tuple[Integers, Devices]:
        """Return the ready auditors that get a weight: none, unless one is measured."""
        state, table, pool = self._state, self._state.table, self._state.audits.pool
        auditors = np.flatnonzero(table.participants["is_ready"])
        is_measured = self._estimator.select_measured(auditors)
        # A new host shows its speed within a round, but a dedicated auditor only by an audit.
        is_new = table.select_participants(
            pool.ready.keys() - pool.weights.keys() - state.active_hosts
        )
        is_weighted = (is_measured | is_new[auditors]) & is_measured.any()
        auditors, is_measured = auditors[is_weighted], is_measured[is_weighted]
        devices = self._estimator.estimate_devices(auditors)
        duties, is_host = devices.duties, devices.is_host
        if not is_measured.all():
            duties[~is_measured], is_host[~is_measured] = np.median(duties[is_measured]), False
        # A fast key can deliver little, for example under `--max-audits-per-round`.
        min_round, overdue_rounds = (
            round_number - THROTTLED_ROUND_COUNT,
            self._timeouts.overdue_rounds,
        )
        overdue = (index for index, number in overdue_rounds.items() if number > min_round)
        pass_rates = self._estimator.compute_pass_rates(auditors, time_ms)
        is_throttled = table.select_participants(overdue)[auditors] & (pass_rates > 0)
        is_throttled &= devices.is_fast
        min_duties = 1 / (pass_rates + devices.slot_loads)[is_throttled]
        duties[is_throttled] = np.maximum(duties[is_throttled], min_duties)
        return auditors, devices

    def _plan_weights(self, time_ms: int) -> tuple[_Weights, _Weights]:
        """Return the changed weights, and the changed weights of repeats.

        Weigh once per round, when its due slots are in, or else during the next round.
        """
        state, pool, number = self._state, self._state.audits.pool, self._state.last_opened_round
        table, newest = state.table, state.rounds.get(number)
        if newest and time_ms < newest.opened_ms + DUE_SHARE * state.policy.round_ms:
            number = RoundNumber(number - 1)
        if number <= self._weighted_round or not state.rounds:
            return (), ()
        self._weighted_round = number
        auditors, devices = self._estimate_devices(number, time_ms)
        if not len(auditors):
            return (), ()
        policy, queued = state.audits.policy, list_queued_audits(table)
        is_old = queued.is_awaited & (queued.round_numbers < number)
        lengths = queued.count_by_auditor(is_old)[auditors]
        self._host_count = _count_hosts(state) or self._host_count
        audit_count = max(1, self._host_count * policy.sample_ppm / MILLION)
        max_share = max(MAX_SHARE_PERCENT / 100 / compute_cap_size(pool), 1.1 / len(pool.ready))
        fast_capacities = devices.compute_capacities(lengths)[devices.is_fast]
        raised_ppm = self.select_repeat_ppm()
        repeat_rate = max(policy.repeat_ppm, raised_ppm) / MILLION
        audit_count *= 1 + repeat_rate
        drawn_count = int(table.participants["drawn_count"].sum())
        audit_count = min(2 * audit_count, max(audit_count, drawn_count))
        max_count = audit_count * max_share
        # The keys that this leader has not measured keep their weights, and their part of the work.
        audit_count *= len(auditors) / len(pool.ready)
        fast_counts = np.minimum(max_count, fast_capacities)
        self._timeouts.lacks_capacity = bool(fast_counts.sum() < MIN_FAST_SHARE * audit_count)
        capacities = compute_idle_capacities(devices, lengths, audit_count, max_count)
        logged_weights = pool.weights | pool.next_weights
        if not (pool.repeat_weights or (raised_ppm and state.rules.has_repeat_weights)):
            return self._list_changes(auditors, capacities, logged_weights), ()
        masks = is_old & ~queued.has_pass, queued.is_awaited & queued.has_pass
        first_lengths, repeat_lengths = (queued.count_by_auditor(i)[auditors] for i in masks)
        first_count = audit_count / (1 + repeat_rate)
        counts = first_count, max(1, audit_count - first_count)
        first, repeats = divide_audits(
            devices, (first_lengths, repeat_lengths), counts, max_count / audit_count
        )
        # The sum of the weights remains the fleet's idle capacity, which status reports.
        first *= capacities.sum() / first.sum()
        return (
            self._list_changes(auditors, first, logged_weights),
            self._list_changes(auditors, repeats, pool.repeat_weights),
        )

    def _list_changes(
        self, auditors: Integers, counts: Floats, logged_weights: Mapping[ParticipantIndex, int]
    ) -> _Weights:
        table = self._state.table
        order = table.participants["participant_index"][auditors].argsort()
        weights = np.rint(WEIGHT_PER_AUDIT * counts[order]).astype(np.int64).tolist()
        return tuple(
            AuditorWeight(index, weight)
            for index, weight in zip(table.list_indexes(auditors[order]), weights, strict=True)
            if weight != logged_weights.get(index)
        )
