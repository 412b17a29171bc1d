"""The plans of `servers balance` and `servers drain`."""

from collections import Counter
from contextlib import suppress
from itertools import chain
from random import Random
from types import SimpleNamespace

import pytest

from roundledger.ledger.groups import advance_move, place_stripes
from roundledger.owner.servers import stripe_plans
from roundledger.owner.servers.stripe_moves import rebuild_groups
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.groups import (
    AdvanceMove,
    GroupPlan,
    MoveId,
    PlaceStripes,
    create_groups,
    list_move_statuses,
)
from roundledger.training.layout import compute_stripe_groups


def plan_balance(groups, *arguments):
    return stripe_plans.plan_balance(create_groups(groups), *arguments)


def plan_drain(groups, *arguments):
    return stripe_plans.plan_drain(create_groups(groups), *arguments)


def count_moves(groups, planned):
    return [len({*new} - {*old}) for old, new in zip(groups, planned, strict=True)]


def test_growing_from_three_machines_to_five_moves_the_fewest_copies_in_parallel():
    groups, machines = compute_stripe_groups(15, 3, 3), dict(enumerate("abcde"))
    planned = plan_balance(groups, machines, range(5))
    assert Counter(chain(*planned)) == dict.fromkeys(range(5), 9)
    assert (sum(count_moves(groups, planned)), max(count_moves(groups, planned))) == (18, 2)
    assert plan_balance(planned, machines, range(5)) == planned
    assert {*map(frozenset, plan_drain(planned, machines, [3, 4], range(5)))} == {
        frozenset({0, 1, 2})
    }


def test_no_plan_puts_two_copies_of_a_stripe_on_one_machine():
    groups, machines = compute_stripe_groups(4, 3, 3), dict(enumerate("abca"))
    assert Counter(chain(*plan_balance(groups, machines, range(4)))) == {0: 2, 1: 4, 2: 4, 3: 2}
    assert 0 not in chain(*plan_drain(groups, machines, [0], range(4)))
    with pytest.raises(ConfigurationError, match="stripe 0 from aggregator-1"):
        plan_drain(groups, machines, [1], range(4))


def test_a_new_machine_separates_copies_that_shared_one():
    assert plan_balance(((0, 1, 2),), dict(enumerate("aabc")), range(4)) == ((3, 1, 2),)


def test_an_inactive_aggregator_gets_no_copy():
    groups, machines = compute_stripe_groups(4, 3, 3), dict.fromkeys(range(5), "localhost")
    assert 3 not in chain(*plan_balance(groups, machines, [0, 1, 2, 4]))
    assert 3 not in chain(*plan_drain(groups, machines, [0], [0, 1, 2, 4]))


def test_a_drain_uses_an_emptied_aggregator_only_if_no_other_can_take_the_copy():
    groups, machines = ((3, 1, 2),), dict(enumerate("abcde"))
    assert plan_drain(groups, machines, [3], [0, 1, 2, 4], [0]) == ((4, 1, 2),)
    assert plan_drain(groups, machines, [3], [0, 1, 2], [0]) == ((0, 1, 2),)


class MovingLedger:
    """The ledger's own transitions. It asserts that no step takes a machine from a group."""

    def __init__(self, groups, machines):
        self.machines = machines
        self.state = SimpleNamespace(
            groups=create_groups(groups), log_index=1, final_round=0, last_opened_round=0
        )

    def read_groups(self):
        groups = self.state.groups
        members, planned = [i.member_indexes for i in groups], [i.planned_indexes for i in groups]
        return rebuild_groups(members, planned, list_move_statuses(groups, ()))

    def apply_plan(self, planned):
        place_stripes(self.state, PlaceStripes(GroupPlan(stripe_groups=planned)))

    def count_machines(self, stripe_index):
        return len({self.machines[i] for i in self.state.groups[stripe_index].member_indexes})

    def advance_moves(self, stripe_index, step_count):
        for _ in range(step_count):
            if move := self.state.groups[stripe_index].move:
                machine_count = self.count_machines(stripe_index)
                move_id = MoveId(log_index=move.log_index, stripe_index=stripe_index)
                advance_move(self.state, AdvanceMove(move_id))
                assert self.count_machines(stripe_index) >= machine_count


def test_a_balance_onto_a_second_aggregator_of_a_machine_keeps_three_machines_at_each_step():
    ledger = MovingLedger(compute_stripe_groups(6, 4, 3), dict(enumerate("abcdea")))
    ledger.apply_plan(stripe_plans.plan_balance(ledger.read_groups(), ledger.machines, range(6)))
    for stripe_index in range(6):
        ledger.advance_moves(stripe_index, 6)
    members = chain(*(group.member_indexes for group in ledger.state.groups))
    assert Counter(members) == dict.fromkeys(range(6), 3)


@pytest.mark.parametrize("copy_count", [2, 3, 5])
def test_no_step_loses_a_machine_when_plans_replace_unfinished_ones(copy_count):
    for seed in range(300):
        random = Random(seed)
        machines = {index: str(random.randrange(6)) for index in range(9)}
        ledger = MovingLedger(compute_stripe_groups(4, 5, copy_count), machines)
        for _ in range(8):
            groups, targets = ledger.read_groups(), random.sample(range(9), 7)
            with suppress(ConfigurationError):
                if drained := random.sample(range(9), random.randrange(3)):
                    ledger.apply_plan(stripe_plans.plan_drain(groups, machines, drained, targets))
                else:
                    ledger.apply_plan(stripe_plans.plan_balance(groups, machines, targets))
            for stripe_index in range(4):
                ledger.advance_moves(stripe_index, random.randrange(3))
        for stripe_index in range(4):
            ledger.advance_moves(stripe_index, 2 * copy_count + 1)
        assert not any(group.move for group in ledger.state.groups)
