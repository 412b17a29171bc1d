"""Checks files and caches again at a limited rate. The stores report what is damaged for repair."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from random import Random
from typing import NoReturn

from roundledger.protocol.digests import Digest
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.store.catalog import (
    RoundState,
)
from roundledger.server.aggregator.store.final_index import LOCAL_LOCATIONS
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.weights_store import WeightsStore
from roundledger.server.aggregator.stripe import Stripe, StripeCommit
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, RetrySchedule
from roundledger.storage.disk import StorageError

# Each read is charged this much on top of its size, which paces the scrubbing of small files.
READ_OVERHEAD_BYTES = 256 * 1024


def iterate_complete_rounds(store: StripeStore, random: Random) -> Iterator[int]:
    """A random start covers all final rounds even if no process lives for a whole pass."""
    round_count = store.ledger.state.final_round
    start = random.randrange(round_count + 1)
    for offset in range(round_count):
        number = (start + offset) % round_count + 1
        if not (store.catalog.is_incomplete(number) or number in store.rounds.list_rounds()):
            yield number


def iterate_scrubbed_rounds(store: StripeStore, random: Random) -> Iterator[int]:
    """Yield the final rounds whose files stay on this disk."""
    yield from sorted(store.catalog.list_rounds(RoundState.SUM_ONLY))
    yield from iterate_complete_rounds(store, random)


async def wait_for_rate_limit(stripe: Stripe, byte_count: int) -> None:
    rate = stripe.settings.scrub_bytes_per_second / stripe.held_stripe_count
    await asyncio.sleep((byte_count + READ_OVERHEAD_BYTES) / rate)


class Scrubber:
    def __init__(
        self,
        store: StripeStore,
        states: StateStore,
        weights: WeightsStore,
        random: Random,
        pacer: BulkPacer,
    ) -> None:
        self._store = store
        self._stripe = store.stripe
        self._states = states
        self._weights = weights
        self._pacer = pacer
        self._random = random
        # Bit n is set once this process has compared the index of round n with the ledger.
        self._compared_rounds = 0
        self._segment_retries: RetrySchedule[int] = RetrySchedule(store.stripe.settings)

    async def scrub_caches(self) -> NoReturn:
        """Clients check what they download, so a wrong cached value only costs them a retry."""
        store = self._store
        while True:
            await asyncio.sleep(self._stripe.settings.scrub_interval_ms / 1000)
            with suppress(*RECOVERABLE_ERRORS):
                async with self._pacer.schedule_bulk_step():
                    await self._states.verify_cached_states()
            await self._weights.verify_cached_weights()
            for digest in store.deltas.list_keys():
                await store.verify_cached_delta(digest)
            if store.archive:
                store.archive.clear_cache()

    async def scrub_files(self) -> NoReturn:
        while True:
            await asyncio.sleep(self._stripe.settings.scrub_interval_ms / 1000)
            for round_number in self._store.rounds.list_rounds():
                await self._scrub_open_round(round_number)
            await self._scrub_snapshots()
            for round_number in iterate_scrubbed_rounds(self._store, self._random):
                with suppress(*RECOVERABLE_ERRORS):
                    await self._scrub_final_round(round_number)

    async def repair_segments(self) -> None:
        rounds = self._store.rounds
        await self._segment_retries.attempt_all(
            sorted(rounds.suspect_rounds), rounds.repair_segment
        )

    async def _scrub_open_round(self, round_number: int) -> None:
        rounds = self._store.rounds
        with suppress(StorageError):
            await rounds.check_headers(round_number)
        for digests in self._stripe.split_batches(rounds.list_digests(round_number)):
            if round_number not in rounds.list_rounds():
                return
            with suppress(StorageError):
                await rounds.read(round_number, digests)
            await wait_for_rate_limit(self._stripe, len(digests) * self._stripe.payload_bytes)

    async def _scrub_snapshots(self) -> None:
        for key in self._states.list_snapshots():
            with suppress(*RECOVERABLE_ERRORS):
                async with self._pacer.schedule_bulk_step():
                    await self._states.load_snapshot(key)
            await wait_for_rate_limit(self._stripe, self._stripe.state_bytes)
        for round_number in list(self._states.sums.seal_indexes):
            with suppress(*RECOVERABLE_ERRORS):
                async with self._pacer.schedule_bulk_step():
                    await self._states.sums.load_sum(round_number, checks_digest=True)
            await wait_for_rate_limit(self._stripe, self._stripe.weights_bytes)

    async def _scrub_final_round(self, round_number: int) -> None:
        history = self._store.history
        result = await history.read_result(round_number)
        delta_count, held_digests = len(result.deltas), {*result.deltas, *result.struck}
        del result
        await wait_for_rate_limit(self._stripe, delta_count * self._stripe.delta_bytes)
        index = await history.read_index(round_number)
        if await self._weights.load_file(index.commit) is not None:
            await wait_for_rate_limit(self._stripe, self._stripe.weights_bytes)
        # The comparison with the ledger finds a count that was wrong when it was stored.
        is_plausible = self._store.has_plausible_count(index.commit)
        total_bytes = index.count_content_bytes(self._stripe.payload_bytes) if is_plausible else 0
        batch_bytes = self._stripe.batch_count * self._stripe.payload_bytes
        for start in range(0, total_bytes, batch_bytes):
            # The round may have been archived or pruned during a wait.
            index = await history.read_index(round_number)
            if index.location not in LOCAL_LOCATIONS:
                break
            await history.read_content(index, start, start + batch_bytes)
            await wait_for_rate_limit(self._stripe, min(batch_bytes, total_bytes - start))
        await self._compare_with_ledger(round_number, index.commit, held_digests)

    async def _compare_with_ledger(
        self, round_number: int, stored: StripeCommit, held_digests: set[Digest]
    ) -> None:
        """A checksum does not show that the result was right and complete when it was written."""
        if self._compared_rounds >> round_number & 1:
            return
        store, ledger = self._store, self._store.ledger
        ledger.forget_round(round_number)
        if stored != self._stripe.extract_commit(await ledger.fetch_commit(round_number)):
            store.record_damage(round_number)
            return
        struck = await ledger.fetch_struck_headers(round_number)
        abandoned = ledger.list_abandoned_commits(round_number)
        expected_digests = {header.body.update_digest for header in struck}
        expected_digests |= {commit.results[self._stripe.index].delta for commit in abandoned}
        # One repair per process, because a part may be missing from the whole group.
        self._compared_rounds |= 1 << round_number
        if not expected_digests <= held_digests:
            store.record_damage(round_number)
