"""Finds the rate at which a node's outgoing link is full. See journal/link-priorities.md.

A full link queues or drops the packets of nearly every connection, whereas a slow client affects
only those of its address. So the kernel's statistics of a few connections tell the two apart.
"""

import math
import socket
import struct
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

KIBIBYTE = 1024
INTERVAL_SECONDS = 0.1
INITIAL_BYTES_PER_SECOND = 1024 * KIBIBYTE
MIN_BYTES_PER_SECOND = 128 * KIBIBYTE
# The bounds of the rate that each running transfer should get. Further transfers wait.
MIN_TRANSFER_BYTES_PER_SECOND = 32 * KIBIBYTE
MAX_TRANSFER_BYTES_PER_SECOND = 256 * KIBIBYTE
MAX_QUEUE_DELAY_US = 12_000
MIN_BACKLOG_PROGRESS_BYTES = 8 * KIBIBYTE
# A connection with both stays on this machine. The load test's links have Ethernet's segments.
MIN_LOCAL_SEGMENT_BYTES = 16 * KIBIBYTE
MAX_LOCAL_RTT_US = 100
# More than the pings of a connection whose peer has stopped working.
MIN_DELIVERY_BYTES = KIBIBYTE
CONGESTED_FRACTION = 2 / 3
# The rate stops growing when the congested fraction exceeds its recent mean by this much.
CONGESTION_ONSET_FRACTION = 1 / 4
# One connection cannot show whether the link or its client is the bottleneck.
MIN_SAMPLE_COUNT = 2
# An address that gets this many times less than another is limited by its own line.
MAX_ADDRESS_BYTES_RATIO = 16
# The samples of this many intervals after a decrease still show the earlier rate.
FEEDBACK_INTERVAL_COUNT = 5
MEAN_INTERVAL_COUNT = 3
CONGESTION_MEMORY_SECONDS = 15
FIRST_DECREASE_FACTOR = 0.85
REPEATED_DECREASE_FACTOR = 0.7
# The increase per interval is this share of the distance from the last congested rate, below and
# above it. So the rate returns quickly, passes that value slowly, and then grows faster again.
RECOVERY_GAIN = 0.2
PROBING_GAIN = 0.1
# During a burst of other traffic, few samples check an increase.
MAX_DISTURBED_GAIN = 0.03
MIN_GAIN = 0.01
MAX_GAIN = 0.15
# Until the link is first full, while only hosts wait, whose first round depends on their weights.
STARTUP_GAIN = 0.6
# The samples that first show congestion are of the rate of this many intervals earlier.
STARTUP_LAG_INTERVAL_COUNT = 3
TRANSFER_RATE_GAIN = 0.01
# The kernel's smoothed round trip keeps this much of its value at each acknowledgement.
_RTT_RETENTION = 7 / 8
# Of Linux's `struct tcp_info`: snd_mss, rtt, total_retrans, bytes_acked, segs_in, notsent_bytes,
# min_rtt and dsack_dups.
_TCP_INFO = struct.Struct("=16xI48xI28xI16xQ12xIII64xI")


class TcpStatistics(NamedTuple):
    smoothed_rtt_us: int
    # Without those that the peer had already, as when it was only slow to acknowledge.
    retransmit_count: int
    acknowledged_bytes: int
    received_segment_count: int
    unsent_bytes: int
    min_rtt_us: int = 0
    segment_bytes: int = 0


def read_statistics(tcp_socket: socket.socket) -> TcpStatistics | None:
    """Return None for a closed socket, and on other systems than Linux."""
    if sys.platform == "linux":
        with suppress(OSError, ValueError):
            data = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            fields = _TCP_INFO.unpack(data.ljust(_TCP_INFO.size, b"\0"))  # Linux before 4.19.
            segment_bytes, rtt_us, retransmit_count, *values, spurious_count = fields
            loss_count = retransmit_count - spurious_count
            return TcpStatistics._make((rtt_us, loss_count, *values, segment_bytes))
    return None


