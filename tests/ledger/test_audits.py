from collections import Counter

import pytest

from roundledger.ledger.duties import list_referee_audits
from roundledger.protocol import entries, orders
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import MILLION, Coverage
from tests.ledger.script import AUDITORS, ROUND_MS, SAMPLE_ONLY, LedgerScript


def get_offences(script):
    return {index: conviction.offence for index, conviction in script.state.convictions.items()}


def test_wrong_beacon_value_is_rejected():
    script = LedgerScript()
    script.expect_rejection(
        entries.RevealBeacon(script.keyed_run.beacon.compute_value(2)), "beacon position 1"
    )


def test_beacon_spreads_audits_evenly_and_never_to_the_host():
    script = LedgerScript(300, auditors=(0, 1, 2), audit={"sample_ppm": MILLION})
    script.run_rounds(5)
    script.assign_audits()
    audits = script.state.audits.values()
    assert all(audit.signed_header.body.executor_index not in audit.assignees for audit in audits)
    assert all(
        440 < count < 560 for count in Counter(item.assignees[0] for item in audits).values()
    )


def test_unanswered_audit_is_reassigned_and_only_assignees_can_pass():
    script = LedgerScript()
    script.run_rounds()
    [audit] = script.state.audits.values()
    script.assign_audits()
    script.time_ms += 10 * ROUND_MS
    script.assign_audits()
    [outsider] = set(AUDITORS) - set(audit.assignees)
    script.pass_audit(audit, outsider)
    assert script.get_finality_code() == "audits"
    script.pass_audit(audit, audit.assignees[0])
    assert script.get_finality_code() is None


def test_referee_audits_only_what_no_auditor_may():
    script = LedgerScript(2, auditors=(0,), audit={"sample_ppm": MILLION}, window_ms=0)
    script.run_rounds()
    [task] = list_referee_audits(script.state)
    assert task.header == script.get_header(1, 0)
    script.pass_all_audits()
    script.reexecute_header(task.header)
    assert script.get_finality_code() is None


def test_latest_coverage_audits_the_newest_work_once_per_executor():
    script = LedgerScript(20, audit={"coverage": Coverage.LATEST}, window_ms=0)
    script.run_rounds()
    script.pass_all_audits()
    assert script.get_finality_code() == "coverage"
    script.run_rounds(2, hosts=range(1, 20))
    script.assign_audits()
    slots = [
        audit.signed_header.body.slot
        for audit in script.state.audits.values()
        if audit.reason is AuditReason.COVERAGE
    ]
    assert 17 <= len(slots) == len({slot.host_index for slot in slots})
    assert all(slot.round_number == (3 if slot.host_index else 1) for slot in slots)
    script.pass_all_audits()
    assert script.get_finality_code() is None


def test_block_coverage_holds_every_round_of_the_block():
    script = LedgerScript(20, audit={"coverage": Coverage.BLOCK}, window_ms=0)
    script.run_rounds(2)
    script.pass_all_audits()
    assert script.get_finality_code() == "coverage"
    script.run_rounds()
    script.settle_rounds()
    audited = [
        [item.host_index for item in final_round.contributions if item.is_reexecuted]
        for final_round in script.final_rounds
    ]
    assert {host for hosts in audited for host in hosts} == set(range(20))
    assert all(1 < len(hosts) < 15 for hosts in audited)


def test_best_effort_audits_do_not_delay_finality():
    script = LedgerScript(audit={"best_effort": True}, window_ms=0)
    script.run_rounds()
    [sample] = script.state.audits.values()
    script.assign_audits()
    script.pass_audit(sample)
    assert len(script.state.audits) == 3
    script.finalize_ready_rounds()
    assert (script.state.final_round, script.state.audits) == (1, {})


def test_amendment_does_not_change_the_terms_of_a_seal():
    script = LedgerScript(audit={"coverage": Coverage.LATEST}, window_ms=0)
    script.run_rounds()
    script.apply_order(orders.AmendAuditPolicy(SAMPLE_ONLY))
    script.pass_all_audits()
    assert script.get_finality_code() == "coverage"


