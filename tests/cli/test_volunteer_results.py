"""The exit status and the last line of `join` and `audit`."""

import asyncio
import json
import os
import signal
import subprocess
import sys
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.client import volunteer
from roundledger.client.duties import auditor
from roundledger.client.enrollment.invitation import format_invitation
from roundledger.client.events import ChallengeOpened
from roundledger.client.local.state_directory import create_key, get_key_path, save_successor
from roundledger.protocol.api.browsing import EvidenceSummary
from roundledger.protocol.api.reads import IncidentsReply, Phase
from roundledger.protocol.audits import SlotResult, get_claimed_result
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.history import Advisory, Conviction, Finding, Offence
from roundledger.protocol.replies import Position
from tests.support.commands import create_small_run, run_command, run_failing, run_json

HEADER = Header(Slot(2, bytes(32), 5), 5, bytes(32), bytes(32))
OTHER_SLOT = Slot(1, bytes(32), 5)
STOP_AT_FIRST_IMPORT = """
import os, sys
from roundledger.cli.main import main
signal_number = int(sys.argv.pop(1))
def stop_process(event, items):
    if event == "import" and items[0] == "typer":
        os.kill(os.getpid(), signal_number)
sys.addaudithook(stop_process)
main()
"""
FAIL_DURING_STEP = """
import asyncio, threading, typer
from roundledger.cli.main import main
from roundledger.client import volunteer
async def fail_during_endless_step(*_):
    asyncio.get_running_loop().run_in_executor(None, threading.Event().wait)
    print("started", flush=True)
    raise {error}
volunteer._locate_run = fail_during_endless_step
main()
"""
STOP_DURING_SELF_TEST = """
import os, signal, threading
from unittest.mock import AsyncMock, Mock
from roundledger.cli.main import main
from roundledger.client import volunteer
def run_endless_self_test(*_):
    os.kill(os.getpid(), signal.SIGINT)
    threading.Event().wait()
volunteer._locate_run = AsyncMock(return_value=Mock(missed_handover=None))
volunteer.is_built_in = Mock()
volunteer.Machine.load_plan = AsyncMock(return_value=Mock(programs=[None]))
volunteer.verify_installed_program = run_endless_self_test
main()
"""


@pytest.fixture(scope="module")
def invitation(tmp_path_factory):
    owner = create_small_run(tmp_path_factory.mktemp("run"))
    (invitation,) = owner.create_invitations(1, is_auditor=True)
    return invitation


@pytest.fixture
def audit(invitation, tmp_path):
    options = "--state-directory", tmp_path, "--round", 2, "--host", 5
    return "audit", format_invitation(invitation), *options


def replace_participant(monkeypatch, incidents=None, round_replies=None, evidence=None):
    """It challenges if there are `incidents`. Return the list of the runs that are joined."""
    run_ids = []

    @asynccontextmanager
    async def join_run(*_, on_event, run_id, **options):
        run_ids.append(run_id)
        on_event(ChallengeOpened(HEADER))
        context = Mock(participant_index=0)
        context.session.call_replica = AsyncMock(
            side_effect=[
                incidents,
                *([Mock(evidence=evidence)] if evidence else []),
                *(round_replies or [Mock(struck=())]),
            ]
        )
        yield AsyncMock(
            audit_contribution=AsyncMock(return_value=incidents is None),
            fetch_challenge_outcome=lambda header: auditor.fetch_challenge_outcome(context, header),
        )

    monkeypatch.setattr(volunteer, "join_run", join_run)
    return run_ids


def build_evidence(reexecution, liar_index=None, executor_index=5):
    proofs = () if liar_index is None else (Mock(party_index=liar_index),)
    header = replace(HEADER, executor_index=executor_index)
    return EvidenceSummary(header, false_operations=proofs, reexecution=reexecution)


CLAIMED, OTHER, SLOT = get_claimed_result(HEADER), SlotResult(bytes(32), b"1" * 32), HEADER.slot


@pytest.mark.parametrize(
    ("convictions", "advisories", "evidence", "expected"),
    [
        ([(5, Offence.FALSE_HEADER, SLOT)], [], (OTHER,), (0, False, "complete")),
        ([(5, Offence.FALSE_OPERATION, SLOT)], [], (None, 5), (0, False, "complete")),
        ([(5, Offence.FALSE_OPERATION, SLOT)], [], (CLAIMED, 5), (0, True, "complete")),
        ([(5, Offence.FALSE_HEADER, OTHER_SLOT)], [SLOT], (OTHER,), (0, False, "complete")),
        ([(0, Offence.FALSE_CHALLENGE, SLOT)], [], (CLAIMED,), (1, True, "convicted")),
        ([(0, Offence.FALSE_CHALLENGE, SLOT)], [], (OTHER,), (1, False, "convicted")),
        ([(0, Offence.FALSE_PASS, OTHER_SLOT)], [], (), (1, None, "convicted")),
        ([(0, Offence.FALSE_OPERATION, SLOT)], [], (CLAIMED, 0), (1, True, "convicted")),
        ([(7, Offence.FALSE_HEADER, SLOT)], [], (OTHER, 7, 7), (0, None, "complete")),
        ([(7, Offence.FALSE_CHALLENGE, SLOT)], [], (CLAIMED, None, 8), (0, None, "complete")),
        ([], [OTHER_SLOT], (), (0, None, "complete")),
    ],
)
def test_audit_reports_the_ledger_s_verdict(
    audit, monkeypatch, convictions, advisories, evidence, expected
):
    incidents = IncidentsReply(
        Position(0, 9),
        tuple(Conviction(index, 9, offence, slot, None) for index, offence, slot in convictions),
        (),
        tuple(Advisory(9, slot, 5) for slot in advisories),
    )
    replace_participant(monkeypatch, incidents, evidence=evidence and build_evidence(*evidence))
    result = run_command(*audit, "--json")
    report = json.loads(result.stdout)
    assert (result.returncode, report["is_correct"], report["outcome"]) == expected


