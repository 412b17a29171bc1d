"""Rules that decide only in states which random histories rarely reach."""

from collections import Counter
from unittest.mock import Mock

import pytest

from roundledger.ledger.audits import draw_generator
from roundledger.ledger.audits.coverage import is_covered, list_undrawn_rounds
from roundledger.ledger.audits.hooks import count_backlog_rounds
from roundledger.ledger.audits.lifecycle import refresh_contribution
from roundledger.ledger.audits.standing import find_standing_blocker
from roundledger.ledger.audits.state import AuditPhase
from roundledger.ledger.audits.version1 import assignment
from roundledger.ledger.bases import find_abandoned_base
from roundledger.ledger.duties import build_assignment, list_struck_checks
from roundledger.ledger.order_effects import needs_entry
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol import entries, orders
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import Recheck
from roundledger.protocol.history import Finding
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.protocol.signatures import Signed
from tests.audits.script import AuditScript
from tests.ledger.script import AUDITORS, SIGNATURE, LedgerScript


def assign_version_1_audits(script, capacities, coverage=(), best_effort=()):
    changes = tuple(entries.AuditCapacity(*item) for item in capacities.items())
    targets = (
        tuple(entries.AuditTarget(1, host_index) for host_index in host_indexes)
        for host_indexes in (coverage, best_effort)
    )
    script.apply(entries.AssignAudits(changes, *targets))


def list_unselected_hosts(script):
    contributions = script.state.rounds[1].contributions.items()
    return [host_index for host_index, item in contributions if item.audits.reason is None]


def test_round_is_sealed_and_screened_once():
    script = AuditScript(3, 2, sample_ppm=0, screen_count=1)
    script.run_rounds(screened_hosts=[0])
    round_ = script.state.rounds[1]
    assert not round_.contributions[0].audits.needs_repeat
    script.expect_rejection(entries.RecordScreens(round_.seal_index, (1,)), "already screened")
    script.expect_rejection(entries.Seal(round_.open_index), "not the open round")
    script.expect_rejection(entries.Commit(round_.seal_index, round_.commit.results), "round 1")


def test_full_rederivation_taints_every_later_base():
    script = LedgerScript()
    script.run_rounds(3)
    script.convict_participant(0)
    assert [item.base.is_tainted for item in script.state.rounds.values()] == [False, True, True]
    assert [taint.first_round for taint in script.state.taints] == [2]


def test_second_rollback_does_not_advance_the_head_or_finality():
    script = AuditScript(3, 2)
    script.run_rounds(hosts=[0, 1])
    script.run_rounds(2, hosts=[1])
    script.run_rounds(hosts=[1, 2])
    script.convict_participant(0)
    script.convict_participant(2)
    assert (script.state.epoch, script.state.head_round) == (2, 0)
    assert script.get_finality_code() == "commit"


def test_assignment_has_the_deltas_of_its_base_and_a_deadline_until_its_first_seal():
    script = AuditScript(3, 2)
    state = script.state
    assert (build_assignment(state, 0), state.is_run_complete) == (None, False)
    script.run_rounds()
    script.run_rounds(hosts=[1, 2])
    commit = state.rounds[1].commit
    script.convict_participant(2)
    assignment = build_assignment(state, script.time_ms)
    assert (assignment.round_number, assignment.remaining_ms) == (2, None)
    assert assignment.parent_digest == commit.parent_digest
    assert assignment.stripe_deltas == (commit.results[0].delta,)
    assert find_abandoned_base(state, state.rounds[2]) == commit


def test_variation_of_a_struck_slot_strikes_nothing_more():
    script = AuditScript(3, 2)
    script.run_rounds()
    header = script.get_header(1, 0)
    script.convict_participant(0)
    script.apply(entries.RecordVariation(header))
    assert (script.state.epoch, len(script.state.rounds[1].struck)) == (1, 1)


def test_later_pass_covers_only_one_slot_of_a_substitute_in_a_round():
    script = LedgerScript(4, audit={"sample_ppm": 0})
    script.run_rounds(2)
    script.convict_participant(3)
    script.run_rounds(hosts=[])
    round_, substitute_index = script.open_round(), AUDITORS[0]
    row = script.state.table.participant_rows[substitute_index]
    script.state.table.participants["covered_indexes"][row, 1] = 10**6
    for host_index in range(3):
        round_.substitutions[host_index] = {substitute_index: script.time_ms}
    script.accept_hosts([0])
    for host_index, expected in [(1, True), (2, False)]:
        script.apply(entries.Accept((script.build_header(host_index, "honest", substitute_index),)))
        assert is_covered(script.state, round_) == expected
    assert len(round_.list_substituted_contributions()) == 2


@pytest.mark.parametrize(("version", "expected_count"), [(1, 1), (2, 0)])
def test_blocks_are_drawn_after_the_seal_unless_acceptance_selects_everything(
    version, expected_count
):
    script = AuditScript(3, 2, version, sample_ppm=MILLION, coverage=Coverage.BLOCK)
    script.open_round()
    script.accept_hosts()
    assert list_undrawn_rounds(script.state) == []
    script.seal_round()
    assert len(list_undrawn_rounds(script.state)) == expected_count


def test_dispute_about_a_struck_contribution_is_no_backlog():
    script = AuditScript(1, 2)
    script.run_rounds(fakes=[0])
    script.apply(script.build_challenge(script.auditors[0], script.get_header(1, 0)))
    assert count_backlog_rounds(script.state) == 1
    script.convict_participant(0)
    assert script.state.disputes and count_backlog_rounds(script.state) == 0


