"""Bounds the rate of one key's requests that have no effect. See journal/client-limits.md.

The ledger bounds the others: a key has only so many slots, audits and challenges.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from types import TracebackType
from typing import Self

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import Position, RequestError
from roundledger.protocol.rpc import caller_address
from roundledger.server.caching import LruCache

REQUEST_INTERVAL_MS = 20
BURST_REQUEST_COUNT = 200
# A body counts as one more request for each of these.
BYTES_PER_REQUEST = MEBIBYTE
MAX_DELAY_MS = 20_000
MAX_TRACKED_KEY_COUNT = 16_384
# A participant index, or the id of an invite that has none yet.
RequestKey = int | bytes | None


class KeyLimiter:
    """Delays replies instead of refusing requests, because a refusal invites the next one sooner.

    Anybody can replay a key's public statements, so each address has its own budget for a key.
    """

    def __init__(self, get_position: Callable[[], Position]) -> None:
        self.get_position = get_position
        # The processes among which the node divides each budget.
        self.process_count = 1
        # By address and key: when the budget will be zero.
        self._due_ms: LruCache[tuple[str, RequestKey], int] = LruCache(MAX_TRACKED_KEY_COUNT)

    def track_request(self, key_id: RequestKey, request_count: int = 1) -> "TrackedRequest":
        """Return a context for the handler, whose end waits unless it has set `has_effect`."""
        return TrackedRequest(self, key_id, request_count)

    async def delay_reply(self, key_id: RequestKey, request_count: int = 1) -> None:
        """None stands for all requests that no participant has signed."""
        key, now_ms = (caller_address.get(), key_id), get_monotonic_ms()
        due_ms = now_ms - BURST_REQUEST_COUNT * REQUEST_INTERVAL_MS
        if (previous_ms := self._due_ms.get(key)) is not None:
            due_ms = max(due_ms, previous_ms)
        cost_ms = request_count * self.process_count * REQUEST_INTERVAL_MS
        due_ms = min(due_ms + cost_ms, now_ms + MAX_DELAY_MS)
        if self._due_ms.put(key, due_ms) > now_ms:
            await asyncio.sleep((due_ms - now_ms) / 1000)


@dataclass(slots=True)
class TrackedRequest:
    limiter: KeyLimiter
    key_id: RequestKey
    request_count: int
    has_effect: bool = False

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if isinstance(error, VerificationError):
            await self.limiter.delay_reply(None, self.request_count)
        elif isinstance(error, RequestError):
            # The refusal is true of this state, and maybe not of the one after the delay.
            error.position = error.position or self.limiter.get_position()
            await self.limiter.delay_reply(self.key_id, self.request_count)
        elif error is None and not self.has_effect:
            await self.limiter.delay_reply(self.key_id, self.request_count)
