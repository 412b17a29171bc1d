"""One stripe's sizes and stores, and reads that work whether or not a round is final."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import suppress
from typing import TypeVar

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.state import Round
from roundledger.protocol.api.participation import MAX_ATTACHED_PARAMETER_COUNT
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import DIGEST_BYTES, Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.replies import NotFoundError
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.peers import MAX_TRANSFER_BYTES, PeerGroup
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.archive import Archive
from roundledger.server.aggregator.store.history_store import HistoryStore, StripeCommit
from roundledger.server.aggregator.store.round_store import RoundStore
from roundledger.server.aggregator.tasks import ChangeSignal
from roundledger.server.caching import LruCache
from roundledger.server.node import NodeContext
from roundledger.storage.disk import DamagedRecordError, MissingFileError, StorageError
from roundledger.training.aggregation import StripeSum
from roundledger.training.codecs import create_codec

ItemT = TypeVar("ItemT")

MAX_BATCH_COUNT = 1024
MIN_RECENT_BATCH_COUNT = 8
# One round awaits its screens while the next arrives.
CACHED_ROUND_COUNT = 2
MAX_CACHED_OBJECT_COUNT = 32
# `cache_bytes` is divided equally among the caches of states, rebuilt weights, deltas and updates.
CACHE_COUNT = 4
# A low estimate of how fast one process serves deltas.
DISTRIBUTED_BYTES_PER_MS = 60_000
MAX_DISTRIBUTION_ROUND_FRACTION = 1 / 10


def split_buffer(data: Buffer, part_bytes: int) -> list[memoryview]:
    view = memoryview(data)
    return [view[start : start + part_bytes] for start in range(0, len(view), part_bytes)]


class Stripe:
    def __init__(
        self,
        context: NodeContext,
        settings: AggregatorSettings,
        ledger: LedgerView,
        archive: Archive | None,
        index: int,
    ) -> None:
        manifest = context.run.manifest
        self.index = index
        self.settings = settings
        self.ledger = ledger
        self.disk = context.disk
        self.directory = f"stripe-{index}"
        self.recipe = manifest.recipe
        self.parameter_count = count = len(self.recipe.get_stripe_range(index))
        self.update_codec = create_codec(self.recipe.update_codec)
        self.delta_codec = create_codec(self.recipe.delta_codec)
        self.payload_bytes = self.update_codec.get_encoded_bytes(count)
        self.delta_bytes = self.delta_codec.get_encoded_bytes(count)
        # The number of payloads that are read, summed or sent at a time.
        self.batch_count = max(1, min(MAX_BATCH_COUNT, MAX_TRANSFER_BYTES // self.payload_bytes))
        self.held_stripe_count = sum(
            context.node_index in group for group in manifest.stripe_groups
        )
        self._cache_bytes = settings.cache_bytes // (CACHE_COUNT * self.held_stripe_count)
        self.peers = PeerGroup(context, index, settings.peer_timeout_ms)
        # Notified when the ledger or anything that this stripe holds has changed.
        self.changes = ChangeSignal()
        self.rounds = RoundStore(
            self.disk,
            f"{self.directory}/open",
            lambda: max(MIN_RECENT_BATCH_COUNT * self.batch_count, self.count_cacheable_updates()),
            self.changes,
            self.record_damage,
        )
        archive_prefix = f"{context.run.run_id.hex()}/{self.directory}"
        self.history = HistoryStore(
            self.disk, f"{self.directory}/final", archive, archive_prefix, self.record_damage
        )
        self.deltas: LruCache[Digest, Buffer] = LruCache(self.count_cacheable(self.delta_bytes))
        # Final rounds whose files are missing or damaged.
        self.incomplete_rounds: set[int] = set()
        # A state is rebuildable from this disk only through a snapshot of at least this round.
        self.last_gap_round = 0
        self.damage_count = 0

    def count_cacheable(self, object_bytes: int) -> int:
        """Return the capacity of one of this stripe's caches, which is at least one object."""
        return max(1, min(MAX_CACHED_OBJECT_COUNT, self._cache_bytes // object_bytes))

    def count_cacheable_updates(self) -> int:
        """Return how many updates may stay in memory: those of whole rounds, or none."""
        count = CACHED_ROUND_COUNT * len(self.ledger.state.active_hosts)
        return count if count * self.payload_bytes <= self._cache_bytes else 0

    def estimate_distribution_ms(self) -> float:
        """Return for how much longer hosts wait for the latest delta. Bulk work yields to them."""
        if self.recipe.parameter_count <= MAX_ATTACHED_PARAMETER_COUNT:
            return 0  # The replicas distribute it.
        state = self.ledger.state
        host_count = len(state.active_hosts) / len(self.peers.member_names)
        duration_ms = min(
            host_count * self.delta_bytes * self.held_stripe_count // DISTRIBUTED_BYTES_PER_MS,
            MAX_DISTRIBUTION_ROUND_FRACTION * state.policy.round_ms,
        )
        return max(0, self.ledger.round_closed_ms + duration_ms - get_monotonic_ms())

    async def wait_for_distribution(self) -> None:
        await asyncio.sleep(self.estimate_distribution_ms() / 1000)

    def record_gap(self, round_number: int) -> None:
        self.last_gap_round = max(self.last_gap_round, round_number)
        self.changes.notify()

    def record_damage(self, round_number: int) -> None:
        if round_number not in self.incomplete_rounds:
            self.damage_count += 1
            if round_number <= self.ledger.state.final_round:
                self.incomplete_rounds.add(round_number)
            self.record_gap(round_number)

    def split_batches(self, items: Sequence[ItemT]) -> Iterator[Sequence[ItemT]]:
        for start in range(0, len(items), self.batch_count):
            yield items[start : start + self.batch_count]

    def split_cached_first(
        self, items: Sequence[ItemT], get_digest: Callable[[ItemT], Digest]
    ) -> Iterator[Sequence[ItemT]]:
        """The updates in memory form the first batch, before newer ones can displace them."""
        cached: list[ItemT] = []
        uncached: list[ItemT] = []
        for item in items:
            (cached if self.rounds.is_cached(get_digest(item)) else uncached).append(item)
        return filter(None, (cached, *self.split_batches(uncached)))

    def list_batch_ranges(self, commit: StripeCommit) -> list[tuple[int, int]]:
        """Return the start and stop of each batch within a round's concatenated payloads."""
        batches = self.split_batches(range(commit.update_count))
        size = self.payload_bytes
        return [(batch[0] * size, (batch[-1] + 1) * size) for batch in batches]

    def holds_updates(self, round_: Round) -> bool:
        """Return whether `round_` is sealed and all of its updates are on this disk."""
        digests = (item.header.update_digest for item in round_.contributions.values())
        return round_.seal_index is not None and self.rounds.holds_seal(
            round_.round_number, round_.seal_index, digests
        )

    def extract_commit(self, commit: CommittedRound | None) -> StripeCommit:
        """Return this stripe's part of `commit`. None stands for the initial checkpoint."""
        if commit is None:
            initial, unused = self.ledger.state.manifest.initial_checkpoint, bytes(DIGEST_BYTES)
            digests = initial.stripe_weights[self.index], initial.stripe_optimizers[self.index]
            return StripeCommit(0, 0, 0, StripeResult(unused, unused, *digests))
        result = commit.results[self.index]
        return StripeCommit(
            commit.round_number, commit.seal_index, commit.contribution_count, result
        )

    async def load_commit(self, round_number: int) -> StripeCommit:
        """Return the commit of a round of the current lineage, or raise `NotFoundError`."""
        if round_number == 0:
            return self.extract_commit(None)
        if commit := self.ledger.find_commit(round_number):
            return self.extract_commit(commit)
        is_final = round_number <= self.ledger.state.final_round
        if is_final and round_number not in self.rounds.list_rounds():
            with suppress(StorageError):
                return (await self.history.read_index(round_number)).commit
        return self.extract_commit(await self.ledger.fetch_commit(round_number))

    async def read_delta(self, round_number: int, digest: Digest) -> Buffer:
        """Read a delta of any lineage from the disk, or raise `DamagedRecordError`."""
        with suppress(DamagedRecordError):
            return (await self.rounds.read(round_number, [digest]))[0]
        if 0 < round_number <= self.ledger.state.final_round:
            deltas = await self.history.read_deltas(round_number)
            if digest in deltas:
                return deltas[digest]
        raise MissingFileError(f"delta {digest.hex()} of round {round_number} is not stored")

    async def read_updates(self, commit: StripeCommit, start: int, stop: int) -> Buffer:
        """Return bytes `start` to `stop` of a round's payloads in order of host index."""
        if (payloads := await self._read_uploads(commit, start, stop)) is None:
            return await self._read_history(commit, start, stop)
        data, offset = await asyncio.to_thread(b"".join, payloads), start % self.payload_bytes
        return memoryview(data)[offset : offset + stop - start]

    async def iterate_payloads(
        self, commit: StripeCommit
    ) -> AsyncIterator[tuple[Sequence[int], Sequence[Buffer]]]:
        """Yield a committed round's payloads in batches, with their indexes in order of host.

        An upload segment is read in file order, which takes one system call per batch.
        """
        unread_indexes = dict.fromkeys(range(commit.update_count))
        if commit.round_number in self.rounds.list_rounds():
            digests = await self._list_update_digests(commit, slice(None))
            with suppress(DamagedRecordError):
                extents = self.rounds.get_extents(commit.round_number, digests)
                file_order = sorted(unread_indexes, key=extents.__getitem__)
                for indexes in self.split_cached_first(file_order, digests.__getitem__):
                    batch = [digests[index] for index in indexes]
                    yield (
                        indexes,
                        await self.rounds.load_payloads(
                            commit.round_number, batch, is_last_use=True
                        ),
                    )
                    for index in indexes:
                        del unread_indexes[index]
        # The round is final, or became final during the loop above.
        for indexes in self.split_batches(range(commit.update_count)):
            if selected := [index for index in indexes if index in unread_indexes]:
                first, size = indexes[0], self.payload_bytes
                data = await self._read_history(commit, first * size, (indexes[-1] + 1) * size)
                payloads = split_buffer(data, size)
                yield selected, [payloads[index - first] for index in selected]

    async def sum_round(self, commit: StripeCommit) -> StripeSum:
        stripe_sum = StripeSum(self.recipe, self.index)
        async for _, payloads in self.iterate_payloads(commit):
            await asyncio.to_thread(stripe_sum.add_payloads, payloads)
        return stripe_sum

    async def _list_update_digests(self, commit: StripeCommit, part: slice) -> list[Digest]:
        content = await self.ledger.fetch_round(commit.round_number)
        if content.commit.seal_index != commit.seal_index:
            raise NotFoundError(f"seal_index={commit.seal_index} was abandoned")
        return [header.body.update_digest for header in content.headers[part]]

    async def _read_uploads(
        self, commit: StripeCommit, start: int, stop: int
    ) -> list[memoryview] | None:
        """Return the payloads that overlap a range, if the round's upload segment has them."""
        if commit.round_number in self.rounds.list_rounds():
            part = slice(start // self.payload_bytes, -(-stop // self.payload_bytes))
            digests = await self._list_update_digests(commit, part)
            with suppress(DamagedRecordError):
                return await self.rounds.read(commit.round_number, digests)
        return None

    async def _read_history(self, commit: StripeCommit, start: int, stop: int) -> bytes:
        if commit.round_number > self.ledger.state.final_round:
            raise MissingFileError(f"updates of round {commit.round_number} are not stored")
        index = await self.history.read_index(commit.round_number)
        if index.commit != commit:
            raise NotFoundError(f"seal_index={commit.seal_index} was abandoned")
        return await self.history.read_updates(index, start, stop)
