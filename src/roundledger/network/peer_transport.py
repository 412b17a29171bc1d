"""The `Transport` between nodes: one multiplexed connection to each peer, opened on demand."""

import asyncio
import itertools
import logging
import socket
import ssl
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import aiohappyeyeballs

from roundledger.network.congestion import TcpStatistics
from roundledger.network.link_scheduler import LinkScheduler
from roundledger.network.peer_bulk import MIN_BULK_REQUEST_BYTES, BulkConnection, BulkPool
from roundledger.network.peer_connection import (
    MAX_MESSAGE_BYTES,
    SMALL_MESSAGE_BYTES,
    FrameKind,
    PeerConnection,
)
from roundledger.network.peer_handshake import Handshake, PeerIdentity
from roundledger.network.relay_monitor import (
    MAX_SATURATED_BYTES_PER_SECOND,
    RelayMonitor,
    is_saturated,
)
from roundledger.network.resolver import resolve_host
from roundledger.network.settings import PeerSettings
from roundledger.network.tls import is_loopback, parse_address
from roundledger.protocol.encoding import Buffer, BulkMessage, decode, encode_buffers
from roundledger.protocol.errors import ConfigurationError, DecodingError, VerificationError
from roundledger.protocol.replies import ErrorReply, TooLargeError, UnavailableError, build_error
from roundledger.protocol.rpc import Endpoint, Priority, ReplyT, RequestT, call_priority

# The least time between two attempts to connect to one peer.
RECONNECT_INTERVAL_MS = 20
MAX_DRAIN_SECONDS = 20
# RFC 8305: the head start of one address of a host name before the next is tried as well.
_CONNECTION_ATTEMPT_DELAY_SECONDS = 0.25

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _PendingCall:
    # The kind and the bytes of the answer.
    answer: asyncio.Future[tuple[int, Buffer]]
    timeout_ms: int
    timer: asyncio.TimerHandle
    sent_time: float


