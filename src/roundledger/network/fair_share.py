"""Division of a limited resource among client addresses."""

import asyncio
import math
from collections import OrderedDict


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

    def has_capacity(self, address: str) -> bool:
        return self._held.get(address, 0) < self._capacity - self.used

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
            self._grant_waiters()

    def release_all(self) -> None:
        self.used = 0
        self._held.clear()
        self._grant_waiters()

    def _grant_waiters(self) -> None:
        while self._waiters:
            address = min(self._waiters, key=self._rank_waiter)
            granted, amount = next(iter(self._waiters[address].items()))
            if not self.try_acquire(address, amount):
                return
            self._resolve_waiter(address, granted, True)

    def _rank_waiter(self, address: str) -> float:
        return self._held.get(address, 0)

    def _resolve_waiter(self, address: str, granted: asyncio.Future[bool], result: bool) -> None:
        if granted.done():
            return
        granted.set_result(result)
        # Reinsertion moves the address behind the others that hold the same amount.
        waiters = self._waiters.pop(address)
        del waiters[granted]
        if waiters:
            self._waiters[address] = waiters


class BodyShare(FairShare):
    """Keeps its last quarter for holders whose names start with `KEY_PREFIX`, one grant each."""

    KEY_PREFIX = "participant "

    def is_nearly_full(self) -> bool:
        return self.used > self._capacity - self._capacity // 4

    def has_capacity(self, address: str) -> bool:
        is_first_body = address.startswith(self.KEY_PREFIX) and address not in self._held
        return (is_first_body or not self.is_nearly_full()) and super().has_capacity(address)

    def _rank_waiter(self, address: str) -> float:
        is_excluded = self.is_nearly_full() and not address.startswith(self.KEY_PREFIX)
        return math.inf if is_excluded else self._held.get(address, 0)


class AddressQuota(FairShare):
    """Grants `capacity` to each address, so that no number of other addresses can exhaust it."""

    def has_capacity(self, address: str) -> bool:
        return self._held.get(address, 0) < self._capacity
