"""A referee with one device, under more work than it can do at once."""

import asyncio
from unittest.mock import Mock

import pytest

from roundledger.harness.behaviors import CorruptOperation, StaySilent
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.harness.loadtest.paced_referee import pace_referee
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.contributions import Slot
from roundledger.protocol.manifest import PolicyV2
from roundledger.server.referee.cases import Case
from roundledger.server.referee.settings import RefereeSettings
from tests.client.scenarios import create_cluster
from tests.referee.scenarios import ManualAuditor, fetch_task, record_verdicts
from tests.referee.test_referee import Scenario
from tests.simulation.confirmer import SimulatedConfirmer
from tests.simulation.loop import wait_until


def test_struck_updates_without_a_pass_overtake_older_false_challenges():
    cluster = create_cluster(
        policy_type=PolicyV2, replica_count=1, start_host_count=3, last_round=3, round_ms=500
    )
    cluster.referee_settings = RefereeSettings(max_reexecutions=1)
    verdicts = record_verdicts(cluster)

    async def run_scenario():
        cluster.start_nodes()
        cluster.nodes["referee-0"].engine.pace = lambda job: 1
        honest, *liars = await asyncio.gather(
            *(ManualAuditor(cluster, i).enroll() for i in (50, 51, 52))
        )
        for index in range(3):
            behaviors = [StaySilent(), CorruptOperation()] if index == 0 else [StaySilent()]
            cluster.start_participant(index, behaviors=behaviors)
        await honest.open_challenge(3, 0)
        for host_index, liar in enumerate(liars, 1):
            liar.program = corrupt_operation(liar.program, 1, 0)
            await liar.open_challenge(1, host_index)
        await wait_until(lambda: len(verdicts) >= 4, interval_ms=100)

    cluster.loop.run(run_scenario())
    slots = [verdict.header.body.slot for verdict in verdicts]
    # The fake of round 1 has tainted every base that rests on round 2.
    expected = [(3, 0), (1, 0), (1, 1), (1, 2)]
    assert [(slot.round_number, slot.host_index) for slot in slots] == expected


def test_confirmations_of_an_urgent_slot_overtake_those_that_wait_for_a_worker(monkeypatch):
    permits, round_numbers = asyncio.Semaphore(RefereeSettings().max_reexecutions), []
    execute_slot = SimulatedConfirmer.execute_slot

    async def execute_on_worker(confirmer, program, slot, *arguments):
        async with permits:
            round_numbers.append(slot.round_number)
            await asyncio.sleep(1)
            return await execute_slot(confirmer, program, slot, *arguments)

    async def play_scenario(cluster, _):
        async def confirm_round(round_number, delay_seconds):
            task = await fetch_task(cluster, round_number, 0)
            await asyncio.sleep(delay_seconds)
            evaluator = cluster.nodes["referee-0"]._evaluator
            await evaluator.confirm_result(Case(task.header, task.stripe_weights))

        await cluster.wait_for_state(lambda state: state.head_round == 2)
        await asyncio.gather(confirm_round(2, 0), confirm_round(1, 0.5))

    monkeypatch.setattr(SimulatedConfirmer, "execute_slot", execute_on_worker)
    monkeypatch.setattr("roundledger.server.referee.evaluator.is_built_in", lambda name: False)
    Scenario(last_round=2).run(play_scenario)
    assert round_numbers == [2] * 2 + [1] * 8 + [2] * 6


def test_ledger_entry_ranks_each_waiting_slot_once():
    slots = [Slot(1, bytes(32), host_index) for host_index in range(100)]

    async def play_scenario(cluster, _):
        evaluator = cluster.nodes["referee-0"]._repair_evaluator
        evaluator.resources.load_inputs = lambda *_: asyncio.Event().wait()
        tasks = [asyncio.create_task(evaluator.execute_slot(slot, (), None)) for slot in slots]
        await asyncio.sleep(1)
        evaluator.rank_slot = Mock(wraps=evaluator.rank_slot)
        evaluator.order_cases([])
        await asyncio.sleep(1)
        for task in tasks:
            task.cancel()
        return evaluator.rank_slot.call_count

    assert Scenario().run(play_scenario) == len(slots)


@pytest.mark.parametrize(("case_count", "expected_seconds"), [(4, 2), (12, 3)])
def test_workers_share_only_a_long_queue_of_single_executions(case_count, expected_seconds):
    async def play_scenario(cluster, _):
        await cluster.wait_for_state(lambda state: state.head_round == 1)
        task, referee = await fetch_task(cluster, 1, 0), cluster.nodes["referee-0"]
        pace_referee(referee, 1)
        case, start_time = Case(task.header, task.stripe_weights), cluster.loop.time()
        checks = (referee._evaluator.check_urgent_case(case) for _ in range(case_count))
        assert set(await asyncio.gather(*checks)) == {get_claimed_result(task.header.body)}
        return cluster.loop.time() - start_time

    assert round(Scenario().run(play_scenario)) == expected_seconds
