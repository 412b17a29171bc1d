"""Open faults of replicas. Each test asserts the right behaviour."""

from contextlib import suppress
from unittest.mock import patch

import pytest

from roundledger.consensus.log import LogDivergedError
from roundledger.ledger.audits.version1 import assignment
from roundledger.protocol.errors import CorruptMemoryError
from tests.audits.script import AuditScript
from tests.consensus.cluster import Cluster
from tests.consensus.test_replicated_log import FIRST_SEGMENT
from tests.consensus.test_scenarios import start_group


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="damage in a batch that is newer than the anchor looks like a torn write",
)
def test_single_replica_drops_no_entry_that_it_has_just_confirmed():
    cluster = Cluster(1)

    async def run_scenario():
        await cluster.commit(b"confirmed")
        [replica] = cluster.replicas
        replica.disk.flip_bit(FIRST_SEGMENT, replica.disk.get_size(FIRST_SEGMENT) - 3)
        cluster.committed.clear()
        replica.restart()
        await cluster.wait_until_settled()
        assert b"confirmed" in await replica.read_log()

    with suppress(LogDivergedError):
        cluster.loop.run(run_scenario())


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the counters of the consensus core have no check"
)
def test_wrong_counter_in_the_leader_commits_no_entry_that_only_it_has():
    group, a, b, c = start_group()
    b.stop()
    c.stop()
    log_index = a.propose("x")
    a.core.role.progress[b.index].durable_index = log_index
    with suppress(CorruptMemoryError):
        group.settle()
    assert a.core.log.commit_index < log_index
