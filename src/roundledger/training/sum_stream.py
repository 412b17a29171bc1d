"""Reads an encoded sum, less some of its updates, one block at a time.

A step that takes each block while it is in the processor's cache needs no stripe-sized array.
See journal/resumming-at-full-size.md.
"""

import threading
from collections.abc import Sequence
from itertools import islice
from typing import Any, Generic, TypeVar

import numpy as np

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.recipe import Recipe
from roundledger.training.aggregation import (
    PartStep,
    StripeSum,
    TotalsHasher,
    count_int32_updates,
    hash_totals,
)
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import Accumulator, Int32Array
from roundledger.training.sum_coding import (
    BLOCK_TOTALS,
    decode_block,
    decode_sum,
    is_compact,
    parse_blocks,
)

ResultT = TypeVar("ResultT")


class StreamedSum:
    def __init__(self, recipe: Recipe, stripe_index: int, data: Buffer, update_count: int) -> None:
        """`data` is a result of `encode_sum`. Only this call raises `DecodingError`."""
        self._arguments = recipe, stripe_index, data, update_count
        self._codec = create_codec(recipe.update_codec)
        self._removed_payloads: list[Buffer] = []
        self.update_count = update_count
        # The result of `compute_digest`, if a step has hashed the blocks that it read.
        self.early_digest: Digest | None = None
        self.parameter_count = count = len(recipe.get_stripe_range(stripe_index))
        self._coded_blocks = parse_blocks(data, count) if is_compact(data, count) else []
        is_wide = update_count > count_int32_updates(recipe) or len(data) == 8 * count
        self._total_type: type[Any] = np.int64 if is_wide else np.int32
        self._plain_totals = (
            None if self._coded_blocks else np.frombuffer(data, f"<i{len(data) // count}")
        )

    def subtract_payloads(self, payloads: Sequence[Buffer]) -> None:
        """Remove payloads that the sum contains. `data` stays unchanged."""
        self._removed_payloads += payloads
        self.update_count -= len(payloads)

    def read_block(self, start: int, buffer: Int32Array) -> Accumulator:
        """Return the totals from `start`, a multiple of `BLOCK_TOTALS`, in `buffer` if they fit."""
        stop = min(start + BLOCK_TOTALS, self.parameter_count)
        totals: Accumulator
        if self._plain_totals is None:
            decode_block(self._coded_blocks[start // BLOCK_TOTALS], block := buffer[: stop - start])
            totals = block.astype(self._total_type, copy=False)
        else:
            totals = self._plain_totals[start:stop].astype(self._total_type)
        records = slice(*map(self._codec.get_encoded_bytes, (start, stop)))
        parts = [memoryview(payload)[records] for payload in self._removed_payloads]
        self._codec.accumulate(parts, totals, sign=-1)
        return totals

    def compute_digest(self) -> Digest:
        buffer = np.empty(min(BLOCK_TOTALS, self.parameter_count), np.int32)
        starts = range(0, self.parameter_count, BLOCK_TOTALS)
        return hash_totals(self.update_count, (self.read_block(start, buffer) for start in starts))

    def to_sum(self) -> StripeSum:
        stripe_sum = decode_sum(*self._arguments)
        stripe_sum.subtract_payloads(self._removed_payloads)
        return stripe_sum


class BlockPass(Generic[ResultT]):
    """Gives each block of a sum to `process_block` once, and to `hasher` in order."""

    def __init__(
        self, source: StreamedSum, process_block: PartStep[ResultT], hasher: TotalsHasher | None
    ) -> None:
        self._source = source
        self._process_block = process_block
        self._hasher = hasher
        starts = range(0, source.parameter_count, BLOCK_TOTALS)
        self.block_count = len(starts)
        self._unclaimed_starts = iter(starts)
        # Both by the block's start.
        self._results: dict[int, ResultT] = {}
        self._done_events = {start: threading.Event() for start in starts}

    def process_blocks(self, max_count: int) -> None:
        """Threads may call this at once. Each waits only for blocks that a running call has."""
        buffer = np.empty(min(BLOCK_TOTALS, self._source.parameter_count), np.int32)
        for start in islice(self._unclaimed_starts, max_count):
            try:
                totals = self._source.read_block(start, buffer)
                self._results[start] = self._process_block(start, totals)
                if self._hasher:
                    if start:
                        self._done_events[start - BLOCK_TOTALS].wait()
                    self._hasher.update(totals)
            finally:
                self._done_events[start].set()

    def list_results(self) -> list[ResultT]:
        return [self._results[start] for start in self._done_events]
