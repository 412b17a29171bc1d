"""The metric of the event loop's longest stall."""

import asyncio

import pytest

from roundledger.server.stalls import PERIOD_COUNT, PERIOD_SECONDS, StallMeter
from tests.simulation.loop import SimulatedLoop


def test_metric_shows_a_pause_for_five_minutes():
    loop, meter = SimulatedLoop(0), StallMeter()

    async def run_scenario():
        (process := loop.create_process("node")).start(meter.run())
        await asyncio.sleep(1)
        process.pause()
        await asyncio.sleep(0.4)
        process.resume()
        for seconds, expected in (1, 0.4), (PERIOD_COUNT * PERIOD_SECONDS, 0):
            await asyncio.sleep(seconds)
            assert [*meter.collect_metrics().values()] == [pytest.approx(expected, abs=0.03)]

    loop.run(run_scenario())
