"""Decides whether a move comes from its party, in most games without verifying a signature.

Signatures cost the referee more than the disputed operation. A fraud proof is valid whoever sent
its parts, so credentials matter only for a game that ends without one.
"""

from collections.abc import Mapping
from hmac import compare_digest

from roundledger.dispute.game import Game
from roundledger.protocol.api.disputes import MoveRequest, PartyCredential
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.signatures import PublicKey, Signed, verify_signature


class GameCredentials:
    """Unless `is_strict`, a move that opens a party's commitment defers its credential's check."""

    def __init__(
        self, run_id: Digest, game: Game, public_keys: Mapping[int, PublicKey], is_strict: bool
    ) -> None:
        self._run_id = run_id
        self._game = game
        self._public_keys = public_keys
        self._is_strict = is_strict
        # By party index: the signature of the credential that its moves must repeat.
        self._signatures: dict[int, bytes] = {}
        self._deferred_credentials: list[Signed[PartyCredential]] = []

    def verify_move(self, move: MoveRequest) -> None:
        """The caller has checked that `move.credential` names this game and one of its parties."""
        credential, party_index = move.credential, move.credential.body.party_index
        signature = self._signatures.get(party_index)
        if signature and compare_digest(signature, credential.signature):
            return
        if not (self._is_strict or signature) and self._game.is_opening(party_index, move.answer):
            self._deferred_credentials.append(credential)
        else:
            self._verify_credential(credential)
        self._signatures[party_index] = credential.signature

    def was_aborted_by_outsider(self) -> bool:
        """Whoever executes the slot can open an honest party's commitment, and move in its name."""
        try:
            for credential in self._deferred_credentials if self._game.abort_reason else ():
                self._verify_credential(credential)
        except VerificationError:
            return True
        return False

    def _verify_credential(self, credential: Signed[PartyCredential]) -> None:
        verify_signature(self._run_id, credential, self._public_keys[credential.body.party_index])
