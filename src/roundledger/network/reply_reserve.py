"""Memory for whole replies while slow readers hold their limit. See journal/keyless-load.md."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager


class ReplyReserve:
    """A new reply displaces the oldest ones, so that reading slowly excludes nobody."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self.used = 0
        # By the function that closes the reader's connection, the oldest first.
        self._held: dict[Callable[[], None], int] = {}

    @contextmanager
    def hold_bytes(self, byte_count: int, abort_connection: Callable[[], None]) -> Iterator[None]:
        while self._held and self.used + byte_count > self._capacity:
            abort_oldest = next(iter(self._held))
            self.used -= self._held.pop(abort_oldest)
            abort_oldest()
        self._held[abort_connection] = byte_count
        self.used += byte_count
        try:
            yield
        finally:
            self.used -= self._held.pop(abort_connection, 0)
