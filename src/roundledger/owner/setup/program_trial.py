"""Tries a plug-in for results that vary between processes, before a manifest names it."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack

from roundledger.client.execution.worker import ProbeSlot, Setup, VerifyProgram
from roundledger.client.execution.worker_process import WorkerProcess
from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Manifest
from roundledger.training.registry import is_built_in

PROCESS_COUNT = 6
# The trial ends at the first of these limits.
MAX_SLOT_COUNT = 256
MAX_DURATION_MS = 20_000


def verify_plugin(manifest: Manifest) -> None:
    """Raise unless processes with different hash seeds get equal results from the program."""
    if not is_built_in(manifest.recipe.program.name):
        with ThreadPoolExecutor(1) as pool:  # The caller's thread may be running an event loop.
            pool.submit(asyncio.run, _compare_processes(manifest)).result()


async def _compare_processes(manifest: Manifest) -> None:
    async with AsyncExitStack() as stack:
        workers = []
        for worker_index in range(PROCESS_COUNT):
            workers.append(await WorkerProcess.start(Setup(manifest, "cpu"), worker_index))
            stack.push_async_callback(workers[-1].stop)
        deadline_ms = None
        for slot_index in range(MAX_SLOT_COUNT):
            results = await run_concurrently(item.call(ProbeSlot(slot_index)) for item in workers)
            if len(set(results)) > 1:
                raise ConfigurationError(
                    f"program {manifest.recipe.program.name!r} is not deterministic: "
                    f"{PROCESS_COUNT} processes got {len(set(results))} different results for "
                    f"trial contribution {slot_index + 1}; look for iteration over a set, "
                    "unseeded random numbers and floating-point sums"
                )
            # The first slot includes the start of the processes.
            deadline_ms = deadline_ms or get_monotonic_ms() + MAX_DURATION_MS
            if get_monotonic_ms() > deadline_ms:
                break
        # This process computed `program_digest`, with another thread count.
        await workers[0].call(VerifyProgram())
