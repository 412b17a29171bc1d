"""Volunteers' display names and teams. No stored ledger has any, so all versions allow them."""

from msgspec.structs import replace

from roundledger.ledger.registry import ProfileState
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.profiles import (
    EMPTY_PROFILE,
    MAX_PROFILE_CHANGES,
    ProfileChange,
    ProfileVisibility,
)


def check_profile_change(state: LedgerState, change: ProfileChange) -> None:
    index = change.participant_index
    current = state.registry.get_profile_state(index)
    if index not in state.participants:
        raise RejectedCommandError(f"participant {index} is not enrolled")
    if current.is_hidden:
        raise RejectedCommandError(f"the owner has hidden the name and team of participant {index}")
    if change.change_number != current.change_count + 1:
        raise RejectedCommandError(
            f"change_number is {change.change_number}, expected {current.change_count + 1}"
        )
    if change.profile == current.profile:
        raise RejectedCommandError(f"participant {index} already has this name and team")
    if change.profile == EMPTY_PROFILE:
        return
    if index in state.revocations or index in state.convictions:
        raise RejectedCommandError(f"participant {index} is revoked or convicted")
    if change.change_number > MAX_PROFILE_CHANGES:
        raise RejectedCommandError(
            f"participant {index} has used its {MAX_PROFILE_CHANGES} changes of name and team"
        )


def record_profile(state: LedgerState, change: ProfileChange) -> None:
    check_profile_change(state, change)
    profiles = state.registry.profiles
    profiles[change.participant_index] = ProfileState(change.profile, change.change_number)


def check_visibility(state: LedgerState, visibility: ProfileVisibility) -> None:
    for index in visibility.participant_indexes:
        if index not in state.participants and index not in state.registry.ancestor_keys:
            raise RejectedCommandError(f"participant {index} is not enrolled")


def set_visibility(state: LedgerState, visibility: ProfileVisibility) -> None:
    for index in visibility.participant_indexes:
        current = state.registry.get_profile_state(index)
        state.registry.profiles[index] = replace(current, is_hidden=visibility.is_hidden)
