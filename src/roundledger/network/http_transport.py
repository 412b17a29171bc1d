"""The `Transport` of volunteers, auditors, readers and the owner."""

from __future__ import annotations

import asyncio
import importlib
import re
import time
from collections.abc import Awaitable, Mapping
from datetime import UTC
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from typing import TYPE_CHECKING, Any, Self, cast
from urllib.parse import quote, urlsplit

from msgspec.structs import replace

from roundledger.network.bandwidth import BandwidthLimit
from roundledger.network.http_mapping import (
    CREDENTIAL_HEADER,
    MESSAGEPACK_TYPE,
    RANGE_FIELDS,
    RUN_HEADER,
    VERSION_HEADER,
    format_target,
)
from roundledger.network.tls import ServerTrust, is_loopback, normalize_url, select_valid_urls
from roundledger.protocol.api.reads import RunReply
from roundledger.protocol.api.stripes import ByteRange, RangeRead, WholeObjectRange
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE, decode, encode
from roundledger.protocol.errors import ConfigurationError, DecodingError
from roundledger.protocol.mirror import GET_MIRROR_OBJECT
from roundledger.protocol.replies import (
    ErrorReply,
    InvalidRequestError,
    NotFoundError,
    UnavailableError,
    WrongNodeError,
    build_error,
)
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Route
from roundledger.protocol.versions import PROTOCOL_VERSION

if TYPE_CHECKING:
    from aiohttp import ClientResponse, ClientSession

    from roundledger.network.http_client import Exchange

MAX_REPLY_BYTES = 256 * MEBIBYTE
MAX_ERROR_BYTES = MEBIBYTE
# A mirror may ignore a range for an object of up to this size.
MAX_MIRROR_BYTES = 64 * MEBIBYTE
# A proxy's longer Retry-After is shortened to this.
MAX_RETRY_AFTER_SECONDS = 60
_CLOSE_GRACE_SECONDS = 0.05
_RANGE_STATUSES = (
    HTTPStatus.OK,
    HTTPStatus.PARTIAL_CONTENT,
    HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
)
_CONTENT_RANGE = re.compile(r"bytes (?:([0-9]{1,18})-[0-9]{1,18}|\*)/([0-9]{1,18})")


