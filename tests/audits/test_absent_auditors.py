"""Audits that no ready auditor can take."""

from roundledger.ledger.audits.duties import list_referee_audits
from tests.audits.script import AuditScript
from tests.ledger.script import ROUND_MS


def test_referee_audits_a_lapsed_volunteer_that_returns_alone():
    script = AuditScript(0, 0)
    for index in (0, 1):
        script.enroll(index, is_host=True, is_auditor=True)
    script.connect_auditors([0, 1])
    script.run_rounds(hosts=[0])
    script.disconnect_auditors([1])
    script.advance_time(3 * ROUND_MS)
    assert list(script.state.audits.pool.lapsed) == [1]
    script.reexecute_header(script.get_header(1, 0))
    script.settle_rounds()
    script.disconnect_auditors([0])
    script.connect_auditors([1])
    script.run_rounds(hosts=[1])
    script.run_planner()
    assert [task.header for task in list_referee_audits(script.state)] == [script.get_header(2, 1)]
