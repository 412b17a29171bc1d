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
from roundledger.server.fair_queues import Requesters, observe_requesters, shared_requesters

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
        """The `max_count` concurrent computations are divided among the clients' addresses.

        As many again are kept for addresses that have none. Those of the nodes have no limit.
        """
        self._flights: dict[KeyT, tuple[asyncio.Task[ValueT], Requesters]] = {}
        self._max_count = max_count
        self._share = FairShare(max_count)

    def __contains__(self, key: KeyT) -> bool:
        return key in self._flights

    async def compute(self, key: KeyT, start: Callable[[], Coroutine[Any, Any, ValueT]]) -> ValueT:
        async def compute_as_node() -> ValueT:
            # Others may join, so the first caller's exhausted shares must not fail it.
            caller_address.set(NODE_ADDRESS)
            shared_requesters.set(requesters)
            return await start()

        if key not in self._flights:
            address = caller_address.get()
            unit_count = self._acquire_share(address)
            self._flights[key] = (task := asyncio.create_task(compute_as_node())), Requesters()
            task.add_done_callback(lambda _: self._remove_flight(key, address, unit_count))
        task, requesters = self._flights[key]
        with observe_requesters(requesters.add_address):
            return await await_shielded(task)

    def _acquire_share(self, address: str) -> int:
        """Return the units taken."""
        if address == NODE_ADDRESS:
            return 0
        share = self._share
        is_first = not share.get_held_amount(address) and share.used < 2 * self._max_count
        if not (is_first or share.has_capacity(address)):
            raise UnavailableError(f"too many slow requests are in progress for {address}")
        share.charge_units(address, 1)
        return 1

    def _remove_flight(self, key: KeyT, address: str, unit_count: int) -> None:
        self._share.release(address, unit_count)
        del self._flights[key]
