"""Records in the data directory that this replica started without its log, until it has rejoined.

What it copies meanwhile may come from a lagging peer, and must not pass for its own log.
"""

import asyncio
import logging
from collections.abc import Callable

from roundledger.server.replica.log.store import LOG_DIRECTORY, LogStore
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.snapshot import write_snapshot

MARKER_BASE_NAME = "lost"
MARKER_NAME = f"{LOG_DIRECTORY}/{MARKER_BASE_NAME}"
RETRY_DELAY_MS = 200

logger = logging.getLogger(__name__)


async def record_loss(disk: Disk, store: LogStore, has_ledger_begun: bool) -> bool:
    """Call this before storing any entry. Return whether the marker exists."""
    if MARKER_BASE_NAME in await asyncio.to_thread(disk.list_files, LOG_DIRECTORY):
        return True
    if is_lost := has_ledger_begun and not store.initial_state.outline.origin:
        await _retry_write(lambda: write_snapshot(disk, MARKER_NAME, b""))
    return is_lost


async def clear_loss(disk: Disk) -> None:
    await _retry_write(lambda: disk.delete_file(MARKER_NAME))


async def _retry_write(write: Callable[[], None]) -> None:
    is_logged = False
    while True:
        try:
            return await asyncio.to_thread(write)
        except StorageError as error:
            if not is_logged:
                logger.error("cannot update %s: %s", MARKER_NAME, error)
            is_logged = True
            await asyncio.sleep(RETRY_DELAY_MS / 1000)
