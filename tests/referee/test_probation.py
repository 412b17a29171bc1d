"""A faulty machine in a simulated cluster: its client continues by itself, once."""

from roundledger.client.duties.participant import Departure
from roundledger.client.events import ProgressChanged
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.scripted import ParticipantEnded
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.probation import ProbationStatus
from roundledger.verify.downloads import fetch_conviction_evidence
from roundledger.verify.evidence.findings import verify_evidence
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import create_cluster, wait_for_completion
from tests.referee.test_mistakes import (
    FULL_AUDITS,
    HOSTS,
    corrupt_once,
    create_audited_cluster,
    edit_slot,
    run_cluster,
)
from tests.simulation.loop import wait_until

LAST_ROUND = 16


def create_long_cluster(**options):
    return create_cluster(
        policy_type=PolicyV2,
        replica_count=1,
        start_host_count=len(HOSTS),
        last_round=LAST_ROUND,
        audit=FULL_AUDITS,
        seal_when_complete=False,
        **options,
    )


def list_statuses(cluster):
    return list(dict.fromkeys(item.probation for item in cluster.list_events(ProgressChanged, 0)))


async def wait_for_departure(cluster):
    await wait_until(lambda: cluster.list_events(ParticipantEnded, 0), interval_ms=500)
    return cluster.list_events(ParticipantEnded, 0)[0].departure


def test_transient_error_costs_only_updates(monkeypatch, tmp_path):
    corrupt_once(monkeypatch, "participant-0")
    cluster = create_long_cluster()

    async def export_complete_run(cluster):
        state = await wait_for_completion(cluster)
        await export_run(cluster.create_session("user"), cluster.run, tmp_path)
        status = await cluster.observer.reader.fetch_status()
        assert (status.conviction_count, status.probation_key_count) == (1, 1)
        incidents = await cluster.observer.reader.fetch_incidents()
        assert (len(incidents.probations), incidents.pardons, incidents.convictions) == (1, (), ())
        assert await wait_for_departure(cluster) is Departure.RUN_COMPLETE
        return state

    state, _ = run_cluster(cluster, export_complete_run)
    assert not state.convictions
    assert LAST_ROUND / 2 <= state.participants[0].credited_round_count < LAST_ROUND
    assert list_statuses(cluster)[1:] == [ProbationStatus.PENDING, ProbationStatus.ACTIVE]
    report = replay_export(tmp_path, reexecute=True)
    assert (report.final_rounds, len(report.probations), report.pardons) == (LAST_ROUND, 1, ())


def test_host_whose_dependency_differs_on_one_slot_is_not_convicted_at_the_end(monkeypatch):
    edit_slot(monkeypatch, lambda name, seed: ~seed if name == "participant-0" else seed)
    state, _ = run_cluster(create_audited_cluster())
    assert not state.convictions
    assert state.audits.is_on_probation(0)


def test_run_that_needs_every_host_continues(monkeypatch):
    corrupt_once(monkeypatch, "participant-0")
    state, _ = run_cluster(create_long_cluster(min_contributions=len(HOSTS)))
    assert state.final_round == LAST_ROUND


def test_persistently_wrong_machine_is_banned_at_its_second_conviction():
    cluster = create_long_cluster()

    async def run_scenario():
        cluster.start_nodes()
        for index in HOSTS:
            behaviors = [CorruptOperation()] * (index == 0)
            cluster.start_participant(index, is_auditor=True, behaviors=behaviors)
        assert await wait_for_departure(cluster) is Departure.CONVICTED
        return await wait_for_completion(cluster)

    state = cluster.loop.run(run_scenario())
    assert (list(state.convictions), len(state.audits.pardons[0])) == ([0], 1)
    assert state.participants[0].credited_round_count == 0


def test_key_that_fails_its_trial_keeps_the_fraud_proof_of_its_first_conviction():
    cluster = create_long_cluster(round_ms=10_000, window_ms=5_000)

    async def run_scenario():
        cluster.start_nodes()
        for index in HOSTS:
            behaviors = [CorruptOperation()] * (index == 0)
            cluster.start_participant(index, is_auditor=True, behaviors=behaviors)
        await wait_for_departure(cluster)
        state = await cluster.wait_for_state(lambda state: state.convictions)
        assert state.audits.pardons and state.convictions[0].offence is Offence.FALSE_HEADER
        return await fetch_conviction_evidence(cluster.create_session("user"), cluster.run, 0)

    findings = verify_evidence(cluster.loop.run(run_scenario()), cluster.run.manifest.owner_key)
    assert findings.kind == "fraud" and "conviction" in findings.checks_run
