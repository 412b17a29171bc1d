import pytest

from roundledger.dispute.credentials import GameCredentials
from roundledger.protocol.api.disputes import CommitmentAnswer, MoveRequest, PartyCredential
from roundledger.protocol.errors import VerificationError
from tests.support.runs import build_test_run


def test_forged_credential_is_rejected_before_and_after_the_party_has_moved():
    keyed_run = build_test_run()
    public_keys = {0: keyed_run.get_participant_key(0).public_key}
    credentials = GameCredentials(keyed_run.run.run_id, public_keys)

    def verify_move(signer_index):
        credential = keyed_run.sign_as(signer_index, PartyCredential(0, bytes(32)))
        credentials.verify_move(MoveRequest(credential, None, CommitmentAnswer(())))

    for _ in range(2):
        for _ in range(2):  # A rejected signature must not enter the cache.
            with pytest.raises(VerificationError):
                verify_move(signer_index=1)
        verify_move(signer_index=0)
