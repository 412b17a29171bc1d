"""A process restarts at most once to get a pinned hash seed."""

import os
import subprocess
import sys

SCRIPT = """
import os
from roundledger.client.execution.hash_seeds import has_pinned_hash_seed, restart_with_hash_seed

os.environ["START_COUNT"] = str(int(os.getenv("START_COUNT", "0")) + 1)
assert int(os.environ["START_COUNT"]) <= 2, "the process keeps restarting"
{statement}
if not has_pinned_hash_seed():
    restart_with_hash_seed(0, may_restart=True)
print(hash("text"))
"""


def run_script(*options, statement="", hash_seed="1000"):
    arguments = [sys.executable, *options, "-c", SCRIPT.format(statement=statement)]
    environment = os.environ | {"PYTHONHASHSEED": hash_seed}
    result = subprocess.run(arguments, env=environment, capture_output=True, text=True)
    return result.stderr if result.returncode else int(result.stdout)


def test_script_that_overwrites_the_variable_runs_with_the_pinned_seed():
    """Training scripts commonly assign their own seed to it, which has no effect on them."""
    assert run_script(statement="os.environ['PYTHONHASHSEED'] = '42'") == run_script(hash_seed="1")


def test_interpreter_that_ignores_the_variable_is_refused():
    assert "start Python with PYTHONHASHSEED=1" in run_script("-R")
