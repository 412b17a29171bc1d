"""Notices an event loop that a wrong value has sent into an endless computation.

It measures the CPU time of the loop's thread, so neither a pause nor a busy machine counts.

Native code that holds the interpreter lock also stops the watching thread. That thread therefore
renews a timer of the process's CPU time, whose signal logs the stacks and ends the process.
"""

import asyncio
import faulthandler
import signal
import threading
import time
from collections.abc import Callable
from typing import NoReturn

CHECK_INTERVAL_SECONDS = 1
# Far above the compilation of any kernel, which a restart would only repeat.
MAX_ITERATION_CPU_SECONDS = 600
# The timer's limit is this many times higher, because other threads count toward it.
TIMER_FACTOR = 2


async def watch_event_loop(handle_stall: Callable[[str], None]) -> NoReturn:
    """Another thread calls `handle_stall` with the cause."""
    if not hasattr(time, "pthread_getcpuclockid"):  # macOS lacks it.
        await asyncio.Event().wait()
    clock_id, has_ended = time.pthread_getcpuclockid(threading.get_ident()), threading.Event()
    start_seconds = time.clock_gettime(clock_id)

    def renew_timer() -> None:
        signal.setitimer(signal.ITIMER_VIRTUAL, TIMER_FACTOR * MAX_ITERATION_CPU_SECONDS)

    def check_progress() -> None:
        while not has_ended.wait(CHECK_INTERVAL_SECONDS):
            renew_timer()
            cpu_seconds = time.clock_gettime(clock_id) - start_seconds
            if cpu_seconds > MAX_ITERATION_CPU_SECONDS:
                signal.setitimer(signal.ITIMER_VIRTUAL, 0)  # A timer would survive `exec`.
                handle_stall(f"one callback of the event loop has used {cpu_seconds:.0f} s of CPU")

    faulthandler.register(signal.SIGVTALRM, chain=True)
    renew_timer()
    (thread := threading.Thread(target=check_progress, name="watchdog", daemon=True)).start()
    try:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            start_seconds = time.clock_gettime(clock_id)
    finally:
        has_ended.set()
        thread.join()
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
