"""Plans the beacon reveals and audits of a version 1 ledger."""

from collections.abc import Iterator, Mapping, Sequence, Set
from itertools import islice

from roundledger.ledger.audits.coverage import (
    is_coverage_due,
    list_undrawn_rounds,
)
from roundledger.ledger.audits.pool import compute_takeover_ms, find_peak, record_peak
from roundledger.ledger.audits.standing import find_standing_blocker
from roundledger.ledger.audits.version1.assignment import (
    compute_audit_takeover_ms,
    get_excluded_auditors,
    list_due_audits,
    needs_referee,
)
from roundledger.ledger.audits.version1.offers import list_offers
from roundledger.ledger.conditions import find_finality_blocker
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.layout import RowSet
from roundledger.ledger.transition import Outcome
from roundledger.planning.audits.base import (
    AuditPlanner,
    describe_depleted_pool,
    find_abandoned_dispute,
)
from roundledger.planning.audits.targets import REFEREE_AUDIT_CAPACITY, iterate_coverage_targets
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.entries import (
    AssignAudits,
    AssignOldestAudits,
    AuditCapacity,
    AuditTarget,
    Command,
    RecordPasses,
    RevealBeacon,
)
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)

# Audits wait while fewer than 1 / this of the recent auditors are live. A version 1 ledger cannot
# repeat every pass instead, so this alone keeps 5% of the keys from getting over 20% of the audits.
MIN_LIVE_DIVISOR = 4
# A silent auditor is logged as not live for this many round lengths, and twice as long each time.
# A version 1 ledger cannot probe it meanwhile.
LAPSE_ROUND_COUNT = 16
# One entry assigns a round's audits and at most this many more, which take every node about 30 ms.
MAX_EXTRA_ASSIGNMENTS = 1_000


def needs_beacon(state: LedgerState, time_ms: int) -> bool:
    """Return whether a draw is due. Repeats wait for the next seal unless they delay finality."""
    if any(
        round_.is_sealed and not round_.audits.is_sample_drawn for round_ in state.rounds.values()
    ):
        return True
    if any(is_coverage_due(state, round_, time_ms) for round_ in list_undrawn_rounds(state)):
        return True
    oldest = state.oldest_round
    if oldest is None or not state.table.count_members(RowSet.UNDRAWN_REPEAT):
        return False
    blocker = find_finality_blocker(state, oldest, time_ms) or find_standing_blocker(state, oldest)
    return blocker is not None and blocker.code in ("repeats", "passes")


def _iterate_best_effort_targets(state: LedgerState) -> Iterator[AuditTarget]:
    """Serve the newest round first, since finalization cancels the oldest round's audits."""
    for round_ in reversed(state.rounds.values()):
        if round_.audits.policy.best_effort:
            for host_index in round_.audits.list_hosts(RowSet.UNSELECTED):
                yield AuditTarget(round_.round_number, host_index)


def _list_capacity_changes(
    state: LedgerState, capacities: Mapping[ParticipantIndex, int]
) -> tuple[AuditCapacity, ...]:
    indexes = {index for index, _ in state.audits.capacities.items() ^ capacities.items()}
    return tuple(AuditCapacity(index, capacities.get(index, 0)) for index in sorted(indexes))


def _adds_referee_audit(
    state: LedgerState, live_auditors: Set[ParticipantIndex], time_ms: int
) -> bool:
    """Return whether logging `live_auditors` would move an audit to the referee."""
    logged_auditors = state.audits.capacities.keys()
    return live_auditors != logged_auditors and any(
        needs_referee(state, audit, live_auditors, time_ms)
        and not needs_referee(state, audit, logged_auditors, time_ms)
        for audit in state.audits.iterate_audits()
    )


def plan_audits(
    state: LedgerState,
    time_ms: int,
    capacities: Mapping[ParticipantIndex, int],
    is_pool_absent: bool = False,
) -> AssignAudits | None:
    """Return the entry that keeps the live auditors busy, or None if it would change nothing.

    A coverage audit starts only when it can run soon, because a later target covers more rounds.
    """
    capacities = {
        index: capacity
        for index, capacity in capacities.items()
        if capacity and index in state.active_auditors
    }
    if state.active_auditors and not (capacities or is_pool_absent):
        return None
    max_count = len(state.active_hosts) + MAX_EXTRA_ASSIGNMENTS
    moved_audits = list_due_audits(state, capacities.keys(), time_ms, max_count + 1)
    if len(moved_audits) > max_count:
        return AssignOldestAudits(_list_capacity_changes(state, capacities), (), (), max_count)
    offers = list_offers(state)
    if capacities:
        coverage_count = offers.count_free_capacities(capacities, counts_optional=False).total()
    else:
        coverage_count = REFEREE_AUDIT_CAPACITY - int(offers.is_required.sum())
    coverage_count -= sum(audit.is_required for audit in moved_audits)
    targets = islice(iterate_coverage_targets(state, time_ms), max(0, coverage_count))
    coverage = tuple(AuditTarget(item.round_number, item.host_index) for item in targets)

    # During re-derivation, auditors' cores are better spent on substituting.
    is_rederiving = state.head_round + 1 < state.last_opened_round
    idle_count = offers.count_free_capacities(capacities, counts_optional=True).total()
    idle_count = 0 if is_rederiving else max(0, idle_count - len(moved_audits) - len(coverage))
    best_effort = tuple(islice(_iterate_best_effort_targets(state), idle_count))
    if not (
        # An overdue audit stays on offer to all who had it, so returning it to one needs no entry.
        any(
            capacities.keys() - get_excluded_auditors(state, audit) - set(audit.assignees)
            for audit in moved_audits
        )
        or coverage
        or (is_pool_absent and state.audits.capacities)
        or best_effort
        or _adds_referee_audit(state, capacities.keys(), time_ms)
    ):
        return None
    return AssignAudits(_list_capacity_changes(state, capacities), coverage, best_effort)


