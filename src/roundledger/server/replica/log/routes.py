"""Sends consensus messages through a third replica while the direct connection fails.

Otherwise a leader would suspend a replica that only it cannot reach, and a candidate with the
longest log and one broken connection would block every cold quorum.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from roundledger.concurrency import run_concurrently
from roundledger.consensus.messages import AppendRequest, PeerMessage, VoteRequest
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole, Service, Transport
from roundledger.server.replica.log.endpoints import (
    DELIVER_MESSAGE,
    RELAY_MESSAGE,
    MessageReply,
    MessageRequest,
    RelayRequest,
)

PROBE_INTERVAL_MS = 500
# Consecutive ones. A leader that is cut off has lost its quorum before it relays anything.
MIN_FAILED_PROBE_COUNT = 2

logger = logging.getLogger(__name__)


class MessageRouter:
    def __init__(
        self,
        replica_index: int,
        list_voters: Callable[[], list[int]],
        transport: Transport,
        service: Service,
        timeout_ms: int,
        handle_message: Callable[[MessageRequest], Awaitable[MessageReply]],
    ) -> None:
        self._own_index = replica_index
        self._list_voters = list_voters
        self._transport = transport
        self._timeout_ms = timeout_ms
        self._handle_message = handle_message
        # The peers whose direct connection is being probed, and those that `run` has yet to probe.
        self._suspected_indexes: set[int] = set()
        self._new_suspects: asyncio.Queue[int] = asyncio.Queue()
        # By the index of each peer whose direct connection is broken: a replica that reaches it.
        self._relays: dict[int, int | None] = {}
        # The peers whose latest reply said that they cannot call this replica.
        self._unreaching_indexes: set[int] = set()
        service.bind(DELIVER_MESSAGE, self._deliver_message)
        service.bind(RELAY_MESSAGE, self._handle_relay_request)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._watch_peer(await self._new_suspects.get()))

    def is_connected(self, replica_index: int) -> bool:
        """Return whether direct calls to that replica and from it are thought to work."""
        return replica_index not in self._relays and replica_index not in self._unreaching_indexes

    async def is_refusing(self, peer_index: int, timeout_ms: int) -> bool:
        """Return whether a call fails within `timeout_ms`, as it does if the process has ended."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_ms / 1000):
                return not await self._probe_route(peer_index, peer_index, 2 * timeout_ms)
        return False

    async def count_connections(self, timeout_ms: int) -> int:
        """Return the number of peers that relay a probe of this replica back to it."""
        probes = (self._probe_route(i, self._own_index, timeout_ms) for i in self._list_peers())
        return sum(await run_concurrently(probes))

    async def send_message(self, target_index: int, message: PeerMessage) -> MessageReply:
        reply = await self._route_message(target_index, message)
        if reply.reaches_sender:
            self._unreaching_indexes.discard(target_index)
        else:
            self._unreaching_indexes.add(target_index)
        return reply

    async def _route_message(self, target_index: int, message: PeerMessage) -> MessageReply:
        relay_index = self._relays.get(target_index)
        # State checks and certificates are not relayed, so a leader must reach a majority itself.
        voters = self._list_voters()
        has_majority = len({*voters}.difference(self._relays)) >= compute_majority(len(voters))
        is_request = isinstance(message, AppendRequest | VoteRequest)
        if relay_index is not None and (has_majority or not is_request):
            request = RelayRequest(target_index, message)
            return await self._call_relay(relay_index, request, self._timeout_ms)
        try:
            return await self._transport.call(
                NodeRole.REPLICA.format_name(target_index),
                DELIVER_MESSAGE,
                MessageRequest(message),
                timeout_ms=self._timeout_ms,
            )
        except RequestError:
            self._suspect_peer(target_index)
            raise

    def _list_peers(self) -> list[int]:
        return [index for index in self._list_voters() if index != self._own_index]

    def _suspect_peer(self, peer_index: int) -> None:
        if peer_index not in self._suspected_indexes and peer_index in self._list_voters():
            self._suspected_indexes.add(peer_index)
            self._new_suspects.put_nowait(peer_index)

    async def _watch_peer(self, peer_index: int) -> None:
        failure_count = 0
        while peer_index in self._list_voters():
            await asyncio.sleep(PROBE_INTERVAL_MS / 1000)
            if await self._probe_route(peer_index, peer_index):
                break
            if (failure_count := failure_count + 1) >= MIN_FAILED_PROBE_COUNT:
                await self._update_relay(peer_index)
        self._relays.pop(peer_index, None)
        self._suspected_indexes.discard(peer_index)

    async def _update_relay(self, peer_index: int) -> None:
        old_index = self._relays.setdefault(peer_index, None)
        candidates = [index for index in self._list_peers() if index not in self._relays]
        for relay_index in sorted(candidates, key=lambda index: index != old_index):
            if await self._probe_route(relay_index, peer_index):
                if relay_index != old_index:
                    logger.warning(
                        "reaching replica %d through replica %d", peer_index, relay_index
                    )
                self._relays[peer_index] = relay_index
                return
        self._relays[peer_index] = None

    async def _probe_route(self, relay_index: int, target_index: int, timeout_ms: int = 0) -> bool:
        try:
            await self._call_relay(
                relay_index, RelayRequest(target_index, None), timeout_ms or self._timeout_ms // 2
            )
        except RequestError:
            return False
        return True

    async def _call_relay(
        self, relay_index: int, request: RelayRequest, timeout_ms: int
    ) -> MessageReply:
        name = NodeRole.REPLICA.format_name(relay_index)
        return await self._transport.call(name, RELAY_MESSAGE, request, timeout_ms=timeout_ms)

    async def _handle_relay_request(self, request: RelayRequest) -> MessageReply:
        message = request.message
        if request.target_index != self._own_index:
            return await self._call_relay(request.target_index, request, self._timeout_ms)
        if message is None:
            return MessageReply([])
        return await self._deliver_message(MessageRequest(message))

    async def _deliver_message(self, request: MessageRequest) -> MessageReply:
        message = request.message
        reaches_sender = message.sender.replica_index not in self._relays
        if isinstance(message, AppendRequest):
            # Replies use the leader's connection, so only a probe shows that it accepts calls.
            self._suspect_peer(message.sender.replica_index)
            if not reaches_sender:
                # A follower that cannot forward requests to its leader must not serve clients.
                request = MessageRequest(replace(message, echo=None))
        reply = await self._handle_message(request)
        return reply if reaches_sender else MessageReply(reply.replies, reaches_sender=False)
