"""Applies the logged results of the draws of a version 2 ledger."""

from collections.abc import Sequence
from itertools import chain
from operator import attrgetter

import numpy as np

from roundledger.ledger.audits.coverage import draw_blocks, is_predictable
from roundledger.ledger.audits.draw_inputs import check_draw_inputs, compute_input_checksum
from roundledger.ledger.audits.eligibility import is_candidate, may_audit
from roundledger.ledger.audits.lifecycle import KEEPS_KIND, refresh_audit, select_rows
from roundledger.ledger.audits.pool import is_pool_depleted, is_pool_short
from roundledger.ledger.state import LedgerState, Round
from roundledger.ledger.table.compilation import kernel, rule
from roundledger.ledger.table.layout import (
    MISSING,
    Arrays,
    Integers,
    KindCode,
    Location,
    ReasonCode,
    Repeat,
    RowSet,
    Status,
)
from roundledger.ledger.table.operations import (
    add_assignment,
    enqueue_audit,
    find_assignment,
    get_round,
    is_member,
    set_membership,
    set_memberships,
)
from roundledger.ledger.table.storage import Table, read_column
from roundledger.ledger.table.views import KIND_CODES, REASON_CODES
from roundledger.protocol.draws import Draw, DrawAudits, RepeatDraw, Selection, Target


@kernel
def start_audits(table: Arrays, rows: Integers, time_ms: int) -> None:
    """Call with contributions that have just filled their slots."""
    for row in rows:
        contribution = table.contributions[row]
        executor = table.participants[contribution.executor]
        if executor.probation_count or executor.is_on_probation:
            executor.probation_count = max(0, executor.probation_count - 1)
            contribution.repeat = Repeat.YES.value
        if contribution.repeat == Repeat.YES or get_round(table, row).is_fully_audited:
            contribution.reason = ReasonCode.SAMPLE.value
            refresh_audit(table, row, time_ms)
        else:
            set_membership(table, RowSet.UNDRAWN_SAMPLE, row, True)


def needs_seal_sample(round_: Round) -> bool:
    audits = round_.audits
    return round_.is_sealed and not (
        audits.is_sample_drawn or audits.count_members(RowSet.UNDRAWN_SAMPLE)
    )


def refresh_sample(round_: Round) -> None:
    if needs_seal_sample(round_):
        reasons = round_.table.contributions["reason"][round_.list_rows()]
        round_.audits.is_sample_drawn = ReasonCode.SAMPLE.value in reasons or not len(reasons)


@kernel
def _reject_other_targets(
    table: Arrays, rows: Integers, round_numbers: Integers, hosts: Integers
) -> None:
    for offset, row in enumerate(rows):
        if row != MISSING:
            item = table.contributions[row]
            is_held = item.location == Location.ABANDONED or (
                item.location == Location.SLOT and item.host == hosts[offset]
            )
            if not is_held or item.round_number != round_numbers[offset]:
                rows[offset] = MISSING


def find_target_rows(table: Table, targets: Sequence[Target]) -> Integers:
    """Return `MISSING` for one that a rollback or a finalization has dropped since its choice."""
    rows = table.find_rows(read_column(targets, "contribution_id"))
    hosts = table.find_participants(map(attrgetter("host_index"), targets))
    _reject_other_targets(table.arrays, rows, read_column(targets, "round_number"), hosts)
    return rows


@kernel
def can_balance(table: Arrays, row: int, reason: int) -> bool:
    return not table.contributions[row].attempt and is_predictable(table, row, reason)


@kernel
def can_assign(table: Arrays, row: int, kind: int, auditor: int, is_depleted: bool) -> bool:
    contribution = table.contributions[row]
    if auditor == MISSING:
        return False
    if kind < KindCode.DUPLICATE:
        return (
            is_member(table, RowSet.UNASSIGNED, row)
            and is_candidate(table, row, auditor)
            and not is_depleted
            and (kind != KindCode.BALANCED or can_balance(table, row, contribution.reason))
        )
    return bool(
        KEEPS_KIND[contribution.phase, kind]
        and table.participants[auditor].is_online
        and find_assignment(table, row, auditor, Status.ASSIGNED) == MISSING
        and find_assignment(table, row, auditor, Status.UNCOUNTED) == MISSING
        and may_audit(table, row, auditor)
    )


@rule
def _assign_auditor(
    table: Arrays, row: int, kind: int, auditor: int, is_short: bool, time_ms: int
) -> None:
    """A counted draw takes the place of its auditor's duplicate or spare."""
    position = find_assignment(table, row, auditor, Status.ASSIGNED)
    if position == MISSING:
        assignment = add_assignment(table, row, auditor, Status.ASSIGNED)
        enqueue_audit(table, auditor, row)
    else:
        assignment = table.assignments[position]
    assignment.kind, assignment.time_ms, assignment.is_expired = kind, time_ms, False
    assignment.forces_repeat = kind == KindCode.REPLACEMENT or is_short
    if kind < KindCode.BALANCED and is_member(table, RowSet.REQUIRED, row):
        table.participants[auditor].drawn_count += 1


