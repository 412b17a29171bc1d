from collections import Counter

import numpy as np
import pytest

from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.planning.audits.throughput import AuditThroughput
from roundledger.planning.audits.version1 import plan_audits
from roundledger.protocol import entries, orders
from roundledger.protocol.audits import AuditPass, AuditReason
from roundledger.protocol.digests import hash_values
from roundledger.protocol.history import Offence
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.protocol.signatures import Signed
from tests.ledger.script import AUDITORS, ROUND_MS, SAMPLE_ONLY, SIGNATURE, LedgerScript

LATEST_OF_THREE = {"coverage": Coverage.LATEST, "coverage_rounds": 3}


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
    for _ in range(2):  # One entry assigns at most 1,300 of the 1,500.
        script.assign_audits()
    audits = script.state.audits.pending.values()
    assert all(audit.signed_header.body.executor_index not in audit.assignees for audit in audits)
    assert all(
        440 < count < 560 for count in Counter(item.assignees[0] for item in audits).values()
    )


def list_first_assignees(auditors, live_auditors):
    script = LedgerScript(40, auditors=auditors, audit={"sample_ppm": MILLION})
    script.run_rounds(5)
    script.assign_audits(live_auditors)
    return [audit.assignees[0] for audit in script.state.audits.pending.values()]


@pytest.mark.parametrize("auditors", [tuple(range(40)), tuple(range(1000, 1008))])
def test_auditor_that_goes_offline_moves_only_its_own_audits(auditors):
    live_auditors = auditors[::2]
    before, after = (list_first_assignees(auditors, item) for item in (auditors, live_auditors))
    assert set(after) == set(live_auditors)
    assert all(old == new for old, new in zip(before, after, strict=True) if old in live_auditors)


def test_free_capacity_attracts_coverage_audits_but_no_sample():
    audit_policy = {"coverage": Coverage.LATEST, "coverage_rounds": 1, "sample_ppm": 200_000}
    script = LedgerScript(300, audit=audit_policy)
    script.run_rounds()
    capacities = dict(zip(AUDITORS, (1, 1, 200), strict=True))
    script.apply(plan_audits(script.state, script.time_ms, capacities))
    counts = Counter(
        (item.reason, item.assignees[0]) for item in script.state.audits.pending.values()
    )
    assert all(10 < counts[AuditReason.SAMPLE, index] < 30 for index in AUDITORS)
    assert [counts[AuditReason.COVERAGE, index] for index in AUDITORS] == [0, 0, 142]


def test_declared_capacity_counts_only_as_far_as_recent_passes_support_it():
    throughput, declared = AuditThroughput(ROUND_MS), np.array([64, 64])
    signed_pass = Signed(AuditPass(1, 0, bytes(32), bytes(32)), SIGNATURE)
    throughput.record_passes(entries.RecordPasses((signed_pass,) * 20), time_ms=0)
    assert throughput.limit_capacities([0, 1], declared, ROUND_MS - 1).tolist() == [1, 6]
    assert throughput.limit_capacities([0, 1], declared, ROUND_MS).tolist() == [1, 1]


def test_public_beacon_values_predict_the_next_sample_no_better_than_chance():
    script, hit_count = LedgerScript(100, audit={"sample_ppm": 100_000}), 0
    for round_number in range(1, 31):
        values = ("sample", script.state.run_id, script.state.audits.beacon_value, round_number)
        predicted_hosts = sorted(range(100), key=lambda host: hash_values(*values, host))[:10]
        script.run_rounds()
        audits = script.state.audits.pending.values()
        hit_count += sum(
            item.signed_header.body.executor_index in predicted_hosts for item in audits
        )
        script.settle_rounds()
    assert 15 < hit_count < 45


def test_unanswered_audit_is_reassigned_and_only_assignees_can_pass():
    script = LedgerScript()
    script.run_rounds()
    [audit] = script.state.audits.pending.values()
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


@pytest.mark.parametrize("was_assigned", [False, True])
def test_referee_audits_the_only_live_auditor(was_assigned):
    script = LedgerScript(1, auditors=(0, 1000), window_ms=0)
    script.run_rounds()
    script.assign_audits((0, 1000) if was_assigned else ())
    assert not list_referee_audits(script.state)
    script.assign_audits((0,))
    [task] = list_referee_audits(script.state)
    log_index = script.state.log_index
    script.assign_audits((0,))
    assert script.state.log_index == log_index
    script.reexecute_header(task.header)
    assert script.get_finality_code() is None


def test_referee_repeats_the_pass_of_the_only_live_auditor():
    script = LedgerScript(audit={"repeat_ppm": MILLION}, window_ms=0)
    script.run_rounds()
    script.assign_audits(AUDITORS[:1])
    script.pass_audit(*script.state.audits.pending.values())
    script.reveal_beacon()
    assert script.get_finality_code() == "audits"
    [task] = list_referee_audits(script.state)
    script.reexecute_header(task.header)
    assert script.get_finality_code() is None


