"""The phases of a contribution's audit.

Other modules change the facts about a contribution and then call `refresh_audit`, which derives its
phase and is the only writer of the sets that follow from it.
"""

from typing import NamedTuple

import numpy as np

from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.ledger.table.compilation import kernel, rule
from roundledger.ledger.table.layout import (
    Arrays,
    AuditPhase,
    FindingCode,
    Integers,
    KindCode,
    ReasonCode,
    Record,
    Repeat,
    RowSet,
    Status,
)
from roundledger.ledger.table.operations import dequeue_audit, get_round, is_member, set_membership
from roundledger.ledger.table.views import KINDS, REASON_CODES
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import DrawKind
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import MILLION

AUDIT_PRIORITIES = {reason: priority for priority, reason in enumerate(AuditReason)}
BACKLOG_REASONS = tuple(reason for reason in AuditReason if reason.is_first_audit)


class PhaseRule(NamedTuple):
    needs_auditor: bool
    is_verified: bool
    # The assignments that continue in the phase. The others are withdrawn.
    kept_kinds: frozenset[DrawKind]


_ALL = frozenset(DrawKind)
_NO_DUPLICATES = _ALL - {DrawKind.DUPLICATE}
_SPARES = frozenset({DrawKind.SPARE})
_NONE: frozenset[DrawKind] = frozenset()

PHASE_RULES = {
    # A sample, a screen or a coverage rule leads to PENDING, and idle capacity to OPTIONAL.
    AuditPhase.UNSELECTED: PhaseRule(needs_auditor=False, is_verified=False, kept_kinds=_SPARES),
    # A counted pass leads from either to PASSED. OPTIONAL does not hold finality.
    AuditPhase.OPTIONAL: PhaseRule(needs_auditor=True, is_verified=False, kept_kinds=_ALL),
    AuditPhase.PENDING: PhaseRule(needs_auditor=True, is_verified=False, kept_kinds=_ALL),
    # The repeat draw leads to REPEATING or STANDING.
    AuditPhase.PASSED: PhaseRule(needs_auditor=False, is_verified=False, kept_kinds=_NO_DUPLICATES),
    # A second counted pass leads to STANDING.
    AuditPhase.REPEATING: PhaseRule(
        needs_auditor=True, is_verified=False, kept_kinds=_NO_DUPLICATES
    ),
    # Its auditor's conviction leads back to PENDING or REPEATING.
    AuditPhase.STANDING: PhaseRule(needs_auditor=False, is_verified=True, kept_kinds=_SPARES),
    # A challenge leads here from any phase. It exposes step digests, so no auditor can finish.
    AuditPhase.DISPUTED: PhaseRule(needs_auditor=False, is_verified=False, kept_kinds=_NONE),
    # A fraud proof convicted the executor, and a second auditor checks the challenger's result.
    AuditPhase.CONFIRMING: PhaseRule(
        needs_auditor=True, is_verified=False, kept_kinds=_NO_DUPLICATES
    ),
    # The referee obtained the header's result.
    AuditPhase.REFEREED: PhaseRule(needs_auditor=False, is_verified=True, kept_kinds=_SPARES),
    # It has left the lineage, and no auditor's answer could convict anybody else.
    AuditPhase.DROPPED: PhaseRule(needs_auditor=False, is_verified=False, kept_kinds=_NONE),
}
# The same table by phase, and for the last one also by `KindCode`.
_RULES = [PHASE_RULES[AuditPhase.DROPPED], *map(PHASE_RULES.__getitem__, AuditPhase)]
_NEEDS_AUDITOR = np.array([item.needs_auditor for item in _RULES])
IS_VERIFIED = np.array([item.is_verified for item in _RULES])
KEEPS_KIND = np.array([[kind in item.kept_kinds for kind in KINDS] for item in _RULES])


def is_fully_audited(state: LedgerState, round_: Round) -> bool:
    """Return whether acceptance itself selects each contribution of `round_`."""
    return state.rules.draws_at_acceptance and round_.audits.policy.sample_ppm == MILLION


@rule
def _derive_phase(table: Arrays, row: int) -> AuditPhase:
    contribution, participants = table.contributions[row], table.participants
    if contribution.is_disputed:
        return AuditPhase.DISPUTED
    # The referee re-executes a struck contribution, whatever its passes.
    finding = contribution.finding
    if contribution.strike_index or finding == FindingCode.FALSE or finding == FindingCode.VARYING:
        return AuditPhase.DROPPED
    for item in table.assignments[contribution.start : contribution.stop]:
        if item.status == Status.CHALLENGED and not participants[item.auditor].is_convicted:
            return AuditPhase.CONFIRMING
    if contribution.is_passed_by_referee:
        return AuditPhase.REFEREED
    is_optional = contribution.reason == ReasonCode.BEST_EFFORT
    if not contribution.pass_count:
        # With a pass, a repeat can still expose an auditor who colluded with the executor.
        if participants[contribution.executor].is_convicted:
            return AuditPhase.DROPPED
        if contribution.reason == ReasonCode.NONE:
            return AuditPhase.UNSELECTED
        return AuditPhase.OPTIONAL if is_optional else AuditPhase.PENDING
    if contribution.repeat == Repeat.YES and contribution.pass_count < 2:
        return AuditPhase.REPEATING
    is_repeatable = table.totals[0].draws_at_acceptance or not is_optional
    if (
        contribution.repeat == Repeat.UNDRAWN
        and is_repeatable
        and get_round(table, row).has_repeats
    ):
        return AuditPhase.PASSED
    return AuditPhase.STANDING


