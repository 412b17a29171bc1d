import asyncio
import gc

import pytest

from roundledger.concurrency import await_shielded


def test_shielded_work_outlives_its_caller_and_its_error_is_not_logged():
    contexts, steps = [], []

    async def fail_after(event):
        await event.wait()
        steps.append("finished")
        raise KeyError

    async def run_scenario():
        asyncio.get_running_loop().set_exception_handler(lambda _, item: contexts.append(item))
        event = asyncio.Event()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(await_shielded(fail_after(event)), 0.01)
        event.set()
        with pytest.raises(KeyError):
            await await_shielded(fail_after(event))

    asyncio.run(run_scenario())
    gc.collect()
    assert (steps, contexts) == (["finished", "finished"], [])
