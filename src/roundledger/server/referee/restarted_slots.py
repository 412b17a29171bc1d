"""The slots for which a referee has restarted, because only its own execution differed."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress

from roundledger.protocol.contributions import Slot
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import DecodingError
from roundledger.server.probed_disk import retry_snapshot_read
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.snapshot import write_snapshot

FILE_NAME = "restarted-slots-1"
MAX_SLOT_COUNT = 4096


class RestartedSlots:
    """A difference that outlasts a restart is no wrong value in memory, and gets no second one."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._lock = asyncio.Lock()
        # Those of earlier processes.
        self._slots: list[Slot] | None = None

    async def request_restart(self, slot: Slot, waiting_slots: Iterable[Slot]) -> bool:
        """Return whether a restart for `slot` is due. It then counts for `waiting_slots` too."""
        async with self._lock:
            if self._slots is None:
                self._slots = await self._read_slots()
            if slot in self._slots:
                return False
            slots = list(dict.fromkeys([slot, *waiting_slots, *self._slots]))[:MAX_SLOT_COUNT]
            with suppress(StorageError):  # Repeated restarts cost only time.
                await asyncio.to_thread(write_snapshot, self._disk, FILE_NAME, encode(slots))
            return True

    async def _read_slots(self) -> list[Slot]:
        with suppress(DecodingError):
            if payload := await retry_snapshot_read(self._disk, FILE_NAME):
                return decode(payload, list[Slot])
        return []
