"""Final fakes do not make a referee or a volunteer distrust its own installation."""

import asyncio
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.client.calls.reader import Reader
from roundledger.client.execution.reference import ReferenceMismatchError, verify_against_references
from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.owner.setup.parent import find_disputed_round
from roundledger.protocol.api.nodes import ProposeRequest
from roundledger.protocol.contributions import Slot
from roundledger.protocol.entries import RecordEquivocation
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.server.referee.conviction_guard import MIN_MASS_CONVICTION_COUNT
from roundledger.server.replica.peer_api import LEADER_PROPOSE
from tests.client.scenarios import (
    ROUND_MS,
    build_decoder_recipe,
    create_cluster,
    wait_for_completion,
)
from tests.ledger.script import POLICY, build_cached_run, build_header, compute_result
from tests.referee import test_mistakes
from tests.referee.scenarios import ManualAuditor, wait_for_offences
from tests.referee.test_mistakes import list_problems
from tests.referee.test_suspect_cases import kill_referee_with_a_stored_case
from tests.replica.test_due_rechecks import (
    build_takedown,
    create_single_auditor_cluster,
    finalize_fakes,
    submit_order,
)
from tests.simulation.loop import wait_until
from tests.support.convictions import get_convictions

CHALLENGER = 50


@pytest.fixture
def plugin_referee(monkeypatch):
    for module in ("conviction_guard", "judge"):
        monkeypatch.setattr(f"roundledger.server.referee.{module}.is_built_in", lambda _: False)


def create_audited_cluster(host_count, **audit_fields):
    return create_cluster(
        policy_type=PolicyV2,
        replica_count=1,
        start_host_count=host_count,
        window_ms=3 * ROUND_MS,
        audit=AuditPolicy(sample_ppm=MILLION, **audit_fields),
    )


async def start_colluding_auditors(cluster):
    cluster.start_nodes()
    for index in (10, 11):
        cluster.start_participant(index, is_host=False, is_auditor=True, behaviors=[PassFakes()])
    await cluster.wait_for_state(lambda state: len(state.audits.pool.ready) == 2)


async def finalize_honest_round(cluster):
    cluster.start_nodes()
    for index in range(3):
        cluster.start_participant(index, is_auditor=True)
    await cluster.wait_for_state(lambda state: state.final_round)


async def wait_for_unmatched_case(cluster):
    cluster.start_nodes()
    cluster.start_participant(0, behaviors=[CorruptOperation()])
    await asyncio.sleep(20 * ROUND_MS / 1000)
    assert "program_mismatch" in list_problems(cluster)


async def remove_first_chunk(cluster):
    for number, action in enumerate(build_takedown(cluster, 1), 1):
        await submit_order(cluster, number, action)


def install_wrong_release(cluster):
    resources = cluster.nodes["referee-0"]._evaluator.resources
    resources.program = corrupt_operation(resources.program, 1, 0)


async def challenge_falsely(cluster, host_index):
    auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
    auditor.program = corrupt_operation(auditor.program, 1, 0)
    await auditor.open_challenge(cluster.observer.state.head_round, host_index)


def test_referee_convicts_every_colluder_although_every_final_contribution_is_fake():
    cluster = create_audited_cluster(8)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(8):
            behaviors = [CorruptOperation(), PassFakes()]
            cluster.start_participant(index, is_auditor=True, behaviors=behaviors)
        state = await cluster.wait_for_state(lambda state: state.final_round)
        assert not get_convictions(state)
        cluster.start_participant(8, is_host=False, is_auditor=True)
        await cluster.wait_for_state(lambda state: len(get_convictions(state)) == 8, 40 * ROUND_MS)
        assert "program_mismatch" not in list_problems(cluster)

    cluster.loop.run(run_scenario())


@pytest.mark.usefixtures("plugin_referee")
@pytest.mark.parametrize("has_honest_final_work", [True, False])
def test_one_honest_host_lets_the_referee_of_a_plugin_convict(has_honest_final_work):
    cluster = create_audited_cluster(3 + has_honest_final_work, repeat_ppm=MILLION)

    async def run_scenario():
        await start_colluding_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index, behaviors=[CorruptOperation()])
        if not has_honest_final_work:
            await cluster.wait_for_state(lambda state: state.final_round)
        cluster.start_participant(3)

        def has_both_passes(state):
            contribution = state.final_round and state.rounds[state.head_round].contributions.get(3)
            return contribution and len(contribution.audits.auditor_indexes) == 2

        state = await cluster.wait_for_state(has_both_passes)
        assert not get_convictions(state)
        await challenge_falsely(cluster, 3)
        return await wait_for_offences(cluster, 1)

    assert cluster.loop.run(run_scenario()) == {CHALLENGER: Offence.FALSE_CHALLENGE}


