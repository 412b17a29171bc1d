"""Open bugs of a replica's process and its sign-up. Each test asserts what the product lacks."""

import signal
import subprocess
import sys
from contextlib import suppress

import pytest

from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.admission import queue
from tests.replica.test_applications import KEYED_RUN, apply_from, create_application, run_scenario
from tests.support.known_issues import check_precondition, expect_failure
from tests.support.links import build_link_token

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


@expect_failure("all links share one queue", raises=UnavailableError)
def test_flood_of_one_link_leaves_room_for_an_applicant_of_another(monkeypatch):
    monkeypatch.setattr(queue, "MAX_APPLICATION_COUNT", 8)
    token = build_link_token(KEYED_RUN, 2, is_party=False, is_host=True)

    async def check_flood(cluster, session):
        for number in range(16):
            with suppress(UnavailableError):
                await apply_from(cluster, f"flood {number}", create_application(number))
        await apply_from(cluster, "honest", create_application(999, token))

    run_scenario(check_flood)


@pytest.mark.skipif(sys.platform != "linux", reason="the watchdog needs a thread's CPU clock")
@expect_failure("the watchdog's thread needs the interpreter lock")
def test_watchdog_notices_a_stall_in_native_code():
    command = [sys.executable, "-c", NATIVE_STALL_SCRIPT]
    result = subprocess.run(command, capture_output=True, check=False)
    check_precondition(not result.stderr, result.stderr)
    assert result.returncode != -signal.SIGKILL
