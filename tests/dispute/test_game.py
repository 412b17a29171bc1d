import math
from functools import cache, partial

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from roundledger.dispute import party as party_module
from roundledger.dispute.game import Game, split_interval
from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.harness.faulty_program import corrupt_operation, flip_bit, perturb_value
from roundledger.protocol.api.disputes import (
    ClaimsAnswer,
    ClaimsQuestion,
    CommitmentAnswer,
    CommitmentQuestion,
    WitnessAnswer,
    WitnessQuestion,
)
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.contributions import compute_trace_commitment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Policy
from tests.client.scenarios import SMALL_DECODER
from tests.support.games import CHALLENGER, EXECUTOR, GameFixture, play_game


@cache
def get_decoder_fixture():
    return GameFixture("decoder", SMALL_DECODER, stripe_count=2)


def list_findings(fixture, game):
    """Verify each fraud proof as an outsider would, and return its party and operation."""
    for proof in game.fraud_proofs:
        public_key = fixture.public_keys[proof.party_index]
        verify_fraud_proof(fixture.run.run_id, fixture.program, proof, public_key)
    assert bool(game.fraud_proofs) != bool(game.abort_reason)
    return [(proof.party_index, proof.operation_name) for proof in game.fraud_proofs]


def check_planted_fault(fixture, position, liar, corrupt_output=perturb_value):
    programs = {EXECUTOR: fixture.program, CHALLENGER: fixture.program}
    programs[liar] = corrupt_operation(fixture.program, *position, corrupt_output)
    game = play_game(*fixture.create_game(*programs.values()))
    name = fixture.program.graph.get_operation(*position).name
    assert list_findings(fixture, game) == [(liar, name)]
    arity = fixture.run.manifest.policy.dispute_arity
    search_depth = math.ceil(math.log(fixture.program.count_operations(position[0]), arity))
    assert game.exchange_count <= 2 + max(1, search_depth)


@pytest.mark.parametrize("liar", [EXECUTOR, CHALLENGER])
def test_fault_at_every_operation_names_that_operation_and_party(liar):
    fixture = get_decoder_fixture()
    for position in fixture.list_positions():
        check_planted_fault(fixture, position, liar)


def test_flipped_bit_at_any_operation_is_named_unless_the_header_stays_honest():
    fixture, flip_lowest_bit = get_decoder_fixture(), partial(flip_bit, 0)
    honest_result, positions = fixture.compute_result(fixture.program), fixture.list_positions()
    effective_positions = [
        position
        for position in positions
        if honest_result
        != fixture.compute_result(corrupt_operation(fixture.program, *position, flip_lowest_bit))
    ]
    assert len(effective_positions) > len(positions) // 5
    for position in effective_positions:
        check_planted_fault(fixture, position, EXECUTOR, flip_lowest_bit)


@pytest.mark.parametrize("arity", [2, 3, 16, 256])
@pytest.mark.parametrize("operation_count", [1, 2, 15, 16, 17])
def test_fault_is_found_at_every_arity_and_step_length(arity, operation_count):
    settings = {"parameter_count": 4096 * operation_count, "local_steps": 2}
    fixture = GameFixture("synthetic", settings, Policy(dispute_arity=arity), operation_count)
    for position in fixture.list_positions():
        check_planted_fault(fixture, position, EXECUTOR)


@given(start=st.integers(0, 10**6), length=st.integers(1, 10**6), arity=st.integers(2, 256))
def test_parts_of_an_interval_differ_by_at_most_one(start, length, arity):
    sizes = np.diff([start, *split_interval(start, start + length, arity), start + length])
    assert len(sizes) == min(arity, length)
    assert sizes.min() >= max(1, sizes.max() - 1)


def test_two_different_lies_about_one_operation_convict_both():
    fixture = get_decoder_fixture()
    programs = [
        corrupt_operation(fixture.program, 1, 9, corrupt_output)
        for corrupt_output in (perturb_value, np.zeros_like)
    ]
    game = play_game(*fixture.create_game(*programs))
    name = fixture.program.graph.get_operation(1, 9).name
    assert list_findings(fixture, game) == [(EXECUTOR, name), (CHALLENGER, name)]


def replace_claim(fixture, answer, **changes):
    return ClaimsAnswer(
        fixture.keyed_run.sign_as(CHALLENGER, replace(answer.claim.body, **changes))
    )


def replace_states(fixture, answer, first=None, last=None):
    """Replace either end of the claim's states with a tuple of digests."""
    digests = answer.claim.body.state_digests
    ends = digests[:1] if first is None else first, digests[-1:] if last is None else last
    return replace_claim(fixture, answer, state_digests=(*ends[0], *digests[1:-1], *ends[1]))


def change_story(fixture, answer):
    """Keep to the commitment, but not to the claim of the previous exchange."""
    counts = answer.claim.body.operation_counts
    is_whole_step = (counts[0], counts[-1]) == (0, fixture.program.count_operations(1))
    return answer if is_whole_step else replace_states(fixture, answer, last=(bytes(32),))


def remove_signature(fixture, answer):
    return ClaimsAnswer(replace(answer.claim, signature=bytes(64)))


