"""The owner's pardon."""

import pytest

from roundledger.ledger.admission import Admission, judge_header
from roundledger.ledger.audits.pardons import find_conviction
from roundledger.ledger.audits.standing import is_still_verified
from roundledger.protocol import entries
from roundledger.protocol.contributions import Slot
from roundledger.protocol.evidence import EquivocationProof, Verdict
from roundledger.protocol.history import Offence
from roundledger.protocol.orders import Order, Pardon
from roundledger.protocol.signatures import Signed
from tests.audits.script import AuditScript
from tests.ledger.script import SIGNATURE, build_header, compute_result

PARDON = entries.ApplyOrder(Signed(Order(1, Pardon((0,))), SIGNATURE))


@pytest.fixture
def script():
    """Host 0 is convicted of a fake in the open round 1, and pardoned."""
    script = AuditScript(3, 3)
    script.open_round()
    script.accept_hosts(fakes=[0])
    script.reexecute_header(script.get_header(1, 0))
    script.apply(PARDON)
    return script


def test_removed_work_stays_removed_and_later_work_is_audited_twice(script):
    assert judge_header(script.state, script.build_header(0).body) is not Admission.ADMISSIBLE
    script.close_round()
    script.run_rounds()
    script.answer_audits()
    script.settle_rounds()
    pass_counts = [
        {item.host_index: len(item.auditor_indexes) for item in final_round.contributions}
        for final_round in script.final_rounds
    ]
    assert pass_counts == [{1: 1, 2: 1}, {0: 2, 1: 1, 2: 1}]


def test_old_evidence_does_not_convict_again_but_a_new_fake_does(script):
    fake = script.build_header(0, "fake")
    proof = EquivocationProof(fake, build_header(fake.body.slot, 0))
    script.expect_rejection(entries.RecordEquivocation(proof), "pardoned")
    verdict = Verdict(fake, (), compute_result(fake.body.slot))
    script.expect_rejection(entries.RecordVerdict(verdict), "already settled")
    script.close_round()
    script.run_rounds(fakes=[0])
    script.reexecute_header(script.get_header(2, 0))
    assert list(script.state.convictions) == [0]


def test_a_pardon_needs_a_settled_conviction_in_a_version_2_run():
    script = AuditScript(3, 3)
    script.run_rounds()
    script.expect_rejection(PARDON, "not convicted")
    script.convict_participant(0)
    script.expect_rejection(PARDON, "still checking")
    script = AuditScript(3, 3, version=1)
    script.convict_participant(0)
    script.expect_rejection(PARDON, "version 1")


@pytest.mark.parametrize("variants", [("honest", "fake"), ("fake", "honest")])
def test_old_equivocation_does_not_convict_again_once_one_of_its_headers_is_accepted(variants):
    script = AuditScript(3, 3)
    script.open_round()
    proof = EquivocationProof(*(script.build_header(0, variant) for variant in variants))
    script.apply(entries.RecordEquivocation(proof))
    script.apply(PARDON)
    script.accept_hosts()
    script.expect_rejection(entries.RecordEquivocation(proof), "pardoned")
    script.close_round()
    script.open_round()
    proof = EquivocationProof(*(script.build_header(0, variant) for variant in variants))
    script.apply(entries.RecordEquivocation(proof))


def test_no_round_becomes_final_on_a_pass_that_certificates_would_not_count():
    script = AuditScript(2, 1)
    script.run_rounds(fakes=[1])
    script.answer_audits()
    script.reexecute_header(script.get_header(1, 1))
    script.apply_order(Pardon((1000,)))
    script.close_round()
    script.run_rounds()
    script.settle_rounds()
    [first], [second] = (final_round.contributions for final_round in script.final_rounds)
    assert is_still_verified(script.state, 1, first) and is_still_verified(script.state, 2, second)
    assert (first.auditor_indexes, second.auditor_indexes) == ((), (1000,))


def test_pardoned_offence_does_not_hide_a_later_false_pass():
    script = AuditScript(2, 1)
    script.run_rounds()
    script.settle_rounds()
    script.convict_participant(1000)
    script.apply_order(Pardon((1000,)))
    script.run_rounds(fakes=[1])
    script.answer_audits()
    contribution = script.final_rounds[0].contributions[0]
    assert is_still_verified(script.state, 1, contribution)
    script.reexecute_header(script.get_header(2, 1))
    assert not is_still_verified(script.state, 1, contribution)


