"""A volunteer's process that is killed between the two stripes of its upload."""

import asyncio
import json
import shutil
from contextlib import contextmanager

from msgspec.structs import replace

from roundledger.client.enrollment.invitation import format_invitation
from roundledger.harness.processes import start_child
from roundledger.protocol.recipe import CHUNK_PARAMETERS
from tests.client.scenarios import assert_final_lineage
from tests.cluster import recorded_volunteer
from tests.cluster.support import REPLICA_COUNT, SYNTHETIC_TRAINING, start_test_run
from tests.support.convictions import get_convictions

TRAINING = replace(
    SYNTHETIC_TRAINING, stripe_count=2, program_settings={"parameter_count": 2 * CHUNK_PARAMETERS}
)


@contextmanager
def start_volunteer(invitation, state_directory, blocked_stripe="none"):
    command = ["join", format_invitation(invitation), "--state-directory", str(state_directory)]
    arguments = [str(blocked_stripe), *command, "--json"]
    child = start_child(recorded_volunteer.__name__, arguments, use_pipes=True)
    with child.stdin, child.stdout:
        try:
            yield child
        finally:
            child.kill()


def read_uploads(volunteer, *, waits_for_reply=False):
    """Return each (stripe index, content) once both stripes were sent."""
    uploads = set()
    for line in volunteer.stdout:
        match line.decode().split():
            case ["sent", stripe_index, content]:
                uploads.add((int(stripe_index), content))
            case ["stored"]:
                waits_for_reply = False
        if not waits_for_reply and dict(uploads).keys() == {0, 1}:
            return uploads
    raise AssertionError("the volunteer exited before its upload")


async def run_restart(path):
    state_directory, clone_directory = path / "state", path / "clone"
    async with start_test_run(
        path / "run", 1, training=TRAINING, replica_count=REPLICA_COUNT, last_round=1
    ) as test_run:
        (invitation,) = test_run.owner.create_invitations(1)
        with start_volunteer(invitation, state_directory, blocked_stripe=1) as killed:
            first_uploads = await asyncio.to_thread(read_uploads, killed, waits_for_reply=True)
        assert len(first_uploads) == 2
        shutil.copytree(state_directory, clone_directory)

        # The round cannot seal before the restarted process, the only one to deliver stripe 1.
        with start_volunteer(invitation, clone_directory, blocked_stripe=1) as clone:
            assert await asyncio.to_thread(read_uploads, clone) == first_uploads
            with start_volunteer(invitation, state_directory) as restarted:
                assert await asyncio.to_thread(read_uploads, restarted) == first_uploads
                output = await asyncio.to_thread(restarted.stdout.read)
        state = await test_run.wait_for_state(lambda state: state.is_run_complete)
    report = json.loads(output.splitlines()[-1])
    assert (report["outcome"], report["credited_rounds"]) == ("run_complete", 1)
    assert get_convictions(state) == {}
    assert_final_lineage(test_run, [[0]])


def test_restarted_and_cloned_volunteers_send_identical_bytes(tmp_path):
    asyncio.run(run_restart(tmp_path))
