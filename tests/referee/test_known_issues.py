"""Open bugs and limits of audits and disputes. Each test asserts what the product lacks."""

from roundledger.harness.behaviors import CorruptOperation, IgnoreAudits
from roundledger.protocol import entries
from roundledger.protocol.amendments import Amendments
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.manifest import Policy, Rederivation
from roundledger.protocol.orders import Pardon
from roundledger.protocol.takedowns import ChunkRange, Exclusion
from roundledger.training.dataset import WholeDataset, count_chunks
from roundledger.training.exclusions import ChunkMap
from roundledger.training.held_out_loss import measure_loss
from roundledger.training.sequential import SequentialRun
from tests.audits.script import AuditScript
from tests.audits.test_revision import REVISION
from tests.client.scenarios import (
    build_decoder_recipe,
    wait_for_completion,
)
from tests.referee import test_final_fakes
from tests.referee.scenarios import ManualAuditor, wait_for_offences
from tests.referee.test_confirmations import can_volunteer_start, wait_for_rounds
from tests.referee.test_final_fakes import start_colluding_auditors
from tests.referee.test_late_games import create_disputable_cluster
from tests.referee.test_mistakes import create_audited_cluster
from tests.referee.test_second_opinions import run_with_wrong_nodes
from tests.replica.test_due_rechecks import (
    convict_participants,
    create_single_auditor_cluster,
    finalize_fakes,
)
from tests.support.convictions import get_convictions
from tests.support.known_issues import check_precondition, expect_failure
from tests.support.runs import TEST_TEXT

plugin_referee = test_final_fakes.plugin_referee
CHALLENGER = 50


@expect_failure("a header has no signing time")
def test_equivocation_after_a_pardon_in_a_round_that_it_covers_convicts():
    script = AuditScript(2, 1)
    script.apply(REVISION)
    script.open_round()
    script.convict_participant(0)
    script.apply_order(Pardon((0,)))
    proof = EquivocationProof(*(script.build_header(0, variant) for variant in "ab"))
    script.append(entries.RecordEquivocation(proof))
    assert 0 in script.state.convictions


@expect_failure("no trusted node re-executes a contribution that its drawn auditor has passed")
def test_fake_that_a_colluding_auditor_passes_does_not_become_final():
    script = AuditScript(1, 1)
    script.apply(REVISION)
    script.run_rounds(fakes=[0])
    script.settle_rounds()
    assert script.state.final_round == 0


@expect_failure("only a verdict against the executor asks the other referees")
def test_wrong_referee_beside_a_wrong_host_convicts_no_challenger(monkeypatch):
    state = run_with_wrong_nodes(monkeypatch, ("referee-0", "participant-0"))
    assert 1 not in get_convictions(state)


@expect_failure("version 1 rechecks no final contribution")
def test_final_fake_of_version_1_gets_an_advisory_after_its_pass_is_void():
    cluster = create_single_auditor_cluster(host_count=2, policy_type=Policy)

    async def run_scenario():
        await finalize_fakes(cluster, honest_indexes=[2])
        cluster.start_node("referee-0")
        await convict_participants(cluster, cluster.create_session("replica-0"))
        await wait_for_rounds(40)
        check_precondition(1 in cluster.observer.state.convictions, "the passer is convicted")
        assert cluster.observer.state.advisories

    cluster.loop.run(run_scenario())


@expect_failure("the ledger cannot tell a run of fakes from a wrong installation")
def test_volunteer_starts_in_a_plugin_run_of_fakes_without_an_order(plugin_referee):
    cluster = create_audited_cluster()

    async def run_scenario():
        await start_colluding_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index, behaviors=[CorruptOperation()])
        await wait_for_completion(cluster)
        await wait_for_rounds(20)
        assert await can_volunteer_start(cluster)

    cluster.loop.run(run_scenario())


@expect_failure("an idle referee takes over only after 40 round lengths")
def test_idle_referee_takes_the_overdue_audits_of_a_silent_auditor():
    cluster = create_audited_cluster(host_count=2)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(7, is_host=False, is_auditor=True, behaviors=[IgnoreAudits()])
        for index in range(2):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.head_round)
        await wait_for_rounds(20)  # Ten times `audit_timeout_ms`.
        assert cluster.observer.state.final_round

    cluster.loop.run(run_scenario())


@expect_failure("the referee is no substitute")
def test_recomputed_round_commits_without_an_online_volunteer():
    cluster = create_disputable_cluster(last_round=2, rederivation=Rederivation.FULL)

    async def run_scenario():
        cluster.start_nodes()
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        cluster.start_participant(1)
        await cluster.wait_for_state(lambda state: state.head_round == 2)
        for index in range(2):
            cluster.kill_process(f"participant-{index}")
        await auditor.open_challenge(1, 0)
        await wait_for_offences(cluster, 1)
        await wait_for_rounds(50)
        assert cluster.observer.state.head_round == 2

    cluster.loop.run(run_scenario())


@expect_failure("an excluded chunk maps to a chunk of the training data")
def test_loss_reads_no_training_data_after_an_exclusion_of_held_out_data():
    recipe = build_decoder_recipe()
    run = SequentialRun(recipe, WholeDataset(TEST_TEXT))
    ranges, chunk_bytes = run.program.get_held_out_ranges(), recipe.dataset.chunk_bytes
    training_chunk_count = min(item.start for item in ranges) // chunk_bytes
    last_index = count_chunks(recipe.dataset) - 1
    check_precondition(training_chunk_count < last_index, "two chunks hold held-out data")
    excluded = ChunkRange(last_index, last_index + 1)
    chunk_map = ChunkMap(Amendments((Exclusion(1, (excluded,), training_chunk_count),)), 1)
    training_bytes = training_chunk_count * chunk_bytes
    losses = [
        measure_loss(run.program, run.weights, chunk_map.build_view(WholeDataset(text), ranges))
        for text in (TEST_TEXT, bytes(training_bytes) + TEST_TEXT[training_bytes:])
    ]
    assert losses[0] == losses[1]
