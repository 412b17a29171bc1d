"""The referee in a simulated cluster. Host 0 is the accused party."""

import asyncio

import pytest

from roundledger.harness.behaviors import CorruptOperation, DelayMoves, PassFakes, StaySilent
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.api import disputes
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteRequest
from roundledger.protocol.api.participation import SUBMIT_CHALLENGE, ChallengeRequest
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.contributions import Slot, hash_header
from roundledger.protocol.digests import hash_object
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import Policy
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import verify_signature
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import execute_contribution
from roundledger.training.sequential import SequentialRun
from tests.client.scenarios import build_decoder_recipe, create_cluster, wait_for_completion
from tests.referee.scenarios import ManualAuditor, fetch_task, record_verdicts, wait_for_offences
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import SimulatedLoop, wait_until
from tests.support.runs import TEST_TEXT, build_test_run

CHALLENGER, SECOND_AUDITOR = 50, 60
MOVE_TIMEOUT_SECONDS = 10
PROMPT_GAME_SECONDS = MOVE_TIMEOUT_SECONDS / 20
# The re-execution of a referee that is slower than any game.
SLOW_SECONDS = 4 * MOVE_TIMEOUT_SECONDS


class Scenario:
    """A run of two hosts, with a window that outlasts the test."""

    def __init__(
        self, faulty_step=None, referee_count=1, last_round=1, referee_seconds=0, **policy_fields
    ):
        policy = Policy(
            round_ms=1_000,
            start_host_count=2,
            last_round=last_round,
            move_timeout_ms=1000 * MOVE_TIMEOUT_SECONDS,
            **policy_fields,
        )
        self.loop = SimulatedLoop()
        self.cluster = SimulatedCluster(self.loop, build_test_run(policy), referee_count)
        self.behaviors = [] if faulty_step is None else [CorruptOperation(faulty_step)]
        self.verdicts = record_verdicts(self.cluster)
        self.referee_seconds = referee_seconds
        self.calls = []
        self.cluster.network.observe_call = lambda *call: self.calls.append(call[:3])

    def run(self, play_scenario):
        async def start_and_play():
            self.cluster.start_nodes()
            self.pace_referees()
            # While an auditor is enrolled, the referee audits nothing by itself.
            auditor = await ManualAuditor(self.cluster, CHALLENGER).enroll()
            await ManualAuditor(self.cluster, CHALLENGER - 1).enroll()
            self.cluster.start_participant(0, behaviors=self.behaviors)
            self.cluster.start_participant(1)
            return await play_scenario(self.cluster, auditor)

        return self.loop.run(start_and_play())

    def pace_referees(self):
        for name, node in self.cluster.nodes.items():
            if name.startswith("referee"):
                node.engine.pace = lambda job: self.referee_seconds

    def count_moves(self):
        return sum(endpoint is disputes.SUBMIT_MOVE for _, _, endpoint in self.calls)


def test_cheater_is_convicted_by_one_operation_before_a_slow_reexecution_ends():
    scenario = Scenario(faulty_step=2, referee_seconds=SLOW_SECONDS)

    async def play_scenario(cluster, auditor):
        cluster.network.duplication_rate = 0.5
        auditor.start_responding(await auditor.open_challenge(1, 0))
        return await wait_for_offences(cluster, 1)

    assert scenario.run(play_scenario) == {0: Offence.FALSE_OPERATION}
    [verdict] = scenario.verdicts
    assert [proof.operation_name for proof in verdict.fraud_proofs] == ["step2/seed"]
    metrics = scenario.cluster.nodes["referee-0"].collect_metrics()
    assert (verdict.reexecution, metrics["roundledger_referee_reexecutions_total"]) == (None, 0)


def test_game_that_ends_in_a_proof_verifies_each_credential_once_and_one_claim(monkeypatch):
    domains = []

    def record_verification(run_id, signed, public_key):
        domains.append(signed.body.DOMAIN)
        return verify_signature(run_id, signed, public_key)

    for module in ("dispute.game", "dispute.credentials", "server.referee.exchanges"):
        monkeypatch.setattr(f"roundledger.{module}.verify_signature", record_verification)

    async def play_scenario(cluster, auditor):
        auditor.start_responding(await auditor.open_challenge(1, 0))
        return await wait_for_offences(cluster, 1)

    assert Scenario(faulty_step=2).run(play_scenario) == {0: Offence.FALSE_OPERATION}
    assert domains == [disputes.PartyCredential.DOMAIN] * 2 + ["trace-claim"]