def test_fraud_proof_that_convicts_nobody_does_not_end_a_dispute():
    """Otherwise the audit would start again after each game, and hold its round for good."""
    script = AuditScript(3, 3)
    script.run_rounds(fakes=[1])
    script.run_rounds(fakes=[0])
    first, abandoned = script.get_header(1, 0), script.get_header(2, 0)
    script.reexecute_header(script.get_header(1, 1))
    script.close_round()
    script.open_round()
    script.convict_participant(0)
    script.reexecute_header(first)
    script.apply(PARDON)
    script.convict_participant(1002)
    script.run_planner()
    [audit] = (i for i in script.state.audits.pending.values() if i.signed_header == abandoned)
    script.apply(script.build_challenge(audit.latest_auditor, abandoned))
    script.expect_rejection(script.build_proved_verdict(abandoned), "without a re-execution")
    script.reexecute_header(abandoned)
    assert audit.contribution_id not in script.state.audits.pending
    assert list(script.state.convictions) == [1, 1002]


def test_only_the_keys_own_open_cases_delay_its_pardon():
    script = AuditScript(3, 3)
    script.run_rounds()
    script.apply(script.build_challenge(1000, script.get_header(1, 1), "false"))
    for index in (0, 1000, 1001):
        script.convict_participant(index)
    order = entries.ApplyOrder(Signed(Order(1, Pardon((1000,))), SIGNATURE))
    script.expect_rejection(order, "still checking")
    script.apply_order(Pardon((1001,)))


def test_new_offence_in_a_round_that_preceded_the_pardon_convicts():
    script = AuditScript(3, 3)
    script.open_round()
    script.accept_hosts([1])
    honest = script.get_header(1, 1)
    script.convict_participant(0)
    script.apply(PARDON)
    for _ in range(2):
        script.apply(script.build_challenge(1000, honest, "false"))
        script.reexecute_header(honest)
        script.apply_order(Pardon((1000,)))
    old_fake = script.build_header(0, "old")
    verdict = Verdict(old_fake, (), compute_result(old_fake.body.slot))
    script.expect_rejection(entries.RecordVerdict(verdict), "already settled")
    script.accept_hosts([0], fakes=[0])
    script.reexecute_header(script.get_header(1, 0))
    assert list(script.state.convictions) == [0]


def test_false_pass_before_one_pardon_does_not_void_passes_before_the_next():
    script = AuditScript(2, 1)
    script.run_rounds(fakes=[1])
    script.answer_audits()
    script.reexecute_header(script.get_header(1, 1))
    script.close_round()
    script.apply_order(Pardon((1000,)))
    script.run_rounds()
    script.apply(script.build_challenge(1000, header := script.get_header(2, 0), "false"))
    script.reexecute_header(header)
    script.apply_order(Pardon((1000,)))
    offences = [find_conviction(script.state, 1000, number).offence for number in (1, 2)]
    assert offences == [Offence.FALSE_PASS, Offence.FALSE_CHALLENGE]


def test_pardon_of_an_auditor_does_not_cover_its_false_pass_of_another_slot():
    script = AuditScript(1, 1)
    script.run_rounds(fakes=[0])
    fake = script.get_header(1, 0)
    script.settle_rounds()
    script.convict_participant(1000)
    script.apply_order(Pardon((1000,)))
    verdict = Verdict(fake, (), compute_result(fake.body.slot))
    script.apply(entries.RecordVerdict(verdict, entries.FinalSlot((), (1000,))))
    assert list(script.state.convictions) == [0, 1000]


def test_pardon_covers_an_equivocation_about_a_round_that_has_not_opened():
    script = AuditScript(1, 1)
    headers = (build_header(Slot(9, bytes(32), 0), 0, variant) for variant in "ab")
    script.apply(command := entries.RecordEquivocation(EquivocationProof(*headers)))
    script.apply(PARDON)
    script.expect_rejection(command, "pardoned")
