"""Proof, in a request's head, that a participant sends it. See journal/keyless-load.md."""

from collections.abc import Callable
from contextlib import suppress
from hmac import compare_digest

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER, decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import ParticipantField, ParticipantIndex
from roundledger.protocol.manifest import Manifest, Run
from roundledger.protocol.signatures import (
    PublicKey,
    Signed,
    SigningKey,
    Statement,
    verify_signature,
)
from roundledger.protocol.witnessing import MAX_WITNESS_COUNT, WitnessKey, parse_witnesses

# In a credential, this index stands for the owner.
OWNER_INDEX = ParticipantIndex(MAX_INTEGER)

# The indexes below that stand for the manifest's witnesses. Only a referee's reports take them.
FIRST_WITNESS_INDEX = ParticipantIndex(OWNER_INDEX - MAX_WITNESS_COUNT)

KeyLookup = Callable[[ParticipantIndex], PublicKey | None]


class UploadCredential(Statement, frozen=True):
    """It is never published, and grants only memory for a body and a priority in queues."""

    DOMAIN = "upload-credential"

    participant_index: ParticipantField


def format_credential(run_id: Digest, participant_index: ParticipantIndex, key: SigningKey) -> str:
    return encode(key.sign(run_id, UploadCredential(participant_index))).hex()


def list_witness_keys(manifest: Manifest) -> dict[ParticipantIndex, PublicKey]:
    witnesses = enumerate(parse_witnesses(manifest.extensions.witnesses), FIRST_WITNESS_INDEX)
    return {ParticipantIndex(index): witness.public_key for index, witness in witnesses}


def format_witness_credential(run: Run, key: WitnessKey) -> str:
    """Return an empty string unless the manifest lists `key`."""
    for index, public_key in list_witness_keys(run.manifest).items():
        if public_key == key.witness.public_key:
            return format_credential(run.run_id, index, key.credential_key)
    return ""


class CredentialVerifier:
    """Verifies each participant's credential once, because every download presents it."""

    def __init__(self, run_id: Digest, find_key: KeyLookup) -> None:
        self._run_id = run_id
        self._find_key = find_key
        self._verified: dict[ParticipantIndex, tuple[PublicKey, bytes]] = {}

    def find_signer(self, text: str) -> ParticipantIndex | None:
        with suppress(ValueError, VerificationError):
            signed = decode(bytes.fromhex(text), Signed[UploadCredential])
            index = signed.body.participant_index
            if public_key := self._find_key(index):
                known_key, signature = self._verified.get(index, (None, b""))
                if known_key != public_key or not compare_digest(signature, signed.signature):
                    verify_signature(self._run_id, signed, public_key)
                    self._verified[index] = public_key, signed.signature
                return index
        return None
