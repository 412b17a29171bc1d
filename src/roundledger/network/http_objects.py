"""Immutable objects over HTTP: ranges, validators and cache headers."""

import re
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from http import HTTPStatus
from typing import cast

from aiohttp import web

from roundledger.network.http_connections import ClientConnection, ClientLimits
from roundledger.network.settings import MEBIBYTE
from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.replies import RequestError, UnavailableError

# The most that one reader keeps in memory, however large the object is.
SEGMENT_BYTES = 4 * MEBIBYTE
WRITE_CHUNK_BYTES = 256 * 1024
# RFC 9110 lets a server ignore other forms, such as several ranges, and send the whole object.
_SINGLE_RANGE = re.compile(r"bytes=(?:([0-9]{1,15})-([0-9]{1,15})?|-([0-9]{1,15}))")

# Takes an offset and a maximum size.
RangeReader = Callable[[int, int], Awaitable[ByteRange]]


async def write_body(request: web.BaseRequest, response: web.StreamResponse, data: Buffer) -> None:
    """Send `data` at the reader's pace. A reader below the minimum rate is disconnected."""
    await response.prepare(request)
    if request.method == "HEAD":
        return
    connection = cast(ClientConnection, request.protocol)
    view = memoryview(data)
    for offset in range(0, len(view), WRITE_CHUNK_BYTES):
        connection.start_transfer(WRITE_CHUNK_BYTES)
        await response.write(view[offset : offset + WRITE_CHUNK_BYTES])
    connection.finish_transfer()


class ObjectReply:
    """Answers one GET or HEAD request for an immutable object."""

    def __init__(
        self, request: web.BaseRequest, limits: ClientLimits, digest: bytes, read_range: RangeReader
    ) -> None:
        self._request = request
        self._connection = cast(ClientConnection, request.protocol)
        self._limits = limits
        self._read_range = read_range
        self._etag = f'"{digest.hex()}"'

    async def send(self) -> web.StreamResponse:
        validators = self._request.headers.get("If-None-Match", "")
        if self._etag in validators or validators == "*":
            await self._read_range(0, 1)
            return web.Response(status=HTTPStatus.NOT_MODIFIED, headers=self._build_headers())
        requested_range = await self._parse_range()
        start, stop = requested_range or (0, None)
        is_head = self._request.method == "HEAD"
        async with self._hold_segment(start, start + 1 if is_head else stop) as segment:
            total_bytes = segment.total_bytes
            if requested_range and start >= total_bytes:
                return web.Response(
                    status=HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
                    headers={"Content-Range": f"bytes */{total_bytes}"},
                )
            stop = total_bytes if stop is None else min(stop, total_bytes)
            response = web.StreamResponse(headers=self._build_headers())
            response.content_length = stop - start
            if requested_range:
                response.set_status(HTTPStatus.PARTIAL_CONTENT)
                response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{total_bytes}"
            await write_body(self._request, response, segment.data)
            start += len(segment.data)
        del segment
        if not is_head:
            await self._send_remainder(response, start, stop)
        return response

    async def _send_remainder(self, response: web.StreamResponse, start: int, stop: int) -> None:
        try:
            while start < stop:
                async with self._hold_segment(start, stop) as segment:
                    if not segment.data:
                        raise UnavailableError(f"the object has no data at offset {start}")
                    await write_body(self._request, response, segment.data)
                    start += len(segment.data)
                del segment
        except RequestError:
            # The status is already sent. A short body tells clients and caches to discard it.
            self._connection.abort()

    def _build_headers(self) -> dict[str, str]:
        return {
            "Content-Type": "application/octet-stream",
            "Cache-Control": "public, max-age=31536000, immutable",
            "ETag": self._etag,
            "Accept-Ranges": "bytes",
            "X-Content-Type-Options": "nosniff",
        }

    async def _parse_range(self) -> tuple[int, int | None] | None:
        """Return the requested start and stop offsets, or None for the whole object."""
        headers = self._request.headers
        match = _SINGLE_RANGE.fullmatch(headers.get("Range", ""))
        if match is None or headers.get("If-Range", self._etag) != self._etag:
            return None
        first, last, suffix_bytes = match.groups()
        if suffix_bytes is not None:
            total_bytes = (await self._read_range(0, 1)).total_bytes
            return max(0, total_bytes - int(suffix_bytes)), None
        if last is None:
            return int(first), None
        return (int(first), int(last) + 1) if int(first) <= int(last) else None

    @asynccontextmanager
    async def _hold_segment(self, start: int, stop: int | None) -> AsyncIterator[ByteRange]:
        """Read the next segment, and count it against `max_download_bytes` meanwhile."""
        limits, address = self._limits, self._connection.address
        held_bytes = SEGMENT_BYTES if stop is None else min(SEGMENT_BYTES, stop - start)
        timeout_ms = limits.settings.stall_timeout_ms
        if not await limits.download_share.acquire(address, held_bytes, timeout_ms=timeout_ms):
            raise limits.build_limit_error(address, "max_download_bytes")
        try:
            segment = await self._read_range(start, held_bytes)
            limits.download_share.release(address, held_bytes - len(segment.data))
            held_bytes = len(segment.data)
            limits.counters["object_bytes"] += held_bytes
            yield segment
        finally:
            limits.download_share.release(address, held_bytes)
