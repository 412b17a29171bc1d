"""The phases of a contribution's audit.

Other modules change the facts about a contribution and then call `refresh_audit`, which derives its
phase and is the only writer of the indexes that follow from it.
"""

from typing import NamedTuple

from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import DrawKind
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import (
    ContributionId,
    ParticipantIndex,
)
from roundledger.protocol.manifest import MILLION
from tests.oracle.frozen.audits.state import Audit, AuditPhase, WithdrawnAssignments
from tests.oracle.frozen.state import Contribution, LedgerState, Round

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


def is_fully_audited(state: LedgerState, round_: Round) -> bool:
    """Return whether acceptance itself selects each contribution of `round_`."""
    return state.rules.draws_at_acceptance and round_.audits.policy.sample_ppm == MILLION


def _derive_phase(state: LedgerState, round_: Round, contribution: Contribution) -> AuditPhase:
    facts, header = contribution.audits, contribution.signed_header.body
    if state.disputes and state.list_disputes(header):
        return AuditPhase.DISPUTED
    # The referee re-executes a struck contribution, whatever its passes.
    if contribution.strike_index or contribution.finding in (Finding.FALSE, Finding.VARYING):
        return AuditPhase.DROPPED
    for challenge in contribution.unconfirmed_challenges:
        if challenge.challenger_index not in state.convictions:
            return AuditPhase.CONFIRMING
    if facts.is_passed_by_referee:
        return AuditPhase.REFEREED
    is_optional = facts.reason is AuditReason.BEST_EFFORT
    if not facts.auditor_indexes:
        # With a pass, a repeat can still expose an auditor who colluded with the executor.
        if header.executor_index in state.convictions:
            return AuditPhase.DROPPED
        if facts.reason is None:
            return AuditPhase.UNSELECTED
        return AuditPhase.OPTIONAL if is_optional else AuditPhase.PENDING
    if facts.needs_repeat and len(facts.auditor_indexes) < 2:
        return AuditPhase.REPEATING
    is_repeatable = state.rules.draws_at_acceptance or not is_optional
    if facts.needs_repeat is None and is_repeatable and round_.audits.policy.repeat_ppm:
        return AuditPhase.PASSED
    return AuditPhase.STANDING


def _set_membership(
    members: dict[ContributionId, None], key: ContributionId, is_member: bool
) -> None:
    if is_member:
        members[key] = None
    else:
        members.pop(key, None)


def remove_assignment(state: LedgerState, audit: Audit, auditor_index: ParticipantIndex) -> None:
    del audit.assignments[auditor_index]
    state.audits.dequeue_audit(auditor_index, audit.contribution_id)


def withdraw_assignment(state: LedgerState, audit: Audit, auditor_index: ParticipantIndex) -> None:
    """End an unanswered assignment. The pass of `auditor_index` may be in flight."""
    remove_assignment(state, audit, auditor_index)
    withdrawn = state.rounds[audit.round_number].audits.withdrawn.setdefault(
        audit.contribution_id, WithdrawnAssignments(audit.signed_header.body.slot.host_index)
    )
    withdrawn.auditor_indexes[auditor_index] = None


def discard_audit(state: LedgerState, contribution_id: ContributionId) -> None:
    if audit := state.audits.remove_audit(contribution_id):
        for auditor_index in list(audit.assignments):
            withdraw_assignment(state, audit, auditor_index)
        state.audits.unassigned_ids.pop(contribution_id, None)


def refresh_audit(state: LedgerState, contribution: Contribution) -> None:
    audits, facts, key = state.audits, contribution.audits, contribution.contribution_id
    round_ = state.rounds[contribution.signed_header.body.slot.round_number]
    facts.phase = phase = _derive_phase(state, round_, contribution)
    rule, audit = PHASE_RULES[phase], audits.find_audit(key)

    reason = AuditReason.BEST_EFFORT
    if phase is AuditPhase.PENDING and facts.reason:
        reason = facts.reason
    elif phase in (AuditPhase.REPEATING, AuditPhase.CONFIRMING):
        reason = AuditReason.REPEAT
    is_exempt = facts.has_voided_pass and state.rules.draws_at_acceptance
    _set_membership(round_.audits.required_ids, key, reason is not AuditReason.BEST_EFFORT)
    _set_membership(round_.audits.backlog_ids, key, reason in BACKLOG_REASONS and not is_exempt)
    audits.undrawn_repeats.pop(key, None)
    if phase is AuditPhase.PASSED:
        audits.undrawn_repeats[key] = Audit(key, contribution.signed_header, AuditReason.REPEAT)

    if audit is None:
        if not rule.needs_auditor:
            return
        audit = audits.add_audit(Audit(key, contribution.signed_header, reason))
    for auditor_index, assignment in list(audit.assignments.items()):
        if assignment.kind not in rule.kept_kinds:
            withdraw_assignment(state, audit, auditor_index)
        elif not audit.is_required and reason is not AuditReason.BEST_EFFORT:
            assignment.assigned_ms = state.time_ms  # Only a required audit has a timeout.
    audit.reason = reason
    if not (rule.needs_auditor or audit.assignments):
        discard_audit(state, key)
    elif state.rules.draws_at_acceptance:
        is_unassigned = audit.replacement_count > 0 or not audit.has_current_assignment
        _set_membership(audits.unassigned_ids, key, rule.needs_auditor and is_unassigned)


def select_contribution(
    state: LedgerState, round_: Round, host_index: ParticipantIndex, reason: AuditReason
) -> None:
    contribution = round_.get_contribution(host_index)
    facts = contribution.audits
    if facts.reason is None or AUDIT_PRIORITIES[reason] < AUDIT_PRIORITIES[facts.reason]:
        facts.reason = reason
    round_.audits.unselected_hosts.pop(host_index, None)
    refresh_audit(state, contribution)
