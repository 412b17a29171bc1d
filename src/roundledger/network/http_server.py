"""Serves the endpoints of a `Service` that have a route to clients over HTTP."""

import asyncio
import socket
import ssl
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, cast

import msgspec
from aiohttp import web

from roundledger.network.http_connections import (
    READ_BUFFER_BYTES,
    ClientConnection,
    ClientLimits,
    encode_reply,
)
from roundledger.network.http_mapping import Router, parse_parameters
from roundledger.network.http_objects import ObjectReply, write_body
from roundledger.network.settings import HttpSettings
from roundledger.network.tls import check_listener
from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    RequestError,
    TooLargeError,
)
from roundledger.protocol.rpc import Binding, Endpoint, Service

# The kernel lowers this to net.core.somaxconn.
LISTEN_BACKLOG = 65_535

# Takes the request and its path parameters. It may raise a `RequestError`.
RouteHandler = Callable[[web.BaseRequest, dict[str, str]], Awaitable[web.StreamResponse]]


class HttpServer:
    def __init__(self, service: Service, settings: HttpSettings) -> None:
        self._service = service
        self._limits = ClientLimits(settings, service.get_position)
        self._router: Router[RouteHandler] = Router()
        for binding in service.bindings.values():
            if (route := binding.endpoint.route) is None:
                continue
            if route.method == "POST":
                self._router.add_route("POST", route.path, partial(self._handle_post, binding))
            else:
                handler = self._handle_object if route.immutable else self._handle_get
                self.add_route(route.path, partial(handler, binding.endpoint))

    def add_route(self, path_template: str, handler: RouteHandler) -> None:
        """Serve GET and HEAD for a path such as `/hosts/{index}`, under the same limits."""
        self._router.add_route("GET", path_template, handler)

    async def serve(self, listener: socket.socket, tls_context: ssl.SSLContext | None) -> None:
        """Accept connections on the bound socket `listener` until cancelled."""
        check_listener(listener, is_encrypted=tls_context is not None)
        manager = web.Server(self._handle_request)
        handshake_timeout = self._limits.settings.stall_timeout_ms / 1000
        server = await asyncio.get_running_loop().create_server(
            lambda: ClientConnection(manager, self._limits),
            sock=listener,
            backlog=LISTEN_BACKLOG,
            ssl=tls_context,
            ssl_handshake_timeout=handshake_timeout if tls_context else None,
        )
        try:
            await self._limits.run()
        finally:
            server.close()
            for connection in list(self._limits.connections):
                connection.abort()

    def collect_metrics(self) -> dict[str, float]:
        limits = self._limits
        return {
            "roundledger_http_connections": len(limits.connections),
            "roundledger_http_upload_bytes": limits.upload_share.used,
            "roundledger_http_download_bytes": limits.download_share.used,
            **{f"roundledger_http_{name}_total": count for name, count in limits.counters.items()},
        }

    async def _handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        limits, connection = self._limits, cast(ClientConnection, request.protocol)
        limits.counters["requests"] += 1
        connection.start_request()
        try:
            if not limits.request_share.try_acquire(connection.address):
                await limits.wait_for_rate(connection.address)
            method = "GET" if request.method == "HEAD" else request.method
            route = self._router.find_route(method, request.path)
            if route is None:
                raise NotFoundError(f"this node has no route {method} {request.path!r:.200}")
            handler, parameters = route
            return await handler(request, parameters)
        except RequestError as error:
            return limits.build_error_response(request, error)
        finally:
            connection.finish_request()

    async def _handle_get(
        self, endpoint: Endpoint[Any, Any], request: web.BaseRequest, parameters: dict[str, str]
    ) -> web.StreamResponse:
        message = parse_parameters({**request.query, **parameters}, endpoint.request_type)
        return await self._send_reply(request, await self._service.dispatch(endpoint, message))

    async def _handle_object(
        self, endpoint: Endpoint[Any, Any], request: web.BaseRequest, parameters: dict[str, str]
    ) -> web.StreamResponse:
        message = parse_parameters({**request.query, **parameters}, endpoint.request_type)

        def read_range(offset: int, max_bytes: int) -> Awaitable[ByteRange]:
            read = msgspec.structs.replace(message, offset=offset, max_bytes=max_bytes)
            return self._service.dispatch(endpoint, read)

        return await ObjectReply(request, self._limits, message.digest, read_range).send()

    async def _handle_post(
        self, binding: Binding[Any, Any], request: web.BaseRequest, _parameters: dict[str, str]
    ) -> web.StreamResponse:
        limits, connection = self._limits, cast(ClientConnection, request.protocol)
        body_bytes = request.content_length
        if body_bytes is None:
            raise InvalidRequestError("a POST request needs a Content-Length header")
        if body_bytes > binding.max_request_bytes:
            raise TooLargeError(
                f"the body has {body_bytes} bytes; the limit of {binding.endpoint.name} "
                f"is {binding.max_request_bytes}"
            )
        # A body that fits the connection's own buffer is bounded by `max_connections`.
        is_counted = body_bytes > READ_BUFFER_BYTES
        if is_counted and not await limits.upload_share.acquire(
            connection.address, body_bytes, timeout_ms=limits.settings.stall_timeout_ms
        ):
            raise limits.build_limit_error(connection.address, "max_upload_bytes")
        try:
            message = decode(await _read_body(request), binding.endpoint.request_type)
            reply = await self._service.dispatch(binding.endpoint, message)
        except DecodingError as error:
            raise InvalidRequestError(str(error)) from error
        finally:
            if is_counted:
                limits.upload_share.release(connection.address, body_bytes)
        return await self._send_reply(request, reply)

    async def _send_reply(self, request: web.BaseRequest, reply: object) -> web.StreamResponse:
        body, headers = encode_reply(request, reply)
        if len(body) <= READ_BUFFER_BYTES:
            return web.Response(body=body, headers=headers)
        # The reply is already in memory, so waiting for room would not bound anything.
        share, address = (
            self._limits.download_share,
            cast(ClientConnection, request.protocol).address,
        )
        if not share.try_acquire(address, len(body)):
            raise self._limits.build_limit_error(address, "max_download_bytes")
        try:
            response = web.StreamResponse(headers=headers)
            response.content_length = len(body)
            await write_body(request, response, body)
            return response
        finally:
            share.release(address, len(body))


async def _read_body(request: web.BaseRequest) -> bytes:
    if request.content.is_eof():
        return request.content.read_nowait()
    connection = cast(ClientConnection, request.protocol)
    connection.start_transfer()
    chunks = []
    while chunk := await request.content.readany():
        connection.record_progress(len(chunk))
        chunks.append(chunk)
    connection.finish_transfer()
    return b"".join(chunks)
