"""Commands work at the bounds that pyproject.toml states. These tests need a package index."""

import os
import sys
import tomllib

import pytest
from packaging.requirements import Requirement

from roundledger.training.dataset import load_default_text
from tests.integration.llama.conftest import model_path  # noqa: F401
from tests.integration.test_package import run_program

READ_ONLY_WEIGHTS_SOURCE = """
import numpy
from roundledger.training.llama.runtime import convert_to_tensor
convert_to_tensor(numpy.frombuffer(bytes(8), numpy.int32))
"""


@pytest.mark.parametrize("is_lowest", [True, False], ids=["lowest", "newest"])
def test_a_model_is_imported(tmp_path, pytestconfig, model_path, is_lowest):  # noqa: F811
    project = tomllib.loads((pytestconfig.rootpath / "pyproject.toml").read_text())["project"]
    declared = map(Requirement, project["dependencies"] + project["optional-dependencies"]["llama"])
    names = ("msgspec", "numpy", "tokenizers") if is_lowest else ("tokenizers",)
    operator = ">=" if is_lowest else "<="
    requirements = [
        f"{item.name}=={bound.version}"
        for item in declared
        for bound in item.specifier
        if item.name in names and bound.operator == operator
    ]
    # An open bound would allow untested releases, and make the result depend on the index's date.
    assert len(requirements) == len(names), f"each of {names} needs a bound with {operator}"
    install = (
        sys.executable,
        "-m",
        "pip",
        "install",
        "--no-deps",
        "--only-binary=:all:",
        "--target",
        tmp_path / "overlay",
    )
    run_program(*install, *requirements)
    overlay = {"PYTHONPATH": str(tmp_path / "overlay"), "NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    (tmp_path / "text").write_bytes(load_default_text()[:50_000])
    init = ("init", tmp_path / "run", "--model", model_path, "--data", tmp_path / "text")
    for arguments in (("-m", "roundledger", *init), ("-c", READ_ONLY_WEIGHTS_SOURCE)):
        run_program(sys.executable, *arguments, env=os.environ | overlay)
