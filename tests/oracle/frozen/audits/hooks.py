"""Everything that the other rules of the ledger tell the audits, or ask of them."""

from msgspec.structs import replace

from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.enrollment import Invite
from roundledger.protocol.history import FinalContribution
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import MILLION, AuditPolicy
from tests.oracle.frozen.audits import draws, final_audits, pool
from tests.oracle.frozen.audits.coverage import extend_coverage, is_covered
from tests.oracle.frozen.audits.lifecycle import (
    BACKLOG_REASONS,
    discard_audit,
    refresh_audit,
)
from tests.oracle.frozen.audits.pardons import is_round_pardoned, record_unpardoned_header
from tests.oracle.frozen.audits.presumed_passes import keep_presumed_passes
from tests.oracle.frozen.audits.probation import exhaust_violated_probations, find_inherited_count
from tests.oracle.frozen.audits.standing import find_standing_blocker
from tests.oracle.frozen.audits.state import ContributionAudits, ParticipantAudits, RoundAudits
from tests.oracle.frozen.audits.trials import has_passed_trial, keep_trials
from tests.oracle.frozen.state import Contribution, LedgerState, Round


def create_participant_audits(
    state: LedgerState, index: ParticipantIndex, invite: Invite
) -> ParticipantAudits:
    rank_key = int.from_bytes(hash_values("rank", state.run_id, index)[:7])
    probation_count = find_inherited_count(state, index)
    return ParticipantAudits(rank_key, invite.invite_key, probation_count=probation_count)


def record_role_change(state: LedgerState, participant_index: ParticipantIndex) -> None:
    if participant_index not in state.active_auditors:
        state.audits.capacities.pop(participant_index, None)
        if state.rules.draws_at_acceptance and state.participants[participant_index].is_auditor:
            draws.remove_auditor(state, participant_index)


def amend_policy(state: LedgerState, policy: AuditPolicy) -> None:
    state.audits.policy = policy


def replace_beacon(state: LedgerState, commitment: Digest) -> None:
    state.audits.beacon_commitment = state.audits.beacon_value = commitment
    state.audits.beacon_position, state.audits.revealed_round = 0, state.final_round
    state.audits.derivation = None
    pool.invalidate_draws(state)


def create_round_audits(state: LedgerState, round_number: RoundNumber) -> RoundAudits:
    """Call once, when `round_number` first opens."""
    if not state.rules.draws_at_acceptance:
        return RoundAudits(state.audits.policy)
    pool.count_online_round(state)
    if older := state.rounds.get(RoundNumber(round_number - 2)):
        older.audits.allocation = None
    previous = state.rounds.get(RoundNumber(round_number - 1))
    allocation = pool.build_allocation(state, previous.audits.allocation if previous else None)
    policy = state.audits.policy
    if policy.sample_ppm == MILLION and policy.best_effort and policy.repeat_ppm:
        policy = replace(policy, repeat_ppm=max(policy.repeat_ppm, state.audits.pool.repeat_ppm))
    return RoundAudits(policy, allocation=allocation)


def record_acceptance(state: LedgerState, round_: Round, contribution: Contribution) -> None:
    """Call after `contribution` has filled its slot."""
    if state.rules.draws_at_acceptance:
        draws.start_audit(state, round_, contribution)
    if state.audits.pardons:
        record_unpardoned_header(state, contribution.header)
    if has_passed_trial(state, contribution.signed_header):
        record_referee_pass(state, contribution)


def record_removal(state: LedgerState, round_: Round, contribution: Contribution) -> None:
    """Call after `contribution` has left its slot. A drawn audit survives that."""
    if contribution.strike_index:
        refresh_audit(state, contribution)
    elif contribution.audits.reason or contribution.unconfirmed_challenges:
        round_.abandoned[contribution.contribution_id] = contribution
    else:
        discard_audit(state, contribution.contribution_id)
        # See `list_replayable_records`.
        if state.rules.limits_pardons and contribution.is_substituted:
            round_.abandoned[contribution.contribution_id] = contribution
    host_index = contribution.header.slot.host_index
    round_.audits.undrawn_hosts.pop(host_index, None)
    round_.audits.unselected_hosts.pop(host_index, None)
    pool.invalidate_draws(state)


def record_seal(state: LedgerState, round_: Round) -> None:
    if state.rules.draws_at_acceptance:
        draws.refresh_sample(round_)
    else:
        round_.audits.policy = state.audits.policy
    round_.audits.is_screened = not (
        round_.audits.policy.screen_count and round_.contribution_count
    )


def record_voided_seal(round_: Round) -> None:
    round_.audits.is_sample_drawn = False
    if round_.audits.draw_index:
        round_.audits.unselected_hosts = {}  # A version 1 round ranks them again at its next seal.


def _void_passes(state: LedgerState, facts: ContributionAudits) -> None:
    for index in facts.auditor_indexes + facts.uncounted_indexes:
        if index in state.convictions:
            facts.voided_indexes += (index,)
    if facts.uncounted_indexes:
        facts.uncounted_indexes = tuple(
            i for i in facts.uncounted_indexes if i not in state.convictions
        )
    standing = tuple(index for index in facts.auditor_indexes if index not in state.convictions)
    if standing != facts.auditor_indexes:
        facts.auditor_indexes, facts.has_voided_pass = standing, True
        if not standing:
            # The next auditor must not know that nobody will repeat its pass.
            facts.needs_repeat = facts.needs_repeat or None


