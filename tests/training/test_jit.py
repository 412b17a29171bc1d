"""A cached kernel never outlives a change to another file, as after an upgrade."""

import subprocess
import sys
from types import FunctionType
from unittest.mock import Mock

import pytest

from roundledger.training.jit import jit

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


def add_constant(value):
    return value + 0x1234567


def call_new_kernel():
    """Return the result, and whether it came from the disk cache."""
    kernel = jit(FunctionType(add_constant.__code__, globals()))
    return kernel(1), bool(kernel._dispatcher.stats.cache_hits)


@pytest.mark.parametrize(
    ("pattern", "damage"),
    [
        ("*.nbi", lambda data: b""),
        ("*.nbc", lambda data: b""),
        ("*.nbc", lambda data: data.replace(b"\x67\x45\x23\x01", b"\x66\x45\x23\x01")),
    ],
    ids=["empty index", "empty data", "flipped bit in the machine code"],
)
def test_damaged_cache_file_is_replaced(tmp_path, monkeypatch, pattern, damage):
    monkeypatch.setattr("numba.config.CACHE_DIR", str(tmp_path))
    call_new_kernel()
    [path] = tmp_path.rglob(pattern)
    path.write_bytes(damage(path.read_bytes()))
    assert call_new_kernel()[0] == 0x1234568
    assert call_new_kernel() == (0x1234568, True)


@pytest.mark.parametrize("function_name", ["os.makedirs", "os.replace"], ids=["read-only", "full"])
def test_kernel_runs_without_a_writable_cache(tmp_path, monkeypatch, function_name):
    monkeypatch.setattr("numba.config.CACHE_DIR", str(tmp_path))
    monkeypatch.setattr(function_name, Mock(side_effect=OSError))
    assert call_new_kernel() == call_new_kernel() == (0x1234568, False)
