"""Proof, ahead of a request's body, that a participant sends it. See journal/keyless-load.md."""

from collections.abc import Callable
from contextlib import suppress

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER, decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import ParticipantField, ParticipantIndex
from roundledger.protocol.signatures import (
    PublicKey,
    Signed,
    SigningKey,
    Statement,
    verify_signature,
)

# In a credential, this index stands for the owner.
OWNER_INDEX = ParticipantIndex(MAX_INTEGER)

KeyLookup = Callable[[ParticipantIndex], PublicKey | None]


class UploadCredential(Statement, frozen=True):
    """It is never published, and grants nothing but memory for a body."""

    DOMAIN = "upload-credential"

    participant_index: ParticipantField


def format_credential(run_id: Digest, participant_index: ParticipantIndex, key: SigningKey) -> str:
    return encode(key.sign(run_id, UploadCredential(participant_index))).hex()


def find_credential_signer(
    run_id: Digest, text: str, find_key: KeyLookup
) -> ParticipantIndex | None:
    with suppress(ValueError, VerificationError):
        signed = decode(bytes.fromhex(text), Signed[UploadCredential])
        if public_key := find_key(signed.body.participant_index):
            return verify_signature(run_id, signed, public_key).participant_index
    return None
