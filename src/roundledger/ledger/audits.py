"""Pending audits: who runs each one, and what a pass changes."""

from collections.abc import Iterable, Sequence

from roundledger.ledger.state import Audit, Contribution, LedgerState
from roundledger.protocol.audits import AuditPass, AuditReason
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.digests import hash_values
from roundledger.protocol.signatures import Signed

# A Mersenne prime: an affine map modulo it is a random permutation of the auditors' keys.
_RANK_MODULUS = 2**61 - 1


def refresh_audit(state: LedgerState, contribution: Contribution) -> None:
    """Make `state.audits` and `state.undrawn_repeats` say what `contribution` still needs."""
    contribution_id, header = contribution.contribution_id, contribution.header
    reason, pass_count = contribution.audit_reason, len(contribution.auditor_indexes)
    state.undrawn_repeats.pop(contribution_id, None)
    if (
        reason is None
        or contribution.is_passed_by_referee
        # A dispute exposes step digests, so only the referee can finish this audit.
        or state.list_disputes(header)
        # A repeat can still expose an auditor who colluded with a convicted executor.
        or (header.executor_index in state.convictions and not pass_count)
    ):
        state.audits.pop(contribution_id, None)
        return
    audit = Audit(contribution_id, contribution.signed_header, reason)
    if pass_count < (2 if contribution.needs_repeat else 1):
        audit = state.audits.setdefault(contribution_id, audit)
        audit.reason = AuditReason.REPEAT if pass_count else reason
        return
    state.audits.pop(contribution_id, None)
    has_repeats = state.rounds[audit.round_number].audit_policy.repeat_ppm > 0
    if has_repeats and audit.is_required and contribution.needs_repeat is None:
        state.undrawn_repeats[contribution_id] = audit


def extend_coverage(state: LedgerState, contribution: Contribution) -> None:
    if contribution.is_reexecuted:
        executor = state.participants[contribution.header.executor_index]
        executor.covered_index = max(executor.covered_index, contribution.accept_index)


def get_excluded_auditors(state: LedgerState, audit: Audit) -> set[int]:
    header = audit.signed_header.body
    earlier_auditors = state.get_audited_contribution(audit).auditor_indexes
    return {header.slot.host_index, header.executor_index, *earlier_auditors}


def list_next_auditors(
    state: LedgerState, audit: Audit, live_auditors: Iterable[int], time_ms: int
) -> list[int]:
    """Return the auditors among whom the beacon would assign `audit` now. Empty if it stays."""
    is_assigned = bool(audit.assignees) and audit.assignees[-1] in state.active_auditors
    if is_assigned and time_ms < audit.deadline_ms:
        return []
    eligible = state.active_auditors.intersection(live_auditors)
    eligible -= get_excluded_auditors(state, audit)
    untried = sorted(eligible.difference(audit.assignees))
    return untried or [index for index in audit.assignees[:-1] if index in eligible][:1]


def _choose_auditor(state: LedgerState, audit: Audit, candidates: Sequence[int]) -> int:
    """Rendezvous hashing: going on or off line can forgo an audit but cannot attract another."""
    beacon_value = state.rounds[audit.round_number].beacon_value
    seed = hash_values("assignment", state.run_id, beacon_value, audit.contribution_id)
    factor, offset = int.from_bytes(seed[:8]), int.from_bytes(seed[8:16])
    participants = state.participants
    return min(
        candidates,
        key=lambda index: (participants[index].rank_key * factor + offset) % _RANK_MODULUS,
    )


def iterate_assignable(state: LedgerState) -> Iterable[Audit]:
    """Yield the audits whose round has a beacon value. A screen can precede the first reveal."""
    return (audit for audit in state.audits.values() if state.rounds[audit.round_number].draw_index)


def assign_audits(state: LedgerState, live_auditors: Sequence[int]) -> None:
    for audit in iterate_assignable(state):
        if candidates := list_next_auditors(state, audit, live_auditors, state.time_ms):
            auditor_index = _choose_auditor(state, audit, candidates)
            audit.assignees = [index for index in audit.assignees if index != auditor_index]
            audit.assignees.append(auditor_index)
            audit.deadline_ms = state.time_ms + state.policy.audit_timeout_ms


def find_answered_audit(state: LedgerState, audit_pass: AuditPass) -> Audit | None:
    """Return the pending audit that `audit_pass` would complete."""
    audit = state.audits.get(audit_pass.contribution_id)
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
            del state.audits[audit.contribution_id]
            contribution = state.get_audited_contribution(audit)
            contribution.auditor_indexes += (signed_pass.body.auditor_index,)
            extend_coverage(state, contribution)
            refresh_audit(state, contribution)
