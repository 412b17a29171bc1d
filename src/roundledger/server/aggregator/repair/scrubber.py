"""Reads stored files again at a limited rate. The stores report what is damaged for repair."""

import asyncio
from contextlib import suppress
from random import Random
from typing import NoReturn

from roundledger.server.aggregator.store.history_store import Location
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.stripe import Stripe
from roundledger.storage.disk import StorageError

# Each read is charged this much on top of its size, which paces the scrubbing of small files.
READ_OVERHEAD_BYTES = 256 * 1024


class Scrubber:
    def __init__(self, stripe: Stripe, states: StateStore, random: Random) -> None:
        self._stripe = stripe
        self._states = states
        self._random = random

    async def run(self) -> NoReturn:
        stripe = self._stripe
        while True:
            await asyncio.sleep(stripe.settings.scrub_interval_ms / 1000)
            for round_number in stripe.rounds.list_rounds():
                await self._scrub_open_round(round_number)
            with suppress(StorageError):
                await self._scrub_snapshots()
            # A random start covers the whole history even if no process lives for a whole pass.
            round_count = stripe.ledger.state.final_round
            start = self._random.randrange(round_count + 1)
            for offset in range(round_count):
                with suppress(StorageError):
                    await self._scrub_final_round((start + offset) % round_count + 1)

    async def _wait_for_rate_limit(self, byte_count: int) -> None:
        stripe = self._stripe
        rate = stripe.settings.scrub_bytes_per_second / stripe.held_stripe_count
        await asyncio.sleep((byte_count + READ_OVERHEAD_BYTES) / rate)

    async def _scrub_open_round(self, round_number: int) -> None:
        stripe = self._stripe
        for digests in stripe.split_batches(stripe.rounds.list_digests(round_number)):
            with suppress(StorageError):
                await stripe.rounds.read(round_number, digests)
            await self._wait_for_rate_limit(len(digests) * stripe.payload_bytes)

    async def _scrub_snapshots(self) -> None:
        for key in self._states.list_snapshots():
            held = await self._states.load_snapshot(key)
            byte_count = held.count_bytes() if held else 0
            del held
            await self._wait_for_rate_limit(byte_count)

    async def _scrub_final_round(self, round_number: int) -> None:
        stripe, history = self._stripe, self._stripe.history
        if round_number in stripe.incomplete_rounds or round_number in stripe.rounds.list_rounds():
            return
        delta_bytes = sum(map(len, (await history.read_deltas(round_number)).values()))
        await self._wait_for_rate_limit(delta_bytes)
        index = await history.read_index(round_number)
        for start, stop in stripe.list_batch_ranges(index.commit):
            if start:  # The round may have been archived during the wait.
                index = await history.read_index(round_number)
            if index.location is Location.ARCHIVED:
                return
            await history.read_updates(index, start, stop)
            await self._wait_for_rate_limit(stop - start)
