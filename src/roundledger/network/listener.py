"""Accepts connections, and counts each against its address's share before its TLS handshake.

`loop.create_server` tells a protocol of a connection only after the handshake, so it cannot limit
the number of unfinished ones, or their pace.
"""

import asyncio
import ipaddress
import logging
import socket
import ssl
from collections.abc import AsyncIterable, Callable

from roundledger.network.connection_permits import ConnectionPermit, PermitTable
from roundledger.network.scheduler import FairScheduler
from roundledger.network.sockets import limit_unsent_bytes
from roundledger.network.tls import check_listener
from roundledger.network.tls_stream import StreamProtocol, TlsStream

# The kernel lowers this to net.core.somaxconn.
LISTEN_BACKLOG = 65_535
_MAX_ACCEPTS_PER_ITERATION = 100
# Consensus heartbeats must pass during a burst of handshakes.
_MAX_HANDSHAKES_PER_ITERATION = 8
_HANDSHAKE_MS_PER_ITERATION = 30
# The kernel would otherwise hold megabytes, which no limit counts, for each stalled reader.
_MAX_UNSENT_BYTES = 256 * 1024
_ACCEPT_RETRY_SECONDS = 1
# One subscriber controls a whole IPv6 prefix of this length.
_IPV6_PREFIX_BITS = 64

# A bound socket, or the connections that another process has accepted.
ConnectionSource = socket.socket | AsyncIterable[socket.socket]

logger = logging.getLogger(__name__)


class Listener:
    """Once its connection is made, a protocol from `create_protocol` must release the permit."""

    def __init__(
        self,
        create_protocol: Callable[[ConnectionPermit], StreamProtocol],
        max_connections: int,
        handshake_timeout_ms: int,
        evict_idle_connection: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self._permits = PermitTable(max_connections, evict_idle_connection)
        self.share = self._permits.share
        self.refused_count = 0
        # Replacing it affects only later connections.
        self.tls_context: ssl.SSLContext | None = None
        # Returns whether it has taken a new connection, which another process then serves.
        self.divert_connection: Callable[[socket.socket], bool] = lambda _: False
        self._tasks = asyncio.TaskGroup()
        self._create_protocol = create_protocol
        self._timeout_seconds = handshake_timeout_ms / 1000
        self._scheduler = FairScheduler(_MAX_HANDSHAKES_PER_ITERATION, _HANDSHAKE_MS_PER_ITERATION)

    async def serve(self, source: ConnectionSource, tls_context: ssl.SSLContext | None) -> None:
        """Accept connections until cancelled, then close `source` if it is a bound socket."""
        self.tls_context = tls_context
        async with asyncio.TaskGroup() as self._tasks:
            if isinstance(source, socket.socket):
                with source:
                    await self._accept_connections(source)
            else:
                async for connection in source:
                    self.adopt_connection(connection)

    def count_connections(self) -> int:
        return self.share.used + self._permits.evicted_count

    def adopt_connection(self, connection: socket.socket) -> None:
        """Serve a connection that was diverted. Call this during `serve`."""
        try:
            host, *_ = connection.getpeername()
        except OSError:  # The client has reset it.
            connection.close()
        else:
            self._admit_connection(connection, host)

    async def _accept_connections(self, bound_socket: socket.socket) -> None:
        check_listener(bound_socket, is_encrypted=self.tls_context is not None)
        bound_socket.setblocking(False)
        bound_socket.listen(LISTEN_BACKLOG)
        while True:
            await wait_until_readable(bound_socket)
            try:
                for _ in range(_MAX_ACCEPTS_PER_ITERATION):
                    connection, (host, *_) = bound_socket.accept()
                    if not self.divert_connection(connection):
                        self._admit_connection(connection, host)
            except (BlockingIOError, ConnectionError):
                continue
            except OSError as error:
                logger.warning("cannot accept connections: %s", error)
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)

    def _admit_connection(self, connection: socket.socket, host: str) -> None:
        if permit := self._permits.acquire_permit(_group_address(host), connection):
            self._tasks.create_task(self._open_connection(connection, self.tls_context, permit))
        else:
            self.refused_count += 1
            connection.close()

    async def _open_connection(
        self,
        connection: socket.socket,
        tls_context: ssl.SSLContext | None,
        permit: ConnectionPermit,
    ) -> None:
        try:
            limit_unsent_bytes(connection, _MAX_UNSENT_BYTES)
            if tls_context:
                await self._open_tls_connection(connection, tls_context, permit)
            else:
                await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: self._create_protocol(permit), connection
                )
        except Exception as error:  # One connection's failure must not end the listener.
            if not isinstance(error, OSError):
                logger.exception("cannot open a connection from %s", permit.address)
            permit.release()

    async def _open_tls_connection(
        self, connection: socket.socket, tls_context: ssl.SSLContext, permit: ConnectionPermit
    ) -> None:
        loop, stream = asyncio.get_running_loop(), TlsStream(tls_context)
        await loop.connect_accepted_socket(lambda: stream, connection)
        try:
            async with asyncio.timeout(self._timeout_seconds):
                await stream.complete_handshake(self._scheduler, permit.address)
            stream.attach_protocol(self._create_protocol(permit))
        except BaseException:
            stream.close()
            raise


async def wait_until_readable(source: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(source, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(source)


def _group_address(host: str) -> str:
    if ":" not in host:
        return host
    address = ipaddress.IPv6Address(host)
    prefix = ipaddress.IPv6Network((int(address), _IPV6_PREFIX_BITS), strict=False)
    return str(address.ipv4_mapped or prefix)
