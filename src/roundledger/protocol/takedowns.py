"""The records through which chunks leave a run's dataset. See journal/data-takedown.md."""

from collections.abc import Iterable
from typing import Annotated

import msgspec

from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Positive, Record, Unsigned

# Of all exclusions of a run together. Every participant holds them.
MAX_EXCLUDED_RANGES = 4096


class ChunkRange(Record, frozen=True):
    start: Unsigned
    # Exclusive.
    stop: Positive

    def __post_init__(self) -> None:
        if self.start >= self.stop:
            raise ValueError(f"start={self.start} is not below stop={self.stop}")


ChunkRanges = Annotated[tuple[ChunkRange, ...], msgspec.Meta(max_length=MAX_EXCLUDED_RANGES)]


class Exclusion(Record, frozen=True):
    """From `first_round` on, other chunks are read instead of those of `ranges`."""

    first_round: Positive
    ranges: ChunkRanges
    # Replacements come from this many chunks at the start of the dataset: the training data.
    training_chunk_count: Positive


class RemovedChunks(Record, frozen=True):
    """The excluded chunks whose bytes servers and exports no longer hold."""

    ranges: ChunkRanges = ()
    # One per chunk, for the Merkle tree of a text. Shards store their proofs, so a run
    # on shards has none, and those of added datasets, which come last, are optional.
    digests: tuple[Digest, ...] = ()


class RoundReaders(Record, frozen=True):
    """The hosts whose contributions to one round read certain chunks."""

    round_number: Positive
    host_indexes: tuple[Unsigned, ...]


NO_REMOVED_CHUNKS = RemovedChunks()


def merge_ranges(ranges: Iterable[ChunkRange]) -> tuple[ChunkRange, ...]:
    """Return the same chunks as the fewest ranges, in increasing order."""
    merged: list[ChunkRange] = []
    for item in sorted(ranges, key=lambda item: item.start):
        if merged and item.start <= merged[-1].stop:
            merged[-1] = ChunkRange(merged[-1].start, max(merged[-1].stop, item.stop))
        else:
            merged.append(item)
    return tuple(merged)


def merge_exclusions(exclusions: Iterable[Exclusion]) -> tuple[ChunkRange, ...]:
    return merge_ranges(item for exclusion in exclusions for item in exclusion.ranges)


def select_exclusions(exclusions: Iterable[Exclusion], round_number: int) -> tuple[Exclusion, ...]:
    return tuple(item for item in exclusions if item.first_round <= round_number)


# A host needs it seven times per slot.
_NO_EXCLUSIONS_DIGEST = hash_values("exclusions", ())


def hash_exclusions(exclusions: tuple[Exclusion, ...]) -> Digest:
    return hash_values("exclusions", exclusions) if exclusions else _NO_EXCLUSIONS_DIGEST


def contains_chunk(ranges: Iterable[ChunkRange], chunk_index: int) -> bool:
    return any(item.start <= chunk_index < item.stop for item in ranges)


def list_range_indexes(ranges: Iterable[ChunkRange]) -> list[int]:
    return [index for item in ranges for index in range(item.start, item.stop)]


def count_kept_chunks(merged_ranges: Iterable[ChunkRange], chunk_count: int) -> int:
    """Return how many of the first `chunk_count` chunks are outside `merged_ranges`."""
    return chunk_count - sum(
        len(range(item.start, min(item.stop, chunk_count))) for item in merged_ranges
    )