def record_convictions(state: LedgerState) -> None:
    """Remove convicted auditors' passes from non-final rounds, with the coverage they gave."""
    exhaust_violated_probations(state)
    final_audits.queue_convicted_work(state)
    final_audits.withdraw_final_audits(state)
    pool.invalidate_draws(state)
    for participant in state.participants.values():
        participant.audits.covered_indexes = participant.audits.final_covered_indexes.copy()
    for round_ in state.rounds.values():
        for contribution in round_.iterate_all_contributions():
            _void_passes(state, contribution.audits)
            extend_coverage(state, contribution)
            refresh_audit(state, contribution)


def record_dispute_change(state: LedgerState, contribution: Contribution) -> None:
    """Call after a dispute about `contribution` has opened, and after each verdict on it."""
    pool.invalidate_draws(state)
    refresh_audit(state, contribution)


def record_referee_pass(state: LedgerState, contribution: Contribution) -> None:
    """The referee re-executed `contribution` and obtained the result in its header."""
    contribution.audits.is_passed_by_referee = True
    extend_coverage(state, contribution)
    refresh_audit(state, contribution)


def list_liable_auditors(
    state: LedgerState, contribution: Contribution
) -> tuple[ParticipantIndex, ...]:
    """Return the auditors to convict if `contribution` proves false."""
    facts = contribution.audits
    voided_indexes = facts.voided_indexes if state.rules.keeps_liable_passes else ()
    return facts.auditor_indexes + facts.uncounted_indexes + voided_indexes


def build_final_contribution(state: LedgerState, contribution: Contribution) -> FinalContribution:
    facts, header = contribution.audits, contribution.header
    return FinalContribution(
        header.slot.host_index,
        header.executor_index,
        contribution.accept_index,
        facts.auditor_indexes,
        facts.is_reexecuted,
        facts.uncounted_indexes + facts.voided_indexes if state.rules.keeps_liable_passes else (),
        facts.is_passed_by_referee and state.rules.keeps_referee_passes,
    )


def has_pending_audit(state: LedgerState, contribution: Contribution) -> bool:
    return state.audits.has_audit(contribution.contribution_id)


def is_assigned(
    state: LedgerState, contribution: Contribution, auditor_index: ParticipantIndex
) -> bool:
    audit = state.audits.find_audit(contribution.contribution_id)
    return audit is not None and audit.is_assigned_to(auditor_index)


def count_backlog_rounds(state: LedgerState) -> int:
    """Count the rounds whose sample or screen audits are unfinished."""
    undrawn = {
        round_.round_number
        for round_ in state.rounds.values()
        if round_.is_sealed and not (round_.audits.is_sample_drawn and round_.audits.is_screened)
    }
    pending = {number for number, round_ in state.rounds.items() if round_.audits.backlog_ids}
    # A challenge hands the audit to the referee, who has yet to finish it.
    disputed = {
        dispute.header.slot.round_number
        for dispute in state.disputes
        if (contribution := state.find_contribution(dispute.header))
        and contribution.audits.reason in BACKLOG_REASONS
        and not contribution.is_reexecuted
        and not (state.rules.draws_at_acceptance and contribution.audits.has_voided_pass)
    }
    return len(undrawn | pending | disputed)


def find_audit_blocker(state: LedgerState, round_: Round, is_window_open: bool) -> Blocker | None:
    """Return why audits keep the committed `round_` from becoming final, if they do."""
    number = round_.round_number
    if not round_.audits.is_sample_drawn:
        return Blocker("sample", f"the sample of round {number} is not drawn")
    if not round_.audits.is_screened:
        return Blocker("screens", f"round {number} is not screened")
    if pending_count := len(round_.audits.required_ids):
        return Blocker("audits", f"round {number} has {pending_count} required audits pending")
    if is_window_open:
        return None
    if not is_covered(state, round_):
        return Blocker("coverage", f"executors of round {number} await a coverage audit")
    if any(audit.round_number == number for audit in state.audits.undrawn_repeats.values()):
        return Blocker("repeats", f"the repeats of round {number} are not drawn")
    if not state.rules.draws_at_acceptance:
        return None  # The leader applies `find_standing_blocker` itself.
    if blocker := find_standing_blocker(state, round_):
        return blocker
    if state.audits.revealed_round < number:
        return Blocker("reveal", f"the secret of round {number} is not revealed")
    return None


def record_finalization(state: LedgerState, round_: Round) -> None:
    """Call before the state drops `round_`."""
    final_audits.record_final_work(state, round_)
    keep_presumed_passes(state, round_)
    keep_trials(state, round_)
    for contribution in (*round_.iterate_all_contributions(), *round_.struck.values()):
        discard_audit(state, contribution.contribution_id)  # Only best-effort audits remain.
        extend_coverage(state, contribution, is_final=True)
    for contribution in round_.iterate_contributions():
        for index in () if state.rules.keeps_liable_passes else contribution.audits.voided_indexes:
            state.audits.voided_final_passes.append((contribution.header.slot, index))
        if not contribution.is_reexecuted:
            index = contribution.header.executor_index
            facts = state.participants[index].audits
            facts.unaudited_count += 1
            facts.pardoned_unaudited_count += is_round_pardoned(state, index, round_.round_number)
