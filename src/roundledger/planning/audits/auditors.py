"""Keeps a version 2 ledger's pool of auditors current: presence, timeouts and weights."""

import heapq
from collections import defaultdict, deque
from collections.abc import Iterator, Set
from functools import cache, partial
from statistics import median

from roundledger.ledger.audits.duties import DEFERRED_ROUND_COUNT, is_urgent
from roundledger.ledger.audits.lifecycle import is_fully_audited
from roundledger.ledger.audits.pool import (
    MAX_SHARE_PERCENT,
    compute_cap_size,
    compute_established_size,
    compute_fleet_size,
)
from roundledger.ledger.audits.state import Audit
from roundledger.ledger.state import LedgerState
from roundledger.planning.audits.pacing import BACKLOG_MARGIN
from roundledger.planning.audits.weights import DUE_SHARE, Device, compute_capacities
from roundledger.protocol.draws import (
    UNCOUNTED_KINDS,
    AuditorWeight,
    AuditTimeout,
    DrawAudits,
    UpdateAuditors,
)
from roundledger.protocol.entries import Accept, ApplyOrder, Command, RecordPasses, Tick
from roundledger.protocol.identifiers import (
    ContributionId,
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import MILLION
from roundledger.protocol.orders import AmendTiming

WEIGHT_PER_AUDIT = 1000
# A key's time for one execution is the least of this many latest latencies, each an upper bound.
LATENCY_COUNT = 16
MIN_SPACED_PASS_COUNT = 6
# In round lengths. Below the minimum, latencies measure the network. The default is for new keys.
MIN_DUTY, DEFAULT_DUTY = 0.02, 0.5
# An auditor that keeps answering may be overdue by this many round lengths, or by the second
# figure if it has weight. In a congested fleet, replacements would only lengthen the queues.
MAX_ALLOWANCE_ROUNDS, MAX_WEIGHTED_ALLOWANCE_ROUNDS = 1, 3
# After an overdue audit, the rate of a key's passes limits its weight for this many rounds.
THROTTLED_ROUND_COUNT = 8
# Bounds on the time that a slow host is given for one audit between its own slots.
MIN_IDLE_SHARE, MAX_AUDIT_ROUNDS = 0.1, 6
# A key's duty is its best case. In a slow host's small idle time, that error would cause a lapse.
SILENCE_DUTY_FACTOR = 1.25
CHECKS_PER_TIMEOUT = 8
# A fleet is congested if this share of its keys is busy, or the second if it lacks fast keys.
CONGESTED_SHARE, MIN_BUSY_SHARE = 0.75, 0.25
# It lacks them if their capacity and the cap leave them less than this share of the audits.
MIN_FAST_SHARE = 0.8
# In a passing congestion, this last share of an old round's audits still times out. In a fleet
# that lacks capacity it is the second share, and only once the round is near the backlog bound.
STRAGGLER_SHARE, LAST_STRAGGLER_SHARE = 0.1, 0.05
# Every node does work for each auditor when the pool changes, so updates are spaced by its size.
AUDITORS_PER_UPDATE_MS = 4


class AuditorTracker:
    """`live_indexes` is a view of the auditors that are polling."""

    def __init__(self, state: LedgerState, live_indexes: Set[ParticipantIndex]) -> None:
        self._state = state
        self._live_indexes = live_indexes
        self._latencies_ms = defaultdict[int, deque[int]](partial(deque, maxlen=LATENCY_COUNT))
        self._pass_times_ms = defaultdict[int, deque[int]](partial(deque, maxlen=LATENCY_COUNT))
        # By auditor index: the newest round at the time of its latest overdue audit.
        self._overdue_rounds: dict[int, int] = {}
        self._departure_times_ms: dict[int, int] = {}
        # A heap of (time of the next check, contribution id, auditor index).
        self._timers = self._build_timers()
        self._next_update_ms = 0
        self._weighted_round = state.last_opened_round
        self._has_progressed = True
        self._lacks_capacity = False

    def _build_timers(self) -> list[tuple[int, ContributionId, ParticipantIndex]]:
        return sorted(
            (item.assigned_ms + self._state.policy.audit_timeout_ms, audit.contribution_id, index)
            for audit in self._state.audits.iterate_audits()
            for index, item in audit.assignments.items()
        )

    def observe_command(self, command: Command) -> None:
        state = self._state
        self._has_progressed |= not isinstance(command, UpdateAuditors | Tick)
        match command:
            case Accept(signed_headers):
                for header in (signed.body for signed in signed_headers):
                    round_ = state.rounds.get(header.slot.round_number)
                    is_own = header.executor_index == header.slot.host_index
                    if is_own and round_ and not round_.has_roster:
                        latency_ms = state.time_ms - round_.opened_ms
                        self._latencies_ms[header.executor_index].append(latency_ms)
            case RecordPasses(passes):
                for index in (signed.body.auditor_index for signed in passes):
                    if (auditor := state.participants[index].audits).answer_ms == state.time_ms:
                        self._latencies_ms[index].append(auditor.latency_ms)
                        self._pass_times_ms[index].append(state.time_ms)
            case UpdateAuditors(online, offline):
                self._departure_times_ms |= dict.fromkeys(offline, state.time_ms)
                for index in online:
                    self._departure_times_ms.pop(index, None)
            case ApplyOrder(order) if isinstance(order.body.action, AmendTiming):
                self._timers = self._build_timers()
            case DrawAudits():
                due_ms = state.time_ms + state.policy.audit_timeout_ms
                for draw in command.draws:
                    for index in () if draw.kind in UNCOUNTED_KINDS else draw.auditor_indexes:
                        heapq.heappush(self._timers, (due_ms, draw.contribution_id, index))

    def is_measured(self, auditor_index: ParticipantIndex) -> bool:
        return auditor_index in self._latencies_ms

    def estimate_device(
        self, index: ParticipantIndex, default_duty: float = DEFAULT_DUTY
    ) -> Device:
        state, latencies_ms = self._state, self._latencies_ms.get(index)
        duty = min(latencies_ms) / state.policy.round_ms if latencies_ms else default_duty
        # A busy auditor's latencies include its queue, but the spacing of its passes does not.
        if (times_ms := self._pass_times_ms.get(index)) and len(times_ms) >= MIN_SPACED_PASS_COUNT:
            duty = min(
                duty, (times_ms[-1] - times_ms[0]) / (len(times_ms) - 1) / state.policy.round_ms
            )
        is_host = any(index in round_.host_indexes for round_ in state.rounds.values())
        return Device(max(MIN_DUTY, duty), is_host)

    def plan_update(self, time_ms: int, is_reconnecting: bool) -> UpdateAuditors | None:
        state, pool = self._state, self._state.audits.pool
        weights = self._plan_weights(time_ms)
        if time_ms < self._next_update_ms and not weights:
            return None
        self._next_update_ms = time_ms + len(pool.online) // AUDITORS_PER_UPDATE_MS
        online = sorted((self._live_indexes - pool.online.keys()) & state.active_auditors)
        # While the run waits, a key that keeps reconnecting must not make the ledger grow.
        logs_departures = self._has_progressed and not is_reconnecting
        offline = sorted(pool.online.keys() - self._live_indexes) if logs_departures else []
        self._has_progressed &= not offline
        timeouts = tuple(self._iterate_timeouts(time_ms)) if not is_reconnecting else ()
        update = UpdateAuditors(tuple(online), tuple(offline), timeouts, weights)
        is_due = (
            update != UpdateAuditors()
            or any(pool.lapsed.values())
            or compute_fleet_size(state, time_ms) != pool.fleet_size
            or compute_established_size(state, time_ms) != pool.established_size
        )
        return update if is_due else None

    def count_required(self, auditor_index: ParticipantIndex, last_round: int) -> int:
        audits = self._state.audits
        queue = audits.iterate_queue(auditor_index)
        return sum(
            audit.is_required
            and audit.assignments[auditor_index].is_counted
            and audit.round_number <= last_round
            for audit in queue
        )

    def _is_congested(self) -> bool:
        audits, ready = self._state.audits, self._state.audits.pool.ready

        def is_busy(index: ParticipantIndex) -> bool:
            queue = audits.iterate_queue(index)
            return any(item.is_required and item.assignments[index].is_counted for item in queue)

        busy = map(is_busy, ready)
        return sum(busy) > (MIN_BUSY_SHARE if self._lacks_capacity else CONGESTED_SHARE) * len(
            ready
        )

    def _compute_silence_end_ms(self, auditor_index: ParticipantIndex, assigned_ms: int) -> float:
        """Return when an auditor that still works would have given some answer."""
        state, device = self._state, self.estimate_device(auditor_index, default_duty=0)
        duty = SILENCE_DUTY_FACTOR * device.duty
        round_count = duty / max(MIN_IDLE_SHARE, 1 - device.is_host * duty)
        allowance_ms = min(round_count, MAX_AUDIT_ROUNDS) * state.policy.round_ms
        answer_ms = state.participants[auditor_index].audits.answer_ms or 0
        return max(assigned_ms, answer_ms) + allowance_ms + state.policy.audit_timeout_ms

    def _compute_allowance_ms(
        self, audit: Audit, auditor_index: ParticipantIndex, time_ms: int
    ) -> int:
        state, policy = self._state, self._state.policy
        round_ = state.rounds[audit.round_number]
        # Replacements that start in the window's last round length can still end within it.
        if round_.window_start_ms is not None and is_fully_audited(state, round_):
            remaining_ms = round_.window_start_ms + policy.window_ms - time_ms
            if remaining_ms <= policy.round_ms:
                return 0
        has_weight = state.audits.pool.weights.get(auditor_index)
        return policy.round_ms * (
            MAX_WEIGHTED_ALLOWANCE_ROUNDS if has_weight else MAX_ALLOWANCE_ROUNDS
        )

    def _delays_rounds(self, audit: Audit) -> bool:
        """Return whether `audit` is one of a few that are about to hold the run at its bound."""
        state, round_ = self._state, self._state.rounds[audit.round_number]
        share, min_age = STRAGGLER_SHARE, state.policy.backlog_bound / 2
        if self._lacks_capacity:
            share = LAST_STRAGGLER_SHARE
            min_age = max(min_age, state.policy.backlog_bound - BACKLOG_MARGIN)
        return (
            audit.contribution_id in round_.audits.backlog_ids
            and len(round_.audits.backlog_ids) <= share * round_.contribution_count
            and state.last_opened_round - audit.round_number >= min_age
            and is_fully_audited(state, round_)
        )

    def _iterate_timeouts(self, time_ms: int) -> Iterator[AuditTimeout]:
        state, timeout_ms = self._state, self._state.policy.audit_timeout_ms
        is_congested = cache(self._is_congested)
        while self._timers and self._timers[0][0] <= time_ms:
            _, contribution_id, index = heapq.heappop(self._timers)
            audit = state.audits.find_audit(contribution_id)
            assignment = audit.assignments.get(index) if audit else None
            if not (audit and assignment and assignment.is_counted) or assignment.is_expired:
                continue
            # A best-effort audit can become required, and the ledger can skip a timeout.
            due_ms = (assignment.assigned_ms if audit.is_required else time_ms) + timeout_ms
            if due_ms <= time_ms:
                # A key that misses one round returns, and still has its progress.
                absence_ms = time_ms - self._departure_times_ms.get(index, time_ms)
                is_lapse = 2 * absence_ms >= timeout_ms and (
                    absence_ms >= timeout_ms or not is_congested()
                )
                is_lapse |= self._compute_silence_end_ms(index, assignment.assigned_ms) <= time_ms
                if audit.round_number + DEFERRED_ROUND_COUNT < state.last_opened_round or is_urgent(
                    state, audit
                ):
                    self._overdue_rounds[index] = state.last_opened_round
                is_late = due_ms + self._compute_allowance_ms(audit, index, time_ms) <= time_ms
                if is_lapse or (is_late and (self._delays_rounds(audit) or not is_congested())):
                    yield AuditTimeout(contribution_id, index, is_lapse)
                due_ms = time_ms + max(1, timeout_ms // CHECKS_PER_TIMEOUT)
            heapq.heappush(self._timers, (due_ms, contribution_id, index))

    def _apply_backlog(
        self, index: ParticipantIndex, device: Device, round_number: RoundNumber, time_ms: int
    ) -> Device:
        """A fast key can deliver little, for example under `--max-audits-per-round`."""
        duty, times_ms = device.duty, self._pass_times_ms.get(index, ())
        overdue_round = self._overdue_rounds.get(index, -THROTTLED_ROUND_COUNT)
        if device.is_fast and times_ms and round_number < overdue_round + THROTTLED_ROUND_COUNT:
            pass_rate = len(times_ms) * self._state.policy.round_ms / max(1, time_ms - times_ms[0])
            duty = max(duty, 1 / (pass_rate + device.is_host))
        return Device(duty, device.is_host, self.count_required(index, round_number - 1))

    def _plan_weights(self, time_ms: int) -> tuple[AuditorWeight, ...]:
        """Weigh once per round, when its due slots are in, or else during the next round."""
        state, pool, number = self._state, self._state.audits.pool, self._state.last_opened_round
        newest = state.rounds.get(number)
        if newest and time_ms < newest.opened_ms + DUE_SHARE * state.policy.round_ms:
            number = RoundNumber(number - 1)
        if number <= self._weighted_round or not state.rounds:
            return ()
        self._weighted_round = number
        devices = {
            index: self.estimate_device(index) for index in filter(self.is_measured, pool.ready)
        }
        if not devices:
            return ()
        # A new host shows its speed within a round, but a dedicated auditor only by an audit.
        typical = Device(median(device.duty for device in devices.values()), is_host=False)
        new_indexes = pool.ready.keys() - pool.weights.keys() - state.active_hosts
        devices = {
            index: self._apply_backlog(index, device, number, time_ms)
            for index, device in (dict.fromkeys(sorted(new_indexes), typical) | devices).items()
        }
        policy = state.audits.policy
        host_count = max(1, *(len(round_.host_indexes) for round_ in state.rounds.values()))
        audit_count = max(1, host_count * policy.sample_ppm / MILLION)
        audit_count *= 1 + policy.repeat_ppm / MILLION
        audit_count = min(2 * audit_count, max(audit_count, sum(pool.dealt_counts.values())))
        max_count = audit_count * max(
            MAX_SHARE_PERCENT / 100 / compute_cap_size(pool), 1.1 / len(pool.ready)
        )
        # The keys that this leader has not measured keep their weights, and their part of the work.
        audit_count *= len(devices) / len(pool.ready)
        fast_counts = (
            min(max_count, item.compute_capacity(1)) for item in devices.values() if item.is_fast
        )
        self._lacks_capacity = sum(fast_counts) < MIN_FAST_SHARE * audit_count
        capacities = compute_capacities(devices, audit_count, max_count)
        weights = {index: round(WEIGHT_PER_AUDIT * count) for index, count in capacities.items()}
        logged_weights = pool.weights | pool.next_weights
        return tuple(
            AuditorWeight(*item) for item in sorted(weights.items() - logged_weights.items())
        )
