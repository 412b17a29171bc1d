"""`doctor`, `join` with several invites or none, and `service`, against a real cluster."""

import json
import shlex

import pytest

from roundledger.client.execution import memory_budget
from roundledger.client.local import examination
from roundledger.client.local.machine_report import DeviceSpeed, read_machine_report
from roundledger.client.local.saved_options import VolunteerOptions, load_options, save_options
from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.disk import lock_directory
from tests.support.commands import (
    create_small_run,
    list_reader_options,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    start_command,
)


@pytest.fixture(scope="module")
def run_path(tmp_path_factory):
    create_small_run(path := tmp_path_factory.mktemp("volunteers") / "run", replica_count=1)
    with start_cluster(path):
        yield path


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    monkeypatch.chdir(tmp_path)


def create_invite(run_path):
    return run_command("invite", run_path).stdout.strip()


def read_until(child, *texts):
    remaining = set(texts)
    while remaining:
        line = child.stdout.readline().decode()
        assert line, remaining
        remaining = {text for text in remaining if not all(x in line for x in text.split("*"))}


def test_doctor_measures_a_machine_without_an_invite(run_path, tmp_path):
    result = run_command("doctor", *list_reader_options(run_path), "--cpu-cores", 0.5, "--json")
    assert result.returncode == 0, result.stderr
    (tmp_path / "report.json").write_text("\ufeff" + result.stdout.replace("\n", "\r\n"))
    report = read_machine_report(tmp_path / "report.json")
    assert (report.can_contribute, report.round_seconds, report.weights_bytes) == (True, 0.5, 256)
    assert [item.device for item in report.devices] == ["cpu"]
    assert not (tmp_path / "state").exists()


def test_doctor_names_what_a_machine_lacks(run_path, tmp_path, monkeypatch):
    arguments = "doctor", *list_reader_options(run_path)
    monkeypatch.setattr(examination, "measure_speed", lambda _: DeviceSpeed("cpu", 1e-9, 0.3))
    assert "This machine can contribute" in run_command(*arguments).stdout
    result = run_command(*arguments, "--cpu-cores", 0.5)
    assert (result.returncode, "a contribution takes 0.6 s" in result.stdout) == (1, True)
    monkeypatch.setattr(memory_budget, "read_memory_limit_bytes", lambda: 2**20)
    (path := tmp_path / "report.json").write_text(run_command(*arguments, "--json").stdout)
    with pytest.raises(ConfigurationError, match=r"no measured device: .* of main memory"):
        read_machine_report(path)


@pytest.mark.parametrize("options", [(), ("--state-directory", "keys")], ids=["default", "shared"])
def test_two_invites_share_the_weights_and_continue_without_arguments(run_path, tmp_path, options):
    assert "roundledger join INVITE" in run_failing("join", *options)
    invites = create_invite(run_path), create_invite(run_path)
    assert "twice" in run_failing("join", invites[0], invites[0].upper(), *options)
    indexes = []
    for arguments in ((*invites, "--upload-mbit", 50), ("--cpu-cores", 2)):
        with start_command(tmp_path / "join.log", "join", *arguments, *options, "--json") as child:
            read_until(child, "invite 1: *update accepted", "invite 2: *update accepted")
            child.send_signal(15)
            reports = list(map(json.loads, child.stdout.read().splitlines()[-2:]))
        indexes.append([report["participant_index"] for report in reports])
    assert indexes[0] == indexes[1] == list(dict.fromkeys(indexes[0]))
    directory, saved = load_options(tmp_path / "keys" if options else None, "join")
    assert (saved.upload_mbit, saved.cpu_cores) == (50, 2)
    assert len(list(tmp_path.rglob("*.key"))) == 2
    assert {path.parent for path in tmp_path.rglob("weights-*")} <= {directory}


def test_service_pauses_resumes_and_ends_with_the_run(tmp_path):
    create_small_run(path := tmp_path / "run", replica_count=1)
    with start_cluster(path):
        with start_command(tmp_path / "join.log", "join", create_invite(path)) as child:
            read_until(child, "Enrolled")
        with start_command(tmp_path / "service.log", "service", "run") as child:
            read_until(child, "update accepted")
            assert run_command("service", "pause").returncode == 0
            read_until(child, "Paused")
            with lock_directory(load_options(None, "join")[0]):
                assert run_json("status", path)["host_count"] == 1
            assert run_command("service", "resume").returncode == 0
            read_until(child, "update accepted")
            assert run_command("end", path).returncode == 0
            assert b'"run_complete"' in child.stdout.read()
        assert child.get_exit_status() == 0


def test_install_writes_a_unit_and_calls_systemctl(tmp_path, monkeypatch):
    (directory := tmp_path / 'my "100%" $HOME').mkdir()
    options = "--state-directory", directory
    assert "roundledger join INVITE" in run_failing("service", "install", *options)
    save_options(directory, "audit", VolunteerOptions(invites=("secret",)))
    monkeypatch.setenv("PATH", str(tmp_path))
    assert "Without systemd" in run_failing("service", "install", *options)
    assert not (tmp_path / "config").exists()

    (tmp_path / "systemctl").write_text(f'#!/bin/sh\necho "$2" >> {tmp_path}/calls\n')
    (tmp_path / "systemctl").chmod(0o700)
    assert "is not like" in run_failing("service", "install", "--hours", "night", *options)
    assert "`audit`" in run_command("service", "install", "--hours", "22-7", *options).stdout
    (unit_path,) = (tmp_path / "config/systemd/user").iterdir()
    (line,) = (line for line in unit_path.read_text().splitlines() if line.startswith("ExecStart="))
    words = shlex.split(line.replace("%%", "%").replace("$$", "$"))
    assert words[-3:] == ["service", "run", f"--state-directory={directory}"]
    assert "secret" not in unit_path.read_text()
    assert run_command("service", "uninstall", *options).returncode == 0
    assert not unit_path.exists()
    calls = [line for line in (tmp_path / "calls").read_text().split() if line != "daemon-reload"]
    assert calls == ["enable", "restart", "disable"]
