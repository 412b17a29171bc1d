"""A party plays from the step digests that it signed. See journal/games-from-signed-traces.md."""

from dataclasses import replace

import pytest

from roundledger.client.events import DisputeJoined
from roundledger.dispute.party import WithdrawalError
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.api.disputes import ClaimsQuestion, CommitmentQuestion
from roundledger.protocol.history import Offence
from roundledger.training.execution import execute_contribution
from tests.referee.test_hints import AUDIT_MS, HOST, create_paced_cluster, start_run
from tests.simulation.adversaries import PaceDevice
from tests.support.convictions import get_convictions
from tests.support.games import EXECUTOR, GameFixture


def test_game_about_the_first_step_takes_less_than_one_execution():
    cluster = create_paced_cluster()

    async def run_scenario():
        await start_run(cluster, [PaceDevice(AUDIT_MS), CorruptOperation(first_round=2)])
        cluster.nodes["referee-0"].engine.pace = lambda job: 3600
        return await cluster.wait_for_state(get_convictions), cluster.loop.time()

    state, end_time = cluster.loop.run(run_scenario())
    assert state.convictions[HOST].offence is Offence.FALSE_OPERATION
    start_time = min(i.time_seconds for i in cluster.events if isinstance(i.event, DisputeJoined))
    assert 1000 * (end_time - start_time) < AUDIT_MS


def create_party():
    fixture = GameFixture("synthetic", {"parameter_count": 64})
    execution = execute_contribution(
        fixture.program, fixture.slot, fixture.weights, fixture.dataset
    )
    return replace(
        fixture.create_party(EXECUTOR, fixture.program),
        signed_result=fixture.compute_result(fixture.program),
        step_digests=execution.step_digests,
    )


def test_only_the_trace_of_the_disputed_step_needs_the_device():
    party, question = create_party(), ClaimsQuestion(1, (0, 1))
    assert party.find_ready_answer(CommitmentQuestion()).step_digests == party.step_digests
    assert party.find_ready_answer(question) is None
    shares = [progress.share for progress in party.compute_answer(question)]
    assert sum(shares) == pytest.approx(2 / party.program.step_count)
    assert party.find_ready_answer(question) == party.answer_question(question)


def test_step_digests_that_do_not_open_the_commitment_are_ignored():
    party = create_party()
    damaged = replace(party, step_digests=(bytes(32), *party.step_digests[1:]))
    assert damaged.find_ready_answer(CommitmentQuestion()) is None
    assert damaged.answer_question(CommitmentQuestion()).step_digests == party.step_digests


@pytest.mark.parametrize("faulty_step_index", [0, 1])
def test_party_signs_no_claim_about_a_step_that_it_does_not_reproduce(faulty_step_index):
    party = create_party()
    party.program = corrupt_operation(party.program, faulty_step_index, 0)
    with pytest.raises(WithdrawalError, match="after step 1"):
        party.answer_question(ClaimsQuestion(1, (0, 1)))
    assert party.find_ready_answer(ClaimsQuestion(1, (0, 1))) is None
