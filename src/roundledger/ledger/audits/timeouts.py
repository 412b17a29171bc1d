"""Takes audits from the auditors of a version 2 ledger that are late, revoked or convicted."""

from collections.abc import Sequence
from itertools import compress
from operator import attrgetter

import numpy as np

from roundledger.ledger.audits.lifecycle import (
    is_counted_assignment,
    refresh_audit,
    withdraw_assignment,
)
from roundledger.ledger.audits.pool import change_members
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.compilation import kernel, rule
from roundledger.ledger.table.layout import (
    MISSING,
    Arrays,
    AuditPhase,
    Integers,
    Mask,
    RowSet,
    Status,
)
from roundledger.ledger.table.operations import find_assignment, is_member
from roundledger.ledger.table.storage import read_column
from roundledger.protocol.draws import AuditTimeout, UpdateAuditors
from roundledger.protocol.identifiers import ParticipantIndex

# The first timeout of an audit without a pass draws this many replacements. Two passes end it.
FIRST_REPLACEMENT_COUNT = 3


@rule
def _expire_assignment(table: Arrays, row: int, auditor: int, start_ms: int, time_ms: int) -> bool:
    """Return whether it was required, and assigned by `start_ms`."""
    position = find_assignment(table, row, auditor, Status.ASSIGNED)
    if position == MISSING or not is_member(table, RowSet.REQUIRED, row):
        return False
    contribution, assignment = table.contributions[row], table.assignments[position]
    if (
        not is_counted_assignment(assignment)
        or assignment.is_expired
        or assignment.time_ms > start_ms
    ):
        return False
    is_first = contribution.phase == AuditPhase.PENDING
    for other in table.assignments[contribution.start : contribution.stop]:
        is_first &= not (other.status == Status.ASSIGNED and other.is_expired)
    contribution.replacement_count += FIRST_REPLACEMENT_COUNT if is_first else 1
    assignment.is_expired = True
    refresh_audit(table, row, time_ms)
    return True


@kernel
def _expire_assignments(
    table: Arrays, rows: Integers, auditors: Integers, start_ms: int, time_ms: int, is_expired: Mask
) -> None:
    for offset, row in enumerate(rows):
        if row != MISSING:
            is_expired[offset] = _expire_assignment(table, row, auditors[offset], start_ms, time_ms)


def _apply_timeouts(state: LedgerState, timeouts: Sequence[AuditTimeout]) -> None:
    table, is_expired = state.table, np.zeros(len(timeouts), bool)
    rows = table.find_rows(read_column(timeouts, "contribution_id"))
    auditors = table.find_participants(map(attrgetter("auditor_index"), timeouts))
    start_ms = state.time_ms - state.policy.audit_timeout_ms
    _expire_assignments(table.arrays, rows, auditors, start_ms, state.time_ms, is_expired)
    for timeout in compress(timeouts, is_expired):
        if timeout.is_lapse:
            state.audits.pool.lapsed[timeout.auditor_index] = False


def update_auditors(state: LedgerState, command: UpdateAuditors) -> None:
    if command.timeouts:
        _apply_timeouts(state, command.timeouts)
    state.audits.pool.next_weights |= {
        item.auditor_index: item.weight
        for item in command.weights
        if item.auditor_index in state.active_auditors
    }
    change_members(state, command.online, command.offline)


@kernel
def _withdraw_queue(table: Arrays, auditor: int, time_ms: int) -> None:
    participant = table.participants[auditor]
    for _ in range(len(table.queues[participant.start : participant.stop])):
        row = table.queues[participant.start]
        position = find_assignment(table, row, auditor, Status.ASSIGNED)
        withdraw_assignment(table, row, table.assignments[position])
        refresh_audit(table, row, time_ms)


def remove_auditor(state: LedgerState, auditor_index: ParticipantIndex) -> None:
    """Take a revoked or convicted key out of the pool, and have its audits drawn again."""
    _withdraw_queue(state.table.arrays, state.table.participant_rows[auditor_index], state.time_ms)
    change_members(state, (), (auditor_index,))
