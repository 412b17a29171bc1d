"""In a plug-in's run, an equivocation convicts only if its slot has a single result."""

import asyncio
import itertools

import numpy as np
import pytest

from roundledger.harness.behaviors import Equivocate
from roundledger.ledger.duties import list_struck_checks
from roundledger.ledger.state import RejectedCommandError
from roundledger.ledger.suspicions import (
    MAX_SUSPICIONS_PER_EXECUTOR,
    TRIAL_TIMEOUT_ROUND_COUNT,
    build_equivocation_command,
    exceeds_suspicion_limit,
)
from roundledger.protocol import entries
from roundledger.protocol.api.nodes import PROPOSE, ProposeRequest
from roundledger.protocol.api.participation import ENROLL, SUBMIT_ORDER, EnrollRequest, OrderRequest
from roundledger.protocol.contributions import Slot
from roundledger.protocol.draws import Recheck, RequestRechecks
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import ExcludeData, Order, RemoveData, Revoke
from roundledger.protocol.signatures import SigningKey
from roundledger.protocol.takedowns import ChunkRange, RemovedChunks, RoundReaders
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.replica.peer_api import LEADER_PROPOSE
from roundledger.server.replica.request_checks import check_request
from roundledger.training.dataset import count_chunks, hash_chunk
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_evidence import get_detector
from tests.audits.script import AuditScript
from tests.audits.test_revision import REVISION
from tests.client.scenarios import (
    ROUND_MS,
    assert_final_lineage,
    build_decoder_recipe,
    create_cluster,
    wait_for_completion,
)
from tests.ledger.script import build_header
from tests.referee.scenarios import ManualAuditor, fetch_task
from tests.referee.test_mistakes import (
    ALL_VERSIONS,
    HOSTS,
    create_audited_cluster,
    edit_slot,
    list_problems,
)
from tests.support.convictions import get_convictions


@pytest.fixture(autouse=True)
def plugin_run(monkeypatch):
    monkeypatch.setattr("roundledger.ledger.suspicions.BUILT_IN_PROGRAMS", {})


def build_proof(round_number, base_digest=bytes(32), host_index=0):
    slot = Slot(round_number, base_digest, host_index)
    return EquivocationProof(*(build_header(slot, 0, variant) for variant in "ab"))


@ALL_VERSIONS
def test_clones_that_sign_two_values_of_a_random_slot_are_not_convicted(
    monkeypatch, tmp_path, policy_type
):
    counter = itertools.count(1)
    edit_slot(monkeypatch, lambda _, seed: seed + np.uint8(next(counter)))
    cluster = create_audited_cluster(policy_type)

    async def run_scenario():
        cluster.start_nodes()
        for index in HOSTS:
            cluster.start_participant(index, is_auditor=True)
        cluster.start_participant(0, name="clone")
        assert not get_convictions(await wait_for_completion(cluster))
        assert "varying_result" in list_problems(cluster)
        await export_run(cluster.create_session("user"), cluster.run, tmp_path)

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [HOSTS, (1, 2), HOSTS])
    assert replay_export(tmp_path, reexecute=True).final_rounds == 3


@ALL_VERSIONS
@pytest.mark.parametrize("phase", ["open", "committed", "final"])
def test_equivocation_on_a_single_result_holds_finality_and_convicts(phase, policy_type):
    cluster = create_audited_cluster(policy_type)

    async def run_scenario():
        cluster.start_nodes()
        behaviors = [Equivocate(phase=phase, first_round=1, last_round=1)]
        for index in HOSTS:
            cluster.start_participant(index, is_auditor=True, behaviors=behaviors[index:])
        cluster.kill_process("referee-0")
        state = await cluster.wait_for_state(lambda state: state.suspicions)
        final_round = state.final_round
        await asyncio.sleep(5 * ROUND_MS / 1000)
        assert (state.convictions, state.final_round) == ({}, final_round)
        cluster.start_node("referee-0")
        await cluster.wait_for_state(lambda state: state.convictions)
        return await wait_for_completion(cluster)

    state = cluster.loop.run(run_scenario())
    assert {i: item.offence for i, item in state.convictions.items()} == {0: Offence.EQUIVOCATION}
    assert not state.suspicions


