"""Serves every endpoint of a `Service` to authenticated nodes."""

import asyncio
import logging
import socket
import ssl

from roundledger.network.connection_permits import ConnectionPermit
from roundledger.network.link_scheduler import LinkScheduler
from roundledger.network.listener import Listener
from roundledger.network.peer_connection import SMALL_MESSAGE_BYTES, FrameKind, PeerConnection
from roundledger.network.peer_handshake import Handshake, PeerIdentity
from roundledger.network.settings import PeerSettings
from roundledger.network.tls_stream import TlsStream
from roundledger.protocol.encoding import Buffer, decode, encode_buffers
from roundledger.protocol.errors import DecodingError, VerificationError
from roundledger.protocol.replies import (
    NotFoundError,
    RequestError,
    UnavailableError,
)
from roundledger.protocol.rpc import Priority, Service, authorize_caller

_MAX_NAME_BYTES = 64

logger = logging.getLogger(__name__)


class PeerServer:
    def __init__(
        self,
        service: Service,
        identity: PeerIdentity,
        settings: PeerSettings,
        link: LinkScheduler | None = None,
    ) -> None:
        self.link = link or LinkScheduler()
        self._service = service
        self._identity = identity
        self._listener = Listener(
            lambda permit: _ServerConnection(self, permit, Handshake(identity, None), settings),
            settings.max_connections,
            settings.connect_timeout_ms,
        )
        self.connections: set[_ServerConnection] = set()
        self._tasks: set[asyncio.Task[None]] = set()

    async def serve(self, listener: socket.socket, tls_context: ssl.SSLContext | None) -> None:
        """Accept connections on the bound socket `listener` until cancelled."""
        try:
            await self._listener.serve(listener, tls_context)
        finally:
            for connection in list(self.connections):
                connection.close("the server stopped")
            for task in self._tasks:
                task.cancel()

    def is_receiving(self) -> bool:
        return any(connection.is_receiving() for connection in self.connections)

    def disconnect_peer(self, node_name: str) -> None:
        for connection in list(self.connections):
            if connection.handshake.peer_name == node_name:
                connection.close("the owner has removed the node")

    def start_request(
        self, connection: "_ServerConnection", call_id: int, data: memoryview
    ) -> None:
        """Run the handler to its end, even if the caller disconnects."""
        task = connection.loop.create_task(self._answer_request(connection, call_id, data))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _answer_request(
        self, connection: "_ServerConnection", call_id: int, data: memoryview
    ) -> None:
        """Answer a message of an endpoint name, a zero byte, a priority and the encoded request."""
        name = bytes(data[:_MAX_NAME_BYTES]).partition(b"\0")[0]
        is_bulk = data[len(name) + 1 : len(name) + 2] == bytes([Priority.BULK])
        priority = Priority.BULK if is_bulk else Priority.ROUND
        caller_name = connection.handshake.peer_name
        try:
            kind, body = (
                FrameKind.REPLY,
                await self._dispatch_request(
                    caller_name, name.decode(errors="replace"), data[len(name) + 2 :]
                ),
            )
        except RequestError as error:
            reply = error.build_reply(self._service.get_position())
            kind, body = FrameKind.ERROR, encode_buffers(reply)
        if (body_bytes := sum(map(len, body))) > SMALL_MESSAGE_BYTES and self.link.is_paced(
            priority
        ):
            await connection.send_paced_message(call_id, kind, body, self.link, priority)
        else:
            self.link.charge_bytes(body_bytes)
            connection.send_message(call_id, kind, b"", body)

    async def _dispatch_request(
        self, caller_name: str, name: str, data: memoryview
    ) -> list[Buffer]:
        binding = self._service.bindings.get(name)
        if binding is None:
            raise NotFoundError(f"{self._identity.node_name} has no endpoint {name!r}")
        authorize_caller(binding.endpoint, caller_name)
        try:
            request = decode(data, binding.endpoint.request_type)
            return encode_buffers(await self._service.dispatch(binding.endpoint, request))
        except RequestError:
            raise
        except DecodingError as error:
            # Only a wrong value in memory makes a node's request malformed, so it counts as lost.
            raise UnavailableError(str(error)) from error
        except Exception as error:
            logger.exception("handler of endpoint %s failed", name)
            raise UnavailableError(f"internal error in {name}: {type(error).__name__}") from error


class _ServerConnection(PeerConnection):
    def __init__(
        self,
        server: PeerServer,
        permit: ConnectionPermit,
        handshake: Handshake,
        settings: PeerSettings,
    ) -> None:
        super().__init__(handshake, settings)
        self.handshake = handshake
        self._server = server
        self._permit = permit

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._server.connections.add(self)
        super().connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._server.connections.discard(self)
        self._permit.release()
        super().connection_lost(exc)

    def _continue_handshake(self, handshake: Handshake, data: Buffer) -> None:
        super()._continue_handshake(handshake, data)
        if self._handshake is None:
            self._permit.exempt_from_eviction()

    def handle_message(self, call_id: int, kind: int, data: memoryview) -> None:
        self._server.start_request(self, call_id, data)

    def handle_record_key(self, key: bytes) -> None:
        if not isinstance(self._transport, TlsStream):
            raise VerificationError("a record key needs TLS")
        self._transport.expect_records(key)
        self.send_message(0, FrameKind.RECORD_KEY, b"", ())

    def handle_announcement(self, message_bytes: int) -> None:
        self._server.link.expect_bytes(message_bytes)
