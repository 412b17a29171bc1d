"""A process that forwards every TCP link into one node, under conditions that can change.

It reads one JSON list of `ProxyRoute` per line of standard input, and acknowledges each with an
empty line. A blocked direction holds its bytes and its close until it is unblocked, which is
what TCP shows its endpoints while a network drops packets.
"""

import asyncio
import socket
import sys
from contextlib import suppress

import msgspec
import uvloop

from roundledger.network.bandwidth import PACED_CHUNK_BYTES, BandwidthLimit

_CHUNK_BYTES = 256 * 1024
_RECEIVE_BUFFER_BYTES = 128 * 1024
# Bounds the bytes in flight on a delayed link, as a TCP window does.
_MAX_QUEUED_CHUNKS = 64


class LinkConditions(msgspec.Struct, frozen=True):
    """The conditions of one direction. The bandwidth cap applies to each connection."""

    is_blocked: bool = False
    delay_ms: float = 0
    bytes_per_second: float | None = None


class ProxyRoute(msgspec.Struct, frozen=True):
    # An inherited listening socket.
    descriptor: int
    target_port: int
    to_target: LinkConditions
    from_target: LinkConditions


class _Direction:
    def __init__(self) -> None:
        self.conditions = LinkConditions()
        self.unblocked = asyncio.Event()

    def apply_conditions(self, conditions: LinkConditions) -> None:
        self.conditions = conditions
        if conditions.is_blocked:
            self.unblocked.clear()
        else:
            self.unblocked.set()

    async def forward_stream(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_MAX_QUEUED_CHUNKS)
        receiver = asyncio.create_task(self._receive_chunks(reader, queue))
        try:
            with suppress(OSError):
                await self._deliver_chunks(queue, writer)
        finally:
            receiver.cancel()
            writer.close()

    async def _receive_chunks(
        self, reader: asyncio.StreamReader, queue: asyncio.Queue[tuple[float, bytes]]
    ) -> None:
        """Queue each chunk with its delivery time, and an empty one at the end of the stream."""
        loop, limit = asyncio.get_running_loop(), BandwidthLimit(1)
        with suppress(OSError):
            while data := await reader.read(_CHUNK_BYTES):
                rate = self.conditions.bytes_per_second
                chunk_bytes = PACED_CHUNK_BYTES if rate else _CHUNK_BYTES
                for offset in range(0, len(data), chunk_bytes):
                    chunk = data[offset : offset + chunk_bytes]
                    if rate:
                        limit.bytes_per_second = rate
                        await asyncio.sleep(limit.reserve_delay(len(chunk)))
                    await queue.put((loop.time() + self.conditions.delay_ms / 1000, chunk))
        await queue.put((loop.time() + self.conditions.delay_ms / 1000, b""))

    async def _deliver_chunks(
        self, queue: asyncio.Queue[tuple[float, bytes]], writer: asyncio.StreamWriter
    ) -> None:
        loop = asyncio.get_running_loop()
        while True:
            delivery_time, chunk = await queue.get()
            if delivery_time > loop.time():
                await asyncio.sleep(delivery_time - loop.time())
            await self.unblocked.wait()
            if not chunk or writer.is_closing():
                return
            writer.write(chunk)
            await writer.drain()


class LinkProxy:
    def __init__(self, target_port: int) -> None:
        self._target_port = target_port
        self._to_target, self._from_target = _Direction(), _Direction()

    def apply_conditions(self, to_target: LinkConditions, from_target: LinkConditions) -> None:
        self._to_target.apply_conditions(to_target)
        self._from_target.apply_conditions(from_target)

    async def handle_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        await self._to_target.unblocked.wait()
        try:
            target = await asyncio.open_connection("127.0.0.1", self._target_port)
        except OSError:
            await self._from_target.unblocked.wait()
            writer.transport.abort()
            return
        for stream in (writer, target[1]):
            # An autotuned buffer grows to megabytes: seconds of queueing on a capped link.
            with suppress(OSError):
                stream.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES
                )
        await asyncio.gather(
            self._to_target.forward_stream(reader, target[1]),
            self._from_target.forward_stream(target[0], writer),
        )


async def _serve_routes() -> None:
    proxies: dict[int, LinkProxy] = {}
    servers = []
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        for route in msgspec.json.decode(line, type=list[ProxyRoute]):
            if route.descriptor not in proxies:
                proxy = proxies[route.descriptor] = LinkProxy(route.target_port)
                listener = socket.socket(fileno=route.descriptor)
                servers.append(
                    await asyncio.start_server(
                        proxy.handle_connection, sock=listener, backlog=socket.SOMAXCONN
                    )
                )
            proxies[route.descriptor].apply_conditions(route.to_target, route.from_target)
        print(flush=True)


if __name__ == "__main__":
    uvloop.run(_serve_routes())
