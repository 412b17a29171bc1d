"""Two statements of a majority of the replicas that no single ledger can make."""

from typing import Annotated

import msgspec

from roundledger.protocol.certificates import NONCE_BYTES, Cosigned, Finalization, LedgerNotice
from roundledger.protocol.cosignatures import verify_cosignatures
from roundledger.protocol.digests import hash_values
from roundledger.protocol.encoding import NamedRecord, Record
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.manifest import Run, SignedManifest
from roundledger.protocol.orders import Order
from roundledger.protocol.signatures import Signed


class Anchor(NamedRecord, frozen=True, kw_only=True):
    """A cosigned position of a ledger. Exactly one field is set."""

    finalization: Cosigned[Finalization] | None = None
    notice: Cosigned[LedgerNotice] | None = None

    def __post_init__(self) -> None:
        if (self.finalization is None) == (self.notice is None):
            raise ValueError("an anchor needs either finalization or notice")

    @property
    def link(self) -> ChainLink:
        body = self._get_body()
        return body.as_of if isinstance(body, Finalization) else body.link

    @property
    def key_replacements(self) -> tuple[Signed[Order], ...]:
        return self._get_body().key_replacements

    def derive_nonce(self, salt: bytes) -> bytes:
        """It depends on the cosignatures, so a notice with this nonce is later than the anchor."""
        return hash_values("anchor-nonce", self, salt)[:NONCE_BYTES]

    def verify_cosignatures(self, run: Run) -> None:
        if self.finalization:
            verify_cosignatures(run, self.finalization, self.key_replacements)
        if self.notice:
            verify_cosignatures(run, self.notice, self.key_replacements)

    def _get_body(self) -> Finalization | LedgerNotice:
        if self.finalization:
            return self.finalization.body
        assert self.notice
        return self.notice.body


class ForkEvidence(Record, frozen=True, tag="fork"):
    manifest: SignedManifest
    anchor: Anchor
    # The answer to a request for the anchor's log index, with `anchor.derive_nonce(salt)`.
    later: Cosigned[LedgerNotice]
    salt: Annotated[bytes, msgspec.Meta(max_length=NONCE_BYTES)]


def describe_fork(evidence: ForkEvidence, run: Run) -> str:
    """Return what `evidence` proves, or raise."""
    anchor, notice = evidence.anchor, evidence.later.body
    anchor.verify_cosignatures(run)
    verify_cosignatures(run, evidence.later, notice.key_replacements)
    log_index = anchor.link.log_index
    if notice.link.log_index == log_index and notice.link != anchor.link:
        return f"The replicas signed two different ledgers up to log_index={log_index}."
    is_later = notice.nonce == anchor.derive_nonce(evidence.salt)
    if is_later and notice.link.log_index < log_index == notice.requested_index:
        return (
            f"The replicas signed a ledger up to log_index={log_index}, and later that it ends at "
            f"log_index={notice.link.log_index}."
        )
    raise VerificationError("one ledger can have made both statements")
