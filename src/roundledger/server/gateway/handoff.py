"""Passes accepted connections from a node to a gateway, over a Unix socket."""

import asyncio
import socket
from collections.abc import AsyncIterator

from roundledger.network.listener import wait_until_readable

DESCRIPTORS_PER_MESSAGE = 64
RETRY_DELAY_SECONDS = 0.01


class ConnectionSender:
    def __init__(self, channel: socket.socket) -> None:
        self.unsent_connections: list[socket.socket] = []
        self._channel = channel
        self._has_connections = asyncio.Event()
        channel.setblocking(False)

    def add_connection(self, connection: socket.socket) -> None:
        self.unsent_connections.append(connection)
        self._has_connections.set()

    async def run(self) -> None:
        while True:
            await self._has_connections.wait()
            self._has_connections.clear()
            while batch := self.unsent_connections[:DESCRIPTORS_PER_MESSAGE]:
                try:
                    socket.send_fds(self._channel, [b"\0"], [item.fileno() for item in batch])
                except OSError:  # The channel is full, or the gateway has just ended.
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
                    continue
                del self.unsent_connections[: len(batch)]
                for connection in batch:
                    connection.close()


async def receive_connections(channel: socket.socket) -> AsyncIterator[socket.socket]:
    """End when the sender closes `channel`."""
    channel.setblocking(False)
    while True:
        await wait_until_readable(channel)
        try:
            data, descriptors, _, _ = socket.recv_fds(channel, 1, DESCRIPTORS_PER_MESSAGE)
        except BlockingIOError:
            continue
        if not data:
            return
        for descriptor in descriptors:
            yield socket.socket(fileno=descriptor)
