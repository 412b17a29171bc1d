"""Audits wait for established auditors that have left, and not for visitors."""

import pytest

from roundledger.ledger.audits.pool import ESTABLISHED_ROUND_COUNT, PEAK_ROUND_COUNT
from roundledger.protocol.entries import ActivateRevision
from tests.audits.script import AuditScript
from tests.ledger.script import ROUND_MS

REGULAR_COUNT, CROWD_SIZE = 3, 27


def run_audited_rounds(script, round_count):
    for _ in range(round_count):
        script.run_rounds()
        script.answer_audits()
        script.finalize_ready_rounds()


def let_crowd_leave(revision, regular_round_count, crowd_round_count):
    """Return a script whose newest round was accepted after the crowd had left."""
    script = AuditScript(2, REGULAR_COUNT + CROWD_SIZE)
    script.apply(ActivateRevision(revision))
    crowd = script.auditors[REGULAR_COUNT:]
    script.disconnect_auditors(crowd)
    run_audited_rounds(script, regular_round_count)
    script.connect_auditors(crowd)
    script.advance_time(ROUND_MS)
    run_audited_rounds(script, crowd_round_count)
    script.disconnect_auditors(crowd)
    script.advance_time(ROUND_MS)
    run_audited_rounds(script, 1)
    return script


def list_latest_auditors(script):
    return script.get_contribution(script.state.head_round, 0).audits.auditor_indexes


@pytest.mark.parametrize("regular_round_count", [0, 20])
def test_regulars_audit_at_once_after_visitors_have_left(regular_round_count):
    script = let_crowd_leave(2, regular_round_count, crowd_round_count=9)
    assert len(list_latest_auditors(script)) == 2, "the short pool repeats every pass"


@pytest.mark.parametrize(("revision", "round_count"), [(2, ESTABLISHED_ROUND_COUNT), (1, 1)])
def test_keys_that_outlast_established_ones_wait_for_the_whole_period(revision, round_count):
    script = let_crowd_leave(revision, 0, round_count)
    script.advance_time((PEAK_ROUND_COUNT - 4) * ROUND_MS)
    script.answer_audits()
    assert not list_latest_auditors(script)
    script.advance_time(4 * ROUND_MS)
    script.answer_audits()
    assert list_latest_auditors(script)
