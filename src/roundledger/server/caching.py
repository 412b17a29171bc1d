"""Keeping recent results, and sharing those that are being computed."""

import asyncio
import sys
from collections import OrderedDict
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

from roundledger.concurrency import await_shielded
from roundledger.network.fair_share import FairShare
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NODE_ADDRESS, caller_address

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")


class LruCache(Generic[KeyT, ValueT]):
    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        # A plain dictionary would search its first key behind all the deleted ones.
        self._values: OrderedDict[KeyT, ValueT] = OrderedDict()

    def get(self, key: KeyT) -> ValueT | None:
        if (value := self._values.get(key)) is not None:
            self._values.move_to_end(key)
        return value

    def put(self, key: KeyT, value: ValueT) -> ValueT:
        """Store and return `value`."""
        self._values[key] = value
        self._values.move_to_end(key)
        if len(self._values) > self._max_count:
            self._values.popitem(last=False)
        return value

    def discard(self, key: KeyT) -> None:
        self._values.pop(key, None)

    def list_keys(self) -> list[KeyT]:
        return list(self._values)

    def list_values(self) -> list[ValueT]:
        return list(self._values.values())


class SingleFlight(Generic[KeyT, ValueT]):
    """Shares one computation among concurrent callers. It continues if they time out."""

    def __init__(self, max_count: int = sys.maxsize) -> None:
        """The `max_count` concurrent computations are divided among the callers' addresses."""
        self._tasks: dict[KeyT, asyncio.Task[ValueT]] = {}
        self._share = FairShare(max_count)

    def __contains__(self, key: KeyT) -> bool:
        return key in self._tasks

    async def compute(self, key: KeyT, start: Callable[[], Coroutine[Any, Any, ValueT]]) -> ValueT:
        async def compute_as_node() -> ValueT:
            # Others may join, so the first caller's exhausted shares must not fail it.
            caller_address.set(NODE_ADDRESS)
            return await start()

        if key not in self._tasks:
            address = caller_address.get()
            if not self._share.try_acquire(address):
                raise UnavailableError(f"too many slow requests are in progress for {address}")
            self._tasks[key] = asyncio.create_task(compute_as_node())
            self._tasks[key].add_done_callback(lambda _: self._remove_task(key, address))
        return await await_shielded(self._tasks[key])

    def _remove_task(self, key: KeyT, address: str) -> None:
        self._share.release(address)
        del self._tasks[key]
