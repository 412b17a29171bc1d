"""Everything that the other rules of the ledger tell the audits, or ask of them."""

from roundledger.ledger.audits.coverage import is_covered
from roundledger.ledger.audits.pending import extend_coverage, refresh_audit
from roundledger.ledger.audits.state import ParticipantAudits, RoundAudits
from roundledger.ledger.state import Contribution, LedgerState, Round
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.enrollment import Invite
from roundledger.protocol.manifest import AuditPolicy


def create_participant_audits(state: LedgerState, invite: Invite) -> ParticipantAudits:
    rank_key = int.from_bytes(hash_values("rank", state.run_id, invite.participant_index)[:7])
    return ParticipantAudits(rank_key)


def record_role_change(state: LedgerState, participant_index: int) -> None:
    if participant_index not in state.active_auditors:
        state.audits.capacities.pop(participant_index, None)


def amend_policy(state: LedgerState, policy: AuditPolicy) -> None:
    state.audits.policy = policy


def replace_beacon(state: LedgerState, commitment: Digest) -> None:
    state.audits.beacon_commitment = state.audits.beacon_value = commitment
    state.audits.beacon_position = 0


def create_round_audits(state: LedgerState, round_number: int) -> RoundAudits:
    """Call once, when `round_number` first opens."""
    return RoundAudits(state.audits.policy)


def record_acceptance(state: LedgerState, round_: Round, contribution: Contribution) -> None:
    """Call after `contribution` has filled its slot."""


def record_removal(state: LedgerState, round_: Round, contribution: Contribution) -> None:
    """Call after `contribution` has left `round_.contributions`. A drawn audit survives that."""
    if contribution.audits.reason or contribution.unconfirmed_challenges:
        round_.abandoned[contribution.contribution_id] = contribution


def record_seal(state: LedgerState, round_: Round) -> None:
    round_.audits.policy = state.audits.policy
    round_.audits.is_screened = not (round_.audits.policy.screen_count and round_.contributions)


def record_voided_seal(round_: Round) -> None:
    round_.audits.unselected_hosts = {}


def record_convictions(state: LedgerState) -> None:
    """Remove convicted auditors' passes from non-final rounds, with the coverage they gave."""
    for participant in state.participants.values():
        participant.audits.covered_indexes = participant.audits.final_covered_indexes.copy()
    for round_ in state.rounds.values():
        for contribution in round_.iterate_all_contributions():
            contribution.audits.auditor_indexes = tuple(
                index
                for index in contribution.audits.auditor_indexes
                if index not in state.convictions
            )
            if not contribution.audits.auditor_indexes:
                # The next auditor must not know that nobody will repeat its pass.
                contribution.audits.needs_repeat = contribution.audits.needs_repeat or None
            extend_coverage(state, contribution)
            refresh_audit(state, contribution)


def record_dispute_change(state: LedgerState, contribution: Contribution) -> None:
    """Call after a dispute about `contribution` has opened, and after each verdict on it."""
    refresh_audit(state, contribution)


def record_referee_pass(state: LedgerState, contribution: Contribution) -> None:
    """The referee re-executed `contribution` and obtained the result in its header."""
    contribution.audits.is_passed_by_referee = True
    extend_coverage(state, contribution)


def list_liable_auditors(contribution: Contribution) -> tuple[int, ...]:
    """Return the auditors to convict if `contribution` proves false."""
    return contribution.audits.auditor_indexes


def has_pending_audit(state: LedgerState, contribution: Contribution) -> bool:
    return contribution.contribution_id in state.audits.pending


def is_assigned(state: LedgerState, contribution: Contribution, auditor_index: int) -> bool:
    audit = state.audits.pending.get(contribution.contribution_id)
    return audit is not None and auditor_index in audit.assignees


def count_backlog_rounds(state: LedgerState) -> int:
    """Count the rounds whose sample or screen audits are unfinished."""
    reasons = (AuditReason.SAMPLE, AuditReason.SCREEN)
    undrawn = {
        round_.round_number
        for round_ in state.rounds.values()
        if round_.is_sealed and not (round_.is_sample_drawn and round_.audits.is_screened)
    }
    pending = {
        audit.round_number for audit in state.audits.pending.values() if audit.reason in reasons
    }
    # A challenge hands the audit to the referee, who has yet to finish it.
    disputed = {
        dispute.header.slot.round_number
        for dispute in state.disputes
        if (contribution := state.find_contribution(dispute.header))
        and contribution.audits.reason in reasons
        and not contribution.is_reexecuted
    }
    return len(undrawn | pending | disputed)


def find_audit_blocker(state: LedgerState, round_: Round, is_window_open: bool) -> Blocker | None:
    """Return why audits keep the committed `round_` from becoming final, if they do."""
    number = round_.round_number
    if not round_.is_sample_drawn:
        return Blocker("sample", f"the sample of round {number} is not drawn")
    if not round_.audits.is_screened:
        return Blocker("screens", f"round {number} is not screened")
    if pending_count := sum(
        audit.is_required and audit.round_number == number
        for audit in state.audits.pending.values()
    ):
        return Blocker("audits", f"round {number} has {pending_count} required audits pending")
    if is_window_open:
        return None
    if not is_covered(state, round_):
        return Blocker("coverage", f"executors of round {number} await a coverage audit")
    if any(audit.round_number == number for audit in state.audits.undrawn_repeats.values()):
        return Blocker("repeats", f"the repeats of round {number} are not drawn")
    return None


def record_finalization(state: LedgerState, round_: Round) -> None:
    """Call before the state drops `round_`."""
    for contribution in round_.iterate_all_contributions():
        state.audits.pending.pop(
            contribution.contribution_id, None
        )  # Only best-effort audits remain.
        extend_coverage(state, contribution, is_final=True)
