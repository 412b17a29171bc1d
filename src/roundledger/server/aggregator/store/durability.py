"""Decides when an object that a store has acknowledged would survive that store's power loss.

The same write must still be there after `archive_durability_ms`, both by this process's running
time and by the store's clock. See journal/archive-durability.md.
"""

import asyncio
from enum import Enum, auto

from roundledger.server.aggregator.store.archive import ObjectInfo

# The wait counts sleeps of this length. A clock step of any size, or a pause that the store may
# have shared, falsifies only one of them.
TICK_MS = 100
# Covers some such steps, and the resolution of the store's own clock, which must agree.
DURABILITY_MARGIN_MS = 1_500
STORE_CLOCK_RESOLUTION_MS = 1_000


class Durability(Enum):
    DURABLE = auto()
    # The store's own clock has not advanced far enough.
    PENDING = auto()
    # The object is gone or was written again, or the store's clock was set back.
    CHANGED = auto()


def compute_min_age_ms(durability_ms: int) -> int:
    return durability_ms + DURABILITY_MARGIN_MS if durability_ms else 0


async def wait_for_durability(durability_ms: int) -> None:
    for _ in range(0, compute_min_age_ms(durability_ms), TICK_MS):
        await asyncio.sleep(TICK_MS / 1000)


def judge_durability(
    first: ObjectInfo, current: ObjectInfo | None, durability_ms: int
) -> Durability:
    """Compare two inspections of one object, of which the second follows the wait."""
    if current is None or (current.summary, current.version) != (first.summary, first.version):
        return Durability.CHANGED
    if durability_ms and current.time_ms is not None and first.time_ms is not None:
        if current.time_ms < first.time_ms:
            return Durability.CHANGED
        if current.time_ms - first.time_ms < durability_ms + STORE_CLOCK_RESOLUTION_MS:
            return Durability.PENDING
    return Durability.DURABLE
