"""A cache of immutable values that are slow to load."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from functools import partial
from typing import Any, Generic, TypeVar

from roundledger.protocol.replies import UnavailableError

ValueT = TypeVar("ValueT")

MAX_CONCURRENT_LOADS = 64


class SharedCache(Generic[ValueT]):
    """Keeps the most recently used values. Concurrent requests for one key share one load."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._values: dict[Hashable, ValueT] = {}
        self._loads: dict[Hashable, asyncio.Task[ValueT]] = {}

    async def get_value(
        self, key: Hashable, load_value: Callable[[], Coroutine[Any, Any, ValueT]]
    ) -> ValueT:
        if key in self._values:
            value = self._values[key] = self._values.pop(key)
            return value
        if key not in self._loads:
            if len(self._loads) >= MAX_CONCURRENT_LOADS:
                raise UnavailableError(f"{MAX_CONCURRENT_LOADS} uncached reads are in progress")
            self._loads[key] = asyncio.create_task(load_value())
            self._loads[key].add_done_callback(partial(self._finish_load, key))
        return await asyncio.shield(self._loads[key])

    def _finish_load(self, key: Hashable, task: asyncio.Task[ValueT]) -> None:
        del self._loads[key]
        if not task.cancelled() and task.exception() is None:
            self._values[key] = task.result()
            if len(self._values) > self._capacity:
                del self._values[next(iter(self._values))]
