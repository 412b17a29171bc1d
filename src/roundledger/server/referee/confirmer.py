"""Repeats the referee's computations in other processes. See journal/referee-confirmation.md."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import Protocol

from roundledger.client.execution.worker import (
    ExecuteSlot,
    MeasureLoss,
    Setup,
    Task,
    VerifyProgram,
    VerifyProof,
    WorkerReply,
)
from roundledger.client.execution.worker_process import WorkerProcess
from roundledger.protocol.amendments import Training
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.contributions import Slot
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.evidence import FraudProof
from roundledger.protocol.manifest import Run
from roundledger.protocol.signatures import PublicKey
from roundledger.protocol.takedowns import Exclusion
from roundledger.server.referee.settings import RefereeSettings
from roundledger.training.dataset import Dataset, DatasetChunk
from roundledger.training.exclusions import MappedDataset
from roundledger.training.execution import ExecutionFailedError
from roundledger.training.graph import serialize_value
from roundledger.training.program import Program
from roundledger.training.registry import is_built_in
from roundledger.training.weights import Weights

# The first process starts this late, so that it does not compete with the cluster's own start.
WARM_UP_DELAY_MS = 10_000
# A worker that hangs would hold finality. Each expiry doubles the timeout, for a slow machine.
WORKER_TIMEOUT_ROUNDS = 16
MIN_WORKER_TIMEOUT_MS = 600_000


class Confirmer(Protocol):
    """The calls raise `ExecutionFailedError` if they obtain no result."""

    # The current round length, with which timeouts scale.
    round_ms: int

    async def run(self) -> None: ...

    async def execute_slot(
        self, program: Program, slot: Slot, weights: Weights, dataset: Dataset, worker_index: int
    ) -> SlotResult:
        """`worker_index` selects the hash seed of a new process."""

    async def measure_loss(
        self, program: Program, round_number: int, weights: Weights, dataset: Dataset
    ) -> int | None:
        """Return the `micronats` of a `LossMeasurement`."""

    async def verify_proof(self, program: Program, proof: FraudProof, key: PublicKey) -> None: ...

    async def discard_state(self) -> None:
        """Make later calls share no memory with earlier ones either."""


def _describe_dataset(
    dataset: Dataset, byte_ranges: list[range]
) -> tuple[tuple[tuple[int, DatasetChunk], ...], tuple[Exclusion, ...], Training]:
    """Return the fields of a task from which a worker reads `byte_ranges` as `dataset` does."""
    indexes = dataset.list_chunks(byte_ranges)
    chunks = tuple((dataset.map_index(index), dataset.get_chunk(index)) for index in indexes)
    exclusions = dataset.chunk_map.exclusions if isinstance(dataset, MappedDataset) else ()
    return chunks, exclusions, dataset.training


class ProcessConfirmer:
    """A plug-in gets a new process, with the requested hash seed, for every call but a loss."""

    def __init__(self, run: Run, settings: RefereeSettings) -> None:
        self._manifest = run.manifest
        self._devices = settings.list_worker_devices()
        self._tested_devices = set(settings.list_own_devices())
        # The device of each process that runs, or is idle.
        self._worker_devices: dict[WorkerProcess, str] = {}
        self._start_lock = asyncio.Lock()
        self._reuses_processes = is_built_in(run.manifest.recipe.program.name)
        self._permits = asyncio.Semaphore(settings.max_reexecutions)
        self._idle_workers: list[WorkerProcess] = []
        self.round_ms = run.manifest.policy.round_ms
        self._min_timeout_ms = MIN_WORKER_TIMEOUT_MS

    async def run(self) -> None:
        try:
            await asyncio.sleep(WARM_UP_DELAY_MS / 1000)
            if self._reuses_processes:
                with suppress(ExecutionFailedError):  # The first real call reports the cause.
                    await self._call_worker(VerifyProgram())
            await asyncio.Event().wait()
        finally:
            await self.discard_state()

    async def execute_slot(
        self, program: Program, slot: Slot, weights: Weights, dataset: Dataset, worker_index: int
    ) -> SlotResult:
        amended = program.amend_training(dataset.training)
        byte_ranges = amended.get_data_ranges(slot.round_number, slot.host_index)
        task = ExecuteSlot(slot, weights.stripe_digests, *_describe_dataset(dataset, byte_ranges))
        stripes = weights.get_stripes() if program.reads_weights else ()
        reply = await self._call_worker(task, map(serialize_value, stripes), worker_index)
        return SlotResult(*reply.digests)

    async def measure_loss(
        self, program: Program, round_number: int, weights: Weights, dataset: Dataset
    ) -> int | None:
        inputs = _describe_dataset(dataset, program.get_held_out_ranges())
        task = MeasureLoss(round_number, weights.stripe_digests, *inputs)
        reply = await self._call_worker(task, map(serialize_value, weights.get_stripes()))
        return reply.loss_micronats

    async def verify_proof(self, program: Program, proof: FraudProof, key: PublicKey) -> None:
        await self._call_worker(VerifyProof(proof, key, program.training))

    async def discard_state(self) -> None:
        while self._idle_workers:
            await self._stop_worker(self._idle_workers.pop())

    async def _start_worker(self, worker_index: int) -> WorkerProcess:
        async with self._start_lock:
            device = min(self._devices, key=list(self._worker_devices.values()).count)
            worker = await WorkerProcess.start(Setup(self._manifest, device), worker_index)
            self._worker_devices[worker] = device
            return worker

    async def _stop_worker(self, worker: WorkerProcess) -> None:
        del self._worker_devices[worker]
        await worker.stop()

    async def _call_worker(
        self, task: Task, stripes: Iterable[Buffer] = (), worker_index: int = 0
    ) -> WorkerReply:
        async with self._permits:
            can_reuse, is_reusable = self._reuses_processes or isinstance(task, MeasureLoss), False
            idle_workers = self._idle_workers if can_reuse else []
            worker = idle_workers.pop() if idle_workers else await self._start_worker(worker_index)
            timeout_ms = max(self._min_timeout_ms, WORKER_TIMEOUT_ROUNDS * self.round_ms)
            try:
                async with asyncio.timeout(timeout_ms / 1000):
                    if (device := self._worker_devices[worker]) not in self._tested_devices:
                        await worker.call(VerifyProgram())
                        self._tested_devices.add(device)
                    reply = await worker.fetch_reply(task, stripes)
                is_reusable = can_reuse
                return reply
            except TimeoutError:
                self._min_timeout_ms = max(self._min_timeout_ms, 2 * timeout_ms)
                raise ExecutionFailedError(
                    f"a worker process did not answer within {timeout_ms // 1000} s"
                ) from None
            finally:
                if is_reusable:
                    idle_workers.append(worker)
                else:
                    await self._stop_worker(worker)
