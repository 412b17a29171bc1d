"""Opens a replica's log with what its markers say about it, and keeps those markers current."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

from roundledger.consensus.core import Consensus
from roundledger.consensus.guarded import guard_attributes
from roundledger.consensus.log import Provenance, Write
from roundledger.consensus.messages import LogPosition
from roundledger.server.ledger_identity import decisions, markers
from roundledger.server.replica.log.opening import open_log_store
from roundledger.server.replica.log.retries import retry_operation
from roundledger.server.replica.log.store import LogStore
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.segment import MissingRecordsError

POLL_INTERVAL_MS = 100
MIN_ANCHOR_INTERVAL_MS = 2_000
STAMP_INTERVAL_MS = 10_000

logger = logging.getLogger(__name__)


async def record_loss(disk: Disk, store: LogStore, may_have_held_log: bool) -> bool:
    """Call this before storing any entry. Return whether the loss marker exists."""
    if not store.initial_state.outline.origin:  # Entries without a stamp would count as a copy.
        await retry_operation(markers.STAMP_FILE_NAME, partial(markers.write_stamp, disk))
    if await asyncio.to_thread(markers.has_loss_marker, disk):
        return True
    if is_lost := may_have_held_log and not store.initial_state.outline.origin:
        await retry_operation(markers.LOSS_MARKER_NAME, partial(markers.write_loss_marker, disk))
    return is_lost


@guard_attributes("is_marked", "_is_only_copy")
class LogIdentity:
    def __init__(self, disk: Disk, origin: markers.OriginMarker, *, is_only_copy: bool) -> None:
        self._disk = disk
        self._origin = origin
        self._is_only_copy = is_only_copy and not origin.floor
        # Whether another start would still take the log for a lost or a copied one.
        self.is_marked = False

    async def open_log(self, applied_index: int) -> tuple[LogStore, Provenance]:
        """`applied_index` is one that an earlier process applied. The caller closes the store."""
        disk, is_only_copy = self._disk, self._is_only_copy
        anchor = await asyncio.to_thread(markers.read_anchor, disk)
        synced_index = anchor.log_index if is_only_copy else 0
        try:
            store = await open_log_store(disk, is_only_copy=is_only_copy, synced_index=synced_index)
        except MissingRecordsError as error:
            raise decisions.build_missing_entry_error(anchor) from error
        try:
            stored, may_have_held_log = store.initial_state, self._origin.may_have_held_log
            # The first read may have failed in an outage, whose end `open_log_store` has awaited.
            if not anchor.log_index and stored.last_index:
                anchor = await asyncio.to_thread(markers.read_anchor, disk)
            if is_only_copy:
                decisions.check_applied_index(stored.last_index, applied_index)
            is_copy = bool(stored.outline.origin) and await retry_operation(
                markers.STAMP_FILE_NAME, partial(markers.is_copied_directory, disk)
            )
            is_new = await record_loss(disk, store, may_have_held_log)
            origin, floor = self._origin.origin, self._origin.floor
            provenance = Provenance(anchor, origin, may_have_held_log, is_new, is_copy, floor)
            decisions.check_start(stored, provenance, is_only_copy=is_only_copy)
        except BaseException:
            store.close()
            raise
        self.is_marked = is_new or is_copy
        return store, provenance

    async def anchor_write(self, write: Write) -> None:
        """A single replica anchors each write, to tell damage in its last entries from a torn one.

        A failure is retried here, because a retry of `write` would truncate the anchored entries.
        """
        if self._is_only_copy:
            changes = write.state.outline.changes
            self._is_only_copy = not any(change.kind.changes_voters for _, change in changes)
        if self._is_only_copy and write.entries:
            last = LogPosition(write.entries[-1].term, write.state.last_index)
            write_anchor = partial(markers.write_anchor, self._disk, last)
            await retry_operation(markers.ANCHOR_FILE_NAME, write_anchor)

    async def save_anchors(
        self, core: Consensus, timeout_ms: int, report_failure: Callable[[], None]
    ) -> None:
        saved_position = None
        while True:
            await asyncio.sleep(
                (MIN_ANCHOR_INTERVAL_MS if self._is_only_copy else POLL_INTERVAL_MS) / 1000
            )
            if self._is_only_copy:
                continue
            if (position := core.log.find_next_anchor()) is None or position == saved_position:
                continue
            timer = asyncio.get_running_loop().call_later(timeout_ms / 1000, report_failure)
            try:
                await asyncio.to_thread(markers.write_anchor, self._disk, position)
                saved_position = position
            except StorageError as error:
                logger.debug("cannot write %s: %s", markers.ANCHOR_FILE_NAME, error)
                report_failure()
            finally:
                timer.cancel()
            await asyncio.sleep(MIN_ANCHOR_INTERVAL_MS / 1000)

    async def claim_directory(
        self,
        core: Consensus,
        wait_for_step: Callable[[], Awaitable[None]],
        report_change: Callable[[], None],
    ) -> NoReturn:
        """Once the replica has rejoined, its directory is neither a lost nor an old one."""
        while not core.own.is_active:
            await wait_for_step()
        disk, stamped_index = self._disk, 0
        if self.is_marked:
            delete_marker = partial(disk.delete_file, markers.LOSS_MARKER_NAME)
            await retry_operation(markers.STAMP_FILE_NAME, partial(markers.write_stamp, disk))
            await retry_operation(markers.LOSS_MARKER_NAME, delete_marker)
            self.is_marked, stamped_index = False, core.log.commit_index
            report_change()
        while True:
            if (commit_index := core.log.commit_index) != stamped_index:
                with suppress(StorageError):  # The previous stamp stays valid.
                    await asyncio.to_thread(markers.write_stamp, disk)
                    stamped_index = commit_index
            await asyncio.sleep(STAMP_INTERVAL_MS / 1000)
