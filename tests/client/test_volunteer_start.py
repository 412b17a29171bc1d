"""The start of a volunteer: its run, its URLs and its key."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.client import volunteer
from roundledger.client.calls import connection, node_urls
from roundledger.client.duties.context import ParticipantSettings, RunResources
from roundledger.client.enrollment.invitation import Invitation
from roundledger.protocol.api.reads import RunReply
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import ParentLink, sign_manifest
from roundledger.protocol.replies import Position
from tests.network.test_wrong_nodes import serve_node
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import build_test_run, derive_seed

ZERO = bytes(32)


@pytest.fixture(scope="module")
def keyed_run():
    return build_test_run()


@pytest.fixture
def invitation(keyed_run):
    run, invite = keyed_run.run, keyed_run.sign_invite(0)
    return Invitation(
        ("https://a.invalid",), run.run_id, run.manifest.owner_key, invite, derive_seed("invite", 0)
    )


def build_child_run(keyed_run, parent_id):
    link = parent_id and ParentLink(parent_id, 1, ZERO, 0)
    return sign_manifest(
        replace(keyed_run.run.manifest, name="child", parent=link), keyed_run.owner_key
    )


def test_volunteer_refuses_another_run_at_its_urls(keyed_run, invitation):
    async def fetch_run():
        async with serve_node(build_child_run(keyed_run, None)) as (url, _):
            await volunteer._fetch_run(replace(invitation, replica_urls=(url,)), {}, None, print)

    with pytest.raises(VerificationError, match="none of its URLs serves that run"):
        asyncio.run(fetch_run())


@pytest.mark.parametrize("is_same_run", [True, False])
def test_volunteer_adopts_only_the_urls_of_its_own_run(keyed_run, tmp_path, is_same_run):
    run, urls = keyed_run.run, {"referee-3": "https://b.invalid"}
    served = run if is_same_run else build_child_run(keyed_run, None)
    published_urls = urls | {"referee-4": "https://b.invalid:65537"}
    reply = RunReply(Position(0, 0), served.signed_manifest, published_urls)
    transport = Mock(call=AsyncMock(return_value=reply))

    async def follow_urls():
        follower = node_urls.UrlFollower(transport, RunResources(run, ()), {}, tmp_path / "urls")
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(follower.run(), 2 * node_urls.MAX_REFRESH_INTERVAL_MS / 1000)

    SimulatedLoop(0).run(follow_urls())
    assert node_urls.read_node_urls(tmp_path / "urls") == (urls if is_same_run else {})


def test_volunteer_keeps_its_options_and_waits_out_an_outage_only_with_a_saved_key(
    keyed_run, invitation, tmp_path, monkeypatch
):
    fetch_run, create_participant = AsyncMock(return_value=(keyed_run.run, {}, "", None)), Mock()
    create_participant.return_value.enroll = AsyncMock()
    monkeypatch.setattr(volunteer, "_fetch_run", fetch_run)
    monkeypatch.setattr(volunteer, "Participant", create_participant)
    monkeypatch.setattr(node_urls.UrlFollower, "run", AsyncMock())
    settings = ParticipantSettings(max_audits_per_round=2)
    limits = volunteer.ResourceLimits(cpu_cores=1.5)
    monkeypatch.setattr(volunteer, "ComputeEngine", create_engine := Mock())

    async def join_twice():
        for expected_timeout_ms in (connection.DEFAULT_RETRY_TIMEOUT_MS, None):
            async with volunteer.join_run(invitation, tmp_path, settings=settings, limits=limits):
                assert fetch_run.call_args.args[2] == expected_timeout_ms

    asyncio.run(join_twice())
    first, second = (call.args for call in create_participant.call_args_list)
    assert (second[2].public_key, second[3]) == (first[2].public_key, settings)
    create_engine.assert_called_with(2, duty_cycle=0.75)
