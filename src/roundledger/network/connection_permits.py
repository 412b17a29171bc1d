"""Divides `max_connections` among addresses, also while those that hold it release nothing."""

import socket
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from roundledger.network.fair_share import FairShare


def _shut_down_socket(connection: socket.socket) -> None:
    with suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


class ConnectionPermit:
    """One unit of a listener's `max_connections`. Releasing it again has no effect."""

    def __init__(self, table: "PermitTable", address: str, connection: socket.socket) -> None:
        self.address = address
        # Ends the connection. Once it has a protocol, that may replace this.
        self.abort_connection: Callable[[], None] = partial(_shut_down_socket, connection)
        self._table = table
        self._is_held = True
        self._is_evicted = False

    def exempt_from_eviction(self) -> None:
        self._table.remove_candidate(self)

    def evict(self) -> None:
        """Free the unit at once. The connection's request counts as evicted until `release`."""
        abort_connection = self.abort_connection
        self.release()
        self._is_evicted = True
        self._table.evicted_count += 1
        abort_connection()

    def release(self) -> None:
        if self._is_held:
            self._table.remove_candidate(self)
            self._table.share.release(self.address)
        self._table.evicted_count -= self._is_evicted
        self._is_held = self._is_evicted = False
        self.abort_connection = lambda: None  # Breaks a reference cycle.


class PermitTable:
    """`evict_idle_connection` returns whether it has released a permit of the address."""

    def __init__(self, max_count: int, evict_idle_connection: Callable[[str], bool]) -> None:
        self.share = FairShare(max_count)
        # The evicted connections whose requests are still being handled.
        self.evicted_count = 0
        self._max_count = max_count
        self._evict_idle_connection = evict_idle_connection
        # By address: the permits that can be evicted, the oldest first.
        self._candidates: dict[str, OrderedDict[ConnectionPermit, None]] = {}
        self._addresses_by_count: defaultdict[int, OrderedDict[str, None]] = defaultdict(
            OrderedDict
        )
        self._highest_count = 0

    def acquire_permit(self, address: str, connection: socket.socket) -> ConnectionPermit | None:
        if not (self.share.has_capacity(address) or self._evict_connection(address)):
            return None
        self.share.charge_units(address, 1)
        permit = ConnectionPermit(self, address, connection)
        permits = self._candidates.setdefault(address, OrderedDict())
        permits[permit] = None
        self._move_address(address, len(permits) - 1, len(permits))
        return permit

    def remove_candidate(self, permit: ConnectionPermit) -> None:
        if permit in (permits := self._candidates.get(permit.address, OrderedDict())):
            del permits[permit]
            self._move_address(permit.address, len(permits) + 1, len(permits))
            if not permits:
                del self._candidates[permit.address]

    def _evict_connection(self, address: str) -> bool:
        """The margin keeps addresses with similar counts from evicting each other in turn."""
        if self._highest_count > 2 * self.share.get_held_amount(address) + 1:
            largest_address = next(iter(self._addresses_by_count[self._highest_count]))
            if self._evict_idle_connection(largest_address):
                return True
            if self.evicted_count < self._max_count:
                next(iter(self._candidates[largest_address])).evict()
                return True
        return self._evict_idle_connection(address)

    def _move_address(self, address: str, old_count: int, new_count: int) -> None:
        """The two counts differ by one."""
        if new_count:
            self._addresses_by_count[new_count][address] = None
        if old_count:
            del self._addresses_by_count[old_count][address]
            if not self._addresses_by_count[old_count]:
                del self._addresses_by_count[old_count]
        if new_count > self._highest_count or self._highest_count not in self._addresses_by_count:
            self._highest_count = new_count
