"""The order of an auditor's first audits and duplicates, and the leader's prediction of it."""

import numpy as np
import pytest

from roundledger.ledger.audits.duties import group_audit_tasks
from roundledger.planning.audits.answer_times import AnswerPredictor
from roundledger.planning.audits.queues import list_queued_audits
from roundledger.planning.audits.weights import Devices
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import DrawKind
from tests.audits.script import AuditScript
from tests.audits.test_guards import accept_round, apply_draw
from tests.ledger.script import ROUND_MS

FIRST, SECOND, THIRD = 1000, 1001, 1002


def assign_audit(script, round_number, host_index, auditor_index, kind=DrawKind.FRESH):
    contribution = script.get_contribution(round_number, host_index)
    assert apply_draw(script, contribution, kind, auditor_index)
    return contribution.contribution_id


def list_task_ids(script, auditor_index):
    return [task.contribution_id for task in group_audit_tasks(script.state)[auditor_index]]


def predict_times_ms(script, rows, time_ms, duty, is_host):
    table = script.state.table
    devices = Devices(*(np.full(len(table.participants), value) for value in (duty, is_host)))
    queued = list_queued_audits(table)
    return AnswerPredictor(script.state).predict_answers(np.array(rows), queued, devices, time_ms)


def predict_answers(script, elapsed_rounds, duty, is_host):
    """Return the answers' times in round lengths from the opening of round 1."""
    opened_ms, ids = script.state.rounds[1].opened_ms, list(script.state.audits.pending)
    time_ms = opened_ms + int(elapsed_rounds * ROUND_MS)
    times = (predict_times_ms(script, ids, time_ms, duty, is_host) - opened_ms) / ROUND_MS
    return {key: time for key, time in zip(ids, times, strict=True) if time < np.inf}


def test_a_later_draw_does_not_displace_a_duplicate():
    script, _ = accept_round(3, 3)
    first_id = assign_audit(script, 1, 0, FIRST)
    assign_audit(script, 1, 0, SECOND, DrawKind.DUPLICATE)
    second_id = assign_audit(script, 1, 1, SECOND)
    assert list_task_ids(script, SECOND) == [first_id, second_id]


def test_a_duplicate_precedes_the_audits_of_a_later_round_until_another_duplicate_passes():
    script, _ = accept_round(1, 3)
    old_id = assign_audit(script, 1, 0, FIRST)
    script.close_round()
    script.open_round()
    script.accept_hosts()
    new_id = assign_audit(script, 2, 0, SECOND)
    for index in (SECOND, THIRD):
        assign_audit(script, 1, 0, index, DrawKind.DUPLICATE)
    assert list_task_ids(script, SECOND) == [old_id, new_id]
    script.pass_audit(script.get_audit(1, 0), THIRD)
    assert list_task_ids(script, SECOND) == [new_id, old_id]
    assert group_audit_tasks(script.state)[SECOND][1].reason is AuditReason.BEST_EFFORT


@pytest.mark.parametrize(
    ("is_host", "elapsed_rounds", "expected"),
    [
        (False, 0, {0: 0.23, 1: 0.43, 2: 0.23}),
        (False, 0.3, {0: 0.23, 1: 0.43, 2: 0.23}),
        (False, 0.35, {}),
        # A host computes its own slot first, and is overdue as long as that is missing.
        (True, 0, {0: 0.4, 1: 0.6, 2: 0.4}),
        (True, 0.3, {}),
    ],
)
def test_an_answer_is_predicted_from_the_shortest_queue(is_host, elapsed_rounds, expected):
    script, _ = accept_round(3, 2)
    for host_index in range(3):
        assign_audit(script, 1, host_index, FIRST)
    assign_audit(script, 1, 2, SECOND, DrawKind.DUPLICATE)
    actual = predict_answers(script, elapsed_rounds, 0.2, is_host)
    assert actual == pytest.approx(expected, abs=0.01)


def test_an_audit_gets_a_duplicate_only_once_its_auditor_is_overdue():
    script = AuditScript(20, 3, best_effort=True)
    script.run_rounds()
    script.answer_audits()
    script.time_ms = script.open_round().opened_ms + ROUND_MS // 2
    script.accept_hosts([0])
    script.run_planner()
    assert not script.list_draws(DrawKind.DUPLICATE)
    script.advance_time(ROUND_MS // 4)
    assert len(script.list_draws(DrawKind.DUPLICATE)) == 1


@pytest.mark.parametrize(
    ("open_round", "audited_round", "is_repeat_first"),
    [(4, 4, False), (5, 4, False), (5, 5, True), (6, 2, True)],
)
def test_a_repeat_yields_to_three_later_rounds_until_finality_waits_for_it(
    open_round, audited_round, is_repeat_first
):
    script, _ = accept_round(1, 3)
    script.reveal_beacon = lambda: None  # It would run the planner.
    old_id = assign_audit(script, 1, 0, FIRST)
    assign_audit(script, 1, 0, SECOND, DrawKind.DUPLICATE)
    script.pass_audit(script.get_audit(1, 0), SECOND)
    script.close_round()
    script.run_rounds(open_round - 1)
    new_id = assign_audit(script, audited_round, 0, FIRST)
    assert (list_task_ids(script, FIRST) == [old_id, new_id]) == is_repeat_first
    [answer_ms] = predict_times_ms(script, [new_id], script.time_ms, 100.0, is_host=False)
    assert round(answer_ms / (100 * ROUND_MS)) == 1 + is_repeat_first
