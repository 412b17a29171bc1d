"""What reads need to know about many contributions at once, without an object for each."""

from collections import Counter

import numpy as np

from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import MISSING, Integers, KindCode, RowSet, Status
from roundledger.ledger.table.storage import Table
from roundledger.ledger.table.views import get_contribution
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.server.replica.state.summaries import shows_contributions


def list_latest_auditors(table: Table, rows: Integers) -> Integers:
    """Return the participant row of each `Audit.latest_auditor`, or `MISSING`."""
    auditors = np.full(len(rows), MISSING, np.int64)
    offsets, assigned = table.list_assignments(rows, Status.ASSIGNED)
    is_counted = assigned["kind"] < KindCode.DUPLICATE
    # Of several values for one offset, the last is kept.
    auditors[offsets] = assigned["auditor"]
    auditors[offsets[is_counted]] = assigned["auditor"][is_counted]
    offsets, offered = table.list_assignments(rows, Status.OFFERED)
    auditors[offsets] = offered["auditor"]
    return auditors


def list_awaited_auditors(state: LedgerState) -> set[ParticipantIndex | None]:
    """Return those of the oldest round's required audits. None stands for unassigned ones."""
    table = state.table
    rows = table.list_members(RowSet.REQUIRED)
    round_numbers = table.contributions["round_number"][rows]
    auditors = list_latest_auditors(
        table, rows[round_numbers == round_numbers.min()] if len(rows) else rows
    )
    indexes: set[ParticipantIndex | None] = {*table.list_indexes(auditors[auditors != MISSING])}
    return indexes | {None} if (auditors == MISSING).any() else indexes


def count_audits(
    state: LedgerState, index: ParticipantIndex
) -> tuple[Counter[RoundNumber], Counter[RoundNumber]]:
    """Count an auditor's passes of current contributions and its pending audits, by round."""
    table = state.table
    if (auditor := table.participant_rows.get(index)) is None:
        return Counter(), Counter()
    # Only these can have an assignment of the auditor. A moved segment leaves stale ones behind.
    assignments = table.get_used_arrays().assignments
    positions = np.flatnonzero(assignments["auditor"] == auditor)
    starts, stops = table.contributions["start"], table.contributions["stop"]
    rows = np.flatnonzero(np.searchsorted(positions, starts) < np.searchsorted(positions, stops))
    offsets, passes = table.list_assignments(rows, Status.COUNTED)
    passed: Counter[RoundNumber] = Counter()
    for row in rows[offsets[passes["auditor"] == auditor]].tolist():
        contribution = get_contribution(table, row)
        round_ = state.rounds.get(contribution.round_number)
        if round_ and shows_contributions(round_):
            is_current = round_.find_contribution(contribution.host_index) == contribution
            passed[contribution.round_number] += is_current
    rows = rows[table.arrays.orders[RowSet.PENDING, rows] != 0]
    rows = rows[list_latest_auditors(table, rows) == auditor]
    return passed, Counter(table.contributions["round_number"][rows].tolist())
