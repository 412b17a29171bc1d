"""A cached kernel never outlives a change to another file, as after an upgrade."""

import subprocess
import sys

MODULE = "from roundledger.training.jit import jit\n{}\n@jit\ndef {}():\n    return {}\n"


def test_cache_follows_callees_and_constants(tmp_path):
    def run_kernel(constant, expression):
        (tmp_path / "limits.py").write_text(f"LIMIT = {constant}\n")
        callee = MODULE.format("from limits import LIMIT", "get_limit", expression)
        (tmp_path / "callee.py").write_text(callee)
        command = [sys.executable, "-B", "-c", "import caller; print(caller.call_kernel())"]
        return int(subprocess.check_output(command, cwd=tmp_path))

    caller = MODULE.format("from callee import get_limit", "call_kernel", "get_limit()")
    (tmp_path / "caller.py").write_text(caller)
    assert run_kernel(1, "LIMIT") == run_kernel(1, "LIMIT") == 1
    assert len(list(tmp_path.rglob("caller*.nbi"))) == 1
    assert run_kernel(2, "LIMIT") == 2
    assert run_kernel(2, "LIMIT + 1") == 3
