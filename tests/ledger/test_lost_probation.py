"""A first false header leads to probation also if only an ancestor's report shows it."""

import pytest

from roundledger.protocol import entries, orders
from roundledger.protocol.contributions import Slot
from roundledger.protocol.probation import InheritedProbation, InheritProbation
from tests.audits.test_presumptions import list_violations
from tests.harness.test_checker_rules import list_violations as list_last_violations
from tests.ledger.test_related_runs import AUDITOR, RunScript
from tests.support.related_runs import build_verdict, sign_report

FAULTY = 2


def convict_host(script):
    script.finalize_round()
    script.run_rounds(fakes=[FAULTY])
    script.reexecute_header(header := script.get_header(2, FAULTY))
    return header.body


def await_probation(script):
    script.settle_rounds()
    script.advance_time(script.state.policy.window_ms)
    return script.state.audits.is_on_probation(FAULTY) and not script.state.convictions


def create_reports(host_count):
    """Return a successor, and its parent's reports from before and after the probation's start."""
    parent = RunScript(host_count=3)
    convict_host(parent)
    early_report = parent.build_report(None)
    assert await_probation(parent)
    reports = early_report, parent.build_report(None)
    parent.apply_order(orders.EndRun())
    return parent.hand_over(host_count=host_count), reports


@pytest.mark.parametrize("report_count", [1, 2])
def test_report_from_before_the_probation_does_not_ban_the_key(report_count):
    successor, reports = create_reports(host_count=3)
    for report in reports[:report_count]:
        successor.append(report)
    assert list(successor.state.convictions) == [FAULTY]
    assert await_probation(successor) and not list_violations(successor, None)


def test_that_report_does_not_convict_a_key_that_has_inherited_the_probation():
    successor, (early_report, _) = create_reports(host_count=2)
    inherited = InheritedProbation(is_active=True, participant_index=FAULTY)
    successor.apply_order(InheritProbation(inherited))
    successor.enroll(FAULTY)
    successor.apply(early_report)
    assert not successor.state.convictions and not list_violations(successor, None)


def test_that_report_bans_a_key_with_a_fault_in_this_run_too():
    successor, (early_report, _) = create_reports(host_count=3)
    convict_host(successor)
    assert await_probation(successor)
    successor.apply(early_report)
    assert not await_probation(successor) and FAULTY in successor.state.convictions


@pytest.mark.parametrize("is_pardoned", [False, True])
def test_disproved_pass_excuses_a_key_only_from_a_pardoned_verdict(is_pardoned):
    """The checker reports the opposite decision of a ledger, in either direction."""
    parent = RunScript()
    parent.finalize_round()
    successor = parent.hand_over()
    successor.run_rounds(fakes=[0])
    successor.answer_audits()
    successor.reexecute_header(successor.get_header(1, 0))
    successor.apply_order(orders.Pardon((AUDITOR,)))
    flags = {"is_on_probation": True, "is_pardoned": is_pardoned}
    verdict = build_verdict(parent.keyed_run, Slot(1, bytes(32), AUDITOR), **flags)
    successor.apply(entries.RecordReport(sign_report(parent.keyed_run, verdicts=(verdict,))))
    assert (AUDITOR in successor.state.convictions) != is_pardoned
    assert not list_violations(successor, None)
    [violation] = list_last_violations(successor, offenders=frozenset([AUDITOR] * is_pardoned))
    assert f"participant {AUDITOR}" in violation.message
