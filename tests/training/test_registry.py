"""Recipes, self-tests and third-party programs."""

import subprocess
import sys
import tomllib

import numpy as np
import pytest
from msgspec.structs import replace

from roundledger.protocol.encoding import decode_canonical, encode
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.recipe import RecipeV2
from roundledger.training.dataset import WholeDataset
from roundledger.training.decoder.compiler import CompiledRoutine
from roundledger.training.program import split_tensors
from roundledger.training.registry import build_recipe, load_program, run_self_test
from roundledger.training.sequential import SequentialRun


@pytest.fixture
def installed_example(request, tmp_path, monkeypatch):
    """Expose the example with the metadata that an installer writes from its pyproject.toml."""
    source_directory = request.config.rootpath / "examples" / "bigram_program"
    project = tomllib.loads((source_directory / "pyproject.toml").read_text())["project"]
    [(group, entries)] = project["entry-points"].items()
    lines = [f"[{group}]", *(f"{name} = {value}" for name, value in entries.items())]
    metadata_directory = tmp_path / "roundledger_bigram-0.1.0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "entry_points.txt").write_text("\n".join(lines))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.syspath_prepend(source_directory)


def test_third_party_program_passes_its_self_test_and_learns(installed_example):
    run_self_test("bigram")
    dataset = WholeDataset(b"abc" * 200)
    run = SequentialRun(build_recipe("bigram", text=dataset.text, stripe_count=2), dataset)
    for _ in range(30):
        run.advance_round(range(2))

    logits = split_tensors(run.program.tensor_shapes, run.weights.concatenate_stripes())["logits"]
    assert bytes(logits[list(b"abc")].argmax(axis=1).tolist()) == b"bca"


@pytest.mark.parametrize("name", ["decoder", "synthetic"])
def test_built_in_program_has_a_known_answer_and_a_canonical_recipe(name):
    run_self_test(name)
    recipe = build_recipe(name)
    assert decode_canonical(encode(recipe), RecipeV2) == recipe


def test_self_test_detects_one_wrong_bit(monkeypatch):
    compute_results = CompiledRoutine.compute_results

    def compute_wrong_result(*arguments):
        result = compute_results(*arguments)
        result[0, 0] ^= np.int32(1)
        return result

    monkeypatch.setattr(CompiledRoutine, "compute_results", compute_wrong_result)
    with pytest.raises(VerificationError, match="self-test of program 'decoder'"):
        run_self_test("decoder")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"program_name": "absent"}, "'absent' is not installed; available: .*decoder"),
        ({"settings": {"steps": 3}}, "no setting 'steps'; its settings are: local_steps"),
        ({"settings": {"local_steps": 0}}, r"local_steps=0 must be an integer in 1\.\.256"),
        ({"settings": {"local_steps": "4"}}, "local_steps='4' must be an integer"),
        ({"seed": -1}, "seed=-1"),
        ({"norm_cap": 0}, "norm_cap=0"),
        ({"stripe_count": 26}, "stripe_count=26"),
    ],
)
def test_invalid_option_is_named(options, message):
    with pytest.raises(ConfigurationError, match=message):
        build_recipe(**options)


def test_recipe_that_does_not_fit_the_installed_program_is_rejected():
    recipe = build_recipe()
    for changes, message in [
        ({"program": replace(recipe.program, version=99)}, "needs version 99"),
        ({"program": replace(recipe.program, settings={})}, "local_steps=None"),
        ({"stripe_bounds": (0, 4096)}, "has 100352 parameters"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            load_program(replace(recipe, **changes))


def test_reading_the_graph_does_not_import_numba():
    code = (
        "import sys; from roundledger.training.registry import build_recipe, load_program;"
        "print(load_program(build_recipe()).step_count, 'numba' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "5 False\n"
