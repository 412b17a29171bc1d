"""Many keys start to compute one wrong value, and the referee is slow."""

from collections import Counter

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import ChallengeFalsely, CorruptOperation, StaySilent
from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.loadtest.paced_referee import pace_referee
from roundledger.planning.incidents import find_incident_blocker
from roundledger.protocol import entries
from roundledger.protocol.api.browsing import GET_EVIDENCE, EvidenceRead
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.history import Finding
from roundledger.protocol.manifest import MILLION, PolicyV2
from roundledger.protocol.probation import RequestTrial
from roundledger.server.referee.cases import Case, list_cases
from roundledger.server.referee.late_audits import list_last_audits
from roundledger.server.referee.settings import RefereeSettings
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.audits.test_presumptions import run_incident
from tests.client.scenarios import create_cluster, wait_for_completion
from tests.ledger.script import LedgerScript, compute_result
from tests.referee.test_mistakes import FULL_AUDITS
from tests.simulation.adversaries import DelayOthersWork, PaceDevice
from tests.simulation.cluster import SimulatedCluster
from tests.support.convictions import get_convictions

ROUND_MS, WINDOW_ROUNDS, HONEST_COUNT, FIRST_FAULTY_ROUND = 500, 4, 4, 6
WRONG_VALUE = (
    CorruptOperation(first_round=FIRST_FAULTY_ROUND),
    ChallengeFalsely(first_round=FIRST_FAULTY_ROUND),
    StaySilent(),
)


class Incident:
    def __init__(self, faulty_count, check_rounds, referee_count=1, last_round=8):
        """One execution takes a referee `check_rounds` round lengths."""
        cluster = create_cluster(
            policy_type=PolicyV2,
            replica_count=1,
            start_host_count=HONEST_COUNT + faulty_count,
            last_round=last_round,
            round_ms=ROUND_MS,
            window_ms=WINDOW_ROUNDS * ROUND_MS,
            audit=FULL_AUDITS,
            seal_when_complete=False,
        )
        self.cluster = SimulatedCluster(cluster.loop, cluster.keyed_run, referee_count)
        self.cluster.referee_settings = RefereeSettings(max_reexecutions=1, standby_delay_ms=0)
        self.cluster.observer.listeners.append(self._record_entry)
        self.faulty_indexes = set(range(HONEST_COUNT, HONEST_COUNT + faulty_count))
        self.counts = Counter()
        self._check_seconds = check_rounds * ROUND_MS / 1000

    def _record_entry(self, outcome):
        state = self.cluster.observer.state
        self.counts[type(outcome.command)] += not outcome.rejection
        if any(item.log_index == state.log_index for item in state.convictions.values()):
            self.conviction_ms = state.time_ms

    def run(self, behaviors=WRONG_VALUE, export_path=None):
        return self.cluster.loop.run(self.run_scenario(behaviors, export_path))

    async def run_scenario(self, behaviors, export_path=None):
        cluster = self.cluster
        cluster.start_nodes()
        self.referees = [node for name, node in cluster.nodes.items() if "referee" in name]
        for node in self.referees:
            pace_referee(node, self._check_seconds)
        for index in range(HONEST_COUNT + len(self.faulty_indexes)):
            is_faulty = index in self.faulty_indexes
            cluster.start_participant(index, is_auditor=True, behaviors=behaviors * is_faulty)
        state = await wait_for_completion(cluster)
        fakes = [event.header for event in cluster.list_events(FakeCreated)]
        assert fakes and not await cluster.observer.count_finalized(fakes)
        assert get_convictions(state).keys() == self.faulty_indexes
        if export_path:
            await export_run(cluster.create_session("user"), cluster.run, export_path)
        return state

    def count_findings(self):
        final_rounds = self.cluster.observer.final_rounds
        return Counter(item.finding for final in final_rounds for item in final.struck)

    def measure_delay_rounds(self):
        """Return the round lengths from the last conviction until the run is complete."""
        return (self.cluster.observer.final_rounds[-1].finalized_ms - self.conviction_ms) / ROUND_MS


@pytest.mark.parametrize(("check_rounds", "min_correct_round_count"), [(1, 1), (1.5, 2)])
def test_slow_referee_has_struck_work_recomputed_and_the_result_replays(
    tmp_path, check_rounds, min_correct_round_count
):
    """The slower the referee, the more rounds of correct work it presumes false."""
    incident = Incident(faulty_count=4, check_rounds=check_rounds)
    state = incident.run(export_path=tmp_path)
    findings = incident.count_findings()
    assert findings[Finding.PRESUMED_FALSE] >= 10
    # A window of checks, the recomputation of the non-final rounds and their own window.
    assert incident.measure_delay_rounds() <= 3 * WINDOW_ROUNDS
    first_presumed_round = min(taint.first_round for taint in state.taints) - 1
    assert FIRST_FAULTY_ROUND - first_presumed_round >= min_correct_round_count
    report = replay_export(tmp_path, incident.cluster.run.manifest.owner_key)
    assert report.final_rounds == state.last_round


def test_each_rollback_has_its_evidence():
    incident = Incident(faulty_count=4, check_rounds=1)

    async def run_scenario():
        state = await incident.run_scenario(WRONG_VALUE)
        session = incident.cluster.create_session("user")
        requests = (EvidenceRead(item.log_index) for item in state.rollbacks)
        return [(await session.call_replica(GET_EVIDENCE, item)).evidence for item in requests]

    summaries = incident.cluster.loop.run(run_scenario())
    assert {(bool(item.header), bool(item.presumed_count)) for item in summaries} == {
        (True, False),
        (False, True),
    }


