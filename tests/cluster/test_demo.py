"""`roundledger demo` on real processes."""

import json
import shutil
import signal

import psutil
import pytest

from roundledger.training.dataset import load_default_text
from roundledger.verify.exporting.export import LOCK_NAME
from tests.cluster.support import IS_FULL_SIZE
from tests.support.commands import (
    run_command,
    run_failing,
    run_json,
    start_command,
)

HOST_COUNT, ROUND_COUNT = (600, 12) if IS_FULL_SIZE else (6, 5)


def test_demo_convicts_exactly_the_cheaters_and_its_export_replays(tmp_path):
    text_path, directory = tmp_path / "text.txt", tmp_path / "run"
    text_path.write_bytes(load_default_text().upper())
    sizes = ("--hosts", HOST_COUNT, "--rounds", ROUND_COUNT, "--cheaters", 2)
    result = run_command("demo", *sizes, "--text", text_path, "--directory", directory, "--json")
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads(result.stdout.splitlines()[-1])
    assert report["convicted_hosts"] == report["cheating_hosts"]
    assert len(report["cheating_hosts"]) == 2
    assert (report["final_rounds"], report["fakes_finalized"]) == (ROUND_COUNT, 0)
    assert report["fakes_signed"] >= 2
    assert report["reexecuted_count"] == report["contribution_count"] > 0
    assert report["epoch"] >= 1
    assert report["final_loss"] < report["initial_loss"]
    for phrase in (
        "committed",
        " final",
        "loss",
        "step1/layer1.mlp.up",
        "rollback",
        "re-derived",
        "reproduced",
    ):
        assert phrase in result.stdout
    assert "dashboard   http://127.0.0.1:" in result.stdout

    text_path.unlink()
    export_directory = directory / "export"
    for options in ((), ("--reexecute",)):
        replay = run_json("replay", export_directory, *options)
        assert replay["final_rounds"] == ROUND_COUNT
        assert replay["final_checkpoint_digest"] == report["final_checkpoint_digest"]

    shutil.rmtree(export_directory / LOCK_NAME)
    for path in [path for path in export_directory.rglob("*") if path.is_file()]:
        original = path.read_bytes()
        changed = bytearray(original)
        changed[len(changed) // 2] ^= 1
        path.write_bytes(changed)
        assert path.name in run_failing("replay", export_directory)
        path.unlink()
        assert path.name in run_failing("replay", export_directory)
        path.write_bytes(original)


def test_ctrl_c_leaves_no_process(tmp_path):
    log_path = tmp_path / "demo.log"
    arguments = ("demo", "--hosts", 2, "--rounds", 1000, "--directory", tmp_path / "run")
    with start_command(log_path, *arguments) as demo:
        assert any(b"committed" in line for line in demo.stdout), log_path.read_text()
        children = psutil.Process(demo.pid).children(recursive=True)
        assert len(children) == 8
        demo.send_signal(signal.SIGINT)
        demo.stdout.read()
        assert not any(child.is_running() for child in children)
    assert "Traceback" not in log_path.read_text()


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (("--hosts", 0), "--hosts=0"),
        (("--hosts", 3, "--cheaters", 3), "--cheaters=3 is not in 0..2"),
        (("--rounds", 0), "--rounds=0"),
        (("--text", "missing.txt"), "cannot read missing.txt"),
    ],
)
def test_bad_arguments_name_the_cause(arguments, cause):
    assert cause in run_failing("demo", *arguments)
