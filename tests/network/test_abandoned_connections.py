"""Connections whose opening is cancelled, which uvloop does not tell their protocols."""

import asyncio
import socket
import time
from contextlib import closing

import pytest
import uvloop

from roundledger.network import peer_transport
from roundledger.network.http_stream import HttpStream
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


def test_reply_on_a_connection_that_a_shutdown_has_closed_fails_like_a_reset():
    class CancelledStream(HttpStream):
        def connection_made(self, transport):
            super().connection_made(transport)
            self.opening.cancel()

        def data_received(self, data):
            return

    async def scenario(connection):
        stream, loop = CancelledStream(1024), asyncio.get_running_loop()
        stream.opening = loop.create_task(loop.connect_accepted_socket(lambda: stream, connection))
        await asyncio.wait([stream.opening])
        with pytest.raises(ConnectionResetError):
            await stream.write_buffers(b"reply")
        assert stream.is_closing()

    server_socket, client_socket = socket.socketpair()
    with client_socket:
        uvloop.run(scenario(server_socket))
