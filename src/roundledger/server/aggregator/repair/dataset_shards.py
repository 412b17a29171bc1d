"""Finds lost and damaged records of the dataset's shards, and fetches them again."""

import asyncio
import os
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import suppress
from itertools import filterfalse, islice
from typing import NoReturn

from roundledger.client.calls.session import Session
from roundledger.client.download.shard_mirror import ShardMirror
from roundledger.client.download.transfers import fetch_chunk
from roundledger.concurrency import run_concurrently
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.tasks import ChangeSignal
from roundledger.server.node import NodeContext
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.training.dataset import PartialDataset

BATCH_CHUNKS = 64
MAX_PARALLEL_REQUESTS = 4
PROBLEM_CODE = "dataset_damaged"


async def fetch_peer_chunks(
    context: NodeContext, dataset: PartialDataset, chunk_indexes: Iterable[int]
) -> None:
    """Add those of the chunks that another aggregator has."""
    session = Session(context.transport, (), context.random, retry_timeout_ms=0)
    own_name = NodeRole.AGGREGATOR.format_name(context.node_index)
    peer_names = [i for i in NodeRole.AGGREGATOR.select_names(context.node_urls) if i != own_name]
    pending = iter(chunk_indexes if peer_names else ())

    async def fetch_pending() -> None:
        for index in pending:
            with suppress(RequestError, VerificationError):
                await fetch_chunk(session, peer_names, dataset, index)

    await run_concurrently(fetch_pending() for _ in range(MAX_PARALLEL_REQUESTS))


class ShardRepairer:
    def __init__(
        self,
        context: NodeContext,
        settings: AggregatorSettings,
        dataset: ShardedDataset,
        is_removed: Callable[[int], bool],
        write_lock: asyncio.Lock,
    ) -> None:
        """`write_lock` is also held while removed chunks are erased."""
        self._context = context
        self._settings = settings
        self._is_removed = is_removed
        self._dataset = dataset
        self._write_lock = write_lock
        manifest = context.run.manifest
        url = manifest.recipe.shards and manifest.recipe.shards.url
        self._mirror = ShardMirror(url, dataset.layout) if url else None
        self._damaged_shards: set[int] = set()
        self._is_scrubbed = False
        self._changes = ChangeSignal()

    async def run(self) -> None:
        retry_ms = self._settings.scrub_interval_ms
        await run_concurrently(
            [self._scrub_shards(), self._changes.run_reconciler(self._repair_shards, retry_ms)]
        )

    def has_all_shards(self) -> bool:
        """Return whether a whole pass has ended, and all damage that it found is repaired."""
        return self._is_scrubbed and not self._damaged_shards

    def record_damage(self, chunk_index: int) -> None:
        shard_index = self._dataset.layout.get_shard_index(chunk_index)
        # Two aggregators that lack the same chunk must not keep waking each other.
        if shard_index not in self._damaged_shards:
            self._damaged_shards.add(shard_index)
            self._changes.notify()

    async def _is_left_to_mirror(self, shard_index: int) -> bool:
        """The operator of a run with a mirror may delete the local files to save space."""
        path = self._dataset.get_path(shard_index)
        return bool(self._mirror) and not await asyncio.to_thread(os.path.exists, path)

    async def _verify_mirror(self, mirror: ShardMirror, shard_index: int) -> None:
        """A client asks for a deleted shard only after the mirror has failed it."""
        indexes = self._dataset.layout.get_chunk_indexes(shard_index)
        sample = list(islice(filterfalse(self._is_removed, indexes), 1))
        mirror.cancel_retry_delay()
        if await mirror.add_chunks(PartialDataset(self._dataset.spec), sample) and mirror.refusal:
            raise VerificationError(
                f"it was deleted, and dataset_url fails ({mirror.refusal}); copy the file back"
            )

    async def _iterate_damage(self, shard_index: int) -> AsyncIterator[list[int]]:
        """Read a shard at the scrubber's rate, and yield batches of damaged chunks' indexes."""
        dataset = self._dataset
        if await self._is_left_to_mirror(shard_index):
            return
        indexes = dataset.layout.get_chunk_indexes(shard_index)
        for start in range(0, len(indexes), BATCH_CHUNKS):
            batch = indexes[start : start + BATCH_CHUNKS]
            byte_count = len(batch) * dataset.layout.record_bytes
            await asyncio.sleep(byte_count / self._settings.scrub_bytes_per_second)
            kept = [index for index in batch if not self._is_removed(index)]
            if damaged := await asyncio.to_thread(dataset.list_damaged_chunks, kept):
                yield damaged

    async def _scrub_shards(self) -> NoReturn:
        """A random start covers all shards even if no process lives for a whole pass."""
        shard_count = self._dataset.layout.shard_count
        while True:
            start = self._context.random.randrange(shard_count)
            for shard_index in (*range(start, shard_count), *range(start)):
                async for indexes in self._iterate_damage(shard_index):
                    self.record_damage(indexes[0])
            self._is_scrubbed = True
            await asyncio.sleep(self._settings.scrub_interval_ms / 1000)

    async def _repair_shards(self) -> None:
        failures = []
        for shard_index in sorted(self._damaged_shards):
            try:
                await self._repair_shard(shard_index)
                self._damaged_shards.remove(shard_index)
            except RoundledgerError as error:
                failures.append(f"{self._dataset.layout.get_file_name(shard_index)}: {error}")
                self._context.problems.report_problem(PROBLEM_CODE, f"cannot repair {failures[0]}")
        if failures:
            raise VerificationError(failures[0])
        self._context.problems.clear_problem(PROBLEM_CODE)

    async def _repair_shard(self, shard_index: int) -> None:
        if self._mirror and await self._is_left_to_mirror(shard_index):
            await self._verify_mirror(self._mirror, shard_index)
        lost_indexes = []
        async for indexes in self._iterate_damage(shard_index):
            fetched = await self._fetch_chunks(indexes)
            async with self._write_lock:
                indexes = [index for index in indexes if not self._is_removed(index)]
                chunks = [fetched.get_chunk(index) for index in indexes if fetched.has_chunk(index)]
                await asyncio.to_thread(self._dataset.write_chunks, chunks)
            lost_indexes += [index for index in indexes if not fetched.has_chunk(index)]
        if lost_indexes:
            raise VerificationError(
                f"no reachable source has {len(lost_indexes)} of its chunks, from "
                f"chunk_index={lost_indexes[0]}; copy the file from a backup"
            )

    async def _fetch_chunks(self, chunk_indexes: list[int]) -> PartialDataset:
        """Return those of the chunks that the mirror or another aggregator has."""
        fetched = PartialDataset(self._dataset.spec)
        if self._mirror:
            chunk_indexes = await self._mirror.add_chunks(fetched, chunk_indexes)
        await fetch_peer_chunks(self._context, fetched, chunk_indexes)
        return fetched
