"""What the gateways of both roles share, on their own side and on that of their node."""

from abc import ABC, abstractmethod
from functools import partial
from typing import Any

from roundledger.network.openapi import list_public_endpoints
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.replies import InvalidRequestError, Position
from roundledger.protocol.rpc import (
    CheckedTransport,
    Endpoint,
    ReplyT,
    RequestT,
    Service,
    Transport,
    caller_address,
    caller_node_name,
)
from roundledger.protocol.signatures import PublicKey
from roundledger.server.gateway import endpoints
from roundledger.server.gateway.relay import Relay


class Gateway(ABC):
    """`request_limits` is from `GatewayBackend.list_request_limits`."""

    def __init__(
        self, transport: Transport, node_name: str, request_limits: dict[str, int]
    ) -> None:
        self.node_name = node_name
        self.service = Service(self._get_position)
        self._transport = CheckedTransport(transport)
        self._relay = Relay(transport, node_name)
        for endpoint in list_public_endpoints():
            if max_bytes := request_limits.get(endpoint.name):
                handler = partial(self._serve_request, endpoint)
                self.service.bind(endpoint, handler, max_request_bytes=max_bytes)

    @abstractmethod
    async def run(self) -> None:
        """Serve until cancelled. An exception ends the process, and its node restarts it."""

    @abstractmethod
    def find_key(self, participant_index: ParticipantIndex) -> PublicKey | None:
        """Return the key of a participant whose credential counts."""

    async def refresh_keys(self) -> None:
        """Let `find_key` know every participant that the node knows."""
        return

    def collect_metrics(self) -> dict[str, float]:
        return {}

    def divide_limits(self, process_count: int) -> None:
        """Keep one of `process_count` parts of the node's limits on keys."""
        return

    async def call_node(self, endpoint: Endpoint[RequestT, ReplyT], request: RequestT) -> ReplyT:
        return await self._transport.call(
            self.node_name, endpoint, request, timeout_ms=endpoints.CALL_TIMEOUT_MS
        )

    def _get_position(self) -> Position:
        return Position(0, 0)

    @abstractmethod
    async def _serve_request(self, endpoint: Endpoint[Any, Any], request: Any) -> Any: ...


class GatewayBackend:
    """`service` answers the calls of the gateways, which no other node can make."""

    def __init__(self, public_service: Service) -> None:
        self.public_service = public_service
        self.service = Service(public_service.get_position)
        self.service.bind(endpoints.RELAY_REQUEST, self.answer_client)

    def list_request_limits(self) -> dict[str, int]:
        """Return `max_request_bytes` by the name of each public endpoint."""
        bindings = self.public_service.bindings.items()
        return {name: item.max_request_bytes for name, item in bindings if item.endpoint.route}

    async def answer_client(self, relayed: endpoints.RelayRequest) -> endpoints.RelayReply:
        binding = self.public_service.bindings.get(relayed.endpoint_name)
        if binding is None or binding.endpoint.route is None:
            raise InvalidRequestError(f"a gateway may not relay {relayed.endpoint_name!r}")
        caller_address.set(relayed.address)
        caller_node_name.set("")
        request = decode(relayed.encoded_request, binding.endpoint.request_type)
        reply = await self.public_service.dispatch(binding.endpoint, request)
        return endpoints.RelayReply(memoryview(encode(reply)))
