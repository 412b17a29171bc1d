"""The referee's work on whole weights: re-executing a slot and measuring a checkpoint's loss."""

import asyncio

from roundledger.client.session import Session
from roundledger.client.transfers import Downloader
from roundledger.client.weights_cache import WeightsCache
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import CommittedRound
from roundledger.server.node import NodeContext
from roundledger.training.dataset import PartialDataset
from roundledger.training.execution import Execution, execute_contribution
from roundledger.training.program import Program
from roundledger.training.weights import Weights

# Aggregators that lost an update ask for it once per stripe and copy.
MAX_CACHED_EXECUTIONS = 8


class Evaluator:
    """Downloads its inputs on demand, so a referee that only bisects holds no weights."""

    def __init__(self, context: NodeContext, program: Program, max_reexecutions: int) -> None:
        manifest = context.run.manifest
        session = Session(context.transport, manifest.list_replica_names(), context.random)
        self.reexecution_count = 0
        self._program = program
        self._downloader = Downloader(session, manifest)
        self._weights_cache = WeightsCache(manifest.recipe)
        self._held_out_data = PartialDataset(manifest.recipe.dataset)
        self._execution_permits = asyncio.Semaphore(max_reexecutions)
        # Oldest first.
        self._executions: dict[Slot, Execution] = {}

    async def execute_slot(self, slot: Slot, stripe_weights: tuple[Digest, ...]) -> Execution:
        async with self._execution_permits:
            if slot in self._executions:
                return self._executions[slot]
            program = self._program
            weights = Weights(stripe_weights)
            if program.reads_weights:
                weights = await self._weights_cache.load_weights(
                    self._downloader, slot.round_number - 1, stripe_weights
                )
            dataset = PartialDataset(program.recipe.dataset)
            byte_ranges = program.get_data_ranges(slot.round_number, slot.host_index)
            await self._downloader.fill_dataset(dataset, byte_ranges)
            execution = await asyncio.to_thread(
                execute_contribution, program, slot, weights, dataset
            )
        self.reexecution_count += 1
        self._executions[slot] = execution
        if len(self._executions) > MAX_CACHED_EXECUTIONS:
            del self._executions[next(iter(self._executions))]
        return execution

    async def compute_loss(self, commit: CommittedRound) -> float | None:
        weights = await self._weights_cache.load_weights(
            self._downloader, commit.round_number, build_checkpoint(commit.results).stripe_weights
        )
        dataset = self._held_out_data
        await self._downloader.fill_dataset(dataset, self._program.get_held_out_ranges())
        return await asyncio.to_thread(self._program.compute_loss, weights, dataset)
