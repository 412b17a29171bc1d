"""Cancelled work must free its weights without the cycle collector, which ignores their size."""

import asyncio
import gc
import weakref
from contextlib import suppress

import numpy as np
import pytest

from roundledger.client.download.weights_cache import WeightsCache
from roundledger.concurrency import TaskScope, run_concurrently
from roundledger.harness.behaviors import Straggle
from tests.client.scenarios import ROUND_MS, create_cluster
from tests.simulation.loop import SimulatedLoop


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


async def fail_after_iterations(iteration_count):
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    raise LookupError


@pytest.mark.parametrize("cancel_iteration", range(12))
def test_error_of_a_concurrent_task_never_hides_a_cancellation(cancel_iteration):
    """Otherwise a node that has found a wrong value neither serves nor exits."""

    async def retry_failures():
        for _ in range(10):
            with suppress(LookupError):
                await run_concurrently(map(fail_after_iterations, (2, 3)))

    async def cancel_retries():
        task = asyncio.create_task(retry_failures())
        for _ in range(cancel_iteration):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    asyncio.run(cancel_retries())


def test_failed_scope_cancels_its_tasks_and_leaves_no_cancellation_behind():
    async def start_task_when_cancelled(scope, late_tasks):
        try:
            await asyncio.Event().wait()
        finally:
            late_tasks.append(scope.create_task(asyncio.Event().wait()))

    async def run_scope():
        late_tasks = []
        with pytest.raises(LookupError):
            async with TaskScope() as scope:
                scope.create_task(start_task_when_cancelled(scope, late_tasks))
                scope.create_task(fail_after_iterations(1))
                await asyncio.Event().wait()
        assert late_tasks[0].cancelled() and not asyncio.current_task().cancelling()

    SimulatedLoop().run(run_scope())
