"""The leader's decisions, against a hand-written ledger and without any event loop."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.ledger.audits.pool import compute_takeover_ms
from roundledger.protocol import entries
from roundledger.protocol.api.nodes import AggregatorReport, SealResult, StripeReport
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.manifest import MILLION
from roundledger.protocol.orders import Pause, ReplaceBeacon
from roundledger.server.replica.api.duty_versions import DutyVersions
from roundledger.server.replica.leader import pending_headers
from roundledger.server.replica.leader.clock import MAX_STEP_MS
from roundledger.server.replica.leader.pending_headers import PendingHeaders
from roundledger.server.replica.leader.planner import (
    LIVENESS_TIMEOUT_MS,
    MAX_ACCEPT_INTERVAL_MS,
    MAX_COMMIT_WAIT_MS,
    RECONNECT_TIMEOUT_MS,
    Planner,
)
from roundledger.server.replica.presence import pack_presence
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.training.registry import build_recipe
from tests.ledger.script import AUDITORS, ROUND_MS, LedgerScript
from tests.support.runs import TEST_TEXT, build_test_run

TERM = 7
SETTINGS = ReplicaSettings()
STEP_MS = 50


class ScriptedLeader:
    def __init__(self, script):
        self.script = script
        self.planner = Planner(script.state, TERM, SETTINGS, [script.keyed_run.beacon])
        self.now_ms = 1_000_000

    def add_reports(self, indexes=(0, 1), headers=(), result=None, held=(), **fields):
        seal_results = ()
        if result is not None:
            digests = [bytes([result]) * 32] * 4
            seal_index = self.script.state.current_round.seal_index
            seal_results = (
                SealResult(fields.pop("seal_index", seal_index), StripeResult(*digests)),
            )
        stripes = (StripeReport(0, tuple(headers), seal_results, tuple(held)),)
        for index in indexes:
            report = replace(AggregatorReport(index, stripes, True, TERM), **fields)
            self.planner.add_report(report, self.now_ms)

    def apply_plan(self):
        """Apply one plan, and return the types of its commands."""
        commands = self.planner.plan_commands(self.now_ms)
        self.script.time_ms = self.planner.clock.time_ms
        for command in commands:
            outcome = self.script.append(command)
            assert outcome.rejection is None
            self.planner.observe_entry(outcome)
        return [type(command) for command in commands]

    def advance_time(self, duration_ms, **report_fields):
        command_types = self.apply_plan()
        for _ in range(duration_ms // STEP_MS):
            self.now_ms += STEP_MS
            self.add_reports(**report_fields)
            command_types += self.apply_plan()
        return command_types


def create_leader_of_open_round(accepted_hosts=(0,), **policy):
    script = LedgerScript(**policy)
    script.open_round()
    script.accept_hosts(accepted_hosts)
    return ScriptedLeader(script)


def create_leader_of_sealed_round():
    script = create_leader_of_open_round().script
    script.seal_round()
    script.reveal_beacon()
    return ScriptedLeader(script)


def test_header_is_accepted_once_every_stripe_is_durable():
    recipe = build_recipe("synthetic", {"parameter_count": 8192}, TEST_TEXT, stripe_count=2)
    script = LedgerScript()
    script.open_round()
    script.state.manifest = build_test_run(recipe=recipe).run.manifest
    pending, header = PendingHeaders(script.state), script.build_header(0)
    pending.add_durable_stripe(header, 1)
    pending.add_durable_stripe(header, 1)
    pending.reconsider_headers()
    assert pending.take_admissible() == ()
    pending.forget_accepted((header,))  # The ledger skipped it.
    pending.add_durable_stripe(header, 0)
    assert pending.take_admissible() == (header,)
    assert pending.take_admissible() == ()


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_verdict_judges_no_pending_header_of_another_key_before_the_next_plan(is_confirmed):
    script = LedgerScript(audit={"sample_ppm": MILLION})
    script.run_rounds()
    script.open_round()
    leader = ScriptedLeader(script)
    leader.add_reports(headers=[script.build_header(1), script.build_header(2)])
    header = script.get_header(1, 0)
    confirmation = entries.RecordVerdict(Verdict(header, (), get_claimed_result(header.body)))
    outcome = script.append(confirmation if is_confirmed else script.build_proved_verdict(header))
    assert outcome.rejection is None
    with patch.object(pending_headers, "judge_upload", wraps=pending_headers.judge_upload) as judge:
        leader.planner.observe_entry(outcome)
        assert judge.call_count == 0
        leader.planner._headers.count_unjudged()
    assert judge.call_count == (0 if is_confirmed else 2)
    assert (entries.Accept in leader.apply_plan()) == is_confirmed


def test_repeated_reports_log_a_header_once():
    leader = create_leader_of_open_round()
    headers = [leader.script.build_header(1), leader.script.build_header(2)]
    leader.add_reports(headers=headers)
    assert leader.apply_plan() == [entries.Accept]
    leader.add_reports([2], headers)
    assert leader.apply_plan() == []
    assert sorted(leader.script.state.open_round.contributions) == [0, 1, 2]


def create_leader_with_waiting_header(**policy):
    leader = create_leader_of_open_round(**policy)
    for host_index, expected in ((1, [entries.Accept]), (2, [])):
        leader.add_reports(headers=[leader.script.build_header(host_index)])
        assert leader.apply_plan() == expected
    return leader


def test_header_waits_for_the_accept_interval():
    leader = create_leader_with_waiting_header()
    delay_ms = leader.planner.compute_delay_ms(leader.now_ms)
    assert delay_ms <= MAX_ACCEPT_INTERVAL_MS
    leader.now_ms += delay_ms
    assert leader.apply_plan() == [entries.Accept]


def test_last_header_ends_the_accept_interval():
    leader = create_leader_with_waiting_header(seal_when_complete=True)
    leader.add_reports(headers=[leader.script.build_header(3)])
    assert leader.apply_plan() == [entries.Accept, entries.Seal]


def test_deadline_ends_the_accept_interval():
    leader = create_leader_with_waiting_header()
    leader.planner.clock.time_ms = leader.script.state.open_round.deadline_ms
    assert leader.apply_plan() == [entries.Accept]


def test_conflicting_headers_convict_before_anything_else_is_logged():
    leader = create_leader_of_open_round()
    build_header = leader.script.build_header
    leader.add_reports([0], [build_header(0, "other"), build_header(1), build_header(2)])
    leader.add_reports([1], [build_header(1, "other")])
    assert leader.apply_plan() == [entries.RecordEquivocation] * 2
    assert list(leader.script.state.convictions) == [0, 1]
    # Host 2 was reported only before the rollback, and its base has not changed.
    assert leader.apply_plan() + leader.apply_plan() == [entries.OpenRound, entries.Accept]
    assert list(leader.script.state.open_round.contributions) == [2]


def test_round_seals_at_its_deadline_and_the_beacon_follows_in_a_later_plan():
    leader = create_leader_of_open_round()
    leader.add_reports()
    assert entries.Seal not in leader.advance_time(ROUND_MS - STEP_MS)
    assert leader.planner.compute_delay_ms(leader.now_ms) == STEP_MS
    assert leader.advance_time(STEP_MS) == [entries.Seal]
    assert leader.advance_time(MAX_COMMIT_WAIT_MS) == [entries.RevealBeacon]


def test_prompt_commit_precedes_the_beacon():
    leader = create_leader_of_open_round()
    leader.add_reports()
    assert leader.advance_time(ROUND_MS)[-1] is entries.Seal
    assert leader.advance_time(STEP_MS, result=1) == [entries.Commit, entries.OpenRound]
    assert leader.apply_plan() == [entries.RevealBeacon]


def test_new_leader_seals_only_after_full_reports_and_the_grace_period():
    leader = create_leader_of_open_round()
    leader.planner.clock.time_ms = leader.script.state.open_round.deadline_ms
    assert entries.Seal not in leader.advance_time(2 * ROUND_MS, leadership_id=TERM - 1)
    assert entries.Seal not in leader.advance_time(ROUND_MS, indexes=[0])
    assert "waiting for aggregator-1, aggregator-2" in leader.planner.round_blocker.message
    assert entries.Seal not in leader.advance_time(SETTINGS.failover_grace_ms)
    assert entries.Seal in leader.advance_time(STEP_MS)


def test_complete_round_does_not_wait_for_the_grace_period():
    leader = create_leader_of_open_round(range(4), seal_when_complete=True)
    leader.add_reports()
    assert leader.apply_plan() == [entries.Seal]


def test_commit_needs_equal_results_of_a_majority_for_the_current_seal():
    leader = create_leader_of_sealed_round()
    leader.add_reports([0], result=1)
    leader.add_reports([1], result=2)
    leader.add_reports([2], result=1, seal_index=1)
    assert leader.apply_plan() == []
    leader.add_reports([2], result=2)
    assert leader.apply_plan() == [entries.Commit, entries.OpenRound]
    assert leader.script.state.head_commit.results[0].weights == bytes([2]) * 32


def test_full_disks_delay_the_opening_but_not_the_commit():
    leader = create_leader_of_sealed_round()
    leader.add_reports([0, 1], result=1, has_disk_space=False)
    leader.add_reports([2])
    assert leader.apply_plan() + leader.apply_plan() == [entries.Commit]
    assert leader.planner.round_blocker.code == "disk_space"
    leader.add_reports([1])
    assert leader.apply_plan() == [entries.OpenRound]


def test_finalization_needs_recent_confirmations_of_a_majority():
    script = LedgerScript(last_round=1)
    script.run_rounds()
    script.pass_all_audits()
    leader, held = ScriptedLeader(script), [script.state.rounds[1].seal_index]
    leader.add_reports([1], held=held)
    for _ in range(5):
        leader.add_reports([2])  # It is reachable, so the window elapses, but it holds nothing.
        assert entries.Finalize not in leader.advance_time(ROUND_MS, indexes=[0], held=held)
    assert leader.planner.finality_blocker.code == "storage"
    leader.add_reports([1], held=held)
    assert leader.apply_plan() == [entries.Finalize]


def test_audits_go_only_to_live_auditors():
    leader = create_leader_of_open_round(round_ms=LIVENESS_TIMEOUT_MS)
    leader.planner.add_presences([pack_presence(Presence(AUDITORS[0], 4, False))], leader.now_ms)
    assert entries.AssignAudits not in leader.advance_time(2 * LIVENESS_TIMEOUT_MS)
    leader.planner.add_presences([pack_presence(Presence(AUDITORS[1], 4, False))], leader.now_ms)
    assert leader.apply_plan() == [entries.AssignAudits]
    assert [audit.assignees for audit in leader.script.state.audits.pending.values()] == [
        [AUDITORS[1]]
    ]


def test_first_auditor_to_poll_a_new_leader_attracts_no_audit():
    script = LedgerScript(30, audit={"sample_ppm": MILLION}, audit_timeout_ms=MILLION)
    script.run_rounds()
    script.pass_all_audits()
    script.run_rounds()
    leader = ScriptedLeader(script)
    leader.planner.add_presences([pack_presence(Presence(AUDITORS[0], 64, False))], leader.now_ms)
    leader.apply_plan()
    assert {audit.assignees[0] for audit in script.state.audits.pending.values()} == set(AUDITORS)


def test_missing_beacon_chain_is_reported():
    script = create_leader_of_open_round().script
    script.apply_order(ReplaceBeacon(bytes(32)))
    script.seal_round()
    leader = ScriptedLeader(script)
    assert leader.apply_plan() == []
    assert leader.planner.finality_blocker.code == "beacon"


def test_pauses_and_outages_do_not_use_up_a_deadline():
    leader = create_leader_of_open_round()
    leader.add_reports()
    leader.advance_time(100)
    leader.now_ms += 3_600_000
    leader.apply_plan()
    assert leader.planner.clock.time_ms == 100 + MAX_STEP_MS
    leader.planner.record_outage()
    leader.now_ms += 3_600_000
    leader.apply_plan()
    assert leader.planner.clock.time_ms == 100 + MAX_STEP_MS


@pytest.mark.parametrize(
    ("round_ms", "host_count", "max_step_ms"),
    [(90_000, 600, 1_800), (4_000, 600, 200), (5_000, 6_000, 400), (5_000, 20_000, 800)],
)
def test_stalls_that_are_short_for_the_round_or_the_fleet_do_not_lengthen_it(
    round_ms, host_count, max_step_ms
):
    leader = ScriptedLeader(LedgerScript(round_ms=round_ms))
    leader.add_reports()
    leader.script.state.active_hosts.update(range(host_count))
    leader.planner.advance_clock(leader.now_ms)
    start_ms = leader.planner.clock.time_ms
    leader.planner.advance_clock(leader.now_ms + 60_000)
    assert leader.planner.clock.time_ms == start_ms + max_step_ms


def test_ticks_stop_when_no_deadline_is_ahead():
    script = LedgerScript()
    script.run_rounds()
    script.apply_order(Pause())
    leader, window_ms = ScriptedLeader(script), script.state.policy.window_ms
    leader.add_reports()
    # The last deadline is that at which the referee takes over the pending audit.
    remaining_ms = compute_takeover_ms(script.state) - script.state.time_ms
    tick_count = remaining_ms // SETTINGS.tick_interval_ms
    assert leader.advance_time(remaining_ms) == [entries.Tick] * tick_count
    assert leader.advance_time(window_ms) == []


def test_substitutes_are_appointed_when_their_timeout_ends_and_not_at_the_next_interval():
    script = LedgerScript(substitute_timeout_ms=130)
    script.run_rounds(2)
    script.convict_participant(0)
    script.run_rounds()
    opened_ms = script.open_round().opened_ms
    leader = ScriptedLeader(script)
    leader.planner.add_presences([pack_presence(Presence(AUDITORS[0], 0, True))], leader.now_ms)
    leader.add_reports()
    for _ in range(10):
        if entries.AppointSubstitutes in leader.apply_plan():
            break
        leader.now_ms += leader.planner.compute_delay_ms(leader.now_ms)
    assert script.time_ms - opened_ms == 130


def reopen_second_round(leader, live_hosts):
    """Convict host 0 after two rounds, and return round 2 once it is open again."""
    script = leader.script
    script.convict_participant(0)
    script.run_rounds()
    leader.planner.add_presences(
        [pack_presence(Presence(host, 0, True)) for host in live_hosts], leader.now_ms
    )
    return script.open_round()


def fill_slots(leader, hosts):
    """Return each slot's substitutes after the leader has accepted the headers of `hosts`."""
    leader.add_reports(headers=[leader.script.build_header(host) for host in hosts])
    while leader.apply_plan():
        pass
    substitutions = leader.script.state.open_round.substitutions
    return {host: list(item) for host, item in substitutions.items()}