def test_idle_referee_judges_presumed_work_after_its_round_is_final(tmp_path):
    incident = Incident(faulty_count=4, check_rounds=1)
    late_verdicts, cluster = [], incident.cluster

    def record_late_verdict(outcome):
        if isinstance(outcome.command, entries.RecordVerdict) and not outcome.rejection:
            slot = outcome.command.verdict.header.body.slot
            late_verdicts.append(slot.round_number <= cluster.observer.state.final_round)

    async def run_scenario():
        await incident.run_scenario(WRONG_VALUE)
        assert cluster.observer.state.audits.presumed_passes
        await cluster.observer.wait_for_state(lambda state: not state.audits.presumed_passes)
        await export_run(cluster.create_session("user"), cluster.run, tmp_path)

    cluster.observer.listeners.append(record_late_verdict)
    cluster.loop.run(run_scenario())
    assert any(late_verdicts)
    assert get_convictions(cluster.observer.state).keys() == incident.faulty_indexes
    assert replay_export(tmp_path, reexecute=True).final_rounds == 8


def test_one_conviction_is_checked_in_full():
    incident = Incident(faulty_count=1, check_rounds=0.1, last_round=7)
    state = incident.run((CorruptOperation(first_round=FIRST_FAULTY_ROUND), StaySilent()))
    assert incident.counts[entries.PresumeFakes] == 0
    assert all(taint.first_round > FIRST_FAULTY_ROUND for taint in state.taints)


@pytest.mark.parametrize("standby_delay_ms", [0, 100 * ROUND_MS])
def test_referees_share_the_checks(standby_delay_ms):
    incident = Incident(faulty_count=4, check_rounds=0.6, referee_count=2)
    settings = incident.cluster.referee_settings
    incident.cluster.referee_settings = replace(settings, standby_delay_ms=standby_delay_ms)
    incident.run()
    counts = [
        node.collect_metrics()["roundledger_referee_reexecutions_total"]
        for node in incident.referees
    ]
    assert max(counts) <= 0.8 * incident.counts[entries.RecordVerdict]


@pytest.mark.parametrize("slowness", [(), (PaceDevice(ROUND_MS // 2),)], ids=["fast", "slow"])
def test_key_that_is_still_faulty_after_its_probation_causes_no_second_rollback(slowness):
    incident = Incident(faulty_count=1, check_rounds=0.55, last_round=14)
    start_participant = incident.cluster.start_participant

    def start_slow_auditor(index, behaviors, **options):
        delay = DelayOthersWork(duration_ms=int(0.7 * ROUND_MS))
        return start_participant(index, behaviors=(delay, *behaviors), **options)

    incident.cluster.start_participant = start_slow_auditor
    state = incident.run((CorruptOperation(first_round=2), StaySilent(), *slowness))
    [return_entry] = state.audits.pardons[HONEST_COUNT]
    assert state.convictions[HONEST_COUNT].log_index > return_entry.log_index
    assert state.rollbacks[-1].log_index < return_entry.log_index
    assert incident.counts[RequestTrial] == 1


def create_script(host_count, auditors=()):
    script = LedgerScript(
        host_count,
        auditors,
        audit={"sample_ppm": MILLION},
        defaults=PolicyV2(round_ms=1_000),
        window_ms=4_000,
    )
    script.apply(entries.ActivateRevision(2))
    for _ in range(4):
        script.open_round()
        script.accept_hosts()
        script.seal_round()
        script.apply(script.build_commit())
    return script


def commit_again(script):
    while round_ := script.state.current_round:
        script.apply(entries.Seal(round_.open_index))
        script.apply(script.build_commit())


def test_hint_precedes_the_checks_of_passed_struck_work():
    script, fake = run_incident()
    header = script.get_header(2, 1)
    hinted = Case(header, script.state.get_stripe_weights(header.body))
    headers = [case.header for case in list_cases(script.state, hinted=[hinted])]
    assert headers.index(header) < headers.index(fake.signed_header)


def test_new_round_waits_briefly_while_several_keys_hold_finality():
    script = create_script(6)
    for index in range(3):
        assert not find_incident_blocker(script.state, script.time_ms)
        script.convict_participant(index)
        commit_again(script)
    assert not find_incident_blocker(script.state, script.time_ms)
    for _ in range(2):
        script.open_round()
        script.accept_hosts()
        script.seal_round()
        script.apply(script.build_commit())
    script.convict_participant(3)
    commit_again(script)
    assert "4 convicted keys" in find_incident_blocker(script.state, script.time_ms + 749).message
    assert not find_incident_blocker(script.state, script.time_ms + 750)
    for item in list(script.state.oldest_round.struck.values()):
        script.reexecute_header(item.signed_header)
    assert not find_incident_blocker(script.state, script.time_ms)


def test_keys_return_after_their_incident():
    script = create_script(5)
    for index in range(4):
        header = script.get_header(4, index)
        wrong_result = compute_result(header.body.slot, "other")
        script.apply(entries.RecordVerdict(Verdict(header, (), wrong_result)))
        script.time_ms += 500
    start_times = [item.start_ms for item in script.state.audits.probations.values()]
    last_conviction_ms = script.time_ms - 500
    assert [item - last_conviction_ms for item in start_times] == [4_000] * 4


def test_referee_runs_only_the_last_audits_of_an_overdue_round():
    script = create_script(40)
    headers = [script.get_header(1, index) for index in range(40)]
    for header in headers[3:]:
        script.reexecute_header(header)
    script.time_ms += 1_000
    overdue_state = replace(script.state, time_ms=script.time_ms)
    assert list_last_audits(overdue_state) == []
    script.time_ms -= 1
    script.reexecute_header(headers[2])
    assert list_last_audits(script.state) == []
    script.time_ms += 1
    script.apply(entries.Tick())
    assert list_last_audits(script.state) == headers[:2]
    assert [case.header for case in list_cases(script.state)[:2]] == headers[:2]