def test_equivocation_on_an_unfilled_slot_with_removed_data_convicts():
    cluster = create_cluster(
        recipe=build_decoder_recipe(), policy_type=PolicyV2, start_host_count=1, last_round=1
    )
    keyed_run, spec = cluster.keyed_run, cluster.run.manifest.recipe.dataset
    ranges = (ChunkRange(0, kept_index := count_chunks(spec) - 2),)
    offsets = range(0, kept_index * spec.chunk_bytes, spec.chunk_bytes)
    digests = tuple(hash_chunk(keyed_run.text[start:][: spec.chunk_bytes]) for start in offsets)
    actions = (
        ExcludeData(ranges, kept_index + 1),
        RemoveData(RemovedChunks(ranges, digests), (RoundReaders(1, (0,)),)),
    )

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await wait_for_completion(cluster)
        session = cluster.create_session("aggregator-0")
        for number, action in enumerate(actions, 1):
            order = keyed_run.owner_key.sign(cluster.run.run_id, Order(number, action))
            await session.call_replica(SUBMIT_ORDER, OrderRequest(order))
        await ManualAuditor(cluster, 50).enroll()
        slot = Slot(1, cluster.run.manifest.initial_checkpoint.compute_weights_digest(), 50)
        headers = (keyed_run.sign_as(50, build_header(slot, 50, item).body) for item in "ab")
        command = entries.SuspectEquivocation(EquivocationProof(*headers))
        await asyncio.sleep(1)
        await session.call_replica(PROPOSE, ProposeRequest(command))
        await cluster.wait_for_state(lambda state: state.convictions, 10 * ROUND_MS)

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize(
    ("round_number", "is_varying", "is_convicted"),
    [(2, False, True), (2, True, False), (1, False, False)],
    ids=["single_result", "varying", "beyond_history_bound"],
)
def test_late_pair_for_a_hosts_own_final_slot_is_tried(
    monkeypatch, tmp_path, round_number, is_varying, is_convicted
):
    counter = itertools.count(1, is_varying)
    edit_slot(monkeypatch, lambda _, seed: seed + np.uint8(next(counter)))
    cluster = create_audited_cluster(host_count=1, history_bound=2, backlog_bound=2)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(1)
        state, session = await wait_for_completion(cluster), cluster.create_session("user")
        enrollment = cluster.keyed_run.build_enrollment(0, is_host=True, is_auditor=False)
        await session.call_replica(ENROLL, EnrollRequest(enrollment))
        base_digest = (await fetch_task(cluster, round_number, 1)).header.body.slot.base_digest
        bodies = (build_header(Slot(round_number, base_digest, 0), 0, item).body for item in "ab")
        headers = [cluster.keyed_run.sign_as(0, body) for body in bodies]
        get_detector(cluster, "aggregator-0").add_headers(headers)
        await asyncio.sleep(10)
        assert (0 in state.convictions, bool(state.variations)) == (is_convicted, is_varying)
        assert not state.suspicions
        await export_run(session, cluster.run, tmp_path)

    cluster.loop.run(run_scenario())
    assert replay_export(tmp_path, reexecute=True).final_rounds == 3


def start_script():
    script = AuditScript(2, 1)
    script.apply(REVISION)
    return script, script.open_round().base_digest


def test_suspicions_are_bounded_and_logged_once():
    script, base_digest = start_script()
    command = build_equivocation_command(script.state, build_proof(1, base_digest))
    AuditScript(2, 1).expect_rejection(command, "needs revision 1")
    script.apply(command)
    script.expect_rejection(command, "is trying the slot")
    script.apply(entries.RecordVariation(command.proof.first))
    assert not script.state.suspicions
    assert build_equivocation_command(script.state, command.proof) is None
    with pytest.raises(RejectedCommandError, match="varies"):
        check_request(script.state, entries.RecordEquivocation(command.proof), ())
    for number in range(2, 2 + MAX_SUSPICIONS_PER_EXECUTOR):
        script.apply(build_equivocation_command(script.state, build_proof(number), is_final=True))
    assert exceeds_suspicion_limit(script.state, entries.SuspectEquivocation(build_proof(99)))
    script.convict_participant(0)
    assert not script.state.suspicions


def test_only_a_slot_of_the_key_is_tried_and_no_slot_of_a_lost_history_convicts():
    script, base_digest = start_script()
    for arguments in ((2, base_digest), (1,), (1, base_digest, 1), (1, base_digest, 9)):
        assert build_equivocation_command(script.state, build_proof(*arguments)) is None
    script.accept_hosts([1])
    script.seal_round()
    assert build_equivocation_command(script.state, build_proof(1, base_digest, 1)) is None
    proof = build_proof(1, base_digest)
    assert build_equivocation_command(script.state, proof) == entries.SuspectEquivocation(proof)
    lost_pair = (
        SigningKey(bytes(32)).sign(script.state.run_id, i.body, bytes(32))
        for i in (proof.first, proof.second)
    )
    assert build_equivocation_command(script.state, EquivocationProof(*lost_pair)) is None
    script.apply_order(Revoke((0,)))
    assert build_equivocation_command(script.state, proof) is None
    proof = build_proof(1, base_digest, host_index=1000)
    assert build_equivocation_command(script.state, proof) == entries.RecordEquivocation(proof)


