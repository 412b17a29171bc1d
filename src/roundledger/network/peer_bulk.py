"""Large requests to one peer, which threads send on blocking connections of their own.

The kernel's copy and the encryption then run beside the event loop, without the interpreter lock.
Under TLS, requests travel in `bulk_records`. See journal/upload-path.md.
"""

import asyncio
import os
import secrets
import select
import socket
import ssl
import struct
import time
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import TypeVar, cast

from roundledger.network.bulk_records import (
    KEY_BYTES,
    MAX_BYTES_PER_KEY,
    MAX_RECORD_BYTES,
    RecordWriter,
)
from roundledger.network.congestion import DeliveryProgress, TcpStatistics, read_statistics
from roundledger.network.peer_connection import (
    FRAGMENT_BYTES,
    FRAME_HEADER,
    SMALL_MESSAGE_BYTES,
    FrameKind,
    take_bytes,
)
from roundledger.network.peer_handshake import Handshake
from roundledger.network.settings import MIN_SILENCE_TIMEOUT_MS, PeerSettings
from roundledger.network.sockets import limit_unsent_bytes
from roundledger.protocol.encoding import MEBIBYTE, Buffer

# A smaller request costs the event loop less than the switch to a thread.
MIN_BULK_REQUEST_BYTES = MEBIBYTE // 2
MAX_CONNECTIONS_PER_PEER = 4
# Outside Linux, this many bytes must leave the kernel's buffer within a call's timeout.
_MAX_UNSENT_BYTES = FRAGMENT_BYTES
_MAX_BUFFERS_PER_SEND = 256
_MIN_TIMEOUT_SECONDS = 0.001
_TIMEVAL = struct.Struct("ll")
_CALL_ID = 1

T = TypeVar("T")


class _Deadline:
    """Starts again while the kernel still delivers a request, as on a full link."""

    def __init__(self, timeout_ms: int) -> None:
        self.timeout_seconds = timeout_ms / 1000
        self.time = time.monotonic() + self.timeout_seconds
        self._progress = DeliveryProgress()

    def observe_socket(self, connection: socket.socket) -> None:
        if self._progress.has_advanced(connection):
            self.time = time.monotonic() + self.timeout_seconds