@kernel
def _assign_auditors(
    table: Arrays,
    rows: Integers,
    checksums: Integers,
    kinds: Integers,
    auditor_counts: Integers,
    all_auditors: Integers,
    is_depleted: bool,
    is_short: bool,
    time_ms: int,
) -> None:
    stop = 0
    for offset, row in enumerate(rows):
        start, stop, kind = stop, stop + auditor_counts[offset], kinds[offset]
        if row == MISSING or compute_input_checksum(table, row) != checksums[offset]:
            continue
        contribution, auditors, is_assigned = (
            table.contributions[row],
            all_auditors[start:stop],
            False,
        )
        # Each auditor is judged by the facts from before the draw.
        for rank, auditor in enumerate(auditors):
            if not can_assign(table, row, kind, auditor, is_depleted):
                auditors[rank] = MISSING
        for auditor in auditors:
            if auditor != MISSING:
                _assign_auditor(table, row, kind, auditor, is_short, time_ms)
                is_assigned = True
        if is_assigned and kind < KindCode.DUPLICATE:
            contribution.attempt += 1
            contribution.replacement_count = 0
            set_membership(table, RowSet.UNASSIGNED, row, False)
        elif is_assigned:
            set_membership(table, RowSet.PENDING, row, is_assigned)


def _apply_auditor_draws(state: LedgerState, draws: Sequence[Draw]) -> None:
    table, pool, indexes = state.table, state.audits.pool, [i.auditor_indexes for i in draws]
    auditors = table.find_participants(chain.from_iterable(indexes))
    table.reserve_assignments(len(auditors))
    _assign_auditors(
        table.arrays,
        find_target_rows(table, draws),
        read_column(draws, "input_checksum"),
        np.array([KIND_CODES[draw.kind] for draw in draws]),
        np.fromiter(map(len, indexes), np.int64),
        auditors,
        is_pool_depleted(pool),
        is_pool_short(pool),
        state.time_ms,
    )


@kernel
def _decide_repeats(
    table: Arrays, rows: Integers, checksums: Integers, is_repeated: Integers, time_ms: int
) -> None:
    for offset, row in enumerate(rows):
        if (
            row != MISSING
            and is_member(table, RowSet.UNDRAWN_REPEAT, row)
            and compute_input_checksum(table, row) == checksums[offset]
        ):
            table.contributions[row].repeat = (
                Repeat.YES if is_repeated[offset] else Repeat.NO
            ).value
            refresh_audit(table, row, time_ms)


def _apply_repeat_draws(state: LedgerState, repeats: Sequence[RepeatDraw]) -> None:
    rows = state.table.find_rows(read_column(repeats, "contribution_id"))
    results = read_column(repeats, "input_checksum"), read_column(repeats, "is_repeated")
    _decide_repeats(state.table.arrays, rows, *results, state.time_ms)


def list_decided_rows(table: Table, command: DrawAudits) -> Integers:
    """Return the contributions whose sample draw `command` decides."""
    rows = table.list_members(RowSet.UNDRAWN_SAMPLE)
    return rows[rows < command.next_undrawn_id - table.first_id]


def _apply_selections(state: LedgerState, selections: Sequence[Selection]) -> None:
    table = state.table
    rows = find_target_rows(table, selections)
    reasons = np.array([REASON_CODES[item.reason] for item in selections])
    is_filled = rows != MISSING
    is_filled[is_filled] = table.contributions["location"][rows[is_filled]] == Location.SLOT.value
    select_rows(table.arrays, rows[is_filled], reasons[is_filled], state.time_ms)


def apply_draws(state: LedgerState, command: DrawAudits) -> None:
    table = state.table
    check_draw_inputs(state, command)
    if command.next_undrawn_id:
        rows = list_decided_rows(table, command)
        set_memberships(table.arrays, RowSet.UNDRAWN_SAMPLE.value, rows, False)
        unselected = rows[table.contributions["reason"][rows] == ReasonCode.NONE.value]
        set_memberships(table.arrays, RowSet.UNSELECTED.value, unselected, True)
    if command.selections:
        _apply_selections(state, command.selections)
    for round_ in state.rounds.values():
        refresh_sample(round_)
    if command.repeats:
        _apply_repeat_draws(state, command.repeats)
    if command.block_seed:
        state.audits.block_draw_count += 1
        draw_blocks(state, command.block_seed)
    if command.draws:
        _apply_auditor_draws(state, command.draws)
