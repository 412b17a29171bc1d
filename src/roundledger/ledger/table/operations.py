"""What the compiled rules do with the table's sets and segments."""

from roundledger.ledger.table.compilation import kernel, rule
from roundledger.ledger.table.layout import (
    MISSING,
    Arrays,
    Integers,
    Record,
    Records,
    RowSet,
    Status,
)

MIN_SEGMENT_LENGTH = 2
_ROW_SETS = tuple(RowSet)


@rule
def get_round(table: Arrays, row: int) -> Record:
    return table.rounds[table.contributions[row].round_number - table.rounds[0].round_number]


@rule
def is_member(table: Arrays, row_set: RowSet, row: int) -> bool:
    return bool(table.orders[row_set.value, row] != 0)


@rule
def set_membership(table: Arrays, row_set: RowSet, row: int, is_included: bool) -> None:
    """A member keeps its position."""
    if is_member(table, row_set, row) != is_included:
        totals, change = table.totals[0], 1 if is_included else -1
        totals.last_order += is_included
        table.orders[row_set.value, row] = totals.last_order if is_included else 0
        totals.set_sizes[row_set.value] += change
        get_round(table, row).set_sizes[row_set.value] += change


@kernel
def set_memberships(table: Arrays, row_set: int, rows: Integers, is_included: bool) -> None:
    for row in rows:
        set_membership(table, _ROW_SETS[row_set], row, is_included)


@rule
def _extend_segment(elements: Records, used_length: int, owner: Record) -> int:
    """Add an element to the segment of `owner`, and return the new used length of `elements`."""
    if owner.stop == owner.limit:
        length = owner.stop - owner.start
        for offset in range(length):
            elements[used_length + offset] = elements[owner.start + offset]
        owner.start, owner.stop = used_length, used_length + length
        owner.limit = used_length = used_length + max(MIN_SEGMENT_LENGTH, 2 * length)
    owner.stop += 1
    return used_length


@rule
def _shift_segment(elements: Records, owner: Record, position: int) -> None:
    """Overwrite the element at `position` with those after it."""
    for index in range(position + 1, owner.stop):
        elements[index - 1] = elements[index]


@rule
def find_assignment(table: Arrays, row: int, auditor: int, status: Status) -> int:
    """Return a position in `table.assignments`, or `MISSING`."""
    contribution = table.contributions[row]
    for position in range(contribution.start, contribution.stop):
        assignment = table.assignments[position]
        if assignment.auditor == auditor and assignment.status == status:
            return position
    return MISSING


@rule
def _reset_last_assignment(table: Arrays, row: int, auditor: int, status: Status) -> Record:
    last = table.assignments[table.contributions[row].stop - 1]
    last.auditor, last.status, last.kind, last.time_ms = auditor, status.value, 0, 0
    last.forces_repeat = last.is_expired = False
    return last


@rule
def add_assignment(table: Arrays, row: int, auditor: int, status: Status) -> Record:
    """The caller has used `Table.reserve_assignments`."""
    totals = table.totals[0]
    totals.assignment_count = _extend_segment(
        table.assignments, totals.assignment_count, table.contributions[row]
    )
    return _reset_last_assignment(table, row, auditor, status)


@rule
def change_status(table: Arrays, row: int, position: int, status: Status) -> Record:
    """Also make the assignment the last one of its contribution."""
    auditor = table.assignments[position].auditor
    _shift_segment(table.assignments, table.contributions[row], position)
    return _reset_last_assignment(table, row, auditor, status)


@rule
def enqueue_audit(table: Arrays, auditor: int, row: int) -> None:
    totals, participant = table.totals[0], table.participants[auditor]
    totals.queue_length = _extend_segment(table.queues, totals.queue_length, participant)
    table.queues[participant.stop - 1] = row


@rule
def dequeue_audit(table: Arrays, auditor: int, row: int) -> None:
    participant = table.participants[auditor]
    for position in range(participant.start, participant.stop):
        if table.queues[position] == row:
            _shift_segment(table.queues, participant, position)
            participant.stop -= 1
            return
