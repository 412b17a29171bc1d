"""Decides whether a time of day has passed by the wall clocks of a majority of the replicas."""

import asyncio
import time
from contextlib import suppress

from roundledger.concurrency import TaskScope, get_monotonic_ms
from roundledger.protocol.api.common import Empty
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import CheckedTransport, NodeRole
from roundledger.server.node import NodeContext
from roundledger.server.replica.peer_api import GET_WALL_CLOCK, PEER_TIMEOUT_MS, WallClockReply

# A peer's reading serves all requests for this long, advanced by this node's monotonic clock.
MAX_READING_AGE_MS = 1_000


class WallClocks:
    def __init__(self, context: NodeContext) -> None:
        self._own_name = NodeRole.REPLICA.format_name(context.node_index)
        self._nodes = context.nodes
        self._transport = CheckedTransport(context.transport)
        # By peer name: its Unix time, and the monotonic time at which that arrived.
        self._readings: dict[str, tuple[int, int]] = {}
        self._lock = asyncio.Lock()

    async def read_own_clock(self, _: Empty) -> WallClockReply:
        return WallClockReply(int(1000 * time.time()))

    async def has_passed(self, unix_seconds: int) -> bool:
        """Raise `UnavailableError` unless a majority of the voters gives one answer."""
        if (answer := self._find_majority(unix_seconds)) is None:
            with suppress(TimeoutError):
                async with asyncio.timeout(PEER_TIMEOUT_MS / 1000), self._lock:
                    answer = await self._ask_peers(unix_seconds)
        if answer is None:
            raise UnavailableError("no majority of the replicas' clocks agrees on a link's expiry")
        return answer

    def _find_majority(self, unix_seconds: int) -> bool | None:
        now_ms, names = get_monotonic_ms(), self._nodes.voter_names
        readings = self._readings | {self._own_name: (int(1000 * time.time()), now_ms)}
        answers = [
            unix_ms + now_ms - arrival_ms >= 1000 * unix_seconds
            for name, (unix_ms, arrival_ms) in readings.items()
            if name in names and now_ms - arrival_ms < MAX_READING_AGE_MS
        ]
        majority = compute_majority(len(names))
        return next((item for item in (False, True) if answers.count(item) >= majority), None)

    async def _ask_peers(self, unix_seconds: int) -> bool | None:
        """Return as soon as the readings decide, so that a silent peer delays nothing."""
        if (answer := self._find_majority(unix_seconds)) is not None:
            return answer
        names = [name for name in self._nodes.voter_names if name != self._own_name]
        async with TaskScope() as scope:
            tasks = [scope.create_task(self._read_peer_clock(name)) for name in names]
            for completion in asyncio.as_completed(tasks):
                await completion
                if (answer := self._find_majority(unix_seconds)) is not None:
                    break
        return answer

    async def _read_peer_clock(self, name: str) -> None:
        with suppress(RequestError):
            reply = await self._transport.call(
                name, GET_WALL_CLOCK, Empty(), timeout_ms=PEER_TIMEOUT_MS
            )
            self._readings[name] = reply.unix_time_ms, get_monotonic_ms()
