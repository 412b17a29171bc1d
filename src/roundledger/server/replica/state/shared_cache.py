"""A cache of immutable values that are slow to load."""

from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass
from typing import Generic, TypeVar

import msgspec
from xxhash import xxh3_64_intdigest

from roundledger.concurrency import get_monotonic_ms
from roundledger.server.caching import LruCache, SingleFlight

ValueT = TypeVar("ValueT")

MAX_CONCURRENT_LOADS = 128


def _compute_checksum(value: object) -> int:
    return xxh3_64_intdigest(msgspec.msgpack.encode(value, enc_hook=vars))


@dataclass
class _CachedValue(Generic[ValueT]):
    value: ValueT
    checksum: int
    verified_ms: int


class SharedCache(Generic[ValueT]):
    """Keeps the most recently used values. Concurrent requests for one key share one load.

    Other nodes repair their data by these values, so one that has changed is loaded again.
    """

    def __init__(self, max_count: int) -> None:
        self._values: LruCache[Hashable, _CachedValue[ValueT]] = LruCache(max_count)
        self._loads: SingleFlight[Hashable, ValueT] = SingleFlight(MAX_CONCURRENT_LOADS)

    async def get_value(
        self, key: Hashable, load_value: Callable[[], Awaitable[ValueT]], max_unverified_ms: int = 0
    ) -> ValueT:
        """`max_unverified_ms` spares a reader of a small part the checksum of the whole value."""

        async def fill_cache() -> ValueT:
            value = await load_value()
            self._values.put(key, _CachedValue(value, _compute_checksum(value), get_monotonic_ms()))
            return value

        if cached := self._values.get(key):
            now_ms = get_monotonic_ms()
            if now_ms - cached.verified_ms < max_unverified_ms:
                return cached.value
            if _compute_checksum(cached.value) == cached.checksum:
                cached.verified_ms = now_ms
                return cached.value
        return await self._loads.compute(key, fill_cache)
