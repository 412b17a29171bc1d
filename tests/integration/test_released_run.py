"""A run that release 0.1.0 created and never started, on real processes of this release.

Its settings are `audit_rate = 1`, `repeat_rate = 0` and `last_round = 2`. Its keys protect nothing.
"""

import asyncio
import shutil
import time
from pathlib import Path

from roundledger.client.download.transfers import Downloader
from roundledger.client.duties.context import RunResources
from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.harness.local_run import start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.ordering.signing import Owner
from roundledger.protocol.api.participation import SUBMIT_CHALLENGE, ChallengeRequest
from roundledger.protocol.audits import Challenge
from roundledger.training.execution import execute_contribution
from tests.cluster.support import ProcessRun
from tests.referee.scenarios import fetch_task
from tests.support.commands import TIMEOUT_SECONDS, run_failing, run_json, start_command

ARCHIVE_PATH = Path(__file__).with_name("unstarted-run-0.1.0.tar.xz")


async def challenge_slot(test_run, round_number, host_index):
    run, session = test_run.run, test_run.connection.session
    [challenger] = await test_run.enroll_manual_hosts(1, is_auditor=True)
    task, resources = await fetch_task(test_run, round_number, host_index), RunResources(run, {})
    slot, downloader = task.header.body.slot, Downloader(session, run.manifest)
    inputs = await resources.load_inputs(downloader, slot, task.stripe_weights)
    result = execute_contribution(resources.program, slot, *inputs).compute_result(run.run_id, slot)
    challenge = Challenge(challenger.enrollment.invite.body.participant_index, task.header, result)
    request = ChallengeRequest(challenger.key.sign(run.run_id, challenge))
    await session.call_replica(SUBMIT_CHALLENGE, request)


def test_up_names_the_file_that_begins_the_run(tmp_path):
    shutil.unpack_archive(ARCHIVE_PATH, tmp_path)
    log_path, deadline = tmp_path / "up.log", time.monotonic() + TIMEOUT_SECONDS
    with start_command(log_path, "up", tmp_path / "run", "--ephemeral-ports"):
        while "create the file origin-tracked" not in log_path.read_text():
            assert time.monotonic() < deadline
            time.sleep(0.2)


def test_fetch_is_refused_once_an_executor_and_its_only_auditor_are_convicted(tmp_path):
    shutil.unpack_archive(ARCHIVE_PATH, tmp_path)
    for path in tmp_path.glob("run/nodes/replica-*"):
        (path / "origin-tracked").touch()
    owner = Owner(tmp_path / "run")
    assert owner.run.manifest.format_version == 1

    async def play_scenario():
        async with start_local_run(owner, process_count=1, on_event=lambda _: None) as local_run:
            test_run = ProcessRun(local_run, [])
            [colluder] = owner.create_invitations(1, is_host=False, is_auditor=True)
            await test_run.fleet.start_participants([ParticipantSpec(colluder, (PassFakes(),))])
            await test_run.wait_for_state(lambda state: state.active_auditors)
            auditor_index = colluder.invite.body.participant_index
            host_index = auditor_index + 1
            await test_run.start_hosts(1, {host_index: [CorruptOperation()]})
            await test_run.wait_for_state(lambda state: state.is_run_complete)
            url, owner_key = test_run.cluster.node_urls["replica-0"], owner.key.public_key.hex()
            arguments = "fetch", url, "--owner-key", owner_key, "--fully-verified", "--round", 1
            await asyncio.to_thread(run_json, *arguments, "--output", tmp_path / "before")

            await challenge_slot(test_run, round_number=2, host_index=host_index)
            await test_run.wait_for_state(
                lambda state: set(state.convictions) == {auditor_index, host_index}
            )
            return await asyncio.to_thread(run_failing, *arguments, "--output", tmp_path / "after")

    assert "nobody re-executed 1 of the 1" in asyncio.run(play_scenario())
    assert not (tmp_path / "after").exists()
