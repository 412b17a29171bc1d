"""A minimal HTTP/1.1 client, whose connections all lean participants of a process share."""

import asyncio
import itertools
import sys
from collections import defaultdict
from collections.abc import Mapping
from http import HTTPStatus
from typing import cast
from urllib.parse import SplitResult, urlsplit

import httptools

from roundledger.network.http_mapping import CREDENTIAL_HEADER
from roundledger.network.http_stream import format_headers
from roundledger.network.http_transport import build_request
from roundledger.network.tls import ServerTrust, get_client_context
from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.replies import ErrorReply, UnavailableError, build_error
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Route

# A node gives one address only half of its connections and requests, and a real fleet has many.
# Linux treats all of 127.0.0.0/8 as local.
_LOOPBACK_SOURCES = [(f"127.0.1.{number}", 0) for number in range(1, 65)]


class _Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.is_reusable = True
        self._parser = httptools.HttpResponseParser(self)
        self._chunks: list[bytes] = []
        self._reply: asyncio.Future[tuple[int, bytes]] | None = None

    async def exchange(self, head: bytes, body: bytes, timeout_ms: int) -> tuple[int, bytes]:
        """Return the reply's status and body, or raise `OSError`."""
        loop = asyncio.get_running_loop()
        self._reply = loop.create_future()
        timer = loop.call_later(timeout_ms / 1000, self.abort, f"no reply within {timeout_ms} ms")
        self._transport.writelines((head, body))
        try:
            return await self._reply
        except asyncio.CancelledError:
            self.abort("the request was cancelled")
            raise
        finally:
            timer.cancel()

    def abort(self, reason: str) -> None:
        self.is_reusable = False
        self._transport.abort()
        if self._reply and not self._reply.done():
            self._reply.set_exception(ConnectionError(reason))

    # Called by the event loop and by the parser.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.abort(f"the connection was closed ({exc})")

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError as error:
            self.abort(f"malformed HTTP: {error}")

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)

    def on_message_complete(self) -> None:
        self.is_reusable &= self._parser.should_keep_alive()
        if self._reply and not self._reply.done():
            self._reply.set_result((self._parser.get_status_code(), b"".join(self._chunks)))
        self._chunks.clear()


class ConnectionPool:
    """Each request in flight has a connection of its own, so a waiting poll occupies one."""

    def __init__(self, node_urls: Mapping[str, str], trust: ServerTrust) -> None:
        self._urls: dict[str, SplitResult] = {}
        self._head_formats: dict[str, bytes] = {}
        self.replace_node_urls(node_urls)
        self._trust = trust
        self._loopback_sources = itertools.cycle(_LOOPBACK_SOURCES)
        self._idle_connections: defaultdict[str, list[_Connection]] = defaultdict(list)

    def replace_node_urls(self, node_urls: Mapping[str, str]) -> None:
        for name, text in node_urls.items():
            url = self._urls[name] = urlsplit(text)
            head = f"%b {url.path}%b HTTP/1.1\r\nHost: {url.netloc}\r\n"
            self._head_formats[name] = head.encode() + b"%bContent-Length: %d\r\n\r\n"

    def close(self) -> None:
        for connections in self._idle_connections.values():
            while connections:
                connections.pop().abort("the pool was closed")

    async def send_request(
        self, node_name: str, route: Route, request: object, credential: str, timeout_ms: int
    ) -> tuple[int, bytes]:
        method, target, headers, body = build_request(route, request)
        headers[CREDENTIAL_HEADER] = credential
        fields = method.encode(), target.encode(), format_headers(headers), len(body or b"")
        idle = self._idle_connections[node_name]
        while idle and not idle[-1].is_reusable:
            idle.pop()
        connection = idle.pop() if idle else await self._connect(node_name, timeout_ms)
        head = self._head_formats[node_name] % fields
        reply = await connection.exchange(head, body or b"", timeout_ms)
        if connection.is_reusable:
            idle.append(connection)
        else:
            connection.abort("the node does not keep the connection")
        return reply

    async def _connect(self, node_name: str, timeout_ms: int) -> _Connection:
        if (url := self._urls.get(node_name)) is None:
            raise ConnectionError("its URL is not known yet")
        context = get_client_context(self._trust) if url.scheme == "https" else None
        is_local = sys.platform == "linux" and url.hostname == "127.0.0.1"
        async with asyncio.timeout(timeout_ms / 1000):
            _, connection = await asyncio.get_running_loop().create_connection(
                _Connection,
                url.hostname or "",
                url.port or (443 if context else 80),
                ssl=context,
                local_addr=next(self._loopback_sources) if is_local else None,
            )
        return connection


class LeanTransport:
    """The `Transport` of one key. It reads only whole objects, and obeys no proxy setting."""

    def __init__(self, pool: ConnectionPool, credential: str) -> None:
        self._pool = pool
        self._credential = credential

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        route = cast(Route, endpoint.route)
        try:
            status, body = await self._pool.send_request(
                node_name, route, request, self._credential, timeout_ms
            )
            if status != HTTPStatus.OK:
                raise build_error(decode(body, ErrorReply))
            if route.immutable:
                return cast(ReplyT, ByteRange(memoryview(body), len(body)))
            return decode(body, endpoint.reply_type)
        except (OSError, DecodingError) as error:
            raise UnavailableError(f"{node_name}: {error!r}") from error
