"""The ledger's entries are hash-chained, so a takedown cannot change them."""

from msgspec.structs import replace

from roundledger.protocol import entries
from roundledger.protocol.orders import ExcludeData
from tests.audits.script import AuditScript
from tests.ledger.test_takedowns import RANGES, REMOVAL
from tests.support.known_issues import check_precondition, expect_failure

TEXT = b"the text of an excluded chunk"


@expect_failure("the hash chain covers the witness")
def test_removal_erases_the_text_in_a_fraud_proof_of_an_earlier_release():
    script = AuditScript(2, 2)
    script.run_rounds(fakes=[0])
    header = script.get_header(1, 0)
    script.apply(script.build_challenge(script.auditors[0], header))
    verdict = script.build_proved_verdict(header).verdict
    proofs = (replace(verdict.fraud_proofs[0], witness=TEXT),)
    script.apply(entries.RecordVerdict(replace(verdict, fraud_proofs=proofs)))
    script.reexecute_header(header)
    script.close_round()
    script.settle_rounds()
    script.apply_order(ExcludeData(RANGES, 2))
    script.apply_order(REMOVAL)
    check_precondition(script.state.removal, "the data is removed")
    assert not any(TEXT in entry for entry in script.encoded_entries)
