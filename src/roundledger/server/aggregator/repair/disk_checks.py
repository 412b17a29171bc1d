"""The scrubber's checks of a stripe's caches, open rounds, snapshots and final rounds."""

from contextlib import suppress

from roundledger.protocol.digests import Digest
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.repair.scrubber import wait_for_rate_limit
from roundledger.server.aggregator.store.final_index import LOCAL_LOCATIONS
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.weights_store import WeightsStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.storage.disk import StorageError


class DiskChecks:
    def __init__(
        self,
        store: StripeStore,
        states: StateStore,
        weights: WeightsStore,
        pacer: BulkPacer,
    ) -> None:
        self._store = store
        self._stripe = store.stripe
        self._states = states
        self._weights = weights
        self._pacer = pacer
        # Bit n is set once this process has compared the index of round n with the ledger.
        self._compared_rounds = 0

    async def check_caches(self) -> None:
        """Clients check what they download, so a wrong cached value only costs them a retry."""
        store = self._store
        with suppress(*RECOVERABLE_ERRORS):
            async with self._pacer.schedule_bulk_step():
                await self._states.scrub_cached_states()
        await self._weights.verify_cached_weights()
        for digest in store.deltas.list_keys():
            await store.verify_cached_delta(digest)
        if store.archive:
            store.archive.clear_cache()

    async def check_open_rounds(self) -> None:
        for round_number in self._store.rounds.list_rounds():
            await self._check_open_round(round_number)

    async def _check_open_round(self, round_number: int) -> None:
        rounds = self._store.rounds
        with suppress(StorageError):
            await rounds.check_headers(round_number)
        for digests in self._stripe.split_batches(rounds.list_digests(round_number)):
            if round_number not in rounds.list_rounds():
                return
            with suppress(StorageError):
                await rounds.read(round_number, digests)
            await wait_for_rate_limit(self._stripe, len(digests) * self._stripe.payload_bytes)

    async def check_snapshots(self) -> None:
        for key in self._states.list_snapshots():
            with suppress(*RECOVERABLE_ERRORS):
                async with self._pacer.schedule_bulk_step():
                    await self._states.check_snapshot(key)
            await wait_for_rate_limit(self._stripe, self._stripe.state_bytes)
        for round_number in list(self._states.sums.seal_indexes):
            with suppress(*RECOVERABLE_ERRORS):
                async with self._pacer.schedule_bulk_step():
                    await self._states.sums.check_sum(round_number)
            await wait_for_rate_limit(self._stripe, self._stripe.weights_bytes)

    async def check_final_round(self, round_number: int) -> None:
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
