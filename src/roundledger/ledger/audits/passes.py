"""What a pass changes."""

from collections.abc import Sequence

from roundledger.ledger.audits.coverage import extend_coverage
from roundledger.ledger.audits.eligibility import may_audit
from roundledger.ledger.audits.lifecycle import discard_audit, refresh_audit, withdraw_assignment
from roundledger.ledger.audits.state import Audit
from roundledger.ledger.state import LedgerState
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.signatures import Signed


def find_answered_audit(state: LedgerState, audit_pass: AuditPass) -> Audit | None:
    """Return the pending audit that `audit_pass` would complete."""
    audit = state.audits.pending.get(audit_pass.contribution_id)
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
    withdraw_assignment(state, audit, auditor_index)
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


def record_passes(state: LedgerState, passes: Sequence[Signed[AuditPass]]) -> None:
    for signed_pass in passes:
        if (audit := find_answered_audit(state, signed_pass.body)) is None:
            continue
        contribution, index = state.get_audited_contribution(audit), signed_pass.body.auditor_index
        if not state.audits.draws_at_acceptance:
            discard_audit(state, audit.contribution_id)
        if not state.audits.draws_at_acceptance or _complete_assignment(state, audit, index):
            contribution.audits.auditor_indexes += (index,)
            extend_coverage(state, contribution)
        else:
            contribution.audits.uncounted_indexes += (index,)
        refresh_audit(state, contribution)
