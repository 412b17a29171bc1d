"""Open faults of replicas. Each test asserts the right behaviour."""

from unittest.mock import patch

import pytest

from roundledger.ledger.audits.version1 import assignment
from tests.audits.script import AuditScript


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="in a version 1 run, one entry reassigns every overdue audit",
)
def test_work_of_one_entry_does_not_grow_with_the_audit_backlog():
    def count_reassignments(round_count):
        script = AuditScript(40, 10, version=1)
        for _ in range(round_count):
            script.run_rounds()
        script.time_ms += 2 * script.state.policy.audit_timeout_ms
        with patch.object(assignment, "_assign_audit", wraps=assignment._assign_audit) as assign:
            for command in script.planner.plan_commands(script.time_ms):
                script.apply(command)
        return assign.call_count

    assert count_reassignments(3) <= count_reassignments(1)
