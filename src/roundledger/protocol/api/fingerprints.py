"""Aggregator endpoints that keep the owner's encrypted hashes of excluded documents."""

from roundledger.protocol.api.common import Empty
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import Message
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import NamedStatement, Signed

MAX_SEALED_BYTES = 256 * 1024
# The group of this stripe keeps the records.
FINGERPRINT_STRIPE = 0


class SealedFingerprints(NamedStatement, frozen=True, kw_only=True):
    """Only the owner's key decrypts it: a short document can be guessed from its hash."""

    DOMAIN = "sealed-fingerprints"

    ciphertext: bytes

    @property
    def digest(self) -> Digest:
        return hash_object(self.ciphertext)


class FingerprintsRead(NamedStatement, frozen=True, kw_only=True):
    DOMAIN = "fingerprints-read"

    # The record to return. None lists the digests instead.
    digest: Digest | None = None


class StoreFingerprintsRequest(Message, frozen=True):
    sealed: Signed[SealedFingerprints]


class ReadFingerprintsRequest(Message, frozen=True):
    read: Signed[FingerprintsRead]


class FingerprintsReply(Message, frozen=True):
    digests: tuple[Digest, ...] = ()
    sealed: Signed[SealedFingerprints] | None = None


STORE_FINGERPRINTS = Endpoint(
    "store_fingerprints",
    StoreFingerprintsRequest,
    Empty,
    "Store hashes of excluded documents that the owner has encrypted and signed.",
    Route(NodeRole.AGGREGATOR, "POST", "/v1/fingerprints"),
)
READ_FINGERPRINTS = Endpoint(
    "read_fingerprints",
    ReadFingerprintsRequest,
    FingerprintsReply,
    "List the stored records of such hashes, or return one. Only the owner may ask.",
    Route(NodeRole.AGGREGATOR, "POST", "/v1/fingerprint-reads"),
)
