"""Notices an event loop that a wrong value has sent into an endless computation.

It measures the CPU time of the loop's thread, so neither a pause nor a busy machine counts.
"""

import asyncio
import threading
import time
from collections.abc import Callable
from typing import NoReturn

CHECK_INTERVAL_SECONDS = 1
# Far above the compilation of any kernel, which a restart would only repeat.
MAX_ITERATION_CPU_SECONDS = 600


async def watch_event_loop(handle_stall: Callable[[str], None]) -> NoReturn:
    """Another thread calls `handle_stall` with the cause."""
    if not hasattr(time, "pthread_getcpuclockid"):  # macOS lacks it.
        await asyncio.Event().wait()
    clock_id, has_ended = time.pthread_getcpuclockid(threading.get_ident()), threading.Event()
    start_seconds = time.clock_gettime(clock_id)

    def check_progress() -> None:
        while not has_ended.wait(CHECK_INTERVAL_SECONDS):
            cpu_seconds = time.clock_gettime(clock_id) - start_seconds
            if cpu_seconds > MAX_ITERATION_CPU_SECONDS:
                handle_stall(f"one callback of the event loop has used {cpu_seconds:.0f} s of CPU")

    threading.Thread(target=check_progress, name="watchdog", daemon=True).start()
    try:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            start_seconds = time.clock_gettime(clock_id)
    finally:
        has_ended.set()
