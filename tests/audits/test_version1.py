"""The sample and the assignments of a version 1 ledger, which every replay must reproduce."""

from collections import Counter
from unittest.mock import patch

from roundledger.ledger.audits.version1 import assignment
from roundledger.ledger.audits.version1.assignment import list_due_audits
from roundledger.ledger.audits.version1.selection import compute_sample_size
from roundledger.ledger.state import create_state
from roundledger.ledger.table.layout import RowSet
from roundledger.ledger.transition import apply_entry
from roundledger.protocol import entries, orders
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.server.referee.cases import list_cases
from tests.audits.script import AuditScript
from tests.ledger.script import AUDITORS, LedgerScript


def assign_after_timeout(script, capacities, coverage=()):
    script.time_ms += script.state.policy.audit_timeout_ms
    changes = tuple(entries.AuditCapacity(*item) for item in capacities.items())
    targets = tuple(entries.AuditTarget(1, host_index) for host_index in coverage)
    script.apply(entries.AssignAudits(changes, targets, ()))


def test_sample_has_one_contribution_unless_the_round_is_empty():
    assert [compute_sample_size(count, sample_ppm=0) for count in (0, 9)] == [0, 1]


def test_round_that_shrinks_keeps_its_sample_and_draws_no_more():
    script = LedgerScript(21, audit={"sample_ppm": 50_000})
    script.run_rounds()
    sampled_ids = set(script.state.audits.pending)
    contributions = script.state.rounds[1].contributions.items()
    script.convict_participant(next(i for i, item in contributions if not item.audits.reason))
    script.run_rounds()
    assert len(sampled_ids) == 2 and set(script.state.audits.pending) == sampled_ids


def test_nothing_is_selected_or_assigned_before_the_beacon_value_of_the_round():
    script = LedgerScript(audit={"screen_count": 1})
    round_ = script.open_round()
    script.accept_hosts()
    script.seal_round()
    script.apply(entries.RecordScreens(round_.seal_index, (0,)))
    assign_after_timeout(script, {1000: 1}, coverage=[1])
    assert [audit.assignees for audit in script.state.audits.pending.values()] == [[]]


def test_overdue_audit_returns_to_its_earliest_live_assignee_or_to_the_referee():
    script = LedgerScript(1, auditors=(0, *AUDITORS))
    script.run_rounds()
    for _ in AUDITORS:
        assign_after_timeout(script, dict.fromkeys(AUDITORS, 1))
    [audit] = script.state.audits.pending.values()
    first, second, third = audit.assignees
    for live_auditors in ({third}, {0, *AUDITORS}):
        assert not list_due_audits(script.state, live_auditors, audit.deadline_ms)
    assign_after_timeout(script, {first: 0})
    assert audit.assignees == [first, third, second]


def test_revoked_auditor_can_neither_pass_nor_become_live():
    script = LedgerScript()
    script.run_rounds()
    script.assign_audits([1000])
    [audit] = script.state.audits.pending.values()
    script.apply_order(orders.Revoke((1000,)))
    script.pass_audit(audit, 1000)
    assign_after_timeout(script, {1000: 1})
    assert (script.get_finality_code(), script.state.audits.capacities) == ("audits", {})


def test_free_capacity_attracts_no_reassigned_coverage_audit():
    script = LedgerScript(40, audit={"coverage": Coverage.LATEST})
    script.run_rounds()
    assign_after_timeout(script, {1000: 64}, coverage=range(40))
    assign_after_timeout(script, {1001: 1, 1002: 64})
    counts = Counter(audit.assignees[-1] for audit in script.state.audits.pending.values())
    assert min(counts[1001], counts[1002]) > 10


def test_best_effort_audit_of_the_only_live_auditor_stays_unassigned():
    script = LedgerScript(2, auditors=(0, 1))
    script.run_rounds()
    [index] = script.state.rounds[1].audits.list_hosts(RowSet.UNSELECTED)
    capacity, target = entries.AuditCapacity(index, 1), entries.AuditTarget(1, index)
    script.apply(entries.AssignAudits((capacity,), (), (target,)))
    assert [audit.assignees for audit in script.state.audits.pending.values()] == [[index], []]


def test_stale_targets_are_skipped_and_a_revoked_assignee_is_replaced_at_once():
    script = LedgerScript()
    script.run_rounds()
    script.assign_audits([1000])
    script.apply_order(orders.Revoke((1000,)))
    targets = (entries.AuditTarget(9, 0), entries.AuditTarget(1, 9))
    script.apply(entries.AssignAudits((entries.AuditCapacity(1001, 1),), targets, ()))
    assert [audit.assignees for audit in script.state.audits.pending.values()] == [[1000, 1001]]


def test_auditor_challenges_each_assigned_header_once_and_never_its_own():
    script = LedgerScript(3, auditors=(0,), audit={"sample_ppm": MILLION})
    script.run_rounds()
    script.assign_audits()
    own, *others = (script.build_challenge(0, script.get_header(1, i), "false") for i in range(3))
    script.expect_rejection(own, "its own header")
    for challenge in others:
        script.apply(challenge)
        script.expect_rejection(challenge, "already challenges")


def plan_reassignment(script):
    """Apply one plan. Return its commands and the number of audits that they assigned."""
    with patch.object(assignment, "_assign_audit", wraps=assignment._assign_audit) as assign:
        commands = script.planner.plan_commands(script.time_ms)
        for command in commands:
            script.apply(command)
    return commands, assign.call_count


def build_overdue_backlog(round_count):
    script = AuditScript(400, 10, version=1)
    script.run_rounds(round_count)
    script.time_ms += 2 * script.state.policy.audit_timeout_ms
    return script


def test_work_of_one_entry_does_not_grow_with_the_audit_backlog():
    _, smaller_count = plan_reassignment(build_overdue_backlog(4))
    script = build_overdue_backlog(8)
    counts = [plan_reassignment(script)[1] for _ in range(4)]
    assert counts == [smaller_count, smaller_count, 400, 0]
    assert all(audit.deadline_ms > script.time_ms for audit in script.state.audits.pending.values())

    replayed = create_state(script.keyed_run.run)
    for encoded_entry in script.encoded_entries:
        apply_entry(replayed, encoded_entry)
    assert replayed.audits == script.state.audits


def test_small_backlog_needs_no_entry_that_earlier_releases_cannot_decode():
    [command], count = plan_reassignment(build_overdue_backlog(3))
    assert (type(command), count) == (entries.AssignAudits, 1200)


def test_stored_entry_still_reassigns_every_overdue_audit():
    script = build_overdue_backlog(4)
    script.apply(entries.AssignAudits((), (), ()))
    assert all(audit.deadline_ms > script.time_ms for audit in script.state.audits.pending.values())


def test_reassignment_between_two_auditors_does_not_cancel_the_referees_case():
    script = AuditScript(4, 2, version=1)
    script.run_rounds(2)
    script.run_planner()
    skipped = script.get_audit(1, 0)
    script.answer_audits(lambda _, task: task.contribution_id != skipped.contribution_id)
    for _ in range(3):
        script.advance_time(script.state.policy.audit_timeout_ms + 250)
        assert [case.header for case in list_cases(script.state)] == [skipped.signed_header]
