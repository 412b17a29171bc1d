"""A server's TLS between a socket's transport and a protocol.

The event loop's own TLS layer cannot serve anonymous clients: it reads 512 KiB ahead of a paused
protocol, keeps each buffer at its peak size, and computes a handshake as soon as its bytes arrive.
A connection of this layer buffers at most one record. See journal/client-limits.md.
"""

import asyncio
import ssl
import threading
from collections.abc import Iterable
from contextlib import suppress
from typing import Any, cast

from roundledger.network.bulk_records import KEY_BYTES, MAX_RECORD_BYTES, RecordReader
from roundledger.network.http_stream import HttpStream, allocate_buffer, receive_buffer
from roundledger.network.peer_connection import PeerConnection
from roundledger.network.scheduler import FairScheduler
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import VerificationError

RECORD_BYTES = 16 * 1024
# Room for the framing of the records of one read, and for a request head in a record of its own.
_FRAMING_BYTES = 1024
# Reading pauses at this much input for a handshake. An ordinary ClientHello has less.
_MAX_HELLO_BYTES = 4096

StreamProtocol = PeerConnection | HttpStream


class _SharedBuffers(threading.local):
    """A `MemoryBIO` never shrinks, so an event loop's connections share one in each direction.

    Each connection leaves both empty. OpenSSL itself keeps the start of an incomplete record.
    """

    def __init__(self) -> None:
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.plaintext = allocate_buffer(MAX_RECORD_BYTES + RECORD_BYTES)


_shared_buffers = _SharedBuffers()


class TlsStream(asyncio.BufferedProtocol, asyncio.Transport):
    """The protocol of the socket's transport, and after the handshake `protocol`'s transport."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self._incoming, self._outgoing = _shared_buffers.incoming, _shared_buffers.outgoing
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._handshake_input = b""
        self._protocol: StreamProtocol | None = None
        self._has_handshake_input = asyncio.Event()
        self._records: RecordReader | None = None

    async def complete_handshake(self, scheduler: FairScheduler, address: str) -> None:
        """Every step takes a turn, because the client decides which is expensive."""
        is_continuation = False
        while True:
            await self._has_handshake_input.wait()
            if not self.is_closing():
                await scheduler.wait_for_turn(address, is_continuation=is_continuation)
            with suppress(ssl.SSLWantReadError):
                return self._advance_handshake()
            is_continuation = True

    def attach_protocol(self, protocol: StreamProtocol) -> None:
        """Call directly after the handshake, whose last input may hold a request."""
        self._protocol = protocol
        protocol.connection_made(self)
        ciphertext, self._handshake_input = self._handshake_input, b""
        self._decrypt_input(protocol, ciphertext)

    def expect_records(self, key: bytes) -> None:
        """Read all further input as bulk records. The output remains TLS."""
        if len(key) != KEY_BYTES or self._records:
            raise VerificationError(f"a connection takes one record key of {KEY_BYTES} bytes")
        self._records = RecordReader(key)

    # Called by the socket's transport.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._has_handshake_input.set()
        protocol, self._protocol = self._protocol, None
        if protocol:
            protocol.connection_lost(exc)

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._records:
            return self._records.view_free_space()
        if self._protocol is None:
            return receive_buffer.view[: RECORD_BYTES + _FRAMING_BYTES]
        if isinstance(self._protocol, HttpStream):
            plaintext_bytes = max(len(self._protocol.get_buffer(sizehint)), RECORD_BYTES)
            return receive_buffer.view[: plaintext_bytes + _FRAMING_BYTES]
        return receive_buffer.view

    def buffer_updated(self, nbytes: int) -> None:
        if self._records:
            self._decrypt_record(self._records, cast(PeerConnection, self._protocol), nbytes)
        elif self._protocol:
            self._decrypt_input(self._protocol, receive_buffer.view[:nbytes])
        else:
            self._handshake_input += receive_buffer.view[:nbytes]
            # Only a reading transport notices that the client gave up before its turn.
            if len(self._handshake_input) >= _MAX_HELLO_BYTES:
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
        try:
            for data in list_of_data:
                self._session.write(data)
        finally:
            self._send_output()

    def close(self) -> None:
        if not self.is_closing():
            with suppress(ssl.SSLError):  # It asks for the peer's close_notify, which is optional.
                self._session.unwrap()
            self._send_output()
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

    def _send_output(self) -> None:
        ciphertext = self._outgoing.read()
        if not self.is_closing():  # uvloop would raise, and log a traceback.
            self._transport.write(ciphertext)

    def _advance_handshake(self) -> None:
        """Raise `SSLWantReadError` unless the input so far completes the handshake."""
        if self.is_closing():
            raise ConnectionResetError("the peer closed the connection")
        self._has_handshake_input.clear()
        self._incoming.write(self._handshake_input)
        try:
            self._session.do_handshake()
        finally:
            self._handshake_input = self._incoming.read()
            self._send_output()
            self._transport.resume_reading()

    def _decrypt_record(self, records: RecordReader, peer: PeerConnection, byte_count: int) -> None:
        try:
            plaintext = records.decrypt_input(byte_count, _shared_buffers.plaintext)
        except VerificationError as error:
            peer.close(f"peer rejected: {error}")
            return
        peer.record_arrival(records.count_missing_bytes())
        if plaintext:
            peer.data_received(plaintext)

    def _decrypt_input(self, protocol: StreamProtocol, ciphertext: Buffer) -> None:
        incoming, plaintext, byte_count, is_open = (
            self._incoming,
            _shared_buffers.plaintext,
            0,
            True,
        )
        incoming.write(ciphertext)
        try:
            while is_open and incoming.pending:
                # With a buffer, `read` returns a count, although its annotation says otherwise.
                read_count = cast(Any, self._session).read(RECORD_BYTES, plaintext[byte_count:])
                byte_count, is_open = byte_count + read_count, read_count > 0
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            is_open = False
        finally:
            incoming.read()
            if self._outgoing.pending:
                self._send_output()
        if byte_count:
            protocol.data_received(plaintext[:byte_count])
        if not is_open:
            self.abort()
