"""Division of a node's outgoing link by priority. See journal/link-priorities.md.

TCP divides a link by connection, so a crowd of downloads would displace the few connections that
carry rounds and consensus. Here, downloads take turns at a total rate that leaves no queue on the
link, and pause for as long as the link needs for the bytes that take no turns.
"""

import asyncio
import math
import random
import socket
from collections import Counter, OrderedDict, deque
from dataclasses import dataclass, field

from roundledger.network.address_history import AddressHistory, PathSample
from roundledger.network.congestion import (
    INTERVAL_SECONDS,
    KIBIBYTE,
    MIN_BYTES_PER_SECOND,
    FlowSample,
    RateController,
    TcpStatistics,
    is_congested,
    read_statistics,
    reduce_samples,
)
from roundledger.network.relay_monitor import RelayMonitor
from roundledger.protocol.replies import QueuedError
from roundledger.protocol.rpc import Priority

# Of a configured rate. The rest is for packet headers and the machine's other nodes.
CONFIGURED_RATE_FRACTION = 0.9
# A turn takes this much of the link's time, and all running transfers get one per interval.
TURN_SECONDS = 0.004
MIN_TURN_BYTES = 8 * KIBIBYTE
# A client delays its acknowledgement of fewer by 40 ms, which would look like a queue.
MIN_TURN_SEGMENTS = 2
MAX_TURN_BYTES = 256 * KIBIBYTE
# Unused time stays available this long, which absorbs the event loop's timer granularity.
BURST_SECONDS = 0.005
# Lower priorities keep one part in this many, so that their transfers never time out.
RESERVED_SHARE_DIVISOR = 8
MAX_DEBT_SECONDS = 1
MAX_IDLE_DEBT_SECONDS = 0.025
MIN_RUNNING_COUNT = 4
# At the lowest estimate, slow clients may be the cause, and only another address can show that.
MAX_PROBING_ADDRESS_COUNT = 16
# Shorter than a client's timeout. After half to all of it, a transfer is told when to return.
MAX_QUEUE_WAIT_MS = 5_000
# The further wait while the rate is unknown, in which an estimate can grow a hundredfold.
MAX_GROWTH_WAIT_MS = 4_000
MIN_RETRY_AFTER_MS = 1_000
MAX_RETRY_AFTER_MS = 30_000
MAX_SAMPLE_COUNT = 32
# The samples show a burst for this many further intervals.
DISTURBED_INTERVAL_COUNT = 3
# The link is full while this many transfers wait for it, and its rate is known.
MIN_FULL_TRANSFER_COUNT = 4
# Fewer transfers of a lone address may be one client, which waits for its own line.
MIN_FULL_TRANSFER_COUNT_OF_ONE_ADDRESS = 24
# Deltas start faster than the link sends them by this factor, because a host may be slower.
START_RATE_GAIN = 1.1


class Flow:
    """A connection that takes turns."""

    __slots__ = ("_socket", "address", "base_rtt_us", "credit_bytes", "min_turn_bytes")

    def __init__(self, address: str, tcp_socket: socket.socket) -> None:
        self.address = address
        # Granted, and not yet sent.
        self.credit_bytes = 0
        self.min_turn_bytes = MIN_TURN_BYTES
        self._socket = tcp_socket
        # The lowest smoothed value, because the lowest sample would take jitter for a queue.
        self.base_rtt_us = math.inf
        self.read_statistics()

    def read_statistics(self) -> TcpStatistics | None:
        if statistics := read_statistics(self._socket):
            self.base_rtt_us = min(self.base_rtt_us, statistics.smoothed_rtt_us)
            self.min_turn_bytes = max(MIN_TURN_BYTES, MIN_TURN_SEGMENTS * statistics.segment_bytes)
        return statistics

    def detect_congestion(self, before: TcpStatistics | None, recent_bytes: int) -> bool | None:
        """A system without statistics shows no congestion."""
        if before is None:
            return False
        after = self.read_statistics()
        return after and is_congested(before, after, self.base_rtt_us, recent_bytes)


@dataclass
class _Interval:
    granted_bytes: int = 0
    repaid_bytes: int = 0
    incoming_bytes: int = 0
    has_waited: bool = False
    flow_bytes: Counter[Flow] = field(default_factory=Counter)
    # Of the first flows to get a turn, from before that turn.
    statistics: dict[Flow, TcpStatistics | None] = field(default_factory=dict)

    @property
    def sent_bytes(self) -> int:
        return self.granted_bytes + self.repaid_bytes


