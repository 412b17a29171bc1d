"""Calls to the other members of a stripe's group."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from roundledger.concurrency import get_monotonic_ms
from roundledger.network.node_health import NodeHealth
from roundledger.protocol.api.stripes import ByteRange, ObjectRead
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole, ReplyT, RequestT
from roundledger.server.aggregator.endpoints import FETCH_OBJECT, FETCH_UPDATES, FetchRequest
from roundledger.server.aggregator.store.records import StoredObject
from roundledger.server.aggregator.store.verified import select_verified_updates
from roundledger.server.aggregator.stripe import MAX_TRANSFER_BYTES, Stripe
from roundledger.server.node import NodeContext

ValueT = TypeVar("ValueT")

# A download that has made progress survives this many failed requests.
MAX_RANGE_RETRIES = 3
# A member that failed to answer is asked last for this long.
SUSPICION_MS = 30_000


class PeerGroup:
    def __init__(self, context: NodeContext, stripe_index: int, timeout_ms: int) -> None:
        self._transport = context.transport
        self.is_receiving = context.is_receiving
        self._stripe_index = stripe_index
        self._timeout_ms = timeout_ms
        self._health = NodeHealth(SUSPICION_MS)
        self.own_name = NodeRole.AGGREGATOR.format_name(context.node_index)
        self.member_names = context.run.manifest.list_group_names(stripe_index)
        self.peer_names = [name for name in self.member_names if name != self.own_name]
        self.majority = compute_majority(len(self.member_names))

    def rotate_members(self, offset: int) -> list[str]:
        """Return the members in an order that all nodes agree on, to spread a duty over them."""
        offset %= len(self.member_names)
        return self.member_names[offset:] + self.member_names[:offset]

    def rotate_peers(self, offset: int) -> list[str]:
        offset %= max(1, len(self.peer_names))
        return self.peer_names[offset:] + self.peer_names[:offset]

    def get_rank(self, offset: int) -> int:
        return self.rotate_members(offset).index(self.own_name)

    def is_suspected(self, name: str) -> bool:
        return self._health.is_suspected(name, get_monotonic_ms())

    def sort_by_health(self, names: list[str]) -> list[str]:
        return self._health.sort_nodes(names, get_monotonic_ms())

    async def call(
        self,
        name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        work_ms: int = 0,
    ) -> ReplyT:
        """Call one member, allowing it `work_ms` beyond the usual timeout."""
        try:
            reply = await self._transport.call(
                name, endpoint, request, timeout_ms=self._timeout_ms + work_ms
            )
        except UnavailableError:
            self._health.suspect_node(name, get_monotonic_ms())
            raise
        self._health.clear_node(name)
        return reply

    async def try_members(
        self, names: list[str], attempt: Callable[[str], Awaitable[ValueT]]
    ) -> ValueT:
        """Return the first successful `attempt`. Raise `NotFoundError` only if all did."""
        failures = []
        error_type: type[RequestError] = NotFoundError
        for name in self.sort_by_health(names):
            try:
                return await attempt(name)
            except RequestError as error:
                failures.append(f"{name}: {error}")
                if not isinstance(error, NotFoundError):
                    error_type = UnavailableError
        raise error_type(f"no member of stripe {self._stripe_index} has the data: {failures}")

    async def search_majority(
        self, attempt: Callable[[str], Awaitable[ValueT | None]]
    ) -> ValueT | None:
        """Return the first true result of a peer, or None if a majority of the group has none."""
        answer_count = 1
        for name in self.sort_by_health(self.peer_names):
            if answer_count >= self.majority and self.is_suspected(name):
                break
            with suppress(RequestError):
                if value := await attempt(name):
                    return value
                answer_count += 1
        if answer_count < self.majority:
            raise UnavailableError(f"only {answer_count} members of the group answered")
        return None

    async def fetch_updates(
        self, name: str, stripe: Stripe, headers: Sequence[SignedHeader]
    ) -> list[StoredObject]:
        """Return the updates of one round's `headers` that a member has, verified against them."""
        digests = tuple(header.body.update_digest for header in headers)
        request = FetchRequest(stripe.index, headers[0].body.slot.round_number, digests)
        reply = await self.call(name, FETCH_UPDATES, request)
        rows = zip(headers, reply.proofs, reply.payloads, strict=False)
        updates = [(header, proof, payload) for header, proof, payload in rows if payload]
        verified = await select_verified_updates(stripe, updates)
        if len(verified) < len(updates):
            raise UnavailableError(f"{name} sent an update that does not match its header")
        return verified

    async def fetch_object(self, round_number: int, digest: Digest) -> bytes:
        """Return a delta, weights or optimizer state from any peer, verified against `digest`."""
        return await self.try_members(
            self.peer_names, partial(self.download_object, round_number, digest)
        )

    async def download_object(
        self,
        round_number: int,
        digest: Digest,
        name: str,
        endpoint: Endpoint[ObjectRead, ByteRange] = FETCH_OBJECT,
    ) -> bytes:
        data = await self.download_ranges(endpoint, round_number, digest, name)
        if await asyncio.to_thread(hash_object, data) != digest:
            raise UnavailableError(f"the bytes received do not match digest={digest.hex()}")
        return data

    async def download_ranges(
        self,
        endpoint: Endpoint[ObjectRead, ByteRange],
        round_number: int,
        digest: Digest,
        name: str,
    ) -> bytes:
        """Return unverified bytes."""
        parts: list[memoryview] = []
        offset, total_bytes, failure_count = 0, 1, 0
        while offset < total_bytes:
            request = ObjectRead(
                self._stripe_index,
                RoundNumber(round_number),
                digest,
                offset=offset,
                max_bytes=MAX_TRANSFER_BYTES,
            )
            try:
                reply = await self.call(name, endpoint, request)
            except UnavailableError:
                failure_count += 1
                if not parts or failure_count > MAX_RANGE_RETRIES:
                    raise
                continue
            parts.append(reply.data)
            offset, total_bytes = offset + MAX_TRANSFER_BYTES, reply.total_bytes
        return await asyncio.to_thread(b"".join, parts)