@pytest.mark.usefixtures("plugin_referee")
def test_challenger_with_the_referees_wrong_plugin_release_convicts_nobody():
    cluster = create_audited_cluster(3)

    async def run_scenario():
        await finalize_honest_round(cluster)
        install_wrong_release(cluster)
        await challenge_falsely(cluster, 0)
        await wait_until(lambda: "program_mismatch" in list_problems(cluster), interval_ms=500)
        await asyncio.sleep(10 * ROUND_MS / 1000)

    cluster.loop.run(run_scenario())
    assert not get_convictions(cluster.observer.state)


@pytest.mark.usefixtures("plugin_referee")
def test_honest_host_ends_a_mismatch_after_a_conviction_has_voided_every_reference():
    cluster = create_audited_cluster(1)

    async def run_scenario():
        await start_colluding_auditors(cluster)
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        state = await cluster.wait_for_state(lambda state: state.final_round)
        challenger = await ManualAuditor(cluster, CHALLENGER).enroll()
        task = await challenger.open_challenge(state.head_round, 0)
        await wait_until(lambda: "program_mismatch" in list_problems(cluster), interval_ms=500)
        for index in (0, 10, 11):
            context, slot = cluster.participants[index].participant._context, task.header.body.slot
            headers = (context.sign_statement(build_header(slot, index, i).body) for i in "ab")
            request = ProposeRequest(RecordEquivocation(EquivocationProof(*headers)))
            await cluster.create_session("replica-0").call_replica(LEADER_PROPOSE, request)
        await cluster.wait_for_state(lambda state: len(get_convictions(state)) == 3)
        last_round = state.last_opened_round
        cluster.start_participant(1)
        await cluster.wait_for_state(lambda state: state.final_round > last_round, 60 * ROUND_MS)
        assert get_convictions(state).keys().isdisjoint((1, CHALLENGER))

    cluster.loop.run(run_scenario())


@pytest.mark.usefixtures("plugin_referee")
def test_case_that_waits_for_a_reference_is_not_executed_again():
    """Its executions would keep the referee from the later case that ends the mismatch."""
    cluster = create_audited_cluster(3)

    async def run_scenario():
        await finalize_honest_round(cluster)
        evaluator = cluster.nodes["referee-0"]._evaluator
        install_wrong_release(cluster)
        evaluator.confirm_result = AsyncMock(wraps=evaluator.confirm_result)
        await challenge_falsely(cluster, 0)
        await asyncio.sleep(10 * ROUND_MS / 1000)
        assert evaluator.confirm_result.await_count == 1

    cluster.loop.run(run_scenario())


@pytest.mark.usefixtures("plugin_referee")
@pytest.mark.parametrize("evidence", ["host", "auditor"])
def test_first_conviction_before_any_final_round_waits_for_evidence(evidence):
    cluster = create_audited_cluster(1)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0, behaviors=[CorruptOperation()])
        await cluster.wait_for_state(lambda state: state.head_round > 1 or get_convictions(state))
        assert not get_convictions(cluster.observer.state)
        cluster.start_participant(1, is_host=evidence == "host", is_auditor=evidence == "auditor")
        return await wait_for_offences(cluster, 1)

    assert list(cluster.loop.run(run_scenario())) == [0]


def verify_with_honest_slots(seed, is_honest, is_referee=False):
    """Check against 12 final rounds of hosts 0 to 3. Host 4 takes part in round 1."""

    async def fetch_round(number):
        slots = (Slot(number, bytes(32), host_index) for host_index in range(4 + (number == 1)))
        headers = [build_header(i, i.host_index, "honest" if is_honest(i) else "x") for i in slots]
        return Mock(headers=headers, reexecuted_hosts=range(5), base_commit=Mock(results=()))

    run = build_cached_run(POLICY).run
    reader = Mock(fetch_round=fetch_round, session=Mock(random=Random(seed)))
    execute_slot = AsyncMock(return_value=Mock(compute_result=lambda _, slot: compute_result(slot)))
    check = verify_against_references(run, Mock(), reader, 12, execute_slot, is_referee=is_referee)
    try:
        return asyncio.run(check)
    except ReferenceMismatchError:
        return False


