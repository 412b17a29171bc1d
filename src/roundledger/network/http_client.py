"""Kept-alive connections to one server, and one request and response on them."""

import asyncio
import socket
import ssl
import sys
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from urllib.parse import quote, urlsplit

import aiohappyeyeballs
import httptools

from roundledger.network.bandwidth import PACED_CHUNK_BYTES, BandwidthLimit
from roundledger.network.http_stream import WRITE_CHUNK_BYTES, HttpStream, format_head
from roundledger.network.tls import ServerTrust, get_client_context
from roundledger.network.tls_stream import TlsStream
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.rpc import progress_listener

# A larger write buffer would hide an upload's progress.
BUFFER_BYTES = 64 * 1024
# Shorter than the servers' default `idle_timeout_ms`, so that a request never meets their close.
MAX_IDLE_SECONDS = 840
# RFC 8305: the head start of one address of a host name before the next is tried as well.
_CONNECTION_ATTEMPT_DELAY_SECONDS = 0.25
# The response to a cancelled request is awaited within these limits.
MAX_DRAINED_BYTES = 256 * 1024
DRAIN_TIMEOUT_SECONDS = 10
KEEPALIVE_INTERVAL_SECONDS = 3
if sys.platform == "darwin":
    _TCP_KEEPIDLE = socket.TCP_KEEPALIVE
else:
    _TCP_KEEPIDLE = socket.TCP_KEEPIDLE


class ServerConnection(HttpStream[httptools.HttpResponseParser]):
    def __init__(self, open_connections: set["ServerConnection"]) -> None:
        super().__init__(httptools.HttpResponseParser, BUFFER_BYTES)
        self.status = 0
        self._open_connections = open_connections

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._open_connections.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._open_connections.discard(self)

    def on_headers_complete(self) -> None:
        super().on_headers_complete()
        self.status = self.parser.get_status_code()

    def on_message_complete(self) -> None:
        if self.status < HTTPStatus.OK:
            self.expect_message()  # A proxy may send informational responses before the final one.
        else:
            super().on_message_complete()


def _enable_keepalive(connected_socket: socket.socket) -> None:
    """A server that lost power closes nothing. Once it is back, it answers a probe with a reset."""
    connected_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (_TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connected_socket.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_INTERVAL_SECONDS)


class ConnectionPool:
    def __init__(self, base_url: str, trust: ServerTrust) -> None:
        url = urlsplit(base_url)
        self.host_header = url.netloc
        self.path_prefix = quote(url.path, safe="/%")
        self._tls_context = get_client_context(trust) if url.scheme == "https" else None
        self._host = url.hostname
        self._port = url.port or (443 if self._tls_context else 80)
        self._open_connections: set[ServerConnection] = set()
        # With the time after which each is no longer used, the most recent last.
        self._idle_connections: list[tuple[ServerConnection, float]] = []
        self._drain_tasks: set[asyncio.Task[None]] = set()

    def take_idle_connection(self) -> ServerConnection | None:
        while self._idle_connections:
            connection, expiry_time = self._idle_connections.pop()
            if connection.is_reusable and connection.loop.time() < expiry_time:
                connection.expect_message()
                return connection
            connection.transport.abort()
        return None

    def add_idle_connection(self, connection: ServerConnection) -> None:
        self._idle_connections.append((connection, connection.loop.time() + MAX_IDLE_SECONDS))

    def drain_connection(self, connection: ServerConnection) -> None:
        """Reuse a TLS connection after the response to its cancelled request.

        An overloaded server makes clients cancel, and their new handshakes would sustain the
        overload. See journal/separate-machines.md.
        """
        if self._tls_context is None:
            connection.transport.abort()
            return
        task = connection.loop.create_task(self._discard_response(connection))
        self._drain_tasks.add(task)
        task.add_done_callback(self._drain_tasks.discard)

    async def open_connection(self) -> ServerConnection:
        loop = asyncio.get_running_loop()
        connected_socket = await aiohappyeyeballs.start_connection(
            await loop.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM),
            happy_eyeballs_delay=_CONNECTION_ATTEMPT_DELAY_SECONDS,
        )
        # Otherwise the kernel takes megabytes at once, and a slow upload appears to stall.
        connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, BUFFER_BYTES)
        _enable_keepalive(connected_socket)
        if self._tls_context is None:
            create_connection = partial(ServerConnection, self._open_connections)
            return (await loop.create_connection(create_connection, sock=connected_socket))[1]
        stream = TlsStream(self._tls_context, self._host)
        await loop.create_connection(lambda: stream, sock=connected_socket)
        try:
            await stream.complete_client_handshake()
        except BaseException:
            stream.abort()
            raise
        stream.attach_protocol(connection := ServerConnection(self._open_connections))
        return connection

    def close(self) -> None:
        for task in self._drain_tasks:
            task.cancel()
        for connection in list(self._open_connections):
            connection.transport.abort()

    async def _discard_response(self, connection: ServerConnection) -> None:
        byte_count = 0
        with suppress(OSError):
            async with asyncio.timeout(DRAIN_TIMEOUT_SECONDS):
                await connection.wait_for_head()
                while byte_count <= MAX_DRAINED_BYTES:
                    if not (chunks := await connection.read_chunks(BUFFER_BYTES)):
                        self.add_idle_connection(connection)
                        return
                    byte_count += sum(map(len, chunks))
        connection.transport.abort()


