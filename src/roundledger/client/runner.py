"""The interface through which a participant obtains the results that it signs."""

from dataclasses import dataclass
from typing import Protocol

from roundledger.client.compute import ComputeEngine, ComputeJob, Purpose
from roundledger.protocol.contributions import Header, Slot
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution, iterate_contribution
from roundledger.training.program import Program
from roundledger.training.weights import Weights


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


@dataclass(frozen=True)
class ProgramRunner:
    program: Program
    engine: ComputeEngine

    async def execute_slot(self, slot: Slot, weights: Weights, dataset: Dataset) -> Execution:
        return await self._execute_job(ComputeJob(Purpose.SLOT, slot), weights, dataset)

    async def reexecute_header(
        self, header: Header, weights: Weights, dataset: Dataset
    ) -> Execution:
        return await self._execute_job(ComputeJob(Purpose.AUDIT, header.slot), weights, dataset)

    def get_dispute_program(self, header: Header) -> Program:
        return self.program

    async def _execute_job(self, job: ComputeJob, weights: Weights, dataset: Dataset) -> Execution:
        computation = iterate_contribution(self.program, job.slot, weights, dataset)
        return await self.engine.run_computation(job, computation)
