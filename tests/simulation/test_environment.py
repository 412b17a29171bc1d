"""The simulated loop and network do what the tests that use them assume."""

import asyncio
import gc

import pytest

from roundledger.protocol.replies import Position, UnavailableError
from roundledger.protocol.rpc import Endpoint, Service
from tests.simulation.loop import SimulatedLoop, SimulationStalledError
from tests.simulation.network import SimulatedNetwork

ECHO = Endpoint("echo", int, int, "Return the request.")


def test_paused_process_runs_late_and_killed_process_runs_nothing():
    loop, events = SimulatedLoop(), []
    process = loop.create_process("node")

    async def record_times():
        try:
            while True:
                await asyncio.sleep(10)
                events.append(loop.time())
        finally:
            events.append("finally")

    async def run_scenario():
        process.start(record_times())
        for fault in process.pause, process.resume, process.kill, gc.collect:
            await asyncio.sleep(25)
            fault()
        assert events == [10, 20, 50, 60, 70]

    loop.run(run_scenario())


def test_kill_aborts_the_thread_work_that_calls_it():
    loop, events = SimulatedLoop(), []
    process = loop.create_process("node")

    def write_twice():
        events.append("first")
        process.kill()
        events.append("second")

    process.start(asyncio.to_thread(write_twice))
    loop.run(asyncio.sleep(1))
    assert events == ["first"]


def test_deadlock_is_reported():
    with pytest.raises(SimulationStalledError, match="deadlock"):
        SimulatedLoop().run(asyncio.Event().wait())


def test_one_way_partition_delivers_the_request_and_loses_the_reply():
    loop, requests = SimulatedLoop(), []
    network, service = SimulatedNetwork(loop), Service(lambda: Position(0, 0))

    async def handle_echo(request):
        requests.append(request)
        return request

    service.bind(ECHO, handle_echo)
    network.attach("server", service)
    network.block(["server"], ["client"])
    with pytest.raises(UnavailableError, match="did not answer echo in 500 ms"):
        loop.run(network.create_transport("client").call("server", ECHO, 7, timeout_ms=500))
    assert (requests, loop.time()) == ([7], 0.5)
