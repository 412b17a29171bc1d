"""The copy of a member that leaves counts only for the rounds that it may have acknowledged."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from roundledger.harness.checker.groups import advance_move, build_initial_groups, place_stripes
from tests.simulation.checkers import ViolationError
from tests.simulation.checkers.durability import DurabilityChecker
from tests.support.runs import build_test_run

NAMES = [f"aggregator-{index}" for index in range(4)]
LAST_OPENED_ROUND = 5


@pytest.mark.parametrize("round_number", [LAST_OPENED_ROUND, LAST_OPENED_ROUND + 1])
def test_leaving_member_is_no_part_of_a_later_rounds_majority(round_number):
    run = build_test_run(stripe_groups=((0, 1, 2),)).run
    disks = {
        name: SimpleNamespace(is_durable=lambda _, name=name: name in NAMES[:2]) for name in NAMES
    }
    cluster = SimpleNamespace(run=run, disks=disks, archive=None)
    checker = DurabilityChecker(cluster, guard_check=lambda *_: None)
    groups = build_initial_groups(run.manifest.stripe_groups)
    groups = place_stripes(groups, ((3, 1, 2),), set(NAMES), LAST_OPENED_ROUND, 0)
    checker.follow_groups(advance_move(groups, 0, LAST_OPENED_ROUND, 0), LAST_OPENED_ROUND)
    with pytest.raises(ViolationError) if round_number > LAST_OPENED_ROUND else nullcontext():
        checker.add_obligation(0, "an update", b"data", checker.stripe_groups[0], round_number)
