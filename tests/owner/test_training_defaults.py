"""The codecs and the learning rate that a run file selects by omission."""

import pytest

from roundledger.owner.creation import format_run_file
from roundledger.owner.settings import CodecSettings, RunSettings, TrainingSettings
from roundledger.protocol.recipe import (
    LARGE_MODEL_CODEC,
    LARGE_MODEL_OPTIMIZER,
    CodecSpec,
    OptimizerSpec,
)
from roundledger.storage.settings_files import read_settings

INT8, TOP_K = CodecSpec(), LARGE_MODEL_CODEC


@pytest.mark.parametrize(
    ("parameter_count", "overrides", "expected"),
    [
        (20_000_000, {}, (INT8, INT8, OptimizerSpec(7))),
        (20_000_001, {}, (TOP_K, TOP_K, LARGE_MODEL_OPTIMIZER)),
        (10**9, {"delta_codec": CodecSettings()}, (TOP_K, INT8, OptimizerSpec(7))),
        (10**9, {"rate_shift": 0}, (TOP_K, TOP_K, OptimizerSpec(0))),
        (10**9, {"error_feedback": True}, (TOP_K, TOP_K, OptimizerSpec(7, True))),
    ],
)
def test_defaults_follow_the_parameter_count(tmp_path, parameter_count, overrides, expected):
    program_settings = {"parameter_count": parameter_count}
    training = TrainingSettings("synthetic", program_settings=program_settings, **overrides)
    path = tmp_path / "run.toml"
    path.write_text(format_run_file(RunSettings(training=training)))
    recipe = read_settings(path, RunSettings).training.build_recipe()
    assert (recipe.update_codec, recipe.delta_codec, recipe.optimizer) == expected
