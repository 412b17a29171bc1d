"""No process imports a module from the working directory."""

import subprocess
import sys

from tests.support.commands import create_small_run, start_cluster

MODULE_SOURCE = "open('executed', 'w')\nraise SystemExit(3)\n"


def test_up_and_its_nodes_ignore_modules_of_the_working_directory(tmp_path, monkeypatch):
    create_small_run(tmp_path / "run", replica_count=1)
    (tmp_path / "tokenize.py").write_text(MODULE_SOURCE)
    monkeypatch.chdir(tmp_path)
    with start_cluster(tmp_path / "run"):
        assert not (tmp_path / "executed").exists()


def test_module_entry_point_ignores_modules_of_the_working_directory(tmp_path):
    (tmp_path / "typer.py").write_text(MODULE_SOURCE)
    command = [sys.executable, "-m", "roundledger", "status", "--help"]
    subprocess.run(command, cwd=tmp_path, capture_output=True, check=True)
