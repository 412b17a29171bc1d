"""`roundledger loadtest` against a cluster that it did not start."""

import asyncio

from roundledger.harness.cluster import LocalCluster
from roundledger.harness.loadtest.history import iterate_calls
from tests.support.commands import run_failing, run_json

SCENARIO = """
[run.training]
program = "synthetic"
program_settings = { parameter_count = 64 }

[run.rounds]
round_seconds = 120
seal_when_complete = true
window_seconds = 0.1
last_round = 3

[run.cluster]
replica_count = 1
beacon_length = 4096
tls_on_loopback = true

[[participants]]
name = "hosts"
count = 3
compute_seconds = 0.3

[[readers]]
count = 2
interval_seconds = 0.01
"""
LONE_CHEATER_SCENARIO = """
participants = [{ name = "cheater", behaviors = [{ kind = "corrupt_operation" }] }]
faults = [{ kind = "pause", targets = ["aggregator-0"], duration_seconds = 0 }]
run.training = { program = "synthetic", program_settings = { parameter_count = 64 } }
run.rounds = { round_seconds = 0.2, last_round = 1 }
run.cluster = { replica_count = 1, beacon_length = 4096 }
"""
NODE_FAULT = '[[faults]]\nkind = "kill"\ntargets = ["leader"]\n'


def test_load_attaches_to_a_running_cluster(tmp_path):
    path, directory = tmp_path / "scenario.toml", tmp_path / "run"
    command = ("loadtest", path, "--directory", directory)
    path.write_text(SCENARIO + NODE_FAULT)
    run_json(*command, "--create-only")
    assert "from outside" in run_failing(*command, "--attach")
    path.write_text(SCENARIO)

    async def attach_load():
        async with LocalCluster(directory):
            return await asyncio.to_thread(run_json, *command, "--attach")

    report = asyncio.run(attach_load())
    assert (report["goodput"], report["due_slots"], report["violations"]) == (1, 9, 0)
    client_names = {call.client_name for call in iterate_calls(directory / "history")}
    assert {"reader-0", "reader-1", "participant-2.2"} < client_names
    assert "already exists" in run_failing(*command, "--attach")


def test_round_that_a_conviction_empties(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(LONE_CHEATER_SCENARIO)
    report = run_json("loadtest", path, "--directory", tmp_path / "run")
    assert (report["final_rounds"], report["convicted_participants"]) == (1, [0])