def test_variation_of_a_missed_slot_leaves_its_committed_round_unchanged():
    script, base_digest = start_script()
    script.accept_hosts([1])
    script.close_round()
    script.apply(build_equivocation_command(script.state, proof := build_proof(1, base_digest)))
    script.apply(entries.RecordVariation(proof.first))
    script.settle_rounds()
    assert (script.state.final_round, script.state.rollbacks) == (1, [])


def test_equivocation_on_a_base_that_the_round_never_had_leads_to_probation_once():
    script = AuditScript(2, 1)
    script.apply(entries.ActivateRevision(2))
    script.run_rounds()
    for round_number, is_banned in ((1, False), (2, True)):
        command = build_equivocation_command(script.state, proof := build_proof(round_number))
        assert command == entries.RecordUntriedEquivocation(proof)
        script.apply(command)
        assert 0 in script.state.convictions
        assert 0 not in script.state.rounds[1].contributions
        for check in list_struck_checks(script.state):
            script.reexecute_header(check.header)
        script.advance_time(script.state.policy.window_ms)
        assert (0 in script.state.convictions) == is_banned


def test_equivocation_on_an_abandoned_slot_of_a_final_round_is_logged():
    script = AuditScript(2, 1)
    script.apply(entries.ActivateRevision(2))
    script.run_rounds(2, fakes=[1])
    base_digest = script.get_header(2, 0).body.slot.base_digest
    for header in [script.get_header(number, 1) for number in (1, 2)]:
        script.reexecute_header(header)
    script.close_round()
    script.run_rounds()
    script.settle_rounds()
    assert script.state.final_round == 2
    script.apply(build_equivocation_command(script.state, build_proof(2, base_digest)))
    assert 0 in script.state.convictions


def test_suspicions_hold_finality_for_a_bounded_time_without_a_referee():
    script = AuditScript(4, 1)
    script.apply(entries.ActivateRevision(2))
    script.run_rounds(hosts=[1])
    round_ms, base_digest = script.state.policy.round_ms, script.state.rounds[1].base_digest
    for index in (0, 2):  # The second does not extend the wait.
        headers = (build_header(Slot(1, base_digest, index), index, variant) for variant in "ab")
        script.apply(build_equivocation_command(script.state, EquivocationProof(*headers)))
        script.answer_audits()
        assert (script.get_finality_code(), script.state.convictions) == ("dispute", {})
        script.advance_time(TRIAL_TIMEOUT_ROUND_COUNT // 2 * round_ms)
    assert script.get_finality_code() is None
    assert list(script.state.convictions) == [0, 2]
    script.advance_time(script.state.policy.window_ms)
    assert all(map(script.state.audits.is_on_probation, (0, 2)))


@pytest.mark.parametrize("is_restarted", [False, True])
@run_simulated
async def test_equivocation_beyond_the_bound_is_logged_once_another_is_settled(is_restarted):
    cluster = await Cluster().start()
    cluster.replica.open_round()
    proofs = [build_proof(2 + index) for index in range(MAX_SUSPICIONS_PER_EXECUTOR)]
    for proof in proofs:
        cluster.replica.append(entries.SuspectEquivocation(proof))
    await asyncio.sleep(1)
    headers = [cluster.build_uploads(0, variant)[0].header for variant in "ab"]
    get_detector(cluster, 0).add_headers(headers)
    await asyncio.sleep(10)
    assert cluster.state.suspicions == proofs
    if is_restarted:
        cluster.crash_node(0)
        cluster.start_node(0)
    cluster.replica.append(entries.RecordVariation(proofs[0].first))
    await asyncio.sleep(10)
    assert cluster.state.suspicions == [*proofs[1:], EquivocationProof(*headers)]


def test_trial_that_holds_finality_precedes_the_rechecks_of_final_contributions():
    cluster = create_audited_cluster()

    async def run_scenario():
        cluster.start_nodes()
        for index in HOSTS:
            cluster.start_participant(index, is_auditor=True)
        await wait_for_completion(cluster)
        cluster.nodes["referee-0"].engine.pace = lambda job: 10
        tasks = [await fetch_task(cluster, number, i) for number in (1, 2, 3) for i in HOSTS]
        first = tasks[0].header
        context = cluster.participants[0].participant._context
        second = context.sign_statement(build_header(first.body.slot, 0, "b").body)
        rechecks = tuple(Recheck(task.header, task.stripe_weights) for task in tasks[1:])
        session, proof = cluster.create_session("replica-0"), EquivocationProof(first, second)
        for command in (RequestRechecks(rechecks), entries.SuspectEquivocation(proof)):
            await session.call_replica(LEADER_PROPOSE, ProposeRequest(command))
        state = await cluster.wait_for_state(lambda state: state.convictions)
        assert len(rechecks) - len(state.audits.rechecks) <= RefereeSettings().max_reexecutions

    cluster.loop.run(run_scenario())
