"""Which audits are pending, and what a pass changes."""

from collections.abc import Sequence, Set

from roundledger.ledger.audits.state import Audit
from roundledger.ledger.state import Contribution, LedgerState
from roundledger.protocol.audits import AuditPass, AuditReason
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.signatures import Signed


def refresh_audit(state: LedgerState, contribution: Contribution) -> None:
    """Make `pending` and `undrawn_repeats` say what `contribution` still needs."""
    contribution_id, header = contribution.contribution_id, contribution.header
    reason, pass_count = contribution.audits.reason, len(contribution.audits.auditor_indexes)
    state.audits.undrawn_repeats.pop(contribution_id, None)
    # A dispute exposes step digests, so only the referee can finish this audit.
    is_disputed = bool(state.list_disputes(header))
    if not is_disputed and any(
        challenge.challenger_index not in state.convictions
        for challenge in contribution.unconfirmed_challenges
    ):
        audit = Audit(contribution_id, contribution.signed_header, AuditReason.REPEAT)
        state.audits.pending.setdefault(contribution_id, audit)
        return
    if (
        reason is None
        or is_disputed
        or contribution.audits.is_passed_by_referee
        # A repeat can still expose an auditor who colluded with a convicted executor.
        or (header.executor_index in state.convictions and not pass_count)
    ):
        state.audits.pending.pop(contribution_id, None)
        return
    audit = Audit(contribution_id, contribution.signed_header, reason)
    if pass_count < (2 if contribution.audits.needs_repeat else 1):
        audit = state.audits.pending.setdefault(contribution_id, audit)
        audit.reason = AuditReason.REPEAT if pass_count else reason
        return
    state.audits.pending.pop(contribution_id, None)
    has_repeats = state.rounds[audit.round_number].audits.policy.repeat_ppm > 0
    if has_repeats and audit.is_required and contribution.audits.needs_repeat is None:
        state.audits.undrawn_repeats[contribution_id] = audit


def extend_coverage(state: LedgerState, contribution: Contribution, is_final: bool = False) -> None:
    if contribution.is_reexecuted:
        executor = state.participants[contribution.header.executor_index]
        indexes = (
            executor.audits.final_covered_indexes if is_final else executor.audits.covered_indexes
        )
        kind = contribution.is_substituted
        indexes[kind] = max(indexes[kind], contribution.accept_index)


def get_excluded_auditors(state: LedgerState, audit: Audit) -> set[int]:
    header, contribution = audit.signed_header.body, state.get_audited_contribution(audit)
    excluded = {header.slot.host_index, header.executor_index, *contribution.audits.auditor_indexes}
    if challenges := contribution.unconfirmed_challenges:
        if contribution.audits.auditor_indexes:
            # A pass contradicts the challengers, and only the referee can convict either side.
            return set(state.participants)
        excluded.update(challenge.challenger_index for challenge in challenges)
    return excluded


def needs_referee(state: LedgerState, audit: Audit, live_auditors: Set[int], time_ms: int) -> bool:
    """Return whether `audit` is required, and exclusions leave it no auditor that answers.

    If no auditor is live, or all are late, audits wait, since their work would overload a referee.
    """
    if not audit.is_required:
        return False
    unavailable = get_excluded_auditors(state, audit)
    if time_ms >= audit.deadline_ms and not live_auditors.isdisjoint(unavailable):
        unavailable.update(audit.assignees)
    return (live_auditors or state.active_auditors) <= unavailable


def find_answered_audit(state: LedgerState, audit_pass: AuditPass) -> Audit | None:
    """Return the pending audit that `audit_pass` would complete."""
    audit = state.audits.pending.get(audit_pass.contribution_id)
    is_answered = (
        audit is not None
        and audit_pass.auditor_index in audit.assignees
        and audit_pass.auditor_index in state.active_auditors
        and audit_pass.header_digest == hash_header(state.run_id, audit.signed_header.body)
    )
    return audit if is_answered else None


def record_passes(state: LedgerState, passes: Sequence[Signed[AuditPass]]) -> None:
    for signed_pass in passes:
        if audit := find_answered_audit(state, signed_pass.body):
            del state.audits.pending[audit.contribution_id]
            contribution = state.get_audited_contribution(audit)
            contribution.audits.auditor_indexes += (signed_pass.body.auditor_index,)
            extend_coverage(state, contribution)
            refresh_audit(state, contribution)