class HttpTransport:
    """Keeps connections alive, follows no redirect, and obeys `HTTPS_PROXY` and `NO_PROXY`.

    A node that cannot be reached, authenticated or understood raises `UnavailableError`. So does a
    node of another role or, with `run_id`, of another run.
    """

    def __init__(
        self,
        node_urls: Mapping[str, str],
        trust: ServerTrust,
        *,
        run_id: Digest | None = None,
        credential: str | None = None,
        upload_bytes_per_second: float | None = None,
        download_bytes_per_second: float | None = None,
    ) -> None:
        self.run_id = run_id
        self.credential = credential
        self.node_urls: dict[str, str] = {}
        self._alternative_urls: dict[str, str] = {}
        self._answered_urls: set[str] = set()
        self.add_node_urls(node_urls)
        self._trust = trust
        self._upload_limit = _create_limit(upload_bytes_per_second)
        self.download_limit = _create_limit(download_bytes_per_second)
        self._sessions: dict[str, ClientSession] = {}
        self._drain_tasks: set[asyncio.Task[Any]] = set()

    async def __aenter__(self) -> Self:
        # Within the first call, this delay would look like a pause and restart its retry timeout.
        importlib.import_module("roundledger.network.http_client")
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    def add_node_urls(self, node_urls: Mapping[str, str]) -> None:
        """Learn further URLs. A known node alternates between its two whenever one fails."""
        for node_name, url in node_urls.items():
            base_url = normalize_url(url)
            if self.node_urls.setdefault(node_name, base_url) != base_url:
                self._alternative_urls[node_name] = base_url

    def replace_node_urls(self, node_urls: Mapping[str, str]) -> None:
        for node_name, url in node_urls.items():
            self.node_urls[node_name] = normalize_url(url)
            self._alternative_urls.pop(node_name, None)

    async def close(self) -> None:
        """Close all connections. A later call opens new ones."""
        if self._drain_tasks:
            # uvloop logs an error if a handshake is cancelled just as its connection is reset.
            await asyncio.wait(self._drain_tasks, timeout=_CLOSE_GRACE_SECONDS)
        for task in self._drain_tasks:
            task.cancel()
        sessions, self._sessions = self._sessions, {}
        await asyncio.gather(*(session.close() for session in sessions.values()))

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        # Importing aiohttp takes 0.2 s, which a command that makes no request does not pay.
        from roundledger.network import http_client

        route = endpoint.route
        if route is None:
            raise InvalidRequestError(f"only nodes can call {endpoint.name}")
        if endpoint is GET_MIRROR_OBJECT:
            return cast(ReplyT, await self._read_mirror(node_name, request, timeout_ms))
        base_url = self.node_urls.get(node_name)
        if base_url is None:
            raise WrongNodeError(f"the URL of node {node_name!r} is unknown")
        if base_url not in self._sessions:
            self._sessions[base_url] = http_client.create_session(base_url, self._trust)
        exchange = http_client.Exchange(self._sessions[base_url], timeout_ms)
        reply = self._run_exchange(exchange, base_url, route, request, endpoint.reply_type)
        try:
            # Drained bytes would bypass a download limit.
            if self.download_limit is None:
                return await self._drain_if_cancelled(exchange, reply)
            return await reply
        except asyncio.CancelledError:
            # At a silent address, every call may be cancelled before its timeout.
            if base_url not in self._answered_urls:
                self._switch_url(node_name, base_url)
            raise
        except WrongNodeError as error:
            self._switch_url(node_name, base_url)
            error.args = (f"{node_name} at {base_url}: {error}",)
            raise
        except http_client.EXCHANGE_ERRORS as error:
            self._switch_url(node_name, base_url)
            raise _build_failure(f"{node_name} at {base_url}", exchange, error) from error

    async def _read_mirror(self, url: str, read: Any, timeout_ms: int) -> ByteRange:
        """A mirror has a certificate of a public authority, and learns nothing of the caller."""
        from roundledger.network import http_client

        try:
            base_url = normalize_url(url)
        except ConfigurationError as error:
            raise UnavailableError(f"the mirror's {error}") from error
        # A key of its own, because a node with this URL would be verified otherwise.
        if (key := f"mirror {base_url}") not in self._sessions:
            self._sessions[key] = http_client.create_session(base_url, None)
        exchange = http_client.Exchange(self._sessions[key], timeout_ms)
        object_url = f"{base_url}/{quote(read.object_name)}"
        try:
            async with exchange.timeout:
                response = await exchange.send_request(
                    "GET", object_url, _build_range_header(read), None, None
                )
                if response.status == HTTPStatus.NOT_FOUND:
                    raise NotFoundError(f"the mirror has no object {read.object_name}")
                if response.status not in _RANGE_STATUSES:
                    raise _UntypedReplyError(response)
                max_bytes = max(read.max_bytes or 0, MAX_MIRROR_BYTES)
                max_bytes = min(max_bytes, read.object_bytes or max_bytes)
                return await self._read_range(exchange, response, read, max_bytes)
        except http_client.EXCHANGE_ERRORS as error:
            raise _build_failure(f"the mirror at {base_url}", exchange, error) from error
        finally:
            exchange.release_connection()

    def _switch_url(self, node_name: str, failed_url: str) -> None:
        if self.node_urls[node_name] == failed_url and node_name in self._alternative_urls:
            self.node_urls[node_name] = self._alternative_urls[node_name]
            self._alternative_urls[node_name] = failed_url

    async def _drain_if_cancelled(self, exchange: Exchange, reply: Awaitable[ReplyT]) -> ReplyT:
        # The traceback of an error refers to the task, through the exchange's timeout. If the task
        # kept that error, the transferred bytes would stay until a full garbage collection.
        errors: list[BaseException] = []

        async def receive_reply() -> ReplyT | None:
            try:
                return await reply
            except (Exception, asyncio.CancelledError) as error:
                errors.append(error)
                return None

        task = asyncio.create_task(receive_reply())
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            timer = task.get_loop().call_later(exchange.start_draining(), task.cancel)

            def finish_draining(_: object) -> None:
                timer.cancel()
                self._drain_tasks.remove(task)
                errors.clear()

            self._drain_tasks.add(task)
            task.add_done_callback(finish_draining)
            raise
        if errors:
            raise errors.pop()
        return cast(ReplyT, task.result())

    async def _run_exchange(
        self,
        exchange: Exchange,
        base_url: str,
        route: Route,
        request: Any,
        reply_type: type[ReplyT],
    ) -> ReplyT:
        method, target, headers, body = build_request(route, request)
        if self.run_id:
            headers[RUN_HEADER] = self.run_id.hex()
        if self.credential and (method == "POST" or route.immutable):
            headers[CREDENTIAL_HEADER] = self.credential
        try:
            async with exchange.timeout:
                response = await exchange.send_request(
                    method, base_url + target, headers, body, self._upload_limit
                )
                self._answered_urls.add(base_url)
                if route.immutable and response.status in _RANGE_STATUSES:
                    return cast(ReplyT, await self._read_range(exchange, response, request))
                reply = await self._read_reply(exchange, response, reply_type)
        finally:
            exchange.release_connection()
        if isinstance(reply, RunReply):
            return cast(ReplyT, self._learn_node_urls(base_url, reply))
        return reply

    def _learn_node_urls(self, base_url: str, reply: RunReply) -> RunReply:
        """`node_urls` is unsigned, so a remote replica must not name this machine's ports.

        Over https, only a server that the client trusts receives a request.
        """
        urls = select_valid_urls(reply.node_urls)
        if not is_loopback(urlsplit(base_url).hostname or ""):
            urls = {
                name: url for name, url in urls.items() if normalize_url(url).startswith("https:")
            }
        if self.run_id:  # The reply names the nodes that orders added.
            self.add_node_urls({name: urls[name] for name in urls if name not in self.node_urls})
        return replace(reply, node_urls=urls)

    async def _read_reply(
        self, exchange: Exchange, response: ClientResponse, reply_type: type[ReplyT]
    ) -> ReplyT:
        if not response.headers.get("Content-Type", "").startswith(MESSAGEPACK_TYPE):
            raise _UntypedReplyError(response)
        if response.status != HTTPStatus.OK:
            body = await exchange.read_body(MAX_ERROR_BYTES, self.download_limit)
            raise build_error(decode(body, ErrorReply))
        return decode(await exchange.read_body(MAX_REPLY_BYTES, self.download_limit), reply_type)

    async def _read_range(
        self,
        exchange: Exchange,
        response: ClientResponse,
        read: RangeRead,
        max_bytes: int = MAX_REPLY_BYTES,
    ) -> ByteRange:
        if response.status == HTTPStatus.OK:
            # A cache may ignore the range and send the whole object.
            body = await exchange.read_body(max_bytes, self.download_limit)
            data = memoryview(body)[read.offset :][: read.max_bytes]
            if len(data) == len(body):
                return ByteRange(data, len(body))
            return WholeObjectRange(data, len(body), whole_data=memoryview(body))
        match = _CONTENT_RANGE.fullmatch(response.headers.get("Content-Range", ""))
        if match is None or int(match[1] or read.offset) != read.offset:
            raise DecodingError(f"Content-Range does not start at offset={read.offset}")
        if match[1] is None:
            return ByteRange(memoryview(b""), int(match[2]))
        body = await exchange.read_body(read.max_bytes or max_bytes, self.download_limit)
        return ByteRange(memoryview(body), int(match[2]))


