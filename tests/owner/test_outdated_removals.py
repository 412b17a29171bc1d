"""A removal that was signed for a history which a restore has lost."""

from unittest.mock import AsyncMock

import pytest

from roundledger.owner.takedown.planner import TakedownPlanner
from roundledger.protocol.takedowns import RoundReaders
from tests.support.commands import create_small_run, run_failing, run_json, start_cluster


def test_removal_is_refused_if_it_lacks_a_reader(tmp_path):
    create_small_run(tmp_path, replica_count=1)
    with start_cluster(tmp_path):
        run_json("data", "exclude", tmp_path, "--bytes", "0-9")
        run_json("data", "remove", tmp_path, "--output", order_path := tmp_path / "order")
        with pytest.MonkeyPatch.context() as patch:
            readers = [RoundReaders(3, (0,))]
            patch.setattr(TakedownPlanner, "list_readers", AsyncMock(return_value=readers))
            for options in ((), ("--sign-again",)):
                assert "round 3" in run_failing("submit", tmp_path, order_path, *options)
        run_json("submit", tmp_path, order_path)
