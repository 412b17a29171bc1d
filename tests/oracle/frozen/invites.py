"""Which participant index an invite gets, and which participants an order on invites names.

No stored ledger has an invite with an id, so these rules hold in every version.
See journal/indexes-at-enrollment.md.
"""

from itertools import count

from roundledger.protocol.enrollment import Enrollment, Invite, InviteHolder
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.orders import InviteSelection
from tests.oracle.frozen.state import LedgerState, RejectedCommandError


def find_enrolled_index(state: LedgerState, invite: Invite) -> ParticipantIndex | None:
    """Return the index of the participant that has redeemed `invite`."""
    if invite.invite_id in state.invite_indexes:
        return state.invite_indexes[invite.invite_id]
    return invite.fixed_index if invite.fixed_index in state.participants else None


def check_enrollment(state: LedgerState, enrollment: Enrollment) -> None:
    invite = enrollment.invite.body
    subject = (
        f"invite {invite.name}" if invite.invite_id else f"the invite of participant {invite.name}"
    )
    if find_enrolled_index(state, invite) is not None:
        raise RejectedCommandError(f"{subject} is already redeemed")
    if invite.fixed_index in state.revocations or invite.invite_id in state.revoked_invites:
        raise RejectedCommandError(f"{subject} is revoked")
    if enrollment.public_key in state.enrolled_keys:
        raise RejectedCommandError(f"key {enrollment.public_key.hex()} is already enrolled")


def assign_index(state: LedgerState, invite: Invite) -> ParticipantIndex:
    """Return the invite's own index, or else the next one above all enrolled ones."""
    holder, index = invite.holder, invite.fixed_index
    if index is None and isinstance(holder, InviteHolder):
        candidates = map(
            ParticipantIndex, count(max(holder.min_index, state.next_participant_index))
        )
        index = next(item for item in candidates if item not in state.revocations)
    assert index is not None
    state.next_participant_index = max(state.next_participant_index, index + 1)
    if invite.invite_id:
        state.invite_indexes[invite.invite_id] = index
    return index


def check_selection(state: LedgerState, selection: InviteSelection) -> None:
    """An index that nobody has yet would bar no invite, though the owner means to."""
    for index in selection.participant_indexes:
        if index >= selection.min_assigned_index and index not in state.participants:
            raise RejectedCommandError(
                f"participant {index} has not enrolled; name an unredeemed invite by its id"
            )


def list_selected_indexes(state: LedgerState, selection: InviteSelection) -> list[ParticipantIndex]:
    ids = (item for item in selection.invite_ids if item in state.invite_indexes)
    return [*selection.participant_indexes, *map(state.invite_indexes.__getitem__, ids)]
