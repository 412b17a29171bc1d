"""Decides which overdue audits time out, and whose auditors lapse."""

import numpy as np

from roundledger.ledger.audits.duties import DEFERRED_ROUND_COUNT, awaits_last_audits
from roundledger.ledger.audits.lifecycle import is_fully_audited
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.layout import Floats, Integers, Mask, ReasonCode, RowSet
from roundledger.planning.audits.devices import DeviceEstimator
from roundledger.planning.audits.pacing import BACKLOG_MARGIN
from roundledger.planning.audits.queues import (
    QueuedAudits,
    compute_max_batch_count,
    list_queued_audits,
    select_unanswered,
)
from roundledger.protocol.draws import AuditTimeout, UpdateAuditors
from roundledger.protocol.entries import ApplyOrder, Command
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.orders import AmendTiming

# An auditor that keeps answering may be overdue by this many round lengths, or by the second
# figure if it has weight. In a congested fleet, replacements would only lengthen the queues.
MAX_ALLOWANCE_ROUNDS, MAX_WEIGHTED_ALLOWANCE_ROUNDS = 1, 3
# Bounds on the time that a slow host is given for one audit between its own slots.
MIN_IDLE_SHARE, MAX_AUDIT_ROUNDS = 0.1, 6
# A key's duty is its best case. In a slow host's small idle time, that error would cause a lapse.
SILENCE_DUTY_FACTOR = 1.25
CHECKS_PER_TIMEOUT = 8
# A fleet is congested if this share of its keys is busy, or the second if it lacks fast keys.
CONGESTED_SHARE, MIN_BUSY_SHARE = 0.75, 0.25
# In a passing congestion, this last share of an old round's audits still times out. In a fleet
# that lacks capacity it is the second share, and only once the round is near the backlog bound.
STRAGGLER_SHARE, LAST_STRAGGLER_SHARE = 0.1, 0.05
# Among repeats with their own weights, this last percentage of a round times out in any congestion.
LAST_REPEAT_PERCENT = 4
# So does any old repeat of a key whose slots and passes fill less than this share of its time.
MIN_UTILIZATION = 0.5
_AUDITOR_ROW_BITS = 24
_NO_INTEGERS: Integers = np.zeros(0, np.int64)