class BulkConnection:
    """Carries one call at a time, and connects at the first. Only `exchange` blocks."""

    def __init__(
        self,
        address: tuple[str, int],
        handshake: Handshake,
        settings: PeerSettings,
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self._address = address
        self._handshake = handshake
        self._settings = settings
        self._tls_context = tls_context
        self._socket: socket.socket | None = None
        self._records: RecordWriter | None = None
        self._is_aborted = False
        self._last_send_time = 0.0
        self._unparsed = b""

    def exchange(self, message: Sequence[Buffer], timeout_ms: int) -> tuple[int, bytes]:
        """Return the kind and the bytes of the answer, or raise `OSError`."""
        message_bytes = sum(map(len, message))
        kinds = FrameKind.ANNOUNCE, FrameKind.REQUEST
        headers = [FRAME_HEADER.pack(message_bytes, _CALL_ID, kind) for kind in kinds]
        connection = self._socket or self._connect()
        self._send_buffers(connection, [*headers, *message], timeout_ms)
        return self._receive_message(connection, timeout_ms)

    def read_statistics(self) -> TcpStatistics | None:
        return read_statistics(self._socket) if self._socket else None

    def is_expired(self) -> bool:
        """An idle connection sends no pings, so the peer closes it at its own silence timeout."""
        idle_ms = 1000 * (time.monotonic() - self._last_send_time)
        is_key_spent = self._records is not None and self._records.byte_count > MAX_BYTES_PER_KEY
        is_pinged = idle_ms > MIN_SILENCE_TIMEOUT_MS / 2 and self._has_input()
        return is_key_spent or is_pinged or idle_ms > self._settings.silence_timeout_ms / 2

    def abort(self) -> None:
        """Make an `exchange` on another thread fail."""
        self._is_aborted = True
        if self._socket:
            with suppress(OSError):
                # After `SSLSocket.shutdown`, that thread would continue in plaintext.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def close(self) -> None:
        if self._socket:
            self._socket.close()

    def _has_input(self) -> bool:
        """The peer's first ping precedes its timeout, which may be shorter than this node's."""
        poller = select.poll()
        poller.register(cast(socket.socket, self._socket), select.POLLIN)
        return bool(poller.poll(0))

    def _connect(self) -> socket.socket:
        timeout_ms = self._settings.connect_timeout_ms
        connection = socket.create_connection(self._address, timeout_ms / 1000)
        if self._tls_context:
            connection = self._tls_context.wrap_socket(connection)
        self._socket = connection
        if self._is_aborted:
            raise ConnectionAbortedError("the call was aborted")
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        limit_unsent_bytes(connection, _MAX_UNSENT_BYTES)
        # With its own timeout, Python polls, and takes the interpreter lock whenever the kernel's
        # buffer is full. With none, it ignores the kernel's timeouts on a TLS socket.
        connection.setblocking(False)
        os.set_blocking(connection.fileno(), True)
        message: bytes | None = self._handshake.build_hello()
        while message is not None:
            header = FRAME_HEADER.pack(len(message), 0, FrameKind.HANDSHAKE)
            self._send_buffers(connection, [header, message], timeout_ms)
            _, answer = self._receive_message(connection, timeout_ms)
            message = self._handshake.receive_message(answer)
        if self._tls_context:
            key = secrets.token_bytes(KEY_BYTES)
            header = FRAME_HEADER.pack(KEY_BYTES, 0, FrameKind.RECORD_KEY)
            self._send_buffers(connection, [header, key], timeout_ms)
            # Until then, the peer would read records as TLS.
            self._receive_message(connection, timeout_ms, answers_pings=False)
            self._records = RecordWriter(key)
        return connection

    def _send_buffers(
        self, connection: socket.socket, buffers: Sequence[Buffer], timeout_ms: int
    ) -> None:
        unsent = deque(memoryview(buffer) for buffer in buffers if buffer)
        if self._records:
            while unsent:
                record = self._records.encrypt_record(take_bytes(unsent, MAX_RECORD_BYTES))
                _send_raw_bytes(connection, deque([record]), timeout_ms)
        elif self._tls_context:  # Only handshakes, which fit in one TLS record.
            send = partial(connection.send, b"".join(unsent))
            _run_transfer(connection, socket.SO_SNDTIMEO, _Deadline(timeout_ms), send)
        else:
            _send_raw_bytes(connection, unsent, timeout_ms)
        self._last_send_time = time.monotonic()

    def _receive_message(
        self, connection: socket.socket, timeout_ms: int, *, answers_pings: bool = True
    ) -> tuple[int, bytes]:
        """Return the next message, which must be small. Pings do not count as progress."""
        deadline = _Deadline(timeout_ms)
        while True:
            deadline.observe_socket(connection)
            header = self._receive_bytes(connection, FRAME_HEADER.size, deadline)
            size, _, kind = FRAME_HEADER.unpack(header)
            if size > SMALL_MESSAGE_BYTES:
                raise ConnectionError(f"an answer of {size} bytes exceeds {SMALL_MESSAGE_BYTES}")
            if kind != FrameKind.PING:
                return kind, self._receive_bytes(connection, size, deadline)
            if answers_pings:
                self._send_buffers(connection, [header], timeout_ms)

    def _receive_bytes(self, connection: socket.socket, size: int, deadline: _Deadline) -> bytes:
        receive = partial(connection.recv, SMALL_MESSAGE_BYTES)
        while len(self._unparsed) < size:
            if not (part := _run_transfer(connection, socket.SO_RCVTIMEO, deadline, receive)):
                raise ConnectionResetError("the connection was closed")
            self._unparsed += part
        data, self._unparsed = self._unparsed[:size], self._unparsed[size:]
        return data


def _send_raw_bytes(connection: socket.socket, unsent: deque[memoryview], timeout_ms: int) -> None:
    """This bypasses the TLS of `connection`."""
    while unsent:
        buffers = list(islice(unsent, _MAX_BUFFERS_PER_SEND))
        send, deadline = partial(socket.socket.sendmsg, connection, buffers), _Deadline(timeout_ms)
        take_bytes(unsent, _run_transfer(connection, socket.SO_SNDTIMEO, deadline, send))


def _run_transfer(
    connection: socket.socket, timeout_option: int, deadline: _Deadline, transfer: Callable[[], T]
) -> T:
    """A pause of this process interrupts `transfer`, which `ssl` reports like a timeout.

    The last attempt starts after the deadline, so bytes that arrived during a pause still count.
    """
    while True:
        remaining_seconds = deadline.time - time.monotonic()
        wait_seconds = min(
            deadline.timeout_seconds / 2, max(remaining_seconds, _MIN_TIMEOUT_SECONDS)
        )
        timeout = _TIMEVAL.pack(*divmod(max(1, int(1e6 * wait_seconds)), 10**6))
        connection.setsockopt(socket.SOL_SOCKET, timeout_option, timeout)
        try:
            return transfer()
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            deadline.observe_socket(connection)
            if remaining_seconds <= 0 and deadline.time <= time.monotonic():
                raise TimeoutError("timed out") from None


class BulkPool:
    """The threads and the connections for one peer. Only the event loop calls its methods."""

    def __init__(self, create_connection: Callable[[], BulkConnection]) -> None:
        # Of the connection of the latest successful exchange, at its end.
        self.statistics: TcpStatistics | None = None
        self._create_connection = create_connection
        # A silent peer must not occupy the threads that sync files.
        self._executor = ThreadPoolExecutor(MAX_CONNECTIONS_PER_PEER)
        self._idle: list[BulkConnection] = []
        self._busy: set[BulkConnection] = set()
        self._is_closed = False

    def has_capacity(self) -> bool:
        return not self._is_closed and len(self._busy) < MAX_CONNECTIONS_PER_PEER

    async def exchange(self, message: Sequence[Buffer], timeout_ms: int) -> tuple[int, bytes]:
        while self._idle and self._idle[-1].is_expired():
            self._idle.pop().close()
        connection = self._idle.pop() if self._idle else self._create_connection()
        self._busy.add(connection)
        future = self._executor.submit(connection.exchange, message, timeout_ms)
        is_reusable = False
        try:
            answer = await asyncio.wrap_future(future)
            is_reusable, self.statistics = not self._is_closed, connection.read_statistics()
            return answer
        finally:
            self._busy.remove(connection)
            if is_reusable:
                self._idle.append(connection)
            else:
                connection.abort()
                future.add_done_callback(lambda _: connection.close())
            del future  # Its error refers to this frame, and that cycle would keep `message` alive.

    def close(self) -> None:
        self._is_closed = True
        self._executor.shutdown(wait=False)
        for connection in self._busy:
            connection.abort()
        while self._idle:
            self._idle.pop().close()