def test_repeat_convicts_the_host_and_the_auditor_who_passed_it():
    script = LedgerScript(1, audit={"repeat_ppm": MILLION}, window_ms=0)
    script.run_rounds(fakes=[0])
    script.assign_audits()
    [audit] = script.state.audits.values()
    script.pass_audit(audit)
    assert script.get_finality_code() == "repeats"
    script.reveal_beacon()
    script.assign_audits()
    [repeat] = script.state.audits.values()
    assert repeat.assignees != audit.assignees
    script.apply(script.build_challenge(repeat.assignees[0], repeat.signed_header))
    script.reexecute_header(repeat.signed_header)
    assert get_offences(script) == {0: Offence.FALSE_HEADER, audit.assignees[0]: Offence.FALSE_PASS}


def test_convicted_auditor_loses_its_passes_and_their_coverage():
    script = LedgerScript(audit={"coverage": Coverage.LATEST}, window_ms=0)
    script.run_rounds(3)
    script.assign_audits(AUDITORS[:1])
    audits = dict(script.state.audits)
    for audit in audits.values():
        script.pass_audit(audit)
    assert script.get_finality_code() is None
    script.convict_participant(AUDITORS[0])
    assert script.state.audits.keys() == audits.keys()
    assert not any(item.covered_index for item in script.state.participants.values())


def test_challenge_at_the_last_moment_holds_earlier_rounds_across_a_rollback():
    script = LedgerScript()
    script.run_rounds(2)
    header = script.get_header(2, 1)
    script.apply(script.build_challenge(AUDITORS[0], header, "false"))
    script.convict_participant(0)
    script.run_rounds(2)
    script.settle_rounds()
    assert (script.state.final_round, script.get_finality_code()) == (0, "dispute")
    script.reexecute_header(header)
    script.settle_rounds()
    assert script.state.final_round == 2
    assert get_offences(script) == {0: Offence.EQUIVOCATION, AUDITORS[0]: Offence.FALSE_CHALLENGE}


def test_auditor_has_one_challenge_of_its_choice():
    script = LedgerScript()
    script.run_rounds()
    script.apply(script.build_challenge(AUDITORS[0], script.get_header(1, 0), "false"))
    header = script.get_header(1, 1)
    script.expect_rejection(script.build_challenge(AUDITORS[0], header, "false"), "already has")
    script.expect_rejection(script.build_challenge(AUDITORS[1], header), "same result")
    script.expect_rejection(script.build_challenge(2, header, "false"), "not an active auditor")


def test_reexecution_convicts_both_liars_and_not_the_honest_challenger():
    script = LedgerScript()
    script.run_rounds(fakes=[0])
    header = script.get_header(1, 0)
    script.apply(script.build_challenge(AUDITORS[0], header, "false"))
    script.apply(script.build_challenge(AUDITORS[1], header))
    script.reexecute_header(header)
    assert get_offences(script) == {0: Offence.FALSE_HEADER, AUDITORS[0]: Offence.FALSE_CHALLENGE}
    assert script.state.disputes == []


@pytest.mark.parametrize(("fakes", "variant"), [([0], "honest"), ([], "false")])
def test_only_a_proved_fake_in_a_final_round_appends_an_advisory(fakes, variant):
    script = LedgerScript()
    script.run_rounds(fakes=fakes)
    header = script.get_header(1, 0)
    script.settle_rounds()
    final_commit = script.state.final_commit
    script.expect_rejection(script.build_challenge(AUDITORS[0], header, variant), "final_slot")
    script.apply(script.build_challenge(AUDITORS[0], header, variant, entries.FinalSlot((), ())))
    script.reexecute_header(header)
    assert [advisory.executor_index for advisory in script.state.advisories] == fakes
    assert list(script.state.convictions) == (fakes or [AUDITORS[0]])
    assert script.state.final_commit == final_commit
