"""Replays in worker processes. Each runs in a new interpreter, whose threads the test controls."""

import os
import re
import subprocess
import sys
from functools import partial

import pytest

from roundledger.network.runtime import SINGLE_THREAD_ENVIRONMENT
from roundledger.verify.replaying.replay import replay_export
from tests.verify.conftest import LATE_CHEATER
from tests.verify.test_replay import forge_command, forge_export
from tests.verify.test_snapshots import forge_snapshot, remove_participants

SCRIPT = """
import os, pathlib, psutil, signal, sys, threading
from roundledger.protocol.errors import RoundledgerError
from roundledger.verify.replaying import jobs
from roundledger.verify.replaying import replay
replay.choose_process_count = lambda *_: 3
{setup}
try:
    print(replay.replay_export(pathlib.Path(sys.argv[1]), reexecute={reexecute}, thread_count=3))
except RoundledgerError as error:
    print(error)
assert not psutil.Process().children()
"""
START_THREAD = "threading.Thread(target=threading.Event().wait, daemon=True).start(); del os.fork"
KILL_WORKERS = "jobs.SumJob.run = lambda *_: signal.raise_signal(signal.SIGKILL)"


def run_replay(root, setup="", reexecute=False):
    """Return the report or the error. A worker that outlived the replay would block this call."""
    command = [sys.executable, "-c", SCRIPT.format(setup=setup, reexecute=reexecute), root]
    return subprocess.check_output(command, text=True, env=os.environ | SINGLE_THREAD_ENVIRONMENT)


@pytest.mark.parametrize("setup", ["", START_THREAD], ids=["one thread", "two threads"])
def test_workers_reproduce_the_run(split_export, setup):
    assert run_replay(split_export, setup) == f"{replay_export(split_export)}\n"


def test_workers_ignore_the_default_socket_timeout(split_export):
    setup = f"import socket; socket.setdefaulttimeout(0); {START_THREAD}"
    assert run_replay(split_export, setup) == f"{replay_export(split_export)}\n"


def test_workers_report_a_fake(split_export):
    assert f"host {LATE_CHEATER}: executor 2" in run_replay(split_export, reexecute=True)


def test_workers_report_a_false_signature(finished_run, export_copy):
    edit_command = partial(forge_command, "header signature")
    forge_export(finished_run.cluster.keyed_run, export_copy, edit_command)
    assert re.match(r"ledger entry \d+: header signature", run_replay(export_copy))


def test_workers_report_a_false_snapshot(split_export):
    path = forge_snapshot(split_export, remove_participants)
    assert run_replay(split_export).startswith(f"{path}: ledger entries")


def test_replay_fails_when_its_workers_are_killed(split_export):
    assert run_replay(split_export, KILL_WORKERS) == "a worker process of the replay exited\n"
