"""Gives hosts turns to upload while the group cannot store their payloads as fast as they come.

TCP would share a full link among all uploads and their relays, so that all of them end late.
See journal/upload-admission.md.
"""

import asyncio
import bisect
import math
import zlib
from collections import deque
from collections.abc import Hashable
from typing import NamedTuple

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.contributions import Header
from roundledger.protocol.replies import QueuedError
from roundledger.server.caching import LruCache

# For a smaller payload, the request for a turn would cost about as much as the payload.
MIN_QUEUED_PAYLOAD_BYTES = 64 * 1024
# A quorum write should take at most the greater of these. A slower one shows congestion.
MIN_TARGET_DELAY_MS = 500
TARGET_DELAY_ROUND_FRACTION = 1 / 20
CONGESTION_MEMORY_ROUNDS = 2
# Turns are faster than writes by this factor, so that the write rate can grow.
TURN_RATE_GAIN = 1.5
# The factor while writes take less than this share of the target delay.
FAST_TURN_RATE_GAIN = 8
FAST_WRITE_FRACTION = 1 / 4
# The backlog may always hold this many payloads, so that the link never waits for a host.
MIN_BACKLOG_PAYLOAD_COUNT = 2
# The write rate is a moving average over this many full backlogs.
RATE_MEMORY_BACKLOGS = 2
# A host asks another member after this share of its expected wait here, so that none idles.
EXPECTED_WAIT_FRACTION = 1 / 8
MIN_WAIT_MS = 100
# The event loop is full while this many new updates within this time have waited this long. A host
# can lengthen the queue of its own address, but each key has one new update per stripe.
MIN_DELAYED_UPLOAD_COUNT = 64
DELAYED_UPLOAD_MEMORY_MS = 400
MIN_QUEUE_DELAY_MS = 150
# A turn within this share of the target delay shows no queue: requests coincide on idle links too.
LONG_WAIT_FRACTION = 1 / 8
MAX_REMEMBERED_TURN_COUNT = 16_384


class _Rank(NamedTuple):
    """The same on every aggregator and for every stripe, so that whole updates finish in turn."""

    # A host that takes turns and sends nothing delays others only once per stripe.
    is_repeated: bool
    round_number: int
    # Differs by round, so that no host is always last.
    draw: int
    executor_index: int
    host_index: int
    stripe_index: int


def _rank_upload(header: Header, stripe_index: int) -> _Rank:
    slot = header.slot
    draw = zlib.crc32(slot.base_digest + b"%d" % header.executor_index)
    indexes = header.executor_index, slot.host_index, stripe_index
    return _Rank(False, slot.round_number, draw, *indexes)


