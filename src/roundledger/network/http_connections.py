"""Client connections: their count, their request rate and their deadlines."""

import asyncio
import math
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Awaitable, Callable
from email.utils import formatdate
from http import HTTPStatus

import httptools

from roundledger.network.connection_permits import ConnectionPermit
from roundledger.network.fair_share import AddressQuota, BodyShare, FairShare, TimeBudget
from roundledger.network.http_stream import (
    WRITE_CHUNK_BYTES,
    HttpStream,
    allocate_buffer,
)
from roundledger.network.link_scheduler import Flow, LinkScheduler
from roundledger.network.reply_reserve import ReplyReserve
from roundledger.network.scheduler import FairScheduler
from roundledger.network.settings import HttpSettings
from roundledger.network.sockets import limit_unsent_bytes, set_read_threshold
from roundledger.protocol.encoding import MEBIBYTE, Buffer
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Priority

DEFAULT_RETRY_AFTER_MS = 1000
# A request over the rate limit waits for the next second. Refusing it at once would cost as much
# as answering it, and would let the client send the next one sooner.
_RATE_WAIT_MS = 1500
# A body up to this size counts against `max_connections` alone.
BUFFER_BYTES = 2048
# Bodies up to this size have their own share, so that they never wait behind bulk transfers.
SMALL_BODY_BYTES = 64 * 1024
# A reply to a round's request up to this size never waits for the link.
MAX_URGENT_BYTES = 16 * 1024
# A backlog in the kernel is beyond any priority.
MAX_PACED_UNSENT_BYTES = 32 * 1024
# What an address's downloads may hold while other addresses have filled `max_download_bytes`.
OVERFLOW_BYTES_PER_ADDRESS = 256 * 1024
# Between these batches, the event loop serves other nodes and hands work to the disk.
ROUND_REQUESTS_PER_ITERATION = 32
READER_REQUESTS_PER_ITERATION = 16
ADDRESS_MS_PER_ITERATION = 5
# Receiving takes time too, so a long body takes a turn after each part of this size.
BODY_BYTES_PER_TURN = MEBIBYTE
BODY_TURNS_PER_ITERATION = 4
# The kernel collects this much of a longer body before it wakes the event loop.
READ_THRESHOLD_BYTES = 256 * 1024
# TLS may have read this much of the rest of a body, as a part of a record.
_MAX_UNDECRYPTED_BYTES = 17 * 1024
_STATUS_LINES = {item.value: f"HTTP/1.1 {item.value} {item.phrase}".encode() for item in HTTPStatus}


def _format_date_line() -> bytes:
    return b"Date: %b\r\n" % formatdate(usegmt=True).encode()


