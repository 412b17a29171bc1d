"""Ledger time must stop in an outage of the members that a group had at that time."""

from collections import namedtuple
from types import SimpleNamespace

import pytest

from roundledger.harness.checker.ledger_time import LedgerTimeChecker
from roundledger.harness.checker.violations import ViolationLog
from roundledger.harness.loadtest.history import FaultRecord

MOVE_INDEX = 50
Group = namedtuple("Group", "members")


def check_running_time(*faults, groups=(("aggregator-0",), ("aggregator-1",))):
    """Entry N is logged at N s of both clocks. One of them moves the stripe to aggregator-1."""
    placements = [SimpleNamespace(groups=(Group(names),)) for names in groups]
    states = [
        SimpleNamespace(time_ms=1000 * index, terms=placements[index >= MOVE_INDEX])
        for index in range(100)
    ]
    checker, log = LedgerTimeChecker(SimpleNamespace(states=states)), ViolationLog()
    for index in range(1, len(states)):
        checker._lower_bounds[index] = index - 0.1
        checker.first_seen_seconds[index] = index + 0.1
    checker.check_times(faults, 1000, log)
    return log.violations


@pytest.mark.parametrize(
    ("name", "start_seconds", "end_seconds", "is_outage"),
    [
        ("aggregator-0", 10, 20, True),
        ("aggregator-1", 10, 20, False),
        ("aggregator-0", 70, 80, False),
        ("aggregator-1", 70, 80, True),
        ("aggregator-1", 70, None, True),
        ("aggregator-0", 40, 60, True),
        ("aggregator-1", 40, 60, True),
        ("aggregator-0", 49, 60, False),
        ("aggregator-1", 40, 50, False),
    ],
)
def test_fault_is_judged_by_the_placement_of_its_time(name, start_seconds, end_seconds, is_outage):
    violations = check_running_time(FaultRecord("kill", (name,), start_seconds, end_seconds))
    assert bool(violations) == is_outage


@pytest.mark.parametrize(
    ("stops", "is_outage"),
    [
        ([(0, 10, 30), (1, 20, 40)], True),
        ([(0, 10, 20), (1, 20, 40)], False),
        # The end of the first fault restarts the node.
        ([(0, 10, 20), (0, 15, 40), (1, 25, 40)], False),
    ],
)
def test_overlapping_faults_add_up_to_an_outage(stops, is_outage):
    names = tuple(f"aggregator-{index}" for index in range(3))
    faults = (FaultRecord("kill", (names[index],), *times) for index, *times in stops)
    assert bool(check_running_time(*faults, groups=(names, names))) == is_outage
