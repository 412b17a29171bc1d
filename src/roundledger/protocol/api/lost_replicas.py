"""Replica endpoints through which the owner ends the wait for a replica that will not return."""

from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.reads import build_read_route
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import NamedStatement, Signed


class LossDeclaration(NamedStatement, frozen=True, kw_only=True):
    """The data of some replicas counts as lost. It binds only the processes that it names."""

    DOMAIN = "loss-declaration"

    lost_indexes: tuple[Unsigned, ...]
    # As in `ProcessesReply`.
    nonces: tuple[Unsigned, ...]


class ProcessesReply(Message, frozen=True):
    # By replica index: the nonce of its present process, or 0 if that does not answer.
    nonces: tuple[Unsigned, ...]
    # Whether the replica that answers has a quorum. It then lists no nonces.
    is_serving: bool


class DeclarationRequest(Message, frozen=True):
    declaration: Signed[LossDeclaration]


LIST_PROCESSES = Endpoint(
    "list_replica_processes",
    Empty,
    ProcessesReply,
    "The nonces of the replicas that this one reaches. It needs no quorum.",
    build_read_route("/v1/replica-processes"),
)
DECLARE_LOST = Endpoint(
    "declare_lost",
    DeclarationRequest,
    Empty,
    "Let the named processes form a quorum without the lost replicas.",
    Route(NodeRole.REPLICA, "POST", "/v1/loss-declarations"),
)
