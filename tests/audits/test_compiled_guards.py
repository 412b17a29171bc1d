"""Guards of the compiled rules whose mutants no other test of the audits noticed."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.audits.draw_inputs import compute_input_checksums
from roundledger.ledger.audits.draws import find_target_rows
from roundledger.ledger.table.layout import MISSING, Repeat
from roundledger.protocol import entries
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import AuditTimeout, DrawKind, RepeatDraw, Selection, UpdateAuditors
from roundledger.protocol.orders import Pardon
from tests.audits.script import AuditScript
from tests.audits.test_guards import accept_round, apply_draw, build_command
from tests.audits.test_late_passes import DuplicatedAudit
from tests.audits.test_presumptions import presume_fakes
from tests.audits.test_probation import FAULTY, create_script

UNKNOWN_INDEX = 999


def test_neither_the_host_nor_its_substitute_may_audit_their_slot():
    script = create_script()
    script.run_rounds(fakes=[FAULTY])
    script.run_rounds()
    script.reexecute_header(script.get_header(1, FAULTY))
    script.close_round()
    host_index, substitute_index, other_index = sorted({*range(4)} - {FAULTY})
    appointment = entries.Appointment(host_index, substitute_index)
    script.apply(entries.AppointSubstitutes(script.open_round().open_index, (appointment,)))
    script.apply(entries.Accept((script.build_header(host_index, "honest", substitute_index),)))
    contribution = script.get_contribution(2, host_index)
    for index in host_index, substitute_index, other_index:
        apply_draw(script, contribution, DrawKind.REPLACEMENT, index)
    assert set(script.get_audit(2, host_index).assignments) == {other_index}


def test_pardoned_key_audits_only_rounds_that_open_after_its_pardon():
    script = AuditScript(1, 2)
    script.apply(entries.ActivateRevision(3))
    index = script.auditors[0]
    script.open_round()
    script.convict_participant(index)
    script.apply_order(Pardon((index,)))
    script.planner.remove_presence(Presence(index, 8, False))
    script.connect_auditors([index])
    script.accept_hosts()
    script.close_round()
    script.run_rounds()
    for round_number in 1, 2:
        apply_draw(script, script.get_contribution(round_number, 0), DrawKind.DUPLICATE, index)
    assert [index in script.get_audit(i, 0).assignments for i in (1, 2)] == [False, True]


@pytest.mark.parametrize("is_enrolled", [False, True])
def test_pass_that_answers_no_assignment_changes_nothing(is_enrolled):
    case = DuplicatedAudit()
    table = case.script.state.table
    expected = table.arrays.assignments.tobytes()
    index = case.other_index if is_enrolled else UNKNOWN_INDEX
    case.script.pass_audit(case.audit, index)
    assert table.arrays.assignments.tobytes() == expected


def test_late_pass_is_logged_for_a_presumed_fake_but_not_after_a_verdict():
    case = DuplicatedAudit()
    case.script.apply(entries.ActivateRevision(3))
    case.script.convict_participant(0)
    presume_fakes(case.script)
    assert case.can_log_pass(case.duplicate_index)
    case.script.reexecute_header(case.header)
    assert not case.can_log_pass(case.duplicate_index)


def test_one_late_pass_leaves_that_of_another_auditor_possible():
    case = DuplicatedAudit()
    case.script.convict_participant(0)
    case.script.pass_audit(case.audit, case.drawn_index)
    assert not case.can_log_pass(case.drawn_index) and case.can_log_pass(case.duplicate_index)


def test_timeout_without_an_assignment_changes_nothing():
    case = DuplicatedAudit()
    script, contribution_id = case.script, case.audit.contribution_id
    script.time_ms += script.state.policy.audit_timeout_ms
    expected = script.state.table.arrays.assignments.tobytes()
    timeouts = (
        AuditTimeout(contribution_id, case.other_index, True),
        AuditTimeout(UNKNOWN_INDEX, case.drawn_index, True),
    )
    script.apply(UpdateAuditors((), (), timeouts))
    assert script.state.table.arrays.assignments.tobytes() == expected
    assert not script.state.audits.pool.lapsed


def test_target_must_name_the_round_and_the_host_of_its_contribution():
    script, contribution = accept_round(2, 1)
    target = Selection(1, 0, contribution.contribution_id, AuditReason.SAMPLE)
    targets = target, replace(target, round_number=2), replace(target, host_index=1)
    rows = find_target_rows(script.state.table, targets)
    assert list(rows == MISSING) == [False, True, True]


def test_repeat_is_decided_once_and_only_on_its_own_inputs():
    script, contribution = accept_round(1, 2, repeat_ppm=500_000)
    script.run_planner()
    audit = script.get_audit(1, 0)
    script.pass_audit(audit, min(audit.assignments))
    table, rows = script.state.table, contribution.row_array

    def draw_repeat(is_repeated, checksum_offset=0, contribution_id=contribution.contribution_id):
        checksum = int(compute_input_checksums(table, rows)[0]) ^ checksum_offset
        repeats = (RepeatDraw(contribution_id, is_repeated, checksum),)
        script.apply(build_command(script, repeats=repeats))
        return Repeat(table.contributions["repeat"][rows[0]])

    assert draw_repeat(False, checksum_offset=1) is Repeat.UNDRAWN
    assert draw_repeat(False, contribution_id=UNKNOWN_INDEX) is Repeat.UNDRAWN
    assert draw_repeat(True) is draw_repeat(False) is Repeat.YES
