"""Writes a final round's accepted payloads to one file, from whichever copies have them."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import aclosing, suppress
from functools import partial
from itertools import groupby

from roundledger.protocol.api.stripes import GET_UPDATES, UpdatesRead
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.parities import iterate_parities
from roundledger.server.aggregator.store.archived_rounds import ARCHIVE_BLOCK_BYTES
from roundledger.server.aggregator.store.final_index import PRUNED_LOCATIONS, FinalIndex, Location
from roundledger.server.aggregator.store.history_store import build_trailer
from roundledger.server.aggregator.store.records import Extent
from roundledger.server.aggregator.store.running_parity import xor_payloads
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.sum_builder import SumBuilder
from roundledger.server.aggregator.stripe import StripeCommit, split_buffer
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, BackoffError
from roundledger.storage.disk import StorageError
from roundledger.storage.framing import compute_checksum
from roundledger.storage.segment import SegmentFile
from roundledger.training.aggregation import StripeSum

# A read verifies whole records, so this bounds the extra bytes that a range costs.
COMPACTED_RECORD_BYTES = 256 * 1024

_AddBatch = Callable[[list[memoryview], StripeSum], None]


class LostUpdatesError(UnavailableError):
    """Neither this disk, the archive nor a reachable member has some updates."""

    def __init__(self, update_indexes: list[int]) -> None:
        super().__init__(f"no reachable copy has {len(update_indexes)} of its updates")
        # Into the round's headers.
        self.update_indexes = update_indexes


async def write_compacted(
    store: StripeStore, peers: PeerGroup, commit: StripeCommit, name: str
) -> tuple[Extent, ...]:
    """Write the file `name`, whose payloads have the commit's sum, and return their extents."""
    store.space.allocate_bytes(
        commit.update_count * store.stripe.payload_bytes, SpaceUse.OLDEST_ROUND
    )
    try:
        # The sum does not show which copy was wrong, so each source comes first once.
        for attempt_index in range(1 + len(peers.peer_names)):
            with suppress(VerificationError):
                return await _attempt_compaction(store, peers, commit, attempt_index, name)
            store.wrong_value_count += 1
        raise VerificationError(
            f"no copy of the updates of round {commit.round_number} has its aggregate digest"
        )
    except RECOVERABLE_ERRORS:
        # A partial file would keep a full disk full.
        await asyncio.to_thread(store.disk.delete_file, name)
        raise


async def require_updates(
    store: StripeStore, peers: PeerGroup, commit: StripeCommit, update_indexes: list[int]
) -> None:
    """Raise `LostUpdatesError` while these cannot be restored, without reading the others."""
    lost_indexes = await _Compaction(store, peers, commit, 0).list_lost(update_indexes)
    if len(lost_indexes) == 1:
        async with aclosing(iterate_parities(store, peers, commit.round_number)) as parities:
            if await anext(parities, None):
                return
    if lost_indexes:
        raise LostUpdatesError(lost_indexes)


async def collect_sum(store: StripeStore, peers: PeerGroup, commit: StripeCommit) -> StripeSum:
    """Like `write_compacted`, but only return the verified sum."""
    return await _Compaction(store, peers, commit, 0).add_updates()


async def _attempt_compaction(
    store: StripeStore, peers: PeerGroup, commit: StripeCommit, attempt_index: int, name: str
) -> tuple[Extent, ...]:
    """If a single update is lost, derive it from the round's parity."""
    first = _Compaction(store, peers, commit, attempt_index)
    try:
        return await first.write_file(name)
    except VerificationError:
        if not first.is_index_inferred:
            raise
        second = _Compaction(store, peers, commit, attempt_index)
        second.has_asked_archive = True  # Its blocks may be those of another history.
        return await second.write_file(name)
    except LostUpdatesError as error:
        if store.archive and len(error.update_indexes) == 1:
            async for parity in iterate_parities(store, peers, commit.round_number):
                payload = bytearray(parity)
                await asyncio.to_thread(xor_payloads, payload, [first.parity])
                second = _Compaction(store, peers, commit, attempt_index)
                second.derived_payloads[error.update_indexes[0]] = memoryview(payload)
                with suppress(VerificationError):
                    return await second.write_file(name)
        raise


