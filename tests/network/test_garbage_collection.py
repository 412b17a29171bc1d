import argparse
import asyncio
import gc
import weakref

from roundledger.concurrency import TaskScope
from roundledger.server import garbage_collection


def test_a_cycle_that_has_survived_a_collection_is_freed_in_an_idle_process(monkeypatch):
    monkeypatch.setattr(garbage_collection, "MIN_INTERVAL_SECONDS", 0)

    async def run_scenario():
        cycle = argparse.Namespace()
        cycle.owner, is_freed = cycle, asyncio.Event()
        weakref.finalize(cycle, is_freed.set)
        gc.collect()
        del cycle
        async with TaskScope() as scope, asyncio.timeout(60):
            scope.create_task(garbage_collection.collect_garbage_periodically())
            await is_freed.wait()

    asyncio.run(run_scenario())