class TrafficClass:
    """The resources for which the requests of rounds and those of readers queue separately."""

    def __init__(self, settings: HttpSettings, requests_per_iteration: int) -> None:
        self.scheduler = FairScheduler(requests_per_iteration, ADDRESS_MS_PER_ITERATION)
        self.download_share = FairShare(settings.max_download_bytes)
        self.overflow_quota = AddressQuota(OVERFLOW_BYTES_PER_ADDRESS)
        self.reply_reserve = ReplyReserve(settings.max_download_bytes // 8)


class ClientLimits:
    """The state that all connections of one server share."""

    def __init__(self, settings: HttpSettings, link: LinkScheduler) -> None:
        self.settings = settings
        self.link = link
        self.connections: set[ClientConnection] = set()
        # Those that are closed, and whose requests are still being handled.
        self.abandoned_connections: set[ClientConnection] = set()
        # By address, in the order in which their latest replies ended. Some are busy again.
        self._idle_connections: defaultdict[str, OrderedDict[ClientConnection, None]] = defaultdict(
            OrderedDict
        )
        self.request_share = FairShare(settings.max_requests_per_second)
        self.upload_share = BodyShare(settings.max_upload_bytes)
        self.round_traffic = TrafficClass(settings, ROUND_REQUESTS_PER_ITERATION)
        self.reader_traffic = TrafficClass(settings, READER_REQUESTS_PER_ITERATION)
        self.small_body_share = BodyShare(settings.max_small_body_bytes)
        self.small_reply_reserve = ReplyReserve(settings.max_small_body_bytes // 8)
        self.json_share = TimeBudget(settings.max_json_ms_per_second)
        self.decoding_share = TimeBudget(settings.max_decoding_ms_per_second)
        self.body_scheduler = FairScheduler(BODY_TURNS_PER_ITERATION, ADDRESS_MS_PER_ITERATION)
        self.counters: Counter[str] = Counter()
        self.date_line = _format_date_line()

    async def run(self) -> None:
        """Start each rate window and enforce deadlines, which is cheaper than a timer each."""
        loop = asyncio.get_running_loop()
        while True:
            # Taken before the sleep, so that a pause of this process does not count as a stall.
            cutoff = loop.time()
            await asyncio.sleep(1)
            self.date_line = _format_date_line()
            self.request_share.release_all()
            self.json_share.release_all()
            self.decoding_share.release_all()
            for connection in [item for item in self.connections if item.deadline < cutoff]:
                connection.handle_timeout()

    def add_idle_connection(self, connection: "ClientConnection") -> None:
        idle = self._idle_connections[connection.address]
        idle[connection] = None
        idle.move_to_end(connection)

    def remove_idle_connection(self, connection: "ClientConnection") -> None:
        if idle := self._idle_connections.get(connection.address):
            idle.pop(connection, None)
            if not idle:
                del self._idle_connections[connection.address]

    def evict_idle_connection(self, address: str) -> bool:
        """Hosts that share an address leave idle connections behind at each failover."""
        while idle := self._idle_connections.get(address):
            self.remove_idle_connection(connection := next(iter(idle)))
            if connection.is_reusable and not connection.is_busy:
                self.counters["evicted_connections"] += 1
                connection.evict()
                return True
        return False

    async def wait_for_rate(self, address: str) -> None:
        if not await self.request_share.acquire(address, 1, timeout_ms=_RATE_WAIT_MS):
            raise self.build_limit_error(address, "max_requests_per_second")

    async def wait_for_decoding_time(self, address: str) -> None:
        if not await self.decoding_share.acquire(address, 0, timeout_ms=_RATE_WAIT_MS):
            raise self.build_limit_error(address, "max_decoding_ms_per_second")

    def build_limit_error(self, address: str, setting_name: str) -> UnavailableError:
        self.counters["throttled_requests"] += 1
        return UnavailableError(
            f"address {address} exceeds its share of "
            f"{setting_name}={getattr(self.settings, setting_name)}",
            retry_after_ms=DEFAULT_RETRY_AFTER_MS,
        )


class ClientConnection(HttpStream):
    """A connection and its current request, which `handle_request` answers."""

    def __init__(
        self,
        permit: ConnectionPermit,
        limits: ClientLimits,
        handle_request: Callable[["ClientConnection"], Awaitable[None]],
    ) -> None:
        super().__init__(BUFFER_BYTES)
        self.limits = limits
        self.address = permit.address
        # The event loop time after which the connection is aborted.
        self.deadline = math.inf
        # A request is being handled.
        self.is_busy = False
        self.traffic_class = limits.reader_traffic
        # That of the response.
        self.priority = Priority.STATUS
        self.has_sent_head = False
        self._flow: Flow | None = None
        self._permit = permit
        self._handle_request = handle_request
        self._task: asyncio.Task[None] | None = None
        # The part of the body that `read_body` awaits. Input goes there instead of to the parser.
        self._unread_body: memoryview | None = None
        self._turn_bytes = self._threshold_bytes = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.limits.connections.add(self)
        self._permit.abort_connection = self._abort_for_eviction
        self.deadline = self._compute_deadline(0)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._release_if_unused()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._unread_body[:BODY_BYTES_PER_TURN] if self._unread_body else self._read_view

    def buffer_updated(self, nbytes: int) -> None:
        if self._unread_body:
            self._advance_body(self._unread_body, nbytes)
        else:
            self.data_received(self._read_view[:nbytes])

    def data_received(self, data: Buffer) -> None:
        if unread := self._unread_body:
            byte_count = min(len(unread), len(data))
            unread[:byte_count], data = data[:byte_count], data[byte_count:]
            self._advance_body(unread, byte_count)
        if data and not (self.is_discarding_input or self.is_closed):
            self._parse_input(data)
            if self.is_busy:
                self._notify_waiter()
            elif self.has_head or self.parse_error is not None:
                self._task, self.is_busy = self.loop.create_task(self._serve_request()), True

    def abort(self) -> None:
        """Close without waiting for the client to read buffered output."""
        self.transport.abort()
        self.discard_input()

    def handle_timeout(self) -> None:
        if self._threshold_bytes:  # The bytes in the kernel may still postpone the deadline.
            self._set_threshold(0)
        else:
            self.limits.counters["timed_out_connections"] += 1
            self.abort()

    def evict(self) -> None:
        """Close an idle connection, and release its permit before the event loop reports that."""
        self.abort()
        self.is_closed = True
        self._release_if_unused()

    def is_abandoned(self, task: object) -> bool:
        """Tasks that the handler has started inherit its context, and may outlive the request."""
        return self.is_closed and task is self._task

    async def read_body(self, body_bytes: int) -> Buffer:
        """Return the request's body. A client below the minimum rate is disconnected."""
        start = self.take_body()
        if self.is_complete:
            return start
        body = self._unread_body = allocate_buffer(body_bytes)
        self.deadline, self._turn_bytes = self._compute_deadline(0), 0
        if body_bytes > READ_THRESHOLD_BYTES + _MAX_UNDECRYPTED_BYTES:
            self._set_threshold(READ_THRESHOLD_BYTES)
        self.data_received(start)
        try:
            if not start and self.get_header(b"expect").lower() == "100-continue":
                await self.write_buffers(b"HTTP/1.1 100 Continue\r\n\r\n")
            while not self.is_complete:
                self._check_input()
                if self._turn_bytes < BODY_BYTES_PER_TURN:
                    await self._wait_for_event()
                    continue
                await self.limits.body_scheduler.wait_for_turn(self.address)
                self._turn_bytes = 0
                self._resume_reading()
        finally:
            self._unread_body = None
        self.deadline = math.inf
        return body

    async def wait_for_link(self) -> None:
        """Queue behind other large responses, or raise `QueuedError`. Call it before the head."""
        link = self.limits.link
        if self.method != b"HEAD" and link.is_paced(self.priority):
            await link.wait_for_admission(self._get_flow(), self.priority)

    async def send_response(
        self, status: int, header_lines: bytes, body: Buffer, body_bytes: int | None = None
    ) -> None:
        """Send a response. If `body_bytes` exceeds `body`, `send_body` must send the rest."""
        if status != HTTPStatus.NOT_MODIFIED:
            header_lines += b"Content-Length: %d\r\n" % (body_bytes or len(body))
        if not (self.is_reusable and self.is_complete):
            self.is_reusable = False
            header_lines += b"Connection: close\r\n"
        self.has_sent_head = True
        head = b"%b\r\n%b%b\r\n" % (_STATUS_LINES[status], self.limits.date_line, header_lines)
        body = b"" if self.method == b"HEAD" else body
        if self.priority is not Priority.ROUND or len(body) > MAX_URGENT_BYTES:
            await self.send_body(body, head)
            return
        # One buffer is one TLS record.
        self._start_write([message := head + body])
        self.limits.link.charge_bytes(len(message))
        if self._is_writing_paused:
            self.deadline = self._compute_deadline(WRITE_CHUNK_BYTES)
            await self._wait_for_peer()
            self.deadline = math.inf

    async def send_body(self, data: Buffer, head: bytes = b"") -> None:
        """Send `data` at the client's pace. A client below the minimum rate is disconnected."""
        link = self.limits.link
        is_urgent = self.priority is Priority.ROUND and len(data) <= MAX_URGENT_BYTES
        is_paced = link.is_paced(self.priority) and not is_urgent
        while head or data:
            chunk_bytes = WRITE_CHUNK_BYTES
            if is_paced and data:
                chunk_bytes = await link.acquire_bytes(self._get_flow(), self.priority, len(data))
            chunk, data = data, b""
            if len(chunk) > chunk_bytes:
                view = memoryview(chunk)
                chunk, data = view[:chunk_bytes], view[chunk_bytes:]
            link.charge_bytes(len(head) if is_paced else len(head) + len(chunk))
            self.deadline = self._compute_deadline(WRITE_CHUNK_BYTES)
            await self.write_buffers(head, chunk)
            head, self.deadline = b"", math.inf

    def _abort_for_eviction(self) -> None:
        self.limits.counters["evicted_connections"] += 1
        self.abort()

    def _get_flow(self) -> Flow:
        if self._flow is None:
            self.verify_open()
            tcp_socket = self.transport.get_extra_info("socket")
            limit_unsent_bytes(tcp_socket, MAX_PACED_UNSENT_BYTES)
            self._flow = Flow(self.address, tcp_socket)
        return self._flow

    async def _serve_request(self) -> None:
        self.deadline = math.inf
        try:
            await self._handle_request(self)
        except ConnectionError:
            self.abort()
        self._task, self.is_busy = None, False
        if self._flow:
            self.limits.link.refund_credit(self._flow)
        if self.is_reusable:
            self.has_sent_head = False
            self.expect_message()
            self.deadline = self.loop.time() + self.limits.settings.idle_timeout_ms / 1000
            self.limits.add_idle_connection(self)
            return
        if self.is_complete and not self.is_discarding_input:
            self.transport.close()
        self.discard_input()
        self.deadline = self._compute_deadline(WRITE_CHUNK_BYTES if self.is_complete else 0)
        self._release_if_unused()

    def _advance_body(self, unread: memoryview, byte_count: int) -> None:
        self._unread_body = unread[byte_count:]
        max_threshold_bytes = max(0, len(self._unread_body) - _MAX_UNDECRYPTED_BYTES)
        if self._threshold_bytes > max_threshold_bytes:
            self._set_threshold(max_threshold_bytes)
        if self._unread_body:
            earned_seconds = byte_count / self.limits.settings.min_bytes_per_second
            self.deadline = min(self.deadline + earned_seconds, self._compute_deadline(0))
            self._turn_bytes += byte_count
            if self._turn_bytes >= BODY_BYTES_PER_TURN:
                self._pause_reading()
                self._notify_waiter()
        else:
            self.parser = httptools.HttpRequestParser(self)  # The old one still expects the body.
            self.is_complete = True
            self._notify_waiter()

    def _set_threshold(self, byte_count: int) -> None:
        self._threshold_bytes = byte_count
        if not self.is_closing():
            set_read_threshold(self.transport.get_extra_info("socket"), byte_count)

    def _compute_deadline(self, byte_count: int) -> float:
        """Allow one stall, plus the time that `byte_count` bytes take at the minimum rate."""
        settings = self.limits.settings
        allowance = settings.stall_timeout_ms / 1000 + byte_count / settings.min_bytes_per_second
        return self.loop.time() + allowance

    def _release_if_unused(self) -> None:
        # An abandoned long poll keeps its slot, or a client could leave any number behind.
        if self.is_closed and self.is_busy:
            self.limits.abandoned_connections.add(self)
        elif self.is_closed and self in self.limits.connections:
            self.limits.abandoned_connections.discard(self)
            self.limits.connections.remove(self)
            self.limits.remove_idle_connection(self)
            self._permit.release()
