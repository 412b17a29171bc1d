"""The rules for excluding chunks of the dataset, and for removing their bytes."""

from collections.abc import Iterable
from itertools import starmap

from roundledger.protocol.added_data import count_text_chunks, get_chunk_indexes
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.orders import ExcludeData, RemoveData
from roundledger.protocol.takedowns import (
    MAX_EXCLUDED_RANGES,
    Exclusion,
    count_kept_chunks,
    merge_exclusions,
    merge_ranges,
)
from tests.oracle.frozen.levels import names_slot_level
from tests.oracle.frozen.state import LedgerState, RejectedCommandError


def build_exclusion(state: LedgerState, action: ExcludeData) -> Exclusion:
    """A round that has opened keeps its data, also when a rollback recomputes it."""
    return Exclusion(state.last_opened_round + 1, action.ranges, action.training_chunk_count)


def check_exclusion(state: LedgerState, action: ExcludeData) -> None:
    if not state.rules.allows_takedowns:
        raise RejectedCommandError("the data of a version 1 run is fixed; start a successor run")
    recipe, exclusions = state.manifest.recipe, (*state.exclusions, build_exclusion(state, action))
    chunk_count = -(-recipe.dataset.byte_count // recipe.dataset.chunk_bytes)
    limit = min(
        [chunk_count, *(item.offset // recipe.dataset.chunk_bytes for item in recipe.files)]
    )
    merged = merge_exclusions(exclusions)
    added = enumerate(list_added_specs(state.training_amendments), 1)
    spans = [range(limit), *starmap(get_chunk_indexes, added)]
    is_valid = all(any(i.start in span and i.stop - 1 in span for span in spans) for i in merged)
    if not (action.ranges and is_valid) or action.training_chunk_count > limit:
        raise RejectedCommandError(
            f"an exclusion must name chunks below {limit}, where the dataset ends "
            "or the model's files begin, or chunks of an added dataset"
        )
    if sum(len(item.ranges) for item in exclusions) > MAX_EXCLUDED_RANGES:
        raise RejectedCommandError(f"a run can exclude at most {MAX_EXCLUDED_RANGES} ranges")
    if not count_kept_chunks(merged, action.training_chunk_count):
        raise RejectedCommandError("the exclusion would leave no training data")


def check_removal(state: LedgerState, action: RemoveData) -> None:
    ranges, is_sharded = action.chunks.ranges, state.manifest.recipe.shards is not None
    excluded, is_revised = merge_exclusions(state.exclusions), state.rules.removes_in_parts
    if is_revised and ranges != excluded:
        is_excluded = excluded and merge_ranges((*excluded, *ranges)) == excluded
        if not ((ranges or action.readers) and is_excluded and merge_ranges(ranges) == ranges):
            raise RejectedCommandError("a removal must name excluded chunks, or their readers")
        if len(merge_ranges((*state.removed_chunks.ranges, *ranges))) > MAX_EXCLUDED_RANGES:
            raise RejectedCommandError(f"a run can remove at most {MAX_EXCLUDED_RANGES} ranges")
    elif not ranges or ranges != excluded:
        raise RejectedCommandError("a removal must name exactly the excluded chunks")
    digest_count = 0 if is_sharded else sum(item.stop - item.start for item in ranges)
    has_short_list = is_revised and len(action.chunks.digests) == count_text_chunks(ranges)
    if len(action.chunks.digests) != digest_count and (is_sharded or not has_short_list):
        raise RejectedCommandError(f"the removal must have {digest_count} chunk digests")
    if state.final_round < (last_round := state.exclusions[-1].first_round - 1):
        raise RejectedCommandError(f"round {last_round} may read the data and is not final yet")
    for slot in (dispute.header.slot for dispute in state.disputes):
        if action.includes_slot(slot):
            raise RejectedCommandError(
                f"an open dispute about round {slot.round_number} needs the data"
            )


def list_requested_rechecks(state: LedgerState) -> list[tuple[int, int]]:
    """Return (round number, host index) of each logged recheck whose data still exists."""
    requested = (item.header.body.slot for item in state.audits.rechecks)
    executable = (slot for slot in requested if not has_removed_data(state, slot))
    return [(slot.round_number, slot.host_index) for slot in executable]


def check_pending_rechecks(
    state: LedgerState, action: RemoveData, due_slots: Iterable[tuple[int, int]] = ()
) -> None:
    """Replicas check this before they log a removal. It is no rule of the transition.

    `due_slots` are the (round number, host index) of rechecks that the leader has yet to request.
    """
    slots = {*due_slots, *list_requested_rechecks(state)}
    for readers in action.readers:
        if any((readers.round_number, index) in slots for index in readers.host_indexes):
            raise _build_referee_error(readers.round_number)


def check_unlisted_cases(state: LedgerState) -> None:
    """A removal lists no abandoned or unfilled slot. This is no rule of the transition either."""
    headers = [dispute.header for dispute in state.disputes if not dispute.is_final]
    for header in (*headers, *(proof.first.body for proof in state.suspicions)):
        if header.slot.round_number < state.exclusions[-1].first_round:
            raise _build_referee_error(header.slot.round_number)


def _build_referee_error(round_number: int) -> RejectedCommandError:
    return RejectedCommandError(
        f"the referee needs the data to re-execute a contribution to round {round_number}; "
        "try again later"
    )


def has_current_exclusions(state: LedgerState, signed_header: SignedHeader) -> bool:
    """Return whether the signature names its round's amendments. It is no rule of the transition.

    The answer can change only until the round opens.
    """
    round_number, digest = signed_header.body.slot.round_number, signed_header.exclusions_digest
    amendments = state.amendments.select_named(round_number, digest)
    return digest == amendments.compute_named_digest() and names_slot_level(state, signed_header)


def has_removed_data(state: LedgerState, slot: Slot) -> bool:
    """Return whether `slot` read removed chunks, so that nobody can execute it any more."""
    return state.removal is not None and state.removal.includes_slot(slot)


def may_read_removed_data(state: LedgerState, round_number: int) -> bool:
    """For a slot that the ledger never held, since a removal lists only the others."""
    return state.removal is not None and round_number < state.exclusions[-1].first_round


def awaits_removal(state: LedgerState, round_number: int) -> bool:
    """Return whether the round may have read excluded chunks that are not removed yet."""
    return (
        bool(state.exclusions)
        and round_number < state.exclusions[-1].first_round
        and merge_exclusions(state.exclusions) != state.removed_chunks.ranges
    )
