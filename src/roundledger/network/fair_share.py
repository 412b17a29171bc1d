"""Division of a limited resource among client addresses."""

import asyncio
import heapq
import itertools
import math
from collections import OrderedDict

from roundledger.protocol.upload_credentials import OWNER_INDEX

# The amount that an address holds, a sequence number and the address.
_HeapEntry = tuple[int, int, str]


class FairShare:
    """Grants units to an address only while it holds fewer than remain free.

    This is the dynamic threshold of switch buffers. A lone address reaches half of `capacity`, so
    thousands of hosts can share one. N saturating addresses converge to 1/(N+1) each, so a
    newcomer finds room. The total exceeds `capacity` by less than one grant.
    """

    def __init__(self, capacity: int) -> None:
        self._capacity = self._total_capacity = capacity
        self.used = 0
        # Not a `Counter`, whose missing and deleted keys each cost a Python call.
        self._held: dict[str, int] = {}
        self._waiters: dict[str, OrderedDict[asyncio.Future[bool], int]] = {}
        # The valid entry of each waiting address. The heaps also hold replaced entries.
        self._entries: dict[str, _HeapEntry] = {}
        # By `_is_privileged`. Within a heap, an address has capacity only if the first one has.
        self._heaps: tuple[list[_HeapEntry], list[_HeapEntry]] = [], []
        self._sequence_numbers = itertools.count()

    def has_capacity(self, address: str) -> bool:
        return self._held.get(address, 0) < self._capacity - self.used

    def get_held_amount(self, address: str) -> int:
        return self._held.get(address, 0)

    def divide_capacity(self, process_count: int) -> None:
        self._capacity = math.ceil(self._total_capacity / process_count)

    def is_contended(self, margin: int) -> bool:
        """Return whether more is used than one address can hold, by over `margin`."""
        return self.used > self._capacity // 2 + margin

    def is_nearly_full(self) -> bool:
        return self.used > self._capacity - self._capacity // 8

    def charge_units(self, address: str, amount: int) -> None:
        """Take an `amount` that is known only after the work that `has_capacity` admitted."""
        self._held[address] = self._held.get(address, 0) + amount
        self.used += amount
        if address in self._waiters:
            self._push_entry(address)

    def try_acquire(self, address: str, amount: int = 1) -> bool:
        if not self.has_capacity(address):
            return False
        self.charge_units(address, amount)
        return True

    async def acquire(self, address: str, amount: int, *, timeout_ms: int) -> bool:
        """Wait behind the address's earlier requests. Return False after `timeout_ms`."""
        if self.try_acquire(address, amount):
            return True
        loop = asyncio.get_running_loop()
        granted: asyncio.Future[bool] = loop.create_future()
        self._waiters.setdefault(address, OrderedDict())[granted] = amount
        if address not in self._entries:
            self._push_entry(address)
        timer = loop.call_later(timeout_ms / 1000, self._resolve_waiter, address, granted, False)
        try:
            return await asyncio.shield(granted)
        except asyncio.CancelledError:
            self._resolve_waiter(address, granted, False)
            if granted.result():
                self.release(address, amount)
            raise
        finally:
            timer.cancel()

    def release(self, address: str, amount: int = 1) -> None:
        self.used -= amount
        if held_amount := self._held.pop(address, 0) - amount:
            self._held[address] = held_amount
        if self._waiters:
            if address in self._waiters:
                self._push_entry(address)
            self._grant_waiters()

    def release_all(self) -> None:
        self._reset_holdings({})

    def _reset_holdings(self, held_amounts: dict[str, int]) -> None:
        self.used, self._held = 0, held_amounts
        self._rebuild_heaps()
        self._grant_waiters()

    def _is_privileged(self, address: str) -> bool:
        return False

    def _push_entry(self, address: str) -> None:
        """Queue `address` behind the others that hold the same amount."""
        entry = self._held.get(address, 0), next(self._sequence_numbers), address
        self._entries[address] = entry
        heapq.heappush(heap := self._heaps[self._is_privileged(address)], entry)
        if len(heap) > 2 * len(self._entries) + 64:
            self._rebuild_heaps()

    def _rebuild_heaps(self) -> None:
        self._heaps = [], []
        for address, (_, sequence_number, _) in self._entries.items():
            entry = self._entries[address] = self._held.get(address, 0), sequence_number, address
            heapq.heappush(self._heaps[self._is_privileged(address)], entry)

    def _find_next_address(self) -> str | None:
        """Return the waiting address that holds the least among those with capacity."""
        for heap in self._heaps:
            while heap and self._entries.get(heap[0][2]) is not heap[0]:
                heapq.heappop(heap)
        entries = [heap[0] for heap in self._heaps if heap and self.has_capacity(heap[0][2])]
        return min(entries)[2] if entries else None

    def _grant_waiters(self) -> None:
        while (address := self._find_next_address()) is not None:
            granted, amount = next(iter(self._waiters[address].items()))
            self._resolve_waiter(address, granted, True)
            self.charge_units(address, amount)

    def _resolve_waiter(self, address: str, granted: asyncio.Future[bool], result: bool) -> None:
        if granted.done():
            return
        granted.set_result(result)
        del self._waiters[address][granted]
        if not self._waiters[address]:
            del self._waiters[address], self._entries[address]


class TimeBudget(FairShare):
    """Milliseconds per window, which `release_all` starts. Work is charged after it has run.

    An address owes what exceeds its half to later windows. That excess delays no other address.
    """

    def has_capacity(self, address: str) -> bool:
        return self._held.get(address, 0) < self._get_quota() and super().has_capacity(address)

    def charge_units(self, address: str, amount: int) -> None:
        remaining_amount = max(0, self._get_quota() - self._held.get(address, 0))
        super().charge_units(address, amount)
        self.used -= max(0, amount - remaining_amount)

    def release_all(self) -> None:
        quota = self._get_quota()
        self._reset_holdings(
            {address: amount - quota for address, amount in self._held.items() if amount > quota}
        )

    def _get_quota(self) -> int:
        return math.ceil(self._capacity / 2)


class BodyShare(FairShare):
    """Keeps its last quarter for holders whose names start with `KEY_PREFIX`, one grant each.

    The owner gets one grant beyond `capacity`, so that it can revoke the keys that hold the rest.
    """

    KEY_PREFIX = "participant "
    _OWNER_NAME = f"{KEY_PREFIX}{OWNER_INDEX}"

    def is_nearly_full(self) -> bool:
        return self.used > self._capacity - self._capacity // 4

    def has_capacity(self, address: str) -> bool:
        is_first_body = self._is_privileged(address) and address not in self._held
        if is_first_body and address.startswith(self._OWNER_NAME):
            return True
        return (is_first_body or not self.is_nearly_full()) and super().has_capacity(address)

    def _is_privileged(self, address: str) -> bool:
        return address.startswith(self.KEY_PREFIX)


class AddressQuota(FairShare):
    """Grants `capacity` to each address, so that no number of other addresses can exhaust it."""

    def has_capacity(self, address: str) -> bool:
        return self._held.get(address, 0) < self._capacity
