"""A dispute about a tiled operation ends in a proof about one leaf."""

import pytest
from msgspec.structs import replace

from benchmarks.llama_models import create_program
from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.api import disputes
from roundledger.protocol.encoding import decode_canonical, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import MAX_WITNESS_BYTES
from roundledger.protocol.recipe import LARGE_MODEL_UPDATE_CODEC, SPREAD_NORM_CAP
from roundledger.training import step_trace
from roundledger.training.hash_tree import list_descendants
from roundledger.training.tiles import TileWitness, ValueTree, estimate_proof_bytes
from tests.support.games import CHALLENGER, EXECUTOR, GameFixture, play_game

SETTINGS = {"context_length": 64, "training_tokens": 512, "validation_tokens": 128}


@pytest.fixture(scope="module")
def fixture():
    return GameFixture("llama", SETTINGS, stripe_count=2)


def corrupt_element(value):
    result, index = value.flatten(), 2 * value.size // 3
    hundred = 0x42C8 if value.dtype == "int16" else 100  # int16 holds the bits of a bfloat16.
    result[index] = hundred if result[index] != hundred else 1
    return result.reshape(value.shape)


def list_kinds(program):
    """Return the position of the last operation of each kind."""
    return {
        operation.name.rpartition("/")[2]: (step_index, index)
        for step_index, step in enumerate(program.graph.steps)
        for index, operation in enumerate(step.operations)
    }


def create_game(fixture, kind, liar=EXECUTOR):
    faulty = corrupt_operation(fixture.program, *list_kinds(fixture.program)[kind], corrupt_element)
    programs = (faulty, fixture.program) if liar == EXECUTOR else (fixture.program, faulty)
    return fixture.create_game(*programs)


def verify_proof(fixture, proof):
    public_key = fixture.public_keys[proof.party_index]
    verify_fraud_proof(fixture.run.run_id, fixture.program, proof, public_key)


def test_a_fault_in_each_kind_of_operation_convicts_only_its_party(fixture):
    for index, (kind, position) in enumerate(list_kinds(fixture.program).items()):
        liar = (EXECUTOR, CHALLENGER)[index % 2]
        (proof,) = play_game(*create_game(fixture, kind, liar)).fraud_proofs
        name = fixture.program.graph.get_operation(*position).name
        assert (proof.operation_name, proof.party_index) == (name, liar)
        verify_proof(fixture, proof)


@pytest.mark.parametrize("liar", [EXECUTOR, CHALLENGER])
def test_a_wrong_byte_of_a_balanced_update_has_a_tile_proof(liar):
    codec_fields = {"update_codec": LARGE_MODEL_UPDATE_CODEC, "norm_cap": SPREAD_NORM_CAP}
    fixture = GameFixture("llama", SETTINGS, stripe_count=2, **codec_fields)
    # The kind of the operation update/1.
    (proof,) = play_game(*create_game(fixture, "1", liar)).fraud_proofs
    assert (proof.operation_name, proof.party_index) == ("update/1", liar)
    verify_proof(fixture, proof)


def test_parties_that_keep_no_values_descend_through_several_exchanges(fixture, monkeypatch):
    expected = play_game(*create_game(fixture, "update_means.0"))
    monkeypatch.setattr(step_trace, "MAX_RETAINED_BYTES", 0)
    for module in ("party", "tile_search"):
        monkeypatch.setattr(f"roundledger.dispute.{module}.SUBTREE_DEPTH", 3)
    game = play_game(*create_game(fixture, "update_means.0"))
    assert game.fraud_proofs == expected.fraud_proofs != ()
    assert game.exchange_count > expected.exchange_count


def test_no_tile_proof_holds_against_the_honest_party(fixture):
    game, parties = create_game(fixture, "multiply_matrices.0")
    (proof,) = play_game(game, parties).fraud_proofs
    body, honest = proof.claim.body, parties[CHALLENGER]
    position = (body.step_index, proof.operation_index)
    answer = honest.answer_question(disputes.ClaimsQuestion(body.step_index, body.operation_counts))
    with pytest.raises(VerificationError, match="not part of the signed claim"):
        verify_proof(fixture, replace(proof, claim=answer.claim))

    witness = decode_canonical(proof.witness, TileWitness)
    tree = ValueTree(fixture.program.graph.get_operation(*position).output_type)
    leaves = honest.answer_question(disputes.SubtreeQuestion(*position, 0, len(tree.root))).digests
    digests = dict(zip(list_descendants(tree.root, disputes.SUBTREE_DEPTH), leaves, strict=True))
    witness = replace(witness, claim=tree.build_claim(witness.claim.leaf_index, digests))
    with pytest.raises(VerificationError, match="is consistent"):
        verify_proof(fixture, replace(proof, claim=answer.claim, witness=encode(witness)))

    first, *others = witness.inputs.regions
    regions = (replace(first, leaves=bytes(len(first.leaves))), *others)
    witness = replace(witness, inputs=replace(witness.inputs, regions=regions))
    with pytest.raises(VerificationError, match="does not match digest"):
        verify_proof(fixture, replace(proof, claim=answer.claim, witness=encode(witness)))


@pytest.mark.parametrize("field", ["state", "digests"])
@pytest.mark.parametrize("tail", [(), (bytes(32),)])
def test_a_subtree_that_contradicts_the_claim_aborts_the_game(fixture, field, tail):
    def edit_answers(question, answers):
        if isinstance(question, disputes.SubtreeQuestion):
            digests = (*getattr(answers[EXECUTOR], field)[:-1], *tail)
            answers[EXECUTOR] = replace(answers[EXECUTOR], **{field: digests})
        return answers

    game = play_game(*create_game(fixture, "compute_swiglu.0"), edit_answers)
    assert not game.fraud_proofs
    assert "party 0 cannot open" in game.abort_reason


@pytest.mark.parametrize(("shape", "batch_size"), [("1.2b", 4), ("1.2b", 16), ("3b", 4)])
def test_every_operation_of_the_largest_shapes_has_a_small_proof(shape, batch_size):
    settings = {"batch_size": batch_size, "context_length": 1024, "layer_count": 1}
    graph = create_program(shape, local_steps=1, **settings).graph
    operations = [item for step in graph.steps for item in step.operations if item.tiling]
    sizes = {item.name: estimate_proof_bytes(graph, item) for item in operations}
    assert {name: size for name, size in sizes.items() if size > 0.95 * MAX_WITNESS_BYTES} == {}


@pytest.mark.parametrize("step_index", [0, 1])
def test_every_operation_that_reads_a_copy_of_the_tokens_exposes_data(step_index):
    graph = create_program("narrow", local_steps=2).graph
    operations = list(graph.steps[step_index].operations)
    copies = {item.name for item in operations if "select_tokens" in item.name}
    readers = [item for item in operations if copies.intersection(item.inputs)]
    assert len(copies) == 2 and len(readers) >= 3
    exposing = list(filter(graph.exposes_data, operations))
    assert exposing[3:] == readers
