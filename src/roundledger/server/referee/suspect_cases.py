"""The headers that a repair did not reproduce. Until their verdicts, no other node knows them."""

import asyncio
import logging
from collections.abc import Callable, Iterator

from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import DecodingError
from roundledger.server.probed_disk import retry_snapshot_read
from roundledger.server.referee.cases import Case
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.snapshot import write_snapshot

FILE_NAME = "suspect-cases-1"

logger = logging.getLogger(__name__)


class SuspectCases:
    """A failing disk leaves them in memory, because a repair must not wait for it."""

    def __init__(self, disk: Disk, notify_change: Callable[[], None]) -> None:
        self._disk = disk
        self._notify_change = notify_change
        self._cases: dict[Case, None] = {}
        self._write_lock = asyncio.Lock()

    async def load_cases(self) -> None:
        try:
            async with self._write_lock:
                if payload := await retry_snapshot_read(self._disk, FILE_NAME):
                    self._cases |= dict.fromkeys(decode(payload, list[Case]))
        except DecodingError as error:
            logger.warning("cannot read %s: %s", FILE_NAME, error)

    def __iter__(self) -> Iterator[Case]:
        return iter(self._cases)

    async def add_case(self, case: Case) -> None:
        self._cases[case] = None
        await asyncio.shield(self._write_file())

    async def remove_case(self, case: Case) -> None:
        if case in self._cases:
            del self._cases[case]
            await asyncio.shield(self._write_file())

    async def _write_file(self) -> None:
        """Callers shield this, so that no cancellation releases the lock during a write."""
        self._notify_change()
        async with self._write_lock:
            try:
                await asyncio.to_thread(write_snapshot, self._disk, FILE_NAME, encode(list(self)))
            except StorageError as error:
                logger.warning("cannot write %s: %s", FILE_NAME, error)
