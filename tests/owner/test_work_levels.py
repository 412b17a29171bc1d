"""`init`, `amend training` and a successor's draft set the upper work level."""

import msgspec
import pytest

from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.settings import RunSettings
from roundledger.owner.succession.successor_draft import apply_signed_terms
from roundledger.protocol.amendments import TrainingChange
from roundledger.protocol.orders import AmendTraining
from roundledger.storage.settings_files import read_settings
from tests.owner.test_work_sizing import build_report, spread_step_times
from tests.support.commands import (
    edit_run_file,
    list_orders,
    run_command,
    run_failing,
    start_cluster,
    start_command,
    wait_for_status,
)

RUN_FILE = """
[training]
program = "synthetic"
upper_step_factor = 4
program_settings = { parameter_count = 64, local_steps = 2 }
update_codec = { name = "balanced", entries_per_chunk = 57, value_bits = 1 }
[rounds]
round_seconds = 0.5
[cluster]
replica_count = 1
beacon_length = 4096
"""


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('"balanced"', '"top_k"', "needs balanced or sampled updates"),
        ("local_steps = 2", "local_steps = 2000", "local_steps=8000 must be an integer in"),
        ("factor = 4", "factor = 17", "upper_step_factor"),
    ],
)
def test_init_refuses_an_upper_level_that_the_recipe_does_not_allow(tmp_path, old, new, message):
    (tmp_path / "run.toml").write_text(RUN_FILE.replace(old, new))
    assert message in run_failing("init", tmp_path)


def test_init_chooses_two_levels_for_a_large_model_and_unequal_machines(tmp_path):
    for index, step_seconds in enumerate(spread_step_times(30)):
        report = build_report(step_seconds, weights_bytes=10**9)
        (tmp_path / f"{index}.json").write_bytes(msgspec.json.encode(report))
    result = run_command("init", tmp_path / "run", "--machine-report", tmp_path, "--draft")
    assert "with upper_step_factor = 4" in result.stderr
    assert read_settings(tmp_path / "run/run.toml", RunSettings).training.upper_step_factor == 4


def test_amendment_changes_the_signed_factor_and_a_successor_inherits_it(tmp_path):
    (path := tmp_path / "run").mkdir()
    (path / "run.toml").write_text(RUN_FILE)
    run_command("init", path)
    manifest = RunDirectory(path).read_run().manifest
    assert manifest.extensions.upper_step_factor == 4
    with start_cluster(path):
        join = "join", run_command("invite", path).stdout, "--state-directory", tmp_path / "host"
        with start_command(tmp_path / "host.log", *join):
            edit_run_file(path, upper_step_factor=2)
            assert "upper_step_factor from 4 to 2" in run_command("amend", "training", path).stderr
            wait_for_status(path, lambda status: status["final_round"])
            orders = list_orders(path)
    change = TrainingChange(local_steps=2, upper_step_factor=2)
    assert [item.body.action for item in orders] == [AmendTraining(change)]
    drafts = (apply_signed_terms(RunSettings(), manifest, items) for items in ((), orders))
    assert [item.training.upper_step_factor for item in drafts] == [4, 2]
