"""`roundledger join`, `roundledger audit` and the Python API against real nodes."""

import asyncio
import json
import signal
import subprocess
import sys
from contextlib import ExitStack

import pytest

import roundledger
from roundledger.client.enrollment.invitation import format_invitation
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from tests.client.scenarios import SMALL_DECODER
from tests.support.commands import (
    TIMEOUT_SECONDS,
    create_small_run,
    run_failing,
    run_json,
    start_cluster,
    start_command,
)
from tests.support.runs import TEST_TEXT

LAST_ROUND = 3


def wait_for_line(command, phrase):
    assert any(phrase.encode() in line for line in command.stdout), f"no line has {phrase!r}"


def read_report(command):
    report = json.loads(command.stdout.read().splitlines()[-1])
    assert asyncio.run(command.wait_for_exit()) == 0
    return report


def create_run_without_source_text(path):
    text_path = path / "text.txt"
    text_path.write_bytes(TEST_TEXT)
    settings = RunSettings(
        name="run\x1b[2J",
        training=TrainingSettings(text_file=text_path.name, program_settings=SMALL_DECODER),
        rounds=RoundSettings(
            round_seconds=TIMEOUT_SECONDS,
            window_seconds=0.2,
            last_round=LAST_ROUND,
            start_host_count=2,
            seal_when_complete=True,
        ),
        cluster=ClusterSettings(replica_count=1, beacon_length=4096, tls_on_loopback=True),
    )
    owner = create_run(path, settings)
    text_path.unlink()
    return owner


async def take_part_through_api(invitation, state_directory):
    async with roundledger.join_run(
        format_invitation(invitation), str(state_directory)
    ) as participant:
        assert await participant.run() is roundledger.Departure.RUN_COMPLETE
    async with roundledger.connect_run(
        invitation.replica_urls, invitation.owner_key.hex()
    ) as connection:
        certificate = await connection.fetch_certificate()
    return roundledger.verify_certificate(certificate, invitation.owner_key).finalization


def test_volunteers_complete_a_run_without_its_source_text(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    owner, log_path = create_run_without_source_text(tmp_path), tmp_path / "volunteers.log"
    with start_cluster(tmp_path):
        host_invitation, api_invitation = owner.create_invitations(2)
        (auditor_invitation,) = owner.create_invitations(1, is_host=False, is_auditor=True)
        join = ("join", f" {format_invitation(host_invitation).upper()}\r\n")
        audit = ("audit", format_invitation(auditor_invitation))
        limits = ("--cpu-cores", 0.5, "--upload-mbit", 8, "--download-mbit", 20)

        with start_command(log_path, *audit, "--json") as auditor:
            with start_command(log_path, *join, "--json") as host:
                wait_for_line(host, "waiting: 1 of 2 hosts enrolled")
                assert "another process is using" in run_failing(*join)
                host.send_signal(signal.SIGINT)
                assert read_report(host)["outcome"] == "stopped"
            assert "already redeemed" in run_failing(*join, "--state-directory", tmp_path / "other")
            wait_for_line(auditor, r"Connected to 'run\x1b[2J'. The self-test passed.")
            wait_for_line(auditor, "waiting:")

            with start_command(log_path, *join, *limits, "--json") as host:
                finalization = asyncio.run(take_part_through_api(api_invitation, tmp_path / "api"))
                host_report, auditor_report = read_report(host), read_report(auditor)

        assert finalization.lineage_contribution_count == 2 * LAST_ROUND
        assert host_report["outcome"] == auditor_report["outcome"] == "run_complete"
        assert host_report["credited_rounds"] == LAST_ROUND
        assert auditor_report["passed_audits"] >= LAST_ROUND
        assert run_json(*audit, "--round", 2, "--host", 0)["is_correct"]
        assert "no contribution of host 9" in run_failing(*audit, "--round", 2, "--host", 9)

    assert log_path.read_text() == ""
    key_paths = sorted((tmp_path / "state").rglob("*.key"))
    assert [path.stat().st_mode & 0o777 for path in key_paths] == [0o600, 0o600]
    key_paths[0].chmod(0o644)
    assert "chmod 600" in run_failing(*join)


def test_two_volunteers_audit_each_other(tmp_path):
    owner, log_path = create_run_without_source_text(tmp_path), tmp_path / "volunteers.log"
    with start_cluster(tmp_path), ExitStack() as stack:
        volunteers = []
        for index, invitation in enumerate(owner.create_invitations(2, is_auditor=True)):
            options = ("--state-directory", tmp_path / f"state-{index}", "--json")
            join = (log_path, "join", format_invitation(invitation), *options)
            if index == 0:  # No round opens before the second host enrolls.
                with start_command(*join, "--no-audit") as host:
                    wait_for_line(host, "With --no-audit")
            volunteers.append(stack.enter_context(start_command(*join)))
        for report in map(read_report, volunteers):
            assert (report["outcome"], report["credited_rounds"]) == ("run_complete", LAST_ROUND)
            assert report["passed_audits"] >= 1
            assert report["challenges"] == 0
    assert log_path.read_text() == ""


def test_bad_arguments_name_the_cause(tmp_path):
    owner = create_small_run(tmp_path)
    host_token = format_invitation(*owner.create_invitations(1))
    auditor_token = format_invitation(*owner.create_invitations(1, is_host=False, is_auditor=True))
    assert "truncated or mistyped" in run_failing("join", host_token[:-5])
    assert "no host role" in run_failing("join", auditor_token)
    assert "no auditor role" in run_failing("join", host_token, "--audit")
    assert "and finite" in run_failing("join", host_token, "--upload-mbit", "inf")
    assert "must be positive" in run_failing("audit", auditor_token, "--max-audits-per-round", 0)
    assert "given together" in run_failing("audit", auditor_token, "--round", 1)


def test_public_names_resolve_and_are_imported_lazily():
    assert all(getattr(roundledger, name) for name in roundledger.__all__)
    with pytest.raises(AttributeError):
        roundledger.missing_name  # noqa: B018
    program = "import sys, roundledger; sys.exit('msgspec' in sys.modules)"
    subprocess.run([sys.executable, "-c", program], check=True)