class DeliveryProgress:
    """Tells whether the peer is still acknowledging bytes that the kernel has taken earlier."""

    def __init__(self) -> None:
        self._acknowledged_bytes: int | None = None

    def has_advanced(self, tcp_socket: socket.socket) -> bool:
        """Compare with the latest call that returned True, or with the first one."""
        if (statistics := read_statistics(tcp_socket)) is None:
            return False
        previous_bytes, current_bytes = self._acknowledged_bytes, statistics.acknowledged_bytes
        if previous_bytes is not None and current_bytes < previous_bytes + MIN_DELIVERY_BYTES:
            return False
        self._acknowledged_bytes = current_bytes
        return previous_bytes is not None


def is_congested(
    before: TcpStatistics, after: TcpStatistics, base_rtt_us: float, recent_bytes: int
) -> bool | None:
    """Judge the time between two readings, or return None if it shows nothing.

    `recent_bytes` are too new to count as a backlog.
    """
    acknowledged_bytes = after.acknowledged_bytes - before.acknowledged_bytes
    if after.unsent_bytes and acknowledged_bytes < MIN_BACKLOG_PROGRESS_BYTES:
        return None  # Otherwise, clients that do not read could lower the rate of all others.
    if after.segment_bytes >= MIN_LOCAL_SEGMENT_BYTES and after.min_rtt_us <= MAX_LOCAL_RTT_US:
        # Its acknowledgements are late only if its reader lacks a core. A proxy may have a backlog.
        return after.unsent_bytes > recent_bytes
    if after.retransmit_count > before.retransmit_count or after.unsent_bytes > recent_bytes:
        return True
    if (acknowledgement_count := after.received_segment_count - before.received_segment_count) <= 0:
        return None
    # A paced connection gets few acknowledgements, so its smoothed value lags by seconds.
    retention = _RTT_RETENTION**acknowledgement_count
    rtt_us = (after.smoothed_rtt_us - retention * before.smoothed_rtt_us) / (1 - retention)
    return rtt_us > base_rtt_us + MAX_QUEUE_DELAY_US


class FlowSample(NamedTuple):
    address: str
    granted_bytes: int
    is_congested: bool | None


def reduce_samples(samples: Sequence[FlowSample]) -> list[bool | None]:
    """Give each address one vote, because its connections share its own bottleneck.

    The connections of a lone address vote separately. It may be a fleet behind one router, and
    a wrong estimate slows no other address.
    """
    byte_counts: Counter[str] = Counter()
    for sample in samples:
        byte_counts[sample.address] += sample.granted_bytes
    min_bytes = max(byte_counts.values(), default=0) / MAX_ADDRESS_BYTES_RATIO
    samples = [sample for sample in samples if byte_counts[sample.address] >= min_bytes]
    results_by_address: defaultdict[str, list[bool]] = defaultdict(list)
    for sample in samples:
        if sample.is_congested is not None:
            results_by_address[sample.address].append(sample.is_congested)
    if len(results_by_address) <= 1:
        return [sample.is_congested for sample in samples]
    return [2 * sum(results) >= len(results) for results in results_by_address.values()]