class _Compaction:
    def __init__(
        self, store: StripeStore, peers: PeerGroup, commit: StripeCommit, attempt_index: int
    ) -> None:
        self._store = store
        self._peers = peers
        self._commit = commit
        self._attempt_index = attempt_index
        # An outage of the archive does not mean that updates are lost.
        self._outage: UnavailableError | None = None
        self.has_asked_archive = self.is_index_inferred = False
        self._unadopted_index: FinalIndex | None = None
        # The XOR of the payloads that were found, if there is an archive.
        self.parity = bytearray(store.stripe.payload_bytes if store.archive else 0)
        # By update index.
        self.derived_payloads: dict[int, memoryview] = {}

    async def write_file(self, name: str) -> tuple[Extent, ...]:
        disk, extents = self._store.disk, list[Extent]()
        await asyncio.to_thread(disk.delete_file, name)
        with await asyncio.to_thread(SegmentFile, disk, name, create=True) as segment:
            await self._process_batches(
                lambda payloads, total: extents.extend(self._append_batch(segment, total, payloads))
            )
            await asyncio.to_thread(segment.append, [build_trailer(self._commit)])
            await asyncio.to_thread(segment.sync)
        return tuple(extents)

    async def add_updates(self) -> StripeSum:
        add_payloads = self._store.stripe.add_unverified_payloads
        return await self._process_batches(
            lambda payloads, total: add_payloads(total, b"".join(payloads))
        )

    async def list_lost(self, update_indexes: list[int]) -> list[int]:
        lost_indexes = set(update_indexes)
        for batch in self._store.stripe.split_batches(range(self._commit.update_count)):
            for is_lost, group in groupby(batch, lost_indexes.__contains__):
                if is_lost:
                    lost_indexes.difference_update(await self._obtain_payloads(list(group)))
        if lost_indexes and self._outage:
            raise self._outage
        return sorted(lost_indexes)

    async def _process_batches(self, add_batch: _AddBatch) -> StripeSum:
        """`add_batch` runs on a thread, and adds the payloads to the sum."""
        with SumBuilder(self._store.stripe) as builder:
            await self._add_batches(builder, add_batch)
            digest = await asyncio.to_thread((await builder.obtain_sum()).compute_digest)
            if digest != self._commit.result.aggregate:
                raise VerificationError(
                    f"these updates of round {self._commit.round_number} have another sum"
                )
            return await builder.obtain_sum()

    async def _add_batches(self, builder: SumBuilder, add_batch: _AddBatch) -> None:
        lost_indexes: list[int] = []
        for indexes in self._store.stripe.split_batches(range(self._commit.update_count)):
            payloads = await self._obtain_payloads(indexes)
            if self.parity:
                await asyncio.to_thread(xor_payloads, self.parity, payloads.values())
            lost_indexes += [index for index in indexes if index not in payloads]
            if not lost_indexes:
                await builder.add_batch(partial(add_batch, [payloads[index] for index in indexes]))
        if lost_indexes:
            raise self._outage or LostUpdatesError(lost_indexes)

    def _append_batch(
        self, segment: SegmentFile, total: StripeSum, payloads: list[memoryview]
    ) -> list[Extent]:
        """The checksums precede the sum, for the reason given in `store.verified`."""
        data = b"".join(payloads)
        records = split_buffer(data, COMPACTED_RECORD_BYTES)
        checksums = [compute_checksum([record]) for record in records]
        self._store.stripe.add_unverified_payloads(total, data)
        return list(map(Extent, segment.append(records, checksums), map(len, records)))

    async def _obtain_payloads(self, indexes: Sequence[int]) -> dict[int, memoryview]:
        """Combine the sources per update, because a lost one must not take its neighbours along."""
        payloads = {key: item for key, item in self.derived_payloads.items() if key in indexes}
        outage = None
        if self._attempt_index == 0:
            try:
                await self._read_own_payloads(indexes, payloads)
            except UnavailableError as error:
                outage = error
        for is_held, group in groupby(indexes, set(payloads).__contains__):
            if not is_held:
                payloads |= await self._fetch_payloads(list(group))
        if len(payloads) < len(indexes) and (index := await self._find_unadopted_index()):
            with suppress(UnavailableError):
                await self._read_missing(index, indexes, payloads)
        is_irreparable = self._store.catalog.is_irreparable(self._commit.round_number)
        if is_irreparable or (self._store.archive and self._store.ledger.state.removal):
            await self._read_kept_updates(indexes, payloads)
        # Re-execution comes first, because it checks each update and convicts a fake's executor.
        if is_irreparable:
            await self._read_backup(indexes, payloads)
        if outage and len(payloads) < len(indexes):
            if isinstance(outage, BackoffError):
                raise outage
            self._outage = outage
        return payloads

    async def _read_own_payloads(
        self, indexes: Sequence[int], payloads: dict[int, memoryview]
    ) -> None:
        """Add to `payloads` those that this disk or the archive has."""
        store, commit, number = self._store, self._commit, self._commit.round_number
        if number in store.rounds.list_rounds():
            digests = await store.list_update_digests(commit, slice(indexes[0], indexes[-1] + 1))
            # The first read finds the damaged records, which then stop counting as held.
            for _ in range(2):
                rows = zip(indexes, digests, strict=True)
                held = {index: key for index, key in rows if store.rounds.holds(number, key)}
                with suppress(StorageError):
                    stored = await store.rounds.read(number, list(held.values()))
                    payloads.update(zip(held, stored, strict=True))
                    break
        index = await store.history.find_index(number)
        if index and index.commit == commit and index.location not in PRUNED_LOCATIONS:
            await self._read_missing(index, indexes, payloads)

    async def _read_kept_updates(
        self, indexes: Sequence[int], payloads: dict[int, memoryview]
    ) -> None:
        history, number = self._store.history, self._commit.round_number
        for index in indexes:
            if index not in payloads and (payload := await history.find_kept_update(number, index)):
                payloads[index] = memoryview(payload)

    async def _read_backup(self, indexes: Sequence[int], payloads: dict[int, memoryview]) -> None:
        backups, size = self._store.backups, self._store.stripe.payload_bytes
        for index in () if await backups.holds_sum(self._commit) else indexes:
            if index not in payloads:
                with suppress(StorageError):
                    part = await backups.read_range(self._commit, index * size, (index + 1) * size)
                    if len(part.data) == size:
                        payloads[index] = part.data

    async def _find_unadopted_index(self) -> FinalIndex | None:
        """The archive's index may have been unreadable when this member began to re-execute."""
        store = self._store
        if not self.has_asked_archive:
            self.has_asked_archive = True
            index = await store.find_archived_index(self._commit, Location.ARCHIVED)
            own_index = await store.history.find_index(self._commit.round_number)
            if store.archive and not (index or own_index):
                with suppress(UnavailableError):
                    index = await store.archive.infer_index(self._commit)
                self.is_index_inferred = index is not None
            if index != own_index:
                self._unadopted_index = index
        return self._unadopted_index

    async def _read_missing(
        self, index: FinalIndex, indexes: Sequence[int], payloads: dict[int, memoryview]
    ) -> None:
        for is_held, group in groupby(indexes, set(payloads).__contains__):
            if not is_held:
                await self._read_history(index, list(group), payloads)

    async def _read_history(
        self, index: FinalIndex, indexes: list[int], payloads: dict[int, memoryview]
    ) -> None:
        """Read consecutive updates, or else those of them that are intact."""
        size = self._store.stripe.payload_bytes
        start, stop = indexes[0] * size, (indexes[-1] + 1) * size
        with suppress(StorageError, NotFoundError):
            data = await self._store.history.read_updates(index, start, stop)
            payloads.update(zip(indexes, split_buffer(data, size), strict=False))
            return

        def locate_blocks(update_index: int) -> tuple[int, int]:
            offsets = update_index * size, (update_index + 1) * size - 1
            return offsets[0] // ARCHIVE_BLOCK_BYTES, offsets[1] // ARCHIVE_BLOCK_BYTES

        if index.location is Location.ARCHIVED:
            parts = [list(group) for _, group in groupby(indexes, locate_blocks)]
        else:
            parts = [[update_index] for update_index in indexes]
        for part in parts if len(parts) > 1 else ():
            await self._read_history(index, part, payloads)

    async def _fetch_payloads(self, indexes: list[int]) -> dict[int, memoryview]:
        """Return consecutive updates from the first peer that has them all, or none."""
        peers, commit, size = self._peers, self._commit, self._store.stripe.payload_bytes
        request = UpdatesRead(
            self._store.stripe.index,
            RoundNumber(commit.round_number),
            commit.result.aggregate,
            commit.seal_index,
            offset=indexes[0] * size,
            max_bytes=len(indexes) * size,
        )

        async def fetch_range(name: str) -> memoryview:
            data = (await peers.call(name, GET_UPDATES, request)).data
            if len(data) != len(indexes) * size:
                raise UnavailableError(f"it sent {len(data)} bytes for {len(indexes)} updates")
            return data

        names = peers.rotate_peers(commit.round_number + self._attempt_index)
        with suppress(RequestError):
            data = await peers.try_members(names, fetch_range)
            return dict(zip(indexes, split_buffer(data, size), strict=True))
        return {}
