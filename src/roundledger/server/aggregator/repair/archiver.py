"""Moves the updates or sums of final rounds to the archive, with a copy of their result files.

One member, chosen by round number, uploads; the others do so only if an object stays missing or
wrong. Every member compares each object's digest with that of its own copy. It deletes that copy
once it has seen the same writes again after `archive_durability_ms`, because a store can lose what
it has acknowledged and served. See journal/archive-durability.md.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NoReturn

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import Digest
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.backups import back_up_stored_sum, store_backup
from roundledger.server.aggregator.repair.content_checks import (
    has_committed_sum,
    verify_local_content,
)
from roundledger.server.aggregator.repair.ledger_guard import LedgerGuard
from roundledger.server.aggregator.repair.parities import store_parity
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.repair.takeovers import TAKEOVER_DELAY_MS, TakeoverTimer
from roundledger.server.aggregator.repair.upload_schedule import UploadSchedule
from roundledger.server.aggregator.store.archive import (
    MAX_CONCURRENT_OBJECTS,
    ObjectInfo,
    map_objects,
    summarize_object,
)
from roundledger.server.aggregator.store.archived_rounds import (
    ARCHIVE_BLOCK_BYTES,
    INDEX_OBJECT_NAME,
    ArchivedRounds,
    build_result_objects,
    format_block_name,
)
from roundledger.server.aggregator.store.catalog import (
    RoundEvent,
    RoundState,
    RoundTask,
)
from roundledger.server.aggregator.store.durability import (
    TICK_MS,
    Durability,
    compute_min_age_ms,
    judge_durability,
)
from roundledger.server.aggregator.store.final_index import (
    LOCAL_LOCATIONS,
    SUM_LOCATIONS,
    FinalIndex,
    Location,
)
from roundledger.server.aggregator.store.records import Extent
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import RetrySchedule
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import StorageError

POLL_INTERVAL_MS = 1_000
# After an outage, a member polls for this many of the rounds that others have yet to upload.
MAX_AWAITED_ROUNDS = 32
# A small round is a chain of requests, which these rounds overlap.
MAX_CONCURRENT_ROUNDS = 4


@dataclass
class _RoundCopy:
    # The local index that is being copied.
    index: FinalIndex
    progress_ms: int
    is_owner_checked: bool = False
    # The archive's index, if it had one of the same content when this copy began.
    earlier_index: FinalIndex | None = None
    is_verified: bool = False
    # By key: the objects that matched this disk's bytes, until they have proved durable.
    objects: dict[str, ObjectInfo] = field(default_factory=dict)
    # By block index.
    block_digests: dict[int, Digest] = field(default_factory=dict)
    # Held while an upload is being justified, which can take a sum of the round.
    check_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    has_uploaded: bool = False
    # When this member last began to upload an object.
    takeover_ms: float = -math.inf
    # None until the copy is complete.
    archived_index: FinalIndex | None = None
    # For how long this process has run since then.
    age_ms: int = 0

    def list_block_digests(self) -> tuple[Digest, ...]:
        return tuple(digest for _, digest in sorted(self.block_digests.items()))


class Archiver:
    def __init__(
        self,
        store: StripeStore,
        archive: ArchivedRounds,
        states: StateStore,
        peers: PeerGroup,
        pacer: BulkPacer,
        guard: LedgerGuard,
        problems: ProblemRegistry,
    ) -> None:
        self._store = store
        self._archive = archive
        self._states = states
        self._peers = peers
        self._pacer = pacer
        self._guard = guard
        self._problems = problems
        # By round number.
        self._copies: dict[int, _RoundCopy] = {}
        self._takeovers = TakeoverTimer(archive.client, peers, store.ledger)
        self._schedule = UploadSchedule(store, problems)
        self._has_complete_copy = asyncio.Event()
        # Separate repairs keep an upload to a slow store from delaying comparisons or deletions.
        settings = store.stripe.settings
        self.repairs = [
            Repair(
                RepairPriority.NORMAL,
                partial(store.catalog.get_task_rounds, RoundTask.BACK_UP_SUM),
                partial(back_up_stored_sum, store, peers, states.sums, pacer),
                RetrySchedule(settings),
            ),
            Repair(
                RepairPriority.NORMAL,
                partial(self._list_uncopied_rounds, is_uploader=True),
                self._extend_copy,
                RetrySchedule(settings),
                max_worker_count=MAX_CONCURRENT_ROUNDS,
            ),
            Repair(
                RepairPriority.NORMAL,
                partial(self._list_uncopied_rounds, is_uploader=False),
                self._extend_copy,
                RetrySchedule(settings),
                max_worker_count=MAX_CONCURRENT_ROUNDS,
                max_batch_count=MAX_AWAITED_ROUNDS,
                poll_interval_ms=POLL_INTERVAL_MS,
            ),
            Repair(
                RepairPriority.NORMAL,
                self._list_aged_rounds,
                self._release_round,
                RetrySchedule(settings),
                poll_interval_ms=POLL_INTERVAL_MS,
            ),
        ]

    async def age_copies(self) -> NoReturn:
        while True:
            await self._has_complete_copy.wait()
            while copies := [copy for copy in self._copies.values() if copy.archived_index]:
                await asyncio.sleep(TICK_MS / 1000)
                for copy in copies:
                    copy.age_ms += TICK_MS
            self._has_complete_copy.clear()

    def _is_due(self, number: int) -> bool:
        return self._store.catalog.get_state(number) is RoundState.UNARCHIVED

    def _is_copied(self, number: int) -> bool:
        return number in self._copies and self._copies[number].archived_index is not None

    def _list_uncopied_rounds(self, *, is_uploader: bool) -> list[int]:
        return [
            number
            for number in self._store.catalog.list_rounds(RoundState.UNARCHIVED)
            if not self._is_copied(number) and (self._peers.get_rank(number) == 0) == is_uploader
            if self._schedule.is_due(number)
        ]

    async def _extend_copy(self, number: int) -> None:
        history = self._store.history
        if not self._is_due(number):
            return
        async with history.lock_round(number):
            if self._is_due(number) and not self._is_copied(number):
                index, copy = await history.read_index(number), self._copies.get(number)
                if copy is None or copy.index != index:
                    copy = self._copies[number] = _RoundCopy(index, get_monotonic_ms())
                await self._copy_round(copy)

    def _list_aged_rounds(self) -> list[int]:
        for number in [number for number in self._copies if not self._is_due(number)]:
            del self._copies[number]
        numbers = self._store.catalog.list_rounds(RoundState.UNARCHIVED)
        self._schedule.review_rounds(item for item in numbers if not self._is_copied(item))
        min_age_ms = compute_min_age_ms(self._store.stripe.settings.archive_durability_ms)
        return [
            number
            for number, copy in self._copies.items()
            if copy.archived_index and copy.age_ms >= min_age_ms
            if not self._states.needs_updates(number)
        ]

    async def _release_round(self, number: int) -> None:
        """Delete the local copy if the archive has kept every object, or else compare it again."""
        copy = self._copies[number]
        durability_ms = self._store.stripe.settings.archive_durability_ms
        client, keys = self._archive.client, list(copy.objects)

        async def judge_object(key: str) -> Durability:
            current = await client.inspect_object(key)
            if current is None and not await self._archive.find_pruned_index(copy.index):
                client.record_loss(key, is_damaged=False)
            durability = judge_durability(copy.objects[key], current, durability_ms)
            if durability is Durability.DURABLE:
                del copy.objects[key]
            return durability

        for start in range(0, len(keys), MAX_CONCURRENT_OBJECTS):
            results = await map_objects(judge_object, keys[start : start + MAX_CONCURRENT_OBJECTS])
            if Durability.CHANGED in results:
                break
            if Durability.PENDING in results:
                return
        else:
            async with self._store.history.lock_round(number):
                await self._delete_local_copy(copy)
        self._copies.pop(number, None)
        self._store.changes.notify()

    async def _copy_round(self, copy: _RoundCopy) -> None:
        """Extend `copy` until it is complete, or an object awaits another member's upload."""
        store, archive, index = self._store, self._archive, copy.index
        number, is_sum = index.commit.round_number, index.location in SUM_LOCATIONS
        if not copy.is_owner_checked:
            if archived := await archive.find_index(number):
                self._guard.require_agreement(archived.commit, index.commit, "the archive")
                if archived.location is Location.ARCHIVED and not is_sum:
                    copy.earlier_index = archived
            copy.is_owner_checked = True
        archived_index = index
        if index.location in LOCAL_LOCATIONS:
            if not await self._copy_blocks(copy):
                return
            archived_index = self._build_archived_index(index, copy.list_block_digests())
        objects = build_result_objects(archived_index, await store.history.read_result(number))
        for name, data in objects.items():
            if not await self._copy_object(copy, name, data):
                return
        copy.archived_index = archived_index
        self._has_complete_copy.set()

    async def _copy_blocks(self, copy: _RoundCopy) -> bool:
        """Return whether the archive has them all."""
        index, is_blocked = copy.index, False

        async def copy_block(block_index: int) -> None:
            nonlocal is_blocked
            if is_blocked:
                return
            await self._pacer.wait_for_distribution()
            start, name = (
                block_index * ARCHIVE_BLOCK_BYTES,
                format_block_name(index.location, block_index),
            )
            read = partial(
                self._store.history.read_content, index, start, start + ARCHIVE_BLOCK_BYTES
            )
            if info := await self._copy_object(copy, name, read):
                copy.block_digests[block_index] = info.summary.digest
            else:
                is_blocked = True

        block_indexes = range(self._archive.count_blocks(index))
        missing_indexes = [item for item in block_indexes if item not in copy.block_digests]
        # A member that awaits another's upload thus sends one request per poll.
        for part in missing_indexes[:1], missing_indexes[1:]:
            await map_objects(copy_block, part)
        return not is_blocked

    def _build_archived_index(self, index: FinalIndex, digests: tuple[Digest, ...]) -> FinalIndex:
        if index.location is not Location.SUM:
            return FinalIndex(index.commit, Location.ARCHIVED, block_digests=digests)
        extent = Extent(0, index.count_content_bytes(self._store.stripe.payload_bytes))
        return FinalIndex(index.commit, Location.ARCHIVED_SUM, (extent,), digests)

    async def _copy_object(
        self, copy: _RoundCopy, name: str, content: bytes | Callable[[], Awaitable[bytes]]
    ) -> ObjectInfo | None:
        """Return None if the object is not, or not yet, this member's to upload."""
        client, number = self._archive.client, copy.index.commit.round_number
        key = self._archive.format_key(number, name)
        async with client.lock_key(key):
            known = copy.objects.get(key)
            info = known or await client.inspect_object(key)
            if not ((is_uploader := self._is_uploader(copy)) or info):
                return None
            async with client.block_permits:
                data = content if isinstance(content, bytes) else await content()
                summary = await summarize_object(data)
                if info is None or info.summary != summary:
                    if not is_uploader:
                        return None
                    async with copy.check_lock:
                        may_upload = await self._may_upload(copy, name, info)
                    if not may_upload:
                        # The local copy stays until repair, the pruner or a restart makes it due.
                        self._store.catalog.apply_event(number, RoundEvent.UPLOAD_ENDED)
                        return None
                    copy.takeover_ms = get_monotonic_ms()
                    info = await client.upload_object(key, data, summary)
                    copy.has_uploaded = True
                elif info is not known:
                    self._takeovers.record_progress(number)
        if info is not known:
            copy.objects[key], copy.progress_ms = info, get_monotonic_ms()
        return info

    def _is_uploader(self, copy: _RoundCopy) -> bool:
        number = copy.index.commit.round_number
        if copy.takeover_ms > self._archive.client.outage_end_ms:
            return True
        due_ms = copy.progress_ms + self._peers.get_rank(number) * TAKEOVER_DELAY_MS
        return get_monotonic_ms() >= due_ms and not self._takeovers.is_deferred(number)

    async def _may_upload(self, copy: _RoundCopy, name: str, replaced: ObjectInfo | None) -> bool:
        store, index, earlier = self._store, copy.index, copy.earlier_index
        is_check_due = name == INDEX_OBJECT_NAME or not copy.has_uploaded
        if is_check_due and await self._is_pruned_elsewhere(index):
            return False
        if replaced is None or index.location not in LOCAL_LOCATIONS:
            return True
        if not copy.is_verified:
            # The others may have deleted their copies, so this one must be proved right.
            await verify_local_content(store, index)
            copy.is_verified = True
        # An upload segment was checked against the signed headers, but a compacted file cannot be.
        is_contested = earlier and replaced.summary.digest in earlier.block_digests
        if earlier and is_contested and index.location is Location.COMPACTED:
            if await has_committed_sum(self._archive, earlier):
                self._problems.report_problem(
                    "archive_conflict",
                    f"this disk and the archive hold different updates of round "
                    f"{index.commit.round_number} with the same sum, so both copies are kept",
                    subject=store.stripe.directory,
                )
                return False
            copy.earlier_index = None
        return True

    async def _is_pruned_elsewhere(self, index: FinalIndex) -> bool:
        """A sum that the archive has lost replaces nothing, and no pruner may write it again."""
        pruned = await self._archive.find_pruned_index(index)
        if pruned and pruned.location is Location.ARCHIVED_SUM:
            return pruned == await self._archive.infer_sum_index(index.commit)
        return pruned is not None

    async def _delete_local_copy(self, copy: _RoundCopy) -> None:
        history, number = self._store.history, copy.index.commit.round_number
        index = await history.read_index(number)
        if copy.archived_index and copy.archived_index == history.unwritten_indexes.get(number):
            await history.write_result(index, await history.read_result(number))
        elif index != copy.index or copy.archived_index is None:
            return  # Repair or the pruner has replaced the content since the comparison.
        else:
            await self._replace_content(index, copy.archived_index)
        await history.delete_other_copies(copy.archived_index)
        self._store.catalog.apply_event(number, RoundEvent.UPLOAD_ENDED)

    async def _replace_content(self, index: FinalIndex, archived_index: FinalIndex) -> None:
        history, number = self._store.history, index.commit.round_number
        await store_parity(self._store, self._peers, index)
        if index.location in LOCAL_LOCATIONS:
            await store_backup(self._store, self._peers, index)
        if index.location is Location.SUM:
            await self._archive.delete_updates(index.commit)
        if index != archived_index:
            result = await history.read_result(number)
            try:
                await history.write_result(archived_index, result)
            except StorageError:
                # The deletion frees bytes and an inode. If another writer takes those, the round
                # must not count as lost. After a crash, repair reads the archive.
                history.unwritten_indexes[number] = archived_index
                await history.delete_other_copies(archived_index)
                await history.write_result(archived_index, result)
