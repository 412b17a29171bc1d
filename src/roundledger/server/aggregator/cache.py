"""A least-recently-used cache."""

from collections.abc import Hashable
from typing import Generic, TypeVar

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
