"""A disk that tells a bad sector from an outage of its volume. See journal/read-outages.md.

Repair drops what it finds damaged, and members that share a volume would all drop the same records.
"""

import asyncio
import logging
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import Any, cast

from roundledger.storage.direct_io import MIN_TRANSFER_BYTES
from roundledger.storage.disk import DamagedRecordError, Disk, File, MissingFileError, StorageError
from roundledger.storage.snapshot import read_snapshot

PROBE_FILE_NAME = "read-probe"
# Large enough to bypass the page cache.
PROBE_BYTES = MIN_TRANSFER_BYTES
# Errors at random pass this many confirmations with a probability of at most 4 ** -8.
CONFIRMATION_COUNT = 8
RETRY_DELAY_MS = 1_000

logger = logging.getLogger(__name__)


class VolumeError(StorageError):
    """A read has failed, and so has the probe of its volume."""


def create_probed_disk(disk: Disk, fallback_name: str) -> Disk:
    """A read raises `DamagedRecordError` only if it keeps failing while other reads work.

    Without the space for a probe file, those other reads are of the file `fallback_name`.
    """
    return cast(Disk, _ProbedDisk(disk, fallback_name))


async def retry_snapshot_read(disk: Disk, name: str) -> bytes | None:
    """Wait while `disk` fails. Return None if the file `name` is missing or damaged."""
    while True:
        try:
            return await asyncio.to_thread(read_snapshot, disk, name)
        except MissingFileError:
            return None
        except StorageError as error:
            logger.warning("cannot read %s: %s", name, error)
            if isinstance(error, DamagedRecordError):
                return None
        await asyncio.sleep(RETRY_DELAY_MS / 1000)


class _ProbedDisk:
    def __init__(self, disk: Disk, fallback_name: str) -> None:
        self._disk = disk
        self._fallback_name = fallback_name
        self._probe_lock = threading.Lock()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._disk, name)

    def open_file(self, name: str, **options: bool) -> "ErrorHandlingFile":
        file = self._disk.open_file(name, **options)
        return ErrorHandlingFile(file, partial(self._handle_error, file))

    def _handle_error(self, file: File, error: DamagedRecordError, offset: int, size: int) -> bytes:
        try:
            data = self._repeat_read(file, offset, size)
        except StorageError as probe_error:
            raise VolumeError(f"{error}, and the volume fails: {probe_error}") from error
        if data is None:
            raise error
        return data

    def _repeat_read(self, file: File, offset: int, size: int) -> bytes | None:
        """Return None for a bad sector, and raise `StorageError` if the probe fails too."""
        disk = self._disk
        with self._probe_lock:
            has_room = disk.get_free_bytes() >= 2 * PROBE_BYTES
            name = PROBE_FILE_NAME if has_room else self._fallback_name
            try:
                with closing(disk.open_file(name, create=has_room, is_cached=False)) as probe:
                    if has_room:
                        probe.append([b"\xff" * PROBE_BYTES])
                        probe.sync()
                    for _ in range(CONFIRMATION_COUNT):
                        probe.evict_pages()  # Not every file system has direct I/O.
                        probe.read(0, PROBE_BYTES)
                        probe.read(0, 1)  # Buffered reads can fail while direct ones work.
                        with suppress(DamagedRecordError):
                            return file.read(offset, size)
            finally:
                with suppress(StorageError):
                    disk.delete_file(PROBE_FILE_NAME)
        return None


class ErrorHandlingFile:
    """A `File` whose failed reads go to `handle_error(error, offset, size)`."""

    def __init__(
        self, file: File, handle_error: Callable[[DamagedRecordError, int, int], bytes]
    ) -> None:
        self._file = file
        self._handle_error = handle_error

    def __getattr__(self, name: str) -> Any:
        return getattr(self._file, name)

    def read(self, offset: int, size: int) -> bytes:
        try:
            return self._file.read(offset, size)
        except DamagedRecordError as error:
            return self._handle_error(error, offset, size)
