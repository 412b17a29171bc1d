"""With `archive_sums`, copies a round's sum to the archive at finality, long before retention.

The blocks have their lasting names, so the archiver later adds only the round's index. Until then
they have an index of another name, which no member takes for a pruned round. One member uploads,
and every member checks twice, because a store can lose a write that it has served.
See journal/sums-at-finality.md.
"""

from contextlib import suppress

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER, Buffer
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.archiver import POLL_INTERVAL_MS
from roundledger.server.aggregator.repair.backups import open_backup_content, store_backup
from roundledger.server.aggregator.repair.parities import store_parity
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.repair.takeovers import (
    TAKEOVER_DELAY_MS,
    DeferredError,
    TakeoverTimer,
)
from roundledger.server.aggregator.store.archive import map_objects
from roundledger.server.aggregator.store.archived_rounds import (
    ARCHIVE_BLOCK_BYTES,
    EARLY_INDEX_OBJECT_NAME,
    ArchivedRounds,
    build_result_objects,
    format_block_name,
)
from roundledger.server.aggregator.store.catalog import RoundState, RoundTask
from roundledger.server.aggregator.store.durability import compute_min_age_ms
from roundledger.server.aggregator.store.final_index import (
    UPDATE_LOCATIONS,
    FinalIndex,
    Location,
    RoundResult,
)
from roundledger.server.aggregator.store.records import Extent
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import split_buffer
from roundledger.server.aggregator.tasks import RetrySchedule
from roundledger.storage.disk import StorageError

# A round that has failed gets its turn after this many, before another member takes it over.
MAX_BATCH_ROUNDS = 4


class EarlySumCopier:
    def __init__(
        self, store: StripeStore, archive: ArchivedRounds, peers: PeerGroup, pacer: BulkPacer
    ) -> None:
        self._store = store
        self._archive = archive
        self._peers = peers
        self._pacer = pacer
        self._takeovers = TakeoverTimer(archive.client, peers, store.ledger)
        # By waiting round: the time of its next check. That is `MAX_INTEGER` once it is durable.
        self._check_times: dict[int, int] = {}
        # By waiting round: the versions of its objects at the latest check.
        self._versions: dict[int, dict[str, str]] = {}
        self.repair = Repair(
            RepairPriority.NORMAL,
            self._list_rounds,
            self._copy_sum,
            RetrySchedule(store.stripe.settings),
            # In the uploader's order, another member finds its progress before a missing round.
            lambda number: (peers.get_rank(number), number),
            max_batch_count=MAX_BATCH_ROUNDS,
            poll_interval_ms=POLL_INTERVAL_MS,
        )

    def _list_rounds(self) -> list[int]:
        catalog, now_ms = self._store.catalog, get_monotonic_ms()
        self._check_times = {
            number: self._check_times.get(
                number, now_ms + self._peers.get_rank(number) * TAKEOVER_DELAY_MS
            )
            for number in catalog.list_rounds(RoundState.UNARCHIVED)
            if number in catalog.get_task_rounds(RoundTask.PRUNE)
        }
        for number in self._versions.keys() - self._check_times.keys():
            del self._versions[number]
        return [
            number
            for number, check_ms in self._check_times.items()
            if check_ms <= now_ms and number not in catalog.get_task_rounds(RoundTask.BACK_UP_SUM)
            if not self._takeovers.is_deferred(number)
        ]

    async def _copy_sum(self, number: int) -> None:
        store = self._store
        await self._pacer.wait_for_distribution()
        async with store.history.lock_round(number):
            index = await store.history.read_index(number)
            has_updates = index.location in UPDATE_LOCATIONS
            if not (has_updates and await store.backups.is_sum_sufficient(index.commit)):
                # Retention has nothing to decide, so the archiver need not wait.
                store.catalog.finish_task(number, RoundTask.PRUNE)
                return
            data, result = await self._read_sum(index), await store.history.read_result(number)
        try:
            versions = await self._ensure_objects(index, data, result)
        except DeferredError:
            return
        min_age_ms = compute_min_age_ms(store.stripe.settings.archive_durability_ms)
        is_durable = versions == self._versions.get(number)
        self._check_times[number] = MAX_INTEGER if is_durable else get_monotonic_ms() + min_age_ms
        self._versions[number] = versions
        if not self._peers.get_rank(number):
            async with store.history.lock_round(number):
                await store_parity(store, self._peers, await store.history.read_index(number))

    async def _read_sum(self, index: FinalIndex) -> Buffer:
        """A backup was verified when it was written."""
        backups, commit = self._store.backups, index.commit
        with suppress(StorageError):
            if not await backups.has_backup(commit) and self._store.space.can_open_round():
                await store_backup(self._store, self._peers, index)
            if await backups.holds_sum(commit):
                return (await backups.read_range(commit, 0, MAX_INTEGER)).data
        read_range = await open_backup_content(self._store, index)
        await backups.verify_content(commit, read_range)
        return (await read_range(0, MAX_INTEGER)).data

    async def _ensure_objects(
        self, index: FinalIndex, data: Buffer, result: RoundResult
    ) -> dict[str, str]:
        """Return the objects' versions by name."""
        archive, commit, versions = self._archive, index.commit, {}

        async def ensure_object(name: str, content: Buffer) -> Digest:
            key = archive.format_key(commit.round_number, name)
            info = await self._takeovers.ensure_object(commit.round_number, key, bytes(content))
            versions[name] = info.version
            return info.summary.digest

        blocks = split_buffer(data, ARCHIVE_BLOCK_BYTES)
        digests = await map_objects(
            lambda item: ensure_object(format_block_name(Location.SUM, item), blocks[item]),
            range(len(blocks)),
        )
        sum_index = FinalIndex(
            commit, Location.ARCHIVED_SUM, (Extent(0, len(data)),), tuple(digests)
        )
        for name, content in build_result_objects(
            sum_index, result, EARLY_INDEX_OBJECT_NAME
        ).items():
            await ensure_object(name, content)
        return versions
