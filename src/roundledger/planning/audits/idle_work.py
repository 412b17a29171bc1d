"""Work for auditors that have none: duplicates, spare repeats and the probes of lapsed keys.

The leader chooses these auditors, so their passes never count. Their challenges do.
"""

import heapq
from collections import Counter
from collections.abc import Iterator, Set
from dataclasses import dataclass
from itertools import islice, takewhile

from roundledger.ledger.audits.dealer import Dealer, build_draw
from roundledger.ledger.audits.draws import can_assign
from roundledger.ledger.audits.lifecycle import is_fully_audited
from roundledger.ledger.audits.pool import MAX_SHARE_PERCENT
from roundledger.ledger.audits.state import AuditPhase
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.planning.audits.answer_times import TRANSFER_DELAY, AnswerPredictor
from roundledger.planning.audits.auditors import AuditorTracker
from roundledger.planning.audits.weights import Device
from roundledger.protocol.draws import Draw, DrawKind
from roundledger.protocol.identifiers import (
    ContributionId,
    ParticipantIndex,
    RoundNumber,
)

# In round lengths: the time from a challenge to its verdict, and the least gain of a duplicate.
VERDICT_DELAY = 0.25
MIN_GAIN = 0.12
# A duplicate delays its auditor's next audits, so it must also gain this share of its own time.
MIN_GAIN_FACTOR = 0.7
PLANNING_INTERVAL = 0.025
# A plan looks at every auditor, so a larger fleet gets fewer plans.
AUDITORS_PER_PLANNING_MS = 6
MAX_DUPLICATE_COUNT = 3
# In round lengths: the assumed wait for the answer of an auditor that is overdue.
OVERDUE_ANSWER_DELAY = 0.7
# A slower host has too little slack for the step of a spare that delays its next slot.
MAX_SPARE_DUTY = 0.55
# Each of these audits costs the replicas a poll and a pass, like a required one.
MAX_AUDITS_PER_SECOND = 250
# The contributions tried for one auditor, and the auditors tried for one contribution.
MAX_TRIAL_COUNT = 8


@dataclass(slots=True)
class _Unanswered:
    contribution: Contribution
    duplicate_count: int = 0


def _drop_leading(indexes: list[ParticipantIndex], taken: Set[ParticipantIndex]) -> None:
    """Remove those of `taken` from the part of `indexes` that one contribution tries."""
    while not taken.isdisjoint(leading := indexes[:MAX_TRIAL_COUNT]):
        indexes[:MAX_TRIAL_COUNT] = [index for index in leading if index not in taken]


