"""Responses that are in memory as a whole: their encoding, and the limits on it."""

import time
from collections.abc import Awaitable
from dataclasses import dataclass
from http import HTTPStatus

import msgspec

from roundledger.network.http_connections import (
    BUFFER_BYTES,
    SMALL_BODY_BYTES,
    ClientConnection,
)
from roundledger.network.http_mapping import MESSAGEPACK_TYPE
from roundledger.network.http_stream import format_headers
from roundledger.protocol.encoding import convert_to_json, encode
from roundledger.protocol.rpc import Priority

_MESSAGEPACK_BYTES = MESSAGEPACK_TYPE.encode()
_MESSAGEPACK_HEADERS = format_headers(
    {"Content-Type": MESSAGEPACK_TYPE, "Cache-Control": "no-store"}
)
_JSON_HEADERS = format_headers(
    {
        "Content-Type": "application/json",
        "Access-Control-Allow-Origin": "*",
        "Cache-Control": "no-store",
        "X-Content-Type-Options": "nosniff",
    }
)


@dataclass(slots=True)
class Page:
    body: bytes
    # From `format_headers`.
    header_lines: bytes
    status: int = HTTPStatus.OK


class ReplyEncoder:
    """Keeps each endpoint's last small page, because most readers receive equal replies."""

    def __init__(self) -> None:
        self._last_pages: dict[tuple[str, bool], tuple[object, Page]] = {}

    def encode_read(self, connection: ClientConnection, endpoint_name: str, reply: object) -> Page:
        key = endpoint_name, _accepts_messagepack(connection)
        if (last := self._last_pages.get(key)) and last[0] == reply:
            return last[1]
        page = _encode_read_reply(connection, reply)
        if len(page.body) <= SMALL_BODY_BYTES:
            self._last_pages[key] = reply, page
        return page


def _accepts_messagepack(connection: ClientConnection) -> bool:
    return _MESSAGEPACK_BYTES in connection.headers.get(b"accept", b"")


def _encode_read_reply(connection: ClientConnection, reply: object) -> Page:
    """JSON costs 40 times as much as MessagePack, so a request count does not bound its time."""
    if _accepts_messagepack(connection):
        return encode_reply(connection, reply)
    limits, address = connection.limits, connection.address
    if not limits.json_share.has_capacity(address):
        raise limits.build_limit_error(address, "max_json_ms_per_second")
    start_seconds = time.thread_time()
    page = encode_reply(connection, reply)
    limits.json_share.charge_units(address, int(1000 * (time.thread_time() - start_seconds)))
    return page


def encode_reply(connection: ClientConnection, reply: object) -> Page:
    if _accepts_messagepack(connection):
        return Page(encode(reply), _MESSAGEPACK_HEADERS)
    return Page(msgspec.json.encode(convert_to_json(reply)) + b"\n", _JSON_HEADERS)


def send_page(connection: ClientConnection, page: Page) -> Awaitable[None]:
    if len(page.body) <= BUFFER_BYTES:
        return connection.send_response(page.status, page.header_lines, page.body)
    return _send_counted_page(connection, page)


async def _send_counted_page(connection: ClientConnection, page: Page) -> None:
    limits, address, body_bytes = connection.limits, connection.address, len(page.body)
    share, limit_name = connection.traffic_class.download_share, "max_download_bytes"
    reserve = connection.traffic_class.reply_reserve
    if body_bytes <= SMALL_BODY_BYTES:
        share, limit_name = limits.small_body_share, "max_small_body_bytes"
        reserve = limits.small_reply_reserve
    elif connection.priority is Priority.STATUS:
        connection.priority = Priority.BULK
    if share.is_nearly_full():
        with reserve.hold_bytes(body_bytes, connection.abort):
            await connection.send_response(page.status, page.header_lines, page.body)
        return
    # The page is already in memory, so waiting for room would not bound anything.
    if not share.try_acquire(address, body_bytes):
        raise limits.build_limit_error(address, limit_name)
    try:
        await connection.send_response(page.status, page.header_lines, page.body)
    finally:
        share.release(address, body_bytes)
