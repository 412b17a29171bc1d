"""The referee's work on whole weights: re-executing a slot."""

import asyncio

from roundledger.client.compute import ComputeEngine, ComputeJob, Purpose
from roundledger.client.context import RunResources
from roundledger.client.session import Session
from roundledger.client.transfers import Downloader
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.server.caching import LruCache
from roundledger.server.node import NodeContext
from roundledger.server.referee.settings import RefereeSettings
from roundledger.training.execution import Execution, iterate_contribution

# Aggregators that lost an update ask for it once per stripe and copy.
MAX_CACHED_EXECUTIONS = 8


class Evaluator:
    """Downloads its inputs on demand, so a referee that only bisects holds no weights."""

    def __init__(
        self,
        context: NodeContext,
        settings: RefereeSettings,
        engine: ComputeEngine,
        retry_timeout_ms: int | None = None,
    ) -> None:
        manifest = context.run.manifest
        session = Session(context.transport, manifest.list_replica_names(), context.random)
        session.retry_timeout_ms = retry_timeout_ms
        self.downloader = Downloader(session, manifest)
        self.resources = RunResources(context.run, context.node_urls, device=settings.device)
        self._engine = engine
        self._execution_permits = asyncio.Semaphore(settings.max_reexecutions)
        self._executions: LruCache[Slot, Execution] = LruCache(MAX_CACHED_EXECUTIONS)
        self.program = self.resources.program
        self.reexecution_count = 0

    async def execute_slot(self, slot: Slot, stripe_weights: tuple[Digest, ...]) -> Execution:
        async with self._execution_permits:
            if cached := self._executions.get(slot):
                return cached
            inputs = await self.resources.load_inputs(self.downloader, slot, stripe_weights)
            with self.resources.discard_corrupt_inputs():
                execution = await self._engine.run_computation(
                    ComputeJob(Purpose.AUDIT, slot),
                    iterate_contribution(self.program, slot, *inputs),
                )
        self.reexecution_count += 1
        return self._executions.put(slot, execution)
