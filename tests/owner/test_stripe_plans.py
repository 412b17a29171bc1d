"""The plans of `servers balance` and `servers drain`."""

from collections import Counter
from itertools import chain

import pytest

from roundledger.owner.servers.stripe_plans import plan_balance, plan_drain
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.layout import compute_stripe_groups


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
