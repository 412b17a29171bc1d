"""Multiplexed messages on one authenticated connection between two nodes.

A frame is a header (payload size, call id, kind) and a payload. A small message is one frame,
written at once. Large messages queue and leave in fragments at the pace of the socket, so that a
consensus heartbeat waits for a few fragments and not for a whole relayed update. Their size is
announced first, so that the kernel can copy each fragment to its final position.
"""

import asyncio
import struct
from abc import ABC, abstractmethod
from collections import OrderedDict, defaultdict, deque
from collections.abc import Sequence
from enum import IntEnum
from typing import cast

from roundledger.network.congestion import DeliveryProgress, TcpStatistics, read_statistics
from roundledger.network.http_stream import allocate_buffer, receive_buffer
from roundledger.network.link_scheduler import Flow, LinkScheduler
from roundledger.network.peer_handshake import Handshake
from roundledger.network.settings import PeerSettings
from roundledger.network.sockets import limit_unsent_bytes, set_read_threshold
from roundledger.protocol.encoding import MEBIBYTE, Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.rpc import Priority

FRAME_HEADER = struct.Struct("<IQB")
SMALL_MESSAGE_BYTES = 16 * 1024
FRAGMENT_BYTES = 256 * 1024
# On a slow link, a fragment takes this part of the interval between two ticks.
_FRAGMENTS_PER_TICK = 16
MAX_HANDSHAKE_BYTES = 1024
MAX_MESSAGE_BYTES = 2048 * MEBIBYTE
# Longer than two retransmission timeouts.
ARRIVAL_TIMEOUT_SECONDS = 1
_TICKS_PER_SILENCE_TIMEOUT = 8
# Pings keep the gaps between frames within this limit.
_MAX_GAP_TICKS = 3
# The peer's timeout, and so its gaps, may be longer. This much silence asks it for a ping.
_PING_REQUEST_TICKS = 5
_PING_REQUEST_CALL_ID = 1
# A receiver that keeps up never pauses the sender, which would then occupy its event loop.
_MAX_BYTES_PER_ITERATION = 8 * MEBIBYTE


class FrameKind(IntEnum):
    # These four end a message.
    HANDSHAKE = 1
    REQUEST = 2
    REPLY = 3
    ERROR = 4
    # A part of a message that a later frame with the same call id ends.
    FRAGMENT = 5
    # The fragments of this call id will not be completed.
    DISCARD = 6
    # One with a call id asks for another without.
    PING = 7
    # Has no payload. Its size is that of a message whose fragments are queued at the sender.
    ANNOUNCE = 8
    # From a caller over TLS: the key of its further input. The empty answer confirms it.
    RECORD_KEY = 9


class _IncomingMessage:
    __slots__ = ("data", "received_bytes", "total_bytes")

    def __init__(self, total_bytes: int) -> None:
        self.total_bytes = total_bytes
        self.received_bytes = 0
        # Allocated at its first byte, so that a message that is still queued takes no memory.
        self.data = memoryview(b"")

    def view_free_space(self, max_bytes: int) -> memoryview:
        if not self.data:
            self.data = allocate_buffer(self.total_bytes)
        return self.data[self.received_bytes : self.received_bytes + max_bytes]


def take_bytes(buffers: deque[memoryview], max_bytes: int) -> list[memoryview]:
    """Remove and return the first `max_bytes` of `buffers`."""
    parts, free_bytes = [], max_bytes
    while buffers and free_bytes:
        part = buffers.popleft()
        if len(part) > free_bytes:
            buffers.appendleft(part[free_bytes:])
        parts.append(part[:free_bytes])
        free_bytes -= len(parts[-1])
    return parts


