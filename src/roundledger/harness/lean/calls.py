"""Calls with failover and without hedging."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from random import Random

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport

# Beyond a request's own `wait_ms`. A timeout abandons queued work, so it must be rare under load.
TIMEOUT_ROUND_FRACTION = 1 / 2
MIN_TIMEOUT_MS, MAX_TIMEOUT_MS = 2_000, 20_000
# A node that has failed is tried last for one to two times this long.
SUSPICION_MS = 20_000
# After every node has failed, the delay starts at the first and doubles up to the second.
MIN_BACKOFF_MS, MAX_BACKOFF_MS = 20, 500


class NodeCaller:
    def __init__(
        self,
        transport: Transport,
        round_ms: int,
        random: Random,
        on_retry: Callable[[RequestError], None],
    ) -> None:
        # The highest that any reply has named.
        self.log_index = 0
        # It is tried after the other nodes, but before suspect ones.
        self.busy_node_name: str | None = None
        self._transport = transport
        self._timeout_ms = min(
            MAX_TIMEOUT_MS, max(MIN_TIMEOUT_MS, int(round_ms * TIMEOUT_ROUND_FRACTION))
        )
        self._random = random
        self._on_retry = on_retry
        self._suspect_until_ms: dict[str, float] = {}

    async def call(
        self,
        node_names: Sequence[str],
        affinity: int,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        refresh_names: Callable[[UnavailableError], Awaitable[None]] | None = None,
    ) -> ReplyT:
        """Retry without limit. Raise a final error, or `NotFoundError` once all nodes have.

        `refresh_names` is called after a failure, and may change `node_names` in place.
        """
        timeout_ms = self._timeout_ms + getattr(request, "wait_ms", 0)
        backoff_ms, untried, not_found_count = MIN_BACKOFF_MS, list(node_names), 0
        tried: set[str] = set()
        while True:
            name = self._select_node(untried, affinity)
            try:
                reply = await self._transport.call(name, endpoint, request, timeout_ms=timeout_ms)
            except UnavailableError as error:
                self._on_retry(error)
                duration_ms = SUSPICION_MS * self._random.uniform(1, 2)
                self._suspect_until_ms[name] = get_monotonic_ms() + duration_ms
                if refresh_names:
                    await refresh_names(error)
            except NotFoundError:
                if (not_found_count := not_found_count + 1) >= len(node_names):
                    raise
            else:
                self._suspect_until_ms.pop(name, None)
                if position := getattr(reply, "position", None):
                    self.log_index = max(self.log_index, position.log_index)
                return reply
            tried.add(name)
            if not (untried := [item for item in node_names if item not in tried]):
                tried.clear()
                await asyncio.sleep(backoff_ms * self._random.uniform(0.5, 1.5) / 1000)
                backoff_ms, untried = min(2 * backoff_ms, MAX_BACKOFF_MS), list(node_names)

    def _select_node(self, names: list[str], affinity: int) -> str:
        if self._suspect_until_ms:
            now_ms = get_monotonic_ms()
            names = [
                name for name in names if self._suspect_until_ms.get(name, 0) < now_ms
            ] or names
        if self.busy_node_name:
            names = [name for name in names if name != self.busy_node_name] or names
        return names[affinity % len(names)]