INVALID_ANSWERS = {
    "silent at the start": (CommitmentQuestion, lambda f, a: None, "sent no CommitmentAnswer"),
    "silent in the search": (ClaimsQuestion, lambda f, a: None, "sent no ClaimsAnswer"),
    "silent at the end": (WitnessQuestion, lambda f, a: None, "sent no WitnessAnswer"),
    "wrong type": (ClaimsQuestion, lambda f, a: WitnessAnswer(b""), "sent no ClaimsAnswer"),
    "other step digests": (
        CommitmentQuestion,
        lambda f, a: CommitmentAnswer(a.step_digests[::-1]),
        "cannot open",
    ),
    "no states": (ClaimsQuestion, partial(replace_claim, state_digests=()), "contradicts"),
    "extra state": (
        ClaimsQuestion,
        lambda f, a: replace_states(f, a, first=a.claim.body.state_digests[:1] * 2),
        "contradicts",
    ),
    "other start": (ClaimsQuestion, partial(replace_states, first=(bytes(32),)), "contradicts"),
    "other end": (ClaimsQuestion, partial(replace_states, last=(bytes(32),)), "contradicts"),
    "changed story": (ClaimsQuestion, change_story, "contradicts"),
    "other counts": (ClaimsQuestion, partial(replace_claim, operation_counts=(0,)), "contradicts"),
    "other step": (ClaimsQuestion, partial(replace_claim, step_index=0), "contradicts"),
    "other slot": (
        ClaimsQuestion,
        lambda f, a: replace_claim(f, a, slot=replace(f.slot, round_number=2)),
        "contradicts",
    ),
    "other party": (ClaimsQuestion, partial(replace_claim, party_index=EXECUTOR), "contradicts"),
    "unsigned claim": (ClaimsQuestion, remove_signature, "signature is not valid"),
    "truncated witness": (WitnessQuestion, lambda f, a: WitnessAnswer(a.witness[:-1]), "malformed"),
    "other input": (
        WitnessQuestion,
        lambda f, a: WitnessAnswer(a.witness[:-5] + b"abcd" + a.witness[-1:]),
        "does not match digest",
    ),
}


@pytest.mark.parametrize("case", INVALID_ANSWERS)
def test_invalid_answer_of_a_lying_challenger_aborts_without_a_proof(case):
    question_type, edit_answer, expected_reason = INVALID_ANSWERS[case]
    fixture = get_decoder_fixture()

    def edit_answers(question, answers):
        if isinstance(question, question_type):
            answers[CHALLENGER] = edit_answer(fixture, answers[CHALLENGER])
        return {index: answer for index, answer in answers.items() if answer is not None}

    faulty_program = corrupt_operation(fixture.program, 1, 9)
    game = play_game(*fixture.create_game(fixture.program, faulty_program), edit_answers)
    assert list_findings(fixture, game) == []
    assert expected_reason in game.abort_reason


@pytest.mark.parametrize("digest_count", [0, 1, 3])
def test_commitment_to_a_trace_of_the_wrong_length_cannot_be_opened(digest_count):
    fixture = get_decoder_fixture()
    step_digests = (bytes(32),) * digest_count
    honest_result = fixture.compute_result(fixture.program)
    commitment = compute_trace_commitment(fixture.run.run_id, fixture.slot, step_digests)
    challenge = fixture.build_challenge(
        SlotResult(honest_result.update_digest, commitment), honest_result
    )
    game = Game(fixture.run, fixture.program, challenge, fixture.public_keys)
    honest_answer = fixture.create_party(CHALLENGER, fixture.program).answer_question(game.question)
    game.advance({EXECUTOR: CommitmentAnswer(step_digests), CHALLENGER: honest_answer})
    assert game.abort_reason == "party 0 cannot open its trace commitment"


def test_operation_that_raises_at_the_referee_aborts_the_game():
    fixture = get_decoder_fixture()
    programs = {EXECUTOR: corrupt_operation(fixture.program, 1, 9), CHALLENGER: fixture.program}
    challenge = fixture.build_challenge(*map(fixture.compute_result, programs.values()))
    raising_program = corrupt_operation(fixture.program, 1, 9, lambda value: value[10**9])
    game = Game(fixture.run, raising_program, challenge, fixture.public_keys)
    play_game(game, {index: fixture.create_party(index, item) for index, item in programs.items()})
    assert "raised IndexError" in game.abort_reason


def test_oversized_witness_aborts_the_game(monkeypatch):
    fixture = get_decoder_fixture()
    monkeypatch.setattr(party_module, "MAX_WITNESS_BYTES", 100)
    game = play_game(
        *fixture.create_game(corrupt_operation(fixture.program, 0, 0), fixture.program)
    )
    assert "the witness of 'load_weights' exceeds" in game.abort_reason


@pytest.mark.parametrize(
    "question",
    [
        ClaimsQuestion(3, (0,)),
        ClaimsQuestion(2, (3,)),
        WitnessQuestion(2, 2),
        WitnessQuestion(9, 0),
    ],
)
def test_party_refuses_positions_beyond_the_trace(question):
    fixture = get_decoder_fixture()
    with pytest.raises(VerificationError):
        fixture.create_party(EXECUTOR, fixture.program).answer_question(question)


def test_new_party_signs_no_claim_unless_it_reproduces_its_signed_result():
    """A responder replaces its party in the middle of a game if it finds damaged inputs."""
    fixture = get_decoder_fixture()
    party = fixture.create_party(EXECUTOR, corrupt_operation(fixture.program, 0, 0))
    party.signed_result = fixture.compute_result(fixture.program)
    with pytest.raises(party_module.WithdrawalError, match="did not reproduce the result"):
        party.answer_question(ClaimsQuestion(1, (0,)))
