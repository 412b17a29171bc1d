"""The decoder computes one step per call, so that a host can leave a stale slot."""

import asyncio

import pytest

from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.runner import ProgramRunner
from roundledger.training.execution import execute_contribution
from tests.simulation.loop import SimulatedLoop
from tests.training.program_fixtures import SMALL_DECODER, create_task

CONTRIBUTION_SECONDS = 2


def test_slow_device_leaves_a_cancelled_slot_after_one_step():
    program, *inputs = create_task(settings=SMALL_DECODER | {"local_steps": 4})
    loop, engine = SimulatedLoop(0), ComputeEngine()
    engine.pace = lambda job: CONTRIBUTION_SECONDS
    runner = ProgramRunner(program, engine)

    async def measure_delay_seconds():
        await runner.execute_slot(*inputs)
        stale = asyncio.create_task(runner.execute_slot(*inputs))
        await asyncio.sleep(0.01)
        stale.cancel()
        start_seconds = loop.time()
        assert await runner.execute_slot(*inputs) == execute_contribution(program, *inputs)
        return loop.time() - start_seconds - CONTRIBUTION_SECONDS

    expected_seconds = CONTRIBUTION_SECONDS / 5
    assert loop.run(measure_delay_seconds()) == pytest.approx(expected_seconds, abs=0.05)
