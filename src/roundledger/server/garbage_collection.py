"""Frees a server's reference cycles by time. See journal/server-memory-growth.md."""

import asyncio
import gc
import time
from typing import NoReturn

MIN_INTERVAL_SECONDS = 60
MAX_TIME_FRACTION = 1 / 1000


async def collect_garbage_periodically() -> NoReturn:
    """The thresholds count objects, not bytes, so a cycle could keep a large buffer for days."""
    cpu_seconds = 0.0
    while True:
        await asyncio.sleep(max(MIN_INTERVAL_SECONDS, cpu_seconds / MAX_TIME_FRACTION))
        start_seconds = time.thread_time()
        gc.collect()
        cpu_seconds = time.thread_time() - start_seconds
