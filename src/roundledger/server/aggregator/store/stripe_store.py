"""One stripe's updates and deltas, with reads that work whether or not a round is final."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from roundledger.ledger.state import Round
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.store.archive import ArchiveClient
from roundledger.server.aggregator.store.archived_rounds import ArchivedRounds
from roundledger.server.aggregator.store.backups import BackupStore
from roundledger.server.aggregator.store.catalog import (
    RoundCatalog,
    RoundEvent,
)
from roundledger.server.aggregator.store.changes import StripeChanges, compute_routine_delay_ms
from roundledger.server.aggregator.store.final_index import SUM_LOCATIONS, FinalIndex, Location
from roundledger.server.aggregator.store.history_store import FinalRoundStore
from roundledger.server.aggregator.store.records import StoredObject, build_object
from roundledger.server.aggregator.store.remote_backups import RemoteBackups
from roundledger.server.aggregator.store.round_file import MAX_OPEN_SEGMENT_COUNT
from roundledger.server.aggregator.store.round_store import RoundStore
from roundledger.server.aggregator.store.running_parity import RunningParity
from roundledger.server.aggregator.store.saved_updates import SavedUpdates
from roundledger.server.aggregator.store.space import DiskSpace, SpaceUse
from roundledger.server.aggregator.store.sum_builder import SumBuilder
from roundledger.server.aggregator.store.verified import (
    matches_digest,
    select_verified_updates,
    verify_delta,
    verify_sum,
)
from roundledger.server.aggregator.stripe import Stripe, StripeCommit, split_buffer
from roundledger.server.aggregator.tasks import convert_storage_errors
from roundledger.server.caching import LruCache
from roundledger.storage.disk import DamagedRecordError, Disk, MissingFileError, StorageError
from roundledger.training.aggregation import StripeSum

ItemT = TypeVar("ItemT")

MIN_RECENT_BATCH_COUNT = 8
# One round awaits its screens while the next arrives.
CACHED_ROUND_COUNT = 2


class StripeStore:
    def __init__(
        self,
        stripe: Stripe,
        ledger: LedgerView,
        disk: Disk,
        space: DiskSpace,
        archive: ArchiveClient | None,
        backup_archive: ArchiveClient | None,
        node_disk: Disk,
    ) -> None:
        self.saved = SavedUpdates(stripe, node_disk)
        self.stripe = stripe
        self.ledger = ledger
        self.disk = disk
        self.space = space
        # Notified when the ledger or anything that this stripe holds has changed.
        self.changes = StripeChanges(lambda: compute_routine_delay_ms(ledger.state))
        self.catalog = RoundCatalog(self.changes.notify)
        min_recent_count = max(
            MIN_RECENT_BATCH_COUNT * stripe.batch_count, 5 * stripe.sum_batch_count // 4
        )
        self.rounds = RoundStore(
            disk,
            f"{stripe.directory}/open",
            lambda: max(min_recent_count, self.count_cacheable_updates()),
            self.changes,
            self.record_damage,
            lambda: MAX_OPEN_SEGMENT_COUNT // stripe.memory.count_stripes(),
        )
        self.archive = ArchivedRounds(archive, ledger.state.run_id, stripe) if archive else None
        self.history = FinalRoundStore(
            disk, stripe, self.archive, self.record_damage, self.list_update_digests
        )
        self.backups = BackupStore(stripe, ledger, disk, self.history)
        self.remote_backups = (
            RemoteBackups(backup_archive, ledger.state.run_id, stripe) if backup_archive else None
        )
        self.deltas: LruCache[Digest, Buffer] = LruCache(stripe.count_cacheable(stripe.delta_bytes))
        # By this member's own result, until the round's parity file is written.
        self.parities: LruCache[StripeCommit, RunningParity] = LruCache(
            stripe.count_cacheable(stripe.payload_bytes)
        )
        self.damage_count = 0
        # Values in memory or from another node that did not match their digests.
        self.wrong_value_count = 0

    def count_cacheable_updates(self) -> int:
        """Return how many updates may stay in memory: those of whole rounds, or none."""
        count = CACHED_ROUND_COUNT * len(self.ledger.state.active_hosts)
        return count if count * self.stripe.payload_bytes <= self.stripe.cache_bytes else 0

    def record_damage(self, round_number: int) -> None:
        """Report a stored object of a round, final or not, as missing or damaged."""
        if not self.catalog.is_incomplete(round_number):
            self.damage_count += 1
            if round_number <= self.ledger.state.final_round:
                self.catalog.apply_event(round_number, RoundEvent.FILES_MISSING)
            self.catalog.record_gap(round_number)

    def list_base_branch(self, slot: Slot) -> list[StripeCommit]:
        """Return the abandoned commits on which `slot` rests."""
        base = self.ledger.find_abandoned_parent(slot.round_number, slot.base_digest)
        branch = self.ledger.list_abandoned_branch(base) if base else []
        return list(map(self.stripe.extract_commit, branch))

    def has_lost_base(self, slot: Slot) -> bool:
        """Return whether `slot` rests on abandoned weights that nothing can reproduce."""
        return any(
            commit.result.delta in self.catalog.irreproducible_digests
            for commit in self.list_base_branch(slot)
        )

    def split_cached_first(
        self, items: Sequence[ItemT], get_digest: Callable[[ItemT], Digest]
    ) -> Iterator[Sequence[ItemT]]:
        """The updates in memory form the first batch, before newer ones can displace them."""
        cached: list[ItemT] = []
        uncached: list[ItemT] = []
        for item in items:
            (cached if self.rounds.is_cached(get_digest(item)) else uncached).append(item)
        batches = self.stripe.split_batches(uncached, self.stripe.sum_batch_count)
        return filter(None, (cached, *batches))

    async def load_payloads(
        self, round_number: int, digests: Sequence[Digest], *, is_last_use: bool
    ) -> list[Buffer]:
        """Read in parts, because the allocator would map a larger buffer afresh each time."""
        payloads: list[Buffer] = []
        for batch in self.stripe.split_batches(digests):
            payloads += await self.rounds.load_payloads(
                round_number, batch, is_last_use=is_last_use
            )
        return payloads

    def holds_updates(self, round_: Round) -> bool:
        """Return whether `round_` is sealed and all of its updates are on this disk."""
        return round_.seal_index is not None and self.rounds.holds_seal(
            round_.round_number, round_.seal_index, round_.list_update_digests
        )

    async def store_updates(self, updates: list[StoredObject]) -> None:
        """Return when `updates` are durable, or raise `UnavailableError`."""
        if updates:
            use = self._get_space_use(min(item.round_number for item in updates))
            with convert_storage_errors():
                self.space.allocate_bytes(len(updates) * self.stripe.record_bytes, use)
            await self.rounds.store(updates)

    def has_plausible_count(self, commit: StripeCommit) -> bool:
        """A wrong `update_count` must not size an allocation."""
        return commit.update_count <= len(self.ledger.state.participants)

    def has_room_for_update(self, round_number: int) -> bool:
        return self.space.has_room(self.stripe.record_bytes, self._get_space_use(round_number))

    async def store_delta(self, round_number: int, digest: Digest, delta: Buffer) -> None:
        """Make `delta` durable. Raise `VerificationError` unless it has `digest`."""
        try:
            stored = await verify_delta(round_number, digest, delta)
        except VerificationError:
            self.wrong_value_count += 1
            self.deltas.discard(digest)
            raise
        await self.rounds.store([stored])

    async def verify_cached_delta(self, digest: Digest) -> Buffer | None:
        """Return a delta if the cache has it intact."""
        if (delta := self.deltas.get(digest)) is None or await matches_digest(delta, digest):
            return delta
        self.wrong_value_count += 1
        self.deltas.discard(digest)
        return None

    async def load_delta(self, round_number: int, digest: Digest) -> Buffer:
        """Like `read_delta`, but prefer the cache."""
        return await self.verify_cached_delta(digest) or await self.read_delta(round_number, digest)

    async def read_delta(self, round_number: int, digest: Digest) -> Buffer:
        """Read a verified delta of any lineage from the disk, or raise `DamagedRecordError`."""
        with suppress(DamagedRecordError):
            (delta,) = await self.rounds.read(round_number, [digest])
            if await matches_digest(delta, digest):
                return delta
            self.rounds.discard(round_number, [digest])
        if 0 < round_number <= self.ledger.state.final_round:
            deltas = await self.history.read_deltas(round_number)
            if digest in deltas:
                return deltas[digest]
        raise MissingFileError(f"delta {digest.hex()} of round {round_number} is not stored")

    async def read_struck(self, round_number: int, digest: Digest) -> bytes:
        """Return the record of a struck update, or raise `DamagedRecordError`."""
        with suppress(DamagedRecordError):
            ((label, payload),) = await self.rounds.read_labelled(round_number, [digest])
            return build_object(round_number, label.identity, payload, label.siblings).join_record()
        if round_number <= self.ledger.state.final_round:
            struck = await self.history.read_struck(round_number)
            if digest in struck:
                return struck[digest]
        raise MissingFileError(f"update {digest.hex()} of round {round_number} is not stored")

    async def verify_updates(self, round_number: int) -> None:
        """Have repair replace the updates that made a round's sum differ from its commit."""
        headers = (await self.ledger.fetch_round(round_number)).headers
        unproved = {header.body.update_digest for header in headers}
        for batch in self.stripe.split_batches(headers):
            digests = [header.body.update_digest for header in batch]
            with suppress(DamagedRecordError):
                records = await self.rounds.read_labelled(round_number, digests)
                updates = [
                    (header, label.siblings, payload)
                    for header, (label, payload) in zip(batch, records, strict=True)
                    if label.siblings is not None
                ]
                verified = await select_verified_updates(self.stripe, updates)
                unproved.difference_update(stored.label.digest for stored in verified)
        self.rounds.discard(round_number, unproved)

    async def load_commit(self, round_number: int) -> StripeCommit:
        """Return the commit of a round of the current lineage, or raise `NotFoundError`."""
        if round_number == 0:
            return self.stripe.extract_commit(None)
        if commit := self.ledger.find_commit(round_number):
            return self.stripe.extract_commit(commit)
        is_final = round_number <= self.ledger.state.final_round
        if is_final and round_number not in self.rounds.list_rounds():
            with suppress(StorageError):
                return (await self.history.read_index(round_number)).commit
        return self.stripe.extract_commit(await self.ledger.fetch_commit(round_number))

    async def read_updates(self, commit: StripeCommit, start: int, stop: int) -> Buffer:
        """Return bytes `start` to `stop` of a round's payloads in order of host index."""
        if (payloads := await self._read_uploads(commit, start, stop)) is None:
            return await self._read_history(commit, start, stop)
        data, offset = (
            await asyncio.to_thread(b"".join, payloads),
            start % self.stripe.payload_bytes,
        )
        return memoryview(data)[offset : offset + stop - start]

    async def find_sum_index(self, commit: StripeCommit) -> FinalIndex | None:
        """Return the index of a final round whose sum has replaced its updates."""
        if commit.round_number > self.ledger.state.final_round:
            return None
        index = await self.history.find_index(commit.round_number)
        is_sum = index and index.commit == commit and index.location in SUM_LOCATIONS
        return index if is_sum else None

    async def find_archived_index(
        self, commit: StripeCommit, location: Location
    ) -> FinalIndex | None:
        """Return the archive's own index of a final round. An outage counts as its absence."""
        with suppress(UnavailableError):
            index = await self.archive.find_index(commit.round_number) if self.archive else None
            if index and (index.commit, index.location) == (commit, location):
                return index
        return None

    async def read_sum(self, index: FinalIndex) -> StripeSum:
        """Return the verified sum of a pruned round, or raise `DamagedRecordError`."""
        data = await self.history.read_content(
            index, 0, index.count_content_bytes(self.stripe.payload_bytes)
        )
        try:
            return await verify_sum(self.stripe, index.commit, data)
        except VerificationError as error:
            self.record_damage(index.commit.round_number)
            raise DamagedRecordError(str(error)) from error

    async def compute_sum(self, commit: StripeCommit) -> StripeSum:
        with SumBuilder(self.stripe) as builder:
            async for _, payloads in self.iterate_payloads(commit):
                await builder.add_batch(partial(StripeSum.add_payloads, payloads=payloads))
            return await builder.obtain_sum()

    async def iterate_payloads(
        self, commit: StripeCommit
    ) -> AsyncIterator[tuple[Sequence[int], Sequence[Buffer]]]:
        """Yield a committed round's payloads in batches, with their indexes in order of host.

        An upload segment is read in file order, which takes one system call per batch.
        """
        if not self.has_plausible_count(commit):
            raise UnavailableError(f"update_count={commit.update_count} exceeds the enrolled keys")
        unread_indexes = dict.fromkeys(range(commit.update_count))
        if commit.round_number in self.rounds.list_rounds():
            digests = await self.list_update_digests(commit)
            with suppress(DamagedRecordError):
                extents = self.rounds.get_extents(commit.round_number, digests)
                file_order = sorted(unread_indexes, key=extents.__getitem__)
                for indexes in self.split_cached_first(file_order, digests.__getitem__):
                    batch = [digests[index] for index in indexes]
                    yield (
                        indexes,
                        await self.load_payloads(commit.round_number, batch, is_last_use=True),
                    )
                    for index in indexes:
                        del unread_indexes[index]
        # The round is final, or became final during the loop above.
        for indexes in self.stripe.split_batches(range(commit.update_count)):
            if selected := [index for index in indexes if index in unread_indexes]:
                first, size = indexes[0], self.stripe.payload_bytes
                data = await self._read_history(commit, first * size, (indexes[-1] + 1) * size)
                payloads = split_buffer(data, size)
                yield selected, [payloads[index - first] for index in selected]

    async def list_update_digests(
        self, commit: StripeCommit, part: slice = slice(None)
    ) -> list[Digest]:
        content = await self.ledger.fetch_round(commit.round_number)
        if content.commit.seal_index != commit.seal_index:
            raise NotFoundError(f"seal_index={commit.seal_index} was abandoned")
        return [header.body.update_digest for header in content.headers[part]]

    def _get_space_use(self, round_number: int) -> SpaceUse:
        is_oldest = round_number <= self.ledger.state.final_round + 1
        return SpaceUse.OLDEST_ROUND if is_oldest else SpaceUse.LATER_ROUND

    async def _read_uploads(
        self, commit: StripeCommit, start: int, stop: int
    ) -> list[memoryview] | None:
        """Return the payloads that overlap a range, if the round's upload segment has them."""
        if commit.round_number in self.rounds.list_rounds():
            part = slice(start // self.stripe.payload_bytes, -(-stop // self.stripe.payload_bytes))
            digests = await self.list_update_digests(commit, part)
            with suppress(DamagedRecordError):
                return await self.rounds.read(commit.round_number, digests)
        return None

    async def _read_history(self, commit: StripeCommit, start: int, stop: int) -> bytes:
        if commit.round_number > self.ledger.state.final_round:
            raise MissingFileError(f"updates of round {commit.round_number} are not stored")
        index = await self.history.read_index(commit.round_number)
        if self.ledger.is_abandoned(commit):
            raise NotFoundError(f"seal_index={commit.seal_index} was abandoned")
        if index.commit != commit:
            self.record_damage(commit.round_number)
            raise DamagedRecordError(f"the index of round {commit.round_number} has another commit")
        return await self.history.read_updates(index, start, stop)
