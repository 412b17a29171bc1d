"""Which aggregators hold each stripe, and the order and the entry that change it."""

from collections.abc import Iterable, Sequence
from typing import Literal

from roundledger.protocol.encoding import Message, NamedRecord, Record, Unsigned
from roundledger.protocol.rpc import NodeRole

# By stripe index: the indexes of the aggregators that hold it.
GroupIndexes = tuple[tuple[Unsigned, ...], ...]


def format_aggregator_names(indexes: Iterable[int]) -> list[str]:
    return list(map(NodeRole.AGGREGATOR.format_name, indexes))


class GroupPlan(NamedRecord, frozen=True, kw_only=True):
    stripe_groups: GroupIndexes


class PlaceStripes(Record, frozen=True, tag="place_stripes"):
    """Move copies, one per stripe at a time, until the groups are those of `plan`. Revision 2."""

    plan: GroupPlan


class MoveId(NamedRecord, frozen=True, kw_only=True):
    # That of the entry which began the move's present phase.
    log_index: Unsigned
    stripe_index: Unsigned


class AdvanceMove(Record, frozen=True, tag="advance_move"):
    """The move's target holds its `required_round` and all earlier ones. From revision 2 on."""

    move_id: MoveId


class Move(Record, frozen=True):
    """The replacement of one member. With a learner it copies, and without one it releases."""

    log_index: Unsigned
    # In `StripeGroup.member_indexes`.
    position: Unsigned
    # It copies the stripe, but counts for no quorum and is no source of repair.
    learner_index: Unsigned | None
    # The former members of that position. They count for no quorum, but keep their copies.
    leaving_indexes: tuple[Unsigned, ...]
    required_round: Unsigned


class StripeGroup(Record, frozen=True):
    # A majority of these is the quorum of writes, results and finality.
    member_indexes: tuple[Unsigned, ...]
    planned_indexes: tuple[Unsigned, ...]
    move: Move | None = None
    # Only these may delete the stripe from their disks.
    released_indexes: tuple[Unsigned, ...] = ()

    @property
    def member_names(self) -> list[str]:
        return format_aggregator_names(self.member_indexes)

    @property
    def source_indexes(self) -> tuple[int, ...]:
        """The aggregators whose copies a quorum may have counted."""
        return self.member_indexes + (self.move.leaving_indexes if self.move else ())

    @property
    def holder_indexes(self) -> tuple[int, ...]:
        """The aggregators that keep a copy, which are the sources and the learner."""
        indexes, target_index = self.source_indexes, self.target_index
        if target_index is None or target_index in indexes:
            return indexes
        return *indexes, target_index

    @property
    def target_index(self) -> int | None:
        """The aggregator for whose complete copy the move waits."""
        if (move := self.move) is None:
            return None
        learner_index = move.learner_index
        return self.member_indexes[move.position] if learner_index is None else learner_index


class MoveProgress(Message, frozen=True):
    """What the target of a move reports."""

    move_id: MoveId
    # Of the rounds up to `Move.required_round`: those that are not final, or that it lacks.
    missing_round_count: Unsigned
    # What else it lacks, such as "the head's weights". Empty if nothing.
    missing_part: str = ""

    @property
    def is_complete(self) -> bool:
        return not (self.missing_round_count or self.missing_part)


class MoveStatus(Message, frozen=True):
    stripe_index: Unsigned
    # `copying` until the target is a member, then `releasing` until the sources may delete it.
    phase: Literal["copying", "releasing"]
    source_names: tuple[str, ...]
    target_name: str
    required_round: Unsigned
    # The moves of this stripe that follow.
    queued_count: Unsigned
    # None while the target sends no report.
    progress: MoveProgress | None

    def describe_progress(self) -> str:
        sources, target = " and ".join(self.source_names), self.target_name
        step = f"{sources} -> {target}, {self.phase}"
        if self.queued_count:
            step += f" ({self.queued_count} more queued)"
        if (progress := self.progress) is None:
            return f"{step}; {target} sends no report"
        count = progress.missing_round_count
        rounds = f"{count:,} of {self.required_round:,} final rounds" if count else ""
        missing = " and ".join(filter(None, (rounds, progress.missing_part)))
        return f"{step}; {target} lacks {missing or 'nothing'}"


def list_move_statuses(
    groups: Sequence[StripeGroup], reports: Iterable[MoveProgress]
) -> tuple[MoveStatus, ...]:
    progress_by_id, statuses = {item.move_id: item for item in reports}, []
    for stripe_index, group in enumerate(groups):
        if (move := group.move) and (target_index := group.target_index) is not None:
            replaced = {group.member_indexes[move.position], *move.leaving_indexes} - {target_index}
            status = MoveStatus(
                stripe_index,
                "releasing" if move.learner_index is None else "copying",
                tuple(format_aggregator_names(sorted(replaced))),
                NodeRole.AGGREGATOR.format_name(target_index),
                move.required_round,
                len({*group.planned_indexes} - {*group.member_indexes, target_index}),
                progress_by_id.get(MoveId(log_index=move.log_index, stripe_index=stripe_index)),
            )
            statuses.append(status)
    return tuple(statuses)


def create_groups(stripe_groups: GroupIndexes) -> tuple[StripeGroup, ...]:
    return tuple(StripeGroup(indexes, indexes) for indexes in stripe_groups)
