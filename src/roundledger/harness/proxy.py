"""A process that forwards every TCP link into some nodes, under conditions that can change.

It reads one JSON list of `ProxyRoute` per line of standard input, and acknowledges each with an
empty line. A blocked direction holds its bytes and its close until it is unblocked, which is
what TCP shows its endpoints while a network drops packets.
"""

import asyncio
import socket
import sys
from collections import deque
from contextlib import closing, suppress
from functools import cache
from typing import cast

import msgspec
import uvloop

from roundledger.network.bandwidth import MIN_CHUNK_BYTES, BandwidthLimit

_RECEIVE_BUFFER_BYTES = 128 * 1024
# Bounds the bytes in flight on a delayed link, as a TCP window does.
_MAX_QUEUED_CHUNKS = 64
# On a shared link, a connection's buffer holds this much time of it, within these bounds. That
# is also its turn, so connections get equal shares, and a sender soon feels a full link.
_SHARED_BUFFER_SECONDS = 0.002
_MIN_SHARED_BUFFER_BYTES = 8 * 1024
# Ethernet's. Loopback's own segments would not fit such a buffer.
_SHARED_SEGMENT_BYTES = 1448


class SharedLink(msgspec.Struct, frozen=True):
    """One direction of a machine's link. All connections of this process that name it share it."""

    name: str
    bytes_per_second: float


@cache
def _get_shared_limit(link: SharedLink) -> BandwidthLimit:
    return BandwidthLimit(link.bytes_per_second)


class LinkConditions(msgspec.Struct, frozen=True):
    """The conditions of one direction. `bytes_per_second` applies to each connection."""

    is_blocked: bool = False
    delay_ms: float = 0
    bytes_per_second: float | None = None
    shared_links: tuple[SharedLink, ...] = ()


_UNIMPAIRED = LinkConditions()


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

    def limit_buffer(self, source: socket.socket) -> None:
        """An autotuned buffer grows to megabytes: seconds of queueing on a capped link."""
        buffer_bytes = _RECEIVE_BUFFER_BYTES
        with suppress(OSError):
            if rates := [link.bytes_per_second for link in self.conditions.shared_links]:
                turn_bytes = int(min(rates) * _SHARED_BUFFER_SECONDS)
                buffer_bytes = min(buffer_bytes, max(_MIN_SHARED_BUFFER_BYTES, turn_bytes))
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _SHARED_SEGMENT_BYTES)
            source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)