class _CallerConnection(PeerConnection):
    def __init__(
        self,
        node_name: str,
        identity: PeerIdentity,
        settings: PeerSettings,
        bulk_pool: BulkPool,
        relays: RelayMonitor,
    ) -> None:
        super().__init__(Handshake(identity, node_name), settings)
        self._relays = relays
        # It ends with this connection, whose pings detect a lost or restarted peer for both.
        self._bulk_pool = bulk_pool
        self._node_name = node_name
        self._call_ids = itertools.count(1)
        self._calls: dict[int, _PendingCall] = {}

    async def exchange(
        self,
        prefix: bytes,
        body: Sequence[Buffer],
        timeout_ms: int,
        link: LinkScheduler | None = None,
    ) -> tuple[int, Buffer]:
        """With `link`, the request takes turns on it."""
        if self.close_reason is not None:
            raise UnavailableError(f"{self._node_name}: {self.close_reason}")
        call_id = next(self._call_ids)
        timer = self.loop.call_later(timeout_ms / 1000, self._check_timeout, call_id)
        call = _PendingCall(self.loop.create_future(), timeout_ms, timer, self.loop.time())
        self._calls[call_id] = call
        try:
            if link:
                message = prefix, *body
                await self.send_paced_message(
                    call_id, FrameKind.REQUEST, message, link, Priority.ROUND
                )
            else:
                self.send_message(call_id, FrameKind.REQUEST, prefix, body)
            return await call.answer
        finally:
            call.timer.cancel()
            call.answer.cancel()  # It may have failed while the request waited for a turn.
            del self._calls[call_id]
            self.discard_message(call_id)
            del call  # Its error refers to this frame, and that cycle would keep `body` alive.

    async def exchange_bulk(
        self, prefix: bytes, body: Sequence[Buffer], timeout_ms: int
    ) -> tuple[int, Buffer]:
        """Like `exchange`, on a thread if one is free. The answer must be a small message.

        On a saturated path, further connections would only take the shares of uploads.
        """
        start_time, pool = self.loop.time(), self._bulk_pool
        if not pool.has_capacity() or self._relays.was_saturated(self._node_name, start_time):
            return await self.exchange(prefix, body, timeout_ms)
        try:
            answer = await pool.exchange([prefix, *body], timeout_ms)
        except (OSError, VerificationError) as error:
            reason = self.close_reason or f"{error} ({timeout_ms=})"
            raise UnavailableError(f"{self._node_name}: {reason}") from error
        if pool.statistics and (seconds := self.loop.time() - start_time) > self._tick_seconds:
            self.handle_delivery(pool.statistics, sum(map(len, body)), seconds)
        return answer

    def handle_delivery(self, statistics: TcpStatistics, byte_count: int, seconds: float) -> None:
        if is_saturated(statistics, byte_count, seconds):
            self._relays.record_saturation(self._node_name, byte_count / seconds, self.loop.time())
        elif byte_count > MAX_SATURATED_BYTES_PER_SECOND * seconds:
            self._relays.record_headroom(self._node_name)

    def handle_message(self, call_id: int, kind: int, data: memoryview) -> None:
        if (call := self._calls.get(call_id)) and not call.answer.done():
            call.answer.set_result((kind, data))

    def handle_sent(self, call_id: int) -> None:
        self._calls[call_id].sent_time = self.loop.time()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._bulk_pool.close()
        for call in self._calls.values():
            self._fail_call(call, str(self.close_reason))

    def _check_timeout(self, call_id: int) -> None:
        call = self._calls[call_id]
        # The request or its reply may still be in a kernel, behind a bounded backlog.
        drain_end_time = call.sent_time + MAX_DRAIN_SECONDS
        sent_time = max(call.sent_time, min(self.get_delivery_time(), drain_end_time))
        deadline = max(sent_time, self.get_progress_time(call_id)) + call.timeout_ms / 1000
        if deadline > self.loop.time():
            call.timer = self.loop.call_at(deadline, self._check_timeout, call_id)
        else:
            self._fail_call(call, f"no progress for timeout_ms={call.timeout_ms}")

    def _fail_call(self, call: _PendingCall, reason: str) -> None:
        if not call.answer.done():
            call.answer.set_exception(UnavailableError(f"{self._node_name}: {reason}"))


@dataclass
class _Peer:
    host: str
    port: int
    connection: _CallerConnection | None = None
    # The attempt that all waiting calls share. It outlives a call with a short timeout.
    attempt: asyncio.Task[None] | None = None
    next_attempt_time: float = 0.0
    failure: str | None = None


