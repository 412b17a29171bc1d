"""The latest confirmed ledger position that a follower has seen, kept across restarts.

Replicas that have all lost their data cannot tell a new ledger from a first start. A follower
can, and it neither follows nor reports to a ledger that lacks its anchor.

An anchor that has passed a replica's restart is *unverified* until that ledger is known to be no
old copy. See journal/lagging-follower-on-a-backup.md.
"""

import asyncio
import logging
from typing import Literal

from roundledger.protocol.api.nodes import StateCheck
from roundledger.protocol.checksums import is_intact
from roundledger.protocol.encoding import Record, decode, encode
from roundledger.protocol.versions import check_encoded_version
from roundledger.server.probed_disk import RETRY_DELAY_MS, retry_snapshot_read
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.snapshot import write_snapshot

ANCHOR_NAME = "ledger.anchor"

logger = logging.getLogger(__name__)


class _AnchorFile(Record, frozen=True):
    format_version: Literal[1, 2]
    check: StateCheck
    is_unverified: bool = False
    fallback: StateCheck | None = None


class LedgerAnchor:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._check: StateCheck | None = None
        # While true, the anchor stays in memory, because the run may yet reject its ledger.
        self.is_provisional = False
        self.is_unverified = False
        # While `is_unverified`: the last verified anchor, if there was one.
        self.fallback: StateCheck | None = None
        self._has_changed = asyncio.Event()

    def get_check(self) -> StateCheck | None:
        return self._check if is_intact(self._check) else None

    def advance(self, check: StateCheck) -> None:
        current = self.get_check()
        if current is None or check.log_index > current.log_index:
            may_have_forked = current is None or check.rejoin_nonce != current.rejoin_nonce
            if may_have_forked and not self.is_unverified:
                self.is_unverified, self.fallback = True, current
            self._check = check
            self._has_changed.set()

    def mark_verified(self) -> None:
        self.is_unverified, self.fallback = False, None
        self._has_changed.set()

    async def restore_fallback(self) -> None:
        """Call this only once the node has stopped."""
        if self.fallback:
            write_snapshot(self._disk, ANCHOR_NAME, encode(_AnchorFile(2, self.fallback)))
        else:
            self._disk.delete_file(ANCHOR_NAME)

    def confirm_ledger(self) -> None:
        if self.is_provisional:
            self.is_provisional = False
            self._has_changed.set()

    async def load(self) -> None:
        """Wait while the disk fails, because a node without its anchor accepts any ledger."""
        if (payload := await retry_snapshot_read(self._disk, ANCHOR_NAME)) is None:
            return
        check_encoded_version(ANCHOR_NAME, payload, _AnchorFile)
        stored = decode(payload, _AnchorFile)
        self._check, self.fallback = stored.check, stored.fallback
        self.is_unverified = stored.is_unverified
        self.is_provisional = False

    async def save_changes(self) -> None:
        while True:
            await self._has_changed.wait()
            self._has_changed.clear()
            if not self.is_provisional and (check := self.get_check()):
                payload = encode(_AnchorFile(2, check, self.is_unverified, self.fallback))
                try:
                    await asyncio.to_thread(write_snapshot, self._disk, ANCHOR_NAME, payload)
                except StorageError as error:
                    logger.debug("cannot write %s: %s", ANCHOR_NAME, error)
                    await asyncio.sleep(RETRY_DELAY_MS / 1000)
                    self._has_changed.set()  # An idle ledger sends no later check.
