"""Chooses the aggregators of each stripe for `servers balance` and `servers drain`.

A plan moves few copies, and none of its steps lowers the number of machines that hold a stripe.
"""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import chain, pairwise, permutations, product

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.groups import GroupIndexes, StripeGroup
from roundledger.protocol.rpc import NodeRole


def iterate_memberships(group: StripeGroup, planned: Sequence[int]) -> Iterator[tuple[int, ...]]:
    """Yield the present members, and those after each step that the ledger takes to `planned`."""
    members, move = list(group.member_indexes), group.move
    positions = [position for position, index in enumerate(members) if index not in planned]
    newcomers = [index for index in planned if index not in members]
    if move:
        positions.sort(key=lambda position: position != move.position)
        newcomers.sort(key=lambda index: index != move.learner_index)
        if move.leaving_indexes and move.position not in positions:
            # The move releases first, which drops its learner.
            newcomers.sort(key=planned.index)
    yield tuple(members)
    for position, newcomer in zip(positions, newcomers, strict=True):
        members[position] = newcomer
        yield tuple(members)


class _Plan:
    def __init__(self, groups: Sequence[StripeGroup], machines: Mapping[int, str]) -> None:
        self.groups = [group.planned_indexes for group in groups]
        self.loads = Counter(chain.from_iterable(self.groups))
        # By stripe index. The moves of one stripe run one after another.
        self.move_counts: Counter[int] = Counter()
        self._present_groups = groups
        self._machines = machines

    def count_gained_machines(self, stripe_index: int, source: int, target: int) -> int:
        """Return a negative number for a move that is not allowed."""
        if target in (group := self.groups[stripe_index]):
            return -1
        machines = {self._machines[target if index == source else index] for index in group}
        return len(machines) - len({self._machines[index] for index in group})

    def try_move(self, stripe_index: int, source: int, target: int) -> bool:
        """Plan the move, unless every sequence of the stripe's steps would lose a machine.

        The ledger admits the newcomers in the order in which the planned group lists them.
        """
        present = self._present_groups[stripe_index]
        group = [target if index == source else index for index in self.groups[stripe_index]]
        newcomers = [index for index in group if index not in present.member_indexes]
        for order in permutations(newcomers):
            replacements = dict(zip(newcomers, order, strict=True))
            planned = tuple(replacements.get(index, index) for index in group)
            machine_counts = (
                len({self._machines[index] for index in members})
                for members in iterate_memberships(present, planned)
            )
            if all(before <= after for before, after in pairwise(machine_counts)):
                self.groups[stripe_index] = planned
                self.loads.update({source: -1, target: 1})
                self.move_counts[stripe_index] += 1
                return True
        return False


def plan_drain(
    groups: Sequence[StripeGroup],
    machines: Mapping[int, str],
    drained: Collection[int],
    targets: Collection[int],
    emptied: Collection[int] = (),
) -> GroupIndexes:
    """Move each copy of `drained` to one of `targets`. `machines` is by aggregator index.

    One of `emptied`, which earlier plans have drained, gets only a copy that no other can take.
    """
    plan = _Plan(groups, machines)
    for stripe_index, group in enumerate(groups):
        for source in (index for index in group.planned_indexes if index in drained):
            options = sorted(
                (target in emptied, -gain, plan.loads[target], target)
                for target in targets
                if target not in drained
                and (gain := plan.count_gained_machines(stripe_index, source, target)) >= 0
            )
            if not any(plan.try_move(stripe_index, source, option[-1]) for option in options):
                raise ConfigurationError(
                    f"no active aggregator can take stripe {stripe_index} from "
                    f"{NodeRole.AGGREGATOR.format_name(source)} without sharing a machine with "
                    "another copy; add one with `roundledger servers add`, and start it"
                )
    return tuple(plan.groups)


def plan_balance(
    groups: Sequence[StripeGroup], machines: Mapping[int, str], targets: Collection[int]
) -> GroupIndexes:
    """Move copies to `targets` while that separates two, or narrows a gap between two loads."""
    plan = _Plan(groups, machines)
    while True:
        options = sorted(
            (-gain, -gap, plan.move_counts[stripe_index], stripe_index, source, target)
            for stripe_index, group in enumerate(plan.groups)
            for source, target in product(group, targets)
            if (
                gain := plan.count_gained_machines(stripe_index, source, target),
                gap := plan.loads[source] - plan.loads[target],
            )
            > (0, 1)
        )
        if not any(plan.try_move(*option[-3:]) for option in options):
            return tuple(plan.groups)