def test_convicted_challengers_result_needs_no_confirmation():
    script = AuditScript(1, 3)
    script.run_rounds(fakes=[0])
    contribution, challenger_index = script.get_contribution(1, 0), script.auditors[0]
    challenge = script.build_challenge(challenger_index, contribution.signed_header).challenge
    contribution.unconfirmed_challenges = (challenge.body,)
    refresh_contribution(script.state, contribution)
    assert contribution.audits.phase is AuditPhase.CONFIRMING
    script.convict_participant(challenger_index)
    refresh_contribution(script.state, contribution)
    assert contribution.audits.phase is AuditPhase.PENDING


def test_order_that_leaves_an_auditor_active_keeps_its_audits():
    script = AuditScript(3, 1)
    script.run_rounds()
    script.apply_order(orders.Reinstate(tuple(script.auditors)))
    assert len(script.state.audits.queues[script.auditors[0]]) == 3


def test_weighted_draw_finds_the_only_candidate_after_its_last_trial():
    script = AuditScript(20, 100, repeat_ppm=MILLION)
    participants = script.state.participants
    for index in (*range(20), *script.auditors[2:]):
        participants[index].audits.invite_key = bytes(32)
    script.run_rounds()
    for _ in range(2):
        script.advance_time(250)
        script.answer_audits()
    for contribution in script.state.rounds[1].iterate_contributions():
        assert sorted(contribution.audits.auditor_indexes) == script.auditors[:2]


def test_version_1_best_effort_audit_is_neither_repeated_nor_the_referees():
    script = LedgerScript(3, audit={"repeat_ppm": MILLION, "best_effort": True})
    script.run_rounds()
    host_index = list_unselected_hosts(script)[0]
    assign_version_1_audits(script, {AUDITORS[0]: 8}, best_effort=[host_index])
    contribution = script.state.rounds[1].contributions[host_index]
    audit = script.state.audits.pending[contribution.contribution_id]
    assert not assignment.needs_referee(script.state, audit, {host_index}, script.time_ms)
    script.pass_audit(audit)
    assert contribution.audits.phase is AuditPhase.STANDING


def test_version_1_sample_is_drawn_once():
    script = LedgerScript(4)
    script.run_rounds()
    audits = script.state.rounds[1].audits
    draw_index = audits.draw_index
    script.run_rounds()
    assert audits.draw_index == draw_index


def test_version_1_auditors_are_those_that_released_ledgers_name():
    script = LedgerScript(8, auditors=range(8), audit={"sample_ppm": MILLION})
    script.run_rounds()
    assign_version_1_audits(script, dict.fromkeys(range(8), 8))
    audits = script.state.audits.pending.values()
    auditors = {item.signed_header.body.slot.host_index: item.assignees for item in audits}
    assert [auditors[host_index][0] for host_index in range(8)] == [7, 6, 7, 6, 3, 1, 2, 5]


def test_version_1_coverage_audits_go_to_capacity_that_required_audits_leave():
    audit_fields = {"sample_ppm": 0, "coverage": Coverage.LATEST, "best_effort": True}
    script = LedgerScript(14, audit=audit_fields)
    script.run_rounds()
    host_indexes, (first, second, third) = list_unselected_hosts(script), AUDITORS
    assign_version_1_audits(script, {first: 2}, best_effort=host_indexes[:2])
    capacities = {first: 2, second: 1, third: 8}
    assign_version_1_audits(script, capacities, coverage=host_indexes[2:12])
    audits = script.state.audits.pending.values()
    counts = Counter(item.assignees[-1] for item in audits if item.reason is AuditReason.COVERAGE)
    assert counts == {first: 1, second: 1, third: 8}


def test_wrong_replacement_count_draws_no_more_often_than_there_are_keys(monkeypatch):
    script = AuditScript(1, 2)
    script.run_rounds()
    script.get_audit(1, 0).replacement_count = 10_000
    monkeypatch.setattr(draw_generator, "_draw_auditors", draw_auditors := Mock())
    script.planner._generator.draw_auditors(script.get_contribution(1, 0).row_array)
    *_, draw_counts, _, _, _ = draw_auditors.call_args.args
    assert draw_counts.tolist() == [3]


def test_referees_pass_of_later_work_covers_an_unaudited_contribution():
    script = AuditScript(2, 2, sample_ppm=0, coverage=Coverage.LATEST)
    script.run_rounds(2)
    for host_index in range(2):
        contribution = script.get_contribution(2, host_index)
        contribution.audits.is_passed_by_referee = True
        refresh_contribution(script.state, contribution)
    assert find_standing_blocker(script.state, script.state.rounds[1]) is None


def test_struck_checks_start_after_the_last_pass_before_the_first_fake():
    script = AuditScript(1, 2)
    script.run_rounds(4)
    script.answer_audits(lambda _, task: task.header.body.slot.round_number in (2, 4))
    script.convict_participant(0)
    [fake] = script.state.rounds[3].struck.values()
    fake.finding = Finding.FALSE
    checks = list_struck_checks(script.state)
    assert [item.header.body.slot.round_number for item in checks] == [2, 1, 4]


def test_run_without_a_removal_needs_no_data_for_other_orders():
    script = AuditScript(1, 2)
    script.run_rounds()
    header = script.get_header(1, 0)
    script.state.audits.rechecks.append(Recheck(header, ()))
    assert not has_removed_data(script.state, header.body.slot)
    assert needs_entry(script.state, Signed(orders.Order(1, orders.Pause()), SIGNATURE))
