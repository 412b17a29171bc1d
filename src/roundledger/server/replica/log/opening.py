"""Opens the stored log without taking a passing read error for damage.

Recovery and repair drop what they cannot read. Replicas that share a volume would all drop the
same entries.
"""

import asyncio
import logging
from typing import Any, NoReturn, cast

from roundledger.server.probed_disk import ErrorHandlingFile, VolumeError, create_probed_disk
from roundledger.server.replica.log.store import STATE_FILE_NAME, LogStore
from roundledger.storage.disk import DamagedRecordError, Disk, StorageError

RETRY_DELAY_MS = 1_000
# A file that has failed this often has a bad sector.
MAX_READ_ATTEMPTS = 30

logger = logging.getLogger(__name__)


class _ReadError(StorageError):
    def __init__(self, message: str, file_name: str) -> None:
        super().__init__(message)
        self.file_name = file_name


class _StrictDisk:
    """While `is_strict`, a read error does not count as damage, except in `damaged_name`.

    Otherwise it counts only if a probe shows that the volume works.
    """

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._probed_disk = create_probed_disk(disk, STATE_FILE_NAME)
        self.is_strict = True
        self.damaged_name: str | None = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._disk, name)

    def open_file(self, name: str, **options: bool) -> object:
        def raise_read_error(error: DamagedRecordError, *_: int) -> NoReturn:
            raise _ReadError(str(error), name) from error

        if self.is_strict and name != self.damaged_name:
            return ErrorHandlingFile(self._disk.open_file(name, **options), raise_read_error)
        return self._probed_disk.open_file(name, **options)


async def open_log_store(disk: Disk, *, is_only_copy: bool, synced_index: int = 0) -> LogStore:
    """Wait while reads fail. After `MAX_READ_ATTEMPTS`, one file may count as damaged."""
    strict_disk, attempt_count = _StrictDisk(disk), 0
    while True:
        try:
            store = await asyncio.to_thread(
                LogStore,
                cast(Disk, strict_disk),
                is_only_copy=is_only_copy,
                synced_index=synced_index,
            )
        except (_ReadError, VolumeError) as error:
            logger.error("cannot open the replicated log: %s", error)
            attempt_count += 1
            if attempt_count == MAX_READ_ATTEMPTS and isinstance(error, _ReadError):
                strict_disk.damaged_name = error.file_name
            await asyncio.sleep(RETRY_DELAY_MS / 1000)
        else:
            strict_disk.is_strict = False
            return store
