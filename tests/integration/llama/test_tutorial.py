"""Runs the `sh` blocks of docs/tutorial.md as one script, with a small model and short rounds."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from tests.support.documentation import TUTORIAL
from tests.support.ports import find_free_ports
from tests.support.seaweedfs import list_port_options

TIMEOUT_SECONDS = 540


def build_script(model_path):
    """The reader's waits become loops, and the second terminal becomes a background job."""
    store_port, node_port = find_free_ports(), find_free_ports()
    substitutions = {
        r"^(python3 -m venv|pip install|mkdir ~|\. ~/).*\n": "",
        "HuggingFaceTB/SmolLM2-135M": str(model_path),
        r"_seconds = 60": "_seconds = 3",
        r"^weed server": " ".join(("weed server", *list_port_options(store_port))),
        r":8333": f":{store_port}",
        r":9333": f":{store_port + 2}.{store_port + 3}",
        r"\b7400\b": str(node_port),
        r"^roundledger status run$": r"until \g<0> | grep -c ' active$' | grep 7; do sleep 1; done",
        r"^(roundledger join .*)": r"\1 > volunteer.log & echo $! >> pids\n"
        "until grep 'waits for the owner' volunteer.log; do kill -0 $!; sleep 1; done",
        r"^KEY=.*": "until grep 'latest final round: [1-9]' volunteer.log; do sleep 1; done\n"
        "KEY=$(roundledger status run | awk '/^owner key/ { print $3 }')",
    }
    script = "".join(re.findall(r"^```sh\n(.*?)^```", TUTORIAL.read_text(), re.M | re.S))
    for pattern, replacement in substitutions.items():
        script, count = re.subn(pattern, replacement, script, flags=re.M)
        assert count, pattern
    return script


def test_tutorial_ends_with_a_verified_checkpoint(tmp_path, model_path, monkeypatch, capfd):
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    arguments = ["bash", "-e", "-c", build_script(model_path)]
    with subprocess.Popen(arguments, cwd=tmp_path, start_new_session=True) as process:
        try:
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    assert "is final in round" in capfd.readouterr().out
