"""`revoke`, `reinstate`, `pardon` and `hide-name`."""

from __future__ import annotations

import re
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import (
    OutputOption,
    issue_order,
    query_cluster,
)
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session
    from roundledger.protocol.identifiers import ParticipantIndex
    from roundledger.protocol.orders import InviteSelection


_ParticipantsArgument = Annotated[
    list[str], typer.Argument(help="Invite ids, link ids, indexes or ranges, such as 7 10-19.")
]


def revoke_participants(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Bar participants from rounds that have not opened. Their accepted work stays.

    The id of an unredeemed invite withdraws that invite, and that of an application refuses it.
    A sign-up link is revoked with all its keys.
    """
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.succession.inherited_names import resolve_revocation
    from roundledger.protocol.orders import Revoke, RevokeInvites

    selection = resolve_revocation(Owner(directory), select_invites(directory, participants))
    indexes = selection.participant_indexes
    is_assigned = selection.invite_ids or max(indexes) >= selection.min_assigned_index
    action = RevokeInvites(selection) if is_assigned else Revoke(indexes)
    issue_order(directory, action, output, as_json)


def reinstate_participants(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Undo a revocation. For a conviction, see `pardon`."""
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.succession.inherited_names import resolve_reinstatement
    from roundledger.protocol.orders import Reinstate, ReinstateInvites

    selection = resolve_reinstatement(Owner(directory), select_invites(directory, participants))
    indexes = selection.participant_indexes
    action = ReinstateInvites(selection) if selection.invite_ids else Reinstate(indexes)
    issue_order(directory, action, output, as_json)


def pardon_participants(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """End a conviction or lift a probation, for example after a hardware repair.

    Removed work stays removed, and the first 32 contributions after a conviction are audited twice.
    """
    from roundledger.protocol.orders import Pardon

    issue_order(directory, Pardon(fetch_indexes(directory, participants)), output, as_json)


def hide_names(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    undo: Annotated[bool, typer.Option("--undo", help="Show them again.")] = False,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Remove the names and teams of participants from all lists. They cannot choose others."""
    from roundledger.protocol.profiles import ProfileVisibility, SetProfileVisibility

    indexes = fetch_indexes(directory, participants)
    visibility = ProfileVisibility(is_hidden=not undo, participant_indexes=indexes)
    issue_order(directory, SetProfileVisibility(visibility), output, as_json)


def parse_link_id(text: str, owner_key: bytes) -> bytes:
    """Accept the link itself too."""
    from roundledger.client.enrollment.link_tokens import parse_link_token
    from roundledger.protocol.enrollment import parse_invite_id

    if re.search(r"(?i)rl[0-9]+_", text):
        if (token := parse_link_token(text)) is None:
            raise ConfigurationError("this is an invite, and no sign-up link")
        text = token.link.body.name
    return parse_invite_id(text, owner_key, is_link=True)


def select_invites(directory: Path, arguments: Sequence[str]) -> InviteSelection:
    from roundledger.owner.ordering.signing import Owner
    from roundledger.protocol.enrollment import INVITE_ID_PREFIX, LINK_ID_PREFIX, parse_invite_id
    from roundledger.protocol.orders import InviteSelection

    owner, words = Owner(directory), " ".join(arguments).replace(",", " ").split()
    id_words = dict.fromkeys(word for word in words if word.lower().startswith(INVITE_ID_PREFIX))
    link_words = dict.fromkeys(word for word in words if LINK_ID_PREFIX in word.lower())
    index_words = [word for word in words if word not in id_words and word not in link_words]
    link_ids = tuple(parse_link_id(word, owner.key.public_key) for word in link_words)
    invite_ids = (*(parse_invite_id(word, owner.key.public_key) for word in id_words), *link_ids)
    manifest = owner.run.manifest
    # Its counter covers the indexes of lost enrollments, whose keys return under other ones.
    is_restored = manifest.parent_owner_key == manifest.owner_key and not manifest.parent_urls
    return InviteSelection(
        invite_ids=invite_ids,
        link_ids=link_ids,
        min_assigned_index=0 if is_restored else owner.count_invites(),
        participant_indexes=parse_indexes(index_words) if index_words or not invite_ids else (),
    )


def fetch_indexes(directory: Path, arguments: Sequence[str]) -> tuple[ParticipantIndex, ...]:
    """Ask the ledger for the index of each invite id in `arguments`."""
    from roundledger.owner.directory import RunDirectory
    from roundledger.protocol.api.invites import GET_INVITE, InviteRead

    if (selection := select_invites(directory, arguments)).link_ids:
        raise ConfigurationError("only `revoke` and `reinstate` take a sign-up link")

    async def fetch_all(session: Session) -> list[ParticipantIndex]:
        requests = map(InviteRead, selection.invite_ids)
        return [(await session.call_replica(GET_INVITE, i)).participant_index for i in requests]

    fetched = query_cluster(RunDirectory(directory), fetch_all) if selection.invite_ids else ()
    return tuple(sorted({*selection.participant_indexes, *fetched}))


def parse_indexes(arguments: Sequence[str]) -> tuple[ParticipantIndex, ...]:
    from roundledger.owner.ordering.signing import MAX_PARTICIPANTS_PER_ORDER
    from roundledger.protocol.identifiers import ParticipantIndex

    indexes: set[int] = set()
    for word in " ".join(arguments).replace(",", " ").split() or [""]:
        match = re.fullmatch(r"([0-9]{1,15})(?:-([0-9]{1,15}))?", word)
        index_range = range(int(match[1]), int(match[2] or match[1]) + 1) if match else None
        if not index_range:
            raise ConfigurationError(f"{word!r:.40} is not a participant index or a range like 3-9")
        indexes.update(index_range[: MAX_PARTICIPANTS_PER_ORDER + 1])
        if len(indexes) > MAX_PARTICIPANTS_PER_ORDER:
            raise ConfigurationError(
                f"one order can name at most {MAX_PARTICIPANTS_PER_ORDER} participants"
            )
    return tuple(map(ParticipantIndex, sorted(indexes)))
