"""The server side of TLS, between a socket's transport and a protocol.

The event loop's own TLS layer cannot serve anonymous clients: it reads 512 KiB ahead of a paused
protocol, keeps each buffer at its peak size, and computes a handshake as soon as its bytes arrive.
This one buffers one record in each direction. See journal/client-limits.md.
"""

import asyncio
import ssl
from collections.abc import Iterable
from contextlib import suppress
from typing import Any, cast

from roundledger.network.http_stream import HttpStream, receive_buffer
from roundledger.network.scheduler import FairScheduler
from roundledger.protocol.encoding import Buffer

RECORD_BYTES = 16 * 1024
# With room for the framing, and for a request head in a record of its own.
_MIN_READ_BYTES = RECORD_BYTES + 1024

StreamProtocol = asyncio.Protocol | HttpStream[Any]


class TlsStream(asyncio.BufferedProtocol, asyncio.Transport):
    """The protocol of the socket's transport, and after the handshake `protocol`'s transport."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._protocol: StreamProtocol | None = None
        self._has_handshake_input = asyncio.Event()

    async def complete_handshake(self, scheduler: FairScheduler, address: str) -> None:
        """Every step takes a turn, because the client decides which one is expensive."""
        is_continuation = False
        while True:
            await self._has_handshake_input.wait()
            if not self.is_closing():
                await scheduler.wait_for_turn(address, is_continuation=is_continuation)
            if self.is_closing():
                raise ConnectionResetError("the peer closed the connection")
            self._has_handshake_input.clear()
            try:
                return self._session.do_handshake()
            except ssl.SSLWantReadError:
                is_continuation = True
            finally:
                self._transport.resume_reading()
                self._transport.write(self._outgoing.read())

    def attach_protocol(self, protocol: StreamProtocol) -> None:
        """Call directly after `complete_handshake`, whose last input may hold a request."""
        self._protocol = protocol
        protocol.connection_made(self)
        self._decrypt_input(protocol, memoryview(b""))

    # Called by the socket's transport.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._has_handshake_input.set()
        protocol, self._protocol = self._protocol, None
        if protocol:
            protocol.connection_lost(exc)

    def get_buffer(self, sizehint: int) -> memoryview:
        if isinstance(self._protocol, asyncio.Protocol):
            return receive_buffer.view
        read_bytes = len(self._protocol.get_buffer(sizehint)) if self._protocol else 0
        return receive_buffer.view[: max(read_bytes, _MIN_READ_BYTES)]

    def buffer_updated(self, nbytes: int) -> None:
        if self._protocol:
            self._decrypt_input(self._protocol, receive_buffer.view[:nbytes])
        else:
            self._incoming.write(receive_buffer.view[:nbytes])
            self._transport.pause_reading()
            self._has_handshake_input.set()

    def pause_writing(self) -> None:
        if self._protocol:
            self._protocol.pause_writing()

    def resume_writing(self) -> None:
        if self._protocol:
            self._protocol.resume_writing()

    # Called by the protocol.

    def writelines(self, list_of_data: Iterable[Buffer]) -> None:
        records = []
        for data in list_of_data:
            view = memoryview(data)
            for offset in range(0, len(view), RECORD_BYTES):
                self._session.write(view[offset : offset + RECORD_BYTES])
                records.append(self._outgoing.read())
        self._transport.writelines(records)

    def close(self) -> None:
        if not self.is_closing():
            with suppress(ssl.SSLError):  # It asks for the peer's close_notify, which is optional.
                self._session.unwrap()
            self._transport.write(self._outgoing.read())
            self._transport.close()

    def abort(self) -> None:
        self._transport.abort()

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._transport.set_write_buffer_limits(high, low)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._transport.get_extra_info(name, default)

    def _decrypt_input(self, protocol: StreamProtocol, ciphertext: memoryview) -> None:
        """A `MemoryBIO` never shrinks, so it gets `ciphertext` one record's length at a time."""
        incoming, chunks, is_open = self._incoming, [], True
        while is_open and (ciphertext or incoming.pending):
            free_bytes = max(0, _MIN_READ_BYTES - incoming.pending)
            ciphertext = ciphertext[incoming.write(ciphertext[:free_bytes]) :]
            try:
                chunks.append(self._session.read(RECORD_BYTES))
                is_open = bool(chunks[-1])
            except ssl.SSLWantReadError:
                pass
            except ssl.SSLError:
                is_open = False
        if plaintext := b"".join(chunks):
            protocol.data_received(plaintext)
        if not is_open:
            self.abort()
