"""What a pass changes, and what a conviction of its signer undoes."""

from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from roundledger.ledger.audits.coverage import extend_coverage
from roundledger.ledger.audits.eligibility import may_audit
from roundledger.ledger.audits.final_audits import find_final_audit, record_final_pass
from roundledger.ledger.audits.lifecycle import (
    discard_audit,
    is_counted_assignment,
    refresh_audit,
)
from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.compilation import kernel, rule
from roundledger.ledger.table.layout import (
    MISSING,
    Arrays,
    AuditPhase,
    FindingCode,
    IntegerRows,
    Integers,
    Location,
    Repeat,
    Status,
)
from roundledger.ledger.table.operations import change_status, dequeue_audit, find_assignment
from roundledger.ledger.table.storage import join_digests, read_column
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.encoding import decode
from roundledger.protocol.signatures import Signed


@kernel
def _find_answered_assignment(
    table: Arrays, row: int, auditor: int, header_digest: Integers, accepts_late_pass: bool
) -> int:
    """Return the position of the current or withdrawn assignment that a pass answers."""
    if row == MISSING or auditor == MISSING:
        return MISSING
    contribution, participant = table.contributions[row], table.participants[auditor]
    for index, word in enumerate(header_digest):
        if word != contribution.header_digest[index]:
            return MISSING
    status = Status.ASSIGNED if table.totals[0].draws_at_acceptance else Status.OFFERED
    position = find_assignment(table, row, auditor, status)
    if position != MISSING and participant.is_active_auditor:
        return position
    finding = contribution.finding
    if (
        accepts_late_pass
        and contribution.location != Location.NONE
        and (finding == FindingCode.NONE or finding == FindingCode.PRESUMED_FALSE)
        and contribution.round_number > participant.last_pardoned_round
    ):
        return find_assignment(table, row, auditor, Status.WITHDRAWN)
    return MISSING


class AnsweredAudit(NamedTuple):
    signed_header: SignedHeader


def find_answered_audit(state: LedgerState, audit_pass: AuditPass) -> AnsweredAudit | None:
    """Return the pending, withdrawn or final audit that `audit_pass` answers."""
    table = state.table
    if 0 <= (row := audit_pass.contribution_id - table.first_id) < table.row_count:
        auditor = table.participant_rows.get(audit_pass.auditor_index, MISSING)
        digest = np.frombuffer(bytearray(audit_pass.header_digest), np.int64)
        position = _find_answered_assignment(
            table.arrays, row, auditor, digest, state.rules.keeps_liable_passes
        )
        if position != MISSING:
            return AnsweredAudit(decode(table.get_encoded_header(row), SignedHeader))
    final_audit = find_final_audit(state, audit_pass)
    return AnsweredAudit(final_audit.target.header) if final_audit else None


@rule
def _complete_assignment(
    table: Arrays, row: int, auditor: int, position: int, time_ms: int
) -> bool:
    """Return whether the pass counts."""
    contribution, assignment = table.contributions[row], table.assignments[position]
    participant = table.participants[auditor]
    dequeue_audit(table, assignment.auditor, row)
    participant.answer_ms, participant.latency_ms = time_ms, time_ms - assignment.time_ms
    # Two replacements of one operator are not two opinions.
    if not (is_counted_assignment(assignment) and may_audit(table, row, auditor)):
        return False
    contribution.attempt += 1
    contribution.replacement_count = 0
    if assignment.forces_repeat or contribution.pass_count:
        contribution.repeat = Repeat.YES.value
    return True


@rule
def _record_pass(table: Arrays, row: int, auditor: int, position: int, time_ms: int) -> None:
    contribution, status = table.contributions[row], table.assignments[position].status
    for assignment in table.assignments[contribution.start : contribution.stop]:
        if assignment.auditor == auditor and assignment.status == Status.WITHDRAWN:
            assignment.status = Status.ENDED.value  # So that a replay logs nothing.
    if status == Status.WITHDRAWN:
        change_status(table, row, position, Status.VOIDED)
        return
    if status == Status.OFFERED:
        discard_audit(table, row)
    if status == Status.OFFERED or _complete_assignment(table, row, auditor, position, time_ms):
        change_status(table, row, position, Status.COUNTED)
        contribution.pass_count += 1
        extend_coverage(table, row, False)
    else:
        change_status(table, row, position, Status.UNCOUNTED)
    refresh_audit(table, row, time_ms)


