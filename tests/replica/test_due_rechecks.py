"""Irreversible steps wait for every recheck, also for those that the ledger does not hold yet."""

import asyncio
from unittest.mock import Mock

import pytest

from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.owner.setup.parent import find_disputed_round
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.disputes import GET_REFEREE_INSTANCE
from roundledger.protocol.api.nodes import ProposeRequest
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.contributions import Slot
from roundledger.protocol.draws import Recheck, RequestRechecks
from roundledger.protocol.entries import RecordEquivocation
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.manifest import MILLION, AuditPolicy
from roundledger.protocol.orders import ConfirmReferee, ExcludeData, Order, RemoveData
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.takedowns import ChunkRange, RemovedChunks, RoundReaders
from roundledger.server.replica.peer_api import LEADER_PROPOSE
from roundledger.training.dataset import count_chunks, hash_chunk
from tests.audits.test_revision import reexecute_final_header
from tests.client.scenarios import build_decoder_recipe, wait_for_completion
from tests.ledger.script import build_header
from tests.referee.scenarios import ManualAuditor, fetch_task
from tests.referee.test_mistakes import create_audited_cluster
from tests.replica.services import ScriptedReplica, run_simulated


def create_single_auditor_cluster(host_count=1, **options):
    """A repeat audit would need a second auditor or the referee, so none is drawn."""
    audit = AuditPolicy(sample_ppm=MILLION, repeat_ppm=0)
    return create_audited_cluster(host_count=host_count, audit=audit, **options)


async def void_final_passes(cluster, session):
    """Convict the host and the auditor of three final rounds, while the referee is down."""
    cluster.start_nodes()
    cluster.kill_process("referee-0")
    cluster.start_participant(0)
    cluster.start_participant(1, is_host=False, is_auditor=True)
    await wait_for_completion(cluster)
    await convict_participants(cluster, session)


async def log_recheck(cluster, round_number, host_index):
    task = await fetch_task(cluster, round_number, host_index)
    request = ProposeRequest(RequestRechecks((Recheck(task.header, task.stripe_weights),)))
    await cluster.create_session("replica-0").call_replica(LEADER_PROPOSE, request)


async def convict_participants(cluster, session, indexes=(0, 1)):
    for index in indexes:
        context, slot = cluster.participants[index].participant._context, Slot(1, bytes(32), index)
        headers = (context.sign_statement(build_header(slot, index, i).body) for i in "ab")
        command = RecordEquivocation(EquivocationProof(*headers))
        await session.call_replica(LEADER_PROPOSE, ProposeRequest(command))


async def finalize_fakes(cluster, honest_indexes=()):
    """Complete a run of one host whose fakes one auditor passes, while the referee is down."""
    cluster.start_nodes()
    cluster.kill_process("referee-0")
    cluster.start_participant(0, behaviors=[CorruptOperation()])
    for index in honest_indexes:
        cluster.start_participant(index)
    cluster.start_participant(1, is_host=False, is_auditor=True, behaviors=[PassFakes()])
    await wait_for_completion(cluster)


async def confirm_referee(cluster, number=1):
    session = cluster.create_session("owner")
    reply = await session.call(["referee-0"], GET_REFEREE_INSTANCE, Empty())
    await submit_order(cluster, number, ConfirmReferee(reply.instance))


def build_takedown(cluster, round_number):
    keyed_run, spec = cluster.keyed_run, cluster.run.manifest.recipe.dataset
    chunks = RemovedChunks((ChunkRange(0, 1),), (hash_chunk(keyed_run.text[: spec.chunk_bytes]),))
    removal = RemoveData(chunks, (RoundReaders(round_number, (0,)),))
    return ExcludeData(chunks.ranges, count_chunks(spec) - 1), removal


async def submit_order(cluster, number, action):
    order = cluster.keyed_run.owner_key.sign(cluster.run.run_id, Order(number, action))
    await cluster.create_session("owner").call_replica(SUBMIT_ORDER, OrderRequest(order))


def test_round_counts_as_disputed_until_its_rechecks_are_complete():
    cluster = create_single_auditor_cluster()

    async def run_scenario():
        await void_final_passes(cluster, session := cluster.create_session("replica-0"))
        for _ in range(20):
            assert await find_disputed_round(session, 2) == 1
            await asyncio.sleep(0.1)
        cluster.start_node("referee-0")
        await cluster.wait_for_state(lambda state: len(state.audits.rechecked_hosts) == 3)
        assert await find_disputed_round(session, 3) is None

    cluster.loop.run(run_scenario())


