"""A cache of immutable values that are slow to load."""

from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

from roundledger.server.caching import LruCache, SingleFlight

ValueT = TypeVar("ValueT")

MAX_CONCURRENT_LOADS = 128


class SharedCache(Generic[ValueT]):
    """Keeps the most recently used values. Concurrent requests for one key share one load."""

    def __init__(self, max_count: int) -> None:
        self._values: LruCache[Hashable, ValueT] = LruCache(max_count)
        self._loads: SingleFlight[Hashable, ValueT] = SingleFlight(MAX_CONCURRENT_LOADS)

    async def get_value(self, key: Hashable, load_value: Callable[[], Awaitable[ValueT]]) -> ValueT:
        async def fill_cache() -> ValueT:
            return self._values.put(key, await load_value())

        if (value := self._values.get(key)) is not None:
            return value
        return await self._loads.compute(key, fill_cache)
