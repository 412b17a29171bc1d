"""Preconditions that a correct leader rarely breaks, in a version 2 ledger."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.admission import Admission, is_eligible, judge_header
from roundledger.ledger.audits.hooks import count_backlog_rounds
from roundledger.ledger.authentication import verify_command_signatures
from roundledger.ledger.bases import (
    find_abandoned_base,
    find_first_influenced_round,
    list_retained_commits,
)
from roundledger.ledger.conditions import find_open_blocker
from roundledger.ledger.duties import (
    build_assignment,
    find_open_slots,
    list_dispute_tasks,
    list_struck_checks,
)
from roundledger.protocol import entries, orders
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import EquivocationProof, Verdict
from roundledger.protocol.history import Finding, Offence
from roundledger.protocol.losses import NON_FINITE_MICRONATS, RoundLoss
from roundledger.protocol.signatures import Signed
from tests.audits.script import AuditScript
from tests.ledger.script import SIGNATURE, LedgerScript, build_header, compute_result


@pytest.fixture
def script():
    """Round 1 is committed, with a fake of host 0 and an assigned audit of each slot."""
    script = AuditScript(3, 3)
    script.run_rounds(fakes=[0])
    return script


def build_verdict(header, final_slot=None):
    return entries.RecordVerdict(Verdict(header, (), compute_result(header.body.slot)), final_slot)


def reopen_second_round(script):
    """Return the header of host 1 on the base that round 2 has abandoned."""
    script.run_rounds(hosts=[1, 2])
    header = script.get_header(2, 1)
    script.reexecute_header(script.get_header(1, 0))
    script.close_round()
    script.open_round()
    return header


def test_each_header_for_a_filled_slot_has_its_own_admission(script):
    slot = script.get_header(1, 1).body.slot

    def judge_executor(executor_index, variant="honest"):
        return judge_header(script.state, build_header(slot, executor_index, variant).body)

    assert judge_executor(1) is Admission.ACCEPTED
    assert judge_executor(1, "fake") is Admission.EQUIVOCATION
    assert judge_executor(2) is Admission.SLOT_FILLED
    script.convict_participant(1000)
    assert judge_executor(1000) is Admission.CONVICTED
    script.settle_rounds()
    assert judge_executor(1) is Admission.ROUND_FINAL


def test_newcomers_convicted_hosts_and_removed_hosts_get_no_slot(script):
    script.enroll(3)
    assert not is_eligible(script.state, script.state.rounds[1], 3, 3)
    round_ = script.open_round()
    script.convict_participant(3)
    script.accept_hosts([1])
    script.apply(entries.RecordVariation(header := script.get_header(2, 1)))
    assert [i for i in range(4) if is_eligible(script.state, round_, i, i)] == [0, 2]
    assert judge_header(script.state, header.body) is Admission.ROUND_CLOSED


def test_malformed_or_early_entries_about_a_seal_are_rejected():
    script = AuditScript(3, 1, sample_ppm=0, screen_count=1)
    round_ = script.open_round()
    script.accept_hosts()
    assert count_backlog_rounds(script.state) == 0
    script.seal_round()
    commit = script.build_commit()
    script.expect_rejection(entries.Finalize(round_.seal_index), "round 1 is not committed")
    script.expect_rejection(replace(commit, results=commit.results * 2), "2 results")
    script.expect_rejection(entries.RecordScreens(round_.seal_index, (7,)), "has no hosts")
    script.apply(commit)
    script.settle_rounds()
    assert (script.get_finality_code(), count_backlog_rounds(script.state)) == ("screens", 1)


def test_round_without_its_sample_is_backlog():
    script = LedgerScript()
    script.open_round()
    script.accept_hosts()
    script.seal_round()
    assert count_backlog_rounds(script.state) == 1


def test_only_the_first_round_waits_for_enrollment_and_time_never_decreases():
    script = LedgerScript(1, start_host_count=2)
    script.expect_rejection(entries.OpenRound(1), "1 of 2 hosts")
    enrollment = script.keyed_run.build_enrollment(1)
    reused = replace(enrollment, public_key=script.state.participants[0].public_key)
    script.expect_rejection(entries.Enroll(reused), "already enrolled")
    script.enroll(1)
    script.run_rounds()
    script.time_ms = 0
    script.apply_order(orders.Revoke((1,)))
    assert (script.state.active_hosts, script.open_round().opened_ms) == ({0}, 1000)


def test_every_kind_of_signature_is_verified(script):
    enrollment, header = script.keyed_run.build_enrollment(5), script.get_header(1, 1)
    for command in (
        entries.Enroll(replace(enrollment, invite_key_signature=SIGNATURE)),
        entries.ApplyOrder(Signed(orders.Order(1, orders.Pause()), SIGNATURE)),
        entries.Accept((header,)),
        entries.Accept((build_header(header.body.slot, 99),)),
    ):
        with pytest.raises(VerificationError):
            verify_command_signatures(script.keyed_run.run, script.state, command)


def test_auditor_has_one_assigned_challenge_and_one_of_its_choice():
    script = AuditScript(12, 2)
    script.run_rounds()
    own, other = (
        [
            script.state.audits.pending[key].signed_header
            for key in script.state.audits.queues[index]
        ]
        for index in script.auditors
    )
    script.apply(script.build_challenge(1001, other[0], "false"))
    script.apply(script.build_challenge(1001, own[2], "false"))
    script.apply(script.build_challenge(1000, other[1], "false"))
    script.apply(script.build_challenge(1000, own[0], "false"))
    script.expect_rejection(script.build_challenge(1000, own[1], "false"), "an assigned")
    script.expect_rejection(script.build_challenge(1000, other[2], "false"), "an unassigned")
    assert [task.header for task in list_dispute_tasks(script.state, 1000)] == [other[1], own[0]]


def test_challenge_needs_the_accepted_header_and_holds_no_later_round(script):
    header = script.get_header(1, 1)
    unaccepted = build_header(header.body.slot, 1, "fake")
    script.expect_rejection(script.build_challenge(1000, unaccepted), "does not hold")
    script.apply(script.build_challenge(1000, header, "false"))
    script.run_rounds()
    [dispute] = script.state.disputes
    assert list(map(dispute.holds_round, script.state.rounds.values())) == [True, False]
    assert script.get_audit(2, 1).is_required


def test_only_valid_appointments_count_and_a_challenge_holds_the_substitutes_round(script):
    reopen_second_round(script)
    round_, appointed_ms = script.state.open_round, script.time_ms
    script.accept_hosts([2])
    pairs = [(1, 1), (1, 0), (2, 1000), (1, 1000)]
    for _ in range(2):
        appointments = tuple(entries.Appointment(*pair) for pair in pairs)
        script.apply(entries.AppointSubstitutes(round_.open_index, appointments))
        script.time_ms += 1
    assert round_.substitutions == {1: {1000: appointed_ms}}
    script.apply(entries.Accept((script.build_header(1, executor_index=1000),)))
    script.apply(script.build_challenge(1001, script.get_header(2, 1), "false"))
    assert script.state.disputes[0].holds_round(round_)


@pytest.mark.parametrize("question", ["no proof", "second result", "pass"])
def test_fraud_proof_that_leaves_a_question_needs_a_reexecution(script, question):
    command = script.build_proved_verdict(fake := script.get_header(1, 0))
    if question == "no proof":
        command = entries.RecordVerdict(Verdict(fake, (), None))
    elif question == "second result":
        script.apply(script.build_challenge(1001, fake, "false"))
    else:
        script.answer_audits()
    script.apply(script.build_challenge(1000, fake))
    script.expect_rejection(command, "without a re-execution")


def test_conviction_is_recorded_once_and_only_a_reexecution_checks_the_struck_slot(script):
    fake = script.get_header(1, 0)
    script.apply(script.build_proved_verdict(fake))
    conviction = script.state.convictions[0]
    script.expect_rejection(script.build_proved_verdict(fake), "already settled")
    for index in (0, 99):
        headers = (build_header(fake.body.slot, index, variant) for variant in "ab")
        command = entries.RecordEquivocation(EquivocationProof(*headers))
        script.expect_rejection(command, "convicted or not enrolled")
    script.expect_rejection(build_verdict(build_header(fake.body.slot, 99, "a")), "not enrolled")
    script.reexecute_header(fake)
    [struck] = script.state.rounds[1].struck.values()
    assert (struck.finding, struck.is_reexecuted) == (Finding.FALSE, False)
    assert script.state.convictions == {0: conviction}


def test_verdict_with_a_proof_and_a_reexecution_names_the_operation(script):
    verdict = script.build_proved_verdict(fake := script.get_header(1, 0)).verdict
    result = compute_result(fake.body.slot)
    script.apply(entries.RecordVerdict(replace(verdict, reexecution=result)))
    assert script.state.convictions[0].offence is Offence.FALSE_OPERATION


def test_final_fake_of_a_convicted_key_gets_exactly_one_advisory(script):
    fake, final_slot = script.get_header(1, 0), entries.FinalSlot((), ())
    script.settle_rounds()
    script.expect_rejection(build_verdict(fake), "needs a dispute or a final_slot")
    script.convict_participant(0)
    script.apply(build_verdict(fake, final_slot))
    script.expect_rejection(build_verdict(fake, final_slot), "already settled")
    script.expect_rejection(script.build_challenge(1000, fake, final_slot=final_slot), "advisory")


def test_variation_settles_only_its_own_slot_and_only_once(script):
    abandoned = reopen_second_round(script)
    script.accept_hosts()
    script.close_round()
    script.open_round()
    script.apply(script.build_challenge(1000, script.get_header(2, 2), "false"))
    script.apply(entries.RecordVariation(abandoned))
    script.expect_rejection(entries.RecordVariation(abandoned), "already settled")
    state, finding = script.state, script.get_contribution(2, 1).finding
    assert (state.epoch, len(state.disputes), finding) == (1, 1, None)


def test_variation_closes_a_dispute_about_a_final_round(script):
    header = script.get_header(1, 0)
    script.settle_rounds()
    script.apply(script.build_challenge(1000, header, final_slot=entries.FinalSlot((), ())))
    script.apply(entries.RecordVariation(header))
    assert (script.state.disputes, script.state.convictions) == ([], {})


@pytest.mark.parametrize(("offender", "is_base_kept"), [(1, True), (0, False)])
def test_abandoned_commit_is_retained_only_under_an_untainted_base(script, offender, is_base_kept):
    script.run_rounds(hosts=[2])
    commit = script.state.rounds[1].commit
    script.convict_participant(offender)
    script.reexecute_header(list_struck_checks(script.state)[0].header)
    assert list_retained_commits(script.state, 1) == [commit] * is_base_kept


def test_second_fake_under_a_tainted_base_starts_no_epoch(script):
    script.run_rounds(2, fakes=[1])
    first, second = script.get_header(1, 0), script.get_header(2, 1)
    script.convict_participant(1)
    script.reexecute_header(first)
    script.reexecute_header(second)
    assert script.state.epoch == 2


def test_run_pauses_at_the_configured_number_of_diverged_losses(script):
    state = script.state
    state.amended_policy = replace(state.policy, divergence_loss_count=2)
    script.run_rounds()
    first, second = (
        entries.RecordLateLoss(
            round_number=number, seal_index=round_.seal_index, loss_micronats=NON_FINITE_MICRONATS
        )
        for number, round_ in state.rounds.items()
    )
    script.apply(first)
    assert state.losses.latest is None
    script.settle_rounds()
    assert state.losses.latest == RoundLoss(1, NON_FINITE_MICRONATS)
    script.apply(first)
    assert find_open_blocker(state) is None
    script.apply(second)
    assert find_open_blocker(state).code == "diverged"
    script.apply_order(orders.Resume())
    state.amended_policy = replace(state.policy, divergence_loss_count=0)
    state.add_final_loss(RoundLoss(3, NON_FINITE_MICRONATS))
    assert find_open_blocker(state) is None


def test_final_round_names_its_abandoned_base_and_that_base_its_updates(script):
    script.run_rounds(2, hosts=[2])
    state, old_commit = script.state, script.state.rounds[1].commit
    script.convict_participant(1)
    for round_ in state.open_rounds:
        script.apply(entries.Seal(round_.open_index))
    script.apply(script.build_commit())
    assert [item.round_number for item in state.sealed_rounds] == [2, 3]
    first, second, _ = state.rounds.values()
    assert [find_abandoned_base(state, item) for item in (first, second)] == [None, old_commit]
    records = [*first.contributions.values(), *first.struck.values()]
    seal_indexes = (old_commit.seal_index, first.commit.seal_index)
    assert [sum(item.fills_slot_at(index) for item in records) for index in seal_indexes] == [3, 2]


@pytest.mark.parametrize(
    ("version", "history", "expected"),
    [(2, "unanswered", 1), (2, "passed", 0), (2, "voided", 0), (1, "voided", 1)],
)
def test_disputed_audit_is_backlog_only_if_it_was_before(version, history, expected):
    script = AuditScript(1, 1, version)
    script.enroll(1001, is_host=False, is_auditor=True)
    script.run_rounds()
    if history != "unanswered":
        script.answer_audits()
    if history == "voided":
        script.convict_participant(1000)
    assert count_backlog_rounds(script.state) == expected
    script.apply(script.build_challenge(1001, script.get_header(1, 0), "false"))
    assert count_backlog_rounds(script.state) == expected


def test_strike_in_an_abandoned_round_starts_no_epoch_and_ends_the_audit(script):
    script.enroll(3)
    script.run_rounds(hosts=[3])
    script.reexecute_header(script.get_header(1, 0))
    script.convict_participant(3)
    assert (script.state.epoch, script.state.rounds[2].abandoned) == (1, {})


@pytest.mark.parametrize("version", [1, 2])
def test_only_version_1_keeps_appointments_on_a_new_base(version):
    script = AuditScript(4, 1, version)
    script.run_rounds(fakes=[0, 1])
    script.run_rounds(hosts=[2])
    for host_index in (0, 1):
        script.reexecute_header(script.get_header(1, host_index))
        script.run_rounds() if version == 1 else script.close_round()
        round_ = script.open_round()
        assert bool(round_.substitutions) == (host_index == version == 1)
        appointment = entries.Appointment(2, 1000)
        script.apply(entries.AppointSubstitutes(round_.open_index, (appointment,)))


def test_reexecution_leaves_no_challenge_to_confirm(script):
    script.apply(script.build_challenge(1000, header := script.get_header(1, 1), "false"))
    script.reexecute_header(header)
    assert script.get_contribution(1, 1).unconfirmed_challenges == ()


def test_assignment_describes_the_requested_round_and_its_remaining_time(script):
    deadline_ms = script.open_round().deadline_ms
    script.convict_participant(1)
    state = script.state
    assert build_assignment(state, 0, state.rounds[1]).round_number == 1
    assert [build_assignment(state, deadline_ms + i).remaining_ms for i in (-5, 5)] == [5, 0]


def test_header_that_an_equal_base_keeps_does_not_influence_its_own_round(script):
    script.run_rounds(hosts=[1, 2])
    state, results = script.state, script.state.rounds[1].commit.results
    assert find_abandoned_base(state, state.rounds[2]) is None
    script.reexecute_header(script.get_header(1, 0))
    script.seal_round()
    script.apply(replace(script.build_commit(), results=results))
    script.open_round()
    assert find_first_influenced_round(state, script.get_contribution(2, 1)) is None


def test_host_refills_an_older_slot_once_it_has_filled_the_current_one(script):
    reopen_second_round(script)
    older = script.state.open_round
    script.apply(entries.AppointSubstitutes(older.open_index, (entries.Appointment(1, 1000),)))
    script.apply(entries.Accept((script.build_header(1, executor_index=1000),)))
    script.accept_hosts([2])
    script.close_round()
    current = script.open_round()
    script.convict_participant(1000)
    assert find_open_slots(script.state, 1) == (current, (1,))
    script.apply(entries.Accept((build_header(Slot(3, current.base_digest, 1), 1),)))
    assert find_open_slots(script.state, 1) == (older, (1,))


def test_verdicts_without_a_conviction_or_a_recheck_change_no_certificate(script):
    fake, honest = script.get_header(1, 0), script.get_header(1, 1)
    script.convict_participant(0)
    link = script.state.certificate_link
    for header in (fake, honest):
        script.reexecute_header(header)
    assert (script.state.certificate_link, script.state.audits.rechecked_hosts) == (link, {})


def test_verdict_on_a_passed_and_undisputed_header_is_rejected(script):
    script.answer_audits()
    script.expect_rejection(build_verdict(script.get_header(1, 1)), "already settled")


def test_round_without_active_hosts_is_not_complete():
    script = LedgerScript(1, seal_when_complete=True)
    round_ = script.open_round()
    script.apply_order(orders.Revoke((0,)))
    script.expect_rejection(entries.Seal(round_.open_index), "takes updates")


def test_struck_slot_of_a_convicted_host_does_not_count_toward_min_contributions(script):
    script.enroll(3)
    script.time_ms = script.open_round().deadline_ms
    script.accept_hosts([3])
    script.convict_participant(3)
    seal = entries.Seal(script.state.open_round.open_index)
    script.expect_rejection(seal, "0 of min_contributions=1")


def test_unchecked_struck_slot_holds_finality_and_stale_round_entries_are_rejected(script):
    round_ = script.state.rounds[1]
    script.convict_participant(1)
    script.expect_rejection(entries.Seal(round_.open_index - 1), "open")
    script.close_round()
    script.expect_rejection(entries.Finalize(round_.seal_index), "struck updates")
    script.expect_rejection(entries.OpenRound(3), "round")
