"""The game continues after the verdict, adds evidence, and changes nothing else."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.client.duties.participant import Departure
from roundledger.client.execution.spare_memory import SpareMemory
from roundledger.harness.behaviors import (
    ContradictCommitment,
    CorruptOperation,
    DelayMoves,
    StaySilent,
)
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.harness.scripted import ParticipantEnded
from roundledger.ledger import disputes
from roundledger.protocol.api.browsing import GET_EVIDENCE, EvidenceRead
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.games import GameOutcome, RecordGame
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.replies import NotFoundError
from roundledger.training.registry import load_program
from roundledger.verify.downloads import fetch_conviction_evidence
from roundledger.verify.evidence.findings import verify_evidence
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import ROUND_MS, build_decoder_recipe, create_cluster
from tests.referee import test_hints
from tests.referee.scenarios import ManualAuditor, wait_for_offences
from tests.referee.test_confirmations import wait_for_rounds
from tests.simulation.cluster import SimulatedCluster
from tests.support.convictions import get_convictions
from tests.support.known_issues import expect_failure
from tests.verify.test_replay import forge_export

CHALLENGER = 50
# Each move arrives within its timeout, and after `prompt_game_ms`.
SLOW_MOVES = DelayMoves(0.3)


def create_disputable_cluster(**policy_fields):
    """No round becomes final during a test."""
    return create_cluster(
        policy_type=PolicyV2,
        replica_count=1,
        start_host_count=2,
        window_ms=1000 * ROUND_MS,
        **policy_fields,
    )


async def start_dispute(cluster, *behaviors):
    """Return the challenger of host 0, which has yet to respond, and its task."""
    cluster.start_nodes()
    auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
    cluster.start_participant(0, behaviors=behaviors)
    cluster.start_participant(1)
    return auditor, await auditor.open_challenge(1, 0)


async def fetch_game_evidence(cluster, index=0):
    state = await cluster.wait_for_state(lambda state: state.game_indexes, 20 * ROUND_MS)
    log_index = get_convictions(state)[index].log_index
    request = EvidenceRead(log_index, min_log_index=state.log_index)
    return (await cluster.create_session("user").call_replica(GET_EVIDENCE, request)).evidence


async def fetch_proof_statement(cluster, index=0):
    evidence = await fetch_conviction_evidence(cluster.create_session("user"), cluster.run, index)
    return verify_evidence(evidence, cluster.run.manifest.owner_key).statement


def test_conviction_names_the_operation_although_the_reexecution_ends_first():
    cluster = create_disputable_cluster(last_round=1)

    async def run_scenario():
        auditor, task = await start_dispute(cluster, CorruptOperation(2), SLOW_MOVES)
        auditor.start_responding(task)
        await wait_for_offences(cluster, 1)
        assert cluster.observer.state.rollbacks
        with pytest.raises(NotFoundError, match="the bisection continues"):
            await fetch_proof_statement(cluster)
        await wait_for_rounds(20)
        assert "false result of operation step2/seed" in await fetch_proof_statement(cluster)
        return get_convictions(cluster.observer.state)[0]

    conviction = cluster.loop.run(run_scenario())
    assert (conviction.offence, conviction.operation_name) == (Offence.FALSE_HEADER, "step2/seed")


def test_convicted_challenger_gets_the_proof_of_its_false_claim():
    cluster = create_disputable_cluster(last_round=1)

    async def run_scenario():
        cluster.start_nodes()
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        auditor.program = corrupt_operation(auditor.program, 2, 0)
        cluster.start_participant(0, behaviors=[SLOW_MOVES])
        cluster.start_participant(1)
        auditor.start_responding(await auditor.open_challenge(1, 0))
        await fetch_game_evidence(cluster, CHALLENGER)
        return await fetch_proof_statement(cluster, CHALLENGER)

    assert "operation step2/seed" in cluster.loop.run(run_scenario())
    assert list(get_convictions(cluster.observer.state)) == [CHALLENGER]


def export_run_with_late_game(root):
    """The verdict of a hint overtakes the challenge. Return the cluster."""
    cluster = test_hints.create_paced_cluster()

    async def run_scenario():
        await test_hints.start_run(cluster, [CorruptOperation(2, first_round=2, last_round=2)])
        assert not (await cluster.wait_for_state(get_convictions)).open_games
        await fetch_game_evidence(cluster)
        assert "operation step2/seed" in await fetch_proof_statement(cluster)
        final_round = cluster.observer.state.final_round
        await cluster.wait_for_state(lambda state: state.final_round > final_round)
        await export_run(cluster.create_session("user"), cluster.run, root)

    cluster.loop.run(run_scenario())
    return cluster


def test_challenge_after_a_hinted_verdict_gives_a_proof_that_replay_checks(tmp_path):
    cluster = export_run_with_late_game(tmp_path)
    assert replay_export(tmp_path).checked_counts["fraud_proofs"] == 1

    def forge_proof(command):
        if not isinstance(command, RecordGame):
            return command
        proofs = tuple(replace(item, witness=b"") for item in command.result.fraud_proofs)
        return RecordGame(replace(command.result, fraud_proofs=proofs))

    forge_export(cluster.keyed_run, tmp_path, forge_proof)
    with pytest.raises(VerificationError, match="ledger entry"):
        replay_export(tmp_path)


def test_banned_executor_leaves_only_after_its_game(monkeypatch):
    monkeypatch.setattr(disputes, "grant_probation", lambda *_: None)
    cluster = create_disputable_cluster(last_round=1)

    async def run_scenario():
        auditor, task = await start_dispute(cluster, CorruptOperation(2), SLOW_MOVES)
        auditor.start_responding(task)
        game = (await fetch_game_evidence(cluster)).game
        await wait_for_rounds(2)
        return game.outcome, cluster.list_events(ParticipantEnded, 0)[0].departure

    assert cluster.loop.run(run_scenario()) == (GameOutcome.PROVED, Departure.CONVICTED)


@pytest.mark.parametrize(
    ("behaviors", "is_challenger_silent", "expected"),
    [
        ([StaySilent()], False, (GameOutcome.SILENCE, (0,), "commitment", None)),
        ([], True, (GameOutcome.SILENCE, (CHALLENGER,), "commitment", None)),
        ([ContradictCommitment()], False, (GameOutcome.INVALID_ANSWER, (0,), "claims", 2)),
    ],
    ids=["silent_executor", "silent_challenger", "invalid_answer"],
)
def test_evidence_names_who_ended_the_game_and_where(behaviors, is_challenger_silent, expected):
    cluster = create_disputable_cluster(last_round=1)

    async def run_scenario():
        auditor, task = await start_dispute(cluster, CorruptOperation(2), *behaviors)
        if not is_challenger_silent:
            auditor.start_responding(task)
        game = (await fetch_game_evidence(cluster)).game
        with pytest.raises(NotFoundError, match=f"participant {expected[1][0]} .* {expected[2]}"):
            await fetch_proof_statement(cluster)
        return game

    game = cluster.loop.run(run_scenario())
    assert (game.outcome, game.party_indexes, game.question, game.step_index) == expected
    assert list(get_convictions(cluster.observer.state)) == [0]


def test_operation_that_reads_data_is_logged_without_its_proof():
    recipe = build_decoder_recipe()
    cluster = create_disputable_cluster(last_round=1, recipe=recipe)
    names = [operation.name for operation in load_program(recipe).graph.steps[0].operations]

    async def run_scenario():
        behavior = CorruptOperation(0, names.index("step0/tokens"))
        auditor, task = await start_dispute(cluster, behavior, SLOW_MOVES)
        auditor.start_responding(task)
        return await fetch_game_evidence(cluster)

    evidence = cluster.loop.run(run_scenario())
    assert (evidence.game.outcome, evidence.false_operations) == (GameOutcome.EXPOSES_DATA, ())
    assert get_convictions(cluster.observer.state)[0].operation_name == "step0/tokens"


@pytest.mark.parametrize("outage_timeout_count", [0, 20])
def test_restarted_referee_plays_the_game_again(outage_timeout_count):
    cluster = create_disputable_cluster(last_round=1)

    async def run_scenario():
        auditor, task = await start_dispute(cluster, CorruptOperation(2), SLOW_MOVES)
        await wait_for_offences(cluster, 1)
        cluster.kill_process("referee-0")
        move_timeout_ms = cluster.run.manifest.policy.move_timeout_ms
        await asyncio.sleep(outage_timeout_count * move_timeout_ms / 1000)
        cluster.start_node("referee-0")
        auditor.start_responding(task)
        return await fetch_game_evidence(cluster)

    assert cluster.loop.run(run_scenario()).game.outcome is GameOutcome.PROVED


def test_run_completes_and_its_volunteers_leave_while_a_game_has_no_referee():
    cluster = create_cluster(
        policy_type=PolicyV2, replica_count=1, start_host_count=2, last_round=3
    )

    async def run_scenario():
        cluster.start_nodes()
        behaviors = [CorruptOperation(2, last_round=1), StaySilent()]
        cluster.start_participant(0, behaviors=behaviors)
        for index in 1, 2:
            cluster.start_participant(index, is_auditor=True)
        await cluster.wait_for_state(lambda state: state.open_games)
        router = cluster.nodes["referee-0"]._judge.router
        router._changes.wait_until = lambda *_: asyncio.Event().wait()
        state = await cluster.wait_for_state(lambda state: state.is_run_complete, 20 * ROUND_MS)
        await wait_for_rounds(12)
        assert state.open_games
        assert all(cluster.list_events(ParticipantEnded, index) for index in (1, 2))

    cluster.loop.run(run_scenario())


def test_stalled_game_releases_the_memory_that_another_dispute_needs():
    cluster = create_disputable_cluster(last_round=1)

    async def run_scenario():
        cluster.start_nodes()
        auditors = [await ManualAuditor(cluster, CHALLENGER + index).enroll() for index in range(2)]
        memory = SpareMemory(total_bytes=1, dispute_bytes=1)
        for index, auditor in enumerate(auditors):
            auditor.resources.spare_memory = memory
            cluster.start_participant(index, behaviors=[CorruptOperation(2), DelayMoves(0.9)])
        tasks = [await auditor.open_challenge(1, index) for index, auditor in enumerate(auditors)]
        auditors[0].start_responding(tasks[0])  # Like a party that hears nothing of the game's end.
        await asyncio.sleep(0.1)
        auditors[1].start_responding(tasks[1])
        await wait_for_offences(cluster, 2)
        await wait_for_rounds(10)
        return [item.operation_name for item in get_convictions(cluster.observer.state).values()]

    assert cluster.loop.run(run_scenario()) == ["step2/seed"] * 2


@pytest.mark.parametrize(
    "is_added",
    [
        False,
        pytest.param(True, marks=expect_failure("a party polls only the referees that it knew")),
    ],
)
def test_another_referee_plays_the_game_of_a_lost_one(is_added):
    template = create_disputable_cluster(last_round=1)
    cluster = SimulatedCluster(template.loop, template.keyed_run, referee_count=2)

    async def run_scenario():
        cluster.start_nodes()
        cluster.kill_process("referee-1")
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        host = cluster.start_participant(0, behaviors=(CorruptOperation(2), SLOW_MOVES))
        cluster.start_participant(1)
        if is_added:
            host.resources.referee_names.remove("referee-1")
        task = await auditor.open_challenge(1, 0)
        await wait_for_offences(cluster, 1)
        cluster.kill_process("referee-0")
        host.resources.referee_names[:] = "referee-0", "referee-1"
        cluster.start_node("referee-1")
        auditor.start_responding(task)
        return await fetch_game_evidence(cluster)

    assert cluster.loop.run(run_scenario()).game.outcome is GameOutcome.PROVED
