"""The owner's order tells a referee that its installation is right, when no reference can."""

import asyncio
from contextlib import suppress

import pytest

from roundledger.client.calls.reader import Reader
from roundledger.client.execution.reference import ReferenceMismatchError, verify_against_references
from roundledger.harness.behaviors import CorruptOperation
from roundledger.owner.setup.parent import find_disputed_round
from roundledger.protocol.errors import VerificationError
from roundledger.training.execution import execute_contribution
from tests.client.scenarios import ROUND_MS, wait_for_completion
from tests.referee import test_final_fakes
from tests.referee.scenarios import ManualAuditor
from tests.referee.test_final_fakes import CHALLENGER, start_colluding_auditors
from tests.referee.test_mistakes import create_audited_cluster, list_problems
from tests.referee.test_voided_references import request_repair_of_fake, start_referee
from tests.replica.test_due_rechecks import (
    confirm_referee,
    create_single_auditor_cluster,
    finalize_fakes,
)
from tests.support.convictions import get_convictions

plugin_referee = test_final_fakes.plugin_referee


async def wait_for_rounds(round_count):
    await asyncio.sleep(round_count * ROUND_MS / 1000)


async def can_volunteer_start(cluster):
    volunteer = ManualAuditor(cluster, CHALLENGER)

    async def execute_slot(slot, stripe_weights, named_digest):
        inputs = await volunteer.load_inputs(slot, stripe_weights, named_digest)
        return execute_contribution(volunteer.program, slot, *inputs)

    reader, final_round = Reader(volunteer.session), cluster.observer.state.final_round
    with suppress(ReferenceMismatchError):
        await verify_against_references(
            cluster.run, volunteer.program, reader, final_round, execute_slot
        )
        return True
    return False


@pytest.mark.usefixtures("plugin_referee")
def test_confirmed_referee_judges_the_final_fakes_that_lock_out_volunteers():
    cluster = create_audited_cluster()

    async def run_scenario():
        await start_colluding_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index, behaviors=[CorruptOperation()])
        state = await wait_for_completion(cluster)
        await wait_for_rounds(10)
        assert not (state.advisories or await can_volunteer_start(cluster))
        await confirm_referee(cluster)
        await cluster.wait_for_state(lambda state: len(state.advisories) == 9, 20 * ROUND_MS)
        assert await can_volunteer_start(cluster)

    cluster.loop.run(run_scenario())


@pytest.mark.usefixtures("plugin_referee")
def test_hand_over_waits_for_verdicts_until_the_running_referee_is_confirmed():
    cluster = create_single_auditor_cluster()

    async def run_scenario():
        await finalize_fakes(cluster)
        await start_referee(cluster)
        cluster.nodes["referee-0"].engine.pace = lambda job: 3600
        await confirm_referee(cluster)
        cluster.kill_process("referee-0")
        await start_referee(cluster)
        await request_repair_of_fake(cluster, 2)
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        await auditor.open_challenge(3, 0)
        await wait_for_rounds(20)
        assert "confirm-referee" in list_problems(cluster)["program_mismatch"]
        assert not get_convictions(cluster.observer.state)
        assert await find_disputed_round(auditor.session, 1) == 1
        await confirm_referee(cluster, 2)
        await cluster.wait_for_state(lambda state: len(state.advisories) == 3, 20 * ROUND_MS)
        assert "program_mismatch" not in list_problems(cluster)

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("passes_self_test", [True, False])
def test_confirmed_referee_settles_a_complete_run_of_fakes(monkeypatch, passes_self_test):
    monkeypatch.setattr("roundledger.server.referee.conviction_guard.MIN_MASS_CONVICTION_COUNT", 1)
    cluster = create_single_auditor_cluster()

    def fail_self_test(*arguments):
        raise VerificationError("the self-test failed")

    async def run_scenario():
        await finalize_fakes(cluster)
        await start_referee(cluster)
        await request_repair_of_fake(cluster, 1)
        await wait_for_rounds(20)
        assert not cluster.observer.state.advisories
        if not passes_self_test:
            name = "roundledger.server.referee.evaluator.verify_installed_program"
            monkeypatch.setattr(name, fail_self_test)
        await confirm_referee(cluster)
        await wait_for_rounds(20)

    cluster.loop.run(run_scenario())
    assert len(cluster.observer.state.advisories) == (3 if passes_self_test else 0)


def test_confirmation_in_an_honest_run_changes_nothing():
    cluster = create_audited_cluster()

    async def run_scenario():
        cluster.start_nodes()
        for index in range(3):
            cluster.start_participant(index, is_auditor=True)
        state = await wait_for_completion(cluster)
        await confirm_referee(cluster)
        await wait_for_rounds(10)
        assert not (get_convictions(state) or state.advisories or state.audits.rechecks)

    cluster.loop.run(run_scenario())