@pytest.mark.parametrize(
    ("faulty_step", "challenger_lies", "silent_party", "expected"),
    [
        (2, False, 0, {0: Offence.FALSE_HEADER}),
        (2, False, CHALLENGER, {0: Offence.FALSE_HEADER}),
        (None, True, 0, {CHALLENGER: Offence.FALSE_CHALLENGE}),
        (None, True, CHALLENGER, {CHALLENGER: Offence.FALSE_CHALLENGE}),
        (None, True, None, {CHALLENGER: Offence.FALSE_OPERATION}),
        (2, True, None, {CHALLENGER: Offence.FALSE_OPERATION, 0: Offence.FALSE_HEADER}),
    ],
)
def test_silence_or_a_lying_challenger_leads_to_reexecution(
    faulty_step, challenger_lies, silent_party, expected
):
    scenario = Scenario(faulty_step)

    async def play_scenario(cluster, auditor):
        await cluster.wait_for_state(lambda state: state.head_round)
        if challenger_lies:
            auditor.program = corrupt_operation(auditor.program, 1, 0)
        if silent_party == 0:
            cluster.kill_process("participant-0")
        task = await auditor.open_challenge(1, 0)
        if silent_party != CHALLENGER:
            auditor.start_responding(task)
        return await wait_for_offences(cluster, 1)

    assert scenario.run(play_scenario) == expected
    assert scenario.verdicts[0].reexecution is not None


@pytest.mark.parametrize(
    ("challenger_lies", "second_behaviors", "other_offences", "reexecution_count"),
    [
        (False, [], {}, 1),
        (True, [], {CHALLENGER: Offence.FALSE_CHALLENGE}, 1),
        (False, [PassFakes(step_index=2)], {SECOND_AUDITOR: Offence.FALSE_PASS}, 1),
    ],
    ids=["honest", "lying challenger", "colluding second auditor"],
)
def test_second_auditor_checks_a_challenger_that_won_by_a_fraud_proof(
    challenger_lies, second_behaviors, other_offences, reexecution_count
):
    scenario = Scenario(faulty_step=2, referee_seconds=2)

    async def play_scenario(cluster, auditor):
        if challenger_lies:
            auditor.program = corrupt_operation(auditor.program, 3, 0)
        task = await auditor.open_challenge(1, 0)
        auditor.start_responding(task)
        assert await wait_for_offences(cluster, 1) == {0: Offence.FALSE_OPERATION}
        assert scenario.verdicts[0].reexecution is None
        cluster.start_participant(
            SECOND_AUDITOR, behaviors=second_behaviors, is_host=False, is_auditor=True
        )
        await cluster.wait_for_state(
            lambda state: all(
                audit.signed_header != task.header for audit in state.audits.pending.values()
            )
        )
        return await wait_for_offences(cluster, 1)

    assert scenario.run(play_scenario) == {0: Offence.FALSE_OPERATION} | other_offences
    verdicts = [item for item in scenario.verdicts if item.header.body.executor_index == 0]
    assert sum(item.reexecution is not None for item in verdicts) == reexecution_count


def test_lying_second_challenger_is_convicted_although_it_never_plays():
    async def play_scenario(cluster, auditor):
        liar = await ManualAuditor(cluster, CHALLENGER + 1).enroll()
        liar.program = corrupt_operation(liar.program, 3, 0)
        task = await auditor.open_challenge(1, 0)
        await liar.open_challenge(1, 0)
        auditor.start_responding(task)
        return await wait_for_offences(cluster, 1)

    expected = {0: Offence.FALSE_OPERATION, CHALLENGER + 1: Offence.FALSE_CHALLENGE}
    assert Scenario(faulty_step=2).run(play_scenario) == expected


@pytest.mark.parametrize(
    ("timeout_share", "expected"), [(0.99, Offence.FALSE_OPERATION), (1.01, Offence.FALSE_HEADER)]
)
def test_each_move_has_a_whole_timeout_and_no_more(timeout_share, expected):
    scenario = Scenario(faulty_step=2, referee_seconds=2 * MOVE_TIMEOUT_SECONDS + 0.5)
    scenario.behaviors.append(DelayMoves(timeout_share))

    async def play_scenario(cluster, auditor):
        auditor.start_responding(await auditor.open_challenge(1, 0))
        async with asyncio.timeout(2 * MOVE_TIMEOUT_SECONDS + 1):
            return await wait_for_offences(cluster, 1)

    assert scenario.run(play_scenario) == {0: expected}


