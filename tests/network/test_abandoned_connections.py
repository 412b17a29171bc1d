"""A connection attempt that times out while its process is paused."""

import asyncio
import time
from contextlib import closing

import pytest
import uvloop

from roundledger.network import peer_transport
from roundledger.protocol.replies import UnavailableError
from tests.network.support import ECHO, TIMEOUT_MS, Echo, connect_peer, start_peer


def test_connection_that_timed_out_after_its_handshake_sends_no_ping(monkeypatch, caplog):
    connection_type = peer_transport._CallerConnection
    connection_made, paused_connections = connection_type.connection_made, []

    def pause_after_hello(connection, transport):
        connection_made(connection, transport)
        time.sleep(0.6)
        paused_connections.append(connection)

    async def call_peer(port):
        with closing(connect_peer(port, connect_timeout_ms=300, silence_timeout_ms=8000)) as caller:
            while not paused_connections:  # On a busy machine, an attempt can time out earlier.
                with pytest.raises(UnavailableError, match="connect_timeout_ms"):
                    await caller.call("replica-0", ECHO, Echo(), timeout_ms=TIMEOUT_MS)
            await asyncio.sleep(1.1)

    async def scenario():
        async with start_peer() as fixture:
            await asyncio.to_thread(uvloop.run, call_peer(fixture.port))

    monkeypatch.setattr(connection_type, "connection_made", pause_after_hello)
    uvloop.run(scenario())
    assert not [record for record in caplog.records if record.exc_info]
