"""The draws of a version 2 ledger: who gets an audit, and whose pass counts."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from roundledger.ledger.audits.draw_check import DrawChecker, RevealedBeacon
from roundledger.ledger.audits.duties import group_audit_tasks, list_referee_audits
from roundledger.ledger.audits.hooks import count_backlog_rounds
from roundledger.ledger.audits.shares import TOTAL_SHARE, compute_ready_shares
from roundledger.ledger.audits.state import AuditorPool, AuditPhase
from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.planning.audits.pacing import find_pace_blocker
from roundledger.planning.audits.timeouts import TimeoutPlanner
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import (
    AuditorWeight,
    AuditTimeout,
    DrawAudits,
    DrawKind,
    UpdateAuditors,
)
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import Coverage
from tests.audits.script import AuditScript
from tests.ledger.script import ROUND_MS


def accept_and_draw(script, hosts=None, fakes=()):
    script.open_round()
    script.accept_hosts(hosts, fakes)
    script.run_planner()


def test_audits_start_before_the_seal_whatever_the_content_and_order_of_the_headers():
    def draw_auditors(seed):
        script, hosts = AuditScript(30, 10), Random(seed).sample(range(30), 30)
        script.open_round()
        for host in hosts:
            script.accept_hosts([host], fakes=hosts[:10])
            script.run_planner()
        return {
            draw.host_index: draw.auditor_indexes for draw in script.list_draws(DrawKind.ALLOCATED)
        }

    expected = draw_auditors(0)
    assert len(expected) == 30 and len(set(expected.values())) > 5
    assert draw_auditors(1) == expected


def test_each_version_rejects_the_draws_of_the_other():
    AuditScript(1, 1).expect_rejection(entries.AssignAudits((), (), ()), "version 2 has no")
    AuditScript(1, 1, version=1).expect_rejection(DrawAudits(0), "version 1 has no")


def test_draws_that_a_conviction_overtook_are_rejected_and_drawn_again():
    script = AuditScript(8, 2)
    script.open_round()
    script.accept_hosts()
    [command] = script.planner.plan_commands(script.time_ms)
    script.convict_participant(1000)
    script.expect_rejection(command, "pool_version")
    script.run_planner()
    assert {index: len(tasks) for index, tasks in group_audit_tasks(script.state).items()} == {
        1001: 8
    }


def test_draws_from_a_damaged_allocation_are_rejected():
    script = AuditScript(8, 2)
    shares = script.open_round().audits.allocation.shares
    script.accept_hosts()
    shares[1000] ^= 1 << 30
    [command] = script.planner.plan_commands(script.time_ms)
    shares[1000] ^= 1 << 30
    script.expect_rejection(command, "input_digest")


def test_a_draw_from_a_damaged_audit_is_skipped():
    script = AuditScript(2, 5)
    script.open_round()
    script.accept_hosts()
    script.get_audit(1, 0).replacement_count = 2
    [command] = script.planner.plan_commands(script.time_ms)
    script.get_audit(1, 0).replacement_count = 0
    script.apply(command)
    assert [len(script.get_audit(1, host).assignments) for host in (0, 1)] == [0, 1]


@pytest.mark.parametrize("honest_weight", [0, 1, 1000])
@pytest.mark.parametrize(("ready_count", "expected"), [(100, 0.125), (50, 0.149), (40, 0.156)])
def test_no_weight_or_outage_lifts_five_keys_of_100_above_the_cap(
    honest_weight, ready_count, expected
):
    weights = dict.fromkeys(range(100), honest_weight) | dict.fromkeys(range(5), 10**12)
    pool = AuditorPool(ready=dict.fromkeys(range(ready_count)), fleet_size=100, weights=weights)
    shares = compute_ready_shares(pool, list(pool.ready))
    assert sum(shares) / TOTAL_SHARE == pytest.approx(1)
    assert sum(shares[index] for index in range(5)) / TOTAL_SHARE == pytest.approx(
        expected, abs=0.001
    )


def test_weights_apply_from_the_next_round():
    script = AuditScript(40, 2)
    script.open_round()
    script.apply(UpdateAuditors(weights=(AuditorWeight(1000, 1), AuditorWeight(1001, 0))))
    script.accept_hosts()
    script.run_planner()
    script.close_round()
    accept_and_draw(script)
    auditors = {(draw.round_number, *draw.auditor_indexes) for draw in script.list_draws()}
    assert auditors == {(1, 1000), (1, 1001), (2, 1000)}


def test_unused_positions_carry_over():
    script = AuditScript(200, 10)
    script.run_rounds()
    counts = Counter(draw.auditor_indexes[0] for draw in script.list_draws())
    allocation = script.open_round().audits.allocation
    scale = allocation.position_count / TOTAL_SHARE
    actual = {index: share * scale for index, share in allocation.shares.items()}
    assert actual == pytest.approx({index: 80 - counts[index] + 20 for index in script.auditors})


def test_every_pass_is_repeated_while_too_few_auditors_are_left_for_the_cap():
    script = AuditScript(6, 20)
    script.advance_time(ROUND_MS)
    script.disconnect_auditors(script.auditors[7:])
    script.advance_time(ROUND_MS)
    script.run_rounds()
    script.settle_rounds()
    assert {len(item.auditor_indexes) for item in script.final_rounds[0].contributions} == {2}


def test_a_timeout_draws_three_replacements_of_which_two_must_pass():
    script = AuditScript(1, 8)
    script.run_rounds()
    audit, facts = script.get_audit(1, 0), script.get_contribution(1, 0).audits
    [silent] = audit.assignments
    script.apply(UpdateAuditors(timeouts=(AuditTimeout(audit.contribution_id, silent, True),)))
    script.advance_time(2 * ROUND_MS - 250)
    assert list(audit.assignments) == [silent]
    script.advance_time(500)
    [draw] = script.list_draws(DrawKind.REPLACEMENT)
    assert len({silent, *draw.auditor_indexes}) == 4
    script.pass_audit(audit, draw.auditor_indexes[0])
    assert facts.phase is AuditPhase.REPEATING
    script.pass_audit(audit, draw.auditor_indexes[2])
    assert (facts.phase, script.state.audits.queues) == (AuditPhase.STANDING, {})


def test_a_short_absence_does_not_cost_a_working_auditor_its_queue():
    script = AuditScript(20, 2)
    script.run_rounds()
    for step in range(6):
        if step == 5:
            script.disconnect_auditors([1000])
            script.advance_time(750)
            script.connect_auditors([1000])
        script.advance_time(500)
        for index, tasks in group_audit_tasks(script.state).items():
            script.pass_audit(script.state.audits.pending[tasks[0].contribution_id], index)
    assert not script.list_draws(DrawKind.REPLACEMENT)


def test_the_last_audit_of_an_old_round_times_out_although_every_auditor_is_busy(monkeypatch):
    monkeypatch.setattr(TimeoutPlanner, "_is_congested", lambda *_: True)
    script = AuditScript(20, 4)
    script.run_rounds()
    held_id = script.get_contribution(1, 0).contribution_id
    for round_number in range(2, 7):
        assert round_number > 5 or not script.list_draws(DrawKind.REPLACEMENT)
        script.run_rounds()
        script.answer_audits(
            lambda _, task: (
                task.contribution_id != held_id
                and task.header.body.slot.round_number < script.state.head_round
            )
        )
    assert [draw.contribution_id for draw in script.list_draws(DrawKind.REPLACEMENT)] == [held_id]


def test_consecutive_silent_auditors_lapse_until_they_answer_their_one_probe():
    script = AuditScript(200, 40)
    silent = script.auditors[:10]

    def run_round():
        script.run_rounds()
        script.answer_audits(lambda index, _: index not in silent)
        script.finalize_ready_rounds()

    for _ in range(8):
        run_round()
    script.advance_time(250)
    assert script.state.final_round == 4
    queues = group_audit_tasks(script.state)
    assert {index: [task.reason for task in tasks] for index, tasks in queues.items()} == {
        index: [AuditReason.BEST_EFFORT] for index in silent
    }
    assert set(script.state.audits.pool.ready) == set(script.auditors[10:])
    script.answer_audits()
    script.advance_time(250)
    assert set(script.state.audits.pool.ready) == set(script.auditors)


def test_lapsed_auditor_that_may_audit_nothing_in_the_newest_round_gets_an_older_probe():
    script, auditor = AuditScript(1, 0), 5
    script.enroll(auditor, is_host=True, is_auditor=True)
    script.connect_auditors([auditor])
    script.run_rounds(hosts=[0])
    script.advance_time(20 * ROUND_MS)
    script.run_rounds(hosts=[0])
    script.run_rounds(hosts=[auditor])
    script.reexecute_header(script.get_header(1, 0))
    script.advance_time(250)
    assert not script.state.audits.pool.ready
    [task] = group_audit_tasks(script.state)[auditor]
    assert task.header == script.get_header(2, 0)


def test_a_duplicate_can_be_convicted_for_its_pass_but_verifies_nothing():
    script = AuditScript(20, 3, best_effort=True)
    script.run_rounds()
    script.answer_audits()
    accept_and_draw(script, hosts=[0], fakes=[0])
    script.advance_time(500)
    [duplicate] = script.list_draws(DrawKind.DUPLICATE)[0].auditor_indexes
    script.pass_audit(script.get_audit(2, 0), duplicate)
    assert not script.get_contribution(2, 0).is_reexecuted
    tasks = group_audit_tasks(script.state)[script.get_audit(2, 0).latest_auditor]
    assert tasks[0].reason is AuditReason.REPEAT
    script.reexecute_header(script.get_header(2, 0))
    assert script.state.convictions[duplicate].offence is Offence.FALSE_PASS


def test_the_referee_audits_a_host_whose_operator_runs_every_auditor():
    script = AuditScript(2, 0)
    enrollment = script.keyed_run.build_enrollment(1000, is_host=False, is_auditor=True)
    invite_key = script.state.participants[0].audits.invite_key
    invite = replace(enrollment.invite, body=replace(enrollment.invite.body, invite_key=invite_key))
    script.apply(entries.Enroll(replace(enrollment, invite=invite)))
    script.connect_auditors([1000])
    accept_and_draw(script)
    [[auditor_task]], [referee_task] = (
        group_audit_tasks(script.state).values(),
        list_referee_audits(script.state),
    )
    assert (referee_task.header, auditor_task.header) == (
        script.get_header(1, 0),
        script.get_header(1, 1),
    )


def test_audits_that_replace_voided_passes_hold_finality_but_are_no_backlog():
    script = AuditScript(8, 2)
    script.run_rounds(5)
    assert count_backlog_rounds(script.state) == 5
    script.pass_all_audits()
    script.convict_participant(1000)
    assert (script.get_finality_code(), count_backlog_rounds(script.state)) == ("audits", 0)


def test_rounds_keep_their_recent_interval_only_while_the_backlog_is_near_its_bound():
    script = AuditScript(2, 1)
    for _ in range(7):
        script.time_ms += ROUND_MS
        script.run_rounds()
    assert find_pace_blocker(script.state, script.time_ms + 799).code == "audit_pace"
    assert find_pace_blocker(script.state, script.time_ms + 800) is None
    script.answer_audits()
    assert find_pace_blocker(script.state, script.time_ms) is None


def test_a_fully_audited_round_repeats_the_pass_of_a_screened_update():
    script = AuditScript(3, 3, screen_count=1)
    accept_and_draw(script)
    script.answer_audits()
    script.close_round(screened_hosts=[1])
    script.settle_rounds()
    assert [len(item.auditor_indexes) for item in script.final_rounds[0].contributions] == [1, 2, 1]


def test_a_sampled_round_that_drew_nothing_gets_one_audit_at_its_seal():
    script = AuditScript(10, 2, sample_ppm=0)
    accept_and_draw(script)
    assert not script.state.audits.pending
    script.close_round()
    assert [audit.reason for audit in script.state.audits.pending.values()] == [AuditReason.SAMPLE]


def test_a_share_of_the_blocks_is_drawn_at_every_seal():
    script = AuditScript(60, 2, sample_ppm=0, coverage=Coverage.BLOCK, coverage_rounds=3)
    for round_number in (1, 2, 3):
        script.run_rounds()
        contributions = script.state.rounds[round_number].contributions.values()
        assert 10 < sum(item.audits.block_audit_id is not None for item in contributions) < 30


@pytest.fixture(scope="module")
def settled_script():
    script = AuditScript(
        20, 5, sample_ppm=300_000, repeat_ppm=500_000, coverage=Coverage.BLOCK, coverage_rounds=1
    )
    script.run_rounds(2)
    script.answer_audits()
    secret = script.keyed_run.beacon.compute_value(1)
    assert not any(secret in entry for entry in script.encoded_entries)
    script.settle_rounds()
    assert script.state.final_round == 2
    return script


def check_draws(script, edit_command):
    commands = [decode(entry, entries.Entry).command for entry in script.encoded_entries]
    state = create_state(script.keyed_run.run)
    values = [item.value for item in commands if isinstance(item, entries.RevealBeacon)]
    checker = DrawChecker(state, RevealedBeacon(state, values).get_value)
    for entry, command in zip(script.encoded_entries, commands, strict=True):
        if isinstance(command, DrawAudits):
            checker.check_draws(edit_command(command))
        apply_entry(state, entry)
    return checker.checked_count


def test_the_revealed_secrets_confirm_the_draws(settled_script):
    assert check_draws(settled_script, lambda command: command) > 100


@pytest.mark.parametrize(
    ("field", "edit_value", "subject"),
    [
        ("selections", lambda items: items[1:], "the sample draw"),
        ("repeats", lambda items: [replace(i, is_repeated=False) for i in items], "the repeat"),
        (
            "draws",
            lambda items: [replace(i, auditor_indexes=(1000,)) for i in items],
            "the auditor",
        ),
        ("block_seed", lambda seed: seed and seed[::-1], "block_seed"),
    ],
)
def test_the_revealed_secrets_expose_a_steered_draw(settled_script, field, edit_value, subject):
    def edit_command(command):
        return replace(command, **{field: edit_value(getattr(command, field))})

    with pytest.raises(VerificationError, match=subject):
        check_draws(settled_script, edit_command)


def test_coverage_audits_start_after_the_only_auditor_has_lapsed():
    script = AuditScript(20, 0, sample_ppm=0, coverage=Coverage.LATEST, coverage_rounds=1)
    script.enroll(20, is_host=True, is_auditor=True)
    script.connect_auditors([20])
    script.run_rounds()
    script.advance_time(2 * script.state.policy.audit_timeout_ms)
    assert not script.state.audits.pool.ready
    for _ in range(30):
        script.advance_time(script.state.policy.audit_timeout_ms)
        for audit in list(script.state.audits.pending.values()):
            script.reexecute_header(audit.signed_header)
        script.finalize_ready_rounds()
    assert script.state.final_round == 1


@pytest.mark.parametrize(("elapsed_rounds", "has_lapsed"), [(6, False), (9, True)])
def test_slow_host_that_is_slower_than_its_best_case_does_not_lapse(elapsed_rounds, has_lapsed):
    """At a duty of 0.8 instead of the measured 0.7, one audit takes four rounds of idle time."""
    script = AuditScript(1, 0)
    script.enroll(1, is_host=True, is_auditor=True)
    script.connect_auditors([1])
    script.time_ms = script.open_round().opened_ms + 7 * ROUND_MS // 10
    script.accept_hosts()
    script.run_planner()
    script.advance_time(elapsed_rounds * ROUND_MS)
    assert (1 in script.state.audits.pool.lapsed) == has_lapsed


def test_the_last_audit_times_out_near_the_bound_in_a_fleet_that_lacks_capacity(monkeypatch):
    monkeypatch.setattr(TimeoutPlanner, "_is_congested", lambda *_: True)
    monkeypatch.setattr("roundledger.planning.audits.auditors.MIN_FAST_SHARE", 100)
    script = AuditScript(20, 4)
    script.run_rounds()
    held_id = script.get_contribution(1, 0).contribution_id
    while not (replacements := script.list_draws(DrawKind.REPLACEMENT)):
        script.run_rounds()
        script.answer_audits(lambda _, task: task.contribution_id != held_id)
    assert [draw.contribution_id for draw in replacements] == [held_id]
    assert script.state.last_opened_round == script.state.policy.backlog_bound - 1
