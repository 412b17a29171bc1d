"""A signed run's manifest, and not today's defaults, completes its run file."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.creation import create_run, format_run_file
from roundledger.owner.setup.fixed_settings import check_fixed_settings
from roundledger.owner.setup.settings import (
    CodecSettings,
    ModelSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.owner.succession.handover import build_successor_settings
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import CodecName
from roundledger.storage.settings_files import read_settings
from roundledger.training.program import Setting
from roundledger.training.registry import find_program_class
from tests.support.runs import TEST_TEXT


def test_llama_successor_keeps_settings_whose_defaults_have_changed(tmp_path):
    top_k = CodecSettings(CodecName.TOP_K, entries_per_chunk=57, value_bits=1)
    training = TrainingSettings(program="llama")
    signed = replace(training, update_codec=top_k, delta_codec=top_k, rate_shift=5, norm_cap=99)
    recipe = signed.build_recipe(2 * TEST_TEXT)
    directory = RunDirectory(tmp_path)
    settings = RunSettings(training=training, model=ModelSettings("model", ("data.txt",)))
    directory.run_file_path.write_text(format_run_file(settings))
    manifest = SimpleNamespace(format_version=2, recipe=recipe)
    owner = SimpleNamespace(directory=directory, run=SimpleNamespace(manifest=manifest))
    successor = build_successor_settings(owner).training.build_recipe(2 * TEST_TEXT)
    assert successor == replace(recipe, seed=recipe.seed + 1)


def test_optional_setting_at_its_default_is_no_edit(tmp_path, monkeypatch):
    optional = Setting(3, 0, 9, "An optional setting", is_optional=True)
    monkeypatch.setitem(find_program_class("synthetic").SETTINGS, "extra", optional)
    settings = RunSettings(training=TrainingSettings(program="synthetic"))
    path = create_run(tmp_path / "run", settings, text=TEST_TEXT).directory.run_file_path
    check_fixed_settings(path, read_settings(path, RunSettings))
    path.write_text(path.read_text().replace("extra = 3", "extra = 4"))
    with pytest.raises(ConfigurationError, match="gives extra the value 4"):
        check_fixed_settings(path, read_settings(path, RunSettings))


@pytest.mark.parametrize(
    "edit",
    [
        {"seed": 1},
        {"error_feedback": True},
        {"rate_shift": 3},
        {"norm_cap": 9},
        {"weight_decay": 0},
    ],
)
def test_edit_of_a_training_setting_is_refused(tmp_path, edit):
    settings = RunSettings(training=TrainingSettings(program="synthetic"))
    path = create_run(tmp_path, settings, text=TEST_TEXT).directory.run_file_path
    with pytest.raises(ConfigurationError, match=f"gives {min(edit)} the value"):
        check_fixed_settings(path, replace(settings, training=replace(settings.training, **edit)))
