"""After a conviction, other auditors re-execute the key's final contributions."""

import asyncio

import pytest

from roundledger.client.duties.auditor import Auditor
from roundledger.client.events import AuditPassed, ChallengeOpened
from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.ledger.audits.pardons import list_offenders
from roundledger.protocol.final_audits import RequestFinalAudits
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.protocol.orders import EndRun
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import ROUND_MS, create_cluster, wait_for_completion
from tests.replica.test_due_rechecks import convict_participants, submit_order

HOST, PARTNER, HONEST_HOST, AUDITOR = range(4)
FAKE_ROUND = 2


def create_paced_cluster(recipe=None):
    return create_cluster(
        recipe=recipe,
        policy_type=PolicyV2,
        replica_count=1,
        start_host_count=2,
        seal_when_complete=False,
        audit=AuditPolicy(sample_ppm=MILLION, repeat_ppm=0, screen_count=0, best_effort=False),
    )


async def finalize_one_fake(cluster):
    """The partner passes the fake. Nothing convicts it, so its pass stands."""
    cluster.start_nodes()
    behavior = CorruptOperation(first_round=FAKE_ROUND, last_round=FAKE_ROUND)
    cluster.start_participant(HOST, behaviors=[behavior])
    cluster.start_participant(PARTNER, is_host=False, is_auditor=True, behaviors=[PassFakes()])
    cluster.start_participant(HONEST_HOST)
    return await cluster.wait_for_state(lambda state: state.final_round >= 6)


async def convict_host(cluster):
    await convict_participants(cluster, cluster.create_session("replica-0"), [HOST])


def record_requested_rounds(cluster):
    round_numbers = []

    def record_request(outcome):
        if isinstance(outcome.command, RequestFinalAudits) and outcome.rejection is None:
            targets = outcome.command.batch.targets
            round_numbers.extend(item.header.body.slot.round_number for item in targets)

    cluster.observer.listeners.append(record_request)
    return round_numbers


def test_new_auditor_finds_the_final_fake_of_a_convicted_key(tmp_path):
    cluster = create_paced_cluster()

    async def run_scenario():
        state = await finalize_one_fake(cluster)
        round_numbers = record_requested_rounds(cluster)
        cluster.start_participant(AUDITOR, is_host=False, is_auditor=True)
        await cluster.wait_for_state(lambda state: AUDITOR in state.audits.pool.ready)
        await convict_host(cluster)
        last_round = state.final_round
        await cluster.wait_for_state(lambda state: state.advisories, 20 * ROUND_MS)
        await cluster.wait_for_state(
            lambda state: not (state.audits.final_ranges or state.audits.final_audits)
        )
        assert round_numbers == list(range(last_round, 0, -1))[: len(round_numbers)]
        assert [item.slot.round_number for item in state.advisories] == [FAKE_ROUND]
        assert list_offenders(state) == [HOST, PARTNER]
        await export_run(cluster.create_session("user"), cluster.run, tmp_path)

    cluster.loop.run(run_scenario())
    [challenge] = cluster.list_events(ChallengeOpened, AUDITOR)
    assert challenge.header.slot.round_number == FAKE_ROUND
    passed = {item.slot for item in cluster.list_events(AuditPassed, AUDITOR)}
    assert {slot.round_number for slot in passed if slot.host_index == HOST} >= {3, 4, 5, 6}
    assert len(replay_export(tmp_path).advisories) == 1


@pytest.mark.parametrize("is_ended", [False, True])
def test_referee_runs_the_audits_that_no_new_auditor_can(is_ended):
    cluster = create_paced_cluster()

    async def run_scenario():
        await finalize_one_fake(cluster)
        if is_ended:
            await submit_order(cluster, 1, EndRun())
            await wait_for_completion(cluster)
        await convict_host(cluster)
        return await cluster.wait_for_state(lambda state: state.advisories, 20 * ROUND_MS)

    assert cluster.loop.run(run_scenario()).advisories[0].slot.round_number == FAKE_ROUND


def test_unanswered_final_audits_hold_no_round(monkeypatch):
    cluster, attempt_audit = create_paced_cluster(), Auditor._attempt_audit

    async def attempt_required_audit(auditor, audit):
        if not audit.task.reason.is_required:
            await asyncio.Event().wait()
        return await attempt_audit(auditor, audit)

    monkeypatch.setattr(Auditor, "_attempt_audit", attempt_required_audit)

    async def run_scenario():
        state = await finalize_one_fake(cluster)
        for index in (AUDITOR, AUDITOR + 1):
            cluster.start_participant(index, is_host=False, is_auditor=True)
        await cluster.wait_for_state(lambda state: len(state.audits.pool.ready) == 3)
        await convict_host(cluster)
        await cluster.wait_for_state(lambda state: state.audits.final_audits)
        final_round, header_digests = state.final_round, set(state.audits.final_audits)
        await asyncio.sleep(20 * ROUND_MS / 1000)
        assert header_digests <= state.audits.final_audits.keys()
        assert state.final_round >= final_round + 15

    cluster.loop.run(run_scenario())
