"""An amendment of the timing holds at once, also for what the leader and the referee have begun."""

import asyncio

from roundledger.protocol.api import participation
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.protocol.orders import AmendTiming, Order
from roundledger.server.replica.leader.clock import MAX_STEP_MS
from tests.audits.script import AuditScript
from tests.client.scenarios import create_cluster
from tests.ledger.script import ROUND_MS, LedgerScript
from tests.referee.test_mistakes import edit_slot, list_problems
from tests.replica.test_planner import ScriptedLeader
from tests.simulation.loop import wait_until

HOUR_MS = 3_600_000


def build_timing(round_ms=ROUND_MS, audit_timeout_ms=2 * ROUND_MS):
    return AmendTiming(round_ms, 0, 100, audit_timeout_ms, ROUND_MS)


def test_assigned_audit_times_out_by_the_amended_timeout():
    script = AuditScript(1, 4)
    script.apply_order(build_timing(audit_timeout_ms=HOUR_MS))
    script.run_rounds()
    script.run_planner()
    [index] = script.get_audit(1, 0).assignments
    script.apply_order(build_timing())
    script.advance_time(3 * ROUND_MS)
    assert script.get_audit(1, 0).assignments[index].is_expired


def test_stall_of_the_leader_counts_by_the_amended_round_length():
    script = LedgerScript(defaults=PolicyV2(round_ms=HOUR_MS))
    leader = ScriptedLeader(script)
    leader.add_reports()
    leader.apply_plan()
    script.apply_order(build_timing())
    leader.now_ms += 15_000
    leader.add_reports()
    leader.apply_plan()
    assert leader.planner.clock.time_ms == MAX_STEP_MS


def test_referee_retries_a_failed_execution_after_the_amended_round_length(monkeypatch):
    errors = [MemoryError()] * 3

    def edit_seed(process_name, seed):
        if process_name == "referee-0" and errors:
            raise errors.pop()
        return seed

    edit_slot(monkeypatch, edit_seed)
    cluster = create_cluster(
        policy_type=PolicyV2,
        round_ms=HOUR_MS,
        seal_when_complete=True,
        last_round=2,
        audit=AuditPolicy(sample_ppm=MILLION),
    )
    order = cluster.keyed_run.owner_key.sign(cluster.run.run_id, Order(1, build_timing()))

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await wait_until(lambda: "execution_failed" in list_problems(cluster), interval_ms=100)
        await asyncio.sleep(1)
        request = participation.OrderRequest(order)
        await cluster.create_session("owner").call_replica(participation.SUBMIT_ORDER, request)
        await cluster.wait_for_state(lambda state: state.is_run_complete, 30_000)

    cluster.loop.run(run_scenario())
