"""The interface between node logic and whatever carries its requests.

Nodes and clients call `Transport.call` and answer through a `Service`. Sockets implement both in
production and a seeded in-memory network implements both in the simulator.
"""

from collections.abc import Awaitable, Callable, Iterable
from contextvars import ContextVar
from dataclasses import dataclass, field
from enum import IntEnum, StrEnum
from typing import Any, Generic, Literal, Protocol, TypeVar

from roundledger.protocol.checksums import verify_checksum
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import (
    InvalidRequestError,
    Position,
    RequestError,
    UnavailableError,
)

RequestT = TypeVar("RequestT")
ReplyT = TypeVar("ReplyT")

DEFAULT_MAX_REQUEST_BYTES = 64 * 1024

# A task may set this before a call. The transport calls it whenever part of a message has moved,
# with the milliseconds for which the caller's own bandwidth cap now holds the transfer back.
progress_listener: ContextVar[Callable[[float], None] | None] = ContextVar(
    "progress_listener", default=None
)
# Likewise. The transport calls it when the node's machine has accepted a new connection.
connection_listener: ContextVar[Callable[[], None] | None] = ContextVar(
    "connection_listener", default=None
)

# The address that the current request counts against. The nodes' own work counts as one address.
NODE_ADDRESS = "nodes"
caller_address: ContextVar[str] = ContextVar("caller_address", default=NODE_ADDRESS)
# Takes a task, and returns whether it answers a client that has closed its connection.
is_request_abandoned: ContextVar[Callable[[object], bool]] = ContextVar(
    "is_request_abandoned", default=lambda task: False
)
# The authenticated node that sent the current request, if a node sent it.
caller_node_name: ContextVar[str] = ContextVar("caller_node_name", default="")


class Priority(IntEnum):
    """The order in which transfers get a full link. Consensus precedes them all."""

    # Relays, deltas, uploads and duties.
    ROUND = 0
    # Certificates, status and other small reads.
    STATUS = 1
    # The weights of a participant that joins or catches up.
    JOINING = 2
    # The downloads of anybody else, and repair.
    BULK = 3


# A node's task may set this before its calls. The peer then paces large replies like downloads.
call_priority: ContextVar[Priority] = ContextVar("call_priority", default=Priority.ROUND)


class NodeRole(StrEnum):
    REPLICA = "replica"
    AGGREGATOR = "aggregator"
    REFEREE = "referee"

    def format_name(self, node_index: int) -> str:
        """Return the name by which transports address a node, such as `replica-0`."""
        return f"{self.value}-{node_index}"

    def select_names(self, node_names: Iterable[str]) -> list[str]:
        return sorted(name for name in node_names if name.startswith(self.value))


@dataclass(frozen=True)
class Route:
    """Where a public endpoint is served over HTTP.

    A GET request's fields are its `{path}` and query parameters, with bytes in hexadecimal. A
    POST request is a MessagePack body.
    """

    # None: every node.
    role: NodeRole | None
    method: Literal["GET", "POST"]
    path: str
    # The reply is raw bytes that the path's `{digest}` identifies, so any cache may keep it.
    immutable: bool = False
    # Rounds depend on this GET. Like a POST, it never queues behind the requests of readers.
    is_round_traffic: bool = False
    # This POST queues with the requests of readers.
    yields_to_rounds: bool = False
    # The request must name its protocol version, because a wrong one could convict its sender.
    needs_version: bool = False
    # A valid body can consist of many short arrays. Only `max_request_bytes` caps their count.
    has_dense_body: bool = False

    @property
    def precedes_readers(self) -> bool:
        return self.is_round_traffic or (self.method == "POST" and not self.yields_to_rounds)


@dataclass(frozen=True, eq=False)
class Endpoint(Generic[RequestT, ReplyT]):
    """One remote procedure. Without a `route`, only authenticated nodes can call it."""

    name: str
    request_type: type[RequestT]
    reply_type: type[ReplyT]
    summary: str
    route: Route | None = None
    # If set, nodes of other roles are refused.
    caller_role: NodeRole | None = None


def authorize_caller(endpoint: Endpoint[Any, Any], node_name: str) -> None:
    """Make `node_name` the current task's caller, or raise if it may not call `endpoint`."""
    if endpoint.caller_role and not endpoint.caller_role.select_names([node_name]):
        raise InvalidRequestError(f"{node_name} may not call {endpoint.name}")
    caller_node_name.set(node_name)


def define_replica_endpoint(
    name: str, request_type: type[RequestT], reply_type: type[ReplyT], summary: str
) -> Endpoint[RequestT, ReplyT]:
    return Endpoint(name, request_type, reply_type, summary, caller_role=NodeRole.REPLICA)


class Transport(Protocol):
    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        """Make one attempt. Raise the handler's `RequestError`, or `UnavailableError`.

        `timeout_ms` bounds the time without progress, so that a slow transfer can finish.
        """


@dataclass(frozen=True)
class CheckedTransport:
    """A `Transport` that verifies the checksums of replies."""

    transport: Transport

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        reply = await self.transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        verify_checksum(reply)
        return reply


@dataclass(frozen=True)
class Binding(Generic[RequestT, ReplyT]):
    endpoint: Endpoint[RequestT, ReplyT]
    handler: Callable[[RequestT], Awaitable[ReplyT]]
    # The limit for clients. Nodes are trusted, and only the frame size limits their requests.
    max_request_bytes: int
    # Awaited before the body of a client's request is read, which keeps it out of the process.
    wait_for_capacity: Callable[[], Awaitable[None]] | None


@dataclass
class Service:
    """The handlers of one node. Other nodes can call all of them; clients, those with a route."""

    get_position: Callable[[], Position]
    # The highest applied log index, which the node stores apart from its ledger state.
    get_applied_index: Callable[[], int] | None = None
    bindings: dict[str, Binding[Any, Any]] = field(default_factory=dict)

    def bind(
        self,
        endpoint: Endpoint[RequestT, ReplyT],
        handler: Callable[[RequestT], Awaitable[ReplyT]],
        *,
        max_request_bytes: int = DEFAULT_MAX_REQUEST_BYTES,
        wait_for_capacity: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        self.bindings[endpoint.name] = Binding(
            endpoint, handler, max_request_bytes, wait_for_capacity
        )

    async def dispatch(self, endpoint: Endpoint[RequestT, ReplyT], request: RequestT) -> ReplyT:
        """Run the handler. A request that fails verification is answered as invalid."""
        binding: Binding[RequestT, ReplyT] = self.bindings[endpoint.name]
        verify_checksum(request)
        try:
            reply = await binding.handler(request)
        except VerificationError as error:
            self._check_position(endpoint, self.get_position())
            raise InvalidRequestError(str(error)) from error
        except RequestError as error:
            self._check_position(endpoint, error.position or self.get_position())
            raise
        self._check_position(endpoint, getattr(reply, "position", None))
        return reply

    def _check_position(self, endpoint: Endpoint[Any, Any], position: Position | None) -> None:
        """A client never goes back, so one wrongly high index would bar it from every node."""
        get_index = self.get_applied_index
        if endpoint.route and position and get_index and position.log_index > get_index():
            raise UnavailableError(f"this node has not applied log_index={position.log_index}")