@kernel
def _record_passes(
    table: Arrays,
    rows: Integers,
    auditors: Integers,
    header_digests: IntegerRows,
    accepts_late_passes: bool,
    time_ms: int,
    statuses: Integers,
) -> None:
    """Set `statuses` to those of the assignments that the passes answered."""
    for offset, row in enumerate(rows):
        auditor, digest = auditors[offset], header_digests[offset]
        position = _find_answered_assignment(table, row, auditor, digest, accepts_late_passes)
        if position != MISSING:
            statuses[offset] = table.assignments[position].status
            _record_pass(table, row, auditor, position, time_ms)


def record_passes(state: LedgerState, signed_passes: Sequence[Signed[AuditPass]]) -> None:
    table, lapsed, passes = state.table, state.audits.pool.lapsed, [i.body for i in signed_passes]
    auditors = table.find_participants(map(attrgetter("auditor_index"), passes))
    statuses = np.full(len(passes), MISSING)
    _record_passes(
        table.arrays,
        table.find_rows(read_column(passes, "contribution_id")),
        auditors,
        join_digests(map(attrgetter("header_digest"), passes)),
        state.rules.keeps_liable_passes,
        state.time_ms,
        statuses,
    )
    if lapsed:
        answered_indexes = table.list_indexes(auditors[statuses == Status.ASSIGNED.value])
        lapsed.update(dict.fromkeys(lapsed.keys() & answered_indexes, True))
    for offset in np.flatnonzero(statuses == MISSING) if state.audits.final_audits else ():
        record_final_pass(state, passes[offset])


@rule
def _void_status(table: Arrays, row: int, status: Status) -> int:
    """Void the convicted keys' passes of `status`, and return their number."""
    contribution, voided_count = table.contributions[row], 0
    for position in range(contribution.start, contribution.stop):
        # Each voided pass has moved to the end.
        item = table.assignments[position - voided_count]
        if item.status == status and table.participants[item.auditor].is_convicted:
            change_status(table, row, position - voided_count, Status.VOIDED)
            voided_count += 1
    return voided_count


@rule
def _is_settled(table: Arrays, row: int) -> bool:
    """Return whether no conviction or pardon so far can change the contribution's audit."""
    contribution, participants = table.contributions[row], table.participants
    for item in table.assignments[contribution.start : contribution.stop]:
        if item.status == Status.CHALLENGED or participants[item.auditor].is_convicted:
            return False
    return bool(
        (contribution.phase == AuditPhase.STANDING or contribution.phase == AuditPhase.UNSELECTED)
        and not (contribution.is_disputed or participants[contribution.executor].is_convicted)
        # In version 1, a seal can change the policy from which a phase follows.
        and table.totals[0].draws_at_acceptance
    )


@kernel
def void_convicted_passes(table: Arrays, rows: Integers, time_ms: int) -> None:
    """Also refresh each audit, and add the coverage of the passes that remain."""
    for row in rows:
        if _is_settled(table, row):
            extend_coverage(table, row, False)
            continue
        contribution = table.contributions[row]
        voided_count = _void_status(table, row, Status.COUNTED)
        if voided_count:
            contribution.pass_count -= voided_count
            contribution.has_voided_pass = True
            # The next auditor must not know that nobody will repeat its pass.
            if not contribution.pass_count and contribution.repeat == Repeat.NO:
                contribution.repeat = Repeat.UNDRAWN.value
        _void_status(table, row, Status.UNCOUNTED)
        refresh_audit(table, row, time_ms)
        extend_coverage(table, row, False)