class IdleWork:
    def __init__(
        self,
        state: LedgerState,
        dealer: Dealer,
        tracker: AuditorTracker,
        live_indexes: Set[ParticipantIndex],
    ) -> None:
        self._state = state
        self._dealer = dealer
        self._tracker = tracker
        self._live_indexes = live_indexes
        self._predictor = AnswerPredictor(state, self._get_device)
        self._unanswered: dict[ContributionId, _Unanswered] = {}
        # A heap of (secret number, round number, host index) of contributions with one pass.
        self._unrepeated: list[tuple[int, RoundNumber, ParticipantIndex]] = []
        self._last_plan_ms = state.time_ms
        # These are renewed for each round, and once per round length while none opens.
        self._period = (0, 0)
        # By auditor index, fastest first.
        self._devices: dict[ParticipantIndex, Device] = {}
        self._spare_counts: Counter[int] = Counter()
        # The keys that may host, and have shown no speed although they had a round for it.
        self._idle_hosts: list[ParticipantIndex] = []

    def add_unanswered(self, contribution: Contribution, time_ms: int) -> None:
        self._predictor.record_acceptance(contribution.header.executor_index, time_ms)
        if self._is_enabled(contribution):
            self._unanswered[contribution.contribution_id] = _Unanswered(contribution)

    def add_unrepeated(self, contribution: Contribution) -> None:
        """In a sampled round, idle capacity is better spent on unaudited contributions."""
        round_ = self._state.rounds[contribution.header.slot.round_number]
        if self._is_enabled(contribution) and is_fully_audited(self._state, round_):
            slot, number = (
                contribution.header.slot,
                self._dealer.compute_number("spare", contribution),
            )
            heapq.heappush(self._unrepeated, (number, slot.round_number, slot.host_index))

    def clear_spare_order(self) -> None:
        self._unrepeated.clear()

    def plan_draws(self, time_ms: int, busy_indexes: Set[ParticipantIndex]) -> list[Draw]:
        """`busy_indexes` have a draw earlier in the same entry."""
        state, elapsed_ms = self._state, time_ms - self._last_plan_ms
        interval_ms = max(
            PLANNING_INTERVAL * state.policy.round_ms, len(self._devices) / AUDITORS_PER_PLANNING_MS
        )
        if elapsed_ms < interval_ms or not state.rounds:
            return []
        self._last_plan_ms = time_ms
        self._start_period(time_ms)
        available = [
            index
            for index in self._devices
            if index not in busy_indexes and self._is_available(index)
        ]
        max_count = 1 + MAX_AUDITS_PER_SECOND * elapsed_ms // 1000
        draws = list(islice(self._iterate_duplicates(time_ms, available), max_count))
        taken = {draw.auditor_indexes[0] for draw in draws}
        available = [index for index in available if index not in taken]
        # During a re-derivation, idle hosts are needed as substitutes.
        if state.head_round + 1 >= state.last_opened_round:
            draws += islice(self._iterate_spares(available), max_count - len(draws))
        return draws + list(self._iterate_probes())

    def _get_device(self, auditor_index: ParticipantIndex) -> Device:
        return self._devices.get(auditor_index) or self._tracker.estimate_device(auditor_index)

    def _is_enabled(self, contribution: Contribution) -> bool:
        return self._state.rounds[contribution.header.slot.round_number].audits.policy.best_effort

    def _start_period(self, time_ms: int) -> None:
        state, newest = self._state, self._state.rounds[self._state.last_opened_round]
        period = newest.round_number, (time_ms - newest.opened_ms) // state.policy.round_ms
        if period == self._period:
            return
        self._period, self._spare_counts = period, Counter()
        measured = filter(self._tracker.is_measured, state.audits.pool.ready)
        ranking = sorted((self._tracker.estimate_device(index), index) for index in measured)
        self._devices = {index: device for device, index in ranking}
        seal_index = newest.base.commit.seal_index if newest.base.commit else 0
        self._idle_hosts = sorted(
            index
            for index in state.active_hosts.intersection(state.audits.pool.ready)
            if not state.audits.pool.weights.get(index)
            and index not in self._devices
            and state.participants[index].enroll_index < seal_index
        )
        self._unrepeated = sorted(item for item in self._unrepeated if item[1] > state.final_round)
        self._drop_answered()

    def _drop_answered(self) -> None:
        has_audit = self._state.audits.has_audit
        self._unanswered = {
            key: item
            for key, item in self._unanswered.items()
            if has_audit(key)
            and item.contribution.audits.phase is AuditPhase.PENDING
            and not item.contribution.audits.uncounted_indexes
        }

    def _is_available(self, auditor_index: ParticipantIndex) -> bool:
        """Return whether the auditor has no audit that is more urgent than a spare."""
        audits = self._state.audits
        for contribution_id in audits.get_queue(auditor_index):
            audit = audits.get_audit(contribution_id)
            if audit.is_required and audit.assignments[auditor_index].kind is not DrawKind.SPARE:
                return False
        return auditor_index in self._live_indexes and auditor_index in audits.pool.ready

    def _has_slot(self, auditor_index: ParticipantIndex, round_: Round) -> bool:
        """Return whether the auditor is absent from `round_`, or computes its own slot first."""
        return self._devices[auditor_index].is_host and not round_.has_contribution(auditor_index)

    def _take_auditor(
        self, contribution: Contribution, kind: DrawKind, indexes: list[ParticipantIndex]
    ) -> Draw | None:
        for rank, index in enumerate(indexes[:MAX_TRIAL_COUNT]):
            if can_assign(self._state, contribution, kind, index):
                return build_draw(self._state, contribution, kind, indexes.pop(rank))
        return None

    def _iterate_duplicates(
        self, time_ms: int, available: list[ParticipantIndex]
    ) -> Iterator[Draw]:
        """Give the fastest auditors the audits whose answers are expected to cost most.

        A fake costs nothing if its verdict precedes the seal, or else as long as that takes.
        """
        state, round_ms = self._state, self._state.policy.round_ms
        fast = [index for index in available if self._devices[index].is_fast]
        if not fast:
            return
        self._drop_answered()
        answer_times_ms = self._predictor.predict_answers(self._unanswered, time_ms)
        overdue_answer_ms = time_ms + OVERDUE_ANSWER_DELAY * round_ms

        def compute_gain_ms(key: ContributionId, auditor_index: ParticipantIndex) -> float:
            round_ = state.rounds[state.audits.get_audit(key).round_number]
            harmless_ms = round_.deadline_ms - VERDICT_DELAY * round_ms
            delay_ms = (self._devices[auditor_index].duty + TRANSFER_DELAY) * round_ms
            answer_ms = answer_times_ms.get(key, overdue_answer_ms)
            return answer_ms - max(time_ms + delay_ms, harmless_ms)

        # By round number. These hosts can start such an audit at once, unless they are taken.
        candidates: dict[int, list[ParticipantIndex]] = {}
        taken: set[ParticipantIndex] = set()
        # An audit that is drawn in this entry has no assignment yet, and is not overdue.
        assigned_ids = (key for key in self._unanswered if state.audits.get_audit(key).assignments)
        ranking = sorted((-compute_gain_ms(key, fast[0]), key) for key in assigned_ids)
        for _, key in takewhile(lambda pair: -pair[0] >= MIN_GAIN * round_ms, ranking):
            item = self._unanswered[key]
            header = item.contribution.signed_header.body
            round_ = state.rounds[number := header.slot.round_number]
            if number not in candidates:
                candidates[number] = [index for index in fast if not self._has_slot(index, round_)]
            _drop_leading(indexes := candidates[number], taken)
            if not indexes or item.duplicate_count == MAX_DUPLICATE_COUNT:
                continue
            min_gain = max(MIN_GAIN, MIN_GAIN_FACTOR * self._devices[indexes[0]].duty)
            gain_ms = compute_gain_ms(key, indexes[0])
            if gain_ms < min_gain * round_ms or not state.find_contribution(header):
                continue
            if draw := self._take_auditor(item.contribution, DrawKind.DUPLICATE, indexes):
                taken.update(draw.auditor_indexes)
                item.duplicate_count += 1
                yield draw

    def _iterate_spares(self, available: list[ParticipantIndex]) -> Iterator[Draw]:
        """A key gets no more than the deck would allow it, so that colluders cannot absorb them."""
        state, counts = self._state, self._spare_counts
        host_count = max(len(round_.host_indexes) for round_ in state.rounds.values())
        max_count = MAX_SHARE_PERCENT * host_count // (100 * max(1, state.audits.pool.fleet_size))
        idle = [
            i for i in available if not state.audits.get_queue(i) and counts[i] < max(1, max_count)
        ]
        if not (newest := state.rounds[state.last_opened_round]).has_roster:
            idle = [index for index in idle if not self._has_slot(index, newest)]
        idle = [index for index in idle if self._devices[index].duty <= MAX_SPARE_DUTY]
        idle.sort(key=counts.__getitem__)
        while idle and self._unrepeated:
            _, round_number, host_index = heapq.heappop(self._unrepeated)
            round_ = state.rounds.get(round_number)
            contribution = round_.find_contribution(host_index) if round_ else None
            if contribution and (draw := self._take_auditor(contribution, DrawKind.SPARE, idle)):
                counts.update(draw.auditor_indexes)
                yield draw

    def _iterate_probes(self) -> Iterator[Draw]:
        """Keep one audit in the queue of each lapsed key, whose answer restores its weight.

        A key that may host and only audits gets its first weight in the same way.
        """
        state, pool = self._state, self._state.audits.pool
        unmeasured = (i for i in self._idle_hosts if not self._tracker.is_measured(i))
        candidates = dict.fromkeys((*pool.lapsed, *unmeasured))
        indexes = [i for i in candidates if i in pool.online and not state.audits.get_queue(i)]
        rounds = (round_ for round_ in reversed(state.rounds.values()) if round_.contribution_count)
        if not indexes or (round_ := next(rounds, None)) is None:
            return
        contributions = list(round_.iterate_contributions())
        # A key may be barred from the whole newest round, and be the only one for an older audit.
        waiting = [
            state.get_audited_contribution(state.audits.get_audit(key))
            for key in islice(state.audits.unassigned_ids, MAX_TRIAL_COUNT)
        ]
        for index in indexes:
            offsets = range(index, index + MAX_TRIAL_COUNT)
            for contribution in [contributions[i % len(contributions)] for i in offsets] + waiting:
                if not pool.lapsed.get(index) and can_assign(
                    state, contribution, DrawKind.SPARE, index
                ):
                    yield build_draw(state, contribution, DrawKind.SPARE, index)
                    break
