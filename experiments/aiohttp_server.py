"""`HttpServer` on aiohttp's low-level server, for the comparison in journal/http-engine.md.

    cp experiments/aiohttp_server.py src/roundledger/network/http_server.py

It has none of the limits on clients, so its cost is a lower bound.
"""

import asyncio

import msgspec
from aiohttp import web

from roundledger.network.http_mapping import MESSAGEPACK_TYPE, Router, parse_parameters
from roundledger.network.listener import LISTEN_BACKLOG
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.replies import RequestError


class HttpServer:
    def __init__(self, service, settings, *_):
        self._service, self._router = service, Router()
        self._server = web.Server(self._handle_request, access_log=None)
        for binding in service.bindings.values():
            if route := binding.endpoint.route:
                self._router.add_route(route.method, route.path, binding)

    def add_page(self, path, build_page):
        """No benchmark reads a page."""

    def replace_tls_context(self, tls_context):
        """No benchmark renews a certificate."""

    def count_connections(self):
        return len(self._server.connections)

    def count_round_requests(self):
        return self._server.requests_count

    def collect_metrics(self):
        return {}

    async def serve(self, listener, tls_context):
        server = await asyncio.get_running_loop().create_server(
            self._server, sock=listener, ssl=tls_context, backlog=LISTEN_BACKLOG
        )
        try:
            await asyncio.Future()
        finally:
            server.close()

    async def _handle_request(self, request):
        binding, parameters = self._router.find_route(request.method, request.path)
        endpoint, status = binding.endpoint, 200
        try:
            if request.method == "POST":
                if binding.wait_for_capacity:
                    await binding.wait_for_capacity()
                message = decode(await request.content.read(), endpoint.request_type)
            else:
                message = parse_parameters({**request.query, **parameters}, endpoint.request_type)
            if endpoint.route.immutable:
                return await self._read_object(endpoint, message, request.http_range)
            reply = await self._service.dispatch(endpoint, message)
        except RequestError as error:
            reply, status = error.build_reply(self._service.get_position()), error.http_status
        return web.Response(body=encode(reply), status=status, content_type=MESSAGEPACK_TYPE)

    async def _read_object(self, endpoint, message, byte_range):
        offset = byte_range.start or 0
        max_bytes = byte_range.stop and byte_range.stop - offset
        read = msgspec.structs.replace(message, offset=offset, max_bytes=max_bytes)
        reply = await self._service.dispatch(endpoint, read)
        content_range = f"bytes {offset}-{offset + len(reply.data) - 1}/{reply.total_bytes}"
        return web.Response(body=reply.data, status=206, headers={"Content-Range": content_range})
