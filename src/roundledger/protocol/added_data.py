"""The datasets that the owner adds to a running run. See journal/added-data.md.

All datasets of a run share one range of chunk indexes, so exclusions and removals name added
chunks like any other. The manifest's dataset has the index 0.
"""

from collections.abc import Iterable, Sequence
from typing import Annotated

import msgspec

from roundledger.protocol.encoding import NamedRecord
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import DatasetSpec, ShardSpec
from roundledger.protocol.takedowns import ChunkRange

# Dataset `i` starts at chunk index `i * DATASET_STRIDE_CHUNKS`.
DATASET_STRIDE_CHUNKS = 2**32
# With chunks of 8 KiB, every byte offset is then at most `MAX_INTEGER`.
MAX_ADDED_DATASETS = 255
MAX_WEIGHT_PPM = 1_000_000
# One request carries one shard, and an erasure rewrites whole shards.
ADDED_SHARDS = ShardSpec(chunks_per_shard=128)

# Dataset `i` is element `i - 1`.
AddedSpecs = tuple[DatasetSpec, ...]


class AddedDataset(NamedRecord, frozen=True, kw_only=True):
    index: Annotated[int, msgspec.Meta(ge=1, le=MAX_ADDED_DATASETS)]
    spec: DatasetSpec
    # Its share of the samples. The earlier datasets divide the rest as they did before.
    weight_ppm: Annotated[int, msgspec.Meta(ge=1, le=MAX_WEIGHT_PPM)]


def count_chunks(spec: DatasetSpec) -> int:
    return -(-spec.byte_count // spec.chunk_bytes)


def get_chunk_indexes(dataset_index: int, spec: DatasetSpec) -> range:
    start = dataset_index * DATASET_STRIDE_CHUNKS
    return range(start, start + count_chunks(spec))


def get_byte_offsets(dataset_index: int, spec: DatasetSpec) -> range:
    start = dataset_index * DATASET_STRIDE_CHUNKS * spec.chunk_bytes
    return range(start, start + spec.byte_count)


def locate_chunk(specs: Sequence[DatasetSpec], chunk_index: int) -> tuple[int, int]:
    """Return the index of the chunk's dataset in `specs`, and the chunk's index in that dataset."""
    dataset_index = min(chunk_index // DATASET_STRIDE_CHUNKS, len(specs) - 1)
    local_index = chunk_index - dataset_index * DATASET_STRIDE_CHUNKS
    if chunk_index < 0 or local_index >= count_chunks(specs[dataset_index]):
        raise VerificationError(f"no dataset of the run has chunk_index={chunk_index}")
    return dataset_index, local_index


def count_text_chunks(ranges: Iterable[ChunkRange]) -> int:
    """Return how many are of a text run's own dataset. Added datasets are always shards."""
    return sum(item.stop - item.start for item in ranges if item.start < DATASET_STRIDE_CHUNKS)


def select_local_ranges(ranges: Iterable[ChunkRange], indexes: range) -> tuple[ChunkRange, ...]:
    """Return the parts of `ranges` that lie in `indexes`, relative to its start."""
    return tuple(
        ChunkRange(max(item.start - indexes.start, 0), min(item.stop, indexes.stop) - indexes.start)
        for item in ranges
        if item.start < indexes.stop and item.stop > indexes.start
    )
