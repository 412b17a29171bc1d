"""Replica endpoints that expose a ledger which was restored from an old copy."""

from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.api.reads import build_read_route
from roundledger.protocol.certificates import Certificate, Cosigned, Finalization
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.rpc import Endpoint, NodeRole, Route


class PresentRequest(Message, frozen=True):
    # A certificate without its manifest.
    finalization: Cosigned[Finalization]


class PresentReply(Message, frozen=True):
    # The ledger has stopped for good, because it lacks this certificate or another one.
    is_contradicted: bool


class RestoreReply(Reply, frozen=True):
    # What `ContinueInPlace` must name. None unless the ledger waits for that order.
    nonce: Unsigned | None
    is_contradicted: bool
    # The newest that the ledger lacks, of those presented to this replica since its start.
    certificate: Certificate | None
    # What `ContinueInPlace` must name to end the wait of finality for the archive's answer.
    archive_nonce: Unsigned | None = None


PRESENT_CERTIFICATE = Endpoint(
    "present_certificate",
    PresentRequest,
    PresentReply,
    "Show a certificate of the current replica keys. A ledger that lacks it stops.",
    Route(NodeRole.REPLICA, "POST", "/v1/presented-certificates"),
)
GET_RESTORE = Endpoint(
    "get_restore",
    Read,
    RestoreReply,
    "Whether the ledger serves only reads, because it may be an old copy.",
    build_read_route("/v1/restore"),
)
