"""A final contribution counts as unverified again once its executor and auditor are convicted."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.harness.scripted import ParticipantSpec
from roundledger.ledger.state import decode_state
from roundledger.protocol.api.participation import SUBMIT_CHALLENGE, ChallengeRequest
from roundledger.protocol.api.reads import GET_ROUND, RoundRead
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.verify.checkpoints.fetch import CheckpointRefusedError, Selection, fetch_checkpoint
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import create_cluster, wait_for_completion
from tests.referee.scenarios import ManualAuditor, fetch_task
from tests.support.convictions import get_convictions
from tests.support.runs import build_test_run
from tests.verify.test_replay import forge_export


def test_fake_that_convicted_colluders_finalized_is_not_fully_verified(tmp_path, monkeypatch):
    audit = AuditPolicy(sample_ppm=MILLION, repeat_ppm=0)
    cluster = create_cluster(last_round=2, audit=audit)
    selection, root = Selection(1, fully_verified=True), tmp_path / "export"

    async def play_scenario():
        cluster.start_nodes()
        cluster.start_participant(9, is_host=False, is_auditor=True, behaviors=[PassFakes()])
        await cluster.wait_for_state(lambda state: state.active_auditors)
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        await wait_for_completion(cluster)
        session = cluster.create_session("user")
        await fetch_checkpoint(session, cluster.run, tmp_path / "before", selection)

        await (await ManualAuditor(cluster, 50).enroll()).open_challenge(2, 0)
        await cluster.wait_for_state(lambda state: set(get_convictions(state)) == {0, 9})
        for _ in range(2):
            with pytest.raises(CheckpointRefusedError, match="nobody re-executed 1 of the 1"):
                await fetch_checkpoint(session, cluster.run, tmp_path / "after", selection)
            reply = await session.call_replica(GET_ROUND, RoundRead(1))
            assert (reply.summary.reexecuted_count, reply.reexecuted_hosts) == (0, ())
            for name in cluster.run.manifest.list_replica_names():
                cluster.kill_process(name)
                cluster.start_node(name)
            await asyncio.sleep(3)
        return (await export_run(session, cluster.run, root)).finalization

    finalization = cluster.loop.run(play_scenario())
    assert (finalization.reexecuted_count, finalization.unaudited_convicted_count) == (0, 2)
    assert replay_export(root).unaudited_count == 2
    released_counts = {
        "reexecuted_count": 1,
        "lineage_reexecuted_count": 2,
        "unaudited_convicted_count": 0,
    }
    forge_export(cluster.keyed_run, root, **released_counts)
    assert replay_export(root).unaudited_count == 2

    def decode_as_version_2(data):
        return replace(decode_state(data), manifest=build_test_run(PolicyV2()).run.manifest)

    monkeypatch.setattr("roundledger.verify.replaying.replay.decode_state", decode_as_version_2)
    with pytest.raises(VerificationError, match="contradicts the fields reexecuted_count"):
        replay_export(root)


def test_version_1_export_replays_with_either_count_of_a_hidden_false_pass(tmp_path):
    cluster = create_cluster(
        last_round=2, start_host_count=2, audit=AuditPolicy(sample_ppm=MILLION, repeat_ppm=0)
    )

    async def play_scenario():
        cluster.start_nodes()
        cluster.start_participant(9, is_host=False, is_auditor=True, behaviors=[PassFakes()])
        await cluster.wait_for_state(lambda state: state.active_auditors)
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        cluster.start_participant(1)
        await wait_for_completion(cluster)
        session, task = cluster.create_session("user"), await fetch_task(cluster, 2, 1)
        key = ParticipantSpec(cluster.build_invitation(9)).derive_signing_key()
        challenge = Challenge(9, task.header, SlotResult(bytes(32), bytes(32)))
        request = ChallengeRequest(key.sign(cluster.run.run_id, challenge))
        await session.call_replica(SUBMIT_CHALLENGE, request)
        await cluster.wait_for_state(lambda state: 9 in get_convictions(state))
        await (await ManualAuditor(cluster, 50).enroll()).open_challenge(2, 0)
        await cluster.wait_for_state(lambda state: state.advisories)
        session.observe_position(cluster.observer.state.position)
        return (await export_run(session, cluster.run, tmp_path)).finalization

    assert cluster.loop.run(play_scenario()).lineage_reexecuted_count == 0
    forge_export(cluster.keyed_run, tmp_path, reexecuted_count=1, lineage_reexecuted_count=2)
    assert replay_export(tmp_path).unaudited_count == 4
