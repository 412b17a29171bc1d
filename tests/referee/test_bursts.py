"""The referees' work when several keys become faulty at once. See journal/referee-bursts.md."""

import asyncio
from unittest.mock import Mock

import pytest

from roundledger.harness.behaviors import CorruptOperation, StaySilent
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.harness.loadtest.paced_referee import pace_referee
from roundledger.protocol.contributions import Slot
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import PolicyV2
from roundledger.server.referee.cases import Case, Share, list_cases
from roundledger.server.referee.hints import Hints
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.referee.struck_work import list_unchecked_work, select_presumed_work
from tests.audits import test_probation
from tests.audits.test_presumptions import run_incident
from tests.audits.test_probation import FAULTY
from tests.client.scenarios import create_cluster
from tests.referee.scenarios import ManualAuditor, wait_for_offences
from tests.referee.test_incidents import commit_again, create_script
from tests.referee.test_referee import Scenario
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.confirmer import SimulatedConfirmer

EXECUTION_SECONDS = 4


def build_case(script, header):
    return Case(header, script.state.get_stripe_weights(header.body))


def list_hosts(cases):
    return [case.slot.host_index for case in cases]


def create_hints(script, case):
    hints = Hints(Mock(state=script.state), lambda: None)
    hints._cases[max(script.state.active_auditors)] = case
    return hints


def test_hint_ends_with_the_conviction_of_its_executor():
    script, _ = run_incident()
    hints = create_hints(script, case := build_case(script, script.get_header(2, 1)))
    assert hints.list_cases() == [case]
    for auditor_index in script.get_contribution(2, 1).audits.auditor_indexes:
        script.convict_participant(auditor_index)
    script.convict_participant(1)
    assert hints.list_cases() == []


def test_hint_at_a_convicted_executor_remains_while_it_can_convict_a_passer():
    script, fake = run_incident()
    case = build_case(script, fake.signed_header)
    assert create_hints(script, case).list_cases() == [case]


def test_each_suspected_key_gets_one_case_before_any_gets_a_second():
    script = create_script(8, auditors=range(8))
    for challenger_index, host_index in (0, 1), (2, 0), (3, 4):
        script.apply(
            script.build_challenge(challenger_index, script.get_header(4, host_index), "x")
        )
    hinted = [build_case(script, script.get_header(4, index)) for index in (3, 5)]
    assert list_hosts(list_cases(script.state, hinted=hinted))[:5] == [1, 4, 5, 0, 3]


def test_check_of_a_games_winner_precedes_the_checks_of_later_rounds():
    script = test_probation.create_script()
    script.run_rounds(fakes=[FAULTY])
    fake = script.get_header(1, FAULTY)
    script.apply(script.build_challenge(1, fake))
    script.apply(script.build_proved_verdict(fake))
    commit_again(script)
    script.run_rounds(2)
    script.answer_audits()
    passed = script.get_header(2, 2)
    script.convict_participant(2)
    headers = [case.header for case in list_cases(script.state)]
    assert headers.index(fake) < headers.index(passed)


def test_referee_skips_the_cases_that_their_owner_is_running():
    script = create_script(12)
    cases = [build_case(script, script.get_header(4, index)) for index in (1, 3, 0, 5, 7)]
    share = Share(position=0, referee_count=2, lane_count=2)
    assert list_hosts(share.select_available_cases(cases)) == [0, 7, 5]
    share = share._replace(taken_cases={cases[1]})
    assert list_hosts(share.select_available_cases(cases)) == [3, 0, 7, 5]