class PeerConnection(asyncio.BufferedProtocol, ABC):
    def __init__(self, handshake: Handshake, settings: PeerSettings) -> None:
        self.loop = asyncio.get_running_loop()
        # Set when the peer is authenticated, or when the connection closes before that.
        self.handshake_finished = asyncio.Event()
        self.close_reason: str | None = None
        self._handshake: Handshake | None = handshake
        self._settings = settings
        self._tick_seconds = settings.silence_timeout_ms / 1000 / _TICKS_PER_SILENCE_TIMEOUT
        self._silent_tick_count = self._idle_tick_count = 0
        self._is_write_scheduled = False
        self._is_writable = asyncio.Event()
        self._is_writable.set()
        self._outgoing: OrderedDict[int, tuple[FrameKind, deque[memoryview]]] = OrderedDict()
        self._paced_call_ids: set[int] = set()
        # Paced messages of one priority leave in order, so that the first is not as late as all.
        self._pacing_locks: defaultdict[Priority, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._peer_name = ""
        self._incoming: dict[int, _IncomingMessage] = {}
        self._last_send_time = self._last_fragment_time = self._last_delivery_time = 0.0
        self._delivery = DeliveryProgress()
        self._fragment_bytes = FRAGMENT_BYTES
        self._has_large_output = False
        self._tick_statistics: TcpStatistics | None = None
        self._has_partial_record = self._is_record_slow = False
        self._threshold_bytes = 0
        self._partial_header = b""
        self._frame_call_id = self._frame_kind = self._frame_remaining_bytes = 0

    @abstractmethod
    def handle_message(self, call_id: int, kind: int, data: memoryview) -> None:
        """Take a complete message from the authenticated peer."""

    def handle_record_key(self, key: bytes) -> None:
        raise VerificationError("this connection takes no record key")

    def handle_sent(self, call_id: int) -> None:
        """Note that the last fragment of a large message has been written."""
        return

    def handle_announcement(self, message_bytes: int) -> None:
        """Note that a large message is about to arrive."""
        return

    def handle_delivery(self, statistics: TcpStatistics, byte_count: int, seconds: float) -> None:
        """Note how many bytes the peer has acknowledged since the previous tick."""
        return

    def send_message(
        self, call_id: int, kind: FrameKind, prefix: bytes, body: Sequence[Buffer]
    ) -> None:
        """Send the short `prefix` and `body` as one message, without copying a large `body`."""
        message_bytes = len(prefix) + sum(map(len, body))
        if message_bytes <= SMALL_MESSAGE_BYTES:
            self._write_frame(call_id, kind, b"".join((prefix, *body)))
        elif not self._transport.is_closing():
            # This frame also tells the peer that the message is queued, which counts as progress.
            announcement = FRAME_HEADER.pack(message_bytes, call_id, FrameKind.ANNOUNCE)
            self._transport.writelines([announcement])
            self._has_large_output = True
            self._outgoing[call_id] = (kind, deque(memoryview(part) for part in (prefix, *body)))
            self._write_fragments()

    async def send_paced_message(
        self,
        call_id: int,
        kind: FrameKind,
        body: Sequence[Buffer],
        link: LinkScheduler,
        priority: Priority,
    ) -> None:
        """Send a large message in turns of `link`. Other messages pass between its fragments."""
        if self.close_reason is not None or self._transport.is_closing():
            return
        flow = Flow(self._peer_name, self._transport.get_extra_info("socket"))
        rest, rest_bytes = deque(memoryview(part) for part in body), sum(map(len, body))
        self._transport.writelines([FRAME_HEADER.pack(rest_bytes, call_id, FrameKind.ANNOUNCE)])
        self._paced_call_ids.add(call_id)
        try:
            async with self._pacing_locks[priority]:
                while rest_bytes and self.close_reason is None:
                    byte_count = await link.acquire_bytes(flow, priority, rest_bytes)
                    self._has_large_output = True
                    rest_bytes, self._last_send_time = rest_bytes - byte_count, self.loop.time()
                    frame_kind = FrameKind.FRAGMENT if rest_bytes else kind
                    self._write_frame(call_id, frame_kind, *take_bytes(rest, byte_count))
                    await self._is_writable.wait()
        finally:
            self._paced_call_ids.remove(call_id)
            link.refund_credit(flow)
            if rest_bytes:
                self._write_frame(call_id, FrameKind.DISCARD, b"")
        self.handle_sent(call_id)

    def discard_message(self, call_id: int) -> None:
        """Stop sending a message, if a part of it is still queued."""
        if self._outgoing.pop(call_id, None):
            self._write_frame(call_id, FrameKind.DISCARD, b"")

    def get_progress_time(self, call_id: int) -> float:
        """Return when the queue that holds a message of `call_id` last moved, or 0."""
        if call_id in self._outgoing or call_id in self._paced_call_ids:
            return self._last_send_time
        return self._last_fragment_time if call_id in self._incoming else 0.0

    def get_delivery_time(self) -> float:
        """Return when a backlog that delays all messages last advanced in either direction."""
        return max(self._last_delivery_time, self._last_fragment_time)

    def is_receiving(self) -> bool:
        """Return whether a large message is incomplete, and has lately advanced."""
        return (
            bool(self._incoming) or self._has_partial_record
        ) and self.loop.time() < self._last_fragment_time + ARRIVAL_TIMEOUT_SECONDS

    def close(self, reason: str) -> None:
        self.close_reason = self.close_reason or reason
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._schedule_tick()
        self._set_fragment_size(FRAGMENT_BYTES)
        if self._handshake:
            self._write_frame(0, FrameKind.HANDSHAKE, self._handshake.build_hello())

    def connection_lost(self, exc: Exception | None) -> None:
        self.close_reason = self.close_reason or f"connection lost ({exc or 'closed by the peer'})"
        self._tick_timer.cancel()
        self._outgoing.clear()
        self._incoming.clear()
        self._frame_remaining_bytes = 0
        self._is_writable.set()
        self.handshake_finished.set()

    def pause_writing(self) -> None:
        self._is_writable.clear()

    def resume_writing(self) -> None:
        self._is_writable.set()
        self._write_fragments()

    def get_buffer(self, sizehint: int) -> memoryview:
        if not self._frame_remaining_bytes:
            return receive_buffer.view
        # With the next frame's header, which saves a system call per fragment.
        max_bytes = self._frame_remaining_bytes + FRAME_HEADER.size
        return self._incoming[self._frame_call_id].view_free_space(max_bytes)

    def buffer_updated(self, nbytes: int) -> None:
        payload_bytes = min(nbytes, self._frame_remaining_bytes)
        rest = self.get_buffer(nbytes)[payload_bytes:nbytes]
        self._consume_input(payload_bytes, rest)

    def data_received(self, data: memoryview) -> None:
        """Take decrypted input from a `TlsStream`."""
        self._consume_input(0, data)

    def record_arrival(self, missing_bytes: int) -> None:
        """Note progress that a `TlsStream` can decrypt only after `missing_bytes` more.

        The kernel collects those, unless they outlast a tick, because progress must be visible.
        """
        self._has_partial_record, self._silent_tick_count = missing_bytes > 0, 0
        self._last_fragment_time = self.loop.time()
        self._is_record_slow &= self._has_partial_record
        self._set_threshold(0 if self._is_record_slow else missing_bytes)

    def _set_threshold(self, byte_count: int) -> None:
        if byte_count != self._threshold_bytes and not self._transport.is_closing():
            self._threshold_bytes = byte_count
            set_read_threshold(self._transport.get_extra_info("socket"), byte_count)

    def _consume_input(self, stored_bytes: int, rest: memoryview) -> None:
        """Count `stored_bytes` that are already in the current message, then parse `rest`."""
        try:
            if stored_bytes:
                self._advance_frame(stored_bytes)
            while rest and self.close_reason is None:
                parse = self._copy_payload if self._frame_remaining_bytes else self._parse_header
                rest = parse(rest)
        except VerificationError as error:
            self.close(f"peer rejected: {error}")
        if self._handshake is None:
            self._silent_tick_count = 0

    def _parse_header(self, view: memoryview) -> memoryview:
        """Consume `view` up to the end of a frame's header, and return the rest."""
        missing_bytes = FRAME_HEADER.size - len(self._partial_header)
        self._partial_header += view[:missing_bytes]
        if len(view) >= missing_bytes:
            header, self._partial_header = self._partial_header, b""
            self._start_frame(*FRAME_HEADER.unpack(header))
        return view[missing_bytes:]

    def _start_frame(self, size: int, call_id: int, kind: int) -> None:
        if self._handshake and (kind != FrameKind.HANDSHAKE or size > MAX_HANDSHAKE_BYTES):
            raise VerificationError("the first frames are not a roundledger peer handshake")
        if kind == FrameKind.ANNOUNCE:
            self._incoming[call_id] = _IncomingMessage(size)
            self._last_fragment_time = self.loop.time()
            self.handle_announcement(size)
            return
        if (message := self._incoming.get(call_id)) is None:
            message = self._incoming[call_id] = _IncomingMessage(min(size, SMALL_MESSAGE_BYTES))
        if size > message.total_bytes - message.received_bytes:
            raise VerificationError(f"a frame of {size} bytes exceeds its message's size")
        self._frame_call_id, self._frame_kind, self._frame_remaining_bytes = call_id, kind, size
        if not size:
            self._advance_frame(0)

    def _copy_payload(self, view: memoryview) -> memoryview:
        """Consume `view` up to the end of the current frame, and return the rest."""
        part = view[: self._frame_remaining_bytes]
        self._incoming[self._frame_call_id].view_free_space(len(part))[:] = part
        self._advance_frame(len(part))
        return view[len(part) :]

    def _advance_frame(self, byte_count: int) -> None:
        message = self._incoming[self._frame_call_id]
        message.received_bytes += byte_count
        self._frame_remaining_bytes -= byte_count
        if message.total_bytes > byte_count:
            self._last_fragment_time = self.loop.time()
        if not self._frame_remaining_bytes and self._frame_kind != FrameKind.FRAGMENT:
            del self._incoming[self._frame_call_id]
            data = message.data[: message.received_bytes]
            if self._handshake:
                self._continue_handshake(self._handshake, data)
            elif self._frame_kind == FrameKind.RECORD_KEY:
                self.handle_record_key(bytes(data))
            elif self._frame_kind < FrameKind.FRAGMENT:
                self.handle_message(self._frame_call_id, self._frame_kind, data)
            elif self._frame_kind == FrameKind.PING and self._frame_call_id:
                self._write_frame(0, FrameKind.PING, b"")

    def _continue_handshake(self, handshake: Handshake, data: Buffer) -> None:
        if (message := handshake.receive_message(data)) is not None:
            self._write_frame(0, FrameKind.HANDSHAKE, message)
        else:
            self._handshake, self._peer_name = None, handshake.peer_name
            self.handshake_finished.set()

    def _write_frame(self, call_id: int, kind: FrameKind, *parts: Buffer) -> None:
        if self.close_reason is None and not self._transport.is_closing():
            payload_bytes = sum(map(len, parts))
            buffers = [FRAME_HEADER.pack(payload_bytes, call_id, kind), *filter(None, parts)]
            # Each buffer is at least one TLS record, and for each record both ends release the
            # interpreter lock. A busy thread then keeps it for a switch interval.
            if payload_bytes <= len(parts) * SMALL_MESSAGE_BYTES:
                buffers = [b"".join(buffers)]
            self._transport.writelines(buffers)
            self._idle_tick_count = 0

    def _continue_writing(self) -> None:
        self._is_write_scheduled = False
        self._write_fragments()

    def _write_fragments(self) -> None:
        written_bytes = 0
        while written_bytes < _MAX_BYTES_PER_ITERATION:
            if not self._is_writable.is_set() or self._is_write_scheduled or not self._outgoing:
                return
            self._last_send_time = self.loop.time()
            call_id, (kind, rest) = next(iter(self._outgoing.items()))
            fragment = take_bytes(rest, self._fragment_bytes)
            written_bytes += sum(map(len, fragment))
            if rest:
                self._write_frame(call_id, FrameKind.FRAGMENT, *fragment)
            else:
                del self._outgoing[call_id]
                self._write_frame(call_id, kind, *fragment)
                self.handle_sent(call_id)
        self._is_write_scheduled = True
        self.loop.call_soon(self._continue_writing)

    def _schedule_tick(self) -> None:
        """All connections tick together, because waking an idle process costs the most."""
        tick_time = (round(self.loop.time() / self._tick_seconds) + 1) * self._tick_seconds
        self._tick_timer = self.loop.call_at(tick_time, self._check_silence)

    def _set_fragment_size(self, byte_count: int) -> None:
        """Unsent bytes must wait in `_outgoing`, where small messages can pass them."""
        self._fragment_bytes = byte_count
        self._transport.set_write_buffer_limits(high=byte_count // 4)
        limit_unsent_bytes(self._transport.get_extra_info("socket"), byte_count)

    def _observe_delivery(self) -> None:
        """On a full link, a fragment can take longer than a call's timeout to leave the kernel."""
        if (tcp_socket := self._transport.get_extra_info("socket")) is None:
            return  # A TLS transport drops it one iteration before `connection_lost`.
        before, after = self._tick_statistics, read_statistics(tcp_socket)
        self._has_large_output = bool(after and after.unsent_bytes) or (
            self.loop.time() < self._last_send_time + self._settings.silence_timeout_ms / 1000
        )
        self._tick_statistics = after if self._has_large_output else None
        if after and after.unsent_bytes and self._delivery.has_advanced(tcp_socket):
            self._last_send_time = self._last_delivery_time = self.loop.time()
        if before and after:
            delivered_bytes = after.acknowledged_bytes - before.acknowledged_bytes
            self.handle_delivery(after, delivered_bytes, self._tick_seconds)
            byte_count = delivered_bytes // _FRAGMENTS_PER_TICK
            if not (before.unsent_bytes and after.unsent_bytes):  # The link may be faster.
                byte_count = max(byte_count, self._fragment_bytes)
            byte_count = min(FRAGMENT_BYTES, max(SMALL_MESSAGE_BYTES, byte_count))
            if byte_count != self._fragment_bytes:
                self._set_fragment_size(byte_count)

    def _check_silence(self) -> None:
        # Counting ticks instead of time keeps a pause of this process from closing connections.
        self._silent_tick_count += 1
        if self._silent_tick_count > _TICKS_PER_SILENCE_TIMEOUT:
            self.close(f"no data for silence_timeout_ms={self._settings.silence_timeout_ms}")
            return
        self._is_record_slow = self._has_partial_record
        self._set_threshold(0)
        is_overdue = self._silent_tick_count == _PING_REQUEST_TICKS
        if self._handshake is None and (is_overdue or self._idle_tick_count + 1 >= _MAX_GAP_TICKS):
            self._write_frame(_PING_REQUEST_CALL_ID if is_overdue else 0, FrameKind.PING, b"")
        self._idle_tick_count += 1
        if self._has_large_output:
            self._observe_delivery()
        self._schedule_tick()
