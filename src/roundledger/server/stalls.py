"""Measures for how long the event loop runs no timer. A leader that stalls loses its term."""

import asyncio
import time
from collections import deque
from typing import NoReturn

SAMPLE_INTERVAL_SECONDS = 0.025
# For a node whose stalls cause no election. Each sample wakes the process.
COARSE_SAMPLE_INTERVAL_SECONDS = 0.5
# After a period with less than this share of a core, the samples would be a tenth of the work.
IDLE_CORE_SHARE = 0.2
IDLE_SAMPLE_INTERVAL_SECONDS = 0.125
PERIOD_SECONDS = 60
PERIOD_COUNT = 5


class StallMeter:
    def __init__(self, *, is_coarse: bool = False) -> None:
        self._interval_seconds = (
            COARSE_SAMPLE_INTERVAL_SECONDS if is_coarse else SAMPLE_INTERVAL_SECONDS
        )
        # The longest stall of each recent period, the newest last.
        self._maxima_seconds = deque([0.0], maxlen=PERIOD_COUNT)

    def get_longest_seconds(self) -> float:
        return max(self._maxima_seconds)

    def collect_metrics(self) -> dict[str, float]:
        return {"roundledger_longest_stall_seconds": self.get_longest_seconds()}

    async def run(self) -> NoReturn:
        """A stall counts up to one sample interval too short, and includes the wait for a core."""
        loop = asyncio.get_running_loop()
        period_end_seconds, cpu_seconds = loop.time() + PERIOD_SECONDS, time.thread_time()
        interval_seconds = self._interval_seconds
        while True:
            due_seconds = loop.time() + interval_seconds
            await asyncio.sleep(interval_seconds)
            if (now_seconds := loop.time()) >= period_end_seconds:
                is_idle = time.thread_time() - cpu_seconds < IDLE_CORE_SHARE * PERIOD_SECONDS
                interval_seconds = max(
                    self._interval_seconds, is_idle * IDLE_SAMPLE_INTERVAL_SECONDS
                )
                period_end_seconds, cpu_seconds = now_seconds + PERIOD_SECONDS, time.thread_time()
                self._maxima_seconds.append(0.0)
            self._maxima_seconds[-1] = max(self._maxima_seconds[-1], now_seconds - due_seconds)
