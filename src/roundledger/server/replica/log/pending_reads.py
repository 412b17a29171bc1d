"""Times the reads of the log in ticks, so that a pause of the process does not count."""

from collections.abc import Iterator
from contextlib import contextmanager


class PendingReads:
    def __init__(self, timeout_ms: int) -> None:
        self._timeout_ms = timeout_ms
        self._now_ms = 0
        # The start and the first log index of each, the oldest first.
        self._reads: dict[object, tuple[int, int]] = {}

    def advance_time(self, elapsed_ms: int) -> None:
        self._now_ms += elapsed_ms

    @contextmanager
    def track_read(self, first_index: int) -> Iterator[None]:
        self._reads[key := object()] = self._now_ms, first_index
        try:
            yield
        finally:
            del self._reads[key]

    def describe_hang(self) -> str | None:
        start_ms, first_index = next(iter(self._reads.values()), (self._now_ms, 0))
        is_hanging = self._now_ms - start_ms >= self._timeout_ms
        return f"the read of log entry {first_index} has not ended" if is_hanging else None