@pytest.mark.parametrize(("live_count", "expected_executions"), [(2, 1), (1, 2)])
def test_two_referees_judge_four_false_challenges_at_once(live_count, expected_executions):
    template = create_cluster(
        policy_type=PolicyV2, replica_count=1, start_host_count=4, last_round=1
    )
    cluster = SimulatedCluster(template.loop, template.keyed_run, referee_count=2)
    cluster.referee_settings = RefereeSettings(standby_delay_ms=60_000, prompt_game_ms=0)

    async def run_scenario():
        cluster.start_nodes()
        for name in "referee-0", "referee-1":
            pace_referee(cluster.nodes[name], EXECUTION_SECONDS)
        liars = await asyncio.gather(*(ManualAuditor(cluster, 50 + i).enroll() for i in range(4)))
        for index, liar in enumerate(liars):
            cluster.start_participant(index, behaviors=[StaySilent()])
            liar.program = corrupt_operation(liar.program, 1, 0)
        await cluster.wait_for_state(lambda state: state.head_round == 1)
        if live_count == 1:
            cluster.kill_process("referee-1")
        start_time = cluster.loop.time()
        await asyncio.gather(*(liar.open_challenge(1, i) for i, liar in enumerate(liars)))
        assert set((await wait_for_offences(cluster, 4)).values()) == {Offence.FALSE_CHALLENGE}
        return (cluster.loop.time() - start_time) / EXECUTION_SECONDS

    assert cluster.loop.run(run_scenario()) == pytest.approx(expected_executions, abs=0.4)


def test_workers_get_slots_of_every_base_that_the_lanes_may_hold():
    slots = [Slot(number, bytes([number]) * 32, 0) for number in (1, 1, 1, 2, 3, 4)]

    async def play_scenario(cluster, _):
        select_slots = cluster.nodes["referee-0"]._evaluator._select_urgent_slots
        return select_slots(slots), select_slots(slots[2:])

    assert Scenario().run(play_scenario) == (slots[:5], slots[2:5])


@pytest.mark.parametrize("is_winner_honest", [True, False])
def test_only_a_conviction_of_the_winner_needs_a_worker(monkeypatch, is_winner_honest):
    cluster = create_cluster(
        policy_type=PolicyV2, replica_count=1, start_host_count=2, last_round=1
    )
    execute_slot, worker_slots = SimulatedConfirmer.execute_slot, []

    def record_execution(confirmer, program, slot, *arguments):
        worker_slots.append(slot)
        return execute_slot(confirmer, program, slot, *arguments)

    async def run_scenario():
        cluster.start_nodes()
        cluster.nodes["referee-0"].engine.pace = lambda job: 3600
        auditor, _ = await asyncio.gather(*(ManualAuditor(cluster, i).enroll() for i in (50, 51)))
        if not is_winner_honest:
            auditor.program = corrupt_operation(auditor.program, 2, 0)
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        cluster.start_participant(1)
        auditor.start_responding(task := await auditor.open_challenge(1, 0))
        await wait_for_offences(cluster, 1)
        cluster.kill_process("referee-0")
        monkeypatch.setattr(SimulatedConfirmer, "execute_slot", record_execution)
        cluster.start_node("referee-0")
        [record] = cluster.observer.state.rounds[1].struck.values()
        state = await cluster.wait_for_state(lambda _: record.finding)
        return set(state.convictions), worker_slots.count(task.header.body.slot)

    assert cluster.loop.run(run_scenario()) == (({0}, 0) if is_winner_honest else ({0, 50}, 1))


@pytest.mark.parametrize(
    ("check_rounds", "expected_round"),
    [(1, None), (2, 4), (3, 3), (10, 2)],
)
def test_rounds_are_recomputed_only_if_that_delays_the_run_less_than_the_checks(
    check_rounds, expected_round
):
    script = test_probation.create_script()
    script.run_rounds(4)
    script.answer_audits()
    for index in range(3):
        script.convict_participant(index, round_number=4)
    state, round_ms = script.state, script.state.policy.round_ms
    assert state.policy.history_bound == 16
    unchecked = list_unchecked_work(state)
    presumed = select_presumed_work(state, unchecked, check_rounds * round_ms, lane_count=1)
    tainted_rounds = filter(None, (item.influenced_round for item in presumed))
    assert min(tainted_rounds, default=None) == expected_round


def test_second_case_of_a_suspected_key_precedes_the_challenge_of_a_convicted_one():
    script = create_script(8, auditors=range(8))
    for challenger_index, host_index in (0, 1), (2, 3):
        script.apply(
            script.build_challenge(challenger_index, script.get_header(4, host_index), "x")
        )
    script.convict_participant(0)
    hinted = [build_case(script, script.get_header(3, 2))]
    hosts = list_hosts(list_cases(script.state, hinted=hinted))
    assert hosts.index(3) < hosts.index(2) < hosts.index(1)
