"""Wherever an allocation fails, the step's tensors are freed without the cycle collector."""

import asyncio
import gc
import weakref

import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.runner import ProgramRunner
from roundledger.protocol.contributions import Slot
from roundledger.training.execution import ExecutionFailedError
from roundledger.training.registry import build_initial_weights
from tests.integration.llama.support import DATASET, create_program

FAILURE_COUNT = 24


class FailingMode(TorchDispatchMode):
    def __init__(self, failing_index=None):
        super().__init__()
        self.failing_index, self.call_count, self.references = failing_index, 0, []

    def __torch_dispatch__(self, function, types, arguments=(), options=None):
        self.call_count += 1
        if self.call_count == self.failing_index:
            raise RuntimeError("DefaultCPUAllocator: can't allocate memory")
        result = function(*arguments, **(options or {}))
        tensors = (item for item in tree_leaves(result) if isinstance(item, torch.Tensor))
        self.references += map(weakref.ref, tensors)
        return result

    def count_live_tensors(self):
        return sum(reference() is not None for reference in self.references)


def test_failed_allocation_leaves_no_tensor():
    program = create_program({"local_steps": 2})
    weights = build_initial_weights(program)
    inputs = Slot(1, weights.digest, 0), weights, DATASET

    async def count_leaked_tensors():
        runner, counts = ProgramRunner(program, ComputeEngine(thread_count=0)), []
        await runner.execute_slot(*inputs)  # Fills the caches of constants.
        with FailingMode() as complete:
            await runner.execute_slot(*inputs)
        for index in range(1, complete.call_count, complete.call_count // FAILURE_COUNT):
            with FailingMode(index) as mode, pytest.raises(ExecutionFailedError):
                await runner.execute_slot(*inputs)
            counts.append(mode.count_live_tensors())
        return counts

    gc.disable()
    try:
        assert set(asyncio.run(count_leaked_tensors())) == {0}
    finally:
        gc.enable()
