"""A key's first false header costs its work, and the key returns on probation."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.conditions import find_seal_blocker
from roundledger.ledger.duties import list_struck_checks
from roundledger.protocol import entries
from roundledger.protocol.orders import Pardon
from roundledger.protocol.probation import (
    InheritedProbation,
    InheritProbation,
    ProbationStatus,
    ProbationTarget,
    StartProbation,
)
from roundledger.protocol.rules import LATEST_REVISION
from tests.audits.script import FIRST_AUDITOR, AuditScript
from tests.ledger.script import build_cached_run

FAULTY = 0


def create_script(revision=LATEST_REVISION, **audit_fields):
    """`FAULTY` and three other keys host and audit."""
    script = AuditScript(0, 0, **audit_fields)
    script.apply(entries.ActivateRevision(revision))
    for index in range(4):
        script.enroll(index, is_host=True, is_auditor=True)
    script.connect_auditors(range(4))
    return script


def get_status(script, index=FAULTY):
    return script.state.audits.get_probation_status(index)


def check_struck_work(script):
    for check in list_struck_checks(script.state):
        script.reexecute_header(check.header)


def disprove_header(script, index=FAULTY):
    """Run a round in which the header of `index` is proved false before the seal."""
    round_ = script.open_round()
    script.accept_hosts(fakes=[index])
    script.reexecute_header(script.get_header(round_.round_number, index))
    script.close_round()


def start_probation(script):
    disprove_header(script)
    script.advance_time(script.state.policy.window_ms)
    assert get_status(script) is ProbationStatus.ACTIVE
    script.settle_rounds()


def run_audited_round(script):
    """Return the auditors of each host's contribution."""
    script.run_rounds()
    script.answer_audits()
    contributions = script.state.rounds[script.state.head_round].contributions
    auditors = {index: item.audits.auditor_indexes for index, item in contributions.items()}
    script.settle_rounds()
    return auditors


def test_key_returns_after_the_window_and_its_work_stays_struck():
    script = create_script()
    disprove_header(script)
    script.run_planner()
    assert (list(script.state.convictions), get_status(script)) == ([0], ProbationStatus.PENDING)
    script.expect_rejection(StartProbation(ProbationTarget(participant_index=FAULTY)), "is due")
    script.advance_time(script.state.policy.window_ms)
    script.settle_rounds()
    assert not script.state.convictions
    assert [item.host_index for item in script.final_rounds[0].contributions] == [1, 2, 3]
    assert FAULTY in run_audited_round(script)


@pytest.mark.parametrize("sample_ppm", [1_000_000, 1])
def test_work_needs_two_passes_and_the_key_audits_nothing_until_the_owner_lifts_it(sample_ppm):
    script = create_script(sample_ppm=sample_ppm)
    start_probation(script)
    for _ in range(40):
        auditors = run_audited_round(script)
        assert len(auditors[FAULTY]) == 2
        assert not any(FAULTY in indexes for indexes in auditors.values())
    script.apply_order(Pardon((FAULTY,)))
    script.run_planner()
    assert len(run_audited_round(script)[FAULTY]) < 2
    assert FAULTY in script.state.audits.pool.ready


@pytest.mark.parametrize("is_lifted", [False, True])
def test_second_false_header_bans_the_key(is_lifted):
    script = create_script()
    start_probation(script)
    if is_lifted:
        script.apply_order(Pardon((FAULTY,)))
    disprove_header(script)
    script.advance_time(3 * script.state.policy.window_ms)
    assert (list(script.state.convictions), get_status(script)) == ([0], ProbationStatus.EXHAUSTED)


def test_probation_waits_for_the_referees_check_of_struck_work():
    script = create_script()
    script.run_rounds()
    script.open_round()
    script.accept_hosts(fakes=[FAULTY])
    script.reexecute_header(script.get_header(2, FAULTY))
    script.advance_time(2 * script.state.policy.window_ms)
    assert get_status(script) is ProbationStatus.PENDING
    check_struck_work(script)
    script.run_planner()
    assert get_status(script) is ProbationStatus.ACTIVE


@pytest.mark.parametrize("order", ["pass_first", "header_first", "pardoned_between"])
def test_false_pass_excludes_probation(order):
    script = AuditScript(1, 0)
    script.apply(entries.ActivateRevision(LATEST_REVISION))
    script.enroll(FIRST_AUDITOR, is_host=True, is_auditor=True)
    script.connect_auditors([FIRST_AUDITOR])
    script.run_rounds(hosts=[0], fakes=[0])
    script.answer_audits()
    passed_fake = script.get_header(1, 0)
    if order == "header_first":
        script.open_round()
        script.accept_hosts([FIRST_AUDITOR], fakes=[FIRST_AUDITOR])
        script.reexecute_header(script.get_header(2, FIRST_AUDITOR))
        assert get_status(script, FIRST_AUDITOR) is ProbationStatus.PENDING
    script.reexecute_header(passed_fake)
    if order == "pardoned_between":
        script.apply_order(Pardon((FIRST_AUDITOR,)))
        script.close_round()
        script.open_round()
        script.accept_hosts([FIRST_AUDITOR], fakes=[FIRST_AUDITOR])
        script.reexecute_header(script.get_header(2, FIRST_AUDITOR))
    script.advance_time(3 * script.state.policy.window_ms)
    assert list(script.state.convictions) == [FIRST_AUDITOR]


def test_other_offences_and_earlier_revisions_have_no_probation():
    script, earlier = create_script(), create_script(revision=1)
    script.run_rounds()
    script.apply(script.build_challenge(1, script.get_header(1, 2), "false"))
    script.reexecute_header(script.get_header(1, 2))
    script.convict_participant(3)
    check_struck_work(script)
    disprove_header(earlier)
    earlier.apply(entries.ActivateRevision(LATEST_REVISION))
    for item in (script, earlier):
        item.advance_time(3 * item.state.policy.window_ms)
    assert (list(script.state.convictions), list(earlier.state.convictions)) == ([1, 3], [FAULTY])


@pytest.mark.parametrize("is_active", [False, True])
def test_successor_inherits_the_status(is_active):
    script = AuditScript(0, 0)
    inherited = InheritedProbation(contribution_count=3, is_active=is_active, participant_index=0)
    script.apply(entries.ActivateRevision(LATEST_REVISION))
    script.apply_order(InheritProbation(inherited))
    for index in range(4):
        script.enroll(index, is_host=True, is_auditor=True)
    assert script.state.participants[FAULTY].audits.probation_count == 3
    assert (FAULTY in script.state.active_auditors) != is_active
    disprove_header(script)
    assert get_status(script) is ProbationStatus.EXHAUSTED


def test_complete_round_does_not_wait_for_a_returned_key_whose_slot_it_has_struck():
    policy = replace(create_script().state.policy, seal_when_complete=True, round_ms=10**6)
    script = create_script(keyed_run=build_cached_run(policy))
    round_ = script.open_round()
    script.accept_hosts(fakes=[FAULTY])
    script.reexecute_header(script.get_header(1, FAULTY))
    script.advance_time(policy.window_ms)
    assert get_status(script) is ProbationStatus.ACTIVE
    assert find_seal_blocker(script.state, round_, script.time_ms) is None
