"""Resolves the two names of an inherited key: its participant index and its invite id.

The ledger equates them only once the key has followed to this run.
"""

from msgspec.structs import replace

from roundledger.owner.ordering.signing import Owner
from roundledger.owner.succession.inheritance import read_ancestor_keys
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import InviteSelection


def resolve_revocation(owner: Owner, selection: InviteSelection) -> InviteSelection:
    """Name inherited keys by their indexes, which a reinstatement of their link selects too."""
    keys, _ = read_ancestor_keys(owner)
    indexes_by_id = {key.invite_id: key.participant_index for key in keys}
    indexes = (indexes_by_id[item] for item in selection.invite_ids if item in indexes_by_id)
    return replace(
        selection,
        invite_ids=tuple(item for item in selection.invite_ids if item not in indexes_by_id),
        participant_indexes=tuple(sorted({*selection.participant_indexes, *indexes})),
    )


def resolve_reinstatement(owner: Owner, selection: InviteSelection) -> InviteSelection:
    """Name inherited keys in both ways, because an earlier revocation may have used either."""
    keys, admitted_indexes = read_ancestor_keys(owner)
    ids, indexes = dict.fromkeys(selection.invite_ids), set(selection.participant_indexes)
    for key in keys:
        if key.participant_index in indexes or key.invite_id in ids:
            if key.participant_index not in admitted_indexes:
                raise ConfigurationError(
                    f"participant {key.participant_index} was revoked or banned in an earlier "
                    "run, so this run has not inherited it; give it a new invite"
                )
            indexes.add(key.participant_index)
            ids |= {key.invite_id: None} if key.invite_id else {}
    return replace(selection, invite_ids=tuple(ids), participant_indexes=tuple(sorted(indexes)))
