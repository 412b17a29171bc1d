"""Open bugs of credit and profiles. Each test asserts what the product lacks."""

from roundledger.protocol.draws import DrawKind
from roundledger.protocol.profiles import ProfileVisibility, SetProfileVisibility
from roundledger.server.replica.admission.credit import build_inheritance
from tests.audits.test_revision import apply_draw, create_script, reexecute_final_header
from tests.ledger.test_related_runs import RunScript
from tests.ledger.test_sign_up import build_change
from tests.support.known_issues import check_precondition, expect_failure


def get_credit(script, index):
    keys = build_inheritance(script.state).keys
    return next(key.credit for key in keys if key.participant_index == index)


@expect_failure("a FinalSlot does not tell which of its passes counted")
def test_false_pass_that_earned_no_credit_costs_none():
    script = create_script(True, host_count=4, auditor_count=2)
    for _ in range(3):
        script.run_rounds()
        script.settle_rounds()
    script.run_rounds(fakes=[0])
    script.run_planner()
    contribution, audit = script.get_contribution(4, 0), script.get_audit(4, 0)
    [duplicate_index] = set(script.auditors) - set(audit.assignments)
    apply_draw(script, contribution, DrawKind.DUPLICATE, duplicate_index)
    script.pass_audit(audit, duplicate_index)
    script.settle_rounds()
    uncounted_indexes = script.final_rounds[-1].contributions[0].uncounted_indexes
    check_precondition(uncounted_indexes == (duplicate_index,), "the duplicate is uncounted")
    expected = get_credit(script, duplicate_index).audited_step_count
    reexecute_final_header(script, contribution.signed_header)
    assert get_credit(script, duplicate_index).audited_step_count == expected


@expect_failure("an entry holds the name instead of its salted hash")
def test_no_entry_holds_a_hidden_name():
    script = RunScript()
    script.apply(build_change(script, 0, name="a name to hide"))
    visibility = ProfileVisibility(is_hidden=True, participant_indexes=(0,))
    script.apply_order(SetProfileVisibility(visibility))
    assert not any(b"a name to hide" in entry for entry in script.encoded_entries)
