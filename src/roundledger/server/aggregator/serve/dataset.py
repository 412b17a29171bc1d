"""Serves chunks of the dataset, erases those that the owner has removed, and repairs it."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from roundledger.concurrency import run_concurrently
from roundledger.protocol.added_data import (
    DATASET_STRIDE_CHUNKS,
    get_chunk_indexes,
    select_local_ranges,
)
from roundledger.protocol.api.added_data import (
    CONFIRM_DATASET,
    MAX_SHARD_REQUEST_BYTES,
    STORE_SHARD,
)
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, ByteRange, DatasetRead
from roundledger.protocol.encoding import MAX_INTEGER, encode
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.orders import RemoveData
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.removals import merge_removals
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import verify_signature
from roundledger.protocol.takedowns import (
    NO_REMOVED_CHUNKS,
    ChunkRange,
    RemovedChunks,
    contains_chunk,
    merge_exclusions,
    merge_ranges,
)
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.repair.dataset_shards import PROBLEM_CODE, ShardRepairer
from roundledger.server.aggregator.repair.dataset_text import obtain_text
from roundledger.server.aggregator.serve.added_data import AddedDataService
from roundledger.server.aggregator.serve.downloads import select_range
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.node import NodeContext
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.dataset import (
    Dataset,
    DatasetChunk,
    PartialDataset,
    WholeDataset,
    verify_text,
)

MIN_TEXT_RETRY_MS = 2_000
LOST_REMOVAL_CODE = "removal_lost"

DatasetSource = bytes | Dataset | StoredDataset


def _open_dataset(stored: StoredDataset) -> Dataset:
    """A damaged file leaves the dataset empty or without its removals, until it is repaired."""
    with suppress(RoundledgerError):
        return stored.open_dataset()
    spec, shards = stored.recipe.dataset, stored.recipe.shards
    return ShardedDataset(stored.shards_path, spec, shards) if shards else PartialDataset(spec)


class DatasetService:
    def __init__(
        self,
        context: NodeContext,
        settings: AggregatorSettings,
        ledger: LedgerView,
        source: DatasetSource,
    ) -> None:
        self._context = context
        self._settings = settings
        self._ledger = ledger
        self._stored = source if isinstance(source, StoredDataset) else None
        if isinstance(source, bytes):
            source = verify_text(context.run.manifest.recipe.dataset, source)
        self._dataset = _open_dataset(source) if isinstance(source, StoredDataset) else source
        self._write_lock = lock = asyncio.Lock()
        self._repairer = None
        if isinstance(self._dataset, ShardedDataset):
            self._repairer = ShardRepairer(context, settings, self._dataset, self._is_removed, lock)
        self._added = AddedDataService(context, settings, ledger, self._is_removed)

    def has_all_data(self) -> bool:
        """Return whether this node holds the manifest's dataset and the added ones."""
        if self._repairer:
            has_first = not self._stored or self._repairer.has_all_shards()
        else:
            has_first = not self._stored or isinstance(self._dataset, WholeDataset)
        return has_first and self._added.has_all_shards()

    def bind_endpoints(self, service: Service) -> None:
        service.bind(GET_DATASET_CHUNK, self.get_chunk)
        service.bind(CONFIRM_DATASET, self._added.confirm_dataset)
        service.bind(
            STORE_SHARD, self._added.store_shard, max_request_bytes=MAX_SHARD_REQUEST_BYTES
        )

    async def run(self) -> None:
        tasks = [self._erase_removed_chunks(), self._added.run()]
        if stored := self._stored:
            repair = self._repairer.run() if self._repairer else self._scrub_text(stored)
            tasks += self._check_stored_removal(stored), repair
        await run_concurrently(tasks)

    async def _check_stored_removal(self, stored: StoredDataset) -> None:
        """The stored list can be from an earlier run, or from before a restore of the replicas."""
        while self._has_lost_removal():
            try:
                async with self._write_lock:
                    await asyncio.to_thread(stored.discard_removal)
                    reopened = await asyncio.to_thread(stored.open_dataset)
                    # The shard repairer keeps the first object.
                    self._dataset.removed, self._dataset = reopened.removed, reopened
            except RoundledgerError:
                self._context.problems.report_problem(LOST_REMOVAL_CODE, self._describe_removal())
                await asyncio.sleep(self._settings.scrub_interval_ms / 1000)
        self._context.problems.clear_problem(LOST_REMOVAL_CODE)

    def awaits_exclusion(self) -> bool:
        """Return whether a new round could read erased chunks, and would then never be sealed."""
        if not self._has_lost_removal():
            return False
        # No round reads a dataset whose addition the ledger has lost too.
        unknown = ChunkRange((len(self._added.specs) + 1) * DATASET_STRIDE_CHUNKS, MAX_INTEGER)
        return self._has_removals_outside(
            (*merge_exclusions(self._ledger.state.exclusions), unknown)
        )

    def _has_lost_removal(self) -> bool:
        return self._has_removals_outside(self._ledger.state.removed_chunks.ranges)

    def _has_removals_outside(self, ranges: tuple[ChunkRange, ...]) -> bool:
        stored = self._dataset.removed.ranges
        return stored != ranges and merge_ranges((*ranges, *stored)) != merge_ranges(ranges)

    def _describe_removal(self) -> str:
        specs, size = (self._dataset.spec, *self._added.specs), self._dataset.spec.chunk_bytes
        options = " ".join(
            f"--bytes {f'{index}:' if index else ''}{item.start * size}-"
            f"{min(item.stop * size, spec.byte_count) - 1}"
            for index, spec in enumerate(specs)
            for item in select_local_ranges(
                self._dataset.removed.ranges, get_chunk_indexes(index, spec)
            )
        )
        return (
            "this node has erased data whose removal the ledger lacks, so no round may read it; "
            f"restore the node directory, or repeat the takedown with `data exclude {options}`"
        )

    async def _scrub_text(self, stored: StoredDataset) -> NoReturn:
        settings, problems = self._settings, self._context.problems
        read_ms = 1000 * self._dataset.spec.byte_count // settings.scrub_bytes_per_second
        while True:
            if isinstance(self._dataset, WholeDataset):
                await asyncio.sleep((settings.scrub_interval_ms + read_ms) / 1000)
            try:
                async with self._write_lock:
                    await self._reload_text(stored)
                problems.clear_problem(PROBLEM_CODE)
            except RoundledgerError as error:
                problems.report_problem(PROBLEM_CODE, f"cannot repair the dataset: {error}")
                await asyncio.sleep((MIN_TEXT_RETRY_MS + read_ms) / 1000)

    async def _reload_text(self, stored: StoredDataset) -> None:
        with suppress(RoundledgerError):
            self._dataset = await asyncio.to_thread(stored.open_dataset)
            return
        # A ledger that was restored from a backup can be behind the files.
        removed = self._dataset.removed
        if self._ledger.state.removed_chunks.ranges and not self._has_lost_removal():
            removed = self._verify_removal()
        text = await obtain_text(self._context, stored, self._dataset, removed)
        await asyncio.to_thread(stored.replace_text, text, removed)
        self._dataset = await asyncio.to_thread(stored.open_dataset)

    async def _erase_removed_chunks(self) -> None:
        """Erase again after every start, because the files may be from a backup."""
        erased, problems = NO_REMOVED_CHUNKS, self._context.problems
        while True:
            if self._ledger.state.removed_chunks == erased or self._has_lost_removal():
                await self._ledger.wait_for_change()
                continue
            try:
                removed = self._verify_removal()
                if stored := self._stored:
                    async with self._write_lock:
                        self._dataset = await asyncio.to_thread(self._erase_chunks, stored, removed)
                await self._added.erase_chunks(removed.ranges)
                erased = removed
                problems.clear_problem("dataset_not_erased")
            except RoundledgerError as error:
                problems.report_problem("dataset_not_erased", str(error))
                await asyncio.sleep(self._ledger.state.policy.round_ms / 1000)

    def _verify_removal(self) -> RemovedChunks:
        """A wrong value in this node's memory must not destroy other chunks."""
        state, run = self._ledger.state, self._context.run
        actions = (
            verify_signature(run.run_id, order, run.manifest.owner_key).action
            for order in state.orders
            if isinstance(order.body.action, RemoveData)
        )
        signed = merge_removals(item for item in actions if isinstance(item, RemoveData)).chunks
        if signed != state.removed_chunks:
            raise VerificationError("no signed order names the removed chunks")
        return signed

    def _erase_chunks(self, stored: StoredDataset, removed: RemovedChunks) -> Dataset:
        if isinstance(self._dataset, WholeDataset):
            # With a wrong digest, the remaining chunks would have no proofs.
            verify_text(self._dataset.spec, self._dataset.text, removed)
        stored.erase_chunks(removed)
        return stored.open_dataset()

    def _is_removed(self, chunk_index: int) -> bool:
        """The ledger may be ahead of the files, or behind them."""
        removals = self._ledger.state.removed_chunks, self._dataset.removed
        return any(contains_chunk(item.ranges, chunk_index) for item in removals)

    async def get_chunk(self, request: DatasetRead) -> ByteRange:
        if all(spec.root != request.digest for spec in (self._dataset.spec, *self._added.specs)):
            await self._ledger.synchronize()  # A later entry may have added it.
        specs = self._dataset.spec, *self._added.specs
        index = next((i for i, spec in enumerate(specs) if spec.root == request.digest), None)
        chunk_indexes = range(0) if index is None else get_chunk_indexes(index, specs[index])
        if request.chunk_index >= len(chunk_indexes):
            raise NotFoundError(
                f"dataset {request.digest.hex()} has no chunk_index={request.chunk_index}"
            )
        if self._is_removed(chunk_indexes[request.chunk_index]):
            raise NotFoundError(f"the owner has removed chunk_index={request.chunk_index}")
        # A takedown cannot erase a cache's copy.
        is_permanent = not self._context.run.manifest.rules.allows_takedowns
        if not (is_permanent or self._ledger.is_current):
            raise UnavailableError("this aggregator has lost contact with the replicas")
        chunk = await self._load_chunk(specs[index or 0], request.chunk_index)
        return select_range(request, encode(chunk), is_permanent=is_permanent)

    async def _load_chunk(self, spec: DatasetSpec, chunk_index: int) -> DatasetChunk:
        is_added = spec != self._dataset.spec
        try:
            if is_added:
                return await self._added.load_chunk(spec, chunk_index)
            if self._repairer is None:
                return self._dataset.get_chunk(chunk_index)
            return await asyncio.to_thread(self._dataset.get_chunk, chunk_index)
        except VerificationError as error:
            if self._repairer and not is_added:
                self._repairer.record_damage(chunk_index)
            raise NotFoundError(f"chunk_index={chunk_index} is absent or damaged here") from error
