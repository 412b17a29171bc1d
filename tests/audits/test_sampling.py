"""Which contributions a sampled version 2 run audits, and which ones a pass covers."""

import numpy as np

from roundledger.ledger.audits.coverage import is_coverage_due, is_covered
from roundledger.ledger.audits.draw_check import DrawChecker
from roundledger.ledger.audits.duties import get_audit_queues, list_audit_tasks, list_referee_audits
from roundledger.ledger.audits.hooks import count_backlog_rounds
from roundledger.ledger.audits.shares import TOTAL_SHARE, compute_shares
from roundledger.ledger.audits.standing import find_standing_blocker
from roundledger.ledger.table.layout import RowSet
from roundledger.ledger.table.views import get_contribution
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import DrawKind, Selection
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.protocol.orders import Pause, Reinstate, Revoke
from tests.audits.script import AuditScript
from tests.audits.test_guards import (
    accept_round,
    apply_draw,
    apply_timeouts,
    build_command,
    create_generator,
)
from tests.ledger.script import ROUND_MS


def commit_unsampled_round(script):
    script.open_round()
    script.accept_hosts()
    script.apply(build_command(script, next_undrawn_id=99))
    script.seal_round()
    script.apply(script.build_commit())


def test_overdue_open_round_makes_the_coverage_of_every_sealed_round_due():
    script = AuditScript(1, 1, sample_ppm=0, coverage=Coverage.LATEST, coverage_rounds=9)
    script.run_rounds(2)
    state, overdue_ms = script.state, script.open_round().deadline_ms + ROUND_MS
    assert not is_coverage_due(state, state.rounds[2], overdue_ms - 1)
    assert is_coverage_due(state, state.rounds[2], overdue_ms)


def test_coverage_of_a_paused_run_waits_for_the_rederivation():
    script = AuditScript(2, 1, sample_ppm=0, coverage=Coverage.LATEST, coverage_rounds=9)
    script.run_rounds(2, fakes=[0])
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    script.apply_order(Pause())
    assert not is_coverage_due(script.state, script.state.rounds[1], script.time_ms)


def test_passed_slot_that_varied_covers_earlier_work_once_it_is_final():
    script = AuditScript(1, 1, sample_ppm=0, coverage=Coverage.LATEST)
    script.run_rounds(2)
    script.pass_audit(script.get_audit(2, 0), 1000)
    varying = script.get_contribution(2, 0)
    script.apply(entries.RecordVariation(varying.signed_header))
    script.close_round()
    script.enroll(1)
    script.convict_participant(1)
    script.settle_rounds()
    assert script.state.final_round == 2
    assert script.state.participants[0].audits.final_covered_indexes == [varying.accept_index, 0]


def test_pass_of_the_last_accepted_slot_covers_later_rounds_even_once_it_is_final():
    script = AuditScript(1, 1, sample_ppm=0, coverage=Coverage.LATEST)
    script.run_rounds(3)
    state, last_round = script.state, script.state.rounds[3]
    refilled, blocks = script.get_contribution(1, 0), state.table.header_blocks
    blocks[state.log_index], refilled.accept_index = blocks[refilled.accept_index], state.log_index
    for round_number in (1, 2):
        script.pass_audit(script.get_audit(round_number, 0), 1000)
    assert is_covered(state, last_round) and not find_standing_blocker(state, last_round)
    script.time_ms += state.policy.window_ms
    script.finalize_ready_rounds()
    script.enroll(1)
    script.convict_participant(1)
    assert state.final_round == 2
    assert is_covered(state, last_round) and not find_standing_blocker(state, last_round)


def test_spare_audit_survives_a_conviction_and_holds_no_block():
    script = AuditScript(1, 3, sample_ppm=0, coverage=Coverage.BLOCK, coverage_rounds=1)
    script.run_rounds()
    state, contribution = script.state, script.get_contribution(1, 0)
    assert not find_standing_blocker(state, state.rounds[1])
    script.answer_audits()
    spare_index, idle_index = set(script.auditors) - set(contribution.audits.auditor_indexes)
    assert apply_draw(script, contribution, DrawKind.SPARE, spare_index)
    assert list_audit_tasks(state, get_audit_queues(state), idle_index) == ()
    script.convict_participant(idle_index)
    assert script.get_audit(1, 0).is_assigned_to(spare_index)
    assert is_covered(state, state.rounds[1]) and not state.table.count_members(RowSet.UNASSIGNED)


