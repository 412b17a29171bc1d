"""Moves the updates of final rounds to the archive, with a copy of their result files.

One member, chosen by round number, uploads; the others do so only if an object stays missing or
wrong. Every member compares each object's digest with that of its own copy. It deletes that copy
once it has seen the same writes again after `archive_durability_ms`, because a store can lose what
it has acknowledged and served. See journal/archive-durability.md.

Deltas and struck updates are copied before finality. Audits and replay need them after a rollback,
and no re-execution reproduces a false update or the delta of its round.
"""

import asyncio
from dataclasses import dataclass, field

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.ledger_guard import LedgerGuard
from roundledger.server.aggregator.store.archive import ObjectInfo, ObjectSummary, summarize_object
from roundledger.server.aggregator.store.archived_rounds import (
    ARCHIVE_BLOCK_BYTES,
    ArchivedRounds,
    build_result_objects,
    format_block_name,
    format_delta_name,
    format_struck_name,
)
from roundledger.server.aggregator.store.final_index import LOCAL_LOCATIONS, FinalIndex, Location
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.training.aggregation import StripeSum

# A member waits this long, times its rank, without progress before it uploads a round itself.
TAKEOVER_DELAY_MS = 15_000
POLL_INTERVAL_MS = 1_000
# A longer gap between two polls is a clock step, or a pause that the archive may have shared.
MAX_COUNTED_GAP_MS = 3 * POLL_INTERVAL_MS // 2
# After an outage, a member polls for this many of the rounds that others have yet to upload.
MAX_AWAITED_ROUNDS = 32


@dataclass
class _RoundCopy:
    progress_ms: int
    is_owner_checked: bool = False
    # By key: the objects that matched this disk's bytes.
    objects: dict[str, ObjectInfo] = field(default_factory=dict)
    block_digests: list[Digest] = field(default_factory=list)
    has_uploaded: bool = False
    is_complete: bool = False
    # For how long this process has run since the copy was complete.
    age_ms: int = 0

    def advance_age(self, now_ms: int) -> None:
        gap_ms, self.progress_ms = now_ms - self.progress_ms, now_ms
        if gap_ms <= MAX_COUNTED_GAP_MS:
            self.age_ms += gap_ms


