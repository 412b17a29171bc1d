"""Hashes with which the owner recognizes a chunk or a document at any offset of another dataset."""

from array import array
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from pathlib import Path

from xxhash import xxh3_64_intdigest

from roundledger.owner.takedown.search import (
    SEARCH_BATCH_CHUNKS,
    ChunkDecoder,
    is_zeroed,
    normalize_text,
)
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.takedowns import list_range_indexes
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.training.dataset import Dataset, count_chunks, hash_chunk

BLOCK_BYTES = 32
# A shorter piece of a dataset, such as its last chunk, can also occur by chance.
MIN_CHUNK_BYTES = 64
# Keeps a file below the limit of `read_record_file`.
FINGERPRINTS_PER_FILE = 16_384
_FILE_KIND = "fingerprints"


class Fingerprint(Record, frozen=True):
    byte_count: Unsigned
    digest: Digest
    # The hashes of the blocks at consecutive offsets from `offset`. In any copy, one is aligned.
    offset: Unsigned
    # There are as many as a block has bytes.
    block_hashes: tuple[int, ...]
    # It is of the text that tokens spell, and not of the dataset's bytes.
    is_decoded: bool = False
    # The owner named exactly these bytes, so no copy is innocent, unlike that of a chunk.
    is_named: bool = False


def build_fingerprint(data: bytes, is_decoded: bool = False, is_named: bool = False) -> Fingerprint:
    # A power of two, so that few sizes must be searched for.
    block_bytes = min(BLOCK_BYTES, 1 << (((len(data) + 1) // 2).bit_length() - 1))
    span = 2 * block_bytes - 1
    # Blocks with few distinct bytes, such as indentation, would match everywhere.
    offsets = range(0, len(data) - span + 1, span)
    offset = max(offsets, key=lambda start: len(set(data[start : start + span])))
    starts = range(offset, offset + block_bytes)
    hashes = tuple(xxh3_64_intdigest(data[start : start + block_bytes]) for start in starts)
    return Fingerprint(len(data), hash_chunk(data), offset, hashes, is_decoded, is_named)


def build_lf_fingerprints(texts: Iterable[bytes]) -> Iterator[Fingerprint]:
    """Hash named texts in which an earlier release kept a CR, as a new dataset would hold them."""
    for text in texts:
        converted = normalize_text(text)
        # Any number of CR can become one LF, which would match by chance.
        if b"\r" in text and len(converted) >= min(len(text) // 2, MIN_CHUNK_BYTES):
            yield build_fingerprint(converted, is_named=True)


def build_edge_fingerprint(chunk: bytes) -> Fingerprint:
    """Mark a chunk that holds a known document only in part. It has no blocks, so it never matches.

    The chunk can recur without that document, if another one starts or ends alike.
    """
    return Fingerprint(len(chunk), hash_chunk(chunk), 0, ())


def select_edge_digests(fingerprints: Iterable[Fingerprint]) -> set[Digest]:
    return {item.digest for item in fingerprints if not item.block_hashes}


def build_fingerprints(dataset: Dataset, chunk_indexes: Sequence[int]) -> list[Fingerprint]:
    chunks = (dataset.get_chunk(index).data for index in chunk_indexes)
    return [
        build_fingerprint(data)
        for data in chunks
        if len(data) >= MIN_CHUNK_BYTES and not is_zeroed(data)
    ]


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


def find_fingerprints(
    dataset: Dataset,
    fingerprints: Collection[Fingerprint],
    decode_chunk: ChunkDecoder | None = None,
) -> Iterator[tuple[Fingerprint, int]]:
    """Yield each copy with its offset, which with `decode_chunk` is that of its first chunk."""
    # By block size, then by block hash.
    tables = defaultdict[int, dict[int, list[tuple[int, Fingerprint]]]](dict)
    for item in fingerprints:
        for offset, block_hash in enumerate(item.block_hashes, item.offset):
            tables[len(item.block_hashes)].setdefault(block_hash, []).append((offset, item))
    margin_bytes = max((item.byte_count for item in fingerprints), default=0)
    indexes = range(count_chunks(dataset.spec) if tables else 0)
    removed_indexes = set(list_range_indexes(dataset.removed.ranges))
    # `data` has the stream from `data_start` on, and `ends` the end of each chunk in the stream.
    data, data_start, searched_stop, ends = bytearray(), 0, 0, array("q")
    for batch_start in indexes[::SEARCH_BATCH_CHUNKS]:
        for index in indexes[batch_start:][:SEARCH_BATCH_CHUNKS]:
            is_removed = index in removed_indexes
            chunk = bytes(dataset.spec.chunk_bytes) if is_removed else dataset.get_chunk(index).data
            data += decode_chunk(index, chunk) if decode_chunk else chunk
            ends.append(data_start + len(data))
        stop = ends[-1]
        if len(ends) < len(indexes):
            stop = max(searched_stop, (stop - margin_bytes) // BLOCK_BYTES * BLOCK_BYTES)
        for block_bytes, table in tables.items():
            for block_start in range(searched_stop - data_start, stop - data_start, block_bytes):
                block_hash = xxh3_64_intdigest(data[block_start : block_start + block_bytes])
                for offset, item in table.get(block_hash, ()):
                    start = block_start - offset
                    copy = bytes(data[start : start + item.byte_count]) if start >= 0 else b""
                    if hash_chunk(copy) == item.digest:
                        start += data_start
                        chunk_offset = bisect_right(ends, start) * dataset.spec.chunk_bytes
                        yield item, chunk_offset if decode_chunk else start
        dropped_bytes = max(0, stop - margin_bytes - data_start)
        del data[:dropped_bytes]
        data_start, searched_stop = data_start + dropped_bytes, stop
