"""The referee's confirming executions without a real process. They take no paced time."""

import asyncio
from dataclasses import dataclass

from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.training.execution import (
    CorruptInputError,
    ExecutionFailedError,
    execute_contribution,
)
from roundledger.training.held_out_loss import measure_loss


@dataclass
class SimulatedConfirmer:
    run_id: bytes

    async def run(self):
        await asyncio.Event().wait()

    async def execute_slot(self, program, slot, weights, dataset, worker_index):
        inputs = program, slot, weights, dataset
        try:
            execution = await asyncio.to_thread(execute_contribution, *inputs)
        except CorruptInputError as error:
            raise ExecutionFailedError(str(error)) from error
        return execution.compute_result(self.run_id, slot)

    async def measure_loss(self, program, round_number, weights, dataset):
        try:
            return measure_loss(program, weights, dataset).micronats
        except CorruptInputError as error:
            raise ExecutionFailedError(str(error)) from error

    async def verify_proof(self, program, proof, key):
        await asyncio.to_thread(
            verify_fraud_proof, self.run_id, program, proof, key, program.training
        )

    async def discard_state(self):
        pass
