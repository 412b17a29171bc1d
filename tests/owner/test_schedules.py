"""A run trains at the rate that its owner chose."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.client.calls.reader import Reader
from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.parent import ParentRun
from roundledger.owner.setup.settings import RunSettings, ScheduleSettings, TrainingSettings
from roundledger.owner.succession.successor_draft import apply_signed_terms
from roundledger.protocol.errors import ConfigurationError
from tests.owner.test_hand_over import edit_run_file
from tests.support.commands import (
    create_small_run,
    list_orders,
    run_command,
    run_failing,
    run_json,
    start_cluster,
)
from tests.support.runs import TEST_TEXT


def create_scheduled_run(path, schedule):
    settings = RunSettings(training=TrainingSettings("synthetic", schedule=schedule))
    return create_run(path, settings, text=TEST_TEXT)


def test_continuation_differs_from_its_parent_only_in_the_seed(tmp_path):
    schedule = ScheduleSettings(0.05, warmup_rounds=2, decay_start=5, decay_end=9, final_rate=0.01)
    parent = ParentRun(create_scheduled_run(tmp_path, schedule).run.manifest)
    recipe = parent.build_training_settings().build_recipe(TEST_TEXT)
    assert recipe == replace(parent.recipe, seed=1)


def test_run_that_cannot_change_a_weight_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="learning rate 0"):
        create_scheduled_run(tmp_path, ScheduleSettings(peak_rate=0))
    create_scheduled_run(tmp_path, ScheduleSettings(peak_rate=0.000001, warmup_rounds=5))


def test_amendment_that_cannot_change_a_weight_is_refused(tmp_path):
    create_scheduled_run(tmp_path, ScheduleSettings())
    edit_run_file(tmp_path, peak_rate=0)
    command = "amend", "schedule", tmp_path, "--output", tmp_path / "order"
    assert "learning rate 0" in run_failing(*command)


@pytest.mark.parametrize("command", ["schedule", "audit-policy", "timing"])
@pytest.mark.parametrize("edit", [{"rate_shift": 9}, {"parameter_count": 65}, {"name": '"a"'}])
def test_amendment_refuses_an_edit_of_a_fixed_setting(tmp_path, command, edit):
    create_small_run(tmp_path)
    edit_run_file(tmp_path, **edit)
    error = run_failing("amend", command, tmp_path, "--output", tmp_path / "order")
    assert f"gives {min(edit)} the value" in error


def test_amendment_reports_what_it_applies_and_refuses_a_decayed_schedule(tmp_path, monkeypatch):
    create_small_run(tmp_path, replica_count=1)
    with start_cluster(tmp_path):
        assert "Nothing changes" in run_command("amend", "schedule", tmp_path).stderr
        edit_run_file(tmp_path, audit_rate=0.5)
        assert "to 0.5 needs `amend audit-policy`" in run_failing("amend", "schedule", tmp_path)
        edit_run_file(tmp_path, peak_rate=0.25)
        assert run_command("amend", "schedule", tmp_path).stderr.splitlines() == [
            "The order changes peak_rate from 1.0 to 0.25.",
            "Not applied: changing audit_rate from 1.0 to 0.5 needs `amend audit-policy`.",
        ]

        orders, status = list_orders(tmp_path), Mock(head_round=7, open_round=8)
        monkeypatch.setattr(Reader, "fetch_status", AsyncMock(return_value=status))
        edit_run_file(tmp_path, decay_start=2, decay_end=9)
        assert "rate 0 by its round 9" in run_failing("amend", "schedule", tmp_path)
        run_json("amend", "schedule", tmp_path, "--output", tmp_path / "order")
        assert "rate 0 by its round 9" in run_failing("submit", tmp_path, tmp_path / "order")
        assert list_orders(tmp_path) == orders
        edit_run_file(tmp_path, decay_end=10)
        run_json("amend", "schedule", tmp_path)

        # Three empty rounds are no steps, so the next one is the sixth.
        rounds = [Mock(contribution_count=count) for count in (2, 0, 0, 2, 0, 2, 2)]
        monkeypatch.setattr(Reader, "list_rounds", AsyncMock(return_value=rounds))
        edit_run_file(tmp_path, decay_end=6)
        assert "rate 0 by its round 6" in run_failing("amend", "schedule", tmp_path)
        edit_run_file(tmp_path, decay_end=7)
        run_json("amend", "schedule", tmp_path)


def test_amendment_of_the_local_steps_is_checked_applied_and_drafted(tmp_path):
    create_small_run(tmp_path, replica_count=1)
    with start_cluster(tmp_path):
        for local_steps, text in ((0, "at least 1"), (5000, "must be an integer in 1..4096")):
            edit_run_file(tmp_path, local_steps=local_steps)
            assert text in run_failing("amend", "training", tmp_path)
        edit_run_file(tmp_path, local_steps=9)
        assert "from 4 to 9 needs `amend training`" in run_failing("amend", "timing", tmp_path)
        notes = run_command("amend", "training", tmp_path).stderr.splitlines()
        assert notes == ["The order changes local_steps from 4 to 9."]
        assert "Nothing changes" in run_command("amend", "training", tmp_path).stderr
        orders = list_orders(tmp_path)
    manifest = RunDirectory(tmp_path).read_run().manifest
    drafted = apply_signed_terms(RunSettings(), manifest, orders)
    assert drafted.training.program_settings["local_steps"] == 9