class _TurnQueue:
    """Round-robin by address, so that many connections gain an address nothing."""

    def __init__(self) -> None:
        self.size = 0
        self._waiters: OrderedDict[str, deque[tuple[Flow, asyncio.Future[None]]]] = OrderedDict()

    def add_waiter(self, flow: Flow, granted: asyncio.Future[None]) -> None:
        self._waiters.setdefault(flow.address, deque()).append((flow, granted))
        self.size += 1

    def remove_waiter(self, flow: Flow, granted: asyncio.Future[None]) -> None:
        """Waiters leave in the order of their timeouts, so the search is short."""
        if (flow, granted) in (waiters := self._waiters.get(flow.address, deque())):
            waiters.remove((flow, granted))
            self.size -= 1
            if not waiters:
                del self._waiters[flow.address]

    def count_addresses(self) -> int:
        return len(self._waiters)

    def advance_to_new_address(self, other: "_TurnQueue") -> bool:
        """Return whether the next address is absent from `other`. If not, it goes to the end."""
        if (address := next(iter(self._waiters))) not in other._waiters:
            return True
        self._waiters.move_to_end(address)
        return False

    def pop_waiter(self) -> tuple[Flow, asyncio.Future[None]]:
        address, waiters = self._waiters.popitem(last=False)
        waiter = waiters.popleft()
        if waiters:
            self._waiters[address] = waiters
        self.size -= 1
        return waiter


class _PriorityQueues:
    def __init__(self) -> None:
        self.running, self.queued = _TurnQueue(), _TurnQueue()
        self.started_count = 0

    @property
    def size(self) -> int:
        return self.running.size + self.queued.size


