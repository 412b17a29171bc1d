"""One HTTP/1.1 request at a time on a server's connection.

llhttp does the parsing. This class adds limits and flow control in both directions. See
journal/http-engine.md for why there is no framework in between.
"""

import asyncio
import ctypes
import re
import threading
from abc import ABC, abstractmethod
from collections.abc import Mapping
from typing import cast

import httptools

from roundledger.protocol.encoding import Buffer

MAX_HEAD_BYTES = 16 * 1024
MAX_HEADER_COUNT = 64
WRITE_CHUNK_BYTES = 256 * 1024
_LONG_HEAD_MESSAGE = f"the head exceeds {MAX_HEAD_BYTES} bytes"
_ABSOLUTE_FORM_PREFIX = re.compile(rb"^https?://[^/?]*/?", re.IGNORECASE)

_allocate_bytearray = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p, ctypes.c_ssize_t)(
    ("PyByteArray_FromStringAndSize", ctypes.pythonapi)
)


class MalformedHttpError(ConnectionError):
    """The peer's message is not HTTP, or exceeds a limit."""


def format_headers(headers: Mapping[str, str]) -> bytes:
    """Callers pass only text that they generated or quoted themselves."""
    return "".join([f"{name}: {value}\r\n" for name, value in headers.items()]).encode()


def allocate_buffer(byte_count: int) -> memoryview:
    """Unlike `bytearray(byte_count)`, this does not fill the memory with zeros."""
    return memoryview(_allocate_bytearray(None, byte_count))


class _ReceiveBuffer(threading.local):
    """Shared by an event loop's connections, each of which parses its input at once."""

    def __init__(self) -> None:
        self.view = memoryview(bytearray(WRITE_CHUNK_BYTES))


receive_buffer = _ReceiveBuffer()


