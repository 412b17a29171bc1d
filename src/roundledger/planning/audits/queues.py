"""The assignments in all auditors' queues, as columns."""

from typing import NamedTuple

import numpy as np

from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import Integers, KindCode, Mask, Records, RowSet, Status
from roundledger.ledger.table.storage import Table

# Per host: the required audits that are pending in a fleet that has idle time.
USUAL_PENDING_COUNT = 1.5
MIN_BATCH_COUNT = 4096


def compute_max_batch_count(state: LedgerState) -> int:
    """Return how many audits one entry draws or times out, at least those of one round.

    An entry for a large fleet's whole backlog would stall the leader until an election.
    """
    return max(MIN_BATCH_COUNT, len(state.active_hosts))


class QueuedAudits(NamedTuple):
    """Each array has one element per assignment."""

    rows: Integers
    round_numbers: Integers
    is_required: Mask
    # Whether the contribution has a counted pass.
    has_pass: Mask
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
    has_pass = table.contributions["pass_count"][rows] > 0
    return QueuedAudits(
        rows, round_numbers, is_required, has_pass, assignments, len(table.participants)
    )


def count_excess_rounds(state: LedgerState) -> float:
    """Return the required audits per host that are pending beyond `USUAL_PENDING_COUNT`."""
    host_count = max((len(round_.host_indexes) for round_ in state.rounds.values()), default=0)
    pending_count = state.table.count_members(RowSet.REQUIRED)
    return max(0, pending_count / max(1, host_count) - USUAL_PENDING_COUNT)


def select_unanswered(table: Table, rows: Integers) -> Mask:
    """Return which of `rows` have no uncounted pass."""
    is_unanswered = np.ones(len(rows), bool)
    is_unanswered[table.list_assignments(rows, Status.UNCOUNTED)[0]] = False
    return is_unanswered
