"""Enrollment and the owner's orders."""

from collections.abc import Iterable
from typing import cast

from msgspec.structs import asdict, replace

from roundledger.ledger.amendments import build_training_amendment, check_training_change
from roundledger.ledger.audits import hooks as audit_hooks
from roundledger.ledger.audits.final_audits import discard_settled_audits
from roundledger.ledger.audits.pardons import apply_pardon, check_pardon
from roundledger.ledger.audits.probation import check_inherited_probation, inherit_probation
from roundledger.ledger.inheritance import apply_inheritance, check_inheritance
from roundledger.ledger.invites import (
    assign_index,
    check_enrollment,
    check_selection,
    list_selected_indexes,
)
from roundledger.ledger.nodes import apply_node_order, check_node_order
from roundledger.ledger.profiles import check_visibility, set_visibility
from roundledger.ledger.retirement import check_retirement
from roundledger.ledger.state import LedgerState, Participant, RejectedCommandError
from roundledger.ledger.takedowns import build_exclusion, check_exclusion, check_removal
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.inheritance import Inherit
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import (
    AmendAuditPolicy,
    AmendSchedule,
    AmendTiming,
    AmendTraining,
    EndRun,
    ExcludeData,
    HandOver,
    Order,
    Pardon,
    Pause,
    Probation,
    Reinstate,
    ReinstateInvites,
    RemoveData,
    ReplaceBeacon,
    Resume,
    Retire,
    Revoke,
    RevokeInvites,
    Withdraw,
)
from roundledger.protocol.probation import InheritProbation
from roundledger.protocol.profiles import SetProfileVisibility
from roundledger.protocol.removals import merge_removals
from roundledger.protocol.signatures import Signed


def refresh_roles(state: LedgerState, participant_index: ParticipantIndex) -> None:
    """Bring `active_hosts` and `active_auditors` up to date for one participant."""
    participant = state.participants[participant_index]
    is_barred = participant_index in state.revocations or participant_index in state.convictions
    is_on_probation = state.audits.is_on_probation(participant_index)
    for members, has_role in (
        (state.active_hosts, participant.is_host),
        (state.active_auditors, participant.is_auditor and not is_on_probation),
    ):
        if has_role and not is_barred:
            members.add(participant_index)
        else:
            members.discard(participant_index)
    audit_hooks.record_role_change(state, participant_index)


def enroll_participant(state: LedgerState, enrollment: Enrollment) -> ParticipantIndex:
    check_enrollment(state, enrollment)
    invite = enrollment.invite.body
    index = assign_index(state, invite)
    state.enrolled_keys[enrollment.public_key] = None
    audits = audit_hooks.create_participant_audits(state, index, invite)
    state.participants[index] = Participant(
        enrollment.public_key,
        state.log_index,
        invite.is_host,
        invite.is_auditor,
        audits,
        first_round=state.final_round + 1,
        invite_id=invite.invite_id,
        has_fixed_index=invite.fixed_index is not None,
    )
    refresh_roles(state, index)
    return index


def _change_revocations(
    state: LedgerState, indexes: Iterable[ParticipantIndex], is_revoked: bool
) -> None:
    """An index that is not enrolled yet is that of an unredeemed invite which names it."""
    for index in indexes:
        if is_revoked:
            state.revocations.setdefault(index, state.last_opened_round)
        else:
            state.revocations.pop(index, None)
        if index in state.participants:
            refresh_roles(state, index)