@pytest.mark.parametrize("is_referee", [False, True])
def test_release_that_matches_only_in_early_rounds_is_refused(is_referee):
    def is_matching(slot):
        return slot.round_number < 12 and slot.host_index < 4

    assert not any(verify_with_honest_slots(seed, is_matching, is_referee) for seed in range(20))


def test_honest_host_that_has_left_is_a_reference_for_volunteers_only():
    def is_matching(slot):
        return slot.host_index == 4

    assert verify_with_honest_slots(0, is_matching)
    assert not verify_with_honest_slots(0, is_matching, is_referee=True)


def test_referee_draws_any_host_of_the_latest_round():
    assert any(
        verify_with_honest_slots(i, lambda slot: slot.host_index == 3, True) for i in range(9)
    )


def test_volunteer_draws_again_after_a_draw_of_fakes():
    assert all(verify_with_honest_slots(seed, lambda i: i.host_index == 3) for seed in range(50))


def test_only_contributions_that_read_removed_data_are_no_references():
    cluster = test_mistakes.create_audited_cluster(recipe=build_decoder_recipe())
    chunk_bytes = cluster.run.manifest.recipe.dataset.chunk_bytes
    program, execute_slot = Mock(recipe=cluster.run.manifest.recipe), AsyncMock(return_value=Mock())
    program.amend_training.return_value = program
    program.get_data_ranges = lambda _, i: [range(i * chunk_bytes, (i + 1) * chunk_bytes)]

    async def run_scenario():
        await finalize_honest_round(cluster)
        await wait_for_completion(cluster)
        await remove_first_chunk(cluster)
        reader = Reader(cluster.create_session("user"))
        with pytest.raises(ReferenceMismatchError):
            await verify_against_references(cluster.run, program, reader, 3, execute_slot)

    cluster.loop.run(run_scenario())
    assert {call.args[0].host_index for call in execute_slot.await_args_list} == {1, 2}


async def restart_with_a_wrong_release(cluster):
    cluster.kill_process("referee-0")
    cluster.start_node("referee-0")
    await asyncio.sleep(ROUND_MS / 1000)
    install_wrong_release(cluster)


@pytest.mark.usefixtures("plugin_referee")
def test_referee_with_a_wrong_plugin_release_convicts_nobody_after_a_removal():
    cluster = test_mistakes.create_audited_cluster(host_count=1, recipe=build_decoder_recipe())

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1, is_host=False, is_auditor=True)
        await wait_for_completion(cluster)
        await remove_first_chunk(cluster)
        await restart_with_a_wrong_release(cluster)
        await challenge_falsely(cluster, 0)
        await asyncio.sleep(20 * ROUND_MS / 1000)

    cluster.loop.run(run_scenario())
    assert 0 not in get_convictions(cluster.observer.state)


@pytest.fixture
def no_final_references(monkeypatch):
    """As when the latest final contributions read removed data, or have no standing pass."""
    monkeypatch.setattr("roundledger.client.execution.reference.MAX_SEARCHED_ROUNDS", 0)


@pytest.mark.usefixtures("plugin_referee", "no_final_references")
@pytest.mark.parametrize("is_referee_wrong", [False, True])
def test_referee_without_a_reference_must_reproduce_a_party(is_referee_wrong):
    cluster = create_single_auditor_cluster()

    async def run_scenario():
        await finalize_fakes(cluster)
        cluster.start_node("referee-0")
        await asyncio.sleep(ROUND_MS / 1000)
        if is_referee_wrong:
            install_wrong_release(cluster)
        await (await ManualAuditor(cluster, CHALLENGER).enroll()).open_challenge(3, 0)
        await asyncio.sleep(20 * ROUND_MS / 1000)

    cluster.loop.run(run_scenario())
    assert sorted(get_convictions(cluster.observer.state)) == ([] if is_referee_wrong else [0, 1])


@pytest.mark.usefixtures("plugin_referee", "no_final_references")
def test_passed_non_final_contributions_outweigh_a_reproduced_challenge():
    test_challenger_with_the_referees_wrong_plugin_release_convicts_nobody()


