"""Many verdicts in a row share one derivation, and cost each node little."""

from collections import Counter

import pytest

from roundledger.harness.behaviors import CorruptOperation
from roundledger.ledger.table import views
from roundledger.planning import conviction_bursts
from roundledger.planning.conviction_bursts import MIN_BURST_CONVICTION_COUNT
from roundledger.protocol import entries
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.manifest import PolicyV2
from roundledger.server.referee.struck_work import list_unchecked_work
from roundledger.server.replica.api.duty_versions import DutyVersions
from tests.audits.script import AuditScript
from tests.client.scenarios import create_cluster, wait_for_completion
from tests.ledger.script import ROUND_MS, compute_result
from tests.referee.test_mistakes import FULL_AUDITS
from tests.replica.test_planner import STEP_MS, ScriptedLeader
from tests.support.convictions import get_convictions

HOST_COUNT = 12


def build_verdict(header):
    return entries.RecordVerdict(Verdict(header, (), compute_result(header.body.slot)))


def create_recomputing_script():
    """Round 2 has reopened, and none of its slots is filled."""
    script = AuditScript(HOST_COUNT, 2)
    script.run_rounds(2, fakes=[0])
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    script.open_round()
    return script


@pytest.mark.parametrize("conviction_count", [MIN_BURST_CONVICTION_COUNT - 1, 10])
def test_convictions_of_a_burst_share_one_seal(monkeypatch, conviction_count):
    monkeypatch.setattr(conviction_bursts, "HOSTS_PER_QUIET_MS", 0.001)
    script = AuditScript(HOST_COUNT, 2)
    script.run_rounds()
    leader, seal_counts = ScriptedLeader(script), []
    for index in range(conviction_count):
        script.convict_participant(index)
        seal_counts.append(leader.advance_time(STEP_MS).count(entries.Seal))
    expected_count = min(conviction_count, MIN_BURST_CONVICTION_COUNT - 1)
    assert seal_counts == [1] * expected_count + [0] * (conviction_count - expected_count)
    is_burst = conviction_count > expected_count
    assert leader.advance_time(ROUND_MS // 10).count(entries.Seal) == is_burst
    assert script.state.rounds[1].is_sealed


@pytest.mark.parametrize("has_answers", [False, True])
def test_seals_wait_while_unanswered_audits_probably_contain_more_fakes(has_answers):
    script = AuditScript(HOST_COUNT, 2)
    script.run_rounds(fakes=range(MIN_BURST_CONVICTION_COUNT))
    for index in range(MIN_BURST_CONVICTION_COUNT):
        script.reexecute_header(script.get_header(1, index))
    if has_answers:
        script.answer_audits()
    leader = ScriptedLeader(script)
    assert (entries.Seal in leader.advance_time(ROUND_MS // 2 - STEP_MS)) == has_answers
    assert (entries.Seal in leader.advance_time(4 * STEP_MS)) != has_answers


def test_verdicts_wake_no_host_whose_slot_was_unfilled_before():
    script = create_recomputing_script()
    versions = DutyVersions(script.state)
    [struck] = script.state.rounds[2].struck.values()
    assert versions.observe_entry(script.append(build_verdict(struck.signed_header))) == []

    open_index = script.state.open_round.open_index
    script.apply(entries.AppointSubstitutes(open_index, (entries.Appointment(5, 6),)))
    fake = script.build_header(5, "fake", executor_index=6)
    script.apply(entries.Accept((fake,)))
    assert sorted(versions.observe_entry(script.append(build_verdict(fake)))) == [5, 6]


def test_hosts_turn_to_an_older_round_when_a_verdict_abandons_the_newest():
    script = AuditScript(HOST_COUNT, 2)
    script.run_rounds(2, fakes=[0])
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    open_index = script.open_round().open_index
    script.apply(entries.AppointSubstitutes(open_index, (entries.Appointment(5, 6),)))
    script.apply(entries.Accept((script.build_header(5, executor_index=6),)))
    script.accept_hosts([i for i in range(1, HOST_COUNT) if i != 5], fakes=[7])
    script.close_round()
    script.open_round()
    script.convict_participant(6)
    versions = DutyVersions(script.state)
    outcome = script.append(build_verdict(script.get_header(2, 7)))
    assert sorted(versions.observe_entry(outcome)) == [5, 7]


def test_referee_decodes_only_the_unchecked_struck_headers(monkeypatch):
    script = AuditScript(HOST_COUNT, 2)
    script.run_rounds(3)
    for index in range(8):
        script.convict_participant(index)
    for item in list_unchecked_work(script.state)[2:]:
        script.reexecute_header(item.header)
    decoded, decode = [], views.decode
    monkeypatch.setattr(views, "decode", lambda *values: decoded.append(1) or decode(*values))
    assert len(list_unchecked_work(script.state)) == len(decoded) == 2


def test_verdicts_overlap_and_reject_few_draws_between_distant_replicas():
    cheater_count, host_count, counts, conviction_times_ms = 12, 24, Counter(), []
    cluster = create_cluster(
        policy_type=PolicyV2,
        start_host_count=host_count,
        last_round=2,
        audit=FULL_AUDITS,
        seal_when_complete=False,
    )
    cluster.network.delay_ms = (20, 20)

    def record_entry(outcome):
        state = cluster.observer.state
        counts[type(outcome.command), bool(outcome.rejection)] += 1
        if any(item.log_index == state.log_index for item in state.convictions.values()):
            conviction_times_ms.append(state.time_ms)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(host_count):
            behaviors = [CorruptOperation(first_round=2)] * (index < cheater_count)
            cluster.start_participant(index, is_auditor=True, behaviors=behaviors)
        return await wait_for_completion(cluster)

    cluster.observer.listeners.append(record_entry)
    state = cluster.loop.run(run_scenario())
    assert get_convictions(state).keys() == set(range(cheater_count))
    assert len(set(conviction_times_ms)) < cheater_count
    assert 5 * counts[DrawAudits, True] <= counts[DrawAudits, False]
