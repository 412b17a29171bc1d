"""The referee's verdicts on slots that read a replacement of excluded data."""

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol import orders
from roundledger.protocol.amendments import NO_AMENDMENTS, Amendments
from roundledger.protocol.api import participation
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.takedowns import ChunkRange, Exclusion, list_range_indexes
from roundledger.training.dataset import WholeDataset, count_chunks
from roundledger.training.exclusions import ChunkMap
from roundledger.training.held_out_loss import measure_loss
from roundledger.training.registry import load_program
from roundledger.training.sequential import SequentialRun
from tests.client.scenarios import build_decoder_recipe, create_cluster
from tests.referee.scenarios import ManualAuditor, record_verdicts, wait_for_offences
from tests.support.runs import TEST_TEXT

CHALLENGER = 50


def challenge_without_exclusion(prepare=lambda cluster: None):
    """Return the offences after an auditor that ignores the exclusion has challenged host 0."""
    recipe = build_decoder_recipe()
    cluster = create_cluster(
        recipe=recipe, policy_type=PolicyV2, start_host_count=1, move_timeout_ms=100_000
    )
    chunk_count = recipe.dataset.byte_count // recipe.dataset.chunk_bytes
    action = orders.ExcludeData((ChunkRange(0, chunk_count - 1),), chunk_count)
    order = cluster.keyed_run.owner_key.sign(cluster.run.run_id, orders.Order(1, action))

    async def fetch_empty_map(_, round_number):
        return ChunkMap(NO_AMENDMENTS, round_number)

    async def run_scenario():
        cluster.start_nodes()
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        auditor.resources.exclusions.fetch_chunk_map = fetch_empty_map
        request = participation.OrderRequest(order)
        await auditor.session.call_replica(participation.SUBMIT_ORDER, request)
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.head_round)
        prepare(cluster)
        auditor.start_responding(await auditor.open_challenge(1, 0))
        return await wait_for_offences(cluster, 1)

    return cluster.loop.run(run_scenario())


def test_correct_host_that_answers_every_question_is_not_convicted(monkeypatch):
    monkeypatch.setattr("roundledger.client.duties.responder.MappedDataset", type(None))

    def slow_referee(cluster):
        cluster.nodes["referee-0"].engine.pace = lambda job: 10

    assert challenge_without_exclusion(slow_referee) == {CHALLENGER: Offence.FALSE_CHALLENGE}


def test_referee_that_lost_its_only_exclusion_convicts_nobody():
    def drop_exclusion(cluster):
        async def fetch_empty_map(_, round_number):
            return ChunkMap(NO_AMENDMENTS, round_number)

        evaluator = cluster.nodes["referee-0"]._evaluator
        evaluator.resources.exclusions.fetch_chunk_map = fetch_empty_map
        get_state = evaluator._get_state
        evaluator._get_state = lambda: replace(get_state(), exclusions=())

    with pytest.raises(ExceptionGroup) as caught:
        challenge_without_exclusion(drop_exclusion)
    assert caught.group_contains(CorruptMemoryError, match="another source")


@pytest.mark.parametrize(("operation_offset", "has_proof"), [(0, False), (3, False), (4, True)])
def test_no_logged_proof_holds_the_text_or_its_tokens(operation_offset, has_proof):
    recipe = build_decoder_recipe()
    cluster = create_cluster(recipe=recipe, policy_type=PolicyV2, move_timeout_ms=100_000)
    names = [operation.name for operation in load_program(recipe).graph.steps[0].operations]
    tokens_index = names.index("step0/tokens")
    verdicts = record_verdicts(cluster)

    async def run_scenario():
        cluster.start_nodes()
        cluster.nodes["referee-0"].engine.pace = lambda job: 10
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        behavior = CorruptOperation(step_index=0, operation_index=tokens_index + operation_offset)
        cluster.start_participant(0, behaviors=[behavior])
        auditor.start_responding(await auditor.open_challenge(1, 0))
        return await wait_for_offences(cluster, 1)

    assert list(cluster.loop.run(run_scenario())) == [0]
    assert any(verdict.fraud_proofs for verdict in verdicts) == has_proof


def test_mapping_a_chunk_scans_no_ranges():
    """The referee maps every held-out chunk on its event loop, for each loss."""
    ranges = tuple(ChunkRange(5 * index, 5 * index + 1 + index % 3) for index in range(4000))
    chunk_map = ChunkMap(Amendments((Exclusion(1, ranges, 19_000),)), 1)
    excluded = set(list_range_indexes(ranges))
    kept = [index for index in range(19_000) if index not in excluded]
    chunk_map._ranges = None
    assert list(map(chunk_map.map_index, range(21_000))) == [
        kept[index % len(kept)] if index in excluded else index for index in range(21_000)
    ]


def test_loss_reads_no_training_data_after_an_exclusion_of_held_out_data():
    recipe = build_decoder_recipe()
    run = SequentialRun(recipe, WholeDataset(TEST_TEXT))
    ranges, chunk_bytes = run.program.get_held_out_ranges(), recipe.dataset.chunk_bytes
    training_chunk_count = min(item.start for item in ranges) // chunk_bytes
    last_index = count_chunks(recipe.dataset) - 1
    assert training_chunk_count < last_index
    excluded = ChunkRange(last_index, last_index + 1)
    chunk_map = ChunkMap(Amendments((Exclusion(1, (excluded,), training_chunk_count),)), 1)
    training_bytes = training_chunk_count * chunk_bytes
    losses = [
        measure_loss(run.program, run.weights, chunk_map.build_view(WholeDataset(text), ranges))
        for text in (TEST_TEXT, bytes(training_bytes) + TEST_TEXT[training_bytes:])
    ]
    assert losses[0] == losses[1]
    assert losses[0].micronats and not losses[0].failure
    everything = ChunkRange(training_chunk_count, last_index + 1)
    chunk_map = ChunkMap(Amendments((Exclusion(1, (everything,), training_chunk_count),)), 1)
    dataset = chunk_map.build_view(WholeDataset(TEST_TEXT), ranges)
    micronats, failure = measure_loss(run.program, run.weights, dataset)
    assert micronats is None and "is excluded" in failure
