"""Work for auditors that have none: duplicates, spare repeats and the probes of lapsed keys.

The leader chooses these auditors, so their passes never count. Their challenges do.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Set
from contextlib import closing
from itertools import islice
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np

from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.ledger.audits.draw_inputs import build_draws
from roundledger.ledger.audits.draws import can_assign
from roundledger.ledger.audits.duties import DEFERRED_ROUND_COUNT
from roundledger.ledger.audits.pool import MAX_SHARE_PERCENT
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import (
    MISSING,
    AuditPhase,
    Floats,
    Integers,
    KindCode,
    Location,
    Mask,
    ReasonCode,
    RowSet,
)
from roundledger.ledger.table.views import KINDS
from roundledger.planning.audits.answer_times import (
    TRANSFER_DELAY,
    AnswerPredictor,
    select_filled_hosts,
)
from roundledger.planning.audits.devices import DeviceEstimator
from roundledger.planning.audits.queues import (
    QueuedAudits,
    count_excess_rounds,
    list_queued_audits,
    select_unanswered,
)
from roundledger.planning.audits.repeats import compute_optional_rate
from roundledger.planning.audits.spares import SpareQueue, needs_spares
from roundledger.planning.audits.weights import Devices
from roundledger.protocol.draws import Draw
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.manifest import AuditPolicy

# In round lengths: the time from a challenge to its verdict, and the least gain of a duplicate.
VERDICT_DELAY = 0.25
MIN_GAIN = 0.12
# A duplicate takes its time from the repeats, so the least gain rises with `count_excess_rounds`.
MIN_GAIN_PER_EXCESS_ROUND = 0.15
# It does not while two rollbacks are within this many round lengths, because more fakes are likely.
INCIDENT_ROUND_COUNT = 4
# A duplicate delays its auditor's next audits, so it must also gain this share of its own time.
MIN_GAIN_FACTOR = 0.7
PLANNING_INTERVAL = 0.025
# A plan looks at every auditor, so a larger fleet gets fewer plans.
AUDITORS_PER_PLANNING_MS = 6
MAX_DUPLICATE_COUNT = 3
# In round lengths: the assumed wait for the answer of an auditor that is overdue.
OVERDUE_ANSWER_DELAY = 0.7
# A slower host has too little slack for the step of a spare that delays its next slot.
MAX_SPARE_DUTY = 0.75
# A key gets the spare of an upper slot if its idle time of this many rounds suffices.
MAX_SPARE_ROUND_COUNT = 2.5
# The contributions tried for one auditor, and the auditors tried for one contribution.
MAX_TRIAL_COUNT = 8


class _Choice(NamedTuple):
    row: int
    kind: KindCode
    auditor: int


def _drop_leading(auditors: list[int], taken: Set[int]) -> None:
    """Remove those of `taken` from the part of `auditors` that one contribution tries."""
    while not taken.isdisjoint(leading := auditors[:MAX_TRIAL_COUNT]):
        auditors[:MAX_TRIAL_COUNT] = [auditor for auditor in leading if auditor not in taken]


def compute_min_gain(state: LedgerState, time_ms: int) -> float:
    """Return the round lengths by which the duplicate of a busy auditor must gain."""
    start_ms = time_ms - INCIDENT_ROUND_COUNT * state.policy.round_ms
    if len(state.rollbacks) > 1 and state.rollbacks[-2].time_ms > start_ms:
        return MIN_GAIN
    return MIN_GAIN + MIN_GAIN_PER_EXCESS_ROUND * count_excess_rounds(state)


class IdleWork:
    """Variables named `auditor` are participant rows."""

    def __init__(
        self,
        state: LedgerState,
        generator: DrawGenerator,
        estimator: DeviceEstimator,
        live_indexes: Set[ParticipantIndex],
    ) -> None:
        self._state = state
        self._generator = generator
        self._estimator = estimator
        self._live_indexes = live_indexes
        self._predictor = AnswerPredictor(state)
        self._unanswered_ids = np.zeros(0, np.int64)
        self._duplicate_counts: Counter[int] = Counter()
        self._spares = SpareQueue(state, generator)
        self._last_plan_ms = state.time_ms
        # These are renewed for each round, and once per round length while none opens.
        self._period = (0, 0)
        # The measured auditors, fastest first. The next two are by participant row.
        self._ranking = np.zeros(0, np.int64)
        self._devices = Devices(np.zeros(0), np.zeros(0, bool))
        self._spare_counts = np.zeros(0, np.int64)
        # The keys that may host, and have shown no speed although they had a round for it.
        self._idle_hosts = np.zeros(0, np.int64)

    def add_unanswered(self, rows: Integers, time_ms: int) -> None:
        table = self._state.table
        self._predictor.record_acceptances(table.contributions["executor"][rows], time_ms)
        ids = rows[self._select_by_policy(rows, attrgetter("best_effort"))] + table.first_id
        self._unanswered_ids = np.concatenate((self._unanswered_ids, ids))

    def add_drawn(self, rows: Integers, auditors: Integers, time_ms: int) -> None:
        """The contributions of these first audits may get a spare."""
        if (is_enabled := self._select_by_policy(rows, needs_spares)).any():
            self._spares.add_rows(rows[is_enabled], auditors[is_enabled], time_ms)

    def clear_spare_order(self) -> None:
        """The next plan draws another, from the secrets that then apply."""
        self._spares.clear_rows()
        self._period = (0, 0)

    def plan_draws(self, time_ms: int, busy_indexes: Set[ParticipantIndex]) -> list[Draw]:
        """`busy_indexes` have a draw earlier in the same entry."""
        state, table, elapsed_ms = self._state, self._state.table, time_ms - self._last_plan_ms
        interval_ms = max(
            PLANNING_INTERVAL * state.policy.round_ms, len(self._ranking) / AUDITORS_PER_PLANNING_MS
        )
        if elapsed_ms < interval_ms or not state.rounds:
            return []
        self._last_plan_ms = time_ms
        self._start_period(time_ms)
        queued = list_queued_audits(table)
        # A duplicate would start at once at an available auditor.
        is_deferred = table.contributions["audit_reason"][queued.rows] == ReasonCode.REPEAT.value
        is_deferred &= queued.round_numbers + DEFERRED_ROUND_COUNT > state.last_opened_round
        is_deferred |= queued.has_pass & bool(state.audits.pool.repeat_weights)
        is_deferred |= queued.assignments["kind"] == KindCode.SPARE.value
        is_urgent = queued.is_required & ~is_deferred
        is_available = table.participants["is_ready"] & (queued.count_by_auditor(is_urgent) == 0)
        is_available &= table.select_participants(self._live_indexes)
        is_available &= ~table.select_participants(busy_indexes)
        max_count = 1 + int(compute_optional_rate(state) * elapsed_ms / 1000)
        host_count = max(len(round_.host_indexes) for round_ in state.rounds.values())
        choices = list[_Choice]()
        # Colluders can attract a duplicate, so it gets only the time that spares leave.
        if not self._spares.has_backlog(time_ms, host_count):
            choices += islice(self._iterate_duplicates(time_ms, queued, is_available), max_count)
        is_available[[choice.auditor for choice in choices]] = False
        # During a re-derivation, idle hosts are needed as substitutes.
        if state.head_round + 1 >= state.last_opened_round:
            choices += self._list_spares(is_available, max_count - len(choices), host_count)
        if not (choices := choices + list(self._iterate_probes())):
            return []
        rows, kinds, auditors = zip(*choices, strict=True)
        indexes = list(zip(table.list_indexes(np.array(auditors)), strict=True))
        return build_draws(table, np.array(rows), [KINDS[kind] for kind in kinds], indexes)

    def _select_by_policy(self, rows: Integers, is_enabled: Callable[[AuditPolicy], bool]) -> Mask:
        state = self._state
        flags = np.array([is_enabled(item.audits.policy) for item in state.rounds.values()], bool)
        return np.asarray(
            flags[state.table.contributions["round_number"][rows] - state.final_round - 1]
        )

    def _start_period(self, time_ms: int) -> None:
        state, newest = self._state, self._state.rounds[self._state.last_opened_round]
        period = newest.round_number, (time_ms - newest.opened_ms) // state.policy.round_ms
        if period == self._period:
            return
        table, participants = state.table, state.table.participants
        everyone = np.arange(len(participants))
        self._period, self._spare_counts = period, np.zeros_like(everyone)
        self._devices = devices = self._estimator.estimate_devices(everyone)
        is_measured = self._estimator.select_measured(everyone)
        ranking = np.lexsort((participants["participant_index"], devices.is_host, devices.duties))
        self._ranking = ranking[(participants["is_ready"] & is_measured)[ranking]]
        seal_index = newest.base.commit.seal_index if newest.base.commit else 0
        unmeasured = table.list_indexes(everyone[participants["is_ready"] & ~is_measured])
        self._idle_hosts = table.find_participants(
            index
            for index in sorted(state.active_hosts.intersection(unmeasured))
            if not state.audits.pool.weights.get(index)
            and state.participants[index].enroll_index < seal_index
        )
        self._spares.start_period(time_ms)
        self._list_unanswered()

    def _list_unanswered(self) -> Integers:
        """Also forget the others."""
        table = self._state.table
        rows = table.find_rows(np.sort(self._unanswered_ids))
        rows = rows[(rows != MISSING) & (np.diff(rows, prepend=MISSING) != 0)]
        is_pending = table.contributions["phase"][rows] == AuditPhase.PENDING.value
        rows = rows[is_pending & (table.arrays.orders[RowSet.PENDING.value, rows] != 0)]
        rows = rows[select_unanswered(table, rows)]
        self._unanswered_ids, counts = rows + table.first_id, self._duplicate_counts
        self._duplicate_counts = Counter({i: counts[i] for i in counts if i >= table.first_id})
        return np.asarray(rows)

    def _list_without_slot(self, auditors: Integers, round_number: int) -> Integers:
        """Leave out the hosts that are absent from the round, or compute their own slot first."""
        is_filled = select_filled_hosts(self._state.rounds[RoundNumber(round_number)])
        return auditors[~self._devices.is_host[auditors] | is_filled[auditors]]

    def _take_auditor(self, row: int, kind: KindCode, auditors: list[int]) -> _Choice | None:
        for rank, auditor in enumerate(auditors[:MAX_TRIAL_COUNT]):
            if can_assign(self._state.table.arrays, row, kind.value, auditor, False):
                return _Choice(row, kind, auditors.pop(rank))
        return None

    def _predict_answers(self, rows: Integers, queued: QueuedAudits, time_ms: int) -> Floats:
        """A ranked auditor keeps the estimate from the start of the period."""
        devices = self._estimator.estimate_devices(np.arange(queued.participant_count))
        devices.duties[self._ranking] = self._devices.duties[self._ranking]
        devices.is_host[self._ranking] = self._devices.is_host[self._ranking]
        times_ms = self._predictor.predict_answers(rows, queued, devices, time_ms)
        overdue_answer_ms = time_ms + OVERDUE_ANSWER_DELAY * self._state.policy.round_ms
        return np.where(times_ms == np.inf, overdue_answer_ms, times_ms)

    def _iterate_duplicates(
        self, time_ms: int, queued: QueuedAudits, is_available: Mask
    ) -> Iterator[_Choice]:
        """Give the fastest auditors the audits whose answers are expected to cost most.

        A fake costs nothing if its verdict precedes the seal, or else as long as that takes.
        """
        state, table, round_ms = self._state, self._state.table, self._state.policy.round_ms
        fast = self._ranking[is_available[self._ranking] & self._devices.is_fast[self._ranking]]
        if not (len(fast) and len(rows := self._list_unanswered())):
            return
        answers_ms, items = (
            self._predict_answers(rows, queued, time_ms),
            table.contributions.take(rows),
        )
        deadlines_ms = np.array([round_.deadline_ms for round_ in state.rounds.values()])
        harmless_ms = (
            deadlines_ms[items["round_number"] - state.final_round - 1] - VERDICT_DELAY * round_ms
        )
        duties, start_ms = self._devices.lower_duties, time_ms + TRANSFER_DELAY * round_ms
        finishes_ms = start_ms + duties[fast[0]] * items["work_factor"] * round_ms
        gains_ms = answers_ms - np.maximum(finishes_ms, harmless_ms)
        # An audit that is drawn in this entry has no assignment yet, and is not overdue.
        is_worthwhile = (gains_ms >= MIN_GAIN * round_ms) & np.isin(rows, queued.rows)
        is_worthwhile &= items["location"] == Location.SLOT.value
        order = np.lexsort((rows, -gains_ms))
        columns = rows, items["round_number"], answers_ms, harmless_ms, items["work_factor"]
        ranked = (column[order[is_worthwhile[order]]].tolist() for column in columns)
        ranking = list(zip(*ranked, strict=True))
        groups = [(fast, MIN_GAIN)]
        if (busy_gain := compute_min_gain(state, time_ms)) > MIN_GAIN:
            # The duplicate of an auditor without any audit takes no time from a repeat.
            is_idle = (table.participants["start"] == table.participants["stop"])[fast]
            groups = [(fast[is_idle], MIN_GAIN), (fast[~is_idle], busy_gain)]
        duplicated_rows: set[int] = set()
        for auditors, min_gain in groups:
            remaining = [item for item in ranking if item[0] not in duplicated_rows]
            for choice in self._assign_duplicates(remaining, auditors, min_gain, start_ms):
                duplicated_rows.add(choice.row)
                yield choice

    def _assign_duplicates(
        self, ranking: list[tuple[Any, ...]], fast: Integers, least_gain: float, start_ms: float
    ) -> Iterator[_Choice]:
        """`ranking` has the columns of `_iterate_duplicates`, and `fast` is fastest first."""
        table, round_ms = self._state.table, self._state.policy.round_ms
        duties = self._devices.lower_duties
        # By round number. These hosts can start such an audit at once, unless they are taken.
        candidates: dict[int, list[int]] = {}
        taken: set[int] = set()
        for row, number, answer_ms, limit_ms, work_factor in ranking:
            if number not in candidates:
                candidates[number] = self._list_without_slot(fast, number).tolist()
            _drop_leading(auditors := candidates[number], taken)
            if (
                not auditors
                or self._duplicate_counts[key := table.first_id + row] == MAX_DUPLICATE_COUNT
            ):
                continue
            duty = work_factor * duties.item(auditors[0])
            min_gain = max(least_gain, MIN_GAIN_FACTOR * duty)
            if answer_ms - max(start_ms + duty * round_ms, limit_ms) < min_gain * round_ms:
                continue
            if choice := self._take_auditor(row, KindCode.DUPLICATE, auditors):
                taken.add(choice.auditor)
                self._duplicate_counts[key] += 1
                yield choice

    def _list_spares(self, is_available: Mask, max_count: int, host_count: int) -> list[_Choice]:
        """A key gets no more than its share would allow, so that colluders cannot absorb them."""
        state, table, counts = self._state, self._state.table, self._spare_counts
        key_limit = MAX_SHARE_PERCENT * host_count // (100 * max(1, state.audits.pool.fleet_size))
        is_idle = is_available & (table.participants["start"] == table.participants["stop"])
        idle = self._ranking[is_idle[self._ranking]]
        devices = self._devices
        slot_duties = (devices.lower_duties * devices.slot_factors)[idle]
        idle = idle[(counts[idle] < max(1, key_limit)) & (slot_duties <= MAX_SPARE_DUTY)]
        if not state.rounds[state.last_opened_round].has_roster:
            idle = self._list_without_slot(idle, state.last_opened_round)
        # The passes of fast keys come first, so equally fast colluders get few of each other's.
        idle = idle[np.lexsort((-devices.duties[idle], counts[idle]))]
        idle_shares = 1 - (devices.slot_loads * devices.duties)[idle]
        upper_duties = devices.max_factor * devices.lower_duties[idle]
        is_slow = (upper_duties > MAX_SPARE_ROUND_COUNT * idle_shares) & (devices.max_factor > 1)
        # The lower slots go to the keys that could take no others.
        choices = self._take_spares(idle[is_slow].tolist(), 1, max_count)
        return choices + self._take_spares(
            idle[~is_slow].tolist(), devices.max_factor, max_count - len(choices)
        )

    def _take_spares(self, auditors: list[int], max_factor: int, max_count: int) -> list[_Choice]:
        choices, counts = list[_Choice](), self._spare_counts
        with closing(self._spares.take_rows(max_factor, self._last_plan_ms)) as rows:
            while auditors and len(choices) < max_count and (row := next(rows, None)) is not None:
                if choice := self._take_auditor(row, KindCode.SPARE, auditors):
                    counts[choice.auditor] += 1
                    choices.append(choice)
        return choices

    def _iterate_probes(self) -> Iterator[_Choice]:
        """Keep one audit in the queue of each lapsed key, whose answer restores its weight.

        A key that may host and only audits gets its first weight in the same way.
        """
        state, table, pool = self._state, self._state.table, self._state.audits.pool
        unmeasured = self._idle_hosts[~self._estimator.select_measured(self._idle_hosts)]
        indexes = [
            index
            for index in dict.fromkeys((*pool.lapsed, *table.list_indexes(unmeasured)))
            if index in pool.online
            and not (pool.lapsed.get(index) or state.audits.queues.get(index))
        ]
        rounds = (round_ for round_ in reversed(state.rounds.values()) if round_.contribution_count)
        if not indexes or (round_ := next(rounds, None)) is None:
            return
        rows = round_.list_rows().tolist()
        # A key may be barred from the whole newest round, and be the only one for an older audit.
        waiting = table.list_members(RowSet.UNASSIGNED)[:MAX_TRIAL_COUNT].tolist()
        for index in indexes:
            auditors = [table.participant_rows[index]]
            tried = [rows[offset % len(rows)] for offset in range(index, index + MAX_TRIAL_COUNT)]
            choices = (self._take_auditor(row, KindCode.SPARE, auditors) for row in tried + waiting)
            yield from islice(filter(None, choices), 1)
