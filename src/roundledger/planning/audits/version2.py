"""Plans the audits of a version 2 ledger, which the leader draws from each round's secret."""

from collections.abc import Iterator, Sequence
from itertools import compress

import numpy as np
from msgspec.structs import replace

from roundledger.ledger.audits.coverage import is_coverage_due, list_undrawn_rounds
from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.ledger.audits.draw_inputs import (
    build_draws,
    compute_input_checksums,
    hash_draw_inputs,
)
from roundledger.ledger.audits.draws import needs_seal_sample
from roundledger.ledger.audits.lifecycle import is_fully_audited
from roundledger.ledger.audits.pool import (
    compute_takeover_ms,
    is_pool_depleted,
)
from roundledger.ledger.audits.probation import iterate_due_probations
from roundledger.ledger.conditions import find_finality_blocker
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.suspicions import find_overdue_suspicion
from roundledger.ledger.table.layout import MISSING, Integers, KindCode, ReasonCode, RowSet, Status
from roundledger.ledger.table.views import REASONS
from roundledger.ledger.transition import Outcome
from roundledger.planning.audits.additions import AdditionPlanner, FreeCapacity
from roundledger.planning.audits.auditors import AuditorTracker
from roundledger.planning.audits.base import (
    AuditPlanner,
    compute_batch_interval_ms,
    describe_depleted_pool,
    find_abandoned_dispute,
)
from roundledger.planning.audits.devices import DeviceEstimator
from roundledger.planning.audits.idle_work import IdleWork
from roundledger.planning.audits.queues import compute_max_batch_count
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.draws import (
    Draw,
    DrawAudits,
    DrawKind,
    RepeatDraw,
    RepeatRate,
    Selection,
    SetRepeatRate,
)
from roundledger.protocol.entries import Accept, Command, RenewBeacon, RevealBeacon
from roundledger.protocol.probation import ProbationTarget, StartProbation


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
        estimator, live_indexes = DeviceEstimator(state, self.elapsed_time), self._capacities.keys()
        self._generator = DrawGenerator(state, self._get_beacon_value)
        self._tracker = AuditorTracker(state, estimator, live_indexes)
        self._idle_work = IdleWork(state, self._generator, estimator, live_indexes)
        self._additions = AdditionPlanner(state, self._generator)
        self._last_draw_ms = state.time_ms
        # The log index of the latest draw of blocks. Some hosts' blocks end at every seal.
        self._block_draw_index = 0
        self._lacks_standing_passes = False
        # After full batches, the next skips this many unassigned audits that got no auditor.
        self._unassigned_offset = 0

    def observe_entry(self, outcome: Outcome) -> bool:
        if outcome.command and outcome.rejection is None:
            self._tracker.observe_command(outcome.command)
        if isinstance(outcome.command, DrawAudits):
            self._last_draw_ms = self._state.time_ms
            if outcome.command.block_seed and outcome.rejection is None:
                self._block_draw_index = self._state.log_index
        if isinstance(outcome.command, RenewBeacon):  # It makes these two rankings public.
            self._additions.clear_rankings()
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
        table = state.table
        rows = table.list_members(RowSet.UNASSIGNED)
        rows = rows[table.arrays.orders[RowSet.REQUIRED.value, rows] != 0]
        if len(assignments := table.list_assignments(rows, Status.ASSIGNED)[1]):
            is_counted = assignments["kind"] < KindCode.DUPLICATE.value
            yield compute_takeover_ms(state, int((assignments["time_ms"] * is_counted).max()))

    def _iterate_commands(self, time_ms: int, is_reconnecting: bool) -> Iterator[Command]:
        """The draws come first, because the other entries would invalidate them."""
        state, pool = self._state, self._state.audits.pool
        blocker = _find_oldest_blocker(state, time_ms)
        # A dropped covering pass is rare, and shows as this blocker.
        self._lacks_standing_passes = blocker is not None and blocker.code == "passes"
        if draws := self._plan_draws(time_ms):
            yield draws
        yield from self._tracker.plan_updates(time_ms, is_reconnecting)
        if (repeat_ppm := self._tracker.select_repeat_ppm()) != pool.repeat_ppm:
            yield SetRepeatRate(RepeatRate(repeat_ppm=repeat_ppm))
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
        state, table, generator = self._state, self._state.table, self._generator
        selected, capacity = [(row, ReasonCode.SAMPLE) for row in self._iterate_sampled()], None
        if not all(is_fully_audited(state, round_) for round_ in state.rounds.values()):
            auditors = table.find_participants(self._capacities)
            capacity = FreeCapacity(state, generator, auditors, self._limit_capacities(time_ms))
            selected += self._additions.list_additions(
                time_ms, capacity, len(selected), self._lacks_standing_passes
            )
        has_due_block = any(
            (round_.seal_index or 0) > self._block_draw_index
            or is_coverage_due(state, round_, time_ms)
            for round_ in list_undrawn_rounds(state)
        )
        has_undrawn = table.count_members(RowSet.UNDRAWN_SAMPLE)
        is_urgent = (
            has_undrawn or selected or has_due_block or table.count_members(RowSet.UNASSIGNED)
        )
        if not is_urgent and time_ms < self._last_draw_ms + compute_batch_interval_ms(state):
            return None
        rows, reasons = np.array(selected, np.int64).reshape(-1, 2).T
        repeats = self._draw_repeats()
        draws = self._draw_auditors(time_ms, rows, reasons, capacity)
        busy_indexes = {index for draw in draws for index in draw.auditor_indexes}
        command = DrawAudits(
            pool_version=state.audits.pool.version,
            next_undrawn_id=state.next_contribution_id if has_undrawn else 0,
            selections=self._build_selections(rows, reasons) if selected else (),
            repeats=repeats,
            block_seed=generator.compute_block_seed() if has_due_block else None,
            draws=(*draws, *self._idle_work.plan_draws(time_ms, busy_indexes)),
        )
        if command == DrawAudits(command.pool_version):
            return None
        return replace(command, input_digest=hash_draw_inputs(state))

    def _iterate_sampled(self) -> Iterator[int]:
        for round_ in self._state.rounds.values():
            if round_.audits.count_members(RowSet.UNDRAWN_SAMPLE):
                rows = round_.audits.list_members(RowSet.UNDRAWN_SAMPLE)
                yield from rows[self._generator.select_sampled(rows)].tolist()
            elif needs_seal_sample(round_):
                yield self._generator.draw_seal_sample(round_)

    def _build_selections(self, rows: Integers, reasons: Integers) -> tuple[Selection, ...]:
        table, items = self._state.table, self._state.table.contributions.take(rows)
        slots = items["round_number"].tolist(), table.list_indexes(items["host"])
        names = map(REASONS.__getitem__, reasons.tolist())
        return tuple(map(Selection, *slots, table.list_ids(rows), names))

    def _draw_repeats(self) -> tuple[RepeatDraw, ...]:
        table = self._state.table
        if not len(rows := table.list_members(RowSet.UNDRAWN_REPEAT)):
            return ()
        is_repeated = self._generator.select_repeated(rows)
        checksums = compute_input_checksums(table, rows).tolist()
        return tuple(map(RepeatDraw, table.list_ids(rows), is_repeated.tolist(), checksums))

    def _draw_auditors(
        self, time_ms: int, selected: Integers, reasons: Integers, capacity: FreeCapacity | None
    ) -> list[Draw]:
        """Draw for a batch of unassigned audits, and for those that `selected` starts."""
        table, contributions = self._state.table, self._state.table.contributions
        offset, self._unassigned_offset = self._unassigned_offset, 0
        max_count = compute_max_batch_count(self._state)
        unassigned = table.list_members(RowSet.UNASSIGNED)[offset : offset + max_count]
        if is_pool_depleted(self._state.audits.pool) or not len(unassigned) + len(selected):
            return []
        is_new = contributions["reason"][selected] == ReasonCode.NONE.value
        rows = np.concatenate((unassigned, selected[is_new]))
        reasons = np.concatenate((contributions["audit_reason"][unassigned], reasons[is_new]))
        balanced = (
            capacity.balance_audits(rows, reasons) if capacity else np.full(len(rows), MISSING)
        )
        is_balanced = balanced != MISSING
        draws = self._generator.draw_auditors(rows[~is_balanced])
        if is_balanced.any():
            indexes = list(zip(table.list_indexes(balanced[is_balanced]), strict=True))
            draws += build_draws(
                table, rows[is_balanced], [DrawKind.BALANCED] * len(indexes), indexes
            )
            draws = [draws[i] for i in is_balanced.argsort(kind="stable").argsort().tolist()]
        is_drawn = np.array([bool(draw.auditor_indexes) for draw in draws], bool)
        if len(unassigned) == max_count:
            self._unassigned_offset = offset + int(np.count_nonzero(~is_drawn[:max_count]))
        is_first = is_drawn & (reasons <= ReasonCode.SCREEN.value)
        is_unanswered = is_first & (contributions["attempt"][rows] == 0)
        self._idle_work.add_unanswered(rows[is_unanswered], time_ms)
        # Replacements after a timeout repeat each other.
        is_first &= contributions["replacement_count"][rows] == 0
        first_indexes = (draw.auditor_indexes[0] for draw in compress(draws, is_first))
        self._idle_work.add_drawn(rows[is_first], table.find_participants(first_indexes), time_ms)
        return [draw for draw in draws if draw.auditor_indexes]
