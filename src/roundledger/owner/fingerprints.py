"""Hashes with which the owner recognizes an erased chunk at any offset of another dataset."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

from xxhash import xxh3_64_intdigest

from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import MEBIBYTE, Record, Unsigned
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.training.dataset import Dataset, hash_chunk

BLOCK_BYTES = 32
# Keeps a file below the limit of `read_record_file`.
FINGERPRINTS_PER_FILE = 16_384
_FILE_KIND = "fingerprints"


class Fingerprint(Record, frozen=True):
    byte_count: Unsigned
    digest: Digest
    # The hashes of the blocks at consecutive offsets from `offset`. In any copy, one is aligned.
    offset: Unsigned
    block_hashes: tuple[int, ...]


def _build_fingerprint(chunk: bytes) -> Fingerprint:
    span = 2 * BLOCK_BYTES
    # Blocks with few distinct bytes, such as indentation, would match everywhere.
    offsets = range(0, len(chunk) - span + 1, span)
    offset = max(offsets, key=lambda start: len(set(chunk[start : start + span])), default=0)
    starts = range(offset, offset + BLOCK_BYTES) if offsets else ()
    hashes = tuple(xxh3_64_intdigest(chunk[start : start + BLOCK_BYTES]) for start in starts)
    return Fingerprint(len(chunk), hash_chunk(chunk), offset, hashes)


def build_fingerprints(dataset: Dataset, chunk_indexes: Sequence[int]) -> list[Fingerprint]:
    return [_build_fingerprint(dataset.get_chunk(index).data) for index in chunk_indexes]


def save_fingerprints(directory: Path, fingerprints: Sequence[Fingerprint]) -> None:
    for start in range(0, len(fingerprints), FINGERPRINTS_PER_FILE):
        items = fingerprints[start : start + FINGERPRINTS_PER_FILE]
        name = hash_values("fingerprints", items).hex()[:16]
        write_record_file(directory / f"erased-{name}.bin", _FILE_KIND, items)


def read_fingerprints(directory: Path) -> list[Fingerprint]:
    paths = sorted(directory.glob("erased-*.bin"))
    return [
        item for path in paths for item in read_record_file(path, _FILE_KIND, list[Fingerprint])
    ]


def find_fingerprints(dataset: Dataset, fingerprints: Sequence[Fingerprint]) -> Iterator[int]:
    """Yield the offset of each copy of a chunk."""
    table: defaultdict[int, list[tuple[int, Fingerprint]]] = defaultdict(list)
    for item in fingerprints:
        for offset, block_hash in enumerate(item.block_hashes, item.offset):
            table[block_hash].append((offset, item))
    byte_count = dataset.spec.byte_count
    for batch_start in range(0, byte_count if table else 0, MEBIBYTE):
        data = dataset.read_range(range(batch_start, min(batch_start + MEBIBYTE, byte_count)))
        for block_start in range(0, len(data), BLOCK_BYTES):
            block_hash = xxh3_64_intdigest(data[block_start : block_start + BLOCK_BYTES])
            for offset, item in table.get(block_hash, ()):
                start = batch_start + block_start - offset
                if 0 <= start <= byte_count - item.byte_count:
                    chunk = dataset.read_range(range(start, start + item.byte_count))
                    if hash_chunk(chunk) == item.digest:
                        yield start
