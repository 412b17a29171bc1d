"""Releases up to 0.3.0 issued invites that name an index and no run."""

import asyncio

import pytest

from roundledger.client.enrollment.invitation import format_invitation
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.requests import open_session
from roundledger.protocol.api.participation import ENROLL, EnrollRequest
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import SigningKey
from tests.integration import test_node_verifier
from tests.owner.test_restore import create_synthetic_run
from tests.support.commands import (
    edit_run_file,
    list_reader_options,
    run_json,
    start_command,
    start_nodes,
    wait_for_status,
)
from tests.support.ports import find_free_ports
from tests.support.runs import derive_key

run_node = test_node_verifier.run_node


def enroll_key(path, invitation):
    async def send_enrollment():
        async with open_session(owner.directory) as session:
            await session.call_replica(ENROLL, EnrollRequest(enrollment))

    owner, keys = Owner(path), (SigningKey(invitation.invite_key_seed), derive_key("thief"))
    enrollment = build_enrollment(owner.run, invitation.invite, *keys)
    asyncio.run(send_enrollment())


def start_host(tmp_path, invitation):
    directory = tmp_path / f"host-{invitation.invite.body.name}"
    arguments = "join", format_invitation(invitation), "--state-directory", directory
    return start_command(directory.with_suffix(".log"), *arguments)


def test_only_an_unredeemed_invite_outlasts_a_hand_over(tmp_path, run_node):
    old, new, restored = tmp_path / "old", tmp_path / "new", tmp_path / "restored"
    owner = create_synthetic_run(old, first_port=find_free_ports())
    redeemed, revoked, unredeemed, unused = owner.create_invitations(4)
    with start_nodes(old):
        with start_host(tmp_path, redeemed):
            wait_for_status(old, lambda status: status["final_round"])
            run_json("revoke", old, 1)
            run_json("backup", old, tmp_path / "backup")
            run_json("hand-over", old, new, "--draft")
            edit_run_file(new, first_port=find_free_ports())
            run_json("hand-over", old, new)
        with start_nodes(new):
            for invitation in redeemed, revoked:
                with pytest.raises(InvalidRequestError, match="has ended with an earlier run"):
                    enroll_key(new, invitation)
            with start_host(tmp_path, unredeemed):
                assert wait_for_status(new, lambda status: status["final_round"])["host_count"] == 1
            run_json("export", tmp_path / "export", "--url", *list_reader_options(new))
    run_json("replay", tmp_path / "export")
    result = run_node("verify.js", tmp_path / "export", owner.key.public_key.hex())
    assert result.returncode == 0, result.stderr
    # A restore cannot know which invites the lost entries have redeemed.
    run_json("restore", tmp_path / "backup", restored)
    with start_nodes(restored), pytest.raises(InvalidRequestError, match="has ended"):
        enroll_key(restored, unused)
