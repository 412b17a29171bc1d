"""A run trains at the rate that its owner chose."""

import pytest
from msgspec.structs import replace

from roundledger.owner.creation import create_run
from roundledger.owner.parent import ParentRun
from roundledger.owner.settings import RunSettings, ScheduleSettings, TrainingSettings
from roundledger.protocol.errors import ConfigurationError
from tests.owner.test_hand_over import edit_run_file
from tests.support.commands import run_failing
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
