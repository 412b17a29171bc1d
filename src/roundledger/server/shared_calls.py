"""Lets any number of clients share one call."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

from roundledger.concurrency import await_shielded, get_monotonic_ms
from roundledger.protocol.replies import ErrorReply, Position, RequestError, build_error
from roundledger.server.caching import LruCache

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")

# It bounds the replica's work for a key, and what sharing adds to a request's latency.
CALL_INTERVAL_MS = 20
MAX_SPACED_KEY_COUNT = 256


class SharedCalls(Generic[KeyT, ValueT]):
    """Each caller gets the result of a call that starts after its own, so none is stale."""

    def __init__(
        self,
        call: Callable[[KeyT], Awaitable[ValueT]],
        get_interval_ms: Callable[[], int] = lambda: CALL_INTERVAL_MS,
    ) -> None:
        self._call = call
        self._get_interval_ms = get_interval_ms
        self._unstarted_tasks: dict[KeyT, asyncio.Task[ValueT | ErrorReply]] = {}
        self._due_ms: LruCache[KeyT, int] = LruCache(MAX_SPACED_KEY_COUNT)

    async def join_call(self, key: KeyT) -> ValueT:
        if (task := self._unstarted_tasks.get(key)) is None:
            task = self._unstarted_tasks[key] = asyncio.create_task(self._run_call(key))
        if isinstance(result := await await_shielded(task), ErrorReply):
            raise build_error(result)  # One exception object would collect every traceback.
        return result

    async def _run_call(self, key: KeyT) -> ValueT | ErrorReply:
        due_ms, interval_ms = self._due_ms.get(key), self._get_interval_ms()
        if due_ms is not None and (delay_ms := due_ms - get_monotonic_ms()) > 0:
            await asyncio.sleep(min(delay_ms, interval_ms) / 1000)
        del self._unstarted_tasks[key]
        self._due_ms.put(key, get_monotonic_ms() + interval_ms)
        try:
            return await self._call(key)
        except RequestError as error:
            return error.build_reply(Position(0, 0))
