"""The `Inherit` order. No stored ledger has one, so its rule holds in every version."""

from roundledger.ledger.registry import LinkUse, ProfileState
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.inheritance import Inheritance


def check_inheritance(state: LedgerState, inheritance: Inheritance) -> None:
    registry, link_ids = state.registry, {link.link_id for link in inheritance.links}
    if registry.ancestor_run_ids:
        raise RejectedCommandError("the inheritance is already complete")
    for key in inheritance.keys:
        if key.link_id and key.link_id not in link_ids and key.link_id not in registry.links:
            raise RejectedCommandError(
                f"the link of participant {key.participant_index} is unknown"
            )


def apply_inheritance(state: LedgerState, inheritance: Inheritance) -> None:
    registry = state.registry
    for link in inheritance.links:
        registry.links.setdefault(link.link_id, LinkUse(link))
    for key in inheritance.keys:
        index = key.participant_index
        registry.ancestor_keys[index] = key
        registry.profiles.setdefault(index, ProfileState(key.profile, 0, key.is_profile_hidden))
        state.next_participant_index = max(state.next_participant_index, index + 1)
        if key.invite_id:
            registry.spent_invites[key.invite_id] = None
        if key.link_id:
            registry.links[key.link_id].participant_indexes.append(index)
    state.revoked_invites.update(dict.fromkeys(inheritance.revoked_ids))
    registry.deducted_slots += inheritance.deducted_slots
    registry.ancestor_run_ids += inheritance.run_ids
