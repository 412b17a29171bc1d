"""The ledger from which polls and passes are served: a replica's own, or a gateway's copy."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable
from typing import Any, TypeVar, cast

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.server.replica.cluster import BRIEF_WAIT_MS
from roundledger.server.replica.settings import ReplicaSettings

T = TypeVar("T")

MAX_MEMOIZED_VALUES = 256


class LedgerSource(ABC):
    def __init__(self, state: LedgerState, settings: ReplicaSettings) -> None:
        self.state = state
        # Called synchronously after each entry.
        self.entry_listeners: list[Callable[[Outcome], None]] = []
        # A copy numbers its calls to the replica. The state includes all that the node had shown to
        # any client when the call `refreshed_number` started.
        self.next_refresh_number = self.refreshed_number = 0
        self._settings = settings
        # The monotonic time that corresponds to `state.time_ms`.
        self._applied_ms = 0
        # A subclass clears it at each entry.
        self._memoized_values: dict[Hashable, Any] = {}

    def memoize(self, key: Hashable, compute_value: Callable[[], T]) -> T:
        """Share a value derived from the state between requests, until the next entry."""
        values = self._memoized_values
        if key not in values:
            if len(values) >= MAX_MEMOIZED_VALUES:
                values.clear()
            values[key] = compute_value()
        return cast(T, values[key])

    def estimate_time_ms(self) -> int:
        """Estimate the leader's ledger clock. It informs clients and decides nothing."""
        tick_interval_ms = self._settings.compute_tick_interval_ms(self.state.policy.round_ms)
        return self.state.time_ms + min(get_monotonic_ms() - self._applied_ms, 2 * tick_interval_ms)

    async def catch_up(self) -> None:
        """Wait for all that the replica has applied, and so for all that any gateway has shown."""
        return

    @abstractmethod
    async def wait_for_index(self, log_index: int, timeout_ms: int = BRIEF_WAIT_MS) -> None:
        """Wait until the replica serves and `log_index` is applied, or raise unavailable."""

    @abstractmethod
    async def synchronize(self) -> None:
        """Wait for every entry that was committed before this call."""
