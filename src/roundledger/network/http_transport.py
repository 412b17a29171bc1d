"""The `Transport` of volunteers, auditors, readers and the owner."""

import asyncio
import re
from collections.abc import AsyncIterator, Awaitable, Mapping
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any, Self, cast

import aiohttp
from yarl import URL

from roundledger.network.bandwidth import PACED_CHUNK_BYTES, BandwidthLimit
from roundledger.network.http_mapping import MESSAGEPACK_TYPE, RANGE_FIELDS, format_target
from roundledger.network.settings import MEBIBYTE
from roundledger.network.tls import ServerTrust, get_client_context, normalize_url
from roundledger.protocol.api.stripes import ByteRange, RangeRead
from roundledger.protocol.encoding import decode, encode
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
# Shorter than the servers' default `idle_timeout_ms`, so that the client closes first.
KEEPALIVE_SECONDS = 840
_UPLOAD_CHUNK_BYTES = 256 * 1024
_READ_BUFFER_BYTES = 256 * 1024
_RANGE_STATUSES = (
    HTTPStatus.OK,
    HTTPStatus.PARTIAL_CONTENT,
    HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
)
_CONTENT_RANGE = re.compile(r"bytes (?:([0-9]{1,18})-[0-9]{1,18}|\*)/([0-9]{1,18})")


@dataclass(slots=True)
class _Progress:
    """Postpones the timeout of one call whenever bytes move."""

    timeout: asyncio.Timeout
    timeout_seconds: float
    is_finished: bool = False

    async def record_bytes(self, byte_count: int, limit: BandwidthLimit | None) -> None:
        delay = limit.reserve_delay(byte_count) if limit else 0.0
        # aiohttp sends a body from another task, which can outlive the call.
        if not self.is_finished and not self.timeout.expired():
            now = asyncio.get_running_loop().time()
            self.timeout.reschedule(now + delay + self.timeout_seconds)
        if delay:
            await asyncio.sleep(delay)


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
        self._session: aiohttp.ClientSession | None = None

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
        session, self._session = self._session, None
        if session is not None:
            await session.close()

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
        progress = _Progress(asyncio.timeout(timeout_ms / 1000), timeout_ms / 1000)
        try:
            async with (
                progress.timeout,
                await self._send(base_url, route, request, progress) as response,
            ):
                if route.immutable and response.status in _RANGE_STATUSES:
                    read = cast(RangeRead, request)
                    return cast(ReplyT, await self._receive_range(response, read, progress))
                if response.content_type != MESSAGEPACK_TYPE:
                    raise DecodingError(f"HTTP status {response.status} without a typed reply")
                if response.status != HTTPStatus.OK:
                    body = await self._receive_body(response, MAX_ERROR_BYTES, progress)
                    raise build_error(decode(body, ErrorReply))
                body = await self._receive_body(response, MAX_REPLY_BYTES, progress)
                return decode(body, endpoint.reply_type)
        except (aiohttp.ClientError, OSError, DecodingError) as error:
            expired = progress.timeout.expired()
            cause = (
                f"no progress for timeout_ms={timeout_ms}" if expired else _describe_error(error)
            )
            raise UnavailableError(f"{node_name} at {base_url}: {cause}") from error
        finally:
            progress.is_finished = True

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=KEEPALIVE_SECONDS),
                cookie_jar=aiohttp.DummyCookieJar(),
                timeout=aiohttp.ClientTimeout(),
                skip_auto_headers=("Accept-Encoding", "User-Agent"),
                auto_decompress=False,
                read_bufsize=PACED_CHUNK_BYTES if self._download_limit else _READ_BUFFER_BYTES,
            )
        return self._session

    def _send(
        self, base_url: str, route: Route, request: Any, progress: _Progress
    ) -> Awaitable[aiohttp.ClientResponse]:
        headers = {"Accept": MESSAGEPACK_TYPE}
        data: bytes | AsyncIterator[memoryview] | None = None
        if route.method == "POST":
            target, body = route.path, encode(request)
            headers |= {"Content-Type": MESSAGEPACK_TYPE, "Content-Length": str(len(body))}
            is_streamed = self._upload_limit or len(body) > _UPLOAD_CHUNK_BYTES
            data = self._stream_body(body, progress) if is_streamed else body
        elif route.immutable:
            target = format_target(route.path, request, RANGE_FIELDS)
            if request.max_bytes:
                last_offset = request.offset + request.max_bytes - 1
                headers["Range"] = f"bytes={request.offset}-{last_offset}"
            elif request.offset:
                headers["Range"] = f"bytes={request.offset}-"
        else:
            target = format_target(route.path, request, ())
        return self._get_session().request(
            route.method,
            URL(base_url + target, encoded=True),
            data=data,
            headers=headers,
            allow_redirects=False,
            ssl=get_client_context(self._trust) if base_url.startswith("https") else True,
        )

    async def _stream_body(self, body: bytes, progress: _Progress) -> AsyncIterator[memoryview]:
        chunk_bytes = PACED_CHUNK_BYTES if self._upload_limit else _UPLOAD_CHUNK_BYTES
        for offset in range(0, len(body), chunk_bytes):
            chunk = memoryview(body)[offset : offset + chunk_bytes]
            await progress.record_bytes(len(chunk), self._upload_limit)
            yield chunk

    async def _receive_body(
        self, response: aiohttp.ClientResponse, max_bytes: int, progress: _Progress
    ) -> bytes:
        chunks, byte_count = [], 0
        while chunk := await response.content.readany():
            chunks.append(chunk)
            byte_count += len(chunk)
            if byte_count > max_bytes:
                raise DecodingError(f"the reply exceeds the limit of {max_bytes} bytes")
            if self._download_limit or not response.content.at_eof():
                await progress.record_bytes(len(chunk), self._download_limit)
        return b"".join(chunks)

    async def _receive_range(
        self, response: aiohttp.ClientResponse, read: RangeRead, progress: _Progress
    ) -> ByteRange:
        if response.status == HTTPStatus.OK:
            # A cache may ignore the range and send the whole object.
            body = await self._receive_body(response, MAX_REPLY_BYTES, progress)
            return ByteRange(memoryview(body)[read.offset :][: read.max_bytes], len(body))
        match = _CONTENT_RANGE.fullmatch(response.headers.get("Content-Range", ""))
        if match is None or int(match[1] or read.offset) != read.offset:
            raise DecodingError(f"Content-Range does not start at offset={read.offset}")
        if match[1] is None:
            return ByteRange(memoryview(b""), int(match[2]))
        body = await self._receive_body(response, read.max_bytes or MAX_REPLY_BYTES, progress)
        return ByteRange(memoryview(body), int(match[2]))


def _create_limit(bytes_per_second: float | None) -> BandwidthLimit | None:
    return None if bytes_per_second is None else BandwidthLimit(bytes_per_second)


def _describe_error(error: Exception) -> str:
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        return f"its TLS certificate is not trusted for this run ({error.certificate_error})"
    if isinstance(error, aiohttp.ClientConnectorError):
        return f"cannot connect ({error.os_error!s})"
    return str(error) or type(error).__name__