class Archiver:
    def __init__(
        self,
        store: StripeStore,
        archive: ArchivedRounds,
        states: StateStore,
        peers: PeerGroup,
        pacer: BulkPacer,
        guard: LedgerGuard,
    ) -> None:
        self._store = store
        self._archive = archive
        self._states = states
        self._peers = peers
        self._pacer = pacer
        self._guard = guard
        # By round number.
        self._copies: dict[int, _RoundCopy] = {}
        # The round number and digest of each non-final delta or struck update that was copied.
        self._early_copies: set[tuple[int, Digest]] = set()

    async def run(self) -> None:
        """Separate loops keep an upload to a slow store from delaying comparisons or deletions."""
        changes, retry_ms = self._store.changes, self._store.stripe.settings.retry_interval_ms
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(changes.run_reconciler(self._copy_open_rounds, retry_ms))
            tasks.create_task(
                changes.run_reconciler(self._upload_rounds, retry_ms, POLL_INTERVAL_MS)
            )
            for reconcile in self._compare_rounds, self._release_rounds:
                tasks.create_task(changes.run_reconciler(reconcile, retry_ms, 0, POLL_INTERVAL_MS))

    async def _copy_open_rounds(self) -> None:
        store, ledger, index = self._store, self._store.ledger, self._store.stripe.index
        deltas = [
            (number, commit.results[index].delta)
            for number, round_ in ledger.state.rounds.items()
            for commit in filter(None, (round_.commit, *ledger.list_abandoned_commits(number)))
        ]
        struck = [
            (number, item.header.update_digest)
            for number, round_ in ledger.state.rounds.items()
            for item in round_.struck.values()
        ]
        self._early_copies.intersection_update(deltas + struck)
        for number, digest in deltas + struck:
            if (number, digest) in self._early_copies or not store.rounds.holds(number, digest):
                continue
            await self._pacer.wait_for_distribution()
            if (number, digest) in deltas:
                name, data = (
                    format_delta_name(digest),
                    bytes(await store.read_delta(number, digest)),
                )
            else:
                name, data = format_struck_name(digest), await store.read_struck(number, digest)
            key = self._archive.format_key(number, name)
            summary, info = (
                await summarize_object(data),
                await self._archive.client.inspect_object(key),
            )
            if info is None or info.summary != summary:
                await self._upload_object(key, data, summary)
            self._early_copies.add((number, digest))

    def _list_due_rounds(self) -> list[int]:
        return sorted(self._store.unarchived_rounds - self._store.incomplete_rounds)

    async def _upload_rounds(self) -> None:
        for number in self._list_due_rounds():
            if self._peers.get_rank(number) == 0:
                await self._extend_copy(number)

    async def _compare_rounds(self) -> None:
        awaited_count = 0
        for number in self._list_due_rounds():
            if self._peers.get_rank(number) and awaited_count < MAX_AWAITED_ROUNDS:
                awaited_count += not await self._extend_copy(number)

    async def _extend_copy(self, number: int) -> bool:
        """Return whether the archive has the whole round."""
        store = self._store
        copy = self._copies.setdefault(number, _RoundCopy(get_monotonic_ms()))
        if not (copy.is_complete or number in store.incomplete_rounds):
            async with store.history.lock_round(number):
                if number in store.unarchived_rounds:
                    await self._copy_round(await store.history.read_index(number), copy)
        return copy.is_complete

    async def _release_rounds(self) -> None:
        store = self._store
        for number in self._copies.keys() - self._list_due_rounds():
            del self._copies[number]
        copies = sorted(item for item in self._copies.items() if item[1].is_complete)
        for _, copy in copies:
            copy.advance_age(get_monotonic_ms())
        durability_ms = store.stripe.settings.archive_durability_ms
        # The margin covers one clock step that is too short to be detected.
        min_age_ms = durability_ms + MAX_COUNTED_GAP_MS if durability_ms else 0
        for number, copy in copies:
            if copy.age_ms >= min_age_ms and not self._states.needs_updates(number):
                if await self._has_kept_objects(copy):
                    async with store.history.lock_round(number):
                        await self._delete_local_copy(number, tuple(copy.block_digests))
                del self._copies[number]

    async def _copy_round(self, index: FinalIndex, copy: _RoundCopy) -> None:
        """Extend `copy` until it is complete, or an object awaits another member's upload."""
        store, archive, number = self._store, self._archive, index.commit.round_number
        if not copy.is_owner_checked:
            if archived := await archive.find_index(number):
                self._guard.require_agreement(archived.commit, index.commit, "the archive")
            copy.is_owner_checked = True
        is_verified = index.location not in LOCAL_LOCATIONS

        async def copy_object(name: str, data: bytes) -> ObjectInfo | None:
            nonlocal is_verified
            stalled_ms = get_monotonic_ms() - copy.progress_ms
            may_upload = stalled_ms >= self._peers.get_rank(number) * TAKEOVER_DELAY_MS
            may_upload |= copy.has_uploaded
            key = archive.format_key(number, name)
            summary, info = await summarize_object(data), await archive.client.inspect_object(key)
            if info is None or info.summary != summary:
                if not may_upload:
                    return None
                if info and not is_verified:
                    # The others may have deleted their copies, so this one must be proved right.
                    await self._verify_local_copy(index)
                    is_verified = True
                info, copy.has_uploaded = await self._upload_object(key, data, summary), True
            copy.objects[key], copy.progress_ms = info, get_monotonic_ms()
            return info

        archived_index = index
        if index.location in LOCAL_LOCATIONS:
            for block_index in range(len(copy.block_digests), archive.count_blocks(index)):
                await self._pacer.wait_for_distribution()
                start = block_index * ARCHIVE_BLOCK_BYTES
                block = await store.history.read_updates(index, start, start + ARCHIVE_BLOCK_BYTES)
                if not (info := await copy_object(format_block_name(block_index), block)):
                    return
                copy.block_digests.append(info.summary.digest)
            digests = tuple(copy.block_digests)
            archived_index = FinalIndex(index.commit, Location.ARCHIVED, block_digests=digests)
        result = await store.history.read_result(number)
        for name, data in build_result_objects(archived_index, result).items():
            if not await copy_object(name, data):
                return
        copy.is_complete = True

    async def _upload_object(self, key: str, data: bytes, summary: ObjectSummary) -> ObjectInfo:
        client = self._archive.client
        await client.write_object(key, data)
        if (info := await client.inspect_object(key)) is None or info.summary != summary:
            raise client.reject_write(key)
        return info

    async def _verify_local_copy(self, index: FinalIndex) -> None:
        store, commit = self._store, index.commit
        stripe_sum = StripeSum(store.stripe.recipe, store.stripe.index)
        async for _, payloads in store.iterate_payloads(commit):
            await asyncio.to_thread(stripe_sum.add_payloads, payloads)
        if await asyncio.to_thread(stripe_sum.compute_digest) != commit.result.aggregate:
            store.record_damage(commit.round_number)
            raise UnavailableError(f"this copy of round {commit.round_number} differs from its sum")

    async def _has_kept_objects(self, copy: _RoundCopy) -> bool:
        for key, info in copy.objects.items():
            if (current := await self._archive.client.inspect_object(key)) != info:
                if current is None:
                    self._archive.client.record_loss(key, is_damaged=False)
                return False
        return True

    async def _delete_local_copy(self, round_number: int, digests: tuple[Digest, ...]) -> None:
        history = self._store.history
        index = await history.read_index(round_number)
        if index.location in LOCAL_LOCATIONS:
            if len(digests) != self._archive.count_blocks(index):
                return  # Repair has brought the updates back since the comparison.
            index = FinalIndex(index.commit, Location.ARCHIVED, block_digests=digests)
            await history.write_result(index, await history.read_result(round_number))
        await history.delete_other_copies(index)
        self._store.unarchived_rounds.discard(round_number)