def test_fifty_abandoned_challenges_cost_one_timeout():
    challengers = range(100, 150)

    async def play_scenario(cluster, _):
        auditors = await asyncio.gather(*(ManualAuditor(cluster, i).enroll() for i in challengers))
        for auditor in auditors:
            auditor.program = corrupt_operation(auditor.program, 1, 0)
        await asyncio.gather(*(item.open_challenge(1, item.index % 2) for item in auditors))
        async with asyncio.timeout(MOVE_TIMEOUT_SECONDS + 1):
            return await wait_for_offences(cluster, len(challengers))

    assert Scenario().run(play_scenario) == dict.fromkeys(challengers, Offence.FALSE_CHALLENGE)


@pytest.mark.parametrize("move_count", [1, 2, 3, 4])
@pytest.mark.parametrize("referee_count", [1, 2])
def test_dispute_survives_the_death_of_a_referee(move_count, referee_count):
    scenario = Scenario(faulty_step=2, referee_count=referee_count, referee_seconds=SLOW_SECONDS)

    async def play_scenario(cluster, auditor):
        auditor.start_responding(await auditor.open_challenge(1, 0))
        await wait_until(lambda: scenario.count_moves() >= move_count, interval_ms=0.1)
        assert not scenario.verdicts
        cluster.kill_process("referee-0")
        if referee_count == 1:
            cluster.start_node("referee-0")
            scenario.pace_referees()
        return await wait_for_offences(cluster, 1)

    assert scenario.run(play_scenario) == {0: Offence.FALSE_OPERATION}


def test_party_whose_poll_is_lost_still_moves_in_time():
    async def play_scenario(cluster, auditor):
        cluster.network.block(["participant-0"], ["referee-0"])
        auditor.start_responding(await auditor.open_challenge(1, 0))
        await asyncio.sleep(1)
        cluster.network.heal()
        return await wait_for_offences(cluster, 1)

    assert Scenario(faulty_step=2, referee_seconds=SLOW_SECONDS).run(play_scenario) == {
        0: Offence.FALSE_OPERATION
    }


def test_challenge_with_an_all_zero_result_ends_in_a_verdict():
    async def play_scenario(cluster, auditor):
        task = await fetch_task(cluster, 1, 0)
        challenge = Challenge(CHALLENGER, task.header, SlotResult(bytes(32), bytes(32)))
        request = ChallengeRequest(cluster.keyed_run.sign_as(CHALLENGER, challenge))
        await auditor.session.call_replica(SUBMIT_CHALLENGE, request)
        return await wait_for_offences(cluster, 1)

    assert Scenario().run(play_scenario) == {CHALLENGER: Offence.FALSE_CHALLENGE}


def test_only_a_party_can_make_its_move():
    async def play_scenario(cluster, auditor):
        task = await auditor.open_challenge(1, 0)
        digest, referees = hash_header(cluster.run.run_id, task.header.body), ["referee-0"]
        read = disputes.QuestionRead(digest, CHALLENGER, wait_ms=1_000)
        question = (await auditor.session.call(referees, disputes.GET_QUESTION, read)).question

        async def submit_move(signer_index, party_index, header_digest):
            credential = disputes.PartyCredential(party_index, header_digest)
            signed = cluster.keyed_run.sign_as(signer_index, credential)
            move = disputes.MoveRequest(signed, question, disputes.CommitmentAnswer(()))
            await auditor.session.call(referees, disputes.SUBMIT_MOVE, move)

        with pytest.raises(InvalidRequestError, match="signature is not valid"):
            await submit_move(CHALLENGER - 1, CHALLENGER, digest)
        await submit_move(CHALLENGER - 1, CHALLENGER - 1, digest)
        await submit_move(CHALLENGER, CHALLENGER, bytes(32))
        auditor.start_responding(task)
        return await wait_for_offences(cluster, 1)

    assert Scenario(faulty_step=2).run(play_scenario) == {0: Offence.FALSE_OPERATION}


