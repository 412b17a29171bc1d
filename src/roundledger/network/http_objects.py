"""Immutable objects over HTTP: ranges, validators and cache headers."""

import re
from collections.abc import Awaitable, Callable
from http import HTTPStatus

from msgspec.structs import replace

from roundledger.network.fair_share import FairShare
from roundledger.network.http_connections import MAX_URGENT_BYTES, ClientConnection
from roundledger.network.http_pages import encode_reply
from roundledger.network.http_stream import format_headers
from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.encoding import MAX_INTEGER, MEBIBYTE
from roundledger.protocol.replies import (
    ErrorReply,
    InProgressError,
    InvalidRequestError,
    UnavailableError,
)
from roundledger.protocol.rpc import Priority

# The most that one reader keeps in memory, however large the object is.
SEGMENT_BYTES = 4 * MEBIBYTE
# Once several addresses fill the limit, so that a few slow readers cannot hold all of it.
CONTENDED_SEGMENT_BYTES = 256 * 1024
# Once it is nearly full. This fits in the memory that `max_connections` allows each connection.
OVERFLOW_SEGMENT_BYTES = 32 * 1024
# RFC 9110 lets a server ignore other forms, such as several ranges, and send the whole object.
_SINGLE_RANGE = re.compile(r"bytes=(?:([0-9]{1,15})-([0-9]{1,15})?|-([0-9]{1,15}))")
_OBJECT_HEADERS = format_headers(
    {
        "Content-Type": "application/octet-stream",
        "Accept-Ranges": "bytes",
        "Access-Control-Allow-Origin": "*",
        "X-Content-Type-Options": "nosniff",
    }
)

_PERMANENT_HEADERS = format_headers({"Cache-Control": "public, max-age=31536000, immutable"})
_TEMPORARY_HEADERS = format_headers({"Cache-Control": "no-store"})

# Takes an offset and a maximum size.
RangeReader = Callable[[int, int], Awaitable[ByteRange]]


class ObjectReply:
    """Answers one GET or HEAD request for an immutable object."""

    def __init__(
        self,
        connection: ClientConnection,
        digest: bytes,
        read_range: RangeReader,
        participant_index: int | None = None,
    ) -> None:
        self._participant_index = participant_index
        self._connection = connection
        self._read_range = read_range
        self._etag = f'"{digest.hex()}"'
        # The part of the object that remains to be sent.
        self._start, self._stop = 0, MAX_INTEGER
        self._is_partial = False

    async def send(self) -> None:
        validators = self._connection.get_header(b"if-none-match")
        has_validator = self._etag in validators or validators == "*"
        if has_validator and (segment := await self._read_range(0, 1)).is_permanent:
            await self._connection.send_response(
                HTTPStatus.NOT_MODIFIED, self._build_headers(segment), b""
            )
            return
        if requested_range := await self._parse_range():
            self._is_partial, (self._start, self._stop) = True, requested_range
        await self._connection.wait_for_link()
        while self._start < self._stop:
            try:
                await self._send_next_segment()
            except InProgressError:
                # The reader has waited already. Within a body, an error would end the connection.
                if not self._connection.has_sent_head:
                    raise

    def _select_share(self) -> tuple[FairShare, int]:
        """Return the limit against which the next segment counts, and its maximum size."""
        traffic_class = self._connection.traffic_class
        share = traffic_class.download_share
        if not share.is_contended(SEGMENT_BYTES):
            return share, SEGMENT_BYTES
        if share.is_nearly_full():
            return traffic_class.overflow_quota, OVERFLOW_SEGMENT_BYTES
        return share, CONTENDED_SEGMENT_BYTES

    async def _send_next_segment(self) -> None:
        connection, limits = self._connection, self._connection.limits
        address, is_head = connection.address, connection.method == b"HEAD"
        share, max_bytes = self._select_share()
        held_bytes = 1 if is_head else min(max_bytes, self._stop - self._start)
        if not await share.acquire(
            address, held_bytes, timeout_ms=limits.settings.stall_timeout_ms
        ):
            raise limits.build_limit_error(address, "max_download_bytes")
        try:
            segment = await self._read_range(self._start, held_bytes)
            if memoryview(segment.data.obj).nbytes > 2 * max_bytes:
                # A view would keep the whole object in memory, even after its cache evicts it.
                segment = replace(segment, data=memoryview(bytes(segment.data)))
            share.release(address, held_bytes - len(segment.data))
            held_bytes = len(segment.data)
            limits.counters["object_bytes"] += held_bytes
            if not connection.has_sent_head:
                await self._send_first_segment(segment)
            elif held_bytes:
                await connection.send_body(segment.data)
            else:
                raise UnavailableError(f"the object has no data at offset {self._start}")
        finally:
            share.release(address, held_bytes)
        self._start = self._stop if is_head else self._start + held_bytes

    async def _send_first_segment(self, segment: ByteRange) -> None:
        total_bytes, start = segment.total_bytes, self._start
        stop = self._stop = max(start, min(self._stop, total_bytes))
        status, headers = HTTPStatus.OK, self._build_headers(segment)
        if self._is_partial and start == stop:
            await self._refuse_range(total_bytes)
            return
        if self._is_partial:
            status = HTTPStatus.PARTIAL_CONTENT
            headers += b"Content-Range: bytes %d-%d/%d\r\n" % (start, stop - 1, total_bytes)
        connection, index = self._connection, self._participant_index
        is_large = stop - start > MAX_URGENT_BYTES
        if index is not None and connection.priority is Priority.ROUND and is_large:
            await connection.limits.link.wait_for_start(index, stop - start)
        await connection.send_response(status, headers, segment.data, stop - start)

    async def _refuse_range(self, total_bytes: int) -> None:
        message = f"offset={self._start} is not within the object's {total_bytes} bytes"
        page = encode_reply(self._connection, ErrorReply(InvalidRequestError.code, message))
        headers = page.header_lines + b"Content-Range: bytes */%d\r\n" % total_bytes
        await self._connection.send_response(
            HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE, headers, page.body
        )

    def _build_headers(self, segment: ByteRange) -> bytes:
        if not segment.is_permanent:
            return _OBJECT_HEADERS + _TEMPORARY_HEADERS
        return b"%b%bETag: %b\r\n" % (_OBJECT_HEADERS, _PERMANENT_HEADERS, self._etag.encode())

    async def _parse_range(self) -> tuple[int, int] | None:
        """Return the requested start and stop offsets, or None for the whole object."""
        match = _SINGLE_RANGE.fullmatch(self._connection.get_header(b"range"))
        if match is None or self._connection.get_header(b"if-range", self._etag) != self._etag:
            return None
        first, last, suffix_bytes = match.groups()
        if suffix_bytes is not None:
            total_bytes = (await self._read_range(0, 1)).total_bytes
            return max(0, total_bytes - int(suffix_bytes)), MAX_INTEGER
        if last is None:
            return int(first), MAX_INTEGER
        return (int(first), int(last) + 1) if int(first) <= int(last) else None
