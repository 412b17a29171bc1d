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

from roundledger.concurrency import run_concurrently
from roundledger.server.aggregator.store.catalog import RoundState
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS

# Each read is charged this much on top of its size, which paces the scrubbing of small files.
READ_OVERHEAD_BYTES = 256 * 1024
# Archived objects are downloaded at random, so that a request transfers this much on average.
MEAN_DOWNLOAD_BYTES = 64 * 1024


@dataclass(frozen=True)
class Medium:
    """The checks of one pass. Each waits for the medium's rate limit itself."""

    checks: list[Callable[[], Awaitable[None]]] = field(default_factory=list)
    # Each takes the number of a final round whose files are on this disk.
    round_checks: list[Callable[[int], Awaitable[None]]] = field(default_factory=list)


async def wait_for_rate_limit(stripe: Stripe, byte_count: int) -> None:
    rate = stripe.settings.scrub_bytes_per_second / stripe.held_stripe_count
    await asyncio.sleep((byte_count + READ_OVERHEAD_BYTES) / rate)


class Scrubber:
    def __init__(self, store: StripeStore, random: Random, media: Sequence[Medium]) -> None:
        self._store = store
        self._random = random
        self._media = media

    async def run(self) -> None:
        await run_concurrently(map(self._scrub_medium, self._media))

    async def _scrub_medium(self, medium: Medium) -> NoReturn:
        while True:
            await asyncio.sleep(self._store.stripe.settings.scrub_interval_ms / 1000)
            for check in medium.checks:
                with suppress(*RECOVERABLE_ERRORS):
                    await check()
            for round_number in self._iterate_rounds() if medium.round_checks else ():
                for check_round in medium.round_checks:
                    with suppress(*RECOVERABLE_ERRORS):
                        await check_round(round_number)

    def _iterate_rounds(self) -> Iterator[int]:
        """A random start covers all final rounds even if no process lives for a whole pass."""
        store, round_count = self._store, self._store.ledger.state.final_round
        yield from sorted(store.catalog.list_rounds(RoundState.SUM_ONLY))
        start = self._random.randrange(round_count + 1)
        for offset in range(round_count):
            number = (start + offset) % round_count + 1
            if not (store.catalog.is_incomplete(number) or number in store.rounds.list_rounds()):
                yield number
