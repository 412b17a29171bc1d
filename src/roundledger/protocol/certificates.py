"""What replicas cosign about a final round, and the proofs that rest on it."""

from typing import Annotated, Generic

import msgspec

from roundledger.protocol.amendments import Training
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import NamedRecord, Record, Unsigned
from roundledger.protocol.history import Advisory, ChainLink, Conviction
from roundledger.protocol.identifiers import (
    ParticipantField,
    PositiveRoundField,
)
from roundledger.protocol.losses import RoundLoss
from roundledger.protocol.manifest import ParentLink, SignedManifest
from roundledger.protocol.merkle import MerkleProof
from roundledger.protocol.orders import Order, Withdraw
from roundledger.protocol.signatures import (
    NamedStatement,
    PublicKey,
    Signature,
    Signed,
    Statement,
    StatementT,
)

NONCE_BYTES = 16
Nonce = Annotated[bytes, msgspec.Meta(min_length=NONCE_BYTES, max_length=NONCE_BYTES)]


class AncestorStatus(NamedRecord, frozen=True, kw_only=True):
    """What a ledger has logged about the checkpoint that it inherits from run `run_id`."""

    advisories: tuple[Advisory, ...] = ()
    # Keys with a false pass that a later run has logged, and whose passes this one still counts.
    false_passer_count: Unsigned = 0
    # That run is retired or restored, so its servers have nothing more to tell.
    is_closed: bool = False
    # The next ancestor, whose status follows this one if the ledger has logged it.
    parent: ParentLink | None = None
    parent_owner_key: PublicKey | None = None
    parent_urls: tuple[str, ...] = ()
    round_number: PositiveRoundField
    run_id: Digest
    # Of that run alone.
    unaudited_count: Unsigned = 0
    withdrawals: tuple[Withdraw, ...] = ()


class CertifiedNotices(NamedRecord, frozen=True, kw_only=True):
    """Replaces a `Finalization`'s list of orders once it has more than those to state."""

    # Those that had taken effect by the finalization's round.
    additions: Training = ()
    # The parent first.
    ancestors: tuple[AncestorStatus, ...] = ()
    orders: tuple[Signed[Order], ...] = ()


class Finalization(Statement, frozen=True):
    DOMAIN = "finalization"

    round_number: PositiveRoundField
    checkpoint: Checkpoint
    # The root of `build_contribution_tree`.
    contribution_root: Digest
    contribution_count: Unsigned
    reexecuted_count: Unsigned
    lineage_contribution_count: Unsigned
    lineage_reexecuted_count: Unsigned
    # The round's `Finalize` entry, or the latest conviction, advisory or key replacement after it.
    # The remaining fields describe the ledger up to this link.
    as_of: ChainLink
    # Contributions of the lineage that nobody re-executed and whose executor was convicted later.
    unaudited_convicted_count: Unsigned
    advisories: tuple[Advisory, ...]
    # Read it through `signed_orders`, `additions` and `ancestors`.
    orders: tuple[Signed[Order], ...] | CertifiedNotices

    @property
    def signed_orders(self) -> tuple[Signed[Order], ...]:
        """Every change of the replicas' keys, then every withdrawal of this round."""
        return self.orders.orders if isinstance(self.orders, CertifiedNotices) else self.orders

    @property
    def additions(self) -> Training:
        """The amendments of the training. Before revision 3, only those that added a dataset."""
        return self.orders.additions if isinstance(self.orders, CertifiedNotices) else ()

    @property
    def ancestors(self) -> tuple[AncestorStatus, ...]:
        return self.orders.ancestors if isinstance(self.orders, CertifiedNotices) else ()

    @property
    def key_replacements(self) -> tuple[Signed[Order], ...]:
        return tuple(
            item for item in self.signed_orders if not isinstance(item.body.action, Withdraw)
        )

    @property
    def withdrawals(self) -> list[Withdraw]:
        actions = (item.body.action for item in self.signed_orders)
        return [action for action in actions if isinstance(action, Withdraw)]

    @property
    def unaudited_count(self) -> int:
        return self.lineage_contribution_count - self.lineage_reexecuted_count


class Cosignature(Record, frozen=True):
    replica_index: Unsigned
    signature: Signature


class Certificate(Record, frozen=True):
    """Valid with cosignatures of a majority of replicas. Checking it needs only the owner's key."""

    manifest: SignedManifest
    finalization: Finalization
    cosignatures: tuple[Cosignature, ...]


class CertificateEvidence(Record, frozen=True, tag="certificate"):
    """A certificate in a proof file."""

    certificate: Certificate


class InclusionProof(Record, frozen=True):
    certificate: Certificate
    header: SignedHeader
    merkle_proof: MerkleProof


class Cosigned(Record, Generic[StatementT], frozen=True):
    """Valid with cosignatures of a majority of replicas."""

    body: StatementT
    cosignatures: tuple[Cosignature, ...]


class Attestation(Statement, frozen=True):
    """A finalization was current at some time after a reader had chosen `nonce`."""

    DOMAIN = "attestation"

    nonce: Nonce
    # A commit index that a quorum confirmed after the nonce had arrived.
    log_index: Unsigned
    finalization: Finalization
    # The held-out loss of its round, and the lowest of all final rounds.
    loss: RoundLoss | None
    best_loss: RoundLoss | None

    @property
    def key_replacements(self) -> tuple[Signed[Order], ...]:
        return self.finalization.key_replacements


class CreditNotice(Statement, frozen=True):
    DOMAIN = "credit"

    participant_index: ParticipantField
    public_key: PublicKey
    final_round: Unsigned
    # The rounds up to `final_round` that hold a slot of the participant which is no proved fake.
    credited_round_count: Unsigned
    is_convicted: bool
    key_replacements: tuple[Signed[Order], ...]


class LedgerNotice(NamedStatement, frozen=True, kw_only=True):
    """One position of a ledger that was current after a reader had chosen `nonce`."""

    DOMAIN = "ledger-notice"

    # The requested ancestor, and its logged withdrawals that omit the continued round.
    ancestor_id: Digest | None = None
    ancestor_withdrawals: tuple[Withdraw, ...] = ()
    # The present credit of the requested participant, if that is enrolled.
    credit: CreditNotice | None = None
    # The latest final round at `link`.
    final_round: Unsigned
    # The order that names the successor, if the run is complete now.
    handover: Signed[Order] | None = None
    # How many of `key_replacements` precede `link`.
    key_replacement_count: Unsigned
    key_replacements: tuple[Signed[Order], ...]
    # That of the requested entry, or of the last committed one if the ledger ends before it.
    link: ChainLink
    nonce: Nonce
    requested_index: Unsigned | None = None


class ConvictionNotice(Statement, frozen=True):
    """The ledger enrolled `public_key` for a participant, and convicted it.

    An enrollment does not show that: whoever holds a redeemed invite can sign further ones.
    """

    DOMAIN = "conviction"

    public_key: PublicKey
    conviction: Conviction
    key_replacements: tuple[Signed[Order], ...]