@pytest.mark.parametrize(("term_ms", "expected"), [(0, {}), (RECONNECT_TIMEOUT_MS, {3: [2]})])
def test_offline_host_is_substituted_early_once_hosts_had_time_to_reconnect(term_ms, expected):
    script = LedgerScript(last_round=2)
    script.run_rounds(2)
    leader = ScriptedLeader(script)
    leader.advance_time(term_ms)
    reopen_second_round(leader, [1, 2])
    assert fill_slots(leader, [2]) == expected


def test_deadline_does_not_approach_while_no_majority_of_aggregators_reports():
    leader = create_leader_of_open_round()
    start_ms = leader.planner.clock.time_ms
    leader.advance_time(2 * ROUND_MS, indexes=(0,))
    leader.advance_time(3 * STEP_MS)
    assert 0 < leader.planner.clock.time_ms - start_ms <= 3 * STEP_MS


def test_substitute_is_told_when_the_host_has_filled_the_slot():
    script = LedgerScript()
    script.run_rounds(2)
    script.convict_participant(0)
    script.run_rounds()
    script.open_round()
    script.accept_hosts([2, 3])
    script.time_ms += ROUND_MS
    script.appoint_substitutes([2])
    versions = DutyVersions(script.state)
    assert versions.observe_entry(script.append(entries.Accept((script.build_header(1),)))) == [2]
