"""Cancelled work must free its weights without the cycle collector, which ignores their size."""

import asyncio
import gc
import weakref

import numpy as np
import pytest

from roundledger.client.weights_cache import WeightsCache
from roundledger.concurrency import run_concurrently
from roundledger.harness.behaviors import Straggle
from tests.client.scenarios import ROUND_MS, create_cluster


@pytest.fixture(autouse=True)
def disable_collector():
    gc.disable()
    yield
    gc.enable()


def test_cancellation_frees_results_and_frames():
    references = []

    async def load_stripe(is_slow):
        values = np.zeros(1)
        references.append(weakref.ref(values))
        if is_slow:
            await run_concurrently(asyncio.Event().wait() for _ in range(2))
        return values

    async def run_pending_callbacks():
        for _ in range(30):
            await asyncio.sleep(0)

    async def cancel_load():
        task = asyncio.create_task(run_concurrently(map(load_stripe, (False, True, True, False))))
        await run_pending_callbacks()
        task.cancel()
        await run_pending_callbacks()
        assert task.cancelled()
        del task
        assert [reference() is None for reference in references] == [True] * 4

    asyncio.run(cancel_load())


def test_a_host_frees_the_weights_of_each_cancelled_slot(monkeypatch):
    references, load_assignment = [], WeightsCache.load_assignment

    async def load_and_track(*arguments):
        weights = await load_assignment(*arguments)
        references.append(weakref.ref(weights))
        return weights

    async def run_rounds():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1, behaviors=[Straggle(2 * ROUND_MS)])
        await cluster.wait_for_state(lambda state: state.head_round == 4)
        assert [reference() is None for reference in references[:6]] == [True] * 6

    monkeypatch.setattr(WeightsCache, "load_assignment", load_and_track)
    cluster = create_cluster(start_host_count=2)
    cluster.loop.run(run_rounds())
