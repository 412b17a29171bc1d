"""Weights of earlier rounds: a few in memory, and regularly spaced final ones on the disk."""

import asyncio
import math
import re
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import numpy as np

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import Digest
from roundledger.server.aggregator.store.snapshot_files import copy_block
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.verified import matches_digest
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.caching import LruCache
from roundledger.storage.disk import StorageError
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import TEMPORARY_SUFFIX, write_snapshot
from roundledger.training.aggregation import serialize_weights
from roundledger.training.codecs.base import Int32Array
from roundledger.training.memory import allocate_array

# Weights that exceed the cache's share by themselves stay for this long after their last read.
OVERSIZE_IDLE_MS = 20_000
_FILE_NAME = re.compile(r"([0-9]+)\.weights")


@dataclass
class RoundWeights:
    commit: StripeCommit
    values: Int32Array
    last_read_ms: int = 0
    # Of the latest reply with only a range. Until the first reply, the time of the rebuild.
    last_range_ms: float = 0
    is_served: bool = False


class WeightsStore:
    """Deltas can rebuild all of it, so a damaged copy is simply dropped."""

    def __init__(self, store: StripeStore) -> None:
        self._store = store
        self._directory = f"{store.stripe.directory}/weights"
        self._max_cached_count = store.stripe.count_cacheable(store.stripe.weights_bytes)
        self._cached: LruCache[Digest, RoundWeights] = LruCache(self._max_cached_count)
        self.stored_rounds: set[int] = set()

    async def recover(self) -> None:
        disk = self._store.disk
        for name in await asyncio.to_thread(disk.list_files, self._directory):
            if match := _FILE_NAME.fullmatch(name):
                self.stored_rounds.add(int(match[1]))
            elif name.endswith(TEMPORARY_SUFFIX):
                await asyncio.to_thread(disk.delete_file, f"{self._directory}/{name}")

    def list_cached(self) -> list[RoundWeights]:
        return self._cached.list_values()

    def find_cached(self, digest: Digest) -> Int32Array | None:
        if (cached := self._cached.get(digest)) is None:
            return None
        cached.last_read_ms = get_monotonic_ms()
        return cached.values

    def add_cached(self, commit: StripeCommit, values: Int32Array) -> None:
        stripe, now_ms = self._store.stripe, get_monotonic_ms()
        self._cached.put(commit.result.weights, RoundWeights(commit, values, now_ms, now_ms))
        if stripe.weights_bytes > stripe.cache_bytes:
            evict_weights = partial(self._cached.discard, commit.result.weights)
            stripe.memory.add_cached_array(stripe.index, values, evict_weights)
        elif stripe.holds_one_state:
            stripe.memory.end_lease(values)

    def record_reply(self, digest: Digest, *, is_whole: bool) -> None:
        """A reader that has received the whole weights needs them no longer."""
        if cached := self._cached.get(digest):
            if not is_whole:
                cached.last_range_ms = get_monotonic_ms()
            elif not cached.is_served:
                cached.last_range_ms = -math.inf
            cached.is_served = True

    def get_eviction_range_ms(self) -> float:
        """Return `last_range_ms` of the weights that the next ones would displace."""
        cached = self.list_cached()
        return cached[0].last_range_ms if len(cached) == self._max_cached_count else -math.inf

    def evict_idle_weights(self) -> None:
        if self._store.stripe.weights_bytes > self._store.stripe.cache_bytes:
            for cached in self.list_cached():
                if cached.last_read_ms + OVERSIZE_IDLE_MS < get_monotonic_ms():
                    self._cached.discard(cached.commit.result.weights)

    async def verify_cached_weights(self) -> None:
        for cached in self.list_cached():
            digest = cached.commit.result.weights
            if not await matches_digest(serialize_weights(cached.values), digest):
                self._store.wrong_value_count += 1
                self._cached.discard(digest)

    async def write_file(self, round_number: int, values: Int32Array) -> None:
        store, name = self._store, self._format_name(round_number)
        store.space.allocate_bytes(store.stripe.weights_bytes, SpaceUse.OPTIONAL)
        await asyncio.to_thread(write_snapshot, store.disk, name, serialize_weights(values))
        self.stored_rounds.add(round_number)
        store.changes.notify()

    async def load_file(self, commit: StripeCommit) -> Int32Array | None:
        """Return the verified weights of a final commit in a new array, if they are stored."""
        store, name = self._store, self._format_name(commit.round_number)
        if commit.round_number not in self.stored_rounds:
            return None
        count = store.stripe.parameter_count
        values = await store.stripe.allocate(lambda: allocate_array(count, np.int32))
        data = serialize_weights(values)

        def read_file() -> None:
            with SegmentFile(store.disk, name) as segment:
                segment.stream_record(0, len(data), partial(copy_block, data))

        with suppress(StorageError):
            await asyncio.to_thread(read_file)
            if await matches_digest(data, commit.result.weights):
                return values
        self.stored_rounds.discard(commit.round_number)
        store.damage_count += 1
        store.changes.notify()
        return None

    def _format_name(self, round_number: int) -> str:
        return f"{self._directory}/{round_number:010}.weights"
