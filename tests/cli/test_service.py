"""The `service` commands reach the service, and its worker has the settings of `join`."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import time

import psutil
import pytest

from roundledger.client.local import service
from roundledger.client.local.saved_options import VolunteerOptions, save_options
from roundledger.client.local.service_schedule import Schedule, read_schedule, write_schedule
from tests.cli.test_volunteer_commands import create_invite, read_until
from tests.support.commands import (
    create_small_run,
    run_command,
    run_failing,
    start_cluster,
    start_command,
)


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.chdir(tmp_path)
    (tmp_path / "systemctl").write_text("#!/bin/sh\n")
    (tmp_path / "systemctl").chmod(0o700)


def save_start(directory):
    directory.mkdir(parents=True)
    save_options(directory, "join", VolunteerOptions(invites=("secret",)))
    return directory


@pytest.mark.parametrize("name", ["state/roundledger/first", "elsewhere"])
def test_commands_reach_the_service_after_a_start_with_another_invite(tmp_path, name):
    directory = save_start(tmp_path / name)
    assert run_command("service", "install", "--state-directory", directory).returncode == 0
    save_start(tmp_path / "state/roundledger/second")
    assert run_command("service", "pause").returncode == 0
    assert read_schedule(directory).pause_end_time
    assert run_command("service", "resume").returncode == 0
    assert not read_schedule(directory).pause_end_time
    assert str(directory) in run_failing("service", "install", "--hours", "22-7")
    assert run_command("service", "uninstall").returncode == 0
    assert not list(tmp_path.glob("config/systemd/user/*"))


def test_pause_fails_without_a_service(tmp_path):
    directory = save_start(tmp_path / "state/roundledger/first")
    for options in (), ("--state-directory", directory):
        assert "no service" in run_failing("service", "pause", *options)


def test_worker_ends_with_a_killed_service(tmp_path):
    create_small_run(path := tmp_path / "run", replica_count=1)
    with start_cluster(path):
        with start_command(tmp_path / "join.log", "join", create_invite(path)) as child:
            read_until(child, "Enrolled")
        arguments = [sys.executable, "-m", "roundledger", "service", "run"]
        with subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as child:
            try:
                read_until(child, "Enrolled")
                (worker,) = psutil.Process(child.pid).children()
            finally:
                child.kill()
            try:
                child.communicate(timeout=30)  # The worker shares the service's stderr.
            except subprocess.TimeoutExpired:
                worker.kill()
                raise


def test_worker_selects_the_gpus_of_the_saved_start(tmp_path, monkeypatch):
    expected = {"CUDA_VISIBLE_DEVICES": "1", "CUDA_DEVICE_ORDER": "PCI_BUS_ID"}
    for name, value in expected.items():
        monkeypatch.setenv(name, value)
    directory = save_start(tmp_path / "volunteer")
    unit = service.install_service(directory).read_text()
    for name, value in expected.items():
        assert f'Environment="{name}={value}"' in unit
        monkeypatch.delenv(name)
    code = "import json, os; print(json.dumps({'outcome': 'run_complete', **os.environ}))"
    monkeypatch.setattr(service, "_build_arguments", lambda *_, **__: [sys.executable, "-c", code])
    asyncio.run(service.run_service(directory, "join", (lines := []).append))
    assert json.loads(lines[0]).items() >= expected.items()


def test_hours_follow_a_change_of_the_time_zone(tmp_path, monkeypatch):
    hour = time.gmtime().tm_hour
    write_schedule(tmp_path, Schedule((((hour - 2) % 24 * 60, (hour + 3) % 24 * 60),)))
    results = []
    with monkeypatch.context() as patch:
        for zone in "UTC0", "UTC12":
            patch.setenv("TZ", zone)
            results.append(asyncio.run(service._is_active(tmp_path)))
    time.tzset()
    assert results == [True, False]


@pytest.mark.parametrize("name", ["o'brien", 'a"b\\', "a$b=c%d", "a\tb\udce9"])
def test_unit_is_valid_for_any_path_of_the_interpreter(tmp_path, monkeypatch, name):
    directory = save_start(tmp_path / name)
    (directory / "python").symlink_to(sys.executable)
    monkeypatch.setattr(sys, "executable", str(directory / "python"))
    path = service.install_service(directory)
    assert '\nExecStart="/usr/bin/env" "nice" ' in path.read_text()
    if shutil.which("systemd-analyze"):
        subprocess.run(["systemd-analyze", "verify", "--man=no", path], check=True)