class RateController:
    """Takes one observation per interval, and has no clock or socket."""

    def __init__(self) -> None:
        self.bytes_per_second: float = INITIAL_BYTES_PER_SECOND
        self.transfer_bytes_per_second: float = MAX_TRANSFER_BYTES_PER_SECOND
        self.intervals_since_decrease = math.inf
        self._congested_rate = math.inf
        # The lead of the fast start, which buffers can make wrong, so readers lose it.
        self._startup_factor = 1.0
        self._startup_rates = deque([math.inf], maxlen=STARTUP_LAG_INTERVAL_COUNT)
        # Of the latest interval. One alone is usually a burst that has already ended.
        self._is_congested = False
        self._mean_sent_rate = self._mean_congested_fraction = 0.0

    @property
    def was_recently_congested(self) -> bool:
        return INTERVAL_SECONDS * self.intervals_since_decrease < CONGESTION_MEMORY_SECONDS

    def observe_interval(
        self,
        results: Sequence[bool | None],
        sent_bytes: int,
        *,
        is_limiting: bool,
        is_disturbed: bool,
        is_for_hosts: bool = False,
    ) -> None:
        """`results` is from `reduce_samples`. `is_limiting`: a transfer waited.

        `is_disturbed`: a burst of unpaced bytes, in either direction, may have filled the link.
        `is_for_hosts`: no reader's transfer waits.
        """
        self.intervals_since_decrease += 1
        if not is_for_hosts:
            self.bytes_per_second /= self._startup_factor
            self._startup_factor = 1
        self._mean_sent_rate = _update_mean(self._mean_sent_rate, sent_bytes / INTERVAL_SECONDS)
        if self.intervals_since_decrease <= FEEDBACK_INTERVAL_COUNT:
            return
        samples = [result for result in results if result is not None]
        # Clients that do not read look the same, and must not keep the rate low for good.
        if results and not samples and self.was_recently_congested:
            return
        fraction = sum(samples) / len(samples) if samples else 0
        was_congested, self._is_congested = self._is_congested, fraction >= CONGESTED_FRACTION
        if self._is_congested:
            if was_congested and not is_disturbed and len(samples) >= MIN_SAMPLE_COUNT:
                self._decrease_rate(is_limiting)
            return
        if is_disturbed and not samples:
            return
        is_onset = fraction > self._mean_congested_fraction + CONGESTION_ONSET_FRACTION
        self._mean_congested_fraction = _update_mean(self._mean_congested_fraction, fraction)
        if is_limiting and not is_onset:
            is_startup = is_for_hosts and self._congested_rate == math.inf and not is_disturbed
            self._startup_rates.append(self.bytes_per_second if is_startup else math.inf)
            self._startup_factor *= (1 + STARTUP_GAIN) / (1 + MAX_GAIN) if is_startup else 1
            max_gain = MAX_DISTURBED_GAIN if is_disturbed else MAX_GAIN
            self._increase_rate(STARTUP_GAIN if is_startup else max_gain)

    def _decrease_rate(self, is_limiting: bool) -> None:
        rate = min(self.bytes_per_second, *self._startup_rates)
        if not is_limiting:
            rate = min(rate, max(self._mean_sent_rate, rate / 2))
        if self.intervals_since_decrease > FEEDBACK_INTERVAL_COUNT + 1:
            self._congested_rate, factor = max(MIN_BYTES_PER_SECOND, rate), FIRST_DECREASE_FACTOR
        else:
            factor = REPEATED_DECREASE_FACTOR
        if factor * rate < self._congested_rate / 2:
            # So much less has not helped, so most clients may be slower than their share of it.
            self.transfer_bytes_per_second = max(
                MIN_TRANSFER_BYTES_PER_SECOND, self.transfer_bytes_per_second / 2
            )
        self.bytes_per_second = max(MIN_BYTES_PER_SECOND, factor * rate)
        self.intervals_since_decrease, self._startup_factor = 0, 1

    def _increase_rate(self, max_gain: float) -> None:
        distance = math.log(self._congested_rate / self.bytes_per_second)
        gain = max(MIN_GAIN, RECOVERY_GAIN * distance, -PROBING_GAIN * distance)
        self.bytes_per_second *= 1 + min(max_gain, gain)
        self.transfer_bytes_per_second = min(
            MAX_TRANSFER_BYTES_PER_SECOND, self.transfer_bytes_per_second * (1 + TRANSFER_RATE_GAIN)
        )


def _update_mean(mean: float, value: float) -> float:
    return mean + (value - mean) / MEAN_INTERVAL_COUNT
