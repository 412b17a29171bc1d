"""Moves copies of stripes between aggregators. See journal/moving-stripe-copies.md.

A learner replaces a member once it has caught up. That member is released once its replacement
holds every round to which the former group could have written. No quorum of one group has to
intersect one of the other, because every copy is verified against the ledger.
"""

from msgspec.structs import replace

from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.groups import AdvanceMove, Move, PlaceStripes, StripeGroup
from roundledger.protocol.rpc import NodeRole


def holds_stripes(state: LedgerState, aggregator_index: int) -> bool:
    """Return whether the aggregator has a copy, or is planned to get one."""
    return any(
        aggregator_index in (*group.holder_indexes, *group.planned_indexes)
        for group in state.groups
    )


def check_placement(state: LedgerState, action: PlaceStripes) -> None:
    if not state.rules.changes_nodes:
        raise RejectedCommandError("the servers of a version 1 run are fixed; use `hand-over`")
    planned_groups = action.plan.stripe_groups
    if len(planned_groups) != len(state.groups):
        raise RejectedCommandError(
            f"the plan has {len(planned_groups)} stripes, expected {len(state.groups)}"
        )
    for stripe_index, (indexes, group) in enumerate(zip(planned_groups, state.groups, strict=True)):
        if {len(indexes), len(set(indexes))} != {len(group.member_indexes)}:
            raise RejectedCommandError(
                f"stripe {stripe_index} needs {len(group.member_indexes)} different aggregators, "
                f"but the plan has {list(indexes)}"
            )
        for name in map(NodeRole.AGGREGATOR.format_name, indexes):
            if not state.nodes.has_node(name):
                raise RejectedCommandError(f"the run has no {name} for stripe {stripe_index}")


def place_stripes(state: LedgerState, action: PlaceStripes) -> None:
    state.groups = tuple(
        _continue_move(state, replace(group, planned_indexes=indexes), group)
        for group, indexes in zip(state.groups, action.plan.stripe_groups, strict=True)
    )


def advance_move(state: LedgerState, command: AdvanceMove) -> None:
    stripe_index, log_index = command.move_id.stripe_index, command.move_id.log_index
    group = state.groups[stripe_index] if stripe_index < len(state.groups) else None
    if not (group and (move := group.move) and move.log_index == log_index):
        raise RejectedCommandError(f"stripe {stripe_index} has no move with {log_index=}")
    if state.final_round < move.required_round:
        raise RejectedCommandError(f"round {move.required_round} is not final")
    if move.learner_index is None:
        advanced = replace(group, move=None)
    else:
        members = list(group.member_indexes)
        leaving = [index for index in move.leaving_indexes if index != move.learner_index]
        leaving.append(members[move.position])
        members[move.position] = move.learner_index
        move = replace(move, leaving_indexes=tuple(leaving))
        advanced = replace(group, member_indexes=tuple(members), move=move)
    groups = list(state.groups)
    groups[stripe_index] = _continue_move(state, advanced, group)
    state.groups = tuple(groups)


def _continue_move(state: LedgerState, group: StripeGroup, previous: StripeGroup) -> StripeGroup:
    """Give `group` the move that its plan needs next, and release the holders that it has lost."""
    group = replace(group, move=_select_move(state, group))
    candidates = {*previous.released_indexes, *previous.holder_indexes}
    return replace(group, released_indexes=tuple(sorted(candidates - {*group.holder_indexes})))


def _select_move(state: LedgerState, group: StripeGroup) -> Move | None:
    """A new plan may drop the learner, or replace a new member that will never be complete."""
    members, planned, move = group.member_indexes, group.planned_indexes, group.move
    leaving_indexes = move.leaving_indexes if move else ()
    positions = [position for position, index in enumerate(members) if index not in planned]
    if move and (leaving_indexes or move.position in positions):
        position = move.position
    elif positions:
        position = positions[0]
    else:
        return None
    learner_index, required_round = None, state.last_opened_round
    if position in positions:
        newcomers = [index for index in planned if index not in members]
        learner_index, required_round = newcomers[0], state.final_round
        if move and move.learner_index in newcomers:
            learner_index = move.learner_index
    if move and (move.position, move.learner_index) == (position, learner_index):
        return move
    return Move(state.log_index, position, learner_index, leaving_indexes, required_round)
