"""Who may audit a contribution in a version 2 ledger, and when the referee must."""

import numpy as np

from roundledger.ledger.audits.lifecycle import has_current_assignment, is_counted_assignment
from roundledger.ledger.audits.pool import (
    MIN_READY_DIVISOR,
    compute_takeover_ms,
    is_pool_absent,
    is_pool_depleted,
)
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.compilation import kernel, rule
from roundledger.ledger.table.layout import Arrays, Integers, Mask, Record, RowSet, Status


@rule
def _has_same_operator(first: Record, second: Record) -> bool:
    for index in range(len(first.invite_key)):
        if first.invite_key[index] != second.invite_key[index]:
            return False
    return True


@rule
def may_audit(table: Arrays, row: int, auditor: int) -> bool:
    contribution, participants = table.contributions[row], table.participants
    participant = participants[auditor]
    for item in table.assignments[contribution.start : contribution.stop]:
        # A pass contradicts the challengers, and only the referee can convict either side.
        if item.status == Status.CHALLENGED and (
            contribution.pass_count or item.auditor == auditor
        ):
            return False
        if item.status == Status.COUNTED and _has_same_operator(
            participant, participants[item.auditor]
        ):
            return False
    return not (
        # Certificates count none of its passes in such a round.
        contribution.round_number <= participant.last_pardoned_round
        or _has_same_operator(participant, participants[contribution.host])
        or _has_same_operator(participant, participants[contribution.executor])
    )


@rule
def is_candidate(table: Arrays, row: int, auditor: int) -> bool:
    """Return whether a draw for the contribution covers `auditor`.

    A duplicate excludes nobody, or being idle at the right time would change the odds.
    """
    contribution = table.contributions[row]
    for assignment in table.assignments[contribution.start : contribution.stop]:
        if assignment.auditor == auditor and is_counted_assignment(assignment):
            return False
    return bool(table.participants[auditor].is_ready and may_audit(table, row, auditor))


@rule
def compute_last_assigned_ms(table: Arrays, row: int) -> int:
    contribution, time_ms = table.contributions[row], 0
    for assignment in table.assignments[contribution.start : contribution.stop]:
        if is_counted_assignment(assignment):
            time_ms = max(time_ms, assignment.time_ms)
    return time_ms


@rule
def _needs_referee(
    table: Arrays, row: int, auditors: Integers, is_depleted: bool, overdue_ms: int
) -> bool:
    """`overdue_ms` is the latest time of a draw whose auditors have had all their time."""
    is_any_excluded = False
    for auditor in auditors:
        if not may_audit(table, row, auditor):
            is_any_excluded = True
        elif is_depleted or is_candidate(table, row, auditor):
            return False
    return is_depleted or is_any_excluded or compute_last_assigned_ms(table, row) <= overdue_ms


@kernel
def _select_referee_rows(
    table: Arrays,
    rows: Integers,
    auditors: Integers,
    is_depleted: bool,
    overdue_ms: int,
    is_selected: Mask,
) -> None:
    for offset, row in enumerate(rows):
        is_selected[offset] = (
            table.orders[RowSet.REQUIRED.value, row] != 0
            and not has_current_assignment(table, row)
            and _needs_referee(table, row, auditors, is_depleted, overdue_ms)
        )


def list_referee_rows(state: LedgerState) -> Integers:
    """Return the required audits that exclusions leave no auditor that answers.

    If the auditors are absent, or all are late, audits wait first, to spare the referee.
    """
    table, pool = state.table, state.audits.pool
    if not len(rows := table.list_members(RowSet.UNASSIGNED)):
        return rows
    is_absent, column = is_pool_absent(state), "is_ready"
    if is_depleted := is_absent or is_pool_depleted(pool):
        # A lapsed key that may audit nothing gets no probe, so it cannot end the depletion.
        is_fleet_online = MIN_READY_DIVISOR * len(pool.online) >= max(1, pool.established_size)
        column = "is_online" if is_fleet_online else "is_active_auditor"
    auditors = np.flatnonzero(table.participants[column] & (not is_absent))
    overdue_ms, is_selected = state.time_ms - compute_takeover_ms(state), np.zeros(len(rows), bool)
    _select_referee_rows(table.arrays, rows, auditors, is_depleted, overdue_ms, is_selected)
    return rows[is_selected]
