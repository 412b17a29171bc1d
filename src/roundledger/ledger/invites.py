"""Which invites are valid, which index each gets, and which participants an order names.

No stored ledger has an invite with an id, so these rules hold in every version.
See journal/indexes-at-enrollment.md.
"""

from itertools import chain, count

from roundledger.ledger.registry import LinkUse
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.enrollment import (
    Enrollment,
    Invite,
    InviteHolder,
    SignUpLink,
    format_invite_id,
)
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.inheritance import Inherit
from roundledger.protocol.orders import InviteSelection
from roundledger.protocol.signatures import PublicKey


def find_enrolled_index(state: LedgerState, invite: Invite) -> ParticipantIndex | None:
    """Return the index of the participant that has redeemed `invite`."""
    if invite.invite_id in state.invite_indexes:
        return state.invite_indexes[invite.invite_id]
    return invite.fixed_index if invite.fixed_index in state.participants else None


def check_issuing_run(state: LedgerState, holder: InviteHolder) -> None:
    """An ancestor's invite is valid unless one of the ancestors has enrolled a key with it."""
    if holder.run_id is None:
        return
    if holder.run_id != state.run_id and holder.run_id not in state.registry.ancestor_run_ids:
        raise RejectedCommandError(f"this run accepts no invite of run {holder.run_id.hex()}")
    if holder.invite_id in state.registry.spent_invites:
        name = format_invite_id(holder.invite_id)
        raise RejectedCommandError(f"invite {name} is already redeemed in an earlier run")


def admits_parent_index(state: LedgerState, index: int) -> bool:
    """Replicas check this for the parent's invites. The transition cannot see an invite's run."""
    actions = (order.body.action for order in state.orders)
    lists = (item.inheritance.barred_indexes for item in actions if isinstance(item, Inherit))
    is_listed = any(item is not None and index not in item for item in lists)
    return is_listed and index not in state.registry.ancestor_keys


def _check_link(state: LedgerState, link: SignUpLink) -> None:
    if link.link_id in state.revoked_invites:
        raise RejectedCommandError(f"{link.name} is revoked")
    if len(state.registry.list_link_indexes(link.link_id)) >= link.quota:
        raise RejectedCommandError(f"{link.name} has reached its quota of {link.quota} keys")
    # A successor counts the keys that its parent had when it became complete.
    if state.is_run_complete:
        raise RejectedCommandError(f"the run is complete, so {link.name} admits no key to it")


def check_enrollment(state: LedgerState, enrollment: Enrollment) -> None:
    check_invite(state, enrollment.invite.body, enrollment.public_key)


def check_invite(state: LedgerState, invite: Invite, public_key: PublicKey) -> None:
    subject = (
        f"invite {invite.name}" if invite.invite_id else f"the invite of participant {invite.name}"
    )
    if find_enrolled_index(state, invite) is not None:
        raise RejectedCommandError(f"{subject} is already redeemed")
    if invite.fixed_index in state.revocations or invite.invite_id in state.revoked_invites:
        raise RejectedCommandError(f"{subject} is revoked")
    if public_key in state.enrolled_keys:
        raise RejectedCommandError(f"key {public_key.hex()} is already enrolled")
    if isinstance(invite.holder, InviteHolder):
        check_issuing_run(state, invite.holder)
    if link := invite.link:
        _check_link(state, link)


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
    if link := invite.link:
        use = state.registry.links.setdefault(link.link_id, LinkUse(link))
        use.participant_indexes.append(index)
    return index


def check_selection(state: LedgerState, selection: InviteSelection) -> None:
    """An index that nobody has yet would bar no invite, though the owner means to."""
    for index in selection.participant_indexes:
        is_known = index in state.participants or index in state.registry.ancestor_keys
        if index >= selection.min_assigned_index and not is_known:
            raise RejectedCommandError(
                f"participant {index} has not enrolled; name an unredeemed invite by its id"
            )


def list_selected_indexes(state: LedgerState, selection: InviteSelection) -> list[ParticipantIndex]:
    ids = (item for item in selection.invite_ids if item in state.invite_indexes)
    link_indexes = chain.from_iterable(map(state.registry.list_link_indexes, selection.link_ids))
    return [
        *selection.participant_indexes,
        *map(state.invite_indexes.__getitem__, ids),
        *link_indexes,
    ]
