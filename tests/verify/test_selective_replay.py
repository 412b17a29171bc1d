"""Replay of a version 2 run in which final updates rest on abandoned commits."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import CorruptOperation, Equivocate
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.ledger import rollback
from roundledger.protocol.api.stripes import GET_UPDATES
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2, Rederivation
from roundledger.protocol.replies import NotFoundError
from roundledger.verify import downloads
from roundledger.verify.checkpoints.fetch import Selection, fetch_checkpoint
from roundledger.verify.evidence.findings import verify_evidence
from roundledger.verify.exporting.export import export_run
from roundledger.verify.programs import load_verified_program
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import (
    ROUND_MS,
    build_decoder_recipe,
    start_auditors,
    wait_for_completion,
)
from tests.referee.scenarios import ManualAuditor
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import build_test_run
from tests.verify.conftest import FinishedRun
from tests.verify.test_replay import forge_export

ROUND_COUNT, OFFENDER, HONEST_HOST = 4, 0, 1


def train_with_late_conviction(root, behaviors, rederivation=Rederivation.SELECTIVE):
    """The offender equivocates in round 3, before any audit."""
    policy = PolicyV2(
        round_ms=ROUND_MS,
        window_ms=4 * ROUND_MS,
        substitute_timeout_ms=ROUND_MS,
        audit_timeout_ms=2 * ROUND_MS,
        move_timeout_ms=ROUND_MS,
        start_host_count=3,
        last_round=ROUND_COUNT,
        audit=AuditPolicy(sample_ppm=MILLION),
        rederivation=rederivation,
    )
    keyed_run = build_test_run(policy, recipe=build_decoder_recipe(stripe_count=2))
    cluster = SimulatedCluster(SimulatedLoop(0), keyed_run)

    async def play_scenario():
        cluster.start_nodes()
        challenger = await ManualAuditor(cluster, 50).enroll()
        equivocation = Equivocate(phase="committed", first_round=3)
        cluster.start_participant(OFFENDER, behaviors=[*behaviors, equivocation])
        for index in (1, 2):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.convictions)
        start_auditors(cluster)
        await wait_for_completion(cluster)
        await asyncio.sleep(1)
        challenger.program = corrupt_operation(challenger.program, 0, 0)
        await challenger.open_challenge(3, HONEST_HOST)
        await cluster.wait_for_state(lambda state: 50 in state.convictions)
        await asyncio.sleep(1)

    cluster.loop.run_until_complete(play_scenario())
    run = FinishedRun(cluster, root, root)
    run.query_cluster(export_run, root)
    return run


@pytest.fixture(scope="module")
def selective_run(tmp_path_factory):
    run = train_with_late_conviction(tmp_path_factory.mktemp("selective"), [])
    yield run
    run.cluster.loop.close()


@pytest.mark.parametrize("reexecute", [False, True])
def test_replay_derives_the_abandoned_bases(selective_run, reexecute):
    assert selective_run.cluster.observer.final_rounds[2].base_commit
    counts = replay_export(selective_run.export, reexecute=reexecute).checked_counts
    assert counts["retained_commits"] >= 2
    assert counts["referee_reexecutions"] > counts["struck_contributions"] >= 3


def test_proofs_hold_for_a_base_that_is_not_the_parent(selective_run):
    inclusion = selective_run.query_cluster(
        lambda session, _: downloads.fetch_inclusion_evidence(session, 3, HONEST_HOST)
    )
    conviction = selective_run.query_cluster(downloads.fetch_conviction_evidence, OFFENDER)
    assert verify_evidence(inclusion, selective_run.owner_key).kind == "inclusion"
    assert verify_evidence(conviction, selective_run.owner_key).kind == "equivocation"


def test_changed_struck_update_is_named_and_repaired(selective_run, tmp_path):
    root = shutil.copytree(selective_run.export, tmp_path / "export")
    first, second, *_ = (root / "struck").iterdir()
    first.write_bytes(second.read_bytes())
    with pytest.raises(RoundledgerError, match=f"{first.name}: the content does not match"):
        replay_export(root)
    selective_run.query_cluster(export_run, root)
    assert replay_export(root).final_rounds == ROUND_COUNT


def test_replay_accepts_the_recomputation_after_a_struck_fake(tmp_path):
    run = train_with_late_conviction(tmp_path, [CorruptOperation(1, 5, first_round=2)])
    assert [taint.first_round for taint in run.cluster.observer.state.taints][-1] == 3
    run.cluster.loop.close()
    assert replay_export(tmp_path, reexecute=True).checked_counts["retained_commits"] == 1


def test_replay_exposes_a_ledger_rule_that_keeps_tainted_updates(tmp_path, monkeypatch):
    monkeypatch.setattr(rollback, "find_first_influenced_round", lambda *_: None)
    run = train_with_late_conviction(tmp_path, [CorruptOperation(1, 5, first_round=2)])
    run.cluster.loop.close()
    with pytest.raises(VerificationError, match=r"tainted commit .* of round 2"):
        replay_export(tmp_path)


def test_replay_exposes_a_draw_that_the_beacon_does_not_give(selective_run, tmp_path):
    def swap_auditors(command):
        if not isinstance(command, DrawAudits):
            return command
        draws = (
            replace(item, auditor_indexes=(OFFENDER,)) if item.round_number == ROUND_COUNT else item
            for item in command.draws
        )
        return replace(command, draws=tuple(draws))

    root = shutil.copytree(selective_run.export, tmp_path / "export")
    forge_export(selective_run.cluster.keyed_run, root, swap_auditors)
    with pytest.raises(VerificationError, match=r"ledger entry \d+: .*(draw|beacon)"):
        replay_export(root)


def test_checkpoint_of_another_run_is_refused(selective_run, finished_run, tmp_path):
    selective_run.query_cluster(fetch_checkpoint, tmp_path, Selection(1))
    with pytest.raises(VerificationError, match="another run"):
        replay_export(finished_run.export, checkpoint=tmp_path)


def test_another_release_of_the_program_accuses_nobody():
    manifest = replace(build_test_run(PolicyV2()).run.manifest, program_digest=bytes(32))
    with pytest.raises(VerificationError, match="behaves differently"):
        load_verified_program(manifest)


def test_draws_are_checked_across_spans(selective_run, tmp_path, monkeypatch):
    monkeypatch.setattr("roundledger.verify.exporting.export_ledger.SEGMENT_BYTES", 500)
    selective_run.query_cluster(export_run, tmp_path)
    assert replay_export(tmp_path) == replay_export(selective_run.export)


def prune_round_2(endpoint, request, reply):
    if endpoint is GET_UPDATES and request.round_number == 2:
        raise NotFoundError("pruned")
    return reply


def test_pruned_round_is_replayed_by_reexecution(selective_run, tmp_path):
    selective_run.query_mirror(prune_round_2, export_run, tmp_path)
    report, expected = replay_export(tmp_path, thread_count=2), replay_export(selective_run.export)
    assert report.final_checkpoint_digest == expected.final_checkpoint_digest
    assert report.checked_counts["reexecuted_contributions"] == 2
    assert report.checked_counts["pruned_updates"] == 2


def test_export_completes_a_round_that_earlier_servers_had_pruned(selective_run, tmp_path):
    for _ in range(2):
        selective_run.query_mirror(prune_round_2, export_run, tmp_path)
        assert len(list(tmp_path.rglob("*.pruned"))) == 1
    selective_run.query_cluster(export_run, tmp_path)
    assert not list(tmp_path.rglob("*.pruned"))
    assert replay_export(tmp_path) == replay_export(selective_run.export)


def test_missing_updates_with_unaudited_work_are_an_error(finished_run, tmp_path):
    with pytest.raises(NotFoundError):
        finished_run.query_mirror(prune_round_2, export_run, tmp_path)
