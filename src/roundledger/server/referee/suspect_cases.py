"""The headers that a repair or a search of references did not reproduce, until their verdicts."""

import asyncio
import logging
from collections.abc import Callable, Collection, Iterator

from roundledger.concurrency import await_shielded
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import DecodingError
from roundledger.server.probed_disk import retry_snapshot_read
from roundledger.server.problems import ProblemRegistry
from roundledger.server.referee.cases import Case
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.snapshot import write_snapshot

FILE_NAME = "suspect-cases-1"
UNREADABLE_AFTER_MS = 5_000

logger = logging.getLogger(__name__)


class SuspectCases:
    """A failing disk leaves them in memory, because a repair must not wait for it."""

    def __init__(
        self, disk: Disk, problems: ProblemRegistry, notify_change: Callable[[], None]
    ) -> None:
        self._disk = disk
        self._problems = problems
        self._is_loaded = False
        self._notify_change = notify_change
        self._cases: dict[Case, None] = {}
        self._write_lock = asyncio.Lock()
        self._removals = ChangeNotifier()

    async def load_cases(self) -> None:
        """Wait while the file is unreadable. No write replaces it meanwhile."""
        timer = asyncio.get_running_loop().call_later(
            UNREADABLE_AFTER_MS / 1000,
            self._problems.report_problem,
            "cases_unreadable",
            f"cannot read {FILE_NAME} in the data directory; see the node's log",
        )
        try:
            if payload := await retry_snapshot_read(self._disk, FILE_NAME):
                self._cases |= dict.fromkeys(decode(payload, list[Case]))
        except DecodingError as error:
            logger.warning("cannot read %s: %s", FILE_NAME, error)
        finally:
            timer.cancel()
        self._problems.clear_problem("cases_unreadable")
        self._is_loaded = True
        if self._cases:
            await await_shielded(self._write_file())

    def __iter__(self) -> Iterator[Case]:
        return iter(self._cases)

    async def add_case(self, case: Case) -> None:
        self._cases[case] = None
        await await_shielded(self._write_file())

    async def remove_case(self, case: Case) -> None:
        if case in self._cases:
            del self._cases[case]
            self._removals.notify()
            await await_shielded(self._write_file())

    async def wait_for_removal(self, cases: Collection[Case]) -> None:
        await self._removals.wait_until(lambda: self._cases.keys().isdisjoint(cases), None)

    async def _write_file(self) -> None:
        """Callers shield this, so that no cancellation releases the lock during a write."""
        self._notify_change()
        if not self._is_loaded:
            return
        async with self._write_lock:
            try:
                await asyncio.to_thread(write_snapshot, self._disk, FILE_NAME, encode(list(self)))
            except StorageError as error:
                logger.warning("cannot write %s: %s", FILE_NAME, error)
