"""Audits that no ready auditor can take."""

import asyncio

import pytest

from roundledger.harness.behaviors import IgnoreAudits
from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.ledger.audits.pool import PEAK_ROUND_COUNT
from roundledger.planning.audits.targets import REFEREE_AUDIT_CAPACITY
from roundledger.protocol.entries import Tick
from roundledger.protocol.manifest import MILLION, AuditPolicy, Coverage, Policy, PolicyV2
from roundledger.protocol.orders import Revoke
from roundledger.server.referee import cases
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
def test_referee_takes_over_from_auditors_that_do_not_audit(
    monkeypatch, policy_type, sample_ppm, auditor_kind
):
    if auditor_kind == "silent":  # An idle referee would start earlier.
        monkeypatch.setattr(cases, "MAX_OVERDUE_CASES", 0)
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


def finalize_without_auditors(script):
    """Let only the referee answer, for twice the time after which it takes over."""
    for _ in range(2 * PEAK_ROUND_COUNT):
        script.advance_time(ROUND_MS, ROUND_MS)
        script.apply(Tick())
        for task in list_referee_audits(script.state):
            script.reexecute_header(task.header)
        script.finalize_ready_rounds()


@pytest.mark.parametrize("is_revoked", [False, True])
def test_abandoned_best_effort_audits_leave_the_referee_capacity_for_coverage(is_revoked):
    count = REFEREE_AUDIT_CAPACITY + 8
    script = AuditScript(count, count, sample_ppm=0, coverage=Coverage.LATEST, best_effort=True)
    script.run_rounds()
    script.run_planner()
    assert len(script.state.audits.pending) == count
    script.disconnect_auditors(script.auditors)
    if is_revoked:
        script.apply_order(Revoke(tuple(script.auditors)))
    finalize_without_auditors(script)
    assert script.state.final_round == 1


def test_coverage_is_audited_although_the_last_departure_of_an_auditor_is_not_logged():
    script = AuditScript(3, 2, sample_ppm=0, coverage=Coverage.LATEST)
    script.run_rounds()
    script.answer_audits()
    for index in script.auditors:
        script.time_ms += 1
        script.disconnect_auditors([index])
    assert list(script.state.audits.pool.ready) == script.auditors[-1:]
    finalize_without_auditors(script)
    assert script.state.final_round == 1


@pytest.mark.parametrize("auditor_count", [1, 3])
def test_referee_takes_all_coverage_audits_from_silent_auditors_in_version_1(auditor_count):
    script = AuditScript(20, auditor_count, version=1, sample_ppm=0, coverage=Coverage.LATEST)
    script.run_rounds()
    finalize_without_auditors(script)
    assert script.state.final_round == 1
    # A lapse ends, so an auditor that has recovered gets audits again.
    script.advance_time(2 * PEAK_ROUND_COUNT * ROUND_MS, ROUND_MS)
    script.run_rounds()
    script.run_planner()
    assert script.state.audits.pending and not list_referee_audits(script.state)
