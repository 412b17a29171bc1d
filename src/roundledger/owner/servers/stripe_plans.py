"""Chooses the aggregators of each stripe for `servers balance` and `servers drain`.

A plan moves few copies, and never puts more copies of a stripe on one machine than it has now.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from itertools import chain, product

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.groups import GroupIndexes
from roundledger.protocol.rpc import NodeRole


class _Plan:
    def __init__(self, groups: GroupIndexes, machines: Mapping[int, str]) -> None:
        self.groups = list(groups)
        self.loads = Counter(chain.from_iterable(groups))
        # By stripe index. The moves of one stripe run one after another.
        self.move_counts: Counter[int] = Counter()
        self._machines = machines

    def count_gained_machines(self, stripe_index: int, source: int, target: int) -> int:
        """Return a negative number for a move that is not allowed."""
        if target in (group := self.groups[stripe_index]):
            return -1
        machines = {self._machines[target if index == source else index] for index in group}
        return len(machines) - len({self._machines[index] for index in group})

    def move_copy(self, stripe_index: int, source: int, target: int) -> None:
        group = self.groups[stripe_index]
        self.groups[stripe_index] = tuple(target if index == source else index for index in group)
        self.loads.update({source: -1, target: 1})
        self.move_counts[stripe_index] += 1


def plan_drain(
    groups: GroupIndexes,
    machines: Mapping[int, str],
    drained: Collection[int],
    targets: Collection[int],
) -> GroupIndexes:
    """Move each copy of `drained` to one of `targets`. `machines` is by aggregator index."""
    plan = _Plan(groups, machines)
    for stripe_index, group in enumerate(groups):
        for source in (index for index in group if index in drained):
            options = [
                (-gain, plan.loads[target], target)
                for target in targets
                if target not in drained
                and (gain := plan.count_gained_machines(stripe_index, source, target)) >= 0
            ]
            if not options:
                raise ConfigurationError(
                    f"no active aggregator can take stripe {stripe_index} from "
                    f"{NodeRole.AGGREGATOR.format_name(source)} without sharing a machine with "
                    "another copy; add one with `roundledger servers add`, and start it"
                )
            plan.move_copy(stripe_index, source, min(options)[-1])
    return tuple(plan.groups)


def plan_balance(
    groups: GroupIndexes, machines: Mapping[int, str], targets: Collection[int]
) -> GroupIndexes:
    """Move copies to `targets` while that separates two, or narrows a gap between two loads."""
    plan = _Plan(groups, machines)
    while options := [
        (-gain, -gap, plan.move_counts[stripe_index], stripe_index, source, target)
        for stripe_index, group in enumerate(plan.groups)
        for source, target in product(group, targets)
        if (
            gain := plan.count_gained_machines(stripe_index, source, target),
            gap := plan.loads[source] - plan.loads[target],
        )
        > (0, 1)
    ]:
        plan.move_copy(*min(options)[-3:])
    return tuple(plan.groups)
