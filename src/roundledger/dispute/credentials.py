"""Decides whether a move comes from its party, with one signature check per party and game."""

from collections.abc import Mapping
from hmac import compare_digest

from roundledger.protocol.api.disputes import MoveRequest
from roundledger.protocol.digests import Digest
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.signatures import PublicKey, verify_signature


class GameCredentials:
    def __init__(self, run_id: Digest, public_keys: Mapping[ParticipantIndex, PublicKey]) -> None:
        self._run_id = run_id
        self._public_keys = public_keys
        # By party index: the signature of its verified credential.
        self._signatures: dict[int, bytes] = {}

    def verify_move(self, move: MoveRequest) -> None:
        """The caller has checked that `move.credential` names this game and one of its parties."""
        credential, party_index = move.credential, move.credential.body.party_index
        signature = self._signatures.get(party_index)
        if not (signature and compare_digest(signature, credential.signature)):
            verify_signature(self._run_id, credential, self._public_keys[party_index])
            self._signatures[party_index] = credential.signature
