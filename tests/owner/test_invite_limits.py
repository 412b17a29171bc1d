"""Limits of an invite. Each test asserts what the product lacks."""

import asyncio

from roundledger.client.calls.connection import connect_run
from roundledger.protocol.replies import UnavailableError
from tests.support.commands import create_small_run, start_cluster
from tests.support.known_issues import expect_failure
from tests.support.ports import find_free_ports


@expect_failure("no address of the token is left", raises=UnavailableError)
def test_invite_finds_a_run_whose_servers_have_all_moved(tmp_path):
    async def connect_invitation():
        urls, owner_key = invitation.replica_urls, invitation.owner_key
        async with connect_run(urls, owner_key, retry_timeout_ms=4_000):
            pass

    owner = create_small_run(tmp_path, replica_count=1, first_port=find_free_ports())
    (invitation,) = owner.issue_invitations(1)
    with start_cluster(tmp_path):  # On other ports.
        asyncio.run(connect_invitation())
