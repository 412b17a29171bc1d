"""Client connections: their count, their request rate, their deadlines and their typed errors."""

import asyncio
import ipaddress
import logging
import math
from collections import Counter
from collections.abc import Callable
from typing import cast

import msgspec
from aiohttp import web

from roundledger.network.fair_share import FairShare
from roundledger.network.http_mapping import MESSAGEPACK_TYPE
from roundledger.network.settings import HttpSettings
from roundledger.protocol.encoding import convert_to_json, encode
from roundledger.protocol.replies import (
    InvalidRequestError,
    Position,
    RequestError,
    UnavailableError,
)

MAX_HEADER_COUNT = 48
MAX_LINE_BYTES = 4096
READ_BUFFER_BYTES = 64 * 1024
DEFAULT_RETRY_AFTER_MS = 1000
# A request over the rate limit waits for the next second. Refusing it at once would cost as much
# as answering it, and would let the client send the next one sooner.
_RATE_WAIT_MS = 1500
# One subscriber controls a whole IPv6 prefix of this length.
_IPV6_PREFIX_BITS = 64

logger = logging.getLogger(__name__)


def encode_reply(request: web.BaseRequest, reply: object) -> tuple[bytes, dict[str, str]]:
    """Return the body and headers of a mutable reply, in the format that the client accepts."""
    if MESSAGEPACK_TYPE in request.headers.get("Accept", ""):
        return encode(reply), {"Content-Type": MESSAGEPACK_TYPE, "Cache-Control": "no-store"}
    return msgspec.json.encode(convert_to_json(reply)) + b"\n", {
        "Content-Type": "application/json",
        "Cache-Control": "no-store",
        "X-Content-Type-Options": "nosniff",
    }


class ClientLimits:
    """The state that all connections of one server share."""

    def __init__(self, settings: HttpSettings, get_position: Callable[[], Position]) -> None:
        self.settings = settings
        self.connections: set[ClientConnection] = set()
        self.connection_share = FairShare(settings.max_connections)
        self.request_share = FairShare(settings.max_requests_per_second)
        self.upload_share = FairShare(settings.max_upload_bytes)
        self.download_share = FairShare(settings.max_download_bytes)
        self.counters: Counter[str] = Counter()
        self._get_position = get_position

    async def run(self) -> None:
        """Start each rate window and enforce deadlines, which is cheaper than a timer each."""
        loop = asyncio.get_running_loop()
        while True:
            # Taken before the sleep, so that a pause of this process does not count as a stall.
            cutoff = loop.time()
            await asyncio.sleep(1)
            self.request_share.release_all()
            for connection in [item for item in self.connections if item.deadline < cutoff]:
                self.counters["timed_out_connections"] += 1
                connection.abort()

    async def wait_for_rate(self, address: str) -> None:
        if not await self.request_share.acquire(address, 1, timeout_ms=_RATE_WAIT_MS):
            raise self.build_limit_error(address, "max_requests_per_second")

    def build_limit_error(self, address: str, setting_name: str) -> UnavailableError:
        self.counters["throttled_requests"] += 1
        return UnavailableError(
            f"address {address} exceeds its share of "
            f"{setting_name}={getattr(self.settings, setting_name)}",
            retry_after_ms=DEFAULT_RETRY_AFTER_MS,
        )

    def build_error_response(self, request: web.BaseRequest, error: RequestError) -> web.Response:
        self.counters[f"{error.code}_errors"] += 1
        body, headers = encode_reply(request, error.build_reply(self._get_position()))
        if isinstance(error, UnavailableError):
            retry_after_ms = error.retry_after_ms or DEFAULT_RETRY_AFTER_MS
            headers["Retry-After"] = str(math.ceil(retry_after_ms / 1000))
        return web.Response(status=error.http_status, body=body, headers=headers)


class ClientConnection(web.RequestHandler):
    __slots__ = ("_limits", "_socket_transport", "address", "deadline", "is_handling")

    def __init__(self, server: web.Server, limits: ClientLimits) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=cast(logging.Logger, None),
            keepalive_timeout=limits.settings.idle_timeout_ms / 1000,
            max_line_size=MAX_LINE_BYTES,
            max_field_size=MAX_LINE_BYTES,
            max_headers=MAX_HEADER_COUNT,
            read_bufsize=READ_BUFFER_BYTES,
            auto_decompress=False,
        )
        self._limits = limits
        self.address = ""
        # The event loop time after which the connection is aborted.
        self.deadline = math.inf
        self.is_handling = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._socket_transport = cast(asyncio.Transport, transport)
        peer = transport.get_extra_info("peername")
        self.address = _group_address(peer[0]) if peer else ""
        if self._limits.connection_share.try_acquire(self.address):
            self._limits.connections.add(self)
            self.start_transfer()
        else:
            self._limits.counters["refused_connections"] += 1
            self.abort()

    def connection_lost(self, exc: BaseException | None) -> None:
        super().connection_lost(exc)
        self._release_if_unused()

    def abort(self) -> None:
        """Close without waiting for the client to read buffered output."""
        self._socket_transport.abort()

    def start_request(self) -> None:
        self.is_handling = True
        self.deadline = math.inf

    def finish_request(self) -> None:
        self.is_handling = False
        self.deadline = self._loop.time() + self._limits.settings.idle_timeout_ms / 1000
        self._release_if_unused()

    def start_transfer(self, byte_count: int = 0) -> None:
        """Allow one stall, plus the time that `byte_count` bytes take at the minimum rate."""
        settings = self._limits.settings
        allowance = settings.stall_timeout_ms / 1000 + byte_count / settings.min_bytes_per_second
        self.deadline = self._loop.time() + allowance

    def record_progress(self, byte_count: int) -> None:
        earned_deadline = self.deadline + byte_count / self._limits.settings.min_bytes_per_second
        self.start_transfer()
        self.deadline = min(self.deadline, earned_deadline)

    def finish_transfer(self) -> None:
        self.deadline = math.inf

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """Replace aiohttp's text replies to malformed HTTP and to exceptions with typed errors."""
        if isinstance(exc, ConnectionError) and self._socket_transport.is_closing():
            raise exc
        error: RequestError
        if status == InvalidRequestError.http_status:
            error = InvalidRequestError(f"malformed HTTP request: {message!r:.200}")
        else:
            logger.error("handler of path %r failed", request.path, exc_info=exc)
            error = UnavailableError("internal error; the node's log has the details")
        if request.writer.output_size:
            self.abort()
            raise ConnectionAbortedError("the reply has already started")
        response = self._limits.build_error_response(request, error)
        response.force_close()
        return response

    def _release_if_unused(self) -> None:
        # An abandoned long poll keeps its slot, or a client could leave any number behind.
        if self.transport is None and not self.is_handling and self in self._limits.connections:
            self._limits.connections.remove(self)
            self._limits.connection_share.release(self.address)


def _group_address(host: str) -> str:
    if ":" not in host:
        return host
    address = ipaddress.IPv6Address(host)
    prefix = ipaddress.IPv6Network((int(address), _IPV6_PREFIX_BITS), strict=False)
    return str(address.ipv4_mapped or prefix)
