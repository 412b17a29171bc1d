"""The order in which the referee re-executes the contributions of a convicted key."""

from roundledger.ledger.duties import list_struck_checks
from tests.audits.script import AuditScript


def test_checks_start_between_the_latest_pass_and_the_oldest_known_fake():
    script = AuditScript(2, 2)
    for round_number in range(1, 8):
        script.run_rounds(fakes=[0] if round_number >= 5 else [])
    script.answer_audits(lambda _, task: task.header == script.get_header(3, 0))
    script.reexecute_header(script.get_header(6, 0))
    checks = list_struck_checks(script.state)
    assert [check.header.body.slot.round_number for check in checks] == [3, 4, 5, 1, 2, 7]
    assert [check.has_pass for check in checks] == [True, False, False, False, False, False]
