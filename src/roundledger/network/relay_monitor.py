"""Finds out whether relays fill a node's link, and at which rate. See journal/upload-admission.md.

It has no clock or socket. Times are in seconds.
"""

import math

from roundledger.network.congestion import TcpStatistics
from roundledger.protocol.encoding import MEBIBYTE

# A connection is saturated if its packets queue for this long, and it is slower than this. At a
# higher rate, a link's buffer holds enough packets for many connections.
MIN_QUEUE_DELAY_US = 20_000
MAX_SATURATED_BYTES_PER_SECOND = 8 * MEBIBYTE
MIN_SAMPLE_BYTES = 16 * 1024
# Samples this recent are simultaneous.
SAMPLE_SECONDS = 1
# Longer than the pause between the relays of two rounds.
MEMORY_SECONDS = 180


def is_saturated(statistics: TcpStatistics, byte_count: int, seconds: float) -> bool:
    """Judge a connection that has just delivered `byte_count` bytes in `seconds`."""
    return (
        MIN_SAMPLE_BYTES <= byte_count < MAX_SATURATED_BYTES_PER_SECOND * seconds
        and statistics.smoothed_rtt_us > statistics.min_rtt_us + MIN_QUEUE_DELAY_US
    )


class RelayMonitor:
    """One slow peer shows nothing about this node's link, but a majority of them does."""

    def __init__(self) -> None:
        # By the name of each peer that gets relays: the time and rate of its latest saturation.
        self._samples: dict[str, tuple[float, float]] = {}
        self._full_time = self._peak_time = -math.inf
        self._peak_rate = 0.0

    def add_peer(self, name: str) -> None:
        self._samples.setdefault(name, (-math.inf, 0))

    def record_saturation(self, name: str, bytes_per_second: float, now: float) -> None:
        if name not in self._samples:
            return
        self._samples[name] = now, bytes_per_second
        rates = [rate for time, rate in self._samples.values() if now - time < SAMPLE_SECONDS]
        if 2 * len(rates) > len(self._samples):
            self._full_time = now
            if sum(rates) > self._peak_rate or now - self._peak_time > MEMORY_SECONDS / 2:
                self._peak_rate, self._peak_time = sum(rates), now

    def record_headroom(self, name: str) -> None:
        """Forget the saturation, because relays to this peer are fast again."""
        if name in self._samples:
            self._samples[name], self._peak_time = (-math.inf, 0), -math.inf

    def was_saturated(self, name: str, now: float) -> bool:
        return now - self._samples[name][0] < MEMORY_SECONDS

    def is_link_full(self, now: float) -> bool:
        return now - self._full_time < 2 * SAMPLE_SECONDS

    def get_link_rate(self, now: float) -> float | None:
        """Return the bytes per second of a link that relays have lately filled."""
        return self._peak_rate if now - self._peak_time < MEMORY_SECONDS else None