@pytest.mark.parametrize("silent_count", [1, 2])
def test_referee_repeats_a_pass_once_every_other_auditor_has_timed_out(silent_count):
    script = LedgerScript(audit={"repeat_ppm": MILLION}, window_ms=0)
    script.run_rounds()
    script.assign_audits(AUDITORS[:1])
    script.pass_audit(*script.state.audits.pending.values())
    script.reveal_beacon()
    for _ in range(silent_count):
        script.assign_audits(AUDITORS[: 1 + silent_count])
        assert not list_referee_audits(script.state)
        script.time_ms += script.state.policy.audit_timeout_ms
    script.assign_audits(AUDITORS[: 1 + silent_count])
    script.apply(entries.Tick())
    [task] = list_referee_audits(script.state)
    script.reexecute_header(task.header)
    assert script.get_finality_code() is None


def test_referee_takes_no_audit_that_every_auditor_may_run_and_is_late_with():
    script = LedgerScript()
    script.run_rounds()
    for _ in range(2 * len(AUDITORS)):
        script.assign_audits()
        script.time_ms += script.state.policy.audit_timeout_ms
        script.apply(entries.Tick())
        assert not list_referee_audits(script.state)


def test_latest_coverage_audits_the_newest_work_once_per_executor():
    script = LedgerScript(20, audit=LATEST_OF_THREE, window_ms=0)
    script.run_rounds()
    script.pass_all_audits()
    assert script.get_finality_code() == "coverage"
    script.run_rounds(2, hosts=range(1, 20))
    script.assign_audits()
    slots = [
        audit.signed_header.body.slot
        for audit in script.state.audits.pending.values()
        if audit.reason is AuditReason.COVERAGE
    ]
    assert 17 <= len(slots) == len({slot.host_index for slot in slots})
    assert all(slot.round_number == (3 if slot.host_index else 1) for slot in slots)
    script.pass_all_audits()
    assert script.get_finality_code() is None


def test_block_coverage_draws_once_per_block_and_spreads_the_draws_over_the_rounds():
    script = LedgerScript(60, audit={"coverage": Coverage.BLOCK, "coverage_rounds": 3}, window_ms=0)
    script.run_rounds(2)
    script.pass_all_audits()
    assert script.get_finality_code() == "coverage"
    drawn_executors = []
    for _ in range(3):
        script.run_rounds()
        contributions = script.state.rounds[script.state.head_round].contributions
        executors = [
            key for key, item in contributions.items() if item.audits.block_audit_id is not None
        ]
        assert 10 < len(executors) < 30
        drawn_executors += executors
    assert sorted(drawn_executors) == list(range(60))
    script.assign_audits()
    for audit in [
        audit for audit in script.state.audits.pending.values() if audit.round_number == 1
    ]:
        script.pass_audit(audit)
    assert script.get_finality_code() == "coverage"
    script.settle_rounds()
    assert script.state.final_round == 3


def test_best_effort_audits_do_not_delay_finality():
    script = LedgerScript(audit={"best_effort": True}, window_ms=0)
    script.run_rounds()
    [sample] = script.state.audits.pending.values()
    script.assign_audits()
    script.pass_audit(sample)
    assert len(script.state.audits.pending) == 3
    script.finalize_ready_rounds()
    assert (script.state.final_round, script.state.audits.pending) == (1, {})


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
    [audit] = script.state.audits.pending.values()
    [passer] = audit.assignees
    script.pass_audit(audit)
    assert script.get_finality_code() == "repeats"
    script.reveal_beacon()
    script.assign_audits()
    [repeat] = script.state.audits.pending.values()
    assert repeat.assignees != [passer]
    script.apply(script.build_challenge(repeat.assignees[0], repeat.signed_header))
    script.reexecute_header(repeat.signed_header)
    assert get_offences(script) == {0: Offence.FALSE_HEADER, passer: Offence.FALSE_PASS}


def test_convicted_auditor_loses_its_passes_and_their_coverage():
    script = LedgerScript(audit=LATEST_OF_THREE, window_ms=0)
    script.run_rounds(3)
    script.assign_audits(AUDITORS[:1])
    audits = dict(script.state.audits.pending)
    for audit in audits.values():
        script.pass_audit(audit)
    assert script.get_finality_code() is None
    script.convict_participant(AUDITORS[0])
    assert script.state.audits.pending.keys() == audits.keys()
    assert not any(any(item.audits.covered_indexes) for item in script.state.participants.values())


def test_pass_that_replaces_a_void_one_gets_its_own_repeat_draw():
    script = LedgerScript(1, audit={"repeat_ppm": 1}, window_ms=0)
    script.run_rounds()
    script.assign_audits(AUDITORS[:1])
    script.pass_all_audits()
    assert script.get_finality_code() is None
    script.convict_participant(AUDITORS[0])
    script.assign_audits()
    script.pass_audit(*script.state.audits.pending.values())
    assert script.get_finality_code() == "repeats"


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
