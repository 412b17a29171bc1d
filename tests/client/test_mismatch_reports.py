"""A volunteer that reproduces no reference asks the referee whose fault that is."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.client.duties import participant
from roundledger.client.events import AuditPassed, ChallengeOpened, HeaderSigned
from roundledger.client.execution import mismatch_reports, runner
from roundledger.client.execution.reference import ReferenceMismatchError
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.faulty_program import corrupt_operation
from tests.client.scenarios import ROUND_MS
from tests.referee import test_final_fakes
from tests.referee.test_final_fakes import (
    create_audited_cluster,
    install_wrong_release,
    start_colluding_auditors,
)
from tests.referee.test_mistakes import list_problems
from tests.replica.test_due_rechecks import confirm_referee
from tests.simulation.loop import wait_until
from tests.support.convictions import get_convictions

NEWCOMERS = (1, 2)

plugin_referee = test_final_fakes.plugin_referee


def start_plugin_volunteer(cluster, monkeypatch, index):
    monkeypatch.setattr(participant, "is_built_in", lambda _: False)
    cluster.start_participant(index, is_auditor=True)


@pytest.mark.usefixtures("plugin_referee")
def test_volunteers_outlast_final_fakes_and_start_after_the_verdicts(monkeypatch):
    cluster = create_audited_cluster(1)

    def list_signatures():
        types = (HeaderSigned, AuditPassed, ChallengeOpened)
        return [
            item for i in NEWCOMERS for type_ in types for item in cluster.list_events(type_, i)
        ]

    async def run_scenario():
        await start_colluding_auditors(cluster)
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        await cluster.wait_for_state(lambda state: state.final_round >= 2)
        for index in NEWCOMERS:
            start_plugin_volunteer(cluster, monkeypatch, index)
        await asyncio.sleep(20 * ROUND_MS / 1000)
        state = cluster.observer.state
        assert all(index in state.participants for index in NEWCOMERS)
        assert not (list_signatures() or get_convictions(state))
        assert "confirm-referee" in list_problems(cluster)["program_mismatch"]
        await confirm_referee(cluster)
        return await cluster.wait_for_state(
            lambda _: all(cluster.list_events(HeaderSigned, index) for index in NEWCOMERS)
        )

    assert set(get_convictions(cluster.loop.run(run_scenario()))) == {0, 10, 11}


@pytest.mark.parametrize("has_referee", [True, False])
def test_wrong_installation_ends_the_volunteer_before_it_enrolls(monkeypatch, has_referee):
    cluster = create_audited_cluster(2)
    iterate_contribution, start_seconds, wrong_programs = runner.iterate_contribution, [], []

    def compute_with_wrong_release(program, slot, weights, dataset):
        if any(program is item for item in wrong_programs):
            slot = replace(slot, host_index=9)
        return iterate_contribution(program, slot, weights, dataset)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(3):
            cluster.start_participant(index, is_auditor=True)
        await cluster.wait_for_state(lambda state: state.final_round)
        if not has_referee:
            cluster.kill_process("referee-0")
        start_seconds.append(cluster.loop.time())
        start_plugin_volunteer(cluster, monkeypatch, 5)
        wrong_programs.append(cluster.participants[5].resources.program)
        await cluster.wait_for_state(lambda state: 5 in state.participants)

    monkeypatch.setattr(runner, "iterate_contribution", compute_with_wrong_release)
    with pytest.raises(ReferenceMismatchError, match="install the release"):
        cluster.loop.run(run_scenario())
    timeout_seconds = mismatch_reports.ANSWER_TIMEOUT_ROUNDS * ROUND_MS / 1000
    assert (cluster.loop.time() - start_seconds[0] < timeout_seconds) == has_referee
    assert 5 not in cluster.observer.state.participants


@pytest.mark.usefixtures("plugin_referee")
def test_referee_that_doubts_itself_on_a_silent_ledger_keeps_no_wrong_volunteer(monkeypatch):
    """The referee's check fails after the last entry, because the rounds wait for its audits."""
    cluster = create_audited_cluster(3)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(3):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.final_round)
        cluster.kill_process("referee-0")
        await asyncio.sleep(40 * ROUND_MS / 1000)
        cluster.start_node("referee-0")
        await asyncio.sleep(0.001)
        referee = cluster.nodes["referee-0"]
        referee.engine.pace = lambda job: ROUND_MS / 1000
        await wait_until(lambda: referee._has_passed_self_test)
        install_wrong_release(cluster)
        await wait_until(lambda: "program_mismatch" in list_problems(cluster), interval_ms=500)
        start_plugin_volunteer(cluster, monkeypatch, 5)
        resources = cluster.participants[5].resources
        resources.program = corrupt_operation(resources.program, 1, 0)
        await cluster.wait_for_state(lambda state: 5 in state.participants)

    with pytest.raises(ReferenceMismatchError, match="install the release"):
        cluster.loop.run(run_scenario())