class UploadAdmission:
    """One process's undecided quorum writes, their rate, and the hosts that wait for a turn.

    A turn reserves nothing: it only delays the next one. So a slow host excludes nobody.
    """

    def __init__(self) -> None:
        self.backlog_bytes = 0
        self._round_ms = 0
        self._payload_bytes = 1
        # The start and the size of each undecided write, the oldest first.
        self._writes: dict[Hashable, tuple[int, int]] = {}
        # Moving sums of the durable bytes, and of the time during which a write was undecided.
        self._written_bytes = self._busy_ms = 0.0
        self._busy_start_ms = 0
        self._is_write_fast = False
        self._congestion_end_ms = self._last_turn_ms = self._delay_end_ms = -math.inf
        # The first and the latest wait of the present series.
        self._first_wait_ms = self._last_wait_ms = -math.inf
        self._delayed_times_ms = deque(
            [-math.inf] * MIN_DELAYED_UPLOAD_COUNT, MIN_DELAYED_UPLOAD_COUNT
        )
        self._ranks: list[_Rank] = []
        self._waiters: dict[_Rank, asyncio.Future[bool]] = {}
        self._served_ranks: LruCache[_Rank, bool] = LruCache(MAX_REMEMBERED_TURN_COUNT)
        self._timer: asyncio.TimerHandle | None = None

    def update_parameters(self, payload_bytes: int, round_ms: int) -> None:
        """Call this for each upload. Stripes differ slightly, and the owner can amend rounds."""
        self._payload_bytes, self._round_ms = max(self._payload_bytes, payload_bytes), round_ms

    def start_write(self, write_id: Hashable, byte_count: int) -> None:
        now_ms = get_monotonic_ms()
        if not self._writes:
            self._busy_start_ms = now_ms
        self._writes[write_id] = now_ms, byte_count
        self.backlog_bytes += byte_count

    def finish_write(self, write_id: Hashable, *, is_durable: bool) -> None:
        now_ms, (start_ms, byte_count) = get_monotonic_ms(), self._writes[write_id]
        if is_durable:  # The time of an outage says nothing about the links.
            if self._has_slow_write():
                self._record_congestion()
            max_fast_ms = FAST_WRITE_FRACTION * self._get_target_delay_ms()
            self._is_write_fast = now_ms - start_ms < max_fast_ms
            memory_bytes = RATE_MEMORY_BACKLOGS * self._compute_max_backlog_bytes()
            retention = max(0, 1 - byte_count / memory_bytes)
            self._written_bytes = retention * self._written_bytes + byte_count
            self._busy_ms = retention * self._busy_ms + now_ms - self._busy_start_ms
        del self._writes[write_id]
        self.backlog_bytes -= byte_count
        self._busy_start_ms = now_ms
        if self._waiters:
            self._grant_turns()

    def is_congested(self) -> bool:
        """Return whether hosts should ask for a turn before they send a payload."""
        return get_monotonic_ms() < self._congestion_end_ms or self._has_slow_write()

    def is_overloaded(self) -> bool:
        """Return whether a write or a host is waiting for too long now."""
        return self._has_slow_write() or self.is_delaying_uploads()

    def is_delaying_uploads(self) -> bool:
        """Return whether a host waits for its first turn, or may still be using a late one."""
        is_waiting = bool(self._ranks) and not self._ranks[0].is_repeated
        return is_waiting or self._is_backlogged() or get_monotonic_ms() < self._delay_end_ms

    def _is_backlogged(self) -> bool:
        """The queue has ended once its last update is written, and no other has followed."""
        now_ms, times_ms = get_monotonic_ms(), self._delayed_times_ms
        if now_ms >= times_ms[0] + DELAYED_UPLOAD_MEMORY_MS:
            return False
        oldest_ms, _ = next(iter(self._writes.values()), (now_ms, 0))
        return oldest_ms < times_ms[-1] + MIN_QUEUE_DELAY_MS

    def record_queue_delay(self, delay_ms: int) -> None:
        """Note how long a new update waited for this process."""
        if delay_ms >= MIN_QUEUE_DELAY_MS:
            self._delayed_times_ms.append(get_monotonic_ms())

    def count_waiting_uploads(self) -> int:
        return len(self._ranks)

    async def wait_for_turn(self, header: Header, stripe_index: int, timeout_ms: int) -> None:
        """Return when the host should send this stripe, or raise `QueuedError`.

        Also without congestion here, because all hosts of a congested member may have come.
        """
        if self._payload_bytes < MIN_QUEUED_PAYLOAD_BYTES:
            return  # Latency bounds the rate of such writes, so turns would keep it low.
        rank = _rank_upload(header, stripe_index)
        if self._served_ranks.get(rank):
            rank = rank._replace(is_repeated=True)
        self._end_wait(rank, is_granted=False)  # An earlier request for the same turn.
        loop = asyncio.get_running_loop()
        waiter = self._waiters[rank] = loop.create_future()
        bisect.insort(self._ranks, rank)
        self._grant_turns()
        if waiter.done():
            return
        start_ms = get_monotonic_ms()
        earlier_bytes = self.backlog_bytes + self._payload_bytes * bisect.bisect(self._ranks, rank)
        wait_ms = min(timeout_ms, EXPECTED_WAIT_FRACTION * earlier_bytes / self._get_bytes_per_ms())
        try:
            await asyncio.wait([waiter], timeout=max(MIN_WAIT_MS, wait_ms) / 1000)
        finally:
            if not waiter.done():
                self._end_wait(rank, is_granted=False)
        min_long_ms = max(MIN_WAIT_MS, LONG_WAIT_FRACTION * self._get_target_delay_ms())
        is_long = not waiter.result() or get_monotonic_ms() - start_ms >= min_long_ms
        if is_long and not rank.is_repeated:
            self._record_wait(start_ms)
        if not waiter.result():
            raise self.build_queued_error()
        if not rank.is_repeated:
            drain_ms = self._compute_max_backlog_bytes() / self._get_bytes_per_ms()
            self._delay_end_ms = get_monotonic_ms() + drain_ms

    def build_queued_error(self) -> QueuedError:
        return QueuedError(
            f"the links of this aggregator are full, and {len(self._ranks)} uploads wait for them",
            retry_after_ms=self._get_target_delay_ms() // 2,
        )

    def _record_congestion(self) -> None:
        self._congestion_end_ms = get_monotonic_ms() + CONGESTION_MEMORY_ROUNDS * self._round_ms

    def _record_wait(self, start_ms: int) -> None:
        """Turns keep writes fast, so a queue that outlasts the target shows congestion too."""
        if start_ms - self._last_wait_ms > self._get_target_delay_ms():
            self._first_wait_ms = start_ms
        self._last_wait_ms = get_monotonic_ms()
        if self._last_wait_ms - self._first_wait_ms > self._get_target_delay_ms():
            self._record_congestion()

    def _get_target_delay_ms(self) -> int:
        return max(MIN_TARGET_DELAY_MS, int(TARGET_DELAY_ROUND_FRACTION * self._round_ms))

    def _get_bytes_per_ms(self) -> float:
        if not self._written_bytes:
            return self._payload_bytes / self._get_target_delay_ms()
        return self._written_bytes / max(1, self._busy_ms)

    def _compute_max_backlog_bytes(self) -> float:
        delay_bytes = self._get_bytes_per_ms() * self._get_target_delay_ms()
        return max(delay_bytes, MIN_BACKLOG_PAYLOAD_COUNT * self._payload_bytes)

    def _has_slow_write(self) -> bool:
        if self._payload_bytes < MIN_QUEUED_PAYLOAD_BYTES or not self._writes:
            return False
        oldest_ms, _ = next(iter(self._writes.values()))
        return get_monotonic_ms() - oldest_ms > self._get_target_delay_ms()

    def _end_wait(self, rank: _Rank, *, is_granted: bool) -> None:
        if waiter := self._waiters.pop(rank, None):
            del self._ranks[bisect.bisect_left(self._ranks, rank)]
            waiter.set_result(is_granted)

    def _grant_turns(self) -> None:
        if self._timer:
            self._timer.cancel()
        now_ms, self._timer = get_monotonic_ms(), None
        while self._ranks and self.backlog_bytes < self._compute_max_backlog_bytes():
            gain = FAST_TURN_RATE_GAIN if self._is_write_fast else TURN_RATE_GAIN
            interval_ms = self._payload_bytes / (gain * self._get_bytes_per_ms())
            if (delay_ms := self._last_turn_ms + interval_ms - now_ms) > 1:
                loop = asyncio.get_running_loop()
                self._timer = loop.call_later(delay_ms / 1000, self._grant_turns)
                return
            # After an idle time, two turns start at once.
            self._last_turn_ms = max(self._last_turn_ms + interval_ms, now_ms - interval_ms)
            self._served_ranks.put(self._ranks[0], True)
            self._end_wait(self._ranks[0], is_granted=True)
