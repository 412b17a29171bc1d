"""The stored cases of fakes that a repair has found."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.owner.setup.parent import find_disputed_round
from roundledger.protocol.api.nodes import PROPOSE, REEXECUTE_STRIPE, ProposeRequest
from roundledger.protocol.draws import Recheck, RequestRechecks
from roundledger.protocol.manifest import Policy
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.referee.node import Referee
from roundledger.server.referee.suspect_cases import FILE_NAME
from roundledger.server.referee.voided_work import VoidedWork
from roundledger.storage.disk import StorageError
from tests.client.scenarios import build_decoder_recipe
from tests.referee.test_mistakes import list_problems
from tests.referee.test_repaired_updates import build_request, dispatch_request
from tests.replica.test_due_rechecks import (
    build_takedown,
    create_single_auditor_cluster,
    finalize_fakes,
    submit_order,
)


@pytest.fixture(autouse=True)
def disable_voided_work(monkeypatch):
    """In version 1, that search would find a fake whose stored case was lost."""
    monkeypatch.setattr(VoidedWork, "run", lambda _: asyncio.Event().wait())


@pytest.fixture
def cluster():
    return create_single_auditor_cluster(recipe=build_decoder_recipe())


async def kill_referee_with_a_stored_case(cluster):
    await finalize_fakes(cluster)
    cluster.start_node("referee-0")
    cluster.nodes["referee-0"].engine.pace = lambda job: 1
    session, request = cluster.create_session("aggregator-0"), await build_request(cluster, 0)
    with pytest.raises(InvalidRequestError, match="false header"):
        await session.call(["referee-0"], REEXECUTE_STRIPE, request)
    cluster.kill_process("referee-0")


def test_removal_and_hand_over_wait_for_a_fake_that_a_repair_has_found(cluster):
    exclusion, removal = build_takedown(cluster, 1)

    async def run_scenario():
        await kill_referee_with_a_stored_case(cluster)
        await submit_order(cluster, 1, exclusion)
        with pytest.raises(InvalidRequestError, match="contribution to round 1"):
            await submit_order(cluster, 2, removal)
        with pytest.raises(InvalidRequestError, match="can void"):
            await submit_order(cluster, 2, build_takedown(cluster, 2)[1])
        assert await find_disputed_round(cluster.create_session("owner"), 3) == 1
        cluster.disks["referee-0"].delete_file(FILE_NAME)
        cluster.start_node("referee-0")
        await cluster.wait_for_state(lambda state: len(state.advisories) == 3)
        await submit_order(cluster, 2, removal)

    cluster.loop.run(run_scenario())


def test_stored_case_that_the_ledger_lacks_is_logged_after_a_restart(cluster):
    async def run_scenario():
        with patch.object(Referee, "_needs_recheck", return_value=False):
            await kill_referee_with_a_stored_case(cluster)
        cluster.start_node("referee-0")
        cluster.nodes["referee-0"].engine.pace = lambda job: 10
        state = await cluster.wait_for_state(lambda state: state.audits.rechecks)
        assert not state.advisories

    cluster.loop.run(run_scenario())


def test_recheck_that_no_verdict_could_end_is_refused(cluster):
    async def run_scenario():
        await finalize_fakes(cluster)
        task, session = await build_request(cluster, 0), cluster.create_session("referee-0")
        other = cluster.keyed_run.sign_as(0, replace(task.header.body, update_digest=bytes(32)))
        for recheck in Recheck(other, task.stripe_weights), Recheck(task.header, (bytes(32),)):
            request = ProposeRequest(RequestRechecks((recheck,)))
            assert (await session.call_replica(PROPOSE, request)).rejection

    cluster.loop.run(run_scenario())


def test_unreadable_file_delays_no_other_case_and_is_not_overwritten():
    cluster = create_single_auditor_cluster(policy_type=Policy)

    def open_other_file(name, **options):
        if name == FILE_NAME:
            raise StorageError("permission denied")
        return type(disk).open_file(disk, name, **options)

    async def run_scenario():
        await kill_referee_with_a_stored_case(cluster)
        with patch.object(disk, "open_file", open_other_file):
            cluster.start_node("referee-0")
            await asyncio.sleep(10)
            request = await build_request(cluster, 0, round_number=2)
            with pytest.raises(InvalidRequestError, match="false header"):
                await asyncio.wait_for(dispatch_request(cluster, request), 10)
            await cluster.wait_for_state(lambda state: state.advisories)
            assert "cases_unreadable" in list_problems(cluster)
        await cluster.wait_for_state(lambda state: len(state.advisories) == 2)
        assert not list_problems(cluster)

    disk = cluster.disks["referee-0"]
    cluster.loop.run(run_scenario())
