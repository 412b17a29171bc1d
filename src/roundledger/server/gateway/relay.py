"""Passes a client's request on to the gateway's node. Equal reads share one call."""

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
REFUSAL_MEMORY_MS = 10_000
# A node's outage refuses every address, and must not end the sharing of calls.
MAX_REFUSED_ADDRESS_COUNT = 64


class Relay:
    def __init__(self, transport: Transport, node_name: str) -> None:
        self._transport = transport
        self._node_name = node_name
        # The key's last part is the address of a read that no other address shares, or empty.
        self._reads: SharedCalls[tuple[Endpoint[Any, Any], Read | RangeRead, str], Any] = (
            SharedCalls(lambda key: self._send_read(key[0], key[1]))
        )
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
        backlog_address = address if has_backlog else ""
        return await self._reads.join_call((endpoint, request, backlog_address))

    async def _send_read(self, endpoint: Endpoint[Any, Any], request: Read | RangeRead) -> Any:
        self._running_reads.charge_units(address := caller_address.get(), 1)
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
