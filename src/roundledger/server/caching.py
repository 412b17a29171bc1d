"""Keeping recent results, and sharing those that are being computed."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")


class LruCache(Generic[KeyT, ValueT]):
    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._values: dict[KeyT, ValueT] = {}

    def get(self, key: KeyT) -> ValueT | None:
        value = self._values.pop(key, None)
        if value is not None:
            self._values[key] = value
        return value

    def put(self, key: KeyT, value: ValueT) -> ValueT:
        """Store and return `value`."""
        self._values.pop(key, None)
        self._values[key] = value
        if len(self._values) > self._max_count:
            del self._values[next(iter(self._values))]
        return value

    def list_values(self) -> list[ValueT]:
        return list(self._values.values())


class SingleFlight(Generic[KeyT, ValueT]):
    """Shares one computation among concurrent callers. It continues if they time out."""

    def __init__(self) -> None:
        self.running: dict[KeyT, asyncio.Task[ValueT]] = {}

    async def compute(self, key: KeyT, start: Callable[[], Coroutine[Any, Any, ValueT]]) -> ValueT:
        if key not in self.running:
            self.running[key] = asyncio.create_task(start())
            self.running[key].add_done_callback(lambda _: self._remove_task(key))
        return await asyncio.shield(self.running[key])

    def _remove_task(self, key: KeyT) -> None:
        task = self.running.pop(key)
        if not task.cancelled():
            task.exception()  # Marks a failure as retrieved, in case every caller has left.