class SealDrawPlanner(AuditPlanner):
    def __init__(self, state: LedgerState, beacons: Sequence[BeaconChain]) -> None:
        super().__init__(state, beacons)
        self._start_ms = state.time_ms
        # See `AuditorPool.online_peaks`.
        self._peaks = [(len(state.audits.capacities), state.time_ms)]
        # By auditor index: the time of its latest pass, and the (end, length) of its latest lapse.
        self._answer_times_ms: dict[int, int] = {}
        self._lapses: dict[int, tuple[int, int]] = {}
        # By auditor index: the start of its first lapse since its latest pass.
        self._first_lapse_times_ms: dict[int, int] = {}

    def observe_entry(self, outcome: Outcome) -> bool:
        for signed in outcome.command.passes if isinstance(outcome.command, RecordPasses) else ():
            self._answer_times_ms[signed.body.auditor_index] = self._state.time_ms
            self._lapses.pop(signed.body.auditor_index, None)
            self._first_lapse_times_ms.pop(signed.body.auditor_index, None)
        return super().observe_entry(outcome)

    def find_finality_blocker(self, round_: Round) -> Blocker | None:
        return find_standing_blocker(self._state, round_) or find_abandoned_dispute(round_)

    def iterate_deadlines_ms(self) -> Iterator[int]:
        yield from list_offers(self._state).deadlines_ms.tolist()

    def iterate_takeovers_ms(self) -> Iterator[int]:
        audits = self._state.audits.iterate_audits()
        return (compute_audit_takeover_ms(self._state, item) for item in audits if item.is_required)

    def _iterate_commands(self, time_ms: int, is_reconnecting: bool) -> Iterator[Command]:
        state, round_ms = self._state, self._state.policy.round_ms
        if needs_beacon(state, time_ms):
            yield RevealBeacon(self._get_beacon_value(state.audits.beacon_position + 1))
        capacities = dict(
            zip(self._capacities, self._limit_capacities(time_ms).tolist(), strict=True)
        )
        if is_reconnecting:
            for index, capacity in state.audits.capacities.items():
                capacities[index] = max(capacity, capacities.get(index, 0))
        live_count = len(capacities.keys() & state.active_auditors)
        record_peak(self._peaks, live_count, time_ms, round_ms)
        peak = min(find_peak(self._peaks, 0, time_ms, round_ms), len(state.active_auditors))
        if 0 < MIN_LIVE_DIVISOR * live_count < peak:
            self.blocker = describe_depleted_pool(live_count, peak)
            return
        is_absent = not peak and time_ms >= compute_takeover_ms(state)
        capacities = self._remove_lapsed(capacities, time_ms)
        live_indexes = capacities.keys() & state.active_auditors
        if live_indexes and all(self._is_silent(index, time_ms) for index in live_indexes):
            capacities, is_absent = {}, True
        if audits := plan_audits(state, time_ms, capacities, is_absent):
            yield audits

    def _is_silent(self, auditor_index: ParticipantIndex, time_ms: int) -> bool:
        """Return whether the auditor is lapsed, and has been for long enough to count as absent."""
        if auditor_index not in self._lapses:
            return False
        takeover_ms = compute_takeover_ms(self._state, self._first_lapse_times_ms[auditor_index])
        end_ms, _ = self._lapses[auditor_index]
        return takeover_ms <= time_ms < end_ms

    def _remove_lapsed(
        self, capacities: dict[ParticipantIndex, int], time_ms: int
    ) -> dict[ParticipantIndex, int]:
        """If most auditors are silent, none lapses, so that the rest do not get every audit."""
        policy, offers = self._state.policy, list_offers(self._state)
        for index in offers.list_assignees(offers.is_required & (offers.deadlines_ms <= time_ms)):
            end_ms, length_ms = self._lapses.get(index, (0, 0))
            answer_ms = self._answer_times_ms.get(index, self._start_ms)
            if max(end_ms, answer_ms + policy.audit_timeout_ms) <= time_ms:
                length_ms = 2 * length_ms or LAPSE_ROUND_COUNT * policy.round_ms
                self._lapses[index] = time_ms + length_ms, length_ms
                self._first_lapse_times_ms.setdefault(index, time_ms)
        lapsed = {index for index, (end_ms, _) in self._lapses.items() if time_ms < end_ms}
        remaining = {index: value for index, value in capacities.items() if index not in lapsed}
        return remaining if 2 * len(remaining) > len(capacities) else capacities
