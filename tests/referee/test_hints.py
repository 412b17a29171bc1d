"""An auditor's first mismatch starts the referee, and is no evidence."""

import asyncio

import pytest

from roundledger.client.events import ChallengeOpened
from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol.api.disputes import SUBMIT_HINT, Hint, HintRequest
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.referee.judge import Judge
from tests.client.scenarios import ROUND_MS, create_cluster
from tests.referee.scenarios import ManualAuditor
from tests.referee.test_mistakes import corrupt_once
from tests.simulation.adversaries import PaceDevice
from tests.support.convictions import get_convictions

HOST, AUDITOR, OUTSIDER = 0, 1, 50
AUDIT_MS = ROUND_MS // 2


def create_paced_cluster():
    audit = AuditPolicy(sample_ppm=MILLION, repeat_ppm=0, screen_count=0, best_effort=False)
    return create_cluster(
        policy_type=PolicyV2, replica_count=1, seal_when_complete=False, audit=audit
    )


async def start_run(cluster, host_behaviors=(), audit_ms=AUDIT_MS):
    cluster.start_nodes()
    behaviors = [PaceDevice(audit_ms)]
    cluster.start_participant(AUDITOR, is_host=False, is_auditor=True, behaviors=behaviors)
    await cluster.wait_for_state(lambda state: state.audits.pool.ready)
    cluster.start_participant(HOST, behaviors=host_behaviors)


def count_hints(cluster):
    return cluster.nodes["referee-0"].collect_metrics()["roundledger_referee_hints_total"]


def sign_hint(cluster, signer_index, hint):
    if signer_index == OUTSIDER:
        return cluster.keyed_run.sign_as(signer_index, hint)
    return cluster.participants[signer_index].participant._context.sign_statement(hint)


async def send_hint(cluster, auditor_index, signer_index, after_round=0):
    """Hint at the next audit that is assigned to `AUDITOR`."""

    def find_audit(state):
        audits = (item for item in state.audits.pending.values() if item.is_assigned_to(AUDITOR))
        return next((item for item in audits if item.round_number > after_round), None)

    state = await cluster.wait_for_state(find_audit)
    audit = find_audit(state)
    hint = Hint(
        auditor_index=auditor_index,
        contribution_id=audit.contribution_id,
        header_digest=hash_header(state.run_id, audit.signed_header.body),
    )
    request = HintRequest(sign_hint(cluster, signer_index, hint), state.log_index)
    await cluster.create_session("user").call(["referee-0"], SUBMIT_HINT, request)
    return audit.round_number


def test_verdict_does_not_wait_for_the_auditors_second_execution():
    cluster = create_paced_cluster()

    async def run_scenario():
        await start_run(cluster, [CorruptOperation(first_round=2)])
        return await cluster.wait_for_state(get_convictions)

    state = cluster.loop.run(run_scenario())
    assert state.convictions[HOST].offence is Offence.FALSE_HEADER
    assert not cluster.list_events(ChallengeOpened)
    assert (state.last_opened_round, state.taints) == (2, [])


@pytest.mark.parametrize("referee_ms", [0, 2 * ROUND_MS], ids=["before_game", "after_game"])
def test_hint_costs_no_prompt_fraud_proof_and_its_case_ends(monkeypatch, referee_ms):
    monkeypatch.setattr(Judge, "_compute_prompt_ms", lambda _: 1000 * ROUND_MS)
    cluster = create_paced_cluster()

    async def run_scenario():
        await start_run(cluster, [CorruptOperation(first_round=2, last_round=2)])
        cluster.nodes["referee-0"].engine.pace = lambda job: referee_ms / 1000
        return await cluster.wait_for_state(lambda state: state.final_round >= 2, 20 * ROUND_MS)

    state = cluster.loop.run(run_scenario())
    assert count_hints(cluster) == 1
    assert get_convictions(state)[HOST].offence is Offence.FALSE_OPERATION


def test_auditor_with_short_executions_sends_no_hint():
    cluster = create_paced_cluster()

    async def run_scenario():
        await start_run(cluster, [CorruptOperation(first_round=2)], audit_ms=ROUND_MS // 20)
        return await cluster.wait_for_state(get_convictions)

    assert list(cluster.loop.run(run_scenario()).convictions) == [HOST]
    assert (count_hints(cluster), len(cluster.list_events(ChallengeOpened))) == (0, 1)


def test_false_hint_convicts_nobody_and_suspends_the_keys_hints(monkeypatch):
    corrupt_once(monkeypatch, f"participant-{AUDITOR}")
    cluster = create_paced_cluster()

    async def run_scenario():
        await start_run(cluster)
        state = await cluster.wait_for_state(lambda state: state.final_round >= 2)
        assert count_hints(cluster) == 1
        await send_hint(cluster, AUDITOR, AUDITOR)
        await asyncio.sleep(3 * ROUND_MS / 1000)
        assert (count_hints(cluster), get_convictions(state)) == (1, {})

    cluster.loop.run(run_scenario())


def test_only_the_assigned_auditor_can_hint_and_a_hint_holds_no_round():
    cluster = create_paced_cluster()

    async def run_scenario():
        await start_run(cluster)
        await ManualAuditor(cluster, OUTSIDER).enroll()
        cluster.nodes["referee-0"].engine.pace = lambda job: 3600
        await send_hint(cluster, OUTSIDER, OUTSIDER)
        with pytest.raises(InvalidRequestError):
            await send_hint(cluster, AUDITOR, OUTSIDER)
        assert count_hints(cluster) == 0
        round_number = await send_hint(cluster, AUDITOR, AUDITOR)
        await send_hint(cluster, AUDITOR, AUDITOR, round_number)
        assert count_hints(cluster) == 1
        await cluster.wait_for_state(lambda state: state.final_round > round_number, 5 * ROUND_MS)

    cluster.loop.run(run_scenario())


def test_false_hint_is_executed_once_although_the_ledger_rejects_its_verdict():
    cluster = create_paced_cluster()

    async def run_scenario():
        await start_run(cluster)
        referee = cluster.nodes["referee-0"]
        referee.engine.pace = lambda job: ROUND_MS / 1000  # The auditor's pass comes first.
        await send_hint(cluster, AUDITOR, AUDITOR)
        await asyncio.sleep(3.5 * ROUND_MS / 1000)
        await send_hint(cluster, AUDITOR, AUDITOR)
        return referee.collect_metrics()["roundledger_referee_reexecutions_total"]

    assert (cluster.loop.run(run_scenario()), count_hints(cluster)) == (1, 1)
