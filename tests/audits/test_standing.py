"""When a pass stands, and what silent auditors can and cannot cause, in both ledger versions."""

import pytest

from roundledger.ledger.audits.duties import group_audit_tasks, list_referee_audits
from roundledger.ledger.audits.standing import is_still_verified, is_verified
from roundledger.ledger.duties import list_struck_checks
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import Recheck, RequestRechecks
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.protocol.orders import Pardon
from tests.audits.script import AuditScript
from tests.ledger.script import ROUND_MS, compute_result

both_versions = pytest.mark.parametrize("version", [1, 2])


@both_versions
def test_a_contradicted_auditor_holds_the_other_rounds_that_rest_on_its_passes(version):
    script = AuditScript(3, 1, version)
    script.enroll(1001, is_host=False, is_auditor=True)
    script.run_rounds(hosts=[0, 1])
    script.run_rounds(hosts=[2])
    script.answer_audits()
    script.time_ms += script.state.policy.window_ms
    header = script.get_header(2, 2)
    script.apply(script.build_challenge(1001, header, "false"))
    assert not is_verified(script.state, script.get_contribution(1, 0))
    assert script.get_finality_code() == "passes"
    script.reexecute_header(header)
    assert is_verified(script.state, script.get_contribution(1, 0))
    assert script.get_finality_code() is None


@both_versions
@pytest.mark.parametrize("coverage", [Coverage.LATEST, Coverage.BLOCK])
def test_a_pass_covers_earlier_rounds_only_once_it_is_repeated(version, coverage):
    script = AuditScript(
        20, 3, version, sample_ppm=0, coverage=coverage, coverage_rounds=3, repeat_ppm=MILLION
    )
    script.run_rounds(3)
    script.time_ms += script.state.policy.window_ms - ROUND_MS - 1
    script.answer_audits(
        lambda _, task: (
            task.reason is not AuditReason.REPEAT or task.header.body.slot.round_number < 3
        )
    )
    assert script.get_finality_code() in ("passes", "coverage")
    script.pass_all_audits()
    assert script.get_finality_code() is None


@both_versions
def test_the_last_of_twenty_auditors_gets_no_audit_for_forty_round_lengths(version):
    script = AuditScript(4, 20, version)
    script.run_rounds()
    script.answer_audits()
    script.disconnect_auditors(script.auditors[1:])
    script.advance_time(ROUND_MS)
    script.run_rounds()
    script.settle_rounds()
    script.advance_time(33 * ROUND_MS)
    assert (script.state.final_round, group_audit_tasks(script.state)) == (1, {})
    assert script.planner.blocker.message == "audits wait: only 1 of the recent 20 auditors answer"
    script.advance_time(2 * ROUND_MS)
    assert list(group_audit_tasks(script.state)) == [1000]


@both_versions
def test_silent_auditors_stop_the_ledger_from_growing_and_any_of_them_can_resume(version):
    script = AuditScript(6, 3, version)
    script.run_rounds()
    script.advance_time(60 * ROUND_MS)
    log_index = script.state.log_index
    for _ in range(20):
        script.disconnect_auditors([1001])
        script.advance_time(5 * ROUND_MS, step_ms=ROUND_MS)
        script.connect_auditors([1001])
        script.advance_time(5 * ROUND_MS, step_ms=ROUND_MS)
    assert script.state.log_index <= log_index + 2
    script.apply(entries.Tick())
    for _ in range(4):
        script.answer_audits(lambda index, _: index == 1002)
        script.advance_time(ROUND_MS)
        for task in list_referee_audits(script.state):
            script.reexecute_header(task.header)
    assert script.get_finality_code() is None


@both_versions
def test_consecutive_silent_auditors_stop_getting_audits(version):
    script = AuditScript(100, 30, version)
    for _ in range(8):
        script.run_rounds()
        script.answer_audits(lambda index, _: index >= 1010)
        script.finalize_ready_rounds()
    assert script.state.final_round == 4
    assert not any(audit.is_required for audit in script.state.audits.pending.values())


def finalize_on_a_colluder(version):
    """Finalize round 1 on the passes of auditor 1000, which then passes a proved fake."""
    script = AuditScript(2, 1, version)
    script.run_rounds()
    header, stripe_weights = script.get_header(1, 0), script.state.rounds[1].base.stripe_weights
    script.settle_rounds()
    contribution = script.final_rounds[0].contributions[0]
    assert is_still_verified(script.state, 1, contribution)
    script.run_rounds(fakes=[1])
    script.answer_audits()
    script.reexecute_header(script.get_header(2, 1))
    return script, contribution, Recheck(header, stripe_weights)


@both_versions
def test_a_false_pass_makes_the_final_passes_of_its_auditor_unverified(version):
    script, contribution, _ = finalize_on_a_colluder(version)
    assert not is_still_verified(script.state, 1, contribution)


@both_versions
def test_another_offence_of_an_auditor_does_so_only_with_the_executor_convicted(version):
    script = AuditScript(2, 1, version)
    script.run_rounds()
    script.settle_rounds()
    script.convict_participant(1000)
    script.convict_participant(0)
    contributions = script.final_rounds[0].contributions
    assert [is_still_verified(script.state, 1, item) for item in contributions] == [False, True]


def test_the_referee_and_no_pardon_verifies_a_final_contribution_again():
    script, contribution, recheck = finalize_on_a_colluder(version=2)
    script.apply_order(Pardon((1000,)))
    script.pass_all_audits()
    script.apply(RequestRechecks((recheck, recheck)))
    [task] = list_referee_audits(script.state)
    assert not is_still_verified(script.state, 1, contribution)
    verdict = Verdict(task.header, (), compute_result(task.header.body.slot))
    script.apply(entries.RecordVerdict(verdict, entries.FinalSlot(task.stripe_weights, (1000,))))
    assert is_still_verified(script.state, 1, contribution)
    assert (script.state.certificate_link, list_referee_audits(script.state)) == (
        script.state.link,
        (),
    )


def test_correct_struck_slot_does_not_take_the_coverage_audit_from_its_substitute():
    script = AuditScript(20, 3, sample_ppm=0)
    script.run_rounds(fakes=[0])
    script.run_rounds(hosts=range(1, 19))
    script.run_rounds()
    for header in [script.get_header(number, 0) for number in (1, 3)]:
        script.reexecute_header(header)
    script.close_round()
    for absent_host in (18, 19):
        round_ = script.open_round()
        appointment = entries.Appointment(absent_host, 1)
        script.apply(entries.AppointSubstitutes(round_.open_index, (appointment,)))
        script.apply(entries.Accept((script.build_header(absent_host, executor_index=1),)))
        script.accept_hosts()
        script.close_round()
    script.convict_participant(19)
    for check in list_struck_checks(script.state):
        script.reexecute_header(check.header)
    for round_ in script.state.open_rounds:
        script.apply(entries.Seal(round_.open_index))
        script.apply(script.build_commit())
    script.settle_rounds()
    assert script.state.final_round == 3
    assert script.final_rounds[1].contributions[-1].is_reexecuted
