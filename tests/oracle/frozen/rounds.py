"""The life of a round: open, accept, seal, commit, finalize.

A round that a rollback abandoned passes through the same functions again.
"""

from collections.abc import Sequence

from roundledger.protocol.amendments import LOCAL_STEPS, select_training
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.entries import Appointment
from roundledger.protocol.history import CommittedRound, FinalRound
from roundledger.protocol.identifiers import (
    ContributionId,
    LogIndex,
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.losses import RoundLoss
from tests.oracle.frozen.admission import Admission, judge_header
from tests.oracle.frozen.audits import hooks as audit_hooks
from tests.oracle.frozen.bases import build_head_base, find_abandoned_base, list_retained_commits
from tests.oracle.frozen.conditions import (
    find_finality_blocker,
    find_open_blocker,
    find_seal_blocker,
    reject_if_blocked,
)
from tests.oracle.frozen.levels import build_upper_level, get_work_factor, names_slot_level
from tests.oracle.frozen.lifecycle import RoundEvent, advance_phase
from tests.oracle.frozen.state import (
    Contribution,
    LedgerState,
    RejectedCommandError,
    Round,
)

# A round that opens within this share of its length after the last deadline keeps the cadence.
CADENCE_TOLERANCE_PERCENT = 10


def open_round(state: LedgerState, round_number: RoundNumber) -> None:
    if round_number != state.head_round + 1:
        raise RejectedCommandError(f"round {round_number} does not follow {state.head_round}")
    reject_if_blocked(find_open_blocker(state))
    base = build_head_base(state)
    round_ms, delay_ms = state.policy.round_ms, state.time_ms - state.last_deadline_ms
    keeps_cadence = (
        round_number > max(1, state.last_opened_round)
        and 0 <= 100 * delay_ms <= CADENCE_TOLERANCE_PERCENT * round_ms
    )
    state.last_deadline_ms = round_ms + (state.last_deadline_ms if keeps_cadence else state.time_ms)

    if round_number not in state.rounds:
        upper_level = build_upper_level(state, round_number)
        audits = audit_hooks.create_round_audits(state, round_number)
        state.rounds[round_number] = Round(round_number, audits, base, upper_level=upper_level)
        state.rounds[round_number].window_ms = state.policy.window_ms
    round_ = state.rounds[round_number]
    advance_phase(round_, RoundEvent.OPEN)
    if round_.base_digest != base.digest:
        for host_index in list(round_.get_filled_hosts()):
            audit_hooks.record_removal(state, round_, round_.remove_contribution(host_index))
        if state.rules.drops_appointments_with_base:
            round_.substitutions.clear()
    round_.base, round_.open_index = base, state.log_index
    round_.opened_ms, round_.deadline_ms = state.time_ms, state.last_deadline_ms
    round_.stripe_weights[base.digest] = base.stripe_weights


def accept_headers(state: LedgerState, headers: Sequence[SignedHeader]) -> None:
    for signed_header in headers:
        header = signed_header.body
        if judge_header(state, header) is not Admission.ADMISSIBLE:
            continue
        if not names_slot_level(state, signed_header):
            continue
        round_, host_index = state.rounds[header.slot.round_number], header.slot.host_index
        contribution = Contribution(state.next_contribution_id, signed_header, state.log_index)
        round_.add_contribution(contribution)
        state.next_contribution_id = ContributionId(state.next_contribution_id + 1)
        round_.host_indexes.add(host_index)
        if header.executor_index != host_index:
            round_.substitute_indexes.add(header.executor_index)
        # New work gets a full window.
        round_.window_start_ms = None
        audit_hooks.record_acceptance(state, round_, contribution)


def can_substitute(
    state: LedgerState, round_: Round, host_index: ParticipantIndex, candidate: ParticipantIndex
) -> bool:
    return (
        candidate != host_index
        and (candidate in state.active_hosts or candidate in state.active_auditors)
        and candidate not in round_.substitutions.get(host_index, ())
    )


def appoint_substitutes(
    state: LedgerState, open_index: LogIndex, appointments: Sequence[Appointment]
) -> None:
    round_ = state.get_open_round(open_index)
    unfilled_hosts = set(round_.list_unfilled_hosts())
    for appointment in appointments:
        host_index, substitute_index = appointment.host_index, appointment.substitute_index
        if host_index in unfilled_hosts and can_substitute(
            state, round_, host_index, substitute_index
        ):
            round_.substitutions.setdefault(host_index, {})[substitute_index] = state.time_ms


def seal_round(state: LedgerState, open_index: LogIndex) -> None:
    round_ = state.get_open_round(open_index)
    reject_if_blocked(find_seal_blocker(state, round_, state.time_ms))
    advance_phase(round_, RoundEvent.SEAL)
    round_.seal_index, round_.has_roster = state.log_index, True
    audit_hooks.record_seal(state, round_)


def commit_round(
    state: LedgerState, seal_index: LogIndex, results: tuple[StripeResult, ...]
) -> None:
    round_ = state.get_sealed_round(seal_index)
    if round_.round_number > state.head_round + 1:
        raise RejectedCommandError(f"round {state.head_round + 1} is not committed")
    if len(results) != (stripe_count := state.manifest.recipe.stripe_count):
        raise RejectedCommandError(f"commit has {len(results)} results for {stripe_count} stripes")
    advance_phase(round_, RoundEvent.COMMIT)
    parent = state.build_checkpoint(state.head_commit)
    state.head_round = round_.round_number
    round_.commit = CommittedRound(
        round_number=round_.round_number,
        parent_digest=parent.compute_weights_digest(),
        seal_index=seal_index,
        commit_index=state.log_index,
        committed_ms=state.time_ms,
        contribution_count=round_.contribution_count,
        results=results,
    )
    if round_.window_start_ms is None:
        round_.window_start_ms = state.time_ms
        round_.window_ms = max(round_.window_ms, state.policy.window_ms)


def _get_local_steps(state: LedgerState, round_: Round) -> int:
    training = select_training(state.training_amendments, round_.round_number)
    amended = [item.change.local_steps for item in training if item.change.local_steps]
    setting = state.manifest.recipe.program.settings.get(LOCAL_STEPS, 1)
    # A plug-in can give its setting of that name another type.
    return amended[-1] if amended else setting if isinstance(setting, int) else 1


def finalize_round(state: LedgerState, seal_index: LogIndex) -> FinalRound:
    round_ = state.get_sealed_round(seal_index)
    if round_.commit is None:
        raise RejectedCommandError(f"round {round_.round_number} is not committed")
    reject_if_blocked(find_finality_blocker(state, round_, state.time_ms))

    advance_phase(round_, RoundEvent.FINALIZE)
    audit_hooks.record_finalization(state, round_)
    contributions = tuple(
        audit_hooks.build_final_contribution(state, contribution)
        for contribution in round_.list_ordered_contributions()
    )
    for final_contribution in contributions:
        state.participants[final_contribution.host_index].credited_round_count += 1
        step_count = _get_local_steps(state, round_)
        step_count *= get_work_factor(round_, final_contribution.host_index)
        state.lineage_local_step_count += step_count
        state.participants[
            final_contribution.executor_index
        ].audits.executed_step_count += step_count
        for index in final_contribution.auditor_indexes:
            state.participants[index].audits.audited_step_count += step_count
        state.lineage_reexecuted_count += final_contribution.is_reexecuted
    state.lineage_contribution_count += len(contributions)
    state.final_step_count += bool(contributions)
    base_commit = find_abandoned_base(state, round_)
    state.final_commit = round_.commit
    if round_.loss_micronats is not None:
        state.add_final_loss(RoundLoss(round_.round_number, round_.loss_micronats))
    del state.rounds[round_.round_number]
    return FinalRound(
        commit=round_.commit,
        link=state.link,
        finalized_ms=state.time_ms,
        loss_micronats=round_.loss_micronats,
        lineage_contribution_count=state.lineage_contribution_count,
        lineage_reexecuted_count=state.lineage_reexecuted_count,
        contributions=contributions,
        base_commit=base_commit,
        retained_commits=tuple(list_retained_commits(state, round_.round_number)),
        struck=round_.list_struck_contributions(),
    )