def test_outsider_that_executed_the_slot_cannot_open_a_commitment():
    async def play_scenario(cluster, auditor):
        task = await auditor.open_challenge(1, 0)
        slot, referees = task.header.body.slot, ["referee-0"]
        digest = hash_header(cluster.run.run_id, task.header.body)
        inputs = await auditor.load_inputs(slot, task.stripe_weights)
        step_digests = execute_contribution(auditor.program, slot, *inputs).step_digests
        credential = disputes.PartyCredential(CHALLENGER, digest)

        async def submit_move(signer_index):
            read = disputes.QuestionRead(digest, CHALLENGER, wait_ms=1_000)
            question = (await auditor.session.call(referees, disputes.GET_QUESTION, read)).question
            signed = cluster.keyed_run.sign_as(signer_index, credential)
            move = disputes.MoveRequest(signed, question, disputes.CommitmentAnswer(step_digests))
            await auditor.session.call(referees, disputes.SUBMIT_MOVE, move)

        with pytest.raises(InvalidRequestError, match="signature is not valid"):
            await submit_move(CHALLENGER - 1)
        auditor.start_responding(task)
        return await wait_for_offences(cluster, 1)

    scenario = Scenario(faulty_step=2, referee_seconds=SLOW_SECONDS)
    assert scenario.run(play_scenario) == {0: Offence.FALSE_OPERATION}


def test_lost_bytes_are_recomputed_unless_the_header_is_false():
    async def play_scenario(cluster, auditor):
        async def reexecute_stripe(task):
            request = ReexecuteRequest(task.header, task.stripe_weights, stripe_index=0)
            return (await auditor.session.call(["referee-0"], REEXECUTE_STRIPE, request)).payload

        honest_task = await fetch_task(cluster, 1, 1)
        payload = await reexecute_stripe(honest_task)
        assert compute_merkle_root([hash_object(payload)]) == honest_task.header.body.update_digest
        with pytest.raises(InvalidRequestError, match="false header"):
            await reexecute_stripe(await fetch_task(cluster, 1, 0))
        return await wait_for_offences(cluster, 1)

    assert Scenario(faulty_step=2).run(play_scenario) == {0: Offence.FALSE_HEADER}


def test_repairs_of_an_earlier_round_overtake_those_of_a_later_one():
    async def play_scenario(cluster, auditor):
        task = await fetch_task(cluster, 1, 1)
        evaluator, finished_rounds = cluster.nodes["referee-0"]._repair_evaluator, []

        async def execute_slot(round_number, host_index):
            slot = Slot(round_number, task.header.body.slot.base_digest, host_index)
            await evaluator.execute_slot(slot, task.stripe_weights, None)
            finished_rounds.append(round_number)

        await asyncio.gather(*(execute_slot(2, index) for index in range(12)), execute_slot(1, 0))
        return finished_rounds

    assert Scenario(referee_seconds=1).run(play_scenario).index(1) <= 2


def test_referee_audits_a_run_without_auditors_and_records_its_loss():
    cluster = create_cluster(recipe=build_decoder_recipe(), last_round=2, start_host_count=2)

    async def play_scenario():
        cluster.start_nodes()
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        cluster.start_participant(1)
        await wait_for_completion(cluster)
        return await wait_for_offences(cluster, 1)

    assert cluster.loop.run(play_scenario()) == {0: Offence.FALSE_HEADER}
    dataset = WholeDataset(TEST_TEXT)
    oracle = SequentialRun(cluster.run.manifest.recipe, dataset)
    for final_round in cluster.observer.final_rounds:
        oracle.advance_round([1])
        expected = oracle.program.compute_loss(oracle.weights, dataset)
        assert final_round.loss_micronats == round(1e6 * expected)


@pytest.mark.parametrize("referee_seconds", [0, 2])
@pytest.mark.parametrize("tactic", [DelayMoves(0.15), DelayMoves(0.9), StaySilent()])
def test_party_cannot_delay_the_verdict(tactic, referee_seconds):
    scenario = Scenario(faulty_step=2, referee_seconds=referee_seconds)
    scenario.behaviors.append(tactic)

    async def play_scenario(cluster, auditor):
        auditor.start_responding(await auditor.open_challenge(1, 0))
        async with asyncio.timeout(max(referee_seconds, PROMPT_GAME_SECONDS) + 0.2):
            return await wait_for_offences(cluster, 1)

    assert scenario.run(play_scenario) == {0: Offence.FALSE_HEADER}
