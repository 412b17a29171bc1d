"""The dataset as a round sees it: each excluded chunk is replaced by a kept one.

Byte offsets stay the same, so a program needs to know nothing about exclusions.
"""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from itertools import accumulate

from roundledger.protocol.amendments import NO_AMENDMENTS, Amendments, list_added_specs
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.takedowns import (
    ChunkRange,
    contains_chunk,
    count_kept_chunks,
    merge_exclusions,
)
from roundledger.training.dataset import Dataset, DatasetChunk, list_chunk_indexes
from roundledger.training.program import Program


class ChunkMap:
    """Maps the chunk indexes that one round asks for to those that it reads.

    For a slot of the upper level, `amendments` come from `select_level` or `select_named`.
    """

    def __init__(self, amendments: Amendments, round_number: int) -> None:
        self.amendments = amendments.select_round(round_number)
        self.exclusions = self.amendments.exclusions
        self.added = list_added_specs(self.amendments.training)
        self._ranges = ranges = merge_exclusions(self.exclusions)
        chunk_count = self.exclusions[-1].training_chunk_count if self.exclusions else 0
        self._kept_count = count_kept_chunks(ranges, chunk_count)
        self._bounds = [bound for item in ranges for bound in (item.start, item.stop)]
        # The numbers of excluded chunks and of kept chunks before each range.
        self._excluded_counts = [0, *accumulate(item.stop - item.start for item in ranges)]
        self._kept_counts = [
            item.start - count for item, count in zip(ranges, self._excluded_counts, strict=False)
        ]

    def select_named(self, round_number: int, named_digest: Digest | None) -> "ChunkMap":
        """Return the map of a slot whose header has `named_digest` as its `exclusions_digest`."""
        amendments = self.amendments.select_named(round_number, named_digest)
        return self if amendments == self.amendments else ChunkMap(amendments, round_number)

    def map_index(self, chunk_index: int) -> int:
        if not self._is_excluded(chunk_index):
            return chunk_index
        rank = chunk_index % self._kept_count
        return rank + self._excluded_counts[bisect_right(self._kept_counts, rank)]

    def _is_excluded(self, chunk_index: int) -> bool:
        return bisect_right(self._bounds, chunk_index) % 2 == 1

    def list_ranges(self, program: Program, slot: Slot) -> list[range]:
        """Return the byte ranges that a slot of this round asks for."""
        amended = program.amend_training(self.amendments.training)
        return amended.get_data_ranges(slot.round_number, slot.host_index)

    def list_sources(self, spec: DatasetSpec, byte_ranges: Iterable[range]) -> list[int]:
        return list(map(self.map_index, list_chunk_indexes(spec, byte_ranges, self.added)))

    def build_view(self, dataset: Dataset, byte_ranges: Iterable[range]) -> Dataset:
        """Return `dataset` itself unless the amendments change an execution on `byte_ranges`."""
        indexes = list_chunk_indexes(dataset.spec, byte_ranges, self.added) if self._ranges else ()
        if any(map(self._is_excluded, indexes)):
            return MappedDataset(dataset, self)
        return AmendedDataset(dataset, self) if self.amendments.training else dataset


class AmendedDataset(Dataset):
    """It carries its round's training, so that no execution can pair other steps with its data."""

    def __init__(self, source: Dataset, chunk_map: ChunkMap) -> None:
        self.spec, self.added = source.spec, chunk_map.added
        self.training = chunk_map.amendments.training
        self.chunk_map = chunk_map
        self._source = source

    def map_index(self, chunk_index: int) -> int:
        return self.chunk_map.map_index(chunk_index)

    def get_chunk(self, chunk_index: int) -> DatasetChunk:
        return self._source.get_chunk(self.map_index(chunk_index))


class MappedDataset(AmendedDataset):
    """It replaces a chunk. That keeps its own proof, so rehashing the inputs still covers it."""


def apply_amendments(
    program: Program, slot: Slot, dataset: Dataset, amendments: Amendments
) -> Dataset:
    """Return the dataset on which `slot` is executed."""
    if amendments == NO_AMENDMENTS:
        return dataset
    chunk_map = ChunkMap(amendments, slot.round_number)
    return chunk_map.build_view(dataset, chunk_map.list_ranges(program, slot))


def reads_chunks(
    program: Program, slot: Slot, amendments: Amendments, ranges: Sequence[ChunkRange]
) -> bool:
    """Return whether `slot` reads a chunk of `ranges`, directly or as a replacement."""
    if not ranges:
        return False
    chunk_map = ChunkMap(amendments, slot.round_number)
    indexes = chunk_map.list_sources(program.recipe.dataset, chunk_map.list_ranges(program, slot))
    return any(contains_chunk(ranges, index) for index in indexes)
