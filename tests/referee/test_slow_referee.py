"""A referee that needs longer than a round's way to finality still ends trials and reports."""

import asyncio
from unittest.mock import AsyncMock

from roundledger.harness.behaviors import CorruptOperation, IgnoreAudits
from roundledger.protocol.api.watching import REPORT_FAKE, FakeReport
from roundledger.protocol.orders import Revoke
from roundledger.protocol.probation import RequestTrial
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import ROUND_MS
from tests.referee import test_mistakes
from tests.referee.scenarios import fetch_task
from tests.referee.test_confirmations import wait_for_rounds
from tests.referee.test_final_audits import (
    FAKE_ROUND,
    HOST,
    PARTNER,
    create_paced_cluster,
    finalize_one_fake,
)
from tests.referee.test_final_fakes import create_audited_cluster
from tests.referee.test_incidents import HONEST_COUNT, Incident
from tests.replica.test_due_rechecks import submit_order


def test_key_on_probation_returns_after_one_slow_trial(tmp_path):
    incident = Incident(faulty_count=1, check_rounds=8, last_round=40)
    incident.run((CorruptOperation(first_round=2, last_round=2),), tmp_path)
    contributions = incident.cluster.observer.final_rounds[-1].contributions
    assert HONEST_COUNT in [item.host_index for item in contributions]
    assert incident.counts[RequestTrial] == 1
    assert not replay_export(tmp_path).advisories


def test_referee_that_is_never_idle_executes_a_report():
    """Without an auditor, each round brings audits faster than the referee ends them."""
    cluster = create_paced_cluster()

    async def run_scenario():
        await finalize_one_fake(cluster)
        report = FakeReport((await fetch_task(cluster, FAKE_ROUND, HOST)).header.body)
        cluster.nodes["referee-0"].engine.pace = lambda job: 2 * ROUND_MS / 1000
        await submit_order(cluster, 1, Revoke((PARTNER,)))
        await cluster.wait_for_state(lambda state: len(state.rounds) > 3)
        transport = cluster.network.create_transport("watcher")
        assert (await transport.call("referee-0", REPORT_FAKE, report, timeout_ms=500)).is_taken
        return await cluster.wait_for_state(
            lambda state: any(item.slot == report.header.slot for item in state.advisories),
            40 * ROUND_MS,
        )

    assert cluster.loop.run(run_scenario()).advisories[0].slot.round_number == FAKE_ROUND


def test_idle_workers_take_the_audits_that_hold_finality(monkeypatch):
    """Without an auditor, the referee has every audit, and is slower than the rounds."""
    cluster = create_audited_cluster(8)

    async def run_scenario():
        cluster.start_nodes()
        await asyncio.sleep(ROUND_MS / 1000)
        referee = cluster.nodes["referee-0"]
        referee.engine.pace = lambda job: 2 * ROUND_MS / 1000
        execute_slot = AsyncMock(wraps=referee.confirmer.execute_slot)
        monkeypatch.setattr(referee.confirmer, "execute_slot", execute_slot)
        for index in range(8):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.final_round >= 3, 100 * ROUND_MS)
        return execute_slot.await_count

    assert cluster.loop.run(run_scenario()) >= 4


def test_idle_referee_takes_the_overdue_audits_of_a_silent_auditor():
    cluster = test_mistakes.create_audited_cluster(host_count=2)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(7, is_host=False, is_auditor=True, behaviors=[IgnoreAudits()])
        for index in range(2):
            cluster.start_participant(index)
        await cluster.wait_for_state(lambda state: state.head_round)
        await wait_for_rounds(20)  # Ten times `audit_timeout_ms`.
        assert cluster.observer.state.final_round

    cluster.loop.run(run_scenario())
