"""What a volunteer no longer needs is freed at once, without the cycle collector."""

import asyncio
import gc
import platform
import subprocess
import sys
import weakref
from contextlib import nullcontext, suppress
from unittest.mock import Mock

import numpy as np
import pytest

from roundledger.client import volunteer
from roundledger.client.duties.responder import DisputeResponder
from roundledger.client.execution import runner
from roundledger.client.execution.compute import ComputeEngine, ComputeJob, Purpose
from roundledger.client.execution.spare_memory import SpareMemory
from roundledger.network.http_transport import HttpTransport
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.replies import UnavailableError
from roundledger.training.execution import ExecutionFailedError, Progress
from tests.client.test_succession import INVITATION, servers  # noqa: F401
from tests.simulation.loop import SimulatedLoop

ARENA_SCRIPT = """
import ctypes, sys, threading
from roundledger.cli.main import main
sys.argv = ["roundledger", "join", "--help"]
try:
    main()
finally:
    (thread := threading.Thread(target=bytearray, args=[100_000])).start()
    thread.join()
    ctypes.CDLL(None).malloc_stats()
"""


@pytest.fixture(autouse=True)
def disable_collector():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has these arenas")
def test_threads_of_a_command_share_one_heap():
    result = subprocess.run([sys.executable, "-c", ARENA_SCRIPT], capture_output=True, check=True)
    assert result.stderr.count(b"Arena ") == 1


def test_failed_execution_frees_its_values_before_the_retry(monkeypatch):
    references = []

    def run_steps():
        references.append(weakref.ref(values := np.zeros(1)))
        yield Progress(0.5, values.copy)
        raise MemoryError

    def iterate_contribution(*arguments):
        try:
            yield from run_steps()
        except MemoryError as error:
            raise ExecutionFailedError("no memory", False) from error

    async def execute_slot():
        """Weights that stay referenced cannot be advanced in place."""
        executor = runner.ProgramRunner(None, ComputeEngine())
        references.append(weakref.ref(weights := np.zeros(1)))
        with suppress(ExecutionFailedError):
            await executor.execute_slot(None, weights, Mock(training=()))
        del weights
        await asyncio.get_running_loop().shutdown_default_executor()
        assert [reference() is None for reference in references] == [True, True]

    monkeypatch.setattr(runner, "iterate_contribution", iterate_contribution)
    asyncio.run(execute_slot())


@pytest.mark.parametrize("suspended_count", [0, 1])
@pytest.mark.parametrize("displacement_seconds", [2.5, 7.5])
def test_displaced_dispute_keeps_its_values_only_within_the_budget(
    suspended_count, displacement_seconds
):
    references, live_counts = [], []

    def run_steps(party=None):
        references.append(weakref.ref(values := np.zeros(1)))
        live_counts.append(sum(reference() is not None for reference in references))
        for _ in range(12):  # A contribution, and the first half again for a trace.
            yield Progress(1 / 8, values.copy)

    async def displace_dispute():
        engine = ComputeEngine(thread_count=0)
        engine.pace = lambda job: 8
        responder = DisputeResponder.__new__(DisputeResponder)
        resources = Mock(
            spare_memory=SpareMemory(suspended_count, 1), discard_corrupt_inputs=nullcontext
        )
        responder._context = Mock(engine=engine, resources=resources)
        responder._header, responder._party, responder._party_lock = Mock(), Mock(), asyncio.Lock()
        dispute = asyncio.create_task(responder._compute(run_steps))
        await asyncio.sleep(displacement_seconds)
        await engine.run_computation(ComputeJob(Purpose.SLOT, None), run_steps())
        await dispute

    SimulatedLoop().run(displace_dispute())
    assert max(live_counts) == 1 + suspended_count


def test_leaving_a_run_frees_its_weights(servers):  # noqa: F811
    async def join_and_leave():
        async with volunteer.join_run(INVITATION, servers.directory) as participant:
            cache = participant._context.resources.weights_cache
            reference = weakref.ref(cache.get_newest_stripe(0)[1])
        assert reference() is None

    SimulatedLoop().run(join_and_leave())


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_unanswered_call_frees_its_request(is_cancelled):
    class TrackedRead(Read, frozen=True, weakref=True):
        pass

    async def make_call():
        writers = []
        server = await asyncio.start_server(lambda _, item: writers.append(item), "127.0.0.1")
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with server, HttpTransport({"replica-0": url}, None) as transport:
            reference = weakref.ref(request := TrackedRead())
            call = transport.call(
                "replica-0", GET_STATUS, request, timeout_ms=60_000 if is_cancelled else 200
            )
            del request
            with pytest.raises((TimeoutError, UnavailableError)):
                async with asyncio.timeout(0.2 if is_cancelled else None):
                    await call
            del call
            for task in list(transport._drain_tasks):
                task.cancel()
                await asyncio.wait([task])
                del task
            await asyncio.sleep(0)
            for writer in writers:
                writer.close()
            assert reference() is None

    asyncio.run(make_call())
