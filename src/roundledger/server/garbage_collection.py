"""Frees a server's reference cycles by time. See journal/server-memory-growth.md."""

import asyncio
import gc
import random
import time
from typing import NoReturn

MIN_INTERVAL_SECONDS = 60
MAX_TIME_FRACTION = 1 / 1000


async def collect_garbage_periodically() -> NoReturn:
    """The thresholds count objects, not bytes, so a cycle could keep a large buffer for days."""
    cpu_seconds = 0.0
    while True:
        interval_seconds = max(MIN_INTERVAL_SECONDS, cpu_seconds / MAX_TIME_FRACTION)
        # Nodes that started together would otherwise all pause at once.
        await asyncio.sleep(interval_seconds * random.uniform(0.5, 1.5))
        start_seconds = time.thread_time()
        gc.collect()
        cpu_seconds = time.thread_time() - start_seconds
