"""The `Transport` of volunteers, auditors, readers and the owner."""

import asyncio
import re
from collections.abc import Mapping
from http import HTTPStatus
from typing import Any, Self, cast

from roundledger.network.bandwidth import BandwidthLimit
from roundledger.network.http_client import ConnectionPool, Exchange
from roundledger.network.http_mapping import MESSAGEPACK_TYPE, RANGE_FIELDS, format_target
from roundledger.network.tls import ServerTrust, normalize_url
from roundledger.protocol.api.stripes import ByteRange, RangeRead
from roundledger.protocol.encoding import MEBIBYTE, decode, encode
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.replies import (
    ErrorReply,
    InvalidRequestError,
    UnavailableError,
    build_error,
)
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Route

MAX_REPLY_BYTES = 256 * MEBIBYTE
MAX_ERROR_BYTES = MEBIBYTE
_RANGE_STATUSES = (
    HTTPStatus.OK,
    HTTPStatus.PARTIAL_CONTENT,
    HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
)
_CONTENT_RANGE = re.compile(r"bytes (?:([0-9]{1,18})-[0-9]{1,18}|\*)/([0-9]{1,18})")


class HttpTransport:
    """Keeps connections alive, follows no redirect and uses no proxy.

    A node that cannot be reached, authenticated or understood raises `UnavailableError`.
    """

    def __init__(
        self,
        node_urls: Mapping[str, str],
        trust: ServerTrust,
        *,
        upload_bytes_per_second: float | None = None,
        download_bytes_per_second: float | None = None,
    ) -> None:
        self.node_urls: dict[str, str] = {}
        self.add_node_urls(node_urls)
        self._trust = trust
        self._upload_limit = _create_limit(upload_bytes_per_second)
        self._download_limit = _create_limit(download_bytes_per_second)
        self._pools: dict[str, ConnectionPool] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    def add_node_urls(self, node_urls: Mapping[str, str]) -> None:
        """Learn the URLs of further nodes. Known names keep theirs."""
        for node_name, url in node_urls.items():
            if node_name not in self.node_urls:
                self.node_urls[node_name] = normalize_url(url)

    async def close(self) -> None:
        """Close all connections. A later call opens new ones."""
        while self._pools:
            self._pools.popitem()[1].close()
        await asyncio.sleep(0)  # The event loop closes the sockets in its next iteration.

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        route = endpoint.route
        if route is None:
            raise InvalidRequestError(f"only nodes can call {endpoint.name}")
        base_url = self.node_urls.get(node_name)
        if base_url is None:
            raise UnavailableError(f"the URL of node {node_name!r} is unknown")
        if base_url not in self._pools:
            self._pools[base_url] = ConnectionPool(base_url, self._trust)
        exchange, may_drain = Exchange(self._pools[base_url], timeout_ms), False
        try:
            async with exchange.timeout:
                await exchange.send_request(*_build_request(route, request), self._upload_limit)
                if route.immutable and exchange.status in _RANGE_STATUSES:
                    return cast(ReplyT, await self._read_range(exchange, cast(RangeRead, request)))
                return await self._read_reply(exchange, endpoint.reply_type)
        except (OSError, DecodingError) as error:
            raise UnavailableError(
                f"{node_name} at {base_url}: {exchange.describe_failure(error)}"
            ) from error
        except asyncio.CancelledError:
            may_drain = self._download_limit is None  # Drained bytes would bypass the limit.
            raise
        finally:
            exchange.release_connection(may_drain=may_drain)

    async def _read_reply(self, exchange: Exchange, reply_type: type[ReplyT]) -> ReplyT:
        if not exchange.get_header(b"content-type").startswith(MESSAGEPACK_TYPE):
            raise DecodingError(f"HTTP status {exchange.status} without a typed reply")
        if exchange.status != HTTPStatus.OK:
            body = await exchange.read_body(MAX_ERROR_BYTES, self._download_limit)
            raise build_error(decode(body, ErrorReply))
        return decode(await exchange.read_body(MAX_REPLY_BYTES, self._download_limit), reply_type)

    async def _read_range(self, exchange: Exchange, read: RangeRead) -> ByteRange:
        if exchange.status == HTTPStatus.OK:
            # A cache may ignore the range and send the whole object.
            body = await exchange.read_body(MAX_REPLY_BYTES, self._download_limit)
            return ByteRange(memoryview(body)[read.offset :][: read.max_bytes], len(body))
        match = _CONTENT_RANGE.fullmatch(exchange.get_header(b"content-range"))
        if match is None or int(match[1] or read.offset) != read.offset:
            raise DecodingError(f"Content-Range does not start at offset={read.offset}")
        if match[1] is None:
            return ByteRange(memoryview(b""), int(match[2]))
        body = await exchange.read_body(read.max_bytes or MAX_REPLY_BYTES, self._download_limit)
        return ByteRange(memoryview(body), int(match[2]))


def _create_limit(bytes_per_second: float | None) -> BandwidthLimit | None:
    return None if bytes_per_second is None else BandwidthLimit(bytes_per_second)


def _build_request(route: Route, request: Any) -> tuple[str, str, dict[str, str], bytes]:
    """Return the method, target, headers and body."""
    headers = {"Accept": MESSAGEPACK_TYPE}
    if route.method == "POST":
        body = encode(request)
        headers |= {"Content-Type": MESSAGEPACK_TYPE, "Content-Length": str(len(body))}
        return "POST", route.path, headers, body
    if not route.immutable:
        return "GET", format_target(route.path, request, ()), headers, b""
    if request.max_bytes:
        headers["Range"] = f"bytes={request.offset}-{request.offset + request.max_bytes - 1}"
    elif request.offset:
        headers["Range"] = f"bytes={request.offset}-"
    return "GET", format_target(route.path, request, RANGE_FIELDS), headers, b""
