"""Copies backups to the second bucket.

One member copies each round when it is archived. Any member does so if its scrubber or its evictor
finds no intact copy.
"""

from collections.abc import Sequence
from functools import partial

from roundledger.concurrency import TaskScope
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.repair.backups import open_backup_content
from roundledger.server.aggregator.store.archive import ObjectInfo
from roundledger.server.aggregator.store.catalog import (
    RoundTask,
)
from roundledger.server.aggregator.store.remote_backups import RemoteBackups
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, RetrySchedule


class BackupUploader:
    def __init__(self, store: StripeStore, remote: RemoteBackups, pacer: BulkPacer) -> None:
        self._store = store
        self._remote = remote
        self._pacer = pacer
        self._retries: RetrySchedule[int] = RetrySchedule(store.stripe.settings)
        # The uploaded rounds that await their receipt.
        self._uploaded_rounds: set[int] = set()

    async def run(self) -> None:
        async def upload_requested_rounds() -> None:
            numbers = sorted(
                self._store.catalog.get_task_rounds(RoundTask.UPLOAD_BACKUP) - self._uploaded_rounds
            )
            await self._retries.attempt_all(numbers, partial(self._upload_round, scope))

        retry_ms = self._store.stripe.settings.retry_interval_ms
        async with TaskScope() as scope:
            await self._store.changes.run_reconciler(upload_requested_rounds, retry_ms)

    async def _upload_round(self, scope: TaskScope, number: int) -> None:
        store, remote = self._store, self._remote
        index = await store.history.read_index(number)
        if await remote.find_receipt(commit := index.commit):
            store.catalog.finish_task(number, RoundTask.UPLOAD_BACKUP)
            return
        await self._pacer.wait_for_distribution()
        if await store.backups.find_sum(commit) is not None:
            blocks = await remote.upload_blocks(commit, partial(store.backups.read_range, commit))
        else:
            blocks = await remote.upload_blocks(commit, await open_backup_content(store, index))
        self._uploaded_rounds.add(number)
        scope.create_task(self._confirm_round(commit, blocks))

    async def _confirm_round(self, commit: StripeCommit, blocks: Sequence[ObjectInfo]) -> None:
        try:
            await self._remote.write_receipt(commit, blocks)
            self._store.catalog.finish_task(commit.round_number, RoundTask.UPLOAD_BACKUP)
        except RECOVERABLE_ERRORS as error:
            self._retries.record_failure(commit.round_number, error)
        self._uploaded_rounds.discard(commit.round_number)
        self._store.changes.notify()