def test_pass_with_a_pending_repeat_holds_a_round_that_has_unaudited_slots():
    script = AuditScript(2, 2, sample_ppm=0, repeat_ppm=MILLION)
    script.run_rounds()
    script.answer_audits(lambda _, task: task.reason is AuditReason.SAMPLE)
    assert find_standing_blocker(script.state, script.state.rounds[1])


def test_sample_is_incomplete_while_a_contribution_awaits_its_draw():
    script, _ = accept_round(2, 1, sample_ppm=0)
    selections = (Selection(1, 0, 0, AuditReason.SAMPLE),)
    script.apply(build_command(script, next_undrawn_id=1, selections=selections))
    script.seal_round()
    script.apply(script.build_commit())
    script.expect_rejection(entries.Finalize(script.state.rounds[1].seal_index), "is not drawn")


def test_replay_checks_the_seal_samples_of_two_rounds_in_one_entry():
    script = AuditScript(1, 1, sample_ppm=0)
    for _ in range(2):
        commit_unsampled_round(script)
    selections = tuple(Selection(key + 1, 0, key, AuditReason.SAMPLE) for key in (0, 1))
    checker = DrawChecker(script.state, script.keyed_run.beacon.compute_value)
    checker.check_draws(build_command(script, selections=selections))
    assert checker.checked_count == 2


def test_seal_sample_from_a_damaged_state_is_rejected():
    script = AuditScript(2, 1, sample_ppm=0)
    commit_unsampled_round(script)
    row = create_generator(script).draw_seal_sample(script.state.rounds[1])
    facts = get_contribution(script.state.table, row).audits
    facts.header_count += 1
    command = build_command(script)
    facts.header_count -= 1
    script.expect_rejection(command, "input_digest")


def test_draw_that_skips_a_contribution_because_of_a_wrong_probation_is_rejected():
    commands = []
    for probation_count in (1, 0):
        script = AuditScript(2, 1, sample_ppm=0)
        script.apply(entries.ActivateRevision(1))
        script.state.participants[0].audits.probation_count = probation_count
        script.open_round()
        script.accept_hosts()
        script.seal_round()
        commands.append(build_command(script, next_undrawn_id=2))
    script.expect_rejection(commands[0], "input_digest")
    script.apply(commands[1])


def test_selection_of_an_abandoned_header_does_not_select_its_replacement():
    script = AuditScript(2, 1, sample_ppm=0)
    script.run_rounds(fakes=[0])
    script.run_rounds(hosts=[1])
    key = script.get_contribution(2, 1).contribution_id
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    script.open_round()
    script.accept_hosts()
    script.apply(build_command(script, selections=(Selection(2, 1, key, AuditReason.SAMPLE),)))
    assert script.get_contribution(2, 1).audits.reason is None
    assert key in script.state.audits.pending
    script.convict_participant(1)
    assert key not in script.state.audits.pending


def test_best_effort_audit_needs_no_referee_and_its_dispute_is_not_backlog():
    script, contribution = accept_round(1, 1, sample_ppm=0)
    participants = script.state.participants
    participants[1000].audits.invite_key = participants[0].audits.invite_key
    script.apply(build_command(script, selections=(Selection(1, 0, 0, AuditReason.BEST_EFFORT),)))
    assert not list_referee_audits(script.state)
    script.apply(script.build_challenge(1000, contribution.signed_header, "false"))
    assert count_backlog_rounds(script.state) == 0


def test_new_host_and_redundant_reinstatement_leave_the_pool_and_its_draws_valid():
    script, _ = accept_round(1, 2)
    command = build_command(script)
    script.enroll(1, is_auditor=False)
    script.apply_order(Reinstate((1000,)))
    script.apply(command)
    assert list(script.state.audits.pool.ready) == script.auditors


def test_pool_that_is_too_small_for_the_cap_has_equal_shares():
    shares, _ = compute_shares(np.arange(7), np.array([100] + [0] * 6), cap_size=100)
    assert shares.tolist() == [TOTAL_SHARE // 7] * 7


def test_two_counted_passes_need_no_repeat_draw():
    script, contribution = accept_round(1, 3, repeat_ppm=MILLION)
    apply_draw(script, contribution, DrawKind.FRESH, 1000)
    apply_timeouts(script, 1000)
    apply_draw(script, contribution, DrawKind.REPLACEMENT, 1001)
    script.apply_order(Revoke((1001,)))
    apply_draw(script, contribution, DrawKind.FRESH, 1002)
    for index in (1000, 1002):
        script.pass_audit(script.get_audit(1, 0), index)
    assert not find_standing_blocker(script.state, script.state.rounds[1])