class TimeoutPlanner:
    def __init__(self, state: LedgerState, estimator: DeviceEstimator) -> None:
        # Whether the fleet lacks fast keys.
        self.lacks_capacity = False
        # By auditor index: the newest round at the time of its latest overdue audit.
        self.overdue_rounds: dict[ParticipantIndex, int] = {}
        self._state = state
        self._estimator = estimator
        self._departure_times_ms: dict[ParticipantIndex, int] = {}
        # Of each overdue assignment: its contribution id with its auditor row, and its next check.
        self._overdue_keys = self._check_times_ms = _NO_INTEGERS
        self._next_check_ms = 0

    def observe_command(self, command: Command) -> None:
        match command:
            case UpdateAuditors(online, offline):
                self._departure_times_ms |= dict.fromkeys(offline, self._state.time_ms)
                for index in online:
                    self._departure_times_ms.pop(index, None)
            case ApplyOrder(order) if isinstance(order.body.action, AmendTiming):
                self._overdue_keys, self._next_check_ms = _NO_INTEGERS, 0

    def plan_timeouts(self, time_ms: int) -> tuple[AuditTimeout, ...]:
        if time_ms < self._next_check_ms:
            return ()
        state, table, timeout_ms = (
            self._state,
            self._state.table,
            self._state.policy.audit_timeout_ms,
        )
        queued = list_queued_audits(table)
        if not len(due := self._take_due_checks(queued, time_ms)):
            return ()
        rows, auditors = queued.rows[due], queued.auditors[due]
        indexes, assigned_ms = table.list_indexes(auditors), queued.assignments["time_ms"][due]
        is_congested = self._is_congested(queued)
        # A key that misses one round returns, and still has its progress.
        absences_ms = time_ms - np.array(
            [self._departure_times_ms.get(i, time_ms) for i in indexes]
        )
        is_lapse = absences_ms >= (timeout_ms if is_congested else timeout_ms / 2)
        is_lapse |= self._compute_silence_ends_ms(auditors, assigned_ms) <= time_ms
        is_urgent = table.contributions["audit_reason"][rows] <= ReasonCode.SCREEN.value
        is_urgent &= select_unanswered(table, rows)
        # Such a repeat waits for every first audit, so only its timeout counts against its auditor.
        is_deferred = queued.has_pass[due] & bool(state.audits.pool.repeat_weights)
        is_old = queued.round_numbers[due] + DEFERRED_ROUND_COUNT < state.last_opened_round
        is_urgent |= is_old & ~is_deferred

        rounds, offsets = state.rounds.values(), queued.round_numbers[due] - state.final_round - 1
        pool = state.audits.pool
        has_weight = np.array(
            [bool(pool.weights.get(i) or pool.repeat_weights.get(i)) for i in indexes]
        )
        allowances = np.where(has_weight, MAX_WEIGHTED_ALLOWANCE_ROUNDS, MAX_ALLOWANCE_ROUNDS)
        allowances *= np.array([not self._is_window_ending(i, time_ms) for i in rounds])[offsets]
        is_late = assigned_ms + timeout_ms + allowances * state.policy.round_ms <= time_ms
        if is_congested:
            is_late &= np.array([self._has_stragglers(round_) for round_ in rounds])[offsets]
            is_late &= table.arrays.orders[RowSet.BACKLOG.value, rows] != 0
            is_last = np.array([awaits_last_audits(state, i, LAST_REPEAT_PERCENT) for i in rounds])
            is_late |= is_deferred & is_last[offsets]
        is_withheld = is_deferred & is_old & self._select_idle(auditors, time_ms)
        is_selected = is_lapse | is_late | is_withheld
        # A key that withholds only repeats keeps its first audits, for which others have no time.
        is_urgent |= is_deferred & is_selected & ~is_withheld
        overdue_indexes = table.list_indexes(auditors[is_urgent])
        self.overdue_rounds |= dict.fromkeys(overdue_indexes, state.last_opened_round)
        columns = table.list_ids(rows[is_selected]), table.list_indexes(auditors[is_selected])
        return tuple(map(AuditTimeout, *columns, is_lapse[is_selected].tolist()))

    def _take_due_checks(self, queued: QueuedAudits, time_ms: int) -> Integers:
        """Return offsets into `queued`, the longest due first, and schedule their next checks."""
        state, timeout_ms = self._state, self._state.policy.audit_timeout_ms
        offsets = np.flatnonzero(queued.is_awaited & ~queued.assignments["is_expired"])
        times_ms = queued.assignments["time_ms"][offsets] + timeout_ms
        overdue = np.flatnonzero(times_ms <= time_ms)
        rows, auditors = queued.rows[offsets[overdue]], queued.auditors[offsets[overdue]]
        keys = ((rows + state.table.first_id) << _AUDITOR_ROW_BITS) + auditors
        _, checked, previous = np.intersect1d(keys, self._overdue_keys, return_indices=True)
        times_ms[overdue[checked]] = self._check_times_ms[previous]
        indexes = state.table.participants["participant_index"][auditors]
        ranking = overdue[np.lexsort((indexes, rows, times_ms[overdue]))]
        due = ranking[times_ms[ranking] <= time_ms][: compute_max_batch_count(state)]
        times_ms[due] = time_ms + max(1, timeout_ms // CHECKS_PER_TIMEOUT)
        self._overdue_keys, self._check_times_ms = keys, times_ms[overdue]
        self._next_check_ms = int(times_ms.min(initial=state.time_ms + timeout_ms))
        return np.asarray(offsets[due])

    def _is_congested(self, queued: QueuedAudits) -> bool:
        is_ready = self._state.table.participants["is_ready"]
        busy_count = np.count_nonzero(queued.count_by_auditor(queued.is_awaited)[is_ready])
        share = MIN_BUSY_SHARE if self.lacks_capacity else CONGESTED_SHARE
        return bool(busy_count > share * len(self._state.audits.pool.ready))

    def _select_idle(self, auditors: Integers, time_ms: int) -> Mask:
        devices = self._estimator.estimate_devices(auditors)
        loads = self._estimator.compute_pass_rates(auditors, time_ms) + devices.slot_loads
        return devices.duties * loads < MIN_UTILIZATION

    def _compute_silence_ends_ms(self, auditors: Integers, assigned_ms: Integers) -> Floats:
        """Return when an auditor that still works would have given some answer."""
        state, devices = self._state, self._estimator.estimate_devices(auditors, default_duty=0)
        duties = SILENCE_DUTY_FACTOR * devices.duties
        idle_shares = np.maximum(MIN_IDLE_SHARE, 1 - devices.slot_loads * duties)
        round_counts = duties * devices.max_factor / devices.mean_factor / idle_shares
        allowances_ms = np.minimum(round_counts, MAX_AUDIT_ROUNDS) * state.policy.round_ms
        starts_ms = np.maximum(assigned_ms, state.table.participants["answer_ms"][auditors])
        return np.asarray(starts_ms + allowances_ms + state.policy.audit_timeout_ms)

    def _is_window_ending(self, round_: Round, time_ms: int) -> bool:
        """Replacements that start in the window's last round length can still end within it."""
        state, policy = self._state, self._state.policy
        if round_.window_start_ms is None or not is_fully_audited(state, round_):
            return False
        return round_.window_start_ms + state.get_window_ms(round_) - time_ms <= policy.round_ms

    def _has_stragglers(self, round_: Round) -> bool:
        """Return whether a few audits of `round_` are about to hold the run at its bound."""
        state, share, min_age = self._state, STRAGGLER_SHARE, self._state.policy.backlog_bound / 2
        if self.lacks_capacity:
            share = LAST_STRAGGLER_SHARE
            min_age = max(min_age, state.policy.backlog_bound - BACKLOG_MARGIN)
        return (
            round_.audits.count_members(RowSet.BACKLOG) <= share * round_.contribution_count
            and state.last_opened_round - round_.round_number >= min_age
            and is_fully_audited(state, round_)
        )
