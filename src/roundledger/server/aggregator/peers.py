"""Calls to the other members of a stripe's group."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from roundledger.concurrency import get_monotonic_ms
from roundledger.network.node_health import NodeHealth
from roundledger.protocol.api.stripes import ByteRange, ObjectRead
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.groups import Move, StripeGroup, format_aggregator_names
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole, Priority, ReplyT, RequestT, call_priority
from roundledger.server.aggregator.endpoints import FETCH_OBJECT, FETCH_UPDATES, FetchRequest
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.rollback_throttle import RollbackThrottle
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
    """Its lists follow the ledger, so they can change at any await."""

    def __init__(
        self,
        context: NodeContext,
        ledger: LedgerView,
        stripe_index: int,
        timeout_ms: int,
        throttle: RollbackThrottle | None = None,
    ) -> None:
        self._throttle = throttle
        self._transport = context.transport
        self.is_receiving = context.is_receiving
        self._ledger = ledger
        self._stripe_index = stripe_index
        self._timeout_ms = timeout_ms
        self._health = NodeHealth(SUSPICION_MS)
        self._own_index = context.node_index
        self.own_name = NodeRole.AGGREGATOR.format_name(context.node_index)

    @property
    def group(self) -> StripeGroup:
        return self._ledger.state.groups[self._stripe_index]

    @property
    def member_names(self) -> list[str]:
        return self.group.member_names

    @property
    def peer_names(self) -> list[str]:
        """The sources of repair, which include the former members that await their release."""
        return format_aggregator_names(i for i in self.group.source_indexes if i != self._own_index)

    @property
    def majority(self) -> int:
        return compute_majority(len(self.group.member_indexes))

    @property
    def is_member(self) -> bool:
        return self._own_index in self.group.member_indexes

    @property
    def own_move(self) -> Move | None:
        """The move whose target this node is."""
        return self.group.move if self.group.target_index == self._own_index else None

    def is_conclusive(self, answered_names: Collection[str]) -> bool:
        """Return whether this node and these peers include one of every quorum that may count."""
        silent_names, members = set(self.peer_names).difference(answered_names), self.member_names
        # A group of even size needs one more answer, in case this node has lost its disk.
        has_margin = len(silent_names.intersection(members)) <= len(members) - self.majority
        if (move := self.group.move) is None or (self.is_member and not has_margin):
            return has_margin
        # Each former group had one of `leaving_indexes` at the move's position.
        alternatives = members.pop(move.position), *format_aggregator_names(move.leaving_indexes)
        return all(
            len(silent_names.intersection([name, *members])) < self.majority
            for name in alternatives
        )

    def require_conclusive(self, answered_names: Collection[str]) -> None:
        if not self.is_conclusive(answered_names):
            raise UnavailableError(
                f"only {len(answered_names)} other members of the group answered"
            )

    def rotate_members(self, offset: int) -> list[str]:
        """Return the members in an order that all nodes agree on, to spread a duty over them."""
        offset %= len(self.member_names)
        return self.member_names[offset:] + self.member_names[:offset]

    def rotate_peers(self, offset: int) -> list[str]:
        offset %= max(1, len(self.peer_names))
        return self.peer_names[offset:] + self.peer_names[:offset]

    def get_rank(self, offset: int) -> int:
        """A node that is no member comes after all members."""
        return [*self.rotate_members(offset), self.own_name].index(self.own_name)

    def is_suspected(self, name: str) -> bool:
        return self._health.is_suspected(name, get_monotonic_ms())

    def _is_needed_for_majority(self) -> bool:
        others = set(self.member_names) - {self.own_name}
        return (
            self.is_member and sum(not self.is_suspected(name) for name in others) < self.majority
        )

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
        if self._throttle:
            await self._throttle.delay_request(request, self._is_needed_for_majority)
        # No round waits for a node that is no member.
        token = call_priority.set(call_priority.get() if self.is_member else Priority.BULK)
        try:
            reply = await self._transport.call(
                name, endpoint, request, timeout_ms=self._timeout_ms + work_ms
            )
        except UnavailableError:
            self._health.suspect_node(name, get_monotonic_ms())
            raise
        finally:
            call_priority.reset(token)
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
        answered_names: list[str] = []
        for name in self.sort_by_health(self.peer_names):
            if self.is_conclusive(answered_names) and self.is_suspected(name):
                break
            with suppress(RequestError):
                if value := await attempt(name):
                    return value
                answered_names.append(name)
        self.require_conclusive(answered_names)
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

    async def download_object(self, round_number: int, digest: Digest, name: str) -> bytes:
        data = await self.download_ranges(FETCH_OBJECT, round_number, digest, name)
        if await asyncio.to_thread(hash_object, data) != digest:
            raise UnavailableError(f"the bytes received do not match digest={digest.hex()}")
        return data

    async def download_into(
        self,
        target: memoryview,
        round_number: int,
        digest: Digest,
        name: str,
        endpoint: Endpoint[ObjectRead, ByteRange] = FETCH_OBJECT,
    ) -> None:
        """Fill `target` with an object of its size, which is then never in memory twice."""
        unfilled = target

        async def copy_range(data: memoryview) -> None:
            nonlocal unfilled
            if len(data) > len(unfilled):
                raise UnavailableError(f"digest={digest.hex()} has over {len(target)} bytes")
            unfilled[: len(data)], unfilled = data, unfilled[len(data) :]

        await self.stream_ranges(endpoint, round_number, digest, name, copy_range)
        if await asyncio.to_thread(hash_object, target) != digest:
            raise UnavailableError(f"the bytes received do not match digest={digest.hex()}")

    async def download_ranges(
        self,
        endpoint: Endpoint[ObjectRead, ByteRange],
        round_number: int,
        digest: Digest,
        name: str,
    ) -> bytes:
        """Return unverified bytes."""
        parts: list[memoryview] = []

        async def append_part(data: memoryview) -> None:
            parts.append(data)

        await self.stream_ranges(endpoint, round_number, digest, name, append_part)
        return await asyncio.to_thread(b"".join, parts)

    async def stream_ranges(
        self,
        endpoint: Endpoint[ObjectRead, ByteRange],
        round_number: int,
        digest: Digest,
        name: str,
        consume: Callable[[memoryview], Awaitable[None]],
    ) -> None:
        """Pass unverified bytes to `consume`, at most `MAX_TRANSFER_BYTES` at a time."""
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
                if not offset or failure_count > MAX_RANGE_RETRIES:
                    raise
                continue
            await consume(reply.data)
            offset, total_bytes = offset + MAX_TRANSFER_BYTES, reply.total_bytes
