"""Passes a client's request on to the gateway's node. Equal reads share one call."""

import asyncio
from asyncio import FIRST_COMPLETED
from collections import defaultdict
from typing import Any

from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.network.fair_share import AddressQuota
from roundledger.protocol.api.common import MAX_WAIT_MS, Read
from roundledger.protocol.api.stripes import RangeRead
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport, caller_address
from roundledger.server.caching import LruCache
from roundledger.server.gateway import endpoints
from roundledger.server.key_limits import MAX_DELAY_MS
from roundledger.server.shared_calls import SharedCalls

TIMEOUT_MS = MAX_WAIT_MS + MAX_DELAY_MS + endpoints.CALL_TIMEOUT_MS
MAX_SHARED_READS_PER_ADDRESS = 8
# A shared read without a reply is then also sent under another of its addresses. It doubles.
SHARED_READ_HEDGE_MS = 2_000
REFUSAL_MEMORY_MS = 10_000
# A node's outage refuses every address, and must not end the sharing of calls.
MAX_REFUSED_ADDRESS_COUNT = 64

# The last part is the address of a read that no other address shares, or empty.
_ReadKey = tuple[Endpoint[Any, Any], Read | RangeRead, str]


class Relay:
    def __init__(self, transport: Transport, node_name: str) -> None:
        self._transport = transport
        self._node_name = node_name
        self._reads: SharedCalls[_ReadKey, Any] = SharedCalls(self._send_shared_read)
        # Those that await each call which has not started, in order of arrival.
        self._addresses: defaultdict[_ReadKey, dict[str, None]] = defaultdict(dict)
        self._running_reads = AddressQuota(MAX_SHARED_READS_PER_ADDRESS)
        self._refusal_end_ms: LruCache[str, int] = LruCache(MAX_REFUSED_ADDRESS_COUNT)

    async def relay_request(self, endpoint: Endpoint[Any, Any], request: Any) -> Any:
        """Readers differ in `min_log_index`, and nearly every reply satisfies all of them."""
        if isinstance(request, RangeRead):
            return await self._join_read(endpoint, request)
        if isinstance(request, Read) and not getattr(request, "wait_ms", 0):
            try:
                reply = await self._join_read(endpoint, replace(request, min_log_index=0))
            except RequestError as error:
                is_behind = error.position and error.position.log_index < request.min_log_index
                if isinstance(error, UnavailableError) or not is_behind:
                    raise
            else:
                if reply.position.log_index >= request.min_log_index:
                    return reply
        return await self._send_request(endpoint, request)

    async def _join_read(self, endpoint: Endpoint[Any, Any], request: Read | RangeRead) -> Any:
        """A shared call queues at the node under its first address, which must have no backlog."""
        address = caller_address.get()
        is_refused = get_monotonic_ms() < (self._refusal_end_ms.get(address) or 0)
        has_backlog = is_refused or not self._running_reads.has_capacity(address)
        key = endpoint, request, address if has_backlog else ""
        self._addresses[key][address] = None
        return await self._reads.join_call(key)

    async def _send_shared_read(self, key: _ReadKey) -> Any:
        """The first address may have a backlog through another gateway, which only delays show."""
        first_address, *others = self._addresses.pop(key)
        if not others:
            return await self._send_read(key, first_address)
        first = asyncio.create_task(self._send_read(key, first_address))
        pending, delay_ms = {first}, SHARED_READ_HEDGE_MS
        try:
            while True:
                done, pending = await asyncio.wait(
                    pending,
                    timeout=delay_ms / 1000 if others else None,
                    return_when=FIRST_COMPLETED,
                )
                # Another address's refusal says nothing about the first one's read.
                if replies := [task.result() for task in done if not task.exception()]:
                    return replies[0]
                if first in done:
                    return first.result()
                if not done:
                    pending.add(asyncio.create_task(self._send_read(key, others.pop())))
                    delay_ms *= 2
        finally:
            for task in pending:
                task.cancel()

    async def _send_read(self, key: _ReadKey, address: str) -> Any:
        endpoint, request, _ = key
        caller_address.set(address)
        self._running_reads.charge_units(address, 1)
        try:
            return await self._send_request(endpoint, request)
        except UnavailableError:  # The address may have a backlog through another gateway.
            self._refusal_end_ms.put(address, get_monotonic_ms() + REFUSAL_MEMORY_MS)
            raise
        finally:
            self._running_reads.release(address)

    async def _send_request(
        self, endpoint: Endpoint[RequestT, ReplyT], request: RequestT
    ) -> ReplyT:
        relayed = endpoints.RelayRequest(endpoint.name, caller_address.get(), encode(request))
        reply = await self._transport.call(
            self._node_name, endpoints.RELAY_REQUEST, relayed, timeout_ms=TIMEOUT_MS
        )
        try:
            return decode(reply.encoded_reply, endpoint.reply_type)
        except DecodingError as error:  # It is no fault of the client.
            raise UnavailableError(f"{self._node_name}: {error}") from error
