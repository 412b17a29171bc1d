"""Plans the audits of a version 2 ledger, which the leader draws from each round's secret."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import islice

from msgspec.structs import replace

from roundledger.ledger.audits.coverage import is_coverage_due, list_undrawn_rounds
from roundledger.ledger.audits.dealer import Dealer, build_draw, compute_input_checksum
from roundledger.ledger.audits.draws import can_balance, needs_seal_sample
from roundledger.ledger.audits.eligibility import is_candidate
from roundledger.ledger.audits.lifecycle import is_fully_audited
from roundledger.ledger.audits.pool import (
    compute_takeover_ms,
    hash_draw_inputs,
    is_pool_absent,
    is_pool_depleted,
)
from roundledger.ledger.audits.probation import iterate_due_probations
from roundledger.ledger.conditions import find_finality_blocker
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.ledger.suspicions import find_overdue_suspicion
from roundledger.ledger.transition import Outcome
from roundledger.planning.audits.auditors import AuditorTracker
from roundledger.planning.audits.base import (
    AuditPlanner,
    compute_batch_interval_ms,
    describe_depleted_pool,
    find_abandoned_dispute,
)
from roundledger.planning.audits.idle_work import IdleWork
from roundledger.planning.audits.targets import REFEREE_AUDIT_CAPACITY, iterate_coverage_targets
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.draws import Draw, DrawAudits, DrawKind, RepeatDraw, Selection
from roundledger.protocol.entries import Accept, Command, RenewBeacon, RevealBeacon
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.probation import ProbationTarget, StartProbation

_Selected = tuple[Contribution, AuditReason]


def _find_oldest_blocker(state: LedgerState, time_ms: int) -> Blocker | None:
    if (oldest := state.oldest_round) is None:
        return None
    return find_abandoned_dispute(oldest) or find_finality_blocker(state, oldest, time_ms)


def _is_reveal_blocker(blocker: Blocker | None) -> bool:
    return blocker is not None and blocker.code == "reveal"


def needs_beacon(state: LedgerState, time_ms: int) -> bool:
    """Return whether only its secret keeps the oldest round from becoming final."""
    return _is_reveal_blocker(_find_oldest_blocker(state, time_ms))


class AcceptanceDrawPlanner(AuditPlanner):
    def __init__(self, state: LedgerState, beacons: Sequence[BeaconChain]) -> None:
        super().__init__(state, beacons)
        self._dealer = Dealer(state, self._get_beacon_value)
        self._tracker = AuditorTracker(state, self._capacities.keys())
        self._idle_work = IdleWork(state, self._dealer, self._tracker, self._capacities.keys())
        self._last_draw_ms = state.time_ms
        # The log index of the latest draw of blocks. Some hosts' blocks end at every seal.
        self._block_draw_index = 0
        self._lacks_standing_passes = False
        # By seal index: the round's unselected hosts, in a secret order.
        self._best_effort_hosts: dict[int, list[int]] = {}

    def observe_entry(self, outcome: Outcome) -> bool:
        if outcome.command and outcome.rejection is None:
            self._tracker.observe_command(outcome.command)
        if isinstance(outcome.command, DrawAudits):
            self._last_draw_ms = self._state.time_ms
            if outcome.command.block_seed and outcome.rejection is None:
                self._block_draw_index = self._state.log_index
        if isinstance(outcome.command, RenewBeacon):  # It makes these two rankings public.
            self._best_effort_hosts.clear()
            self._idle_work.clear_spare_order()
        return super().observe_entry(outcome) or isinstance(outcome.command, Accept)

    def find_finality_blocker(self, round_: Round) -> Blocker | None:
        return find_abandoned_dispute(round_)

    def iterate_deadlines_ms(self) -> Iterator[int]:
        if self._state.audits.pending_count:
            yield self._last_draw_ms + self._state.policy.audit_timeout_ms

    def iterate_takeovers_ms(self) -> Iterator[int]:
        state, audits = self._state, self._state.audits
        if state.rounds and state.active_auditors and not audits.pool.fleet_size:
            yield compute_takeover_ms(state)
        for audit in map(audits.get_audit, audits.unassigned_ids):
            if audit.is_required and audit.assignments:
                yield compute_takeover_ms(state, audit.last_assigned_ms)

    def _iterate_commands(self, time_ms: int, is_reconnecting: bool) -> Iterator[Command]:
        """The draws come first, because the other entries would invalidate them."""
        state, pool = self._state, self._state.audits.pool
        blocker = _find_oldest_blocker(state, time_ms)
        # A dropped covering pass is rare, and shows as this blocker.
        self._lacks_standing_passes = blocker is not None and blocker.code == "passes"
        if draws := self._plan_draws(time_ms):
            yield draws
        if update := self._tracker.plan_update(time_ms, is_reconnecting):
            yield update
        for index in iterate_due_probations(state, time_ms):
            yield StartProbation(ProbationTarget(participant_index=index))
        if equivocation := find_overdue_suspicion(state, time_ms):
            yield equivocation
        if _is_reveal_blocker(blocker):
            yield RevealBeacon(self._get_beacon_value(state.audits.beacon_position + 1))
        elif blocker and blocker.code == "dispute":
            self.blocker = blocker  # The ledger alone may name the withheld reveal instead.
        elif blocker and blocker.code == "audits" and pool.ready and is_pool_depleted(pool):
            self.blocker = describe_depleted_pool(len(pool.ready), pool.established_size)

    def _plan_draws(self, time_ms: int) -> DrawAudits | None:
        state, dealer, rounds = self._state, self._dealer, self._state.rounds.values()
        selected, free_counts = list(self._iterate_sampled()), Counter[ParticipantIndex]()
        if not all(is_fully_audited(state, round_) for round_ in rounds):
            free_counts = self._count_free_capacities(time_ms, counts_optional=False)
            selected += self._list_additions(time_ms, free_counts, len(selected))
        undrawn_rounds = list_undrawn_rounds(state)
        has_due_block = any(
            (round_.seal_index or 0) > self._block_draw_index
            or is_coverage_due(state, round_, time_ms)
            for round_ in undrawn_rounds
        )
        has_undrawn = any(round_.audits.undrawn_hosts for round_ in rounds)
        is_urgent = has_undrawn or selected or has_due_block or state.audits.unassigned_ids
        if not is_urgent and time_ms < self._last_draw_ms + compute_batch_interval_ms(state):
            return None
        repeats = tuple(self._iterate_repeats())
        draws = list(self._iterate_counted_draws(time_ms, selected, free_counts))
        busy_indexes = {index for draw in draws for index in draw.auditor_indexes}
        command = DrawAudits(
            pool_version=state.audits.pool.version,
            next_undrawn_id=state.next_contribution_id if has_undrawn else 0,
            selections=tuple(_build_selection(*item) for item in selected),
            repeats=repeats,
            block_seed=dealer.compute_block_seed() if has_due_block else None,
            draws=(*draws, *self._idle_work.plan_draws(time_ms, busy_indexes)),
        )
        if command == DrawAudits(command.pool_version):
            return None
        return replace(command, input_digest=hash_draw_inputs(state))

    def _iterate_sampled(self) -> Iterator[_Selected]:
        for round_ in self._state.rounds.values():
            for host_index in round_.audits.undrawn_hosts:
                if self._dealer.is_sampled(round_, round_.get_contribution(host_index)):
                    yield round_.get_contribution(host_index), AuditReason.SAMPLE
            if needs_seal_sample(round_):
                yield self._dealer.draw_seal_sample(round_), AuditReason.SAMPLE

    def _iterate_repeats(self) -> Iterator[RepeatDraw]:
        for contribution_id, audit in self._state.audits.undrawn_repeats.items():
            contribution = self._state.get_audited_contribution(audit)
            if not (is_repeated := self._dealer.is_repeated(contribution)):
                self._idle_work.add_unrepeated(contribution)
            yield RepeatDraw(
                contribution_id, is_repeated, compute_input_checksum(self._state, contribution)
            )

    def _iterate_counted_draws(
        self, time_ms: int, selected: list[_Selected], free_counts: Counter[ParticipantIndex]
    ) -> Iterator[Draw]:
        state = self._state
        if is_pool_depleted(state.audits.pool):
            return
        unassigned = map(state.audits.get_audit, state.audits.unassigned_ids)
        targets = [(state.get_audited_contribution(audit), audit.reason) for audit in unassigned]
        targets += (item for item in selected if item[0].audits.reason is None)
        for contribution, reason in targets:
            draw = None
            if free_counts and can_balance(state, contribution, reason):
                draw = self._balance_audit(contribution, free_counts)
            if draw := draw or self._dealer.draw_auditors(contribution):
                if reason.is_first_audit and not draw.attempt:
                    self._idle_work.add_unanswered(contribution, time_ms)
                yield draw

    def _balance_audit(
        self, contribution: Contribution, free_counts: Counter[ParticipantIndex]
    ) -> Draw | None:
        indexes = list(free_counts)
        index = indexes[self._dealer.compute_number("balance", contribution) % len(indexes)]
        if not is_candidate(self._state, contribution, index):
            return None
        free_counts[index] -= 1
        if not free_counts[index]:
            del free_counts[index]
        return build_draw(self._state, contribution, DrawKind.BALANCED, index)

    def _count_free_capacities(
        self, time_ms: int, counts_optional: bool
    ) -> Counter[ParticipantIndex]:
        """Return how far the queue of each auditor with a share is below its capacity, if it is."""
        audits, free_counts = self._state.audits, Counter[ParticipantIndex]()
        shares = {} if is_pool_depleted(audits.pool) else self._dealer.get_shares()
        for index, capacity in self._limit_capacities(time_ms).items():
            if index in shares:
                queue = audits.get_queue(index)
                length = sum(counts_optional or audits.get_audit(key).is_required for key in queue)
                free_counts[index] = capacity - length
        return +free_counts

    def _list_additions(
        self, time_ms: int, free_counts: Counter[ParticipantIndex], sample_count: int
    ) -> list[_Selected]:
        """A coverage audit starts only when it can run soon, because a later target covers more."""
        state = self._state
        max_count = free_counts.total() - sample_count
        required_count = sum(len(round_.audits.required_ids) for round_ in state.rounds.values())
        if not state.active_auditors or is_pool_absent(state):
            max_count = REFEREE_AUDIT_CAPACITY - required_count
        elif state.audits.pool.online and not free_counts:
            # Auditors that lapsed, or left without an entry, have no capacity. Only a required
            # audit leads to their replacement by the referee.
            max_count = int(not required_count)
        targets = iterate_coverage_targets(state, time_ms, scans_passes=self._lacks_standing_passes)
        targets = islice(targets, max(0, max_count))
        additions = [(contribution, AuditReason.COVERAGE) for contribution in targets]
        # During re-derivation, auditors' cores are better spent on substituting.
        if state.head_round + 1 >= state.last_opened_round:
            idle_count = self._count_free_capacities(time_ms, counts_optional=True).total()
            idle_count = max(0, idle_count - sample_count - len(additions))
            covered_ids = {contribution.contribution_id for contribution, _ in additions}
            for contribution in islice(self._iterate_best_effort_targets(), idle_count):
                if contribution.contribution_id not in covered_ids:
                    additions.append((contribution, AuditReason.BEST_EFFORT))
        return additions

    def _iterate_best_effort_targets(self) -> Iterator[Contribution]:
        """Serve the newest round first, since finalization cancels the oldest round's audits."""
        rounds = {
            round_.seal_index: round_
            for round_ in reversed(self._state.rounds.values())
            if round_.seal_index
            and round_.audits.is_sample_drawn
            and round_.audits.policy.best_effort
        }
        self._best_effort_hosts = {key: self._best_effort_hosts.get(key, []) for key in rounds}
        for seal_index, round_ in rounds.items():
            ranking = self._best_effort_hosts[seal_index]
            if not ranking:
                numbers = {
                    host_index: self._dealer.compute_number(
                        "best-effort", round_.get_contribution(host_index)
                    )
                    for host_index in round_.audits.unselected_hosts
                }
                ranking += sorted(numbers, key=numbers.__getitem__)
            while ranking:
                if (host_index := ranking.pop()) in round_.audits.unselected_hosts:
                    yield round_.get_contribution(ParticipantIndex(host_index))


def _build_selection(contribution: Contribution, reason: AuditReason) -> Selection:
    slot = contribution.header.slot
    return Selection(slot.round_number, slot.host_index, contribution.contribution_id, reason)