class _Forwarder(asyncio.Protocol):
    """One socket of a proxied connection. What it receives travels in `direction` to its peer.

    On an unimpaired link, data bypasses the queue and its task, because the proxies compete for
    cores with the system under test. See journal/goodput.md.
    """

    transport: asyncio.Transport

    def __init__(self, direction: _Direction) -> None:
        self.connected = asyncio.Event()
        self._direction = direction
        self._peer: _Forwarder | None = None
        # Each chunk with its delivery time. An empty one is the end of the stream.
        self._chunks: deque[tuple[float, bytes]] = deque()
        self._has_chunks = asyncio.Event()
        self._limit = BandwidthLimit(1)
        self._is_paced = self._is_write_buffer_full = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.connected.set()

    def data_received(self, data: bytes) -> None:
        conditions = self._direction.conditions
        if self._peer and not self._chunks and conditions == _UNIMPAIRED:
            self._peer._write_chunk(data)
        elif limits := self._list_limits(conditions):
            for offset in range(0, len(data), MIN_CHUNK_BYTES):
                chunk = data[offset : offset + MIN_CHUNK_BYTES]
                pacing_seconds = max(limit.reserve_delay(len(chunk)) for limit in limits)
                self._queue_chunk(chunk, pacing_seconds)
            self._set_paced(True)
            asyncio.get_running_loop().call_later(pacing_seconds, self._set_paced, False)
        else:
            self._queue_chunk(data)

    def eof_received(self) -> bool:
        self._queue_chunk(b"")
        return True  # The peer closes this socket after its own last chunk.

    def connection_lost(self, exc: Exception | None) -> None:
        self._queue_chunk(b"")

    def pause_writing(self) -> None:
        self._set_write_buffer_full(True)

    def resume_writing(self) -> None:
        self._set_write_buffer_full(False)

    async def deliver_chunks(self, peer: "_Forwarder") -> None:
        """Forward to `peer` until the end of the stream, and close it."""
        self._peer, loop = peer, asyncio.get_running_loop()
        with closing(peer.transport):
            while await self._has_chunks.wait():
                delivery_time, chunk = self._chunks[0]
                if delivery_time > loop.time():
                    await asyncio.sleep(delivery_time - loop.time())
                await self._direction.unblocked.wait()
                if not chunk:
                    return
                peer._write_chunk(chunk)
                self._chunks.popleft()
                if not self._chunks:
                    self._has_chunks.clear()
                self._apply_backpressure()

    def _list_limits(self, conditions: LinkConditions) -> list[BandwidthLimit]:
        limits = list(map(_get_shared_limit, conditions.shared_links))
        if conditions.bytes_per_second:
            self._limit.bytes_per_second = conditions.bytes_per_second
            limits.append(self._limit)
        return limits

    def _queue_chunk(self, chunk: bytes, pacing_seconds: float = 0) -> None:
        delay_seconds = pacing_seconds + self._direction.conditions.delay_ms / 1000
        self._chunks.append((asyncio.get_running_loop().time() + delay_seconds, chunk))
        self._has_chunks.set()
        self._apply_backpressure()

    def _write_chunk(self, chunk: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(chunk)

    def _set_paced(self, is_paced: bool) -> None:
        self._is_paced = is_paced
        self._apply_backpressure()

    def _set_write_buffer_full(self, is_full: bool) -> None:
        self._is_write_buffer_full = is_full
        if self._peer:
            self._peer._apply_backpressure()

    def _apply_backpressure(self) -> None:
        has_ended = bool(self._chunks) and not self._chunks[-1][1]
        if has_ended or self.transport.is_closing():
            return
        is_peer_full = self._peer is not None and self._peer._is_write_buffer_full
        if self._is_paced or is_peer_full or len(self._chunks) >= _MAX_QUEUED_CHUNKS:
            self.transport.pause_reading()
        else:
            self.transport.resume_reading()


class LinkProxy:
    def __init__(self, target_port: int) -> None:
        self._target_port = target_port
        self._to_target, self._from_target = _Direction(), _Direction()
        self._tasks: set[asyncio.Task[None]] = set()

    def apply_conditions(self, to_target: LinkConditions, from_target: LinkConditions) -> None:
        self._to_target.apply_conditions(to_target)
        self._from_target.apply_conditions(from_target)

    async def start_server(self, listener: socket.socket) -> asyncio.Server:
        """Call `apply_conditions` first, because the shared links determine the buffers."""
        self._to_target.limit_buffer(listener)
        return await asyncio.get_running_loop().create_server(
            self._accept_connection, sock=listener, backlog=socket.SOMAXCONN
        )

    def _accept_connection(self) -> _Forwarder:
        source = _Forwarder(self._to_target)
        task = asyncio.create_task(self._forward_connection(source))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return source

    async def _forward_connection(self, source: _Forwarder) -> None:
        await source.connected.wait()
        await self._to_target.unblocked.wait()
        loop, target_socket = asyncio.get_running_loop(), socket.socket(proto=socket.IPPROTO_TCP)
        target_socket.setblocking(False)
        self._from_target.limit_buffer(target_socket)
        try:
            await loop.sock_connect(target_socket, ("127.0.0.1", self._target_port))
            _, target = await loop.create_connection(
                lambda: _Forwarder(self._from_target), sock=target_socket
            )
        except OSError:
            target_socket.close()
            await self._from_target.unblocked.wait()
            source.transport.abort()
            return
        await asyncio.gather(source.deliver_chunks(target), target.deliver_chunks(source))


async def _serve_routes() -> None:
    proxies: dict[int, LinkProxy] = {}
    servers = []
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        for route in msgspec.json.decode(line, type=list[ProxyRoute]):
            is_new = route.descriptor not in proxies
            proxy = proxies.setdefault(route.descriptor, LinkProxy(route.target_port))
            proxy.apply_conditions(route.to_target, route.from_target)
            if is_new:
                servers.append(await proxy.start_server(socket.socket(fileno=route.descriptor)))
        print(flush=True)


if __name__ == "__main__":
    uvloop.run(_serve_routes())
