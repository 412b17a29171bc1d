"""The codecs and the learning rate that a run file selects by omission."""

import pytest

from roundledger.owner.setup.creation import format_run_file
from roundledger.owner.setup.settings import CodecSettings, RunSettings, TrainingSettings
from roundledger.protocol.recipe import (
    LARGE_MODEL_CODEC,
    LARGE_MODEL_UPDATE_CODEC,
    CodecName,
    CodecSpec,
    OptimizerSpec,
)
from roundledger.storage.settings_files import read_settings

INT8, TOP_K, BALANCED = CodecSpec(), LARGE_MODEL_CODEC, LARGE_MODEL_UPDATE_CODEC


@pytest.mark.parametrize(
    ("parameter_count", "overrides", "expected"),
    [
        (20_000_000, {}, (INT8, INT8, OptimizerSpec(7))),
        (20_000_001, {}, (BALANCED, TOP_K, OptimizerSpec(7))),
        (10**9, {"delta_codec": CodecSettings()}, (BALANCED, INT8, OptimizerSpec(7))),
        (10**9, {"rate_shift": 0}, (BALANCED, TOP_K, OptimizerSpec(0))),
        (10**9, {"error_feedback": True}, (BALANCED, TOP_K, OptimizerSpec(7, True))),
    ],
)
def test_defaults_follow_the_parameter_count(tmp_path, parameter_count, overrides, expected):
    program_settings = {"parameter_count": parameter_count}
    training = TrainingSettings("synthetic", program_settings=program_settings, **overrides)
    path = tmp_path / "run.toml"
    path.write_text(format_run_file(RunSettings(training=training)))
    recipe = read_settings(path, RunSettings).training.build_recipe()
    assert (recipe.update_codec, recipe.delta_codec, recipe.optimizer) == expected


@pytest.mark.parametrize(
    ("name", "norm_cap", "expected"),
    [("balanced", None, 32), ("sampled", None, 32), ("top_k", None, 256), ("balanced", 100, 100)],
)
def test_the_default_norm_cap_follows_the_update_codec(name, norm_cap, expected):
    codec = CodecSettings(CodecName(name), entries_per_chunk=57, value_bits=1)
    training = TrainingSettings("synthetic", norm_cap=norm_cap, update_codec=codec)
    assert training.build_recipe().norm_cap == expected


@pytest.mark.parametrize(
    ("error_feedback", "expected"), [(False, OptimizerSpec(5)), (True, OptimizerSpec(7, True))]
)
def test_the_decoder_has_a_higher_rate_with_sparse_deltas(error_feedback, expected):
    codec = CodecSettings(CodecName.TOP_K, entries_per_chunk=57, value_bits=1)
    training = TrainingSettings(delta_codec=codec, error_feedback=error_feedback)
    assert training.build_recipe().optimizer == expected
