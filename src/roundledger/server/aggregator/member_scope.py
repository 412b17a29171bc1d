"""One stripe's access to the disk and the problems of its node, which ends at its release.

Requests and threads of a released stripe can outlive its tasks.
"""

import asyncio
import threading
from collections.abc import Callable
from functools import partial
from typing import Any

from roundledger.server.aggregator.store.space import DiskSpace, SpaceUse
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import Disk, StorageError

CLOSE_POLL_MS = 10
# A move leaves space for this many rounds beyond what a new round needs.
MOVE_MARGIN_ROUNDS = 1


class ClosableDisk:
    """A `Disk` that changes no name once `close` has returned."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._lock = threading.Lock()
        self._call_count = 0
        self._is_closed = False

    def __getattr__(self, name: str) -> Callable[..., Any]:
        return partial(self._call_method, name)

    async def close(self) -> None:
        with self._lock:
            self._is_closed = True
        while self._call_count:  # noqa: ASYNC110
            await asyncio.sleep(CLOSE_POLL_MS / 1000)

    def _call_method(self, name: str, *arguments: Any, **options: Any) -> Any:
        with self._lock:
            if self._is_closed:
                raise StorageError(f"cannot {name}: this node has released the stripe")
            self._call_count += 1
        try:
            return getattr(self._disk, name)(*arguments, **options)
        finally:
            with self._lock:
                self._call_count -= 1


class StripeSpace:
    """A `DiskSpace` of which a copy that counts for no quorum takes nothing that rounds need."""

    def __init__(self, space: DiskSpace, is_member: Callable[[], bool]) -> None:
        self._space = space
        self._is_member = is_member

    def __getattr__(self, name: str) -> Any:
        return getattr(self._space, name)

    def has_room(self, byte_count: int, use: SpaceUse) -> bool:
        return self._has_spare_room(byte_count) and self._space.has_room(byte_count, use)

    def allocate_bytes(self, byte_count: int, use: SpaceUse) -> None:
        if not self._has_spare_room(byte_count):
            raise StorageError(f"cannot write {byte_count} bytes: new rounds need that space")
        self._space.allocate_bytes(byte_count, use)

    def has_margin(self, byte_count: int = 0) -> bool:
        space = self._space
        return space.free_bytes - byte_count > space.count_required_bytes(MOVE_MARGIN_ROUNDS)

    def _has_spare_room(self, byte_count: int) -> bool:
        return self._is_member() or self.has_margin(byte_count)


class ClosableProblems(ProblemRegistry):
    """Passes problems to `registry`, and clears the open ones in `close`."""

    def __init__(self, registry: ProblemRegistry) -> None:
        super().__init__()
        self._registry = registry
        self._open_keys: set[tuple[str, str]] = set()

    def report_problem(
        self, code: str, message: str, *, subject: str = "", is_disabling: bool = False
    ) -> None:
        self._open_keys.add((code, subject))
        self._registry.report_problem(code, message, subject=subject, is_disabling=is_disabling)

    def clear_problem(self, code: str, *, subject: str = "") -> None:
        self._open_keys.discard((code, subject))
        self._registry.clear_problem(code, subject=subject)

    def close(self) -> None:
        for code, subject in list(self._open_keys):
            self.clear_problem(code, subject=subject)
        self._registry = ProblemRegistry()
