"""What is constant about one stripe: its sizes, codecs, batches and cache capacities."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import astuple

from roundledger.concurrency import compute_by_size
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import DIGEST_BYTES, Digest
from roundledger.protocol.encoding import MEBIBYTE, Buffer, Record, Unsigned
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.manifest import Manifest
from roundledger.server.aggregator.memory_budget import MemoryBudget, ValueT
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.sizes import StripeSizes
from roundledger.training.aggregation import StripeSum

ItemT = TypeVar("ItemT")

MAX_TRANSFER_BYTES = 8 * MEBIBYTE
MAX_BATCH_COUNT = 1024
MAX_CACHED_OBJECT_COUNT = 32
# `cache_bytes` is divided equally among the caches of states, rebuilt weights, deltas and updates.
CACHE_COUNT = 4


class StripeCommit(Record, frozen=True):
    """One stripe's part of a round's commit."""

    round_number: Unsigned
    seal_index: Unsigned
    update_count: Unsigned
    result: StripeResult

    @property
    def state_digests(self) -> tuple[Digest, Digest]:
        return self.result.weights, self.result.optimizer

    def contradicts(self, other: "StripeCommit") -> bool:
        """Return whether `other` is of another history. One wrong value changes only one digest."""
        pairs = zip(astuple(self.result), astuple(other.result), strict=True)
        return sum(first != second for first, second in pairs) > 1


def format_stripe_directory(stripe_index: int) -> str:
    return f"stripe-{stripe_index}"


def split_buffer(data: Buffer, part_bytes: int) -> list[memoryview]:
    view = memoryview(data)
    return [view[start : start + part_bytes] for start in range(0, len(view), part_bytes)]


class Stripe(StripeSizes):
    def __init__(
        self,
        manifest: Manifest,
        settings: AggregatorSettings,
        index: int,
        held_stripe_count: int,
        memory: MemoryBudget | None = None,
    ) -> None:
        super().__init__(manifest.recipe, index)
        self.index = index
        self.recipe = manifest.recipe
        self.settings = settings
        self.directory = format_stripe_directory(index)
        # The number of payloads that are read or sent at a time.
        self.batch_count = max(1, min(MAX_BATCH_COUNT, MAX_TRANSFER_BYTES // self.payload_bytes))
        # Adding a batch reads and writes all totals, however sparse its payloads are. Such a batch
        # therefore has up to one byte per parameter.
        self.sparse_batch_count = min(MAX_BATCH_COUNT, self.parameter_count // self.payload_bytes)
        self.sum_batch_count = max(self.batch_count, self.sparse_batch_count)
        # The number of stripes that share this process, or were planned to when this one started.
        self.held_stripe_count = held_stripe_count
        self.cache_bytes = settings.cache_bytes // (CACHE_COUNT * held_stripe_count)
        # Such a stripe keeps no earlier state for rollbacks, so each step changes it in place.
        self.holds_one_state = self.count_cacheable(self.state_bytes) == 1
        self.memory = memory or MemoryBudget([self])
        self._initial_checkpoint = manifest.initial_checkpoint

    async def allocate(self, create: Callable[[], ValueT]) -> ValueT:
        """Run `create`, which allocates one sum or part of a state, on a thread within `memory`."""
        return await self._lease_array(partial(asyncio.to_thread, create))

    async def create_sum(self) -> StripeSum:
        create = partial(StripeSum, self.recipe, self.index)
        return await self._lease_array(partial(compute_by_size, self.weights_bytes, create))

    def _lease_array(self, create: Callable[[], Awaitable[ValueT]]) -> Awaitable[ValueT]:
        return self.memory.lease_array(self.index, create) if self.holds_one_state else create()

    def count_cacheable(self, object_bytes: int) -> int:
        """Return the capacity of one of this stripe's caches, which is at least one object."""
        return max(1, min(MAX_CACHED_OBJECT_COUNT, self.cache_bytes // object_bytes))

    def split_batches(
        self, items: Sequence[ItemT], batch_count: int | None = None
    ) -> Iterator[Sequence[ItemT]]:
        count = batch_count or self.batch_count
        return (items[start : start + count] for start in range(0, len(items), count))

    def list_batch_ranges(self, commit: StripeCommit) -> list[tuple[int, int]]:
        """Return the start and stop of each batch within a round's concatenated payloads."""
        batches = self.split_batches(range(commit.update_count))
        size = self.payload_bytes
        return [(batch[0] * size, (batch[-1] + 1) * size) for batch in batches]

    def add_unverified_payloads(self, stripe_sum: StripeSum, data: Buffer) -> None:
        """Add concatenated payloads, or raise `VerificationError`. A sum ignores wrong padding."""
        payloads = split_buffer(data, self.payload_bytes)
        for payload in payloads:
            self.update_codec.validate(payload, self.parameter_count, self.recipe.norm_cap)
        stripe_sum.add_payloads(payloads)

    def extract_commit(self, commit: CommittedRound | None) -> StripeCommit:
        """Return this stripe's part of `commit`. None stands for the initial checkpoint."""
        if commit is None:
            initial, unused = self._initial_checkpoint, bytes(DIGEST_BYTES)
            digests = initial.stripe_weights[self.index], initial.stripe_optimizers[self.index]
            return StripeCommit(0, 0, 0, StripeResult(unused, unused, *digests))
        result = commit.results[self.index]
        return StripeCommit(
            commit.round_number, commit.seal_index, commit.contribution_count, result
        )
