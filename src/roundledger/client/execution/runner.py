"""The interface through which a participant obtains the results that it signs."""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol, Self, TypeVar

from roundledger.client.execution.compute import ComputeEngine, ComputeJob, Purpose
from roundledger.client.execution.spare_memory import SpareMemory
from roundledger.client.execution.trace_files import TraceFiles
from roundledger.dispute.party import WithdrawalError
from roundledger.protocol.amendments import get_work_factor
from roundledger.protocol.contributions import Header, Slot
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Computation, Execution, Progress, iterate_contribution
from roundledger.training.program import Program
from roundledger.training.weights import Weights

T = TypeVar("T")


class SlotRunner(Protocol):
    """A participant signs whatever its runner returns."""

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        """Compute a contribution, as the slot's host or as a substitute."""

    async def reexecute_header(
        self, header: Header, weights: Weights, dataset: Dataset
    ) -> Execution:
        """Compute the result that an audit compares with `header`."""

    def get_dispute_program(self, header: Header) -> Program:
        """Return the program whose trace the participant presents in a dispute about `header`."""


class _RestartableExecution:
    """It starts again if it is displaced while `memory` has no room for a suspended execution.

    The second attempt keeps the device, or a slow host's audits would start again in every round.
    """

    def __init__(self, memory: SpareMemory, is_contribution: bool) -> None:
        self._memory = memory
        self._is_contribution = is_contribution
        self._has_permit = False
        self._computation: Computation[object] | None = None
        self._release_device: Callable[[], None] | None = None
        self._completed_share = 0.0
        self.is_displaceable = True

    def run_steps(self, start: Callable[[], Computation[T]]) -> Computation[T]:
        try:
            while True:
                if self._computation is None:
                    self._computation, self._completed_share = start(), 0
                try:
                    share, self._release_device = next(self._computation)
                except StopIteration as stop:
                    result: T = stop.value
                    return result
                self._completed_share += share
                yield Progress(share, self._suspend_execution)
                self._release_permit()
        finally:
            self._computation = self._release_device = None  # Both refer to the step's values.
            self._release_permit()

    def _release_permit(self) -> None:
        if self._has_permit:
            self._has_permit = False
            self._memory.release_suspension()

    def _suspend_execution(self) -> None:
        self._has_permit = self._has_permit or self._memory.try_acquire_suspension()
        # After the last step, only the encoded update is left.
        is_encoded = self._is_contribution and math.isclose(self._completed_share, 1)
        if self._release_device and (self._has_permit or is_encoded):
            self._release_device()
        else:
            self._computation = self._release_device = None
            self.is_displaceable = False


async def run_within_memory(
    engine: ComputeEngine, job: ComputeJob, start: Callable[[], Computation[T]], memory: SpareMemory
) -> T:
    """Return the result of the computation that `start` creates. It may call `start` twice."""
    execution = _RestartableExecution(memory, job.purpose is not Purpose.DISPUTE)
    steps = execution.run_steps(start)
    return await engine.run_computation(job, steps, lambda: execution.is_displaceable)


class _Device(NamedTuple):
    program: Program
    engine: ComputeEngine
    # Those that run or wait.
    jobs: list[ComputeJob]


class ProgramRunner:
    """Disputes, and slots whenever it is free of them, use the first device."""

    def __init__(self, program: Program, engine: ComputeEngine) -> None:
        self.program = program
        self.engine = engine
        self._extra_devices: list[_Device] = []
        self._jobs: list[ComputeJob] = []
        self.limit_memory(SpareMemory())

    def limit_memory(self, memory: SpareMemory, trace_files: TraceFiles | None = None) -> Self:
        """Call it before the first execution."""
        self._trace_files = trace_files
        self._memory = memory
        return self

    def add_device(self, program: Program, engine: ComputeEngine) -> None:
        """`program` must have passed the self-test on its own device."""
        self._extra_devices.append(_Device(program, engine, []))

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        return await self.execute_job(ComputeJob(Purpose.SLOT, slot), weights, dataset)

    async def reexecute_header(
        self, header: Header, weights: Weights, dataset: Dataset
    ) -> Execution:
        return await self.execute_job(ComputeJob(Purpose.AUDIT, header.slot), weights, dataset)

    def get_dispute_program(self, header: Header) -> Program:
        if not self._memory.allows_disputes:
            raise WithdrawalError("its trace does not fit this machine's memory")
        if self._trace_files:
            self._trace_files.check_space(self.program)
        return self.program

    async def execute_job(self, job: ComputeJob, weights: Weights, dataset: Dataset) -> Execution:
        """Run on the device with the fewest jobs that are at least as urgent."""
        job = job._replace(work_factor=get_work_factor(dataset.training))
        devices = [_Device(self.program, self.engine, self._jobs), *self._extra_devices]
        program, engine, jobs = min(
            devices if job.purpose is Purpose.SLOT else reversed(devices),
            key=lambda device: sum(item.purpose <= job.purpose for item in device.jobs),
        )
        start = partial(iterate_contribution, program, job.slot, weights, dataset)
        jobs.append(job)
        try:
            return await run_within_memory(engine, job, start, self._memory)
        finally:
            jobs.remove(job)
