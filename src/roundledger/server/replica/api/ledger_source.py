"""The ledger from which polls and passes are served: a replica's own, or a gateway's copy."""

from collections.abc import Callable, Hashable
from typing import Protocol, TypeVar

from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome

T = TypeVar("T")


class LedgerSource(Protocol):
    """`Applier` defines the meaning of each member."""

    state: LedgerState
    entry_listeners: list[Callable[[Outcome], None]]

    def memoize(self, key: Hashable, compute_value: Callable[[], T]) -> T: ...

    def estimate_time_ms(self) -> int: ...

    async def wait_for_index(self, log_index: int, timeout_ms: int = ...) -> None: ...

    async def synchronize(self) -> None: ...