class Exchange:
    """One request and its response. Use it inside `timeout`, which moving bytes postpone."""

    def __init__(self, pool: ConnectionPool, timeout_ms: int) -> None:
        self.timeout = asyncio.timeout(timeout_ms / 1000)
        self._pool = pool
        self._timeout_ms = timeout_ms
        self._is_connected = self._is_request_sent = False

    async def send_request(
        self,
        method: str,
        target: str,
        headers: dict[str, str],
        body: bytes,
        limit: BandwidthLimit | None,
    ) -> None:
        """Return once `status` and the response's headers have arrived."""
        pool = self._pool
        connection = pool.take_idle_connection() or await pool.open_connection()
        self._connection, self._is_connected = connection, True
        start_line = f"{method} {pool.path_prefix}{target} HTTP/1.1"
        head, view = (
            format_head(start_line, {"Host": pool.host_header, **headers}),
            memoryview(body),
        )
        # Progress is visible only between writes, so a long body takes short ones.
        unpaced_bytes = WRITE_CHUNK_BYTES if len(view) <= WRITE_CHUNK_BYTES else BUFFER_BYTES
        chunk_bytes = PACED_CHUNK_BYTES if limit else unpaced_bytes
        # A server can refuse a request before it has read the body.
        while (head or view) and not connection.has_head:
            chunk, view = view[:chunk_bytes], view[chunk_bytes:]
            if limit or not head:
                await self._record_progress(len(head) + len(chunk), limit)
            await connection.write_buffers(head, chunk)
            head = b""
        self._is_request_sent = not (head or view)
        await connection.wait_for_head()
        self.status = connection.status

    def get_header(self, lowercase_name: bytes) -> str:
        return self._connection.get_header(lowercase_name)

    async def read_body(self, max_bytes: int, limit: BandwidthLimit | None) -> bytes:
        connection, body_bytes = self._connection, 0
        body: list[bytes] = []
        while chunks := await connection.read_chunks(PACED_CHUNK_BYTES if limit else max_bytes):
            body += chunks
            body_bytes += (byte_count := sum(map(len, chunks)))
            if body_bytes > max_bytes:
                raise DecodingError(f"the reply exceeds the limit of {max_bytes} bytes")
            if limit or not connection.is_complete:
                await self._record_progress(byte_count, limit)
        return b"".join(body)

    def release_connection(self, *, may_drain: bool) -> None:
        """Keep the connection only if both messages are complete, so no reply is misattributed."""
        if not self._is_connected:
            return
        if self._is_request_sent and self._connection.is_complete and self._connection.is_reusable:
            self._pool.add_idle_connection(self._connection)
        elif self._is_request_sent and may_drain:
            self._pool.drain_connection(self._connection)
        else:
            self._connection.transport.abort()

    def describe_failure(self, error: Exception) -> str:
        if self.timeout.expired():
            return f"no progress for timeout_ms={self._timeout_ms}"
        if isinstance(error, ssl.SSLCertVerificationError):
            return f"its TLS certificate is not trusted for this run ({error.verify_message})"
        cause = str(error) or type(error).__name__
        return cause if self._is_connected else f"cannot connect ({cause})"

    async def _record_progress(self, byte_count: int, limit: BandwidthLimit | None) -> None:
        delay = limit.reserve_delay(byte_count) if limit else 0.0
        self.timeout.reschedule(self._connection.loop.time() + delay + self._timeout_ms / 1000)
        if listener := progress_listener.get():
            listener(1000 * delay)
        if delay:
            await asyncio.sleep(delay)
