"""The pauses between the scrubber's passes."""

import asyncio
from itertools import pairwise
from types import SimpleNamespace

import pytest

from roundledger.concurrency import TaskScope, get_monotonic_ms
from roundledger.server.aggregator.repair.scrubber import Medium, Scrubber
from roundledger.server.aggregator.settings import AggregatorSettings
from tests.aggregator.cluster import run_simulated


@pytest.mark.parametrize(("pass_seconds", "pause_seconds"), [(1, 60), (100, 600), (9000, 3600)])
@run_simulated
async def test_a_pause_follows_the_length_of_the_pass(pass_seconds, pause_seconds):
    start_times_ms = []

    async def check_objects():
        start_times_ms.append(get_monotonic_ms())
        await asyncio.sleep(pass_seconds)

    store = SimpleNamespace(stripe=SimpleNamespace(settings=AggregatorSettings()))
    async with TaskScope() as scope:
        scope.create_task(Scrubber(store, None, [Medium([check_objects])]).run())
        await asyncio.sleep(3 * (pass_seconds + pause_seconds))
    periods = {round((second - first) / 1000) for first, second in pairwise(start_times_ms)}
    assert periods == {pass_seconds + pause_seconds}