class PeerTransport:
    def __init__(
        self,
        addresses: Mapping[str, str],
        identity: PeerIdentity,
        settings: PeerSettings,
        tls_context: ssl.SSLContext | None,
        link: LinkScheduler | None = None,
    ) -> None:
        self._link = link or LinkScheduler()
        self._peers = {name: _Peer(*parse_address(address)) for name, address in addresses.items()}
        self._identity = identity
        self._settings = settings
        self._tls_context = tls_context
        for name, peer in self._peers.items():
            if tls_context is None and not is_loopback(peer.host):
                raise ConfigurationError(
                    f"reaching {name} at {peer.host!r} needs TLS, because it is not loopback"
                )

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        connection = await self._get_connection(node_name, timeout_ms)
        body = encode_buffers(request)
        if (body_bytes := sum(map(len, body))) > MAX_MESSAGE_BYTES:
            raise TooLargeError(f"{body_bytes} bytes exceed MAX_MESSAGE_BYTES={MAX_MESSAGE_BYTES}")
        prefix = b"%b\0%c" % (endpoint.name.encode(), call_priority.get())
        # Large requests of consensus, such as snapshots, are no `BulkMessage`, and never wait.
        is_relay = isinstance(request, BulkMessage) and body_bytes > SMALL_MESSAGE_BYTES
        if is_relay:
            self._link.relays.add_peer(node_name)
        if is_relay and self._link.is_paced(Priority.ROUND):
            kind, data = await connection.exchange(prefix, body, timeout_ms, self._link)
        else:
            self._link.charge_bytes(body_bytes)
            is_bulk = is_relay and body_bytes >= MIN_BULK_REQUEST_BYTES
            exchange = connection.exchange_bulk if is_bulk else connection.exchange
            kind, data = await exchange(prefix, body, timeout_ms)
        try:
            if kind == FrameKind.ERROR:
                raise build_error(decode(data, ErrorReply))
            return decode(data, endpoint.reply_type)
        except DecodingError as error:
            raise UnavailableError(f"{node_name}: {error}") from error

    def list_addresses(self) -> list[tuple[str, str, int]]:
        return [(name, peer.host, peer.port) for name, peer in self._peers.items()]

    def add_peer(self, node_name: str, address: str) -> None:
        self._peers.setdefault(node_name, _Peer(*parse_address(address)))

    def remove_peer(self, node_name: str) -> None:
        if (peer := self._peers.pop(node_name, None)) and peer.connection:
            peer.connection.close("the owner has removed the node")

    def close(self) -> None:
        for peer in self._peers.values():
            if peer.attempt:
                peer.attempt.cancel()
            if peer.connection:
                peer.connection.close("the transport was closed")

    async def _get_connection(self, node_name: str, timeout_ms: int) -> _CallerConnection:
        peer = self._peers.get(node_name)
        if peer is None:
            raise UnavailableError(f"the address of node {node_name!r} is unknown")
        if peer.connection is None or peer.connection.close_reason is not None:
            if peer.attempt is None or peer.attempt.done():
                peer.connection = None
                peer.attempt = asyncio.create_task(self._attempt_connection(node_name, peer))
            await asyncio.wait([peer.attempt], timeout=timeout_ms / 1000)
        if peer.connection is None:
            reason = peer.failure or f"not connected within timeout_ms={timeout_ms}"
            raise UnavailableError(f"{node_name} at {peer.host}:{peer.port}: {reason}")
        return peer.connection

    async def _attempt_connection(self, node_name: str, peer: _Peer) -> None:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(peer.next_attempt_time - loop.time())
        peer.next_attempt_time = loop.time() + RECONNECT_INTERVAL_MS / 1000
        connect_timeout_ms = self._settings.connect_timeout_ms
        try:
            async with asyncio.timeout(connect_timeout_ms / 1000):
                peer.connection = await self._open_connection(node_name, peer)
        except OSError as error:
            failure = str(error) or f"{type(error).__name__} ({connect_timeout_ms=})"
            if failure != peer.failure:
                logger.warning("cannot connect to %s: %s", node_name, failure)
            peer.failure = failure
        else:
            logger.info("connected to %s", node_name)
            peer.failure = None

    async def _open_connection(self, node_name: str, peer: _Peer) -> _CallerConnection:
        connected_socket = await aiohappyeyeballs.start_connection(
            await resolve_host(peer.host, peer.port),
            happy_eyeballs_delay=_CONNECTION_ATTEMPT_DELAY_SECONDS,
        )
        try:
            connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            address = connected_socket.getpeername()[:2]
        except OSError:
            connected_socket.close()
            raise

        def create_bulk_connection() -> BulkConnection:
            handshake = Handshake(self._identity, node_name)
            return BulkConnection(address, handshake, self._settings, self._tls_context)

        bulk_pool = BulkPool(create_bulk_connection)
        connection = _CallerConnection(
            node_name, self._identity, self._settings, bulk_pool, self._link.relays
        )
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: connection,
                sock=connected_socket,
                ssl=self._tls_context,
                server_hostname=peer.host if self._tls_context else None,
            )
        except asyncio.CancelledError:
            # uvloop has closed the transport, without `connection_lost` or `is_closing`.
            connection.close_reason = "the connection attempt was cancelled"
            raise
        try:
            await connection.handshake_finished.wait()
        except asyncio.CancelledError:
            connection.close("the handshake did not finish")
            raise
        if connection.close_reason is not None:
            raise ConnectionError(f"handshake failed: {connection.close_reason}")
        return connection
