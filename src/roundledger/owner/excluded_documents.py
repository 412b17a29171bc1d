"""What `data exclude` named. The ledger has only its chunks, which also hold other text.

This stays in `owner/`: a public hash of a short document would let anybody guess it.
"""

import secrets
from collections.abc import Iterator, Sequence
from pathlib import Path

from roundledger.owner.fingerprints import (
    FINGERPRINTS_PER_FILE,
    MIN_CHUNK_BYTES,
    Fingerprint,
    build_fingerprint,
)
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.takedowns import ChunkRange, Exclusion, merge_exclusions, merge_ranges
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.training.dataset import PartialDataset

_FILE_KIND = "excluded-documents"


class _Documents(Record, frozen=True):
    # The file is written before the order, and applies only once the ledger excludes these.
    ranges: Sequence[ChunkRange]
    fingerprints: Sequence[Fingerprint]
    # The start and stop of each `--bytes`, which an offline command cannot read.
    byte_ranges: Sequence[tuple[Unsigned, Unsigned]]


def save_documents(
    directory: Path,
    ranges: Sequence[ChunkRange],
    fingerprints: Sequence[Fingerprint],
    byte_ranges: Sequence[range],
) -> list[Path]:
    """Return the files. No other command shares them, so the caller may delete them."""
    bounds, new_paths = [(item.start, item.stop) for item in byte_ranges], []
    for start in range(0, max(len(fingerprints), len(bounds)), FINGERPRINTS_PER_FILE):
        part = slice(start, start + FINGERPRINTS_PER_FILE)
        record = _Documents(ranges, fingerprints[part], bounds[part])
        new_paths.append(path := directory / f"excluded-{secrets.token_hex(8)}.bin")
        write_record_file(path, _FILE_KIND, record)
    return new_paths


def _iterate_records(directory: Path) -> Iterator[_Documents]:
    for path in sorted(directory.glob("excluded-*.bin")):
        yield read_record_file(path, _FILE_KIND, _Documents)


def has_document_records(directory: Path, exclusions: Sequence[Exclusion]) -> bool:
    """An `owner/` of release 0.2.0, or from a backup, lacks some."""
    ranges = merge_ranges(item for record in _iterate_records(directory) for item in record.ranges)
    return merge_ranges((*ranges, *merge_exclusions(exclusions))) == ranges


def iterate_document_fingerprints(
    directory: Path, excluded_ranges: tuple[ChunkRange, ...], chunks: PartialDataset
) -> Iterator[Fingerprint]:
    for record in _iterate_records(directory):
        if merge_ranges((*excluded_ranges, *record.ranges)) != excluded_ranges:
            continue
        yield from record.fingerprints
        for item in (range(*bounds) for bounds in record.byte_ranges):
            if len(item) >= MIN_CHUNK_BYTES and not chunks.list_missing_chunks([item]):
                yield build_fingerprint(chunks.read_range(item), is_named=True)
