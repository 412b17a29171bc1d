"""The owner's pardon."""

import pytest

from roundledger.ledger.admission import Admission, judge_header
from roundledger.protocol import entries
from roundledger.protocol.evidence import EquivocationProof, Verdict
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
