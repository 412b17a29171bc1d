"""A pass that arrives after the ledger has withdrawn its assignment."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.audits.duties import group_audit_tasks
from roundledger.ledger.audits.passes import find_answered_audit
from roundledger.protocol.audits import AuditPass, AuditReason
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.draws import DrawKind
from roundledger.protocol.orders import Pardon
from tests.audits.test_guards import apply_draw
from tests.audits.test_revision import BOTH_RULES, create_script, reexecute_final_header
from tests.harness.test_checker_rules import list_violations


class DuplicatedAudit:
    """The audit of one contribution, with a drawn auditor, a duplicate and an unassigned one."""

    def __init__(self, is_revised=True, fakes=(0,)):
        self.script = script = create_script(is_revised, host_count=1, auditor_count=3)
        script.run_rounds(fakes=fakes)
        script.run_planner()
        self.contribution, self.audit = script.get_contribution(1, 0), script.get_audit(1, 0)
        self.header = self.contribution.signed_header
        [self.drawn_index] = self.audit.assignments
        self.duplicate_index, self.other_index = sorted(set(script.auditors) - {self.drawn_index})
        apply_draw(script, self.contribution, DrawKind.DUPLICATE, self.duplicate_index)

    def log_both_passes(self):
        for index in (self.drawn_index, self.duplicate_index):
            self.script.pass_audit(self.audit, index)

    def can_log_pass(self, auditor_index, **changes):
        state = self.script.state
        digest = hash_header(state.run_id, self.header.body)
        audit_pass = AuditPass(auditor_index, self.audit.contribution_id, digest, bytes(32))
        return find_answered_audit(state, replace(audit_pass, **changes)) is not None


@BOTH_RULES
@pytest.mark.parametrize("is_final", [False, True])
def test_duplicate_pass_that_is_logged_after_the_counted_one_convicts(is_revised, is_final):
    case = DuplicatedAudit(is_revised)
    case.log_both_passes()
    if is_final:
        case.script.settle_rounds()
        reexecute_final_header(case.script, case.header)
    else:
        case.script.reexecute_header(case.header)
    expected = {0, case.drawn_index} | ({case.duplicate_index} if is_revised else set())
    assert set(case.script.state.convictions) == expected
    assert list_violations(case.script) == []


def test_pass_that_is_logged_after_a_challenge_convicts():
    case = DuplicatedAudit()
    case.script.apply(case.script.build_challenge(case.drawn_index, case.header))
    case.script.pass_audit(case.audit, case.duplicate_index)
    case.script.reexecute_header(case.header)
    assert set(case.script.state.convictions) == {0, case.duplicate_index}


def test_late_pass_of_a_correct_header_neither_counts_nor_convicts():
    case = DuplicatedAudit(fakes=())
    case.log_both_passes()
    assert case.contribution.audits.auditor_indexes == (case.drawn_index,)
    case.script.apply(case.script.build_challenge(case.other_index, case.header, "false"))
    case.script.reexecute_header(case.header)
    assert set(case.script.state.convictions) == {case.other_index}


def test_replicas_log_one_late_pass_per_withdrawn_assignment():
    case = DuplicatedAudit()
    case.script.pass_audit(case.audit, case.drawn_index)
    assert list(filter(case.can_log_pass, case.script.auditors)) == [case.duplicate_index]
    assert not case.can_log_pass(case.duplicate_index, header_digest=bytes(32))
    case.script.pass_audit(case.audit, case.duplicate_index)
    assert not case.can_log_pass(case.duplicate_index)


def test_late_pass_of_a_convicted_key_does_not_defer_the_audit():
    case = DuplicatedAudit()
    case.script.convict_participant(case.duplicate_index)
    case.script.pass_audit(case.audit, case.duplicate_index)
    [[task]] = group_audit_tasks(case.script.state).values()
    assert task.reason is AuditReason.SAMPLE
    case.script.reexecute_header(case.header)
    assert list(case.script.state.audits.disproved_passes) == [case.duplicate_index]


def test_pass_from_before_a_pardon_does_not_convict_again():
    case = DuplicatedAudit()
    case.script.convict_participant(case.duplicate_index)
    case.script.apply_order(Pardon((case.duplicate_index,)))
    case.log_both_passes()
    case.script.reexecute_header(case.header)
    assert set(case.script.state.convictions) == {0, case.drawn_index}
