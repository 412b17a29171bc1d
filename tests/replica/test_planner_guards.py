"""Entries that the ledger would accept, or reject, and that the leader must not propose."""

import pytest

from roundledger.protocol import entries
from roundledger.protocol.api.participation import Presence
from roundledger.server.replica.presence import pack_presence
from tests.audits.script import AuditScript
from tests.ledger.script import ROUND_MS, LedgerScript
from tests.ledger.test_guards import reopen_second_round
from tests.replica.test_planner import (
    SETTINGS,
    STEP_MS,
    ScriptedLeader,
    create_leader_of_open_round,
)


def test_complete_round_does_not_seal_without_a_majority_of_aggregators():
    leader = create_leader_of_open_round(range(4), seal_when_complete=True)
    leader.add_reports([0])
    assert leader.apply_plan() == []


def test_grace_period_restarts_after_reports_expired_between_two_plans():
    leader = create_leader_of_open_round(min_contributions=2)
    leader.advance_time(2 * ROUND_MS + SETTINGS.failover_grace_ms)
    leader.now_ms += 2 * SETTINGS.report_timeout_ms
    leader.add_reports(headers=[leader.script.build_header(1)])
    assert entries.Seal not in leader.advance_time(SETTINGS.failover_grace_ms - STEP_MS)
    assert entries.Seal in leader.advance_time(STEP_MS)


def test_slow_writes_delay_the_seal():
    leader = create_leader_of_open_round()
    assert entries.Seal not in leader.advance_time(ROUND_MS + 4 * STEP_MS, has_slow_writes=True)
    assert entries.Seal in leader.advance_time(STEP_MS)


@pytest.mark.parametrize("was_sealed", [False, True])
def test_only_an_oldest_round_with_a_roster_reopens_on_full_disks(was_sealed):
    script = create_leader_of_open_round(range(2)).script
    if was_sealed:
        script.close_round()
    script.convict_participant(0)
    commands = ScriptedLeader(script).advance_time(STEP_MS, has_disk_space=False)
    assert (entries.OpenRound in commands) == was_sealed


@pytest.mark.parametrize("version", [1, 2])
def test_round_is_finalized_only_once_its_passes_stand(version):
    script = AuditScript(2, 1, version)
    script.enroll(1001, is_host=False, is_auditor=True)
    for host_index in (0, 1):
        script.run_rounds(hosts=[host_index])
    script.answer_audits()
    script.time_ms += script.state.policy.window_ms
    script.apply(script.build_challenge(1001, header := script.get_header(2, 1), "false"))
    leader, held = ScriptedLeader(script), [script.state.rounds[1].seal_index]
    assert entries.Finalize not in leader.advance_time(ROUND_MS, held=held)
    script.reexecute_header(header)
    assert entries.Finalize in leader.advance_time(ROUND_MS, held=held)


def test_participant_that_declines_substitution_is_not_appointed():
    script = LedgerScript()
    script.run_rounds(2)
    script.convict_participant(0)
    script.run_rounds()
    leader = ScriptedLeader(script)
    for accepts_substitution in (False, True):
        leader.planner.add_presences(
            [pack_presence(Presence(1000, 0, accepts_substitution))], leader.now_ms
        )
        assert (entries.AppointSubstitutes in leader.advance_time(ROUND_MS)) == accepts_substitution


@pytest.mark.parametrize("is_header_of_older_round", [False, True])
def test_slot_of_a_convicted_substitute_takes_only_a_header_of_its_round(is_header_of_older_round):
    script = AuditScript(3, 3)
    script.run_rounds(fakes=[0])
    reopen_second_round(script)
    older, own_header = script.state.open_round, script.build_header(1)
    script.apply(entries.AppointSubstitutes(older.open_index, (entries.Appointment(1, 1000),)))
    script.apply(entries.Accept((fake := script.build_header(1, "fake", 1000),)))
    script.accept_hosts([2])
    script.close_round()
    script.open_round()
    leader, newer_header = ScriptedLeader(script), script.build_header(1)
    leader.advance_time(STEP_MS, headers=[own_header] if is_header_of_older_round else [])
    leader.planner.observe_entry(script.append(script.build_proved_verdict(fake)))
    leader.advance_time(2 * STEP_MS, headers=[newer_header])
    assert older.is_sealed == is_header_of_older_round