class LinkScheduler:
    """With `bytes_per_second`, every priority takes turns. Without it, only downloads do.

    Small messages and requests between nodes never wait. Their senders call `charge_bytes`.
    """

    def __init__(self, bytes_per_second: float | None = None) -> None:
        self._configured_rate = bytes_per_second and CONFIGURED_RATE_FRACTION * bytes_per_second
        self._total_rate = self._configured_rate
        self._controller = RateController()
        self._history = AddressHistory()
        self.relays = RelayMonitor()
        self._next_start_time = 0.0
        # By participant index, since the link was last idle.
        self._start_times: dict[int, float] = {}
        self._queues = {priority: _PriorityQueues() for priority in Priority}
        self._free_time = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._turn_count = 0
        # Sent without a turn, and not yet paid for by a pause of the others.
        self._debt_bytes = 0.0
        self._interval = _Interval()
        # The oldest first.
        self._earlier_intervals = deque([_Interval()], maxlen=DISTURBED_INTERVAL_COUNT)
        # While it is clear, an interval would change nothing, so `run` sets no timer.
        self._is_active = asyncio.Event()

    @property
    def bytes_per_second(self) -> float:
        return self._configured_rate or self._controller.bytes_per_second

    def divide_rate(self, process_count: int) -> None:
        self._configured_rate = self._total_rate and self._total_rate / process_count

    def is_paced(self, priority: Priority) -> bool:
        """An estimated rate can be too low, so it never limits what rounds need."""
        return priority >= Priority.JOINING or bool(self._configured_rate)

    def charge_bytes(self, byte_count: int) -> None:
        self._debt_bytes += byte_count
        if self._debt_bytes > self.bytes_per_second * MAX_IDLE_DEBT_SECONDS:
            self._is_active.set()

    def expect_bytes(self, byte_count: int) -> None:
        """Note a peer's message, behind which the acknowledgements of clients will queue."""
        self._interval.incoming_bytes += byte_count
        self._is_active.set()

    def count_waiting_transfers(self) -> int:
        return sum(queues.size for queues in self._queues.values())

    def describe_overload(self) -> str | None:
        """Return a message for operators if transfers are waiting for a full link."""
        now = asyncio.get_running_loop().time()
        if self.relays.is_link_full(now) and (relay_rate := self.relays.get_link_rate(now)):
            return (
                f"its link, or those of most of its group, is full of uploads and their relays, "
                f"of which it sends about {8e-6 * relay_rate:.0f} Mbit/s"
            )
        min_count = MIN_FULL_TRANSFER_COUNT
        addresses = {flow.address for item in self._earlier_intervals for flow in item.flow_bytes}
        if len(addresses) == 1 and not self._configured_rate:
            min_count = MIN_FULL_TRANSFER_COUNT_OF_ONE_ADDRESS
        if not self._is_rate_known() or (count := self.count_waiting_transfers()) < min_count:
            return None
        return (
            f"its outgoing link is full at about {8e-6 * self.bytes_per_second:.0f} Mbit/s, and "
            f"{count} transfers wait for it; rounds go first"
        )

    async def run(self) -> None:
        while True:
            await self._is_active.wait()
            await asyncio.sleep(INTERVAL_SECONDS)
            self._finish_interval()
            if not (
                self._debt_bytes
                or self.count_waiting_transfers()
                or self._controller.was_recently_congested
                or any(item.sent_bytes or item.incoming_bytes for item in self._earlier_intervals)
            ):
                self._is_active.clear()

    async def wait_for_admission(self, flow: Flow, priority: Priority) -> None:
        """Wait until one more transfer can get a useful rate, or raise `QueuedError`."""
        queues = self._queues[priority]
        started_count, loop = queues.started_count, asyncio.get_running_loop()
        # A crowd that is refused at once would return at once, with a burst of handshakes.
        wait_seconds = random.uniform(0.5, 1) * MAX_QUEUE_WAIT_MS / 1000
        end_time = loop.time() + wait_seconds + MAX_GROWTH_WAIT_MS / 1000
        timer: asyncio.TimerHandle

        def expire_if_full() -> None:
            nonlocal timer
            if self._is_rate_known() or loop.time() >= end_time:
                timeout.reschedule(loop.time())
            else:  # The rate is probably growing, so the queue will soon be empty.
                timer = loop.call_later(INTERVAL_SECONDS, expire_if_full)

        timer = loop.call_later(wait_seconds, expire_if_full)
        try:
            async with asyncio.timeout(None) as timeout:
                await self._wait_for_turn(flow, queues.queued)
        except TimeoutError:
            wait_count = queues.queued.size / (1 + queues.started_count - started_count)
            retry_after_ms = max(MIN_RETRY_AFTER_MS, int(wait_count * MAX_QUEUE_WAIT_MS))
            raise QueuedError(
                f"this node's link is full, and {queues.queued.size} other downloads wait for it",
                retry_after_ms=min(MAX_RETRY_AFTER_MS, retry_after_ms),
            ) from None
        finally:
            timer.cancel()
        queues.started_count += 1

    async def wait_for_start(self, participant_index: int, byte_count: int) -> None:
        """Start hosts' deltas one by one on a full link, so that the first ones can upload early.

        Only a participant's first download of a burst delays others.
        """
        now, max_seconds = asyncio.get_running_loop().time(), MAX_QUEUE_WAIT_MS / 1000
        if not (rate := self.relays.get_link_rate(now) or self._configured_rate):
            return
        if self._next_start_time < now:
            self._start_times.clear()
        if (start_time := self._start_times.get(participant_index)) is None:
            start_time = min(max(now, self._next_start_time), now + max_seconds)
            self._start_times[participant_index] = start_time
            self._next_start_time = start_time + byte_count / (START_RATE_GAIN * rate)
        if start_time > now + BURST_SECONDS:
            await asyncio.sleep(start_time - now)

    async def acquire_bytes(self, flow: Flow, priority: Priority, max_bytes: int) -> int:
        """Wait for a turn, and return how many of `max_bytes` to send now."""
        if not flow.credit_bytes:
            await self._wait_for_turn(flow, self._queues[priority].running)
        byte_count = min(max_bytes, flow.credit_bytes)
        flow.credit_bytes -= byte_count
        return byte_count

    def refund_credit(self, flow: Flow) -> None:
        """Call it at the end of a transfer, whose last turn may be mostly unused."""
        if credit_bytes := flow.credit_bytes:
            flow.credit_bytes = 0
            self._interval.granted_bytes -= credit_bytes
            self._free_time -= credit_bytes / self.bytes_per_second
            self._grant_turns()

    def _is_rate_known(self) -> bool:
        return bool(self._configured_rate) or self._controller.was_recently_congested

    async def _wait_for_turn(self, flow: Flow, queue: _TurnQueue) -> None:
        granted = asyncio.get_running_loop().create_future()
        queue.add_waiter(flow, granted)
        self._is_active.set()
        if self._timer is None:
            self._grant_turns()
        try:
            await granted
        except asyncio.CancelledError:
            queue.remove_waiter(flow, granted)
            raise

    def _grant_turns(self) -> None:
        if self._timer:
            self._timer.cancel()
        loop, self._timer = asyncio.get_running_loop(), None
        now = loop.time()
        self._free_time = max(self._free_time, now - BURST_SECONDS)
        while waiting := [queues for queues in self._queues.values() if queues.size]:
            if self._free_time > now:
                self._interval.has_waited = True
                self._timer = loop.call_at(max(self._free_time, now + 0.001), self._grant_turns)
                return
            self._turn_count += 1
            self._grant_turn(waiting[self._select_rank(len(waiting))])

    def _select_rank(self, waiting_count: int) -> int:
        """Each priority passes one in `RESERVED_SHARE_DIVISOR` of its turns on to the next."""
        rank, count = 0, self._turn_count
        while rank + 1 < waiting_count and count % RESERVED_SHARE_DIVISOR == 0:
            rank, count = rank + 1, count // RESERVED_SHARE_DIVISOR
        return rank

    def _grant_turn(self, queues: _PriorityQueues) -> None:
        """A transfer that waits for its own client is in no queue, so it excludes nobody."""
        rate, running_count = self.bytes_per_second, queues.running.size
        max_count = max(MIN_RUNNING_COUNT, rate / self._controller.transfer_bytes_per_second)
        is_probing = not self._configured_rate and rate < 2 * MIN_BYTES_PER_SECOND
        max_address_count = MAX_PROBING_ADDRESS_COUNT if is_probing else max_count
        # Addresses take turns, so a new one gets a useful rate beside another's many transfers.
        has_room = queues.queued.size and (
            running_count < max_count
            or (
                queues.running.count_addresses() + 1 < max_address_count
                and queues.queued.advance_to_new_address(queues.running)
            )
        )
        flow, granted = (queues.queued if has_room else queues.running).pop_waiter()
        if granted.done():
            return
        turn_bytes = int(rate * min(TURN_SECONDS, INTERVAL_SECONDS / (running_count + 1)))
        turn_bytes = min(MAX_TURN_BYTES, max(flow.min_turn_bytes, turn_bytes))
        repaid_bytes = int(min(self._debt_bytes, (RESERVED_SHARE_DIVISOR - 1) * turn_bytes))
        self._debt_bytes -= repaid_bytes
        self._free_time += (turn_bytes + repaid_bytes) / rate
        interval = self._interval
        interval.granted_bytes += turn_bytes
        interval.repaid_bytes += repaid_bytes
        interval.flow_bytes[flow] += turn_bytes
        if len(interval.statistics) < MAX_SAMPLE_COUNT and flow not in interval.statistics:
            interval.statistics[flow] = flow.read_statistics()
        flow.credit_bytes += turn_bytes
        granted.set_result(None)

    def _finish_interval(self) -> None:
        rate, current, earlier = self.bytes_per_second, self._interval, self._earlier_intervals
        if not self._configured_rate:
            # The bytes of the current interval have had no time to show anything.
            results = {
                flow: flow.detect_congestion(statistics, current.flow_bytes[flow])
                for flow, statistics in earlier[-1].statistics.items()
            }
            self._history.add_samples(
                PathSample(result, flow.address, flow.base_rtt_us)
                for flow, result in results.items()
                if result is not None
            )
            samples = [
                FlowSample(flow.address, earlier[-1].flow_bytes[flow], result)
                for flow, result in results.items()
            ]
            self._controller.observe_interval(
                [False] if self._history.is_link_clear() else reduce_samples(samples),
                current.sent_bytes,
                is_limiting=current.has_waited,
                is_for_hosts=not self._queues[Priority.BULK].size,
                is_disturbed=any(
                    max(item.repaid_bytes, item.incoming_bytes) > rate * INTERVAL_SECONDS / 2
                    for item in (*earlier, current)
                ),
            )
        unused_bytes = max(0, rate * INTERVAL_SECONDS - current.sent_bytes)
        self._debt_bytes = min(rate * MAX_DEBT_SECONDS, max(0, self._debt_bytes - unused_bytes))
        earlier.append(current)
        self._interval = _Interval()
