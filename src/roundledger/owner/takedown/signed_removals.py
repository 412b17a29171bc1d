"""The owner's copy of each removal. A restored ledger can lack one that the servers carried out."""

from collections.abc import Mapping
from pathlib import Path

from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.takedowns import (
    ChunkRange,
    RemovedChunks,
    list_range_indexes,
    merge_ranges,
)
from roundledger.storage.local_files import read_record_file, write_record_file

# Keeps a file below the limit of `read_record_file`.
DIGESTS_PER_FILE = 262_144
_FILE_KIND = "removal"


def map_digests(removed: RemovedChunks) -> dict[int, Digest]:
    """Return them by chunk index. The removal of shards has none."""
    return dict(zip(list_range_indexes(removed.ranges), removed.digests, strict=False))


def build_removed_chunks(digests: Mapping[int, Digest]) -> RemovedChunks:
    ranges = merge_ranges(ChunkRange(index, index + 1) for index in digests)
    return RemovedChunks(ranges, tuple(digests[index] for index in sorted(digests)))


def save_removal(directory: Path, digests: Mapping[int, Digest]) -> None:
    items = sorted(digests.items())
    for start in range(0, len(items), DIGESTS_PER_FILE):
        removed = build_removed_chunks(dict(items[start : start + DIGESTS_PER_FILE]))
        name = hash_values("removal", removed).hex()[:16]
        write_record_file(directory / f"removal-{name}.bin", _FILE_KIND, removed)


def read_saved_digests(directory: Path) -> dict[int, Digest]:
    paths = directory.glob("removal-*.bin")
    removals = (read_record_file(path, _FILE_KIND, RemovedChunks) for path in paths)
    return {index: digest for item in removals for index, digest in map_digests(item).items()}