@rule
def is_counted_assignment(assignment: Record) -> bool:
    return bool(assignment.status == Status.ASSIGNED and assignment.kind < KindCode.DUPLICATE)


@rule
def has_current_assignment(table: Arrays, row: int) -> bool:
    contribution = table.contributions[row]
    for assignment in table.assignments[contribution.start : contribution.stop]:
        if is_counted_assignment(assignment) and not assignment.is_expired:
            return True
    return False


@rule
def withdraw_assignment(table: Arrays, row: int, assignment: Record) -> None:
    """End an unanswered assignment. Its auditor's pass may be in flight."""
    assignment.status = Status.WITHDRAWN.value
    dequeue_audit(table, assignment.auditor, row)


@rule
def discard_audit(table: Arrays, row: int) -> None:
    contribution = table.contributions[row]
    for assignment in table.assignments[contribution.start : contribution.stop]:
        if assignment.status == Status.ASSIGNED:
            withdraw_assignment(table, row, assignment)
        elif assignment.status == Status.OFFERED:
            assignment.status = Status.ENDED.value
    contribution.replacement_count = 0
    set_membership(table, RowSet.PENDING, row, False)
    set_membership(table, RowSet.UNASSIGNED, row, False)


@rule
def refresh_audit(table: Arrays, row: int, time_ms: int) -> None:
    contribution, draws_at_acceptance = (
        table.contributions[row],
        table.totals[0].draws_at_acceptance,
    )
    contribution.phase = phase = _derive_phase(table, row).value
    reason = ReasonCode.BEST_EFFORT.value
    if phase == AuditPhase.PENDING:
        reason = contribution.reason
    elif phase == AuditPhase.REPEATING or phase == AuditPhase.CONFIRMING:
        reason = ReasonCode.REPEAT.value
    was_required = is_member(table, RowSet.REQUIRED, row)
    is_required = reason != ReasonCode.BEST_EFFORT
    is_exempt = contribution.has_voided_pass and draws_at_acceptance
    set_membership(table, RowSet.REQUIRED, row, is_required)
    set_membership(table, RowSet.BACKLOG, row, reason <= ReasonCode.SCREEN and not is_exempt)
    set_membership(table, RowSet.UNDRAWN_REPEAT, row, False)
    set_membership(table, RowSet.UNDRAWN_REPEAT, row, phase == AuditPhase.PASSED)

    is_pending = _NEEDS_AUDITOR[phase]
    for assignment in table.assignments[contribution.start : contribution.stop]:
        if assignment.status != Status.ASSIGNED:
            continue
        if not KEEPS_KIND[phase, assignment.kind]:
            withdraw_assignment(table, row, assignment)
            continue
        is_pending = True
        if is_required and not was_required:
            assignment.time_ms = time_ms  # Only a required audit has a timeout.
    contribution.audit_reason = reason
    if not is_pending:
        discard_audit(table, row)
        return
    set_membership(table, RowSet.PENDING, row, is_pending)
    if draws_at_acceptance:
        is_unassigned = contribution.replacement_count > 0 or not has_current_assignment(table, row)
        set_membership(table, RowSet.UNASSIGNED, row, _NEEDS_AUDITOR[phase] and is_unassigned)


@kernel
def select_rows(table: Arrays, rows: Integers, reasons: Integers, time_ms: int) -> None:
    """Raise each contribution's reason to that of `reasons`. `ReasonCode.NONE` only refreshes."""
    for offset, row in enumerate(rows):
        contribution, reason = table.contributions[row], reasons[offset]
        if reason != ReasonCode.NONE:
            if contribution.reason == ReasonCode.NONE or reason < contribution.reason:
                contribution.reason = reason
            set_membership(table, RowSet.UNSELECTED, row, False)
        refresh_audit(table, row, time_ms)


@kernel
def discard_audits(table: Arrays, rows: Integers) -> None:
    for row in rows:
        discard_audit(table, row)


def select_contributions(state: LedgerState, rows: Integers, reason: AuditReason | None) -> None:
    reasons = np.full(len(rows), REASON_CODES[reason])
    select_rows(state.table.arrays, rows, reasons, state.time_ms)


def select_contribution(
    state: LedgerState, round_: Round, host_index: ParticipantIndex, reason: AuditReason
) -> None:
    select_contributions(state, round_.get_contribution(host_index).row_array, reason)


def refresh_contribution(state: LedgerState, contribution: Contribution) -> None:
    is_disputed = bool(state.disputes and state.list_disputes(contribution.header))
    state.table.columns["is_disputed"][contribution.row] = is_disputed
    select_contributions(state, contribution.row_array, None)
