"""Reads and decodes the body of a POST, within the limits on memory and on decoding time."""

import time
from collections.abc import Callable
from typing import Any

from roundledger.network.body_items import MAX_UNSCANNED_BYTES, count_items
from roundledger.network.http_connections import BUFFER_BYTES, SMALL_BODY_BYTES, ClientConnection
from roundledger.protocol.encoding import Buffer, decode

# Decoding this many values takes less than 1 ms. An upload has fewer.
MAX_UNMETERED_ITEM_COUNT = 1024
# About the size of a short string or a small record, with the reference to it.
BYTES_PER_DECODED_ITEM = 64


class RequestBody:
    """`identify_sender` returns the name of the connection's key in a share, or its address."""

    __slots__ = (
        "_byte_count",
        "_connection",
        "_grants",
        "_identify_sender",
        "_limit_name",
        "_share",
    )

    def __init__(
        self,
        connection: ClientConnection,
        byte_count: int,
        identify_sender: Callable[[ClientConnection], str],
    ) -> None:
        self._connection = connection
        self._byte_count = byte_count
        self._identify_sender = identify_sender
        self._share, self._limit_name = connection.limits.upload_share, "max_upload_bytes"
        if byte_count <= SMALL_BODY_BYTES:
            self._share = connection.limits.small_body_share
            self._limit_name = "max_small_body_bytes"
        # The holder and the bytes of each.
        self._grants: list[tuple[str, int]] = []

    async def reserve_memory(self) -> None:
        connection, share, byte_count = self._connection, self._share, self._byte_count
        if byte_count <= BUFFER_BYTES:
            return
        if not share.try_acquire(holder := connection.address, byte_count):
            holder, limits = self._identify_sender(connection), connection.limits
            timeout_ms = limits.settings.stall_timeout_ms
            if not await share.acquire(holder, byte_count, timeout_ms=timeout_ms):
                raise limits.build_limit_error(connection.address, self._limit_name)
        self._grants.append((holder, byte_count))

    def release_memory(self) -> None:
        for holder, byte_count in self._grants:
            self._share.release(holder, byte_count)

    async def read_request(self, request_type: type[Any], *, is_dense: bool) -> Any:
        """A body's size does not bound its cost: millions of tiny values decode slowly."""
        connection, byte_count = self._connection, self._byte_count
        body = await connection.read_body(byte_count)
        if byte_count <= BUFFER_BYTES:
            return decode(body, request_type)
        scheduler = connection.traffic_class.scheduler
        if not scheduler.try_start_turn(connection.address):
            await scheduler.wait_for_turn(connection.address, is_continuation=True)
        item_count = count_items(body, is_dense=is_dense) if byte_count > MAX_UNSCANNED_BYTES else 0
        if item_count > MAX_UNMETERED_ITEM_COUNT:
            self._reserve_values(item_count * BYTES_PER_DECODED_ITEM)
            if byte_count > SMALL_BODY_BYTES:
                return await self._decode_within_budget(body, request_type)
        return decode(body, request_type)

    def _reserve_values(self, byte_count: int) -> None:
        """It never waits, because the body holds a grant already."""
        connection = self._connection
        holder = address = connection.address
        if not self._share.has_capacity(address):
            name = self._identify_sender(connection)
            # The body may hold that key's one reserved grant.
            holder = address if name == address else f"{name} decoded"
        if not self._share.try_acquire(holder, byte_count):
            raise connection.limits.build_limit_error(address, self._limit_name)
        self._grants.append((holder, byte_count))

    async def _decode_within_budget(self, body: Buffer, request_type: type[Any]) -> Any:
        connection = self._connection
        limits, address = connection.limits, connection.address
        if not limits.decoding_share.has_capacity(address):
            await limits.wait_for_decoding_time(address)
            await connection.traffic_class.scheduler.wait_for_turn(address, is_continuation=True)
            if not limits.decoding_share.has_capacity(address):
                raise limits.build_limit_error(address, "max_decoding_ms_per_second")
        start_seconds = time.thread_time()
        try:
            return decode(body, request_type)
        finally:
            elapsed_ms = int(1000 * (time.thread_time() - start_seconds))
            limits.decoding_share.charge_units(address, elapsed_ms)
