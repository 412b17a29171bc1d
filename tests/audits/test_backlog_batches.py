"""After an absence of all auditors, no single entry or scan grows with the whole backlog."""

import pytest

from roundledger.ledger.table.layout import RowSet
from roundledger.planning.audits import queues
from roundledger.protocol import entries
from roundledger.protocol.draws import UNCOUNTED_KINDS, DrawAudits, UpdateAuditors
from roundledger.protocol.encoding import decode
from roundledger.server.referee.late_audits import iterate_skipped_audits
from tests.audits.script import AuditScript
from tests.ledger.script import ROUND_MS
from tests.support.work import measure_work

HOST_COUNT = 6


@pytest.fixture(autouse=True)
def limit_batches_to_one_round(monkeypatch):
    monkeypatch.setattr(queues, "MIN_BATCH_COUNT", 1)


def list_commands(script, command_type):
    commands = (decode(entry, entries.Entry).command for entry in script.encoded_entries)
    return [command for command in commands if isinstance(command, command_type)]


def count_unassigned(script):
    return script.state.table.count_members(RowSet.UNASSIGNED)


def test_backlog_times_out_and_is_drawn_again_in_batches():
    script = AuditScript(HOST_COUNT, 8)
    script.run_rounds(3)
    script.disconnect_auditors(script.auditors)
    script.advance_time(6 * ROUND_MS)
    assert count_unassigned(script) == 3 * HOST_COUNT
    script.connect_auditors(script.auditors)
    script.answer_audits()
    script.advance_time(ROUND_MS)
    script.answer_audits()
    assert not script.state.table.count_members(RowSet.REQUIRED)
    assert max(len(item.timeouts) for item in list_commands(script, UpdateAuditors)) == HOST_COUNT
    for command in list_commands(script, DrawAudits):
        assert sum(draw.kind not in UNCOUNTED_KINDS for draw in command.draws) <= HOST_COUNT


def test_audits_without_an_eligible_auditor_delay_no_later_batch():
    script = AuditScript(1, 0)
    script.enroll(1, is_host=True, is_auditor=True)
    script.connect_auditors([1])
    script.run_rounds(4, hosts=[1])
    script.open_round()
    script.accept_hosts([0])
    for _ in range(3):
        script.run_planner()
    assert count_unassigned(script) == 4 and list(script.get_audit(5, 0).assignments) == [1]


@pytest.mark.parametrize("version", [1, 2])
def test_referee_finds_no_skipped_audit_of_paused_auditors_without_a_loop(version, monkeypatch):
    monkeypatch.setattr(queues, "MIN_BATCH_COUNT", 1000)
    line_counts = []
    for host_count in 2, 8:
        script = AuditScript(host_count, 12, version=version)
        script.run_rounds()
        script.advance_time(30 * ROUND_MS)
        list(iterate_skipped_audits(script.state))  # It compiles kernels.
        with measure_work() as work:
            assert not list(iterate_skipped_audits(script.state))
        line_counts.append(work.line_count)
    assert line_counts[0] == line_counts[1]
