"""Serves chunks of the dataset, erases those that the owner has removed, and repairs shards."""

import asyncio

from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.stripes import ByteRange, DatasetRead
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.orders import RemoveData
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.signatures import verify_signature
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, RemovedChunks, contains_chunk
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.repair.dataset_shards import ShardRepairer
from roundledger.server.aggregator.serve.downloads import select_range
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.node import NodeContext
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.dataset import (
    Dataset,
    DatasetChunk,
    WholeDataset,
    count_chunks,
    verify_text,
)

DatasetSource = bytes | Dataset | StoredDataset


class DatasetService:
    def __init__(
        self,
        context: NodeContext,
        settings: AggregatorSettings,
        ledger: LedgerView,
        source: DatasetSource,
    ) -> None:
        self._context = context
        self._ledger = ledger
        self._stored = source if isinstance(source, StoredDataset) else None
        if isinstance(source, bytes):
            source = verify_text(context.run.manifest.recipe.dataset, source)
        self._dataset = source.open_dataset() if isinstance(source, StoredDataset) else source
        self._write_lock = lock = asyncio.Lock()
        self._repairer = None
        if isinstance(self._dataset, ShardedDataset):
            self._repairer = ShardRepairer(context, settings, self._dataset, self._is_removed, lock)

    async def run(self) -> None:
        repairs = [self._repairer.run()] if self._repairer else []
        await run_concurrently([self._erase_removed_chunks(), *repairs])

    async def _erase_removed_chunks(self) -> None:
        """Erase again after every start, because the files may be from a backup."""
        erased, problems = NO_REMOVED_CHUNKS, self._context.problems
        while self._stored:
            if self._ledger.state.removed_chunks == erased:
                await self._ledger.wait_for_change()
                continue
            try:
                removed = self._verify_removal()
                async with self._write_lock:
                    self._dataset = await asyncio.to_thread(
                        self._erase_chunks, self._stored, removed
                    )
                erased = removed
                problems.clear_problem("dataset_not_erased")
            except RoundledgerError as error:
                problems.report_problem("dataset_not_erased", str(error))
                await asyncio.sleep(self._ledger.state.policy.round_ms / 1000)

    def _verify_removal(self) -> RemovedChunks:
        """A wrong value in this node's memory must not destroy other chunks."""
        state, run = self._ledger.state, self._context.run
        for order in reversed(state.orders):
            action = order.body.action
            if isinstance(action, RemoveData) and action.chunks == state.removed_chunks:
                verify_signature(run.run_id, order, run.manifest.owner_key)
                return action.chunks
        raise VerificationError("no signed order names the removed chunks")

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
        spec = self._dataset.spec
        if request.digest != spec.root or request.chunk_index >= count_chunks(spec):
            raise NotFoundError(
                f"dataset {request.digest.hex()} has no chunk_index={request.chunk_index}"
            )
        if self._is_removed(request.chunk_index):
            raise NotFoundError(f"the owner has removed chunk_index={request.chunk_index}")
        # A takedown, which only a version 1 run lacks, cannot erase a cache's copy.
        is_permanent = self._context.run.manifest.format_version == 1
        chunk = await self._load_chunk(request.chunk_index)
        return select_range(request, encode(chunk), is_permanent=is_permanent)

    async def _load_chunk(self, chunk_index: int) -> DatasetChunk:
        if self._repairer is None:
            return self._dataset.get_chunk(chunk_index)
        try:
            return await asyncio.to_thread(self._dataset.get_chunk, chunk_index)
        except VerificationError as error:
            self._repairer.record_damage(chunk_index)
            raise NotFoundError(f"chunk_index={chunk_index} is absent or damaged here") from error
