"""Serves the endpoints of a `Service` that have a route to clients over HTTP."""

import asyncio
import logging
import math
import re
import ssl
from collections.abc import Awaitable, Callable
from functools import lru_cache, partial
from typing import Any
from urllib.parse import parse_qsl, unquote

import msgspec

from roundledger.network.body_items import load_item_counter
from roundledger.network.fair_share import BodyShare
from roundledger.network.http_connections import (
    DEFAULT_RETRY_AFTER_MS,
    ClientConnection,
    ClientLimits,
)
from roundledger.network.http_mapping import (
    CREDENTIAL_HEADER,
    RUN_HEADER,
    VERSION_HEADER,
    Router,
    parse_parameters,
)
from roundledger.network.http_objects import ObjectReply
from roundledger.network.http_pages import Page, ReplyEncoder, encode_reply, send_page
from roundledger.network.link_scheduler import LinkScheduler
from roundledger.network.listener import ConnectionSource, Listener
from roundledger.network.openapi import list_public_endpoints
from roundledger.network.request_bodies import RequestBody
from roundledger.network.settings import HttpSettings
from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    RequestError,
    TooLargeError,
    UnavailableError,
    WrongNodeError,
)
from roundledger.protocol.rpc import (
    Binding,
    Endpoint,
    Priority,
    Route,
    Service,
    caller_address,
    is_request_abandoned,
)
from roundledger.protocol.upload_credentials import CredentialVerifier, KeyLookup
from roundledger.protocol.versions import (
    PROTOCOL_VERSION,
    UNNAMED_PROTOCOL_VERSION,
    describe_protocol_mismatch,
)

# Most readers ask for the same few objects. An entry takes at most twice `MAX_HEAD_BYTES`.
CACHED_TARGET_COUNT = 512
_RUN_HEADER_KEY = RUN_HEADER.lower().encode()
_CREDENTIAL_HEADER_KEY = CREDENTIAL_HEADER.lower().encode()
_VERSION_HEADER_KEY = VERSION_HEADER.lower().encode()
_VERSION_BYTES = b"%d" % PROTOCOL_VERSION

_Handler = Callable[[ClientConnection], Awaitable[None]]
# Takes a request's path and query parameters.
_HandlerFactory = Callable[[dict[str, str]], _Handler]

logger = logging.getLogger(__name__)


def _is_unversioned_release(connection: ClientConnection) -> bool:
    """Programs of release 0.3.0 name the run, and omit two headers that other clients send."""
    headers = connection.headers
    return _RUN_HEADER_KEY in headers and not (
        b"user-agent" in headers or b"accept-encoding" in headers
    )


def _verify_version(connection: ClientConnection, *, is_required: bool) -> None:
    text = connection.get_header(_VERSION_HEADER_KEY)
    if text != str(PROTOCOL_VERSION) and (text or is_required):
        version = int(text) if re.fullmatch("[0-9]{1,9}", text) else UNNAMED_PROTOCOL_VERSION
        raise InvalidRequestError(describe_protocol_mismatch("the server", "the client", version))


