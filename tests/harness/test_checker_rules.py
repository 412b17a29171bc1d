"""The checker agrees with the ledger about entries whose effect depends on earlier audits."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from roundledger.harness.checker.calls import CallChecker
from roundledger.harness.checker.duties import DutyChecker
from roundledger.harness.checker.inputs import GroundTruth
from roundledger.harness.checker.interpreter import LedgerInterpreter
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationError, ViolationLog
from roundledger.harness.decisions import derive_decisions
from roundledger.ledger.audits.duties import group_audit_tasks, list_referee_audits
from roundledger.ledger.certification import build_final_slot
from roundledger.ledger.table.layout import RowSet
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.manifest import MILLION
from roundledger.protocol.orders import AmendAuditPolicy, Pardon
from tests.audits.script import AuditScript
from tests.ledger.script import AUDITORS, SAMPLE_ONLY, LedgerScript

FIRST_AUDITOR, SECOND_AUDITOR, THIRD_AUDITOR = AUDITORS
SUBSTITUTE = 1


def list_violations(script, **decision_fields):
    """Return what the checker reports if the last entry took effect, whether or not it did."""
    run, log = script.keyed_run.run, ViolationLog()
    *ledger, (last_entry, last_decision) = derive_decisions(run, script.encoded_entries)
    interpreter = LedgerInterpreter(Timeline(run), GroundTruth(set(), lambda header: False), log)
    for encoded_entry, decision in ledger:
        interpreter.apply_entry(encoded_entry, decision)
    assert log.violations == []
    interpreter.apply_entry(
        last_entry, last_decision._replace(is_rejected=False, **decision_fields)
    )
    return log.violations


def complete_audits(script, auditor_index):
    script.assign_audits([auditor_index])
    for audit in list(script.state.audits.pending.values()):
        script.pass_audit(audit)


def check_finalization(script, expected_final_round, round_number=1):
    script.time_ms += script.state.policy.window_ms
    script.append(entries.Finalize(script.state.rounds[round_number].seal_index))
    assert script.state.final_round == expected_final_round
    assert bool(list_violations(script)) == (expected_final_round < round_number)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_late_pass_of_the_first_audit_is_no_repeat(is_repeated):
    script = LedgerScript(audit={"repeat_ppm": MILLION})
    script.run_rounds()
    [audit] = script.state.audits.pending.values()
    script.assign_audits([FIRST_AUDITOR])
    script.time_ms += script.state.policy.window_ms
    complete_audits(script, SECOND_AUDITOR)
    script.reveal_beacon()
    script.pass_audit(audit, FIRST_AUDITOR)
    if is_repeated:
        complete_audits(script, THIRD_AUDITOR)
        script.convict_participant(SECOND_AUDITOR)
        complete_audits(script, FIRST_AUDITOR)
    check_finalization(script, int(is_repeated))


def test_duplicate_of_the_first_pass_does_not_end_the_assignment_of_its_repeat():
    script = LedgerScript(audit={"repeat_ppm": MILLION})
    script.run_rounds()
    [audit] = script.state.audits.pending.values()
    complete_audits(script, FIRST_AUDITOR)
    script.time_ms += script.state.policy.window_ms
    script.reveal_beacon()
    script.assign_audits([SECOND_AUDITOR])
    script.pass_audit(audit, FIRST_AUDITOR)
    script.pass_audit(audit, SECOND_AUDITOR)
    check_finalization(script, 1)


@pytest.mark.parametrize("is_abandoned_draw_passed", [False, True])
def test_header_that_is_accepted_twice_needs_a_pass_for_each_draw(is_abandoned_draw_passed):
    script = LedgerScript(audit={"sample_ppm": MILLION})
    script.run_rounds(2)
    header, first_results = script.get_header(2, 0), script.state.rounds[1].commit.results
    script.convict_participant(3)
    script.run_rounds(2)
    script.convict_participant(2)
    script.open_round()
    script.seal_round()
    script.reveal_beacon()
    script.apply(replace(script.build_commit(), results=first_results))
    script.run_rounds()
    script.assign_audits([FIRST_AUDITOR])
    audits = list(script.state.audits.pending.values())
    abandoned_audit, _ = (audit for audit in audits if audit.signed_header == header)
    for audit in audits:
        if is_abandoned_draw_passed or audit is not abandoned_audit:
            script.pass_audit(audit)
    check_finalization(script, 1)
    check_finalization(script, 1 + is_abandoned_draw_passed, round_number=2)


@pytest.mark.parametrize(
    ("substituted_hosts", "audited_slots", "expected_final_round"),
    [
        ([2], [(3, SUBSTITUTE)], 1),
        ([2], [(3, 2)], 2),
        ([2, 3], [(2, 2), (3, 2)], 1),
        ([2, 3], [(2, 2), (2, 3)], 2),
    ],
)
def test_coverage_of_substituted_slots(substituted_hosts, audited_slots, expected_final_round):
    script = LedgerScript(host_count=300, audit={"sample_ppm": 0})
    script.run_rounds(3)
    script.convict_participant(0)
    script.run_rounds()
    for host_indexes in (substituted_hosts, [2]):
        round_ = script.open_round()
        for host_index in host_indexes:
            appointment = entries.Appointment(host_index, SUBSTITUTE)
            script.apply(entries.AppointSubstitutes(round_.open_index, (appointment,)))
            script.apply(entries.Accept((script.build_header(host_index, "honest", SUBSTITUTE),)))
        script.accept_hosts(round_.list_unfilled_hosts())
        script.close_round()
    targets = tuple(entries.AuditTarget(*slot) for slot in audited_slots)
    script.apply(entries.AssignAudits((entries.AuditCapacity(FIRST_AUDITOR, 64),), targets, ()))
    for audit in list(script.state.audits.pending.values()):
        script.pass_audit(audit)
    check_finalization(script, 1)
    check_finalization(script, expected_final_round, round_number=2)


def test_challenge_of_a_later_round_prevents_a_finalization():
    script = LedgerScript()
    script.run_rounds(2, fakes=[0])
    complete_audits(script, FIRST_AUDITOR)
    script.time_ms += script.state.policy.window_ms
    header = script.get_header(2, 0)
    script.apply(script.build_challenge(SECOND_AUDITOR, header))
    script.expect_rejection(entries.Finalize(script.state.rounds[1].seal_index), "challenge")
    assert [item.check for item in list_violations(script)] == [Check.CHALLENGE_WINDOW]
    script.reexecute_header(header)
    script.run_rounds()
    complete_audits(script, THIRD_AUDITOR)
    check_finalization(script, 1)


def test_challenge_that_a_finalization_overtook_holds_no_round():
    script = LedgerScript()
    script.run_rounds(2)
    complete_audits(script, FIRST_AUDITOR)
    header = script.get_header(1, 0)
    check_finalization(script, 1)
    script.expect_rejection(script.build_challenge(SECOND_AUDITOR, header, "fake"), "final_slot")
    check_finalization(script, 2, round_number=2)
    final_slot = entries.FinalSlot((), ())
    script.apply(script.build_challenge(SECOND_AUDITOR, header, "fake", final_slot))
    script.reexecute_header(header)
    assert list_violations(script) == []


def raise_repeat_rate_of_kept_passes():
    script = LedgerScript(audit={"sample_ppm": MILLION})
    script.run_rounds()
    complete_audits(script, FIRST_AUDITOR)
    script.convict_participant(0)
    script.apply_order(AmendAuditPolicy(replace(SAMPLE_ONLY, repeat_ppm=MILLION)))
    script.open_round()
    script.close_round()
    return script


def test_verdict_without_a_conviction_draws_no_repeat_of_a_kept_pass():
    script = raise_repeat_rate_of_kept_passes()
    script.run_rounds()
    [audit] = script.state.audits.pending.values()
    script.reexecute_header(audit.signed_header)
    check_finalization(script, 1)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_kept_pass_is_repeated_after_an_amendment_and_a_conviction(is_repeated):
    script = raise_repeat_rate_of_kept_passes()
    script.convict_participant(THIRD_AUDITOR)
    script.time_ms += script.state.policy.window_ms
    script.reveal_beacon()
    if is_repeated:
        complete_audits(script, SECOND_AUDITOR)
    check_finalization(script, int(is_repeated))


def test_pass_outside_the_sample_does_not_lift_the_backlog_bound():
    script = LedgerScript(backlog_bound=1)
    script.run_rounds()
    header = script.get_header(1, script.state.rounds[1].audits.list_hosts(RowSet.UNSELECTED)[0])
    script.apply(script.build_challenge(FIRST_AUDITOR, header, "fake"))
    script.reexecute_header(header)
    script.expect_rejection(entries.OpenRound(2), "backlog bound")
    assert [item.check for item in list_violations(script)] == [Check.BACKLOG_BOUND]
    complete_audits(script, SECOND_AUDITOR)
    script.open_round()
    assert list_violations(script) == []


def build_timeline(script):
    run, log = script.keyed_run.run, ViolationLog()
    timeline = Timeline(run)
    interpreter = LedgerInterpreter(timeline, GroundTruth(set(), lambda header: False), log)
    for encoded_entry, decision in derive_decisions(run, script.encoded_entries):
        interpreter.apply_entry(encoded_entry, decision)
    return timeline


def test_repeat_of_a_best_effort_pass_lapses_with_its_auditors_conviction():
    script = AuditScript(4, 2, sample_ppm=0, repeat_ppm=MILLION, best_effort=True)
    script.run_rounds()
    audit = next(item for item in script.state.audits.pending.values() if not item.is_required)
    first_index = audit.latest_auditor
    [second_index] = set(script.auditors) - {first_index}
    script.pass_audit(audit, first_index)
    script.run_planner()
    tasks, log_index = group_audit_tasks(script.state)[second_index], script.state.log_index
    [task] = [item for item in tasks if item.reason is AuditReason.REPEAT]
    script.convict_participant(first_index)
    script.answer_audits(lambda _, item: item.contribution_id != task.contribution_id)
    for referee_task in list_referee_audits(script.state):
        script.reexecute_header(referee_task.header)
    script.time_ms += script.state.policy.window_ms
    script.finalize_ready_rounds()
    assert script.state.final_round == 1
    checker = DutyChecker(build_timeline(script))
    checker._check_audit_task(second_index, task, log_index)
    with pytest.raises(ViolationError, match="had not passed"):
        checker._check_audit_task(second_index, replace(task, reason=AuditReason.SCREEN), log_index)


def test_advisory_settles_a_challenge_after_the_executors_pardon():
    script = AuditScript(3, 3)
    script.run_rounds(fakes=[0])
    header = script.get_header(1, 0)
    script.answer_audits()
    script.settle_rounds()
    final_slot = build_final_slot(script.state, None, script.final_rounds[0].contributions[0])
    first, second = (
        script.build_challenge(index, header, final_slot=final_slot)
        for index in set(script.auditors) - set(final_slot.auditor_indexes)
    )
    script.apply(first)
    open_index = script.state.log_index
    script.reexecute_header(header)
    script.apply_order(Pardon((0,)))
    summary = SimpleNamespace(participants=(), faults=(), retention_rounds=None, archive_sums=False)
    checker = CallChecker(build_timeline(script), summary, ViolationLog())
    checker._check_challenge(second.challenge.body, script.state.log_index)
    with pytest.raises(ViolationError, match="not logged"):
        checker._check_challenge(second.challenge.body, open_index)


def test_false_pass_discredits_earlier_passes_only_from_its_conviction_on():
    script = AuditScript(3, 3)
    script.run_rounds()
    script.settle_rounds()
    timeline, log_index = build_timeline(script), script.state.log_index
    accepted = timeline.attempts[1][-1].slots[0]
    for auditor_index in accepted.auditors:
        # A conviction for another offence, a pardon, and a conviction for a pass.
        timeline.conviction_indexes[auditor_index] = [log_index + 1, log_index + 2, log_index + 3]
        timeline.false_pass_convictions.add((auditor_index, log_index + 3))
    assert timeline.is_still_verified(accepted, log_index + 2)
    assert not timeline.is_still_verified(accepted, log_index + 3)
