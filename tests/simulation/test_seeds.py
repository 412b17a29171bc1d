"""A few fixed seeds, and the runner. `.ci/run` runs many more seeds."""

import dataclasses
import json
import os
import subprocess
import sys
from functools import partial
from pathlib import Path
from unittest.mock import patch

import pytest

from roundledger.client.calls.session import Session
from tests.simulation.checkers import ViolationError
from tests.simulation.recorder import check_recorded_calls
from tests.simulation.scenario import Scenario

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def run_simulator(*arguments, hash_seed=0):
    result = subprocess.run(
        [sys.executable, "-m", "tests.simulation", "--json", *arguments],
        cwd=REPOSITORY_DIRECTORY,
        env=os.environ | {"PYTHONHASHSEED": str(hash_seed)},
        stdout=subprocess.PIPE,
    )
    return result.returncode, json.loads(result.stdout)


@pytest.mark.parametrize("seed", range(12))
def test_seed_keeps_every_promise(seed):
    Scenario(seed).run()


@pytest.mark.parametrize(
    ("feature_name", "pattern", "seed"),
    [
        # A wrong draw was logged, and a volunteer left when its poll was called invalid.
        ("wrong_cache", "Replica.state.run_id", 0),
        ("wrong_cache", "Replica.state.run_id", 3),
        ("wrong_message", "^aggregator.*Report.stripes.stripe_index", 0),
        # An auditor challenged a damaged header. The first seed no longer has that schedule.
        ("wrong_cache", "", 34007195),
        ("wrong_cache", "Replica.state.audits.table.header_blocks", 49),
    ],
)
def test_wrong_value_does_no_harm(feature_name, pattern, seed):
    set_pattern = partial(dataclasses.replace, corruption_pattern=pattern)
    # Any change of the code shifts a seed's schedule, which may then inject nothing.
    for next_seed in range(seed, seed + 5):
        scenario = Scenario(next_seed, adjust_configuration=set_pattern, feature_name=feature_name)
        with check_recorded_calls(scenario.simulation):
            scenario.run()
        if scenario.simulation.monitor.wrong_value_description:
            break
    assert scenario.simulation.monitor.wrong_value_description


def test_history_checker_reports_a_bug_that_only_a_client_can_see():
    scenario = Scenario(0)
    with (
        pytest.raises(ViolationError, match="min-log-index"),
        patch.object(Session, "observe_position"),
        check_recorded_calls(scenario.simulation),
    ):
        scenario.run()


def test_seed_gives_the_same_run_in_any_process():
    """In the first process, each seed follows others. In the second, each has a fresh process."""
    seeds = "--first-seed=100", "--seed-count=6"
    exit_code, first = run_simulator(*seeds, "--process-count=1", hash_seed=1)
    _, second = run_simulator(*seeds, "--process-count=6", hash_seed=2)
    assert (exit_code, first["seed_count"], first["failed_seeds"]) == (0, 6, [])
    assert first["trace_digest"] == second["trace_digest"]


def test_runner_reports_failed_seeds():
    bug = "--planted-bug=acknowledge_entries_before_fsync"
    exit_code, report = run_simulator("--first-seed=7", "--seed-count=2", bug)
    assert (exit_code, report["failed_seeds"]) == (1, [7, 8])
