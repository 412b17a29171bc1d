"""The assignments in all auditors' queues, as columns."""

from typing import NamedTuple

import numpy as np

from roundledger.ledger.table.layout import Integers, KindCode, Mask, Records, RowSet, Status
from roundledger.ledger.table.storage import Table


class QueuedAudits(NamedTuple):
    """Each array has one element per assignment."""

    rows: Integers
    round_numbers: Integers
    is_required: Mask
    assignments: Records
    participant_count: int

    @property
    def auditors(self) -> Integers:
        return self.assignments["auditor"].astype(np.int64)

    @property
    def is_awaited(self) -> Mask:
        """Whether finality waits for this auditor's pass."""
        return self.is_required & (self.assignments["kind"] < KindCode.DUPLICATE.value)

    def count_by_auditor(self, is_selected: Mask) -> Integers:
        counts = np.zeros(self.participant_count, np.int64)
        np.add.at(counts, self.auditors[is_selected], 1)  # `bincount` would grow for a wrong row.
        return counts


def list_queued_audits(table: Table) -> QueuedAudits:
    pending = table.list_members(RowSet.PENDING)
    offsets, assignments = table.list_assignments(pending, Status.ASSIGNED)
    rows = pending[offsets]
    is_required = table.arrays.orders[RowSet.REQUIRED.value, rows] != 0
    round_numbers = table.contributions["round_number"][rows]
    return QueuedAudits(rows, round_numbers, is_required, assignments, len(table.participants))


def select_unanswered(table: Table, rows: Integers) -> Mask:
    """Return which of `rows` have no uncounted pass."""
    is_unanswered = np.ones(len(rows), bool)
    is_unanswered[table.list_assignments(rows, Status.UNCOUNTED)[0]] = False
    return is_unanswered
