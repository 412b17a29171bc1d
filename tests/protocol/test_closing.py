"""A closing statement is valid only for its run and its owner."""

import pytest
from msgspec.structs import replace

from roundledger.protocol.certificates import Certificate, Finalization
from roundledger.protocol.closing import ClosingReason, ClosingStatement, verify_closing
from roundledger.protocol.contributions import Slot
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import Advisory, ChainLink
from roundledger.protocol.orders import Withdraw
from roundledger.storage.closing_files import read_closing_file, write_closing_file
from tests.support.runs import build_test_run, derive_key

DIGEST = bytes(32)
ADVISORY = Advisory(9, Slot(round_number=3, base_digest=DIGEST, host_index=0), 0)
WITHDRAWAL = Withdraw(2, 2, "loss spike", None, None)


def sign_closing(test_run):
    checkpoint = test_run.run.manifest.initial_checkpoint
    finalization = Finalization(4, checkpoint, DIGEST, 1, 1, 4, 4, ChainLink(9, DIGEST), 0, (), ())
    statement = ClosingStatement(
        reason=ClosingReason.RETIRED,
        certificate=Certificate(test_run.run.signed_manifest, finalization, ()),
        advisories=(ADVISORY,),
        withdrawals=(WITHDRAWAL,),
        convictions=(),
        fully_verified_round=2,
    )
    return test_run.owner_key.sign(test_run.run.run_id, statement)


def test_stored_statement_verifies_and_selects_the_notices_of_a_round(tmp_path):
    test_run = build_test_run()
    run = test_run.run
    write_closing_file(tmp_path / "closing.bin", sign_closing(test_run))
    closing = read_closing_file(tmp_path / "closing.bin")
    assert verify_closing(closing, run.run_id, run.manifest.owner_key) == run
    assert [closing.body.list_advisories(number) for number in (2, 3)] == [[], [ADVISORY]]
    assert [closing.body.list_withdrawals(number) for number in (2, 3)] == [[WITHDRAWAL], []]


def test_statement_of_another_run_owner_or_content_is_refused():
    test_run = build_test_run()
    run, closing = test_run.run, sign_closing(test_run)
    altered = replace(closing, body=replace(closing.body, advisories=()))
    for arguments in (
        (closing, DIGEST, run.manifest.owner_key),
        (closing, run.run_id, derive_key("stranger").public_key),
        (altered, run.run_id, run.manifest.owner_key),
    ):
        with pytest.raises(VerificationError):
            verify_closing(*arguments)
