"""A failure in a forked branch must fail the test that forked it."""

import os

import pytest

from tests.simulation.branches import Branches


def collect_results(finish_branch):
    branches = Branches()

    def fork_three_branches():
        for index in range(3):
            if branches.fork_branch():
                return finish_branch(index)
        return "end"

    return branches.collect_results(fork_three_branches)


def test_results_are_in_the_order_of_the_forks():
    assert collect_results(str) == ["0", "1", "2", "end"]


def test_exception_in_a_branch_is_reported():
    with pytest.raises(AssertionError, match=r"(?s)branch 1 failed.*ZeroDivisionError"):
        collect_results(lambda index: 1 / (index - 1))


def test_branch_that_exits_without_a_result_is_reported():
    with pytest.raises(AssertionError, match=r"(?s)branch 0 failed.*EOFError"):
        collect_results(os._exit)
