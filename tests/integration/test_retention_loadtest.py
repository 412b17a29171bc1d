"""The load test checks a run whose older rounds retention has replaced by their sums."""

import asyncio
import itertools
import time

from roundledger.harness.loadtest import runner
from tests.support.commands import TIMEOUT_SECONDS, run_json

SCENARIO = """
participants = [
    { name = "hosts", role = "both", count = 8, compute_seconds = 0.05 },
    { name = "cheater", compute_seconds = 0.05, behaviors = [
        { kind = "equivocate", first_round = 3 },
    ] },
]
faults = [{ kind = "pause", targets = ["aggregator-0"], duration_seconds = 0 }]

[run]
training = { program = "synthetic", program_settings = { parameter_count = 64 } }
rounds = { round_seconds = 120, seal_when_complete = true, window_seconds = 0.2, last_round = 8 }
cluster = { replica_count = 1, beacon_length = 4096 }
nodes.aggregator.retention_rounds = 2
"""


def test_history_with_pruned_rounds_is_checked(tmp_path, monkeypatch):
    export_run, deadline = runner.export_run, time.monotonic() + TIMEOUT_SECONDS

    async def export_after_pruning(session, run, path):
        for attempt_index in itertools.count():
            await export_run(session, run, trial := tmp_path / f"trial-{attempt_index}")
            if any(trial.glob("updates/*.pruned")):
                break
            assert time.monotonic() < deadline
            await asyncio.sleep(1)
        await export_run(session, run, path)

    monkeypatch.setattr(runner, "export_run", export_after_pruning)
    (path := tmp_path / "scenario.toml").write_text(SCENARIO)
    report = run_json("loadtest", path, "--directory", tmp_path / "run")
    assert (report["final_rounds"], report["violation_messages"]) == (8, [])
