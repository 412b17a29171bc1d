"""Records in the data directory that this replica started without its log, until it has rejoined.

What it copies meanwhile may come from a lagging peer, and must not pass for its own log.
"""

import asyncio

from roundledger.server.replica.log.retries import retry_write
from roundledger.server.replica.log.store import LOG_DIRECTORY, LogStore
from roundledger.storage.disk import Disk
from roundledger.storage.snapshot import write_snapshot

MARKER_BASE_NAME = "lost"
MARKER_NAME = f"{LOG_DIRECTORY}/{MARKER_BASE_NAME}"


async def record_loss(disk: Disk, store: LogStore, has_ledger_begun: bool) -> bool:
    """Call this before storing any entry. Return whether the marker exists."""
    if MARKER_BASE_NAME in await asyncio.to_thread(disk.list_files, LOG_DIRECTORY):
        return True
    if is_lost := has_ledger_begun and not store.initial_state.outline.origin:
        await retry_write(MARKER_NAME, lambda: write_snapshot(disk, MARKER_NAME, b""))
    return is_lost


async def clear_loss(disk: Disk) -> None:
    await retry_write(MARKER_NAME, lambda: disk.delete_file(MARKER_NAME))
