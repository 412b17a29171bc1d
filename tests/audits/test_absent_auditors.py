"""Audits that no ready auditor can take."""

import asyncio

import pytest

from roundledger.harness.behaviors import IgnoreAudits
from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.protocol.entries import Tick
from roundledger.protocol.manifest import MILLION, AuditPolicy, Policy, PolicyV2
from tests.audits.script import AuditScript
from tests.client.scenarios import create_cluster
from tests.ledger.script import ROUND_MS
from tests.referee.scenarios import ManualAuditor


def test_referee_audits_a_lapsed_volunteer_that_returns_alone():
    script = AuditScript(0, 0)
    for index in (0, 1):
        script.enroll(index, is_host=True, is_auditor=True)
    script.connect_auditors([0, 1])
    script.run_rounds(hosts=[0])
    script.disconnect_auditors([1])
    script.advance_time(3 * ROUND_MS)
    assert list(script.state.audits.pool.lapsed) == [1]
    script.reexecute_header(script.get_header(1, 0))
    script.settle_rounds()
    script.disconnect_auditors([0])
    script.connect_auditors([1])
    script.run_rounds(hosts=[1])
    script.run_planner()
    assert [task.header for task in list_referee_audits(script.state)] == [script.get_header(2, 1)]


def test_key_of_both_roles_that_only_audits_gets_audits():
    script = AuditScript(2, 2)
    script.enroll(7, is_host=True, is_auditor=True)
    for round_count in range(12):
        script.open_round()
        script.accept_hosts([0, 1])
        script.advance_time(ROUND_MS)
        script.answer_audits()
        script.close_round()
        script.finalize_ready_rounds()
        if round_count == 2:
            script.connect_auditors([7])
    assert script.state.audits.pool.weights.get(7)


@pytest.mark.parametrize("policy_type", [Policy, PolicyV2])
@pytest.mark.parametrize("sample_ppm", [MILLION, 1])
@pytest.mark.parametrize("auditor_kind", ["offline", "departed", "silent"])
def test_referee_takes_over_from_auditors_that_do_not_audit(policy_type, sample_ppm, auditor_kind):
    cluster = create_cluster(
        policy_type=policy_type,
        replica_count=1,
        start_host_count=2,
        last_round=3,
        audit=AuditPolicy(sample_ppm=sample_ppm, screen_count=0),
    )

    async def run_scenario():
        cluster.start_nodes()
        if auditor_kind == "offline":
            await ManualAuditor(cluster, 7).enroll()
        else:
            behavior = IgnoreAudits()
            cluster.start_participant(7, is_host=False, is_auditor=True, behaviors=[behavior])
        for index in (0, 1):
            cluster.start_participant(index)
        state = await cluster.wait_for_state(lambda state: state.head_round == 2)
        if auditor_kind == "departed":
            cluster.kill_process("participant-7")
        await asyncio.sleep(30 * cluster.run.manifest.policy.round_ms / 1000)
        assert state.final_round == 0
        await cluster.wait_for_state(lambda state: state.is_run_complete, 600_000)

    cluster.loop.run(run_scenario())


def test_referee_takes_over_an_audit_that_a_ready_auditor_skips():
    script = AuditScript(2, 1)
    script.run_rounds()
    script.advance_time(3 * ROUND_MS)
    script.pass_audit(script.get_audit(1, 1), 1000)
    script.advance_time(30 * ROUND_MS)
    assert script.state.audits.pool.ready and not list_referee_audits(script.state)
    script.time_ms = max(script.planner.iterate_takeovers_ms())
    script.apply(Tick())
    assert [task.header for task in list_referee_audits(script.state)] == [script.get_header(1, 0)]


def test_restarts_of_the_leader_do_not_restart_the_wait_for_auditors():
    cluster = create_cluster(policy_type=PolicyV2, replica_count=1, last_round=1)

    async def run_scenario():
        cluster.start_nodes()
        await ManualAuditor(cluster, 7).enroll()
        cluster.start_participant(0)
        for _ in range(5):
            await asyncio.sleep(10 * cluster.run.manifest.policy.round_ms / 1000)
            cluster.kill_process("replica-0")
            cluster.start_node("replica-0")
        assert cluster.observer.state.is_run_complete

    cluster.loop.run(run_scenario())
