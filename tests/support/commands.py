"""Runs the `roundledger` command as a user would, and creates small runs for it."""

import asyncio
import io
import json
import re
import signal
import subprocess
import time
from contextlib import contextmanager, redirect_stderr, redirect_stdout
from functools import partial
from unittest.mock import patch

import pytest

from roundledger.cli.main import main
from roundledger.cli.orders import query_cluster
from roundledger.harness.processes import start_child
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.orders import fetch_orders
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from tests.support.runs import TEST_TEXT

TIMEOUT_SECONDS = 240


def create_small_run(path, last_round=None, **cluster_settings):
    """Create a synthetic run whose rounds are short, and return its `Owner`."""
    settings = RunSettings(
        training=TrainingSettings("synthetic", program_settings={"parameter_count": 64}),
        rounds=RoundSettings(
            round_seconds=0.5, window_seconds=0.2, audit_timeout_seconds=30, last_round=last_round
        ),
        cluster=ClusterSettings(beacon_length=4096, **cluster_settings),
    )
    return create_run(path, settings, text=TEST_TEXT)


def run_command(*arguments):
    """Call the entry point in this process, which saves a second of imports per command."""
    stdout, stderr, argv = io.StringIO(), io.StringIO(), ["roundledger", *map(str, arguments)]
    with (
        patch("sys.argv", argv),
        redirect_stdout(stdout),
        redirect_stderr(stderr),
        pytest.raises(SystemExit) as caught,
    ):
        main()
    return subprocess.CompletedProcess(
        argv, caught.value.code, stdout.getvalue(), stderr.getvalue()
    )


def run_json(*arguments):
    """Return the JSON report of a command that must succeed."""
    result = run_command(*arguments, "--json")
    assert result.returncode == 0, result.stderr + result.stdout
    return json.loads(result.stdout.splitlines()[-1])


def run_failing(*arguments):
    """Return the one-line error of a command that must fail."""
    result = run_command(*arguments)
    assert result.returncode == 1, result.stdout + result.stderr
    (line,) = result.stderr.splitlines()
    assert line.startswith("error: ")
    return line


@contextmanager
def start_command(log_path, *arguments):
    """Yield a background command whose standard output is a pipe, and stop it with SIGTERM."""
    child = start_child("roundledger", list(map(str, arguments)), log_path=log_path, use_pipes=True)
    with child.stdin, child.stdout:
        try:
            yield child
            # `ChildProcess.stop` would kill a command whose shutdown is merely slow.
            child.send_signal(signal.SIGTERM)
            asyncio.run(asyncio.wait_for(child.wait_for_exit(), TIMEOUT_SECONDS))
        finally:
            child.kill()


@contextmanager
def start_cluster(path):
    """Yield the JSON report of `roundledger up`."""
    log_path = path / "up.log"
    with start_command(log_path, "up", path, "--ephemeral-ports", "--json") as child:
        report = json.loads(child.stdout.readline())
        assert "error" not in report, report
        yield report
    assert (child.get_exit_status(), log_path.read_text()) == (0, "")


@contextmanager
def start_nodes(path):
    """Run `roundledger up` on the run's own ports."""
    with start_command(path / "up.log", "up", path, "--json") as child:
        assert "error" not in (report := json.loads(child.stdout.readline())), report
        yield


@contextmanager
def start_volunteer(path, name):
    invite = run_command("invite", path, "--role", "host").stdout
    arguments = "join", invite, "--state-directory", path.parent / name
    with start_command(path.parent / f"{name}.log", *arguments) as child:
        yield child


def list_reader_options(path):
    """Return the URL and the options with which `fetch` reaches the run."""
    directory = RunDirectory(path)
    key = directory.read_run().manifest.owner_key.hex()
    return directory.read_urls().urls["replica-0"], "--owner-key", key


def edit_run_file(directory, **values):
    text = (directory / "run.toml").read_text()
    for name, value in values.items():
        text = re.sub(rf"^#?{name} =.*$", f"{name} = {value}", text, count=1, flags=re.MULTILINE)
    (directory / "run.toml").write_text(text)


def list_orders(path):
    directory = RunDirectory(path)
    return query_cluster(directory, partial(fetch_orders, run=directory.read_run()))


def wait_for_status(path, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition(status := run_json("status", path)):
        assert time.monotonic() < deadline, status
        time.sleep(0.2)
    return status