@pytest.mark.parametrize(
    ("findings", "phase", "expected"),
    [
        ([Finding.FALSE], Phase.COMMITTED, False),
        ([None, Finding.FALSE], Phase.COMMITTED, False),
        ([Finding.CORRECT], Phase.COMMITTED, True),
        ([Finding.VARYING], Phase.COMMITTED, None),
        ([None], Phase.FINAL, None),
    ],
)
def test_audit_reports_the_finding_on_a_host_that_was_convicted_for_another_slot(
    audit, monkeypatch, findings, phase, expected
):
    conviction = Conviction(5, 9, Offence.FALSE_HEADER, OTHER_SLOT, None)
    other = Mock(header=Mock(body=replace(HEADER, executor_index=7)), finding=Finding.FALSE)
    replies = [
        Mock(
            struck=(other, Mock(header=Mock(body=HEADER), finding=finding)),
            summary=Mock(phase=phase),
        )
        for finding in findings
    ]
    replace_participant(monkeypatch, IncidentsReply(Position(0, 9), (conviction,), (), ()), replies)
    assert run_json(*audit)["is_correct"] is expected


def test_audit_after_a_hand_over_needs_the_run_s_name(audit, invitation, tmp_path, monkeypatch):
    run_ids, successor = replace_participant(monkeypatch), replace(invitation, run_id=bytes(32))
    assert run_json(*audit)["run_id"] == invitation.run_id.hex()
    create_key(get_key_path(tmp_path, invitation))
    save_successor(tmp_path, invitation, successor)
    assert invitation.run_id.hex()[:16] in run_failing(*audit)
    for run_id in (invitation.run_id, successor.run_id):
        assert run_json(*audit, "--run", run_id.hex()[:16].upper())["run_id"] == run_id.hex()
    assert run_ids == [invitation.run_id, invitation.run_id, successor.run_id]


def test_stopped_audit_has_no_result(audit, monkeypatch):
    @asynccontextmanager
    async def join_run(*_, **options):
        os.kill(os.getpid(), signal.SIGINT)
        yield await asyncio.Event().wait()

    monkeypatch.setattr(volunteer, "join_run", join_run)
    report = run_json(*audit)
    assert (report["is_correct"], report["outcome"]) == (None, "stopped")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("is_output_closed", [False, True])
def test_stop_during_the_imports_is_no_error(invitation, tmp_path, signal_number, is_output_closed):
    token = format_invitation(replace(invitation, replica_urls=("http://127.0.0.1:1",)))
    arguments = [str(int(signal_number)), "join", token, "--state-directory", tmp_path, "--json"]
    command = [sys.executable, "-c", STOP_AT_FIRST_IMPORT, *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        if is_output_closed:
            process.stdout.close()
        else:
            assert json.loads(process.stdout.readlines()[-1])["outcome"] == "stopped"
    assert process.returncode == 0


@pytest.mark.parametrize("options", [["join"], ["audit", "--round", "2", "--host", "5"]])
def test_stop_does_not_wait_for_the_self_test(invitation, tmp_path, options):
    arguments = [*options, format_invitation(invitation), "--state-directory", tmp_path, "--json"]
    command = [sys.executable, "-c", STOP_DURING_SELF_TEST, *arguments]
    output = subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=60).stdout
    assert json.loads(output.splitlines()[-1])["outcome"] == "stopped"


@pytest.mark.parametrize(
    ("error", "expected_output"),
    [
        ("volunteer.ConfigurationError('injected')", 'error: injected\n{"error": "injected"}\n'),
        ("ValueError('injected')", "ValueError: injected\n"),
        ("typer.Exit(1)", ""),  # As after a conviction.
    ],
)
def test_error_exit_does_not_wait_for_a_running_step(invitation, tmp_path, error, expected_output):
    arguments = ["join", format_invitation(invitation), "--state-directory", tmp_path, "--json"]
    command = [sys.executable, "-c", FAIL_DURING_STEP.format(error=error), *arguments]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen(command, text=True, **pipes) as process:
        try:
            assert process.stdout.readline() == "started\n"
            assert process.wait(timeout=10) == 1
            assert process.stdout.read().endswith(expected_output)
        finally:
            process.kill()