class HttpStream(asyncio.BufferedProtocol, ABC):
    """Pipelining is not supported: a second message that arrives early ends the keep-alive."""

    def __init__(self, buffer_bytes: int) -> None:
        """`buffer_bytes` bounds the input that is read ahead, and the output left by a write."""
        self._buffer_bytes = buffer_bytes
        self._read_view = receive_buffer.view[: 2 * buffer_bytes]
        self.loop = asyncio.get_running_loop()
        self.parser = httptools.HttpRequestParser(self)
        # Another message may follow the current one.
        self.is_reusable = True
        self.is_discarding_input = False
        self.method = b""
        self.parse_error: str | None = None
        self.is_closed = self._is_reading_paused = self._is_writing_paused = False
        self._waiter: asyncio.Future[None] | None = None
        self.expect_message()

    def expect_message(self) -> None:
        """Forget the previous message."""
        # By lowercase name.
        self.headers: dict[bytes, bytes] = {}
        self.has_head = self.is_complete = False
        self._chunks: list[bytes] = []
        self.target = b""
        self._bytes_since_body = self._header_count = self._buffered_bytes = 0
        if self._is_reading_paused:
            self._resume_reading()

    def is_closing(self) -> bool:
        return self.is_closed or self.transport.is_closing()

    def get_header(self, lowercase_name: bytes, default: str = "") -> str:
        value = self.headers.get(lowercase_name)
        return default if value is None else value.decode("latin-1").strip()

    def take_body(self) -> bytes:
        """Return the part of the body that the parser has seen."""
        chunks, self._chunks, self._buffered_bytes = self._chunks, [], 0
        if self._is_reading_paused:
            self._resume_reading()
        return b"".join(chunks)

    async def write_buffers(self, *buffers: Buffer) -> None:
        """Write `buffers`, and wait while the peer is behind."""
        self._start_write([buffer for buffer in buffers if buffer])
        await self._wait_for_peer()

    def verify_open(self) -> None:
        if self.is_closed or self.transport.is_closing():
            raise ConnectionResetError("the peer closed the connection")

    def discard_input(self) -> None:
        """Keep reading, because closing with unread input would destroy the output in flight."""
        self.is_reusable, self.is_discarding_input = False, True
        self._resume_reading()

    # Called by the event loop.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(self._buffer_bytes)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_reusable, self.is_closed = False, True
        del self.parser  # Breaks a reference cycle.
        self._notify_waiter()

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._notify_waiter()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._read_view

    @abstractmethod
    def data_received(self, data: Buffer) -> None:
        """Take input that is not in the buffer of `get_buffer`."""

    def _parse_input(self, data: Buffer) -> None:
        try:
            # The parser buffers an unfinished header or trailer without calling back.
            self._bytes_since_body += len(data)
            self.parser.feed_data(data)
            if self._bytes_since_body > MAX_HEAD_BYTES:
                raise MalformedHttpError(_LONG_HEAD_MESSAGE)
        except (
            httptools.HttpParserError,
            httptools.HttpParserUpgrade,
            MalformedHttpError,
        ) as error:
            if not self.is_complete:
                is_wrapped = isinstance(error, httptools.HttpParserCallbackError)
                self.parse_error = str(error.__context__ if is_wrapped else error)
            self.discard_input()
        if self._buffered_bytes > self._buffer_bytes and not self.is_complete:
            self._pause_reading()

    # Called by the parser.

    def on_message_begin(self) -> None:
        if self.has_head:
            raise MalformedHttpError("a message arrived before the previous one was handled")

    def on_url(self, part: bytes) -> None:
        self.method = self.parser.get_method()
        self.target += part

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower()] = value
        self._header_count += 1
        if self._header_count > MAX_HEADER_COUNT:
            raise MalformedHttpError(f"more than {MAX_HEADER_COUNT} headers")

    def on_headers_complete(self) -> None:
        parser, headers = self.parser, self.headers
        # The first count includes the part of the body that arrived with the head.
        if self._bytes_since_body > MAX_HEAD_BYTES and (
            sum(map(len, [self.target, *headers, *headers.values()])) > MAX_HEAD_BYTES
        ):
            raise MalformedHttpError(_LONG_HEAD_MESSAGE)
        # Refused before the parser reaches the body, where every tiny chunk costs a callback.
        if b"transfer-encoding" in headers:
            raise MalformedHttpError("Transfer-Encoding is not supported; send Content-Length")
        # httptools would skip such a body and report the request as complete.
        if parser.should_upgrade() and self.get_header(b"content-length").strip("0"):
            raise MalformedHttpError("a request with a body cannot ask for an Upgrade")
        if not self.target.startswith(b"/"):
            self.target = _ABSOLUTE_FORM_PREFIX.sub(b"/", self.target)
        self.has_head = True
        # An HTTP/1.0 peer keeps a connection only if our messages confirm it, which they do not.
        self.is_reusable = parser.should_keep_alive() and parser.get_http_version() == "1.1"

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)
        self._buffered_bytes += len(chunk)
        self._bytes_since_body = 0

    def on_message_complete(self) -> None:
        self.is_complete = True

    def _start_write(self, buffers: list[Buffer]) -> None:
        self.verify_open()
        try:
            self.transport.writelines(buffers)
        except RuntimeError as error:  # uvloop closes silently if a shutdown cancels the opening.
            self.is_closed = True
            raise ConnectionResetError(str(error)) from error

    def _check_input(self) -> None:
        if self.parse_error is not None:
            raise MalformedHttpError(f"malformed HTTP: {self.parse_error}")
        if self.is_closed:
            raise ConnectionResetError("the peer closed the connection")

    def _pause_reading(self) -> None:
        if not self._is_reading_paused and not self.is_discarding_input:
            self._is_reading_paused = True
            self.transport.pause_reading()

    def _resume_reading(self) -> None:
        if self._is_reading_paused and not self.is_closing():
            self._is_reading_paused = False
            self.transport.resume_reading()

    async def _wait_for_peer(self) -> None:
        while self._is_writing_paused:
            if self.is_closed:
                raise ConnectionResetError("the peer closed the connection")
            await self._wait_for_event()

    def _wait_for_event(self) -> asyncio.Future[None]:
        self._waiter = self.loop.create_future()
        return self._waiter

    def _notify_waiter(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)
