"""A recomputed round costs the leader about as many entries and plans as a new one."""

from unittest.mock import Mock

from roundledger.planning.intervals import compute_remaining_ms
from roundledger.protocol import entries
from roundledger.server.replica.leader import planner
from tests.ledger.script import ROUND_MS
from tests.replica.test_conviction_bursts import HOST_COUNT, create_recomputing_script
from tests.replica.test_planner import ScriptedLeader

ROSTER = range(1, HOST_COUNT)


def test_remaining_time_follows_the_unfilled_slots():
    script = create_recomputing_script()
    assert compute_remaining_ms(script.state) == ROUND_MS
    script.accept_hosts(ROSTER[1:])
    assert compute_remaining_ms(script.state) == ROUND_MS // len(ROSTER)
    script.accept_hosts(ROSTER[:1])
    assert compute_remaining_ms(script.state) == 0


def test_headers_share_entries_and_the_last_one_does_not_wait():
    leader, command_types = ScriptedLeader(create_recomputing_script()), []
    for index in ROSTER:
        leader.now_ms += 1
        leader.add_reports(headers=[leader.script.build_header(index)])
        command_types += leader.apply_plan()
    assert command_types.count(entries.Accept) == 2
    assert command_types[-1] is entries.Seal


def test_plans_of_substitutes_are_spaced_by_the_size_of_the_fleet(monkeypatch):
    monkeypatch.setattr(planner, "HOSTS_PER_SUBSTITUTE_PLAN_MS", len(ROSTER) / 500)
    leader = ScriptedLeader(create_recomputing_script())
    substitutes = leader.planner._substitutes
    substitutes.plan_commands = Mock(wraps=substitutes.plan_commands)
    leader.advance_time(2 * ROUND_MS - 100)
    assert substitutes.plan_commands.call_count == 4


def test_appointment_has_only_its_own_header_judged_again():
    script = create_recomputing_script()
    leader = ScriptedLeader(script)
    leader.add_reports(headers=[script.build_header(i, executor_index=1) for i in ROSTER[1:]])
    assert entries.Accept not in leader.apply_plan()
    pending = leader.planner._headers
    pending._judge_header = Mock(wraps=pending._judge_header)
    appointments = (entries.Appointment(5, 1),)
    command = entries.AppointSubstitutes(script.state.open_round.open_index, appointments)
    leader.planner.observe_entry(script.append(command))
    assert entries.Accept in leader.apply_plan()
    assert pending._judge_header.call_count == 1
    assert list(script.state.open_round.get_filled_hosts()) == [5]
