"""Copies backups to the second bucket.

One member copies each round when it is archived. Any member does so if its scrubber or its evictor
finds no intact copy.
"""

import asyncio
from functools import partial

from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.repair.backups import open_backup_content
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.store.archive import ObjectInfo
from roundledger.server.aggregator.store.catalog import (
    RoundTask,
)
from roundledger.server.aggregator.store.final_index import FinalIndex
from roundledger.server.aggregator.store.remote_backups import RemoteBackups
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import RetrySchedule

# Each of these rounds waits for the durability of its blocks.
MAX_CONCURRENT_ROUNDS = 64


class BackupUploader:
    def __init__(self, store: StripeStore, remote: RemoteBackups, pacer: BulkPacer) -> None:
        self._store = store
        self._remote = remote
        self._pacer = pacer
        # One round's sum is in memory at a time.
        self._upload_lock = asyncio.Lock()
        self.repair = Repair(
            RepairPriority.NORMAL,
            partial(store.catalog.get_task_rounds, RoundTask.UPLOAD_BACKUP),
            self._upload_round,
            RetrySchedule(store.stripe.settings),
            max_worker_count=MAX_CONCURRENT_ROUNDS,
        )

    async def _upload_round(self, number: int) -> None:
        async with self._upload_lock:
            index = await self._store.history.read_index(number)
            is_copied = await self._remote.find_receipt(index.commit)
            blocks = [] if is_copied else await self._upload_blocks(index)
        if blocks:
            await self._remote.write_receipt(index.commit, blocks)
        self._store.catalog.finish_task(number, RoundTask.UPLOAD_BACKUP)

    async def _upload_blocks(self, index: FinalIndex) -> list[ObjectInfo]:
        backups, commit = self._store.backups, index.commit
        await self._pacer.wait_for_distribution()
        if await backups.is_intact(commit):
            return await self._remote.upload_blocks(commit, partial(backups.read_range, commit))
        read_range = await open_backup_content(self._store, index)
        return await self._remote.upload_blocks(commit, read_range)