def check_order(state: LedgerState, signed_order: Signed[Order]) -> None:
    order = signed_order.body
    if state.orders and order.sequence_number <= state.orders[-1].body.sequence_number:
        raise RejectedCommandError(
            f"order has sequence_number={order.sequence_number}, "
            f"but order {state.orders[-1].body.sequence_number} is already applied"
        )
    action = order.action
    check_node_order(state, action)
    if isinstance(action, AmendSchedule) and not state.rules.allows_amendments:
        raise RejectedCommandError("a version 1 run has no schedule; continue it with init --from")
    if isinstance(action, AmendTiming) and not state.rules.allows_amendments:
        raise RejectedCommandError("the timing of a version 1 run is fixed; start a successor run")
    if isinstance(action, AmendTraining):
        check_training_change(state, action)
    if isinstance(action, ExcludeData):
        check_exclusion(state, action)
    if isinstance(action, RemoveData):
        check_removal(state, action)
    if isinstance(action, Pardon):
        check_pardon(state, action.participant_indexes)
    if isinstance(action, RevokeInvites):
        check_selection(state, action.selection)
    if isinstance(action, SetProfileVisibility):
        check_visibility(state, action.visibility)
    if isinstance(action, Inherit):
        check_inheritance(state, action.inheritance)
    if isinstance(action, Retire):
        check_retirement(state)
    if isinstance(action, InheritProbation):
        check_inherited_probation(state, action.probation)
    if isinstance(action, Resume) and state.is_ending:
        raise RejectedCommandError(
            f"the run was ended with round {state.last_round} and cannot be resumed"
        )
    if isinstance(action, ReplaceBeacon) and (
        action.commitment == state.manifest.beacon_commitment
        or any(earlier.body.action == action for earlier in state.orders)
    ):
        # Its revealed values would draw again, so anyone could predict the samples.
        raise RejectedCommandError(f"the beacon chain {action.commitment.hex()} was already used")


def apply_order(state: LedgerState, signed_order: Signed[Order]) -> None:
    check_order(state, signed_order)
    state.orders.append(signed_order)
    apply_node_order(state, signed_order)
    match signed_order.body.action:
        case Revoke(indexes) | Reinstate(indexes) as action:
            _change_revocations(state, indexes, isinstance(action, Revoke))
        case RevokeInvites(selection):
            unredeemed_ids = (i for i in selection.invite_ids if i not in state.invite_indexes)
            state.revoked_invites.update(dict.fromkeys(unredeemed_ids))
            _change_revocations(state, list_selected_indexes(state, selection), is_revoked=True)
        case ReinstateInvites(selection):
            for invite_id in selection.invite_ids:
                state.revoked_invites.pop(invite_id, None)
            _change_revocations(state, list_selected_indexes(state, selection), is_revoked=False)
        case Pardon(indexes):
            for index in dict.fromkeys(indexes):
                apply_pardon(state, index)
                refresh_roles(state, index)
        case Probation(index, contribution_count) if index in state.participants:
            state.participants[index].audits.probation_count = contribution_count
        case InheritProbation(probation):
            inherit_probation(state, probation)
        case SetProfileVisibility(visibility):
            set_visibility(state, visibility)
        case Inherit(inheritance):
            apply_inheritance(state, inheritance)
        case Pause():
            state.is_paused = True
        case Resume():
            state.is_paused = False
            state.losses.reset_reference()
        case AmendTiming() as timing:
            state.amended_policy = replace(cast(PolicyV2, state.policy), **asdict(timing))
        case ExcludeData() as exclusion:
            state.exclusions += (build_exclusion(state, exclusion),)
        case AmendTraining() as amendment:
            state.training_amendments += (build_training_amendment(state, amendment),)
        case RemoveData() as removal:
            if state.rules.removes_in_parts:
                removal = merge_removals((state.removal, removal))
            # An export must reach this entry, which justifies the chunks that it lacks.
            state.removal, state.certificate_link = removal, state.link
            discard_settled_audits(state)
        case Retire():
            state.is_retired = True
        case Withdraw():
            state.certificate_link = state.link
        case EndRun() | HandOver():
            state.last_round, state.is_ending = state.last_opened_round, True
        case AmendAuditPolicy(policy):
            audit_hooks.amend_policy(state, policy)
        case AmendSchedule(schedule):
            first_round = state.last_opened_round + 1
            if not state.rules.amends_schedule_by_round:
                # Late by one round for each empty round, which is no step.
                next_step = state.manifest.initial_step_count + first_round
                schedule = replace(schedule, first_step=max(schedule.first_step, next_step))
            state.amended_schedules.append(schedule)
            state.schedule_first_rounds.append(first_round)
        case ReplaceBeacon(commitment):
            audit_hooks.replace_beacon(state, commitment)
