"""A first call waits longer for a node that has accepted its connection."""

import asyncio
import socket
from random import Random

import pytest
import uvloop

from roundledger.client.calls.session import DEFAULT_MIN_HEDGE_MS, Session
from roundledger.concurrency import get_monotonic_ms
from roundledger.network.http_transport import HttpTransport
from roundledger.protocol.rpc import connection_listener
from tests.network.support import ECHO, TIMEOUT_MS, TRUST, Echo
from tests.simulation.loop import SimulatedLoop


@pytest.mark.parametrize(
    ("is_accepted", "has_latency", "expected_hedges"),
    [(True, False, 2.5), (False, False, 1), (True, True, 1)],
)
def test_delay_before_the_second_node_is_asked(is_accepted, has_latency, expected_hedges):
    class SilentFirstNode:
        async def call(self, node_name, endpoint, request, *, timeout_ms):
            if node_name == "first":
                if is_accepted:
                    connection_listener.get()()
                await asyncio.Event().wait()
            return request

    async def measure_call_ms():
        session = Session(SilentFirstNode(), [], Random(0), affinity=0)
        if has_latency:
            session.record_latency(ECHO.name, 10)
        start_ms = get_monotonic_ms()
        await session.call(["first", "second"], ECHO, Echo())
        return get_monotonic_ms() - start_ms

    assert SimulatedLoop().run(measure_call_ms()) == expected_hedges * DEFAULT_MIN_HEDGE_MS


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_transport_reports_a_connection_before_its_tls_handshake_ends(run_loop):
    async def scenario(port):
        is_connected = asyncio.Event()
        connection_listener.set(is_connected.set)
        async with HttpTransport({"node": f"https://127.0.0.1:{port}"}, TRUST) as transport:
            call = asyncio.create_task(transport.call("node", ECHO, Echo(), timeout_ms=TIMEOUT_MS))
            await asyncio.wait_for(is_connected.wait(), TIMEOUT_MS / 1000)
            assert not call.done()
            call.cancel()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        run_loop(scenario(listener.getsockname()[1]))