@pytest.mark.usefixtures("no_final_references")
def test_wrong_referee_without_a_reference_makes_no_mass_conviction():
    cluster = test_mistakes.create_audited_cluster(host_count=8)

    async def run_scenario():
        cluster.start_nodes()
        await restart_with_a_wrong_release(cluster)
        for index in range(8):
            cluster.start_participant(index)
        await asyncio.sleep(20 * ROUND_MS / 1000)

    cluster.loop.run(run_scenario())
    assert len(get_convictions(cluster.observer.state)) < MIN_MASS_CONVICTION_COUNT


@pytest.mark.usefixtures("plugin_referee")
def test_check_that_permits_a_variation_permits_no_conviction():
    cluster = create_audited_cluster(1)

    async def run_scenario():
        cluster.start_nodes()
        await restart_with_a_wrong_release(cluster)
        referee = cluster.nodes["referee-0"]
        await referee._judge.guard.permit_convictions(referee.state, 0)
        cluster.start_participant(0)
        await asyncio.sleep(10 * ROUND_MS / 1000)

    cluster.loop.run(run_scenario())
    assert not get_convictions(cluster.observer.state)


@pytest.mark.usefixtures("plugin_referee")
def test_later_challenge_with_the_result_of_a_waiting_case_ends_the_wait():
    cluster = create_audited_cluster(1)

    async def run_scenario():
        await wait_for_unmatched_case(cluster)
        await (await ManualAuditor(cluster, CHALLENGER).enroll()).open_challenge(1, 0)
        return await asyncio.wait_for(wait_for_offences(cluster, 1), 20 * ROUND_MS / 1000)

    assert list(cluster.loop.run(run_scenario())) == [0]


@pytest.mark.usefixtures("plugin_referee")
def test_hand_over_waits_for_a_referee_that_reproduces_no_party():
    cluster = create_single_auditor_cluster()

    async def run_scenario():
        await finalize_fakes(cluster)
        cluster.start_node("referee-0")
        await asyncio.sleep(ROUND_MS / 1000)
        install_wrong_release(cluster)
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        await auditor.open_challenge(3, 0)
        await asyncio.sleep(10 * ROUND_MS / 1000)
        assert "program_mismatch" in list_problems(cluster)
        assert await find_disputed_round(auditor.session, 2) == 1

    cluster.loop.run(run_scenario())


@pytest.mark.usefixtures("plugin_referee")
def test_hand_over_waits_while_the_referee_has_drawn_only_some_references(monkeypatch):
    monkeypatch.setattr(
        "roundledger.client.execution.reference.shuffle_by_executor", lambda items, _: items
    )
    cluster = test_mistakes.create_audited_cluster(host_count=7)

    async def run_scenario():
        await start_colluding_auditors(cluster)
        for index in range(7):
            cluster.start_participant(index, behaviors=[CorruptOperation()] * (index < 6))
        state = await wait_for_completion(cluster)
        auditor = await ManualAuditor(cluster, CHALLENGER).enroll()
        await auditor.open_challenge(3, 0)
        await wait_until(lambda: "program_mismatch" in list_problems(cluster), interval_ms=10)
        assert await find_disputed_round(auditor.session, 2) == 1
        assert not get_convictions(state)
        await cluster.wait_for_state(lambda state: get_convictions(state), 10 * ROUND_MS)

    cluster.loop.run(run_scenario())


@pytest.mark.usefixtures("no_final_references")
def test_built_in_referee_of_a_complete_run_of_fakes_needs_one_challenge(monkeypatch):
    monkeypatch.setattr("roundledger.server.referee.conviction_guard.MIN_MASS_CONVICTION_COUNT", 1)
    cluster = create_single_auditor_cluster()

    async def run_scenario():
        await kill_referee_with_a_stored_case(cluster)
        cluster.start_node("referee-0")
        await asyncio.sleep(20 * ROUND_MS / 1000)
        assert "start an auditor" in list_problems(cluster).get("program_mismatch", "")
        await (await ManualAuditor(cluster, CHALLENGER).enroll()).open_challenge(1, 0)
        await asyncio.sleep(20 * ROUND_MS / 1000)

    cluster.loop.run(run_scenario())
    assert len(cluster.observer.state.advisories) == 3
