"""Cancelled work must free its weights without the cycle collector, which ignores their size."""

import asyncio
import gc
import weakref

import numpy as np

from roundledger.concurrency import run_concurrently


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

    gc.disable()
    try:
        asyncio.run(cancel_load())
    finally:
        gc.enable()