class HttpServer:
    def __init__(
        self,
        service: Service,
        settings: HttpSettings,
        run_id: Digest | None = None,
        find_key: KeyLookup = lambda _: None,
        link: LinkScheduler | None = None,
    ) -> None:
        """`find_key` returns the key of a participant whose credential counts.

        `link` is shared with the node's other senders, and runs during `serve`.
        """
        self._service = service
        self._run_id_hex = run_id and run_id.hex()
        self._usual_run_headers = None, (self._run_id_hex or "").encode()
        self._limits = ClientLimits(settings, link or LinkScheduler(settings.link_bytes_per_second))
        self.listener = Listener(
            lambda permit: ClientConnection(permit, self._limits, self._handle_request),
            settings.max_connections,
            settings.stall_timeout_ms,
            self._limits.evict_idle_connection,
        )
        # This many further replies end their connections, so that they move to other processes.
        self.surplus_connection_count = 0
        # Awaited before a download with an unknown credential counts as anonymous.
        self.refresh_keys: Callable[[], Awaitable[None]] | None = None
        self._encoder = ReplyEncoder()
        self._credentials = CredentialVerifier(run_id, find_key) if run_id else None
        self._router: Router[_HandlerFactory] = Router()
        # The GETs that rounds depend on, and the POSTs that they do not depend on.
        self._reclassified_routes: Router[Route] = Router()
        self._public_routes: Router[Route] = Router()
        for endpoint in list_public_endpoints():
            if route := endpoint.route:
                self._public_routes.add_route(route.method, route.path, route)
        self._is_round_traffic = lru_cache(CACHED_TARGET_COUNT)(self._classify_target)
        self._get_handler = lru_cache(CACHED_TARGET_COUNT)(self._parse_target)
        for binding in service.bindings.values():
            if route := binding.endpoint.route:
                create_handler = partial(self._create_handler, binding, route)
                self._router.add_route(route.method, route.path, create_handler)
                if route.precedes_readers != (route.method == "POST"):
                    self._reclassified_routes.add_route(route.method, route.path, route)
                if route.method == "POST":
                    load_item_counter()

    def add_page(self, path: str, build_page: Callable[[], Page | Awaitable[Page]]) -> None:
        """Serve GET and HEAD for a path that is not an endpoint, under the same limits."""

        async def handle_request(connection: ClientConnection) -> None:
            page = build_page()
            await send_page(connection, page if isinstance(page, Page) else await page)

        self._router.add_route("GET", path, lambda _: handle_request)

    def divide_limits(self, process_count: int) -> None:
        """Keep one of `process_count` parts of the node's limits. Event loop times stay whole."""
        limits = self._limits
        limits.link.divide_rate(process_count)
        for share in (
            *(self.listener.share, limits.request_share),
            *(limits.upload_share, limits.small_body_share),
            *(limits.round_traffic.download_share, limits.reader_traffic.download_share),
        ):
            share.divide_capacity(process_count)

    async def serve(self, source: ConnectionSource, tls_context: ssl.SSLContext | None) -> None:
        """Accept connections from `source` until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._limits.run())
                tasks.create_task(self._limits.link.run())
                await self.listener.serve(source, tls_context)
        finally:
            for connection in list(self._limits.connections):
                connection.abort()

    def replace_tls_context(self, tls_context: ssl.SSLContext) -> None:
        self.listener.tls_context = tls_context

    def count_round_requests(self) -> int:
        return self._limits.counters["round_requests"]

    def count_connections(self) -> int:
        """Omit those that their clients have closed. They count against limits until a reply."""
        return self.listener.count_connections() - len(self._limits.abandoned_connections)

    def describe_overload(self) -> str | None:
        return self._limits.link.describe_overload()

    def collect_metrics(self) -> dict[str, float]:
        limits = self._limits
        return {
            "roundledger_http_connections": self.count_connections(),
            "roundledger_http_refused_connections_total": self.listener.refused_count,
            "roundledger_link_bytes_per_second": limits.link.bytes_per_second,
            "roundledger_link_waiting_transfers": limits.link.count_waiting_transfers(),
            "roundledger_http_upload_bytes": limits.upload_share.used,
            "roundledger_http_download_bytes": sum(
                traffic.download_share.used
                + traffic.overflow_quota.used
                + traffic.reply_reserve.used
                for traffic in (limits.round_traffic, limits.reader_traffic)
            ),
            **{f"roundledger_http_{name}_total": count for name, count in limits.counters.items()},
        }

    async def _handle_request(self, connection: ClientConnection) -> None:
        limits, address, headers = self._limits, connection.address, connection.headers
        limits.counters["requests"] += 1
        caller_address.set(address)
        is_request_abandoned.set(connection.is_abandoned)
        if self.surplus_connection_count:
            self.surplus_connection_count -= 1
            connection.is_reusable = False
        if self._is_round_traffic(connection.method, connection.target):
            limits.counters["round_requests"] += 1
            connection.traffic_class, connection.priority = limits.round_traffic, Priority.ROUND
        else:
            connection.traffic_class, connection.priority = limits.reader_traffic, Priority.STATUS
        scheduler = connection.traffic_class.scheduler
        try:
            if not limits.request_share.try_acquire(address):
                await limits.wait_for_rate(address)
            if not scheduler.try_start_turn(address):
                await scheduler.wait_for_turn(address)
            if connection.is_closed:
                return
            if connection.parse_error is not None:
                raise InvalidRequestError(f"malformed HTTP request: {connection.parse_error}")
            if headers.get(_RUN_HEADER_KEY) not in self._usual_run_headers:
                self._verify_run(connection)
            if headers.get(_VERSION_HEADER_KEY) != _VERSION_BYTES:
                _verify_version(connection, is_required=_is_unversioned_release(connection))
            await self._get_handler(connection.method, connection.target)(connection)
            return
        except RequestError as error:
            page = self._encode_error(connection, error)
        except Exception as error:
            if isinstance(error, ConnectionError) and connection.is_closing():
                raise
            logger.exception("the handler of %r failed", connection.target.partition(b"?")[0])
            message = "internal error; the node's log has the details"
            page = self._encode_error(connection, UnavailableError(message))
        # An error's traceback holds the request, which no limit counts any more.
        await self._send_error(connection, page)

    def _verify_run(self, connection: ClientConnection) -> None:
        """TLS does not tell runs apart: all runs of one owner have the same trust anchor."""
        requested_hex = connection.get_header(_RUN_HEADER_KEY).lower()
        if self._run_id_hex and requested_hex not in ("", self._run_id_hex):
            raise WrongNodeError(
                f"this node serves run {self._run_id_hex}, not run {requested_hex!r:.80}"
            )

    def _classify_target(self, method: bytes, target: bytes) -> bool:
        """This precedes the turn, so it neither unquotes the path nor parses the query."""
        is_post, path = method == b"POST", target.decode("latin-1").partition("?")[0]
        return is_post != bool(
            self._reclassified_routes.find_route("POST" if is_post else "GET", path)
        )

    def _parse_target(self, request_method: bytes, target: bytes) -> _Handler:
        method = "GET" if request_method == b"HEAD" else request_method.decode()
        path, _, query = target.decode("latin-1").partition("?")
        route = self._router.find_route(method, unquote(path))
        if route is None:
            message = f"this node has no route {method} {path!r:.200}"
            if self._public_routes.find_route(method, unquote(path)):
                raise WrongNodeError(f"{message}, which belongs to another kind of node")
            raise NotFoundError(message)
        create_handler, parameters = route
        return create_handler(dict(parse_qsl(query)) | parameters)

    def _create_handler(
        self, binding: Binding[Any, Any], route: Route, parameters: dict[str, str]
    ) -> _Handler:
        if route.method == "POST":
            return partial(self._handle_post, binding)
        request = parse_parameters(parameters, binding.endpoint.request_type)
        handler = self._handle_object if route.immutable else self._handle_get
        return partial(handler, binding.endpoint, request)

    def _encode_error(self, connection: ClientConnection, error: RequestError) -> Page:
        self._limits.counters[f"{error.code}_errors"] += 1
        page = encode_reply(connection, error.build_reply(self._service.get_position()))
        page.status = error.http_status
        if isinstance(error, UnavailableError):
            retry_after_ms = error.retry_after_ms or DEFAULT_RETRY_AFTER_MS
            page.header_lines += b"Retry-After: %d\r\n" % math.ceil(retry_after_ms / 1000)
        return page

    async def _send_error(self, connection: ClientConnection, page: Page) -> None:
        if connection.has_sent_head:
            connection.abort()  # A short body tells clients and caches to discard the response.
            return
        connection.priority = Priority.ROUND  # An error has no turn to wait for.
        try:
            await send_page(connection, page)
        except RequestError as error:  # A limit has refused the page, with a short message.
            await self._send_error(connection, self._encode_error(connection, error))

    async def _handle_get(
        self, endpoint: Endpoint[Any, Any], request: Any, connection: ClientConnection
    ) -> None:
        scheduler = connection.traffic_class.scheduler
        batch_number = scheduler.batch_number
        reply = await self._service.dispatch(endpoint, request)
        if scheduler.batch_number != batch_number:
            # One entry or one load can end thousands of waits, and each reply needs encoding.
            await scheduler.wait_for_turn(connection.address, is_continuation=True)
        page = self._encoder.encode_read(connection, endpoint.name, reply)
        del reply
        await send_page(connection, page)

    async def _handle_object(
        self, endpoint: Endpoint[Any, Any], request: Any, connection: ClientConnection
    ) -> None:
        def read_range(offset: int, max_bytes: int) -> Awaitable[ByteRange]:
            read = msgspec.structs.replace(request, offset=offset, max_bytes=max_bytes)
            return self._service.dispatch(endpoint, read)

        index = self._find_sender_index(connection)
        if index is None and self.refresh_keys and _CREDENTIAL_HEADER_KEY in connection.headers:
            await self.refresh_keys()
            index = self._find_sender_index(connection)
        if index is None:
            connection.priority = Priority.BULK
        elif connection.priority is not Priority.ROUND:
            connection.priority = Priority.JOINING
        await ObjectReply(connection, request.digest, read_range, index).send()

    async def _handle_post(self, binding: Binding[Any, Any], connection: ClientConnection) -> None:
        endpoint = binding.endpoint
        if connection.headers.get(_VERSION_HEADER_KEY) != _VERSION_BYTES and endpoint.route:
            _verify_version(connection, is_required=endpoint.route.needs_version)
        if (length_text := connection.headers.get(b"content-length")) is None:
            raise InvalidRequestError("a POST request needs a Content-Length header")
        # llhttp has checked that it is a 64-bit number, but it allows any number of leading zeros.
        body_bytes = int(length_text.strip()[-20:])
        if body_bytes > binding.max_request_bytes:
            raise TooLargeError(
                f"the body has {body_bytes} bytes; the limit of {endpoint.name} "
                f"is {binding.max_request_bytes}"
            )
        body = RequestBody(connection, body_bytes, self._identify_sender)
        await body.reserve_memory()
        try:
            if binding.wait_for_capacity:
                await binding.wait_for_capacity()
            is_dense = endpoint.route is not None and endpoint.route.has_dense_body
            request = await body.read_request(endpoint.request_type, is_dense=is_dense)
            page = encode_reply(connection, await self._service.dispatch(endpoint, request))
            del request  # A client that does not read its reply must not keep the body in memory.
        except DecodingError as error:
            raise InvalidRequestError(str(error)) from error
        finally:
            body.release_memory()
        await send_page(connection, page)

    def _find_sender_index(self, connection: ClientConnection) -> ParticipantIndex | None:
        text = connection.get_header(_CREDENTIAL_HEADER_KEY)
        return self._credentials.find_signer(text) if text and self._credentials else None

    def _identify_sender(self, connection: ClientConnection) -> str:
        index = self._find_sender_index(connection)
        return connection.address if index is None else f"{BodyShare.KEY_PREFIX}{index}"
