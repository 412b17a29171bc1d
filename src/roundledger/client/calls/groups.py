"""Finds the aggregators of a stripe, which differ from the manifest's once a copy has moved.

A client reads the groups only when a call fails, so a run without moves costs no request.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

from roundledger.client.calls.session import Session
from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_RUN, RunReply
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.groups import GroupIndexes, format_aggregator_names
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.replies import RequestError, WrongNodeError
from roundledger.protocol.rpc import Endpoint, NodeRole, ReplyT, RequestT, Transport

REFRESH_TIMEOUT_MS = 2_000
# Between two reads that no `wrong_node` has prompted.
MIN_REFRESH_INTERVAL_MS = 5_000


def list_group_names(session: Session, manifest: Manifest, stripe_index: int) -> list[str]:
    """Return the members that `session` knows of, which may have left."""
    return format_aggregator_names((session.groups.indexes or manifest.stripe_groups)[stripe_index])


async def fetch_groups(session: Session, manifest: Manifest) -> GroupIndexes:
    """Return the present members of each group."""
    sizes = list(map(len, manifest.stripe_groups))

    def verify_sizes(reply: RunReply) -> None:
        if reply.stripe_groups and [len(set(group)) for group in reply.stripe_groups] != sizes:
            raise VerificationError(f"the groups {reply.stripe_groups!r:.200} lack the {sizes=}")

    reply = await session.call_replica(GET_RUN, Read(), verify_reply=verify_sizes)
    if reply.position.log_index >= (known := session.groups).log_index:
        known.indexes, known.log_index = reply.stripe_groups, reply.position.log_index
    return known.indexes or manifest.stripe_groups


async def call_group(
    session: Session,
    manifest: Manifest,
    stripe_index: int,
    endpoint: Endpoint[RequestT, ReplyT],
    request: RequestT,
    *,
    transport: Transport | None = None,
    caller: Session | None = None,
    **options: Any,
) -> ReplyT:
    """Like `Session.call` with the members of a stripe's group, also if they change meanwhile.

    `caller` is a copy of `session` with other timeouts. It must not read the groups, because
    `session` would miss the position of that reply.
    """
    group = GroupTransport(session, manifest, [stripe_index], transport)
    caller = caller or session
    return await caller.call(group.names, endpoint, request, transport=group, **options)


class GroupTransport:
    """Sends an attempt for one of `names` to the present member at that position of its group."""

    def __init__(
        self,
        session: Session,
        manifest: Manifest,
        stripe_indexes: Iterable[int],
        inner: Transport | None = None,
    ) -> None:
        self._session = session
        self._manifest = manifest
        self._inner = inner or session.transport
        # By name: a stripe index and a position in its group.
        self._positions = {
            name: (stripe_index, position)
            for stripe_index in stripe_indexes
            for position, name in enumerate(list_group_names(session, manifest, stripe_index))
        }
        self.names = list(self._positions)

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        # A suspect node is tried only after all others, so the whole group may have been replaced.
        if self._session.suspects.is_suspected(node_name, start_ms := get_monotonic_ms()):
            await self._refresh_groups(start_ms - MIN_REFRESH_INTERVAL_MS)
        member_name = self._get_member_name(node_name)
        try:
            return await self._inner.call(member_name, endpoint, request, timeout_ms=timeout_ms)
        except WrongNodeError:
            await self._refresh_groups(start_ms)
            if (successor_name := self._get_member_name(node_name)) == member_name:
                raise
        return await self._inner.call(successor_name, endpoint, request, timeout_ms=timeout_ms)

    def _get_member_name(self, node_name: str) -> str:
        stripe_index, position = self._positions[node_name]
        groups = self._session.groups.indexes or self._manifest.stripe_groups
        return NodeRole.AGGREGATOR.format_name(groups[stripe_index][position])

    async def _refresh_groups(self, min_start_ms: float) -> None:
        """Read the groups, unless a read has started since `min_start_ms`."""
        session, known = self._session, self._session.groups
        if not (session.replica_names and self._manifest.RULES_BY_REVISION[-1].changes_nodes):
            return
        with suppress(RequestError, TimeoutError):
            async with asyncio.timeout(REFRESH_TIMEOUT_MS / 1000), known.lock:
                if known.refresh_start_ms < min_start_ms:
                    known.refresh_start_ms = get_monotonic_ms()
                    await fetch_groups(session, self._manifest)
