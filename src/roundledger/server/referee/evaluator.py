"""The referee's work on whole weights: re-executing a slot and measuring a checkpoint's loss."""

import asyncio

from roundledger.client.context import RunResources
from roundledger.client.session import Session
from roundledger.client.transfers import Downloader
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import CommittedRound
from roundledger.server.caching import LruCache
from roundledger.server.node import NodeContext
from roundledger.training.execution import Execution, execute_contribution

# Aggregators that lost an update ask for it once per stripe and copy.
MAX_CACHED_EXECUTIONS = 8


class Evaluator:
    """Downloads its inputs on demand, so a referee that only bisects holds no weights."""

    def __init__(
        self, context: NodeContext, max_reexecutions: int, retry_timeout_ms: int | None = None
    ) -> None:
        manifest = context.run.manifest
        session = Session(context.transport, manifest.list_replica_names(), context.random)
        session.retry_timeout_ms = retry_timeout_ms
        self._downloader = Downloader(session, manifest)
        self._resources = RunResources(context.run, context.node_urls)
        self._execution_permits = asyncio.Semaphore(max_reexecutions)
        self._executions: LruCache[Slot, Execution] = LruCache(MAX_CACHED_EXECUTIONS)
        self.program = self._resources.program
        self.reexecution_count = 0

    async def execute_slot(self, slot: Slot, stripe_weights: tuple[Digest, ...]) -> Execution:
        async with self._execution_permits:
            if cached := self._executions.get(slot):
                return cached
            inputs = await self._resources.load_inputs(self._downloader, slot, stripe_weights)
            execution = await asyncio.to_thread(execute_contribution, self.program, slot, *inputs)
        self.reexecution_count += 1
        return self._executions.put(slot, execution)

    async def compute_loss(self, commit: CommittedRound) -> float | None:
        weights = await self._resources.weights_cache.load_weights(
            self._downloader, commit.round_number, build_checkpoint(commit.results).stripe_weights
        )
        dataset = self._resources.dataset
        await self._downloader.fill_dataset(dataset, self.program.get_held_out_ranges())
        return await asyncio.to_thread(self.program.compute_loss, weights, dataset)
