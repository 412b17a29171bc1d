"""The watchdog ends a process whose event loop computes without end."""

import signal
import subprocess
import sys

import pytest

STALL_EXIT_STATUS = 3
# `sum` holds the interpreter lock. The limit on CPU time ends a stall that nothing notices.
NATIVE_STALL_SCRIPT = f"""
import asyncio, os, resource, time
from roundledger.server import watchdog

async def stall_loop():
    watchdog.MAX_ITERATION_CPU_SECONDS = watchdog.CHECK_INTERVAL_SECONDS = 0.1
    task = asyncio.create_task(watchdog.watch_event_loop(lambda _: os._exit({STALL_EXIT_STATUS})))
    await asyncio.sleep(0)
    max_seconds = int(time.process_time()) + 2
    resource.setrlimit(resource.RLIMIT_CPU, (max_seconds, max_seconds))
    sum(range(2**62))

asyncio.run(stall_loop())
"""


@pytest.mark.skipif(sys.platform != "linux", reason="the watchdog needs a thread's CPU clock")
def test_watchdog_notices_a_stall_in_native_code():
    command = [sys.executable, "-c", NATIVE_STALL_SCRIPT]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == -signal.SIGVTALRM and "in stall_loop" in result.stderr
