"""The dataset as a round sees it: each excluded chunk is replaced by a kept one.

Byte offsets stay the same, so a program needs to know nothing about exclusions.
"""

from collections.abc import Iterable, Sequence

from roundledger.protocol.contributions import Slot
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.takedowns import (
    ChunkRange,
    Exclusion,
    contains_chunk,
    count_kept_chunks,
    merge_exclusions,
    select_exclusions,
)
from roundledger.training.dataset import Dataset, DatasetChunk, list_chunk_indexes
from roundledger.training.program import Program


class ChunkMap:
    """Maps the chunk indexes that one round asks for to those that it reads."""

    def __init__(self, exclusions: Iterable[Exclusion], round_number: int) -> None:
        self.exclusions = select_exclusions(exclusions, round_number)
        self._ranges = merge_exclusions(self.exclusions)

    def map_index(self, chunk_index: int) -> int:
        if not contains_chunk(self._ranges, chunk_index):
            return chunk_index
        kept_count = count_kept_chunks(self._ranges, self.exclusions[-1].training_chunk_count)
        source_index = chunk_index % kept_count
        for item in self._ranges:
            if item.start <= source_index:
                source_index += item.stop - item.start
        return source_index

    def list_sources(self, spec: DatasetSpec, byte_ranges: Iterable[range]) -> list[int]:
        return list(map(self.map_index, list_chunk_indexes(spec, byte_ranges)))

    def build_view(self, dataset: Dataset, byte_ranges: Iterable[range]) -> Dataset:
        """Return `dataset` itself unless `byte_ranges` overlap an excluded chunk."""
        indexes = list_chunk_indexes(dataset.spec, byte_ranges) if self._ranges else ()
        is_affected = any(contains_chunk(self._ranges, index) for index in indexes)
        return MappedDataset(dataset, self) if is_affected else dataset


class MappedDataset(Dataset):
    """A replacement keeps its own proof, so rehashing an execution's inputs still covers it."""

    def __init__(self, source: Dataset, chunk_map: ChunkMap) -> None:
        self.spec = source.spec
        self.chunk_map = chunk_map
        self._source = source

    def get_chunk(self, chunk_index: int) -> DatasetChunk:
        return self._source.get_chunk(self.chunk_map.map_index(chunk_index))


def apply_exclusions(
    program: Program, slot: Slot, dataset: Dataset, exclusions: Sequence[Exclusion]
) -> Dataset:
    """Return the dataset on which `slot` is executed."""
    if not exclusions:
        return dataset
    byte_ranges = program.get_data_ranges(slot.round_number, slot.host_index)
    return ChunkMap(exclusions, slot.round_number).build_view(dataset, byte_ranges)


def reads_chunks(
    program: Program, slot: Slot, exclusions: Iterable[Exclusion], ranges: Sequence[ChunkRange]
) -> bool:
    """Return whether `slot` reads a chunk of `ranges`, directly or as a replacement."""
    if not ranges:
        return False
    byte_ranges = program.get_data_ranges(slot.round_number, slot.host_index)
    chunk_map = ChunkMap(exclusions, slot.round_number)
    indexes = chunk_map.list_sources(program.recipe.dataset, byte_ranges)
    return any(contains_chunk(ranges, index) for index in indexes)
