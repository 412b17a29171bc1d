"""What a pass changes."""

from collections.abc import Sequence

from roundledger.protocol.audits import AuditPass, AuditReason
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.signatures import Signed
from tests.oracle.frozen.audits.coverage import extend_coverage
from tests.oracle.frozen.audits.eligibility import may_audit
from tests.oracle.frozen.audits.final_audits import find_final_audit, record_final_pass
from tests.oracle.frozen.audits.lifecycle import discard_audit, refresh_audit, remove_assignment
from tests.oracle.frozen.audits.pardons import is_round_pardoned
from tests.oracle.frozen.audits.state import Audit
from tests.oracle.frozen.state import Contribution, LedgerState


def find_answered_audit(state: LedgerState, audit_pass: AuditPass) -> Audit | None:
    """Return the pending, withdrawn or final audit that `audit_pass` answers."""
    audit = _find_pending_audit(state, audit_pass)
    if audit is None and (contribution := _find_late_target(state, audit_pass)):
        key, header = contribution.contribution_id, contribution.signed_header
        return Audit(key, header, AuditReason.BEST_EFFORT)
    if audit is None and (final_audit := find_final_audit(state, audit_pass)):
        return Audit(audit_pass.contribution_id, final_audit.target.header, AuditReason.BEST_EFFORT)
    return audit


def _find_late_target(state: LedgerState, audit_pass: AuditPass) -> Contribution | None:
    """Return the unjudged contribution whose withdrawn assignment `audit_pass` answers."""
    key, index = audit_pass.contribution_id, audit_pass.auditor_index
    for round_ in state.rounds.values() if state.rules.keeps_liable_passes else ():
        withdrawn = round_.audits.withdrawn.get(key)
        if withdrawn is None or index not in withdrawn.auditor_indexes:
            continue
        for item in round_.list_records(withdrawn.host_index):
            if (
                item.contribution_id == key
                and item.finding in (None, Finding.PRESUMED_FALSE)
                and audit_pass.header_digest == hash_header(state.run_id, item.header)
                and not is_round_pardoned(state, index, round_.round_number)
            ):
                return item
    return None


def _find_pending_audit(state: LedgerState, audit_pass: AuditPass) -> Audit | None:
    audit = state.audits.find_audit(audit_pass.contribution_id)
    is_answered = (
        audit is not None
        and audit.is_assigned_to(audit_pass.auditor_index)
        and audit_pass.auditor_index in state.active_auditors
        and audit_pass.header_digest == hash_header(state.run_id, audit.signed_header.body)
    )
    return audit if is_answered else None


def _complete_assignment(state: LedgerState, audit: Audit, auditor_index: ParticipantIndex) -> bool:
    """Return whether the pass of `auditor_index` counts."""
    assignment, auditor = audit.assignments[auditor_index], state.participants[auditor_index].audits
    remove_assignment(state, audit, auditor_index)
    auditor.answer_ms, auditor.latency_ms = state.time_ms, state.time_ms - assignment.assigned_ms
    if auditor_index in state.audits.pool.lapsed:
        state.audits.pool.lapsed[auditor_index] = True
    contribution = state.get_audited_contribution(audit)
    # Two replacements of one operator are not two opinions.
    if not (assignment.is_counted and may_audit(state, contribution, auditor_index)):
        return False
    facts = contribution.audits
    facts.attempt += 1
    audit.replacement_count = 0
    if assignment.forces_repeat or facts.auditor_indexes:
        facts.needs_repeat = True
    return True


def _record_assigned_pass(state: LedgerState, audit: Audit, index: ParticipantIndex) -> None:
    contribution = state.get_audited_contribution(audit)
    if not state.rules.draws_at_acceptance:
        discard_audit(state, audit.contribution_id)
    if not state.rules.draws_at_acceptance or _complete_assignment(state, audit, index):
        contribution.audits.auditor_indexes += (index,)
        extend_coverage(state, contribution)
    else:
        contribution.audits.uncounted_indexes += (index,)
    refresh_audit(state, contribution)


def record_passes(state: LedgerState, passes: Sequence[Signed[AuditPass]]) -> None:
    for audit_pass in (signed_pass.body for signed_pass in passes):
        index = audit_pass.auditor_index
        if audit := _find_pending_audit(state, audit_pass):
            round_number = audit.round_number
            _record_assigned_pass(state, audit, index)
        elif contribution := _find_late_target(state, audit_pass):
            round_number = contribution.header.slot.round_number
            contribution.audits.voided_indexes += (index,)
        else:
            record_final_pass(state, audit_pass)
            continue
        if withdrawn := state.rounds[round_number].audits.withdrawn.get(audit_pass.contribution_id):
            withdrawn.auditor_indexes.pop(index, None)  # So that a replay logs nothing.
