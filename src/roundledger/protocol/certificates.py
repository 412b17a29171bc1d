"""What replicas cosign about a final round, and the proofs that rest on it."""

from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Positive, Record, Unsigned
from roundledger.protocol.history import Advisory, ChainLink
from roundledger.protocol.manifest import SignedManifest
from roundledger.protocol.merkle import MerkleProof
from roundledger.protocol.orders import Order
from roundledger.protocol.signatures import Signature, Signed, Statement


class Finalization(Statement, frozen=True):
    DOMAIN = "finalization"

    round_number: Positive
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
    key_replacements: tuple[Signed[Order], ...]


class Cosignature(Record, frozen=True):
    replica_index: Unsigned
    signature: Signature


class Certificate(Record, frozen=True):
    """Valid with cosignatures of a majority of replicas. Checking it needs only the owner's key."""

    manifest: SignedManifest
    finalization: Finalization
    cosignatures: tuple[Cosignature, ...]


class InclusionProof(Record, frozen=True):
    certificate: Certificate
    header: SignedHeader
    merkle_proof: MerkleProof
