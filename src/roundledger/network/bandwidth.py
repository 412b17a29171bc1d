"""Bandwidth caps."""

import asyncio

# A fast link moves larger chunks, because each one costs a timer and a wake-up.
MIN_CHUNK_BYTES = 16 * 1024
_CHUNK_SECONDS = 0.02
# Unused bandwidth stays available this long, which absorbs the event loop's timer granularity.
_BURST_SECONDS = 0.02


class BandwidthLimit:
    """Paces the transfers that share it to `bytes_per_second` in total."""

    def __init__(self, bytes_per_second: float) -> None:
        self.bytes_per_second = bytes_per_second
        self.chunk_bytes = max(MIN_CHUNK_BYTES, int(bytes_per_second * _CHUNK_SECONDS))
        self._free_time = 0.0

    def reserve_delay(self, byte_count: int) -> float:
        """Account for `byte_count` bytes, and return the seconds until they have passed."""
        now = asyncio.get_running_loop().time()
        self._free_time = max(self._free_time, now - _BURST_SECONDS)
        self._free_time += byte_count / self.bytes_per_second
        return max(0.0, self._free_time - now)
