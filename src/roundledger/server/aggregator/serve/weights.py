"""Rebuilds the weights of any round, of the current lineage or an abandoned one, from deltas.

Applying a delta is an exact integer addition, so it can be undone. A rebuild therefore walks
forwards or backwards from the nearest weights in memory or on the disk.
"""

import asyncio
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress

import numpy as np

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import InProgressError, NotFoundError, UnavailableError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.states import HeldState, StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.weights_store import WeightsStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RetrySchedule
from roundledger.server.caching import SingleFlight
from roundledger.server.fair_queues import FairSemaphore
from roundledger.training.aggregation import hash_weights
from roundledger.training.codecs.base import Int32Array
from roundledger.training.memory import allocate_array

# This applies to the whole process, and leaves worker threads free for the open round.
MAX_CONCURRENT_AUDIT_REBUILDS = 2
MAX_QUEUED_HISTORY_REBUILDS = 32
# After a burst of this length, other rebuilds take at most this share of one thread.
HISTORY_BURST_MS = 2_000
HISTORY_DUTY_CYCLE = 0.2
# A rebuild that takes longer has probably spanned a pause of the process.
MAX_CHARGED_REBUILD_MS = 30_000
# Weights of which a range was read this lately are being downloaded. Evicting them would cause a
# rebuild for each further range, so the next rebuild waits, up to the second limit.
DOWNLOAD_IDLE_MS = 500
MAX_EVICTION_DELAY_MS = 3_000
EVICTION_POLL_MS = 10
# Clients take a longer silence for a failure, so they are told to ask again.
MAX_REPLY_DELAY_MS = 5_000
# A rebuild that takes longer counts as hanging, and clients stop waiting for this process.
MAX_REBUILD_MS = 600_000


class RebuildQueue:
    def __init__(self) -> None:
        self.lock = FairSemaphore()
        # When all earlier rebuilds would have ended if they had run at the duty cycle.
        self._budget_end_ms = 0.0

    @asynccontextmanager
    async def limit_duty_cycle(self) -> AsyncIterator[None]:
        debt_ms = self._budget_end_ms - get_monotonic_ms()
        await asyncio.sleep((debt_ms - HISTORY_BURST_MS / HISTORY_DUTY_CYCLE) / 1000)
        start_ms = get_monotonic_ms()
        try:
            yield
        finally:
            cost_ms = (
                min(get_monotonic_ms() - start_ms, MAX_CHARGED_REBUILD_MS) / HISTORY_DUTY_CYCLE
            )
            self._budget_end_ms = max(self._budget_end_ms, start_ms) + cost_ms


class RebuildPermits:
    """Anyone can ask for old weights, so the rebuilds that audits need never wait behind those."""

    def __init__(self) -> None:
        self.audits = FairSemaphore(MAX_CONCURRENT_AUDIT_REBUILDS)
        self.history = RebuildQueue()
        # Stored weights shorten every reader's walk, so they must not wait behind those readers.
        self.files = RebuildQueue()
        # Of the running rebuilds.
        self._start_times_ms: list[int] = []

    @contextmanager
    def track_rebuild(self) -> Iterator[None]:
        self._start_times_ms.append(start_ms := get_monotonic_ms())
        try:
            yield
        finally:
            self._start_times_ms.remove(start_ms)

    def has_hanging_rebuild(self) -> bool:
        return any(get_monotonic_ms() > item + MAX_REBUILD_MS for item in self._start_times_ms)