def test_removal_waits_for_a_recheck_beyond_the_current_batch(monkeypatch):
    monkeypatch.setattr("roundledger.server.replica.leader.rechecks.MAX_PENDING_RECHECKS", 1)
    cluster = create_single_auditor_cluster(recipe=build_decoder_recipe())
    exclusion, removal = build_takedown(cluster, 3)

    async def run_scenario():
        await void_final_passes(cluster, cluster.create_session("replica-0"))
        await submit_order(cluster, 1, exclusion)
        await cluster.wait_for_state(lambda state: state.audits.rechecks)
        with pytest.raises(InvalidRequestError, match="contribution to round 3"):
            await submit_order(cluster, 2, removal)
        cluster.start_node("referee-0")
        await cluster.wait_for_state(lambda state: len(state.audits.rechecked_hosts) == 3)
        await submit_order(cluster, 3, removal)

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("has_mismatch", [False, True])
def test_open_challenge_of_a_later_round_can_still_void_earlier_passes(monkeypatch, has_mismatch):
    cluster = create_single_auditor_cluster(recipe=build_decoder_recipe())
    exclusion, removal = build_takedown(cluster, 1)

    async def run_scenario():
        await finalize_fakes(cluster)
        await submit_order(cluster, 1, exclusion)
        auditor = await ManualAuditor(cluster, 50).enroll()
        await auditor.open_challenge(3, 0)
        with pytest.raises(InvalidRequestError, match="can void"):
            await submit_order(cluster, 2, removal)
        assert await find_disputed_round(auditor.session, 2)
        if has_mismatch:  # As for a plug-in whose references are all fakes, no verdict follows.
            for module in ("conviction_guard", "judge"):
                name = f"roundledger.server.referee.{module}.is_built_in"
                monkeypatch.setattr(name, lambda _: False)
        cluster.start_node("referee-0")
        if has_mismatch:
            await asyncio.sleep(10)
            with pytest.raises(InvalidRequestError, match="can void"):
                await submit_order(cluster, 2, removal)
            assert await find_disputed_round(auditor.session, 2)
            await confirm_referee(cluster, 2)
        await cluster.wait_for_state(lambda state: len(state.advisories) == 3)
        await submit_order(cluster, 3, removal)
        assert await find_disputed_round(auditor.session, 3) is None

    cluster.loop.run(run_scenario())


def test_hand_over_waits_for_the_verdict_of_a_referee_that_fails_its_self_test():
    cluster = create_single_auditor_cluster(recipe=build_decoder_recipe())

    async def run_scenario():
        await finalize_fakes(cluster)
        auditor = await ManualAuditor(cluster, 50).enroll()
        await auditor.open_challenge(3, 0)
        disputed_rounds = [await find_disputed_round(auditor.session, 2)]
        observations = cluster.nodes["replica-0"]._context.observations
        observations.iterate_problems = lambda *_: iter([Mock(code="program_mismatch")])
        return [*disputed_rounds, await find_disputed_round(auditor.session, 2)]

    assert cluster.loop.run(run_scenario()) == [1, 1]


def test_pending_recheck_of_a_suspected_fake_delays_no_due_recheck():
    cluster = create_single_auditor_cluster()

    async def run_scenario():
        await finalize_fakes(cluster)
        await log_recheck(cluster, 3, 0)
        await convict_participants(cluster, cluster.create_session("replica-0"))
        await asyncio.sleep(5)
        return [
            item.header.body.slot.round_number for item in cluster.observer.state.audits.rechecks
        ]

    assert cluster.loop.run(run_scenario()) == [3, 1, 2]


def set_recheck_capacity(monkeypatch, capacity):
    for module in ("ledger.audits", "server.replica.leader"):
        monkeypatch.setattr(f"roundledger.{module}.rechecks.MAX_PENDING_RECHECKS", capacity)


def test_suspected_fakes_leave_capacity_for_a_due_recheck(monkeypatch):
    set_recheck_capacity(monkeypatch, 3)
    test_pending_recheck_of_a_suspected_fake_delays_no_due_recheck()


def test_leader_leaves_capacity_for_suspected_fakes(monkeypatch):
    set_recheck_capacity(monkeypatch, 4)
    cluster = create_single_auditor_cluster(host_count=2)

    async def run_scenario():
        await finalize_fakes(cluster, honest_indexes=[2])
        await log_recheck(cluster, 1, 0)  # The remainder of a batch.
        await convict_participants(cluster, cluster.create_session("replica-0"), range(3))
        await asyncio.sleep(5)

    cluster.loop.run(run_scenario())
    assert len(cluster.observer.state.audits.rechecks) == 3


@run_simulated
async def test_removal_waits_while_no_suspected_fake_could_be_logged():
    replica, headers = ScriptedReplica(host_count=1, auditor_count=1), []
    for round_number in (1, 2):
        replica.run_rounds(fakes=[0])
        headers.append(replica.get_header(round_number, 0))
        replica.settle_rounds()
    reexecute_final_header(replica, headers[0])
    replica.apply(RequestRechecks((Recheck(headers[1], ()),)))
    task = asyncio.create_task(replica.voided_passes.run())
    await replica.voided_passes.wait_until_current()
    assert not replica.voided_passes.may_void_more()
    with pytest.MonkeyPatch.context() as monkeypatch:
        set_recheck_capacity(monkeypatch, 1)
        assert replica.voided_passes.may_void_more()
    task.cancel()
