"""A key's standing in a successor is decided there, and concerns only that key."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

import pytest
import typer

from roundledger.cli import participant_runner
from roundledger.client import volunteer
from roundledger.client.duties.participant import Departure
from roundledger.client.local.machine import Machine, ResourceLimits
from roundledger.client.local.saved_options import load_options
from roundledger.client.local.state_directory import format_directory_name
from roundledger.client.successors import succession
from roundledger.protocol.orders import HandOver
from roundledger.protocol.probation import ProbationStatus
from roundledger.protocol.replies import InvalidRequestError
from tests.client.test_succession import FIRST, INVITATION, URL_A, URL_B, servers  # noqa: F401
from tests.simulation.loop import SimulatedLoop
from tests.support.commands import create_small_run, run_command

HANDOVER = HandOver((URL_B,), system_roots=False)
DUTIES = Mock(
    is_convicted=True, disputes=(), probation=ProbationStatus.AVAILABLE, handover=HANDOVER
)


def test_key_that_a_complete_run_has_convicted_learns_its_hand_over(servers, monkeypatch):  # noqa: F811
    async def take_part():
        async with volunteer.join_run(INVITATION, servers.directory) as participant:
            participant._fetch_duties = AsyncMock(return_value=DUTIES)
            assert await participant._poll_duties(Mock(create_task=lambda item: item.close())) is (
                Departure.CONVICTED
            )
            assert participant.handover == HANDOVER
        assert await succession.fetch_handover(INVITATION, servers.directory) == HANDOVER

    monkeypatch.setattr(succession.DutyPoller, "fetch_duties", AsyncMock(return_value=DUTIES))
    SimulatedLoop().run(take_part())


def test_refusal_of_one_key_leaves_the_other_invite_working(servers, tmp_path, monkeypatch, capsys):  # noqa: F811
    servers.runs = {URL_A: FIRST}
    servers.sign_invite = Mock(side_effect=InvalidRequestError("no participant 0"))
    with pytest.raises(InvalidRequestError) as refusal:
        servers.join_run()
    owner = create_small_run(tmp_path / "run", replica_count=1)
    invites = run_command("invite", tmp_path / "run", "--count", 2).stdout.split()

    async def complete_run():
        await asyncio.sleep(0.01)
        return Departure.RUN_COMPLETE

    def join_run(*arguments, participant_number, **options):
        run = owner.run
        participant = Mock(
            run=complete_run, handover=None, run_id=run.run_id, manifest=run.manifest
        )
        participant.participant_index = 1
        enter = AsyncMock(side_effect=[participant if participant_number else refusal.value])
        return AsyncMock(__aenter__=enter, __aexit__=AsyncMock(return_value=False))

    monkeypatch.setattr(volunteer, "join_run", join_run)
    with pytest.raises(typer.Exit):
        runner = participant_runner.ParticipantRunner("join", tmp_path, invites=invites)
        runner.perform_duties(as_json=True)
    outcomes = [json.loads(line)["outcome"] for line in capsys.readouterr().out.splitlines()[-2:]]
    assert outcomes == ["refused", "run_complete"]
    assert len(load_options(tmp_path, "join")[1].invites) == 2


def test_key_that_has_followed_deletes_old_weights_in_a_shared_directory(servers):  # noqa: F811
    old_path = servers.directory / "first invite" / format_directory_name(INVITATION.run_id)
    old_path.mkdir(parents=True)
    assert servers.follow_successor()
    servers.join_run(machine=Machine(ResourceLimits(), weights_directory=old_path.parent))
    assert not old_path.exists()
