"""A takedown in one of two runs that an earlier release gave the same `dataset_url`."""

import json
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from roundledger.owner.setup.parent import ParentRun
from roundledger.training.dataset import load_default_text
from tests.owner.test_hand_over import edit_run_file
from tests.support.commands import run_command, run_failing, run_json, start_command
from tests.support.ports import find_free_ports


@contextmanager
def start_nodes(path):
    with start_command(path / "up.log", "up", path, "--json") as child:
        assert "error" not in json.loads(child.stdout.readline())
        yield


@pytest.fixture
def runs(tmp_path, model_path):
    """A running parent, and its successor, which is not running."""
    old, new, text_path = tmp_path / "old", tmp_path / "new", tmp_path / "text.txt"
    text_path.write_bytes(load_default_text().decode()[:100_000].encode())
    run_json("init", old, "--model", model_path, "--data", text_path, "--draft")
    edit_run_file(
        old,
        dataset_url=f"'http://127.0.0.1:{(port := find_free_ports())}/absent'",
        first_port=port,
        replica_count=1,
        last_round=1,
        seal_when_complete="true",
        window_seconds=0.2,
    )
    run_json("init", old)
    with start_nodes(old):
        run_json("join", run_command("invite", old).stdout, "--state-directory", tmp_path / "host")
        run_json("hand-over", old, new, "--draft")
        edit_run_file(new, first_port=find_free_ports())
        with patch.object(ParentRun, "check_mirror"):
            run_json("hand-over", old, new)
        yield old, new


def test_a_removal_waits_for_the_exclusion_in_the_other_run(runs):
    with start_nodes(runs[1]):
        for (first, second), byte_range in ((runs, "0-99"), (runs[::-1], "9000-9099")):
            run_json("data", "exclude", first, "--bytes", byte_range, "--skip-related-runs")
            assert "same dataset_url" in run_failing("data", "remove", first)
            run_json("data", "exclude", second, "--bytes", byte_range)
            for path in (first, second):
                run_json("data", "remove", path)


def test_a_removal_waits_for_a_run_that_is_down(runs):
    run_json("data", "exclude", runs[0], "--bytes", "0-99", "--skip-related-runs")
    assert "same dataset_url" in run_command("data", "remove", runs[0]).stderr
    run_json("data", "remove", runs[0], "--skip-related-runs")
