"""Stores, serves, erases and repairs the datasets that the owner has added.

Every aggregator keeps all of them. The owner reaches a majority, and the rest fetch from those.
"""

import asyncio
from collections.abc import Callable, Mapping
from itertools import count
from typing import NoReturn

from roundledger.concurrency import await_shielded, run_concurrently
from roundledger.protocol.added_data import AddedSpecs, get_chunk_indexes, select_local_ranges
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.api.added_data import (
    ConfirmDatasetReply,
    ConfirmDatasetRequest,
    StoreShardRequest,
)
from roundledger.protocol.api.common import Empty
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import verify_signature
from roundledger.protocol.takedowns import ChunkRange, list_range_indexes
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.repair.dataset_shards import fetch_peer_chunks
from roundledger.server.aggregator.serve.unordered_datasets import UnorderedDatasets
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.added_shards import AddedShards
from roundledger.server.aggregator.tasks import (
    RECOVERABLE_ERRORS,
    ChangeSignal,
    convert_storage_errors,
)
from roundledger.server.node import NodeContext
from roundledger.storage.disk import StorageError
from roundledger.training.dataset import DatasetChunk, PartialDataset

PROBLEM_CODE = "added_data_damaged"
REPAIR_RETRY_MS = 5_000


class AddedDataService:
    def __init__(
        self,
        context: NodeContext,
        settings: AggregatorSettings,
        ledger: LedgerView,
        is_removed: Callable[[int], bool],
    ) -> None:
        self._context = context
        self._settings = settings
        self._ledger = ledger
        self._is_removed = is_removed
        self._disk = context.node_disk or context.disk
        self._unordered = UnorderedDatasets(self._disk, ledger)
        # Of a removal whose signature was verified.
        self._erased_ranges: tuple[ChunkRange, ...] = ()
        # The dataset and the shard index of each, in the order of their discovery.
        self._damaged_shards: dict[tuple[DatasetSpec, int], None] = {}
        # The datasets that have been searched for absent shards.
        self._listed_count = 0
        self._changes = ChangeSignal()
        self._write_lock = asyncio.Lock()

    @property
    def specs(self) -> AddedSpecs:
        return list_added_specs(self._ledger.state.training_amendments)

    def has_all_shards(self) -> bool:
        return self._listed_count == len(self.specs) and not self._damaged_shards

    async def run(self) -> None:
        await run_concurrently([self._unordered.run(), self._maintain_datasets()])

    async def _maintain_datasets(self) -> None:
        while not self.specs:
            await self._ledger.wait_for_change()
        repair = self._changes.run_reconciler(self._repair_shards, REPAIR_RETRY_MS)
        await run_concurrently([self._find_absent_shards(), self._scrub_shards(), repair])

    async def store_shard(self, request: StoreShardRequest) -> Empty:
        run, shard_index = self._context.run, request.shard_index
        spec = verify_signature(run.run_id, request.grant, run.manifest.owner_key).spec
        shards = AddedShards(self._disk, spec)
        layout, indexes = shards.layout, shards.layout.get_chunk_indexes(shard_index)
        records = await asyncio.to_thread(shards.parse_shard, shard_index, request.data)
        if not indexes or len(records) < len(indexes):
            raise VerificationError(f"the data is not shard {shard_index} of {spec.root.hex()}")
        remaining_bytes = (layout.chunk_count - indexes.start) * layout.record_bytes
        with convert_storage_errors():
            free_bytes = await asyncio.to_thread(self._disk.get_free_bytes)
            if free_bytes < remaining_bytes + self._settings.min_free_bytes:
                raise InvalidRequestError(
                    f"the node directory of aggregator {self._context.node_index} has "
                    f"{free_bytes:,} free bytes, and the dataset needs {remaining_bytes:,} more"
                )
            await self._unordered.renew_lease(spec)
            await self._update_shard(spec, shard_index, records)
        return Empty()

    async def confirm_dataset(self, request: ConfirmDatasetRequest) -> ConfirmDatasetReply:
        with convert_storage_errors():
            await self._unordered.renew_lease(request.spec)
            shards = AddedShards(self._disk, request.spec)
            return ConfirmDatasetReply(not await asyncio.to_thread(shards.list_absent_shards))

    async def load_chunk(self, spec: DatasetSpec, chunk_index: int) -> DatasetChunk:
        shards = AddedShards(self._disk, spec)
        try:
            with convert_storage_errors():
                return await asyncio.to_thread(shards.read_chunk, chunk_index)
        except VerificationError:
            self._record_damage(spec, shards.layout.get_shard_index(chunk_index))
            raise

    async def erase_chunks(self, ranges: tuple[ChunkRange, ...]) -> None:
        self._erased_ranges = ranges
        for spec in self.specs:
            layout = AddedShards(self._disk, spec).layout
            for item in select_local_ranges(ranges, self._get_run_indexes(spec)):
                first, last = map(layout.get_shard_index, (item.start, item.stop - 1))
                for shard_index in range(first, last + 1):
                    await self._update_shard(spec, shard_index, {})

    def _get_run_indexes(self, spec: DatasetSpec) -> range:
        """Return the indexes under which exclusions name its chunks. Empty before its order."""
        specs = self.specs
        return get_chunk_indexes(specs.index(spec) + 1, spec) if spec in specs else range(0)

    async def _update_shard(
        self, spec: DatasetSpec, shard_index: int, records: Mapping[int, bytes]
    ) -> list[int]:
        """Return the chunks that the shard lacks although they are not removed."""
        shards = AddedShards(self._disk, spec)
        indexes = shards.layout.get_chunk_indexes(shard_index)

        async def write_shard() -> list[int]:
            async with self._write_lock:
                run_indexes = self._get_run_indexes(spec)
                span = run_indexes[indexes.start : indexes.stop]
                erased = list_range_indexes(select_local_ranges(self._erased_ranges, span))
                erased_indexes = {indexes[offset] for offset in erased}
                absent = await asyncio.to_thread(
                    shards.update_shard, shard_index, records, erased_indexes
                )
                return [i for i in absent if run_indexes and not self._is_removed(run_indexes[i])]

        # A cancelled request must not release the lock while its thread still writes.
        return await await_shielded(write_shard())

    def _record_damage(self, spec: DatasetSpec, shard_index: int) -> None:
        # Two aggregators that lack the same chunk must not keep waking each other.
        if (spec, shard_index) not in self._damaged_shards:
            self._damaged_shards[spec, shard_index] = None
            self._changes.notify()

    async def _find_absent_shards(self) -> None:
        for index in count():
            while len(self.specs) <= index:
                await self._ledger.wait_for_change()
            shards = AddedShards(self._disk, spec := self.specs[index])
            try:
                shard_indexes = await asyncio.to_thread(shards.list_absent_shards)
            except StorageError:
                shard_indexes = list(range(shards.layout.shard_count))
            for shard_index in shard_indexes:
                self._record_damage(spec, shard_index)
            self._listed_count += 1
            await self._unordered.check_markers()

    async def _scrub_shards(self) -> NoReturn:
        """A random start covers all shards even if no process lives for a whole pass."""
        while True:
            await asyncio.sleep(self._settings.scrub_interval_ms / 1000)
            for spec in self._context.random.sample(self.specs, len(self.specs)):
                layout = AddedShards(self._disk, spec).layout
                byte_count = len(layout.get_chunk_indexes(0)) * layout.record_bytes
                start = self._context.random.randrange(layout.shard_count)
                for shard_index in (*range(start, layout.shard_count), *range(start)):
                    await asyncio.sleep(byte_count / self._settings.scrub_bytes_per_second)
                    try:
                        is_damaged = bool(await self._update_shard(spec, shard_index, {}))
                    except StorageError:
                        is_damaged = True
                    if is_damaged:
                        self._record_damage(spec, shard_index)

    async def _repair_shards(self) -> None:
        failure, problems = None, self._context.problems
        for spec, shard_index in list(self._damaged_shards):
            try:
                await self._repair_shard(spec, shard_index)
                del self._damaged_shards[spec, shard_index]
            except RECOVERABLE_ERRORS as error:
                failure = failure or f"shard {shard_index} of dataset {spec.root.hex()}: {error}"
                problems.report_problem(PROBLEM_CODE, f"cannot repair {failure}")
        if failure:
            raise VerificationError(failure)
        problems.clear_problem(PROBLEM_CODE)

    async def _repair_shard(self, spec: DatasetSpec, shard_index: int) -> None:
        if not (indexes := await self._update_shard(spec, shard_index, {})):
            return
        fetched, layout = PartialDataset(spec), AddedShards(self._disk, spec).layout
        await fetch_peer_chunks(self._context, fetched, indexes)
        records = {
            index: layout.encode_record(fetched.get_chunk(index))
            for index in filter(fetched.has_chunk, indexes)
        }
        if lost_indexes := await self._update_shard(spec, shard_index, records):
            raise VerificationError(
                f"no reachable aggregator has {len(lost_indexes)} of its chunks; copy the file "
                "from a backup"
            )
