"""Reads a stripe's objects again and again, to find damage that no client has met.

A check only reports what it finds, to the catalog or to the object's owner. Each medium has its own
pass and rate, so an archive that hangs delays no check of the disk.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from typing import NoReturn

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.server.aggregator.memory_budget import scope_leases
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.catalog import RoundState
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS

# Each read is charged this much on top of its size, which paces the scrubbing of small files.
READ_OVERHEAD_BYTES = 256 * 1024
# Archived objects are downloaded at random, so that a request transfers this much on average.
MEAN_DOWNLOAD_BYTES = 64 * 1024
# A pause lasts one `scrub_interval_ms` for each such part of the pass before it, within limits.
PASS_MS_PER_INTERVAL = 10_000
MAX_PAUSE_INTERVALS = 60


@dataclass(frozen=True)
class Medium:
    """The checks of one pass. Each waits for the medium's rate limit itself."""

    checks: list[Callable[[], Awaitable[None]]] = field(default_factory=list)
    # Each takes the number of a final round whose files are on this disk.
    round_checks: list[Callable[[int], Awaitable[None]]] = field(default_factory=list)


async def wait_for_rate_limit(stripe: Stripe, byte_count: int) -> None:
    rate = stripe.settings.scrub_bytes_per_second / stripe.held_stripe_count
    await asyncio.sleep((byte_count + READ_OVERHEAD_BYTES) / rate)


def compute_pause_ms(settings: AggregatorSettings, pass_ms: int) -> float:
    """Otherwise a few gigabytes would be read as often as the rate limit allows."""
    interval_count = min(MAX_PAUSE_INTERVALS, max(1, pass_ms / PASS_MS_PER_INTERVAL))
    return interval_count * settings.scrub_interval_ms


class Scrubber:
    def __init__(self, store: StripeStore, random: Random, media: Sequence[Medium]) -> None:
        self._store = store
        self._random = random
        self._media = media

    async def run(self) -> None:
        await run_concurrently(map(self._scrub_medium, self._media))

    async def _scrub_medium(self, medium: Medium) -> NoReturn:
        pass_ms = 0
        while True:
            await asyncio.sleep(compute_pause_ms(self._store.stripe.settings, pass_ms) / 1000)
            start_ms = get_monotonic_ms()
            for check in medium.checks:
                with suppress(*RECOVERABLE_ERRORS), scope_leases():
                    await check()
            for round_number in self._iterate_rounds() if medium.round_checks else ():
                for check_round in medium.round_checks:
                    with suppress(*RECOVERABLE_ERRORS), scope_leases():
                        await check_round(round_number)
            pass_ms = get_monotonic_ms() - start_ms

    def _iterate_rounds(self) -> Iterator[int]:
        """A random start covers all final rounds even if no process lives for a whole pass."""
        store, round_count = self._store, self._store.ledger.state.final_round
        yield from sorted(store.catalog.list_rounds(RoundState.SUM_ONLY))
        start = self._random.randrange(round_count + 1)
        for offset in range(round_count):
            number = (start + offset) % round_count + 1
            if not (store.catalog.is_incomplete(number) or number in store.rounds.list_rounds()):
                yield number