class WeightsBuilder:
    def __init__(
        self,
        store: StripeStore,
        states: StateStore,
        weights: WeightsStore,
        deriver: Deriver,
        permits: RebuildPermits,
    ) -> None:
        self._store = store
        self._states = states
        self._weights = weights
        self._deriver = deriver
        self._permits = permits
        # The ledger bounds the number of these.
        self._audit_rebuilds: SingleFlight[Digest, Int32Array] = SingleFlight()
        self._history_rebuilds: SingleFlight[Digest, Int32Array] = SingleFlight(
            MAX_QUEUED_HISTORY_REBUILDS
        )
        self._file_retries: RetrySchedule[int] = RetrySchedule(store.stripe.settings)
        self.applied_delta_count = 0
        self.record_reply = weights.record_reply

    def list_states(self) -> list[HeldState]:
        """Return the states in memory, newest first, including those that await their commits."""
        return self._deriver.list_states()[::-1]

    def find_weights(self, digest: Digest) -> Int32Array | None:
        for held in self.list_states():
            if held.state.weights_digest == digest:
                return held.state.weights
        return self._weights.find_cached(digest)

    async def obtain_weights(self, commit: StripeCommit) -> Int32Array:
        digest = commit.result.weights
        if (values := self.find_weights(digest)) is not None:
            return values
        rebuilds, rebuild = self._history_rebuilds, self._rebuild_old
        if self._is_needed_for_audits(commit):
            rebuilds, rebuild = self._audit_rebuilds, self._rebuild_base
        with suppress(TimeoutError):
            async with asyncio.timeout(MAX_REPLY_DELAY_MS / 1000):
                return await rebuilds.compute(digest, lambda: rebuild(commit))
        error_type = UnavailableError if self._permits.has_hanging_rebuild() else InProgressError
        raise error_type(f"the weights of round {commit.round_number} are still being rebuilt")

    async def copy_weights(self, commit: StripeCommit) -> Int32Array:
        """Return the verified weights of `commit` in a new array, which no cache holds."""
        queue = self._permits.files
        async with queue.lock, queue.limit_duty_cycle():
            return await self._rebuild_weights(commit)

    async def reconcile_files(self) -> None:
        """Store the weights of regularly spaced final rounds, which bounds every walk."""
        store, stored = self._store, self._weights.stored_rounds
        self._weights.evict_idle_weights()
        interval = store.stripe.weights_interval_rounds
        due_rounds = range(interval, store.ledger.require_final_round() + 1, interval)
        if len(stored) < len(due_rounds):
            numbers = sorted(set(due_rounds) - stored, reverse=True)
            await self._file_retries.attempt_all(numbers, self._store_weights)

    async def _store_weights(self, round_number: int) -> None:
        store, interval = self._store, self._store.stripe.weights_interval_rounds
        # The walk from the next stored weights needs these rounds' deltas.
        nearby_rounds = range(round_number - interval + 1, round_number + interval + 1)
        is_complete = not any(map(store.catalog.is_incomplete, nearby_rounds))
        if is_complete and store.space.has_room(store.stripe.weights_bytes, SpaceUse.OPTIONAL):
            values = await self.copy_weights(await store.load_commit(round_number))
            await self._weights.write_file(round_number, values)

    def _is_needed_for_audits(self, commit: StripeCommit) -> bool:
        """Return whether `commit` may be the base of a non-final or a disputed contribution."""
        state = self._store.ledger.state
        return commit.round_number >= state.final_round or any(
            dispute.stripe_weights[self._store.stripe.index] == commit.result.weights
            for dispute in state.disputes
        )

    async def _rebuild_base(self, commit: StripeCommit) -> Int32Array:
        async with self._permits.audits:
            self._weights.add_cached(commit, values := await self._rebuild_weights(commit))
        return values

    async def _rebuild_old(self, commit: StripeCommit) -> Int32Array:
        async with self._permits.history.lock:
            end_ms = get_monotonic_ms() + MAX_EVICTION_DELAY_MS
            while True:
                idle_ms = self._weights.get_eviction_range_ms() + DOWNLOAD_IDLE_MS
                if (delay_ms := min(end_ms, idle_ms) - get_monotonic_ms()) <= 0:
                    break
                await asyncio.sleep(min(delay_ms, EVICTION_POLL_MS) / 1000)
            async with self._permits.history.limit_duty_cycle():
                self._weights.add_cached(commit, values := await self._rebuild_weights(commit))
        return values

    async def _rebuild_weights(self, commit: StripeCommit) -> Int32Array:
        store, branch = self._store, self._store.ledger.list_abandoned_branch(commit)
        epoch = store.ledger.state.epoch
        # A rollback may remove a round of the walk, although `commit` still exists.
        with self._permits.track_rebuild(), suppress(NotFoundError):
            values = await self._walk_lineage(commit.round_number - len(branch))
            for abandoned in branch:
                await self._apply_delta(values, store.stripe.extract_commit(abandoned), sign=1)
            if await asyncio.to_thread(hash_weights, values) == commit.result.weights:
                return values
            del values
        if epoch == store.ledger.state.epoch:  # Then the walk may have started from wrong weights.
            await self._states.verify_cached_states()
            await self._weights.verify_cached_weights()
        raise UnavailableError(f"the lineage changed while round {commit.round_number} was rebuilt")

    async def _walk_lineage(self, round_number: int) -> Int32Array:
        """Return a new array with the weights of a round of the current lineage."""
        store, (start_round, values) = self._store, await self._copy_nearest(round_number)
        for number in range(start_round + 1, round_number + 1):
            await self._apply_delta(values, await store.load_commit(number), sign=1)
        for number in range(start_round, round_number, -1):
            await self._apply_delta(values, await store.load_commit(number), sign=-1)
        return values

    async def _copy_nearest(self, round_number: int) -> tuple[int, Int32Array]:
        """Return the round of the nearest weights, and a new array with them."""
        store, count = self._store, self._store.stripe.parameter_count
        # The wait for memory comes first, because a step would copy a state that this refers to.
        values = await store.stripe.allocate(lambda: allocate_array(count, np.int32))
        await self._deriver.wait_for_state(MAX_REPLY_DELAY_MS)
        cached = {
            commit.round_number: weights
            for commit, weights in (
                *((item.commit, item.values) for item in self._weights.list_cached()),
                *((held.commit, held.state.weights) for held in self._states.list_cached()),
            )
            if not store.ledger.is_abandoned(commit)
        }
        snapshot_rounds = (key.round_number for key in self._states.list_snapshots())
        candidates = *cached, *self._weights.stored_rounds, *snapshot_rounds, 0
        nearest = min(candidates, key=lambda number: abs(number - round_number))
        source = cached.get(nearest)
        del cached
        if source is not None:
            await asyncio.to_thread(np.copyto, values, source)
            return nearest, values
        del values
        if (stored := await self._weights.load_file(await store.load_commit(nearest))) is not None:
            return nearest, stored
        return await self._states.load_weights(nearest)

    async def _apply_delta(self, values: Int32Array, commit: StripeCommit, sign: int) -> None:
        delta = await self._store.load_delta(commit.round_number, commit.result.delta)
        await asyncio.to_thread(self._store.stripe.delta_codec.accumulate, [delta], values, sign)
        self.applied_delta_count += 1