class _UntypedReplyError(DecodingError):
    """A proxy or a cache answered instead of the node."""

    def __init__(self, response: ClientResponse) -> None:
        super().__init__(f"HTTP status {response.status} without a typed reply")
        self.headers = response.headers


def _build_failure(server_name: str, exchange: Exchange, error: Exception) -> UnavailableError:
    return UnavailableError(
        f"{server_name}: {exchange.describe_failure(error)}",
        retry_after_ms=_parse_retry_after_ms(getattr(error, "headers", None) or {}),
    )


def _parse_retry_after_ms(headers: Mapping[str, str]) -> int | None:
    value = headers.get("Retry-After", "").strip()
    if re.fullmatch(r"[0-9]{1,9}", value):
        seconds = float(value)
    else:
        try:
            date = parsedate_to_datetime(value)
        except (ValueError, OverflowError):
            return None
        seconds = max(0, date.replace(tzinfo=date.tzinfo or UTC).timestamp() - time.time())
    return int(1000 * min(seconds, MAX_RETRY_AFTER_SECONDS))


def _create_limit(bytes_per_second: float | None) -> BandwidthLimit | None:
    return None if bytes_per_second is None else BandwidthLimit(bytes_per_second)


def build_request(route: Route, request: Any) -> tuple[str, str, dict[str, str], bytes | None]:
    """Return the method, target, headers and body."""
    headers = {"Accept": MESSAGEPACK_TYPE, VERSION_HEADER: str(PROTOCOL_VERSION)}
    if route.method == "POST":
        return "POST", route.path, headers | {"Content-Type": MESSAGEPACK_TYPE}, encode(request)
    if not route.immutable:
        return "GET", format_target(route.path, request, ()), headers, None
    headers |= _build_range_header(request)
    return "GET", format_target(route.path, request, RANGE_FIELDS), headers, None


def _build_range_header(read: RangeRead) -> dict[str, str]:
    if read.max_bytes:
        return {"Range": f"bytes={read.offset}-{read.offset + read.max_bytes - 1}"}
    return {"Range": f"bytes={read.offset}-"} if read.offset else {}
