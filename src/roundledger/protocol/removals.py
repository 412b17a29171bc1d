"""A removal that exceeds one order is logged in parts, each of which adds to the earlier ones."""

from collections.abc import Iterable, Iterator
from itertools import chain

from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS
from roundledger.protocol.digests import DIGEST_BYTES, Digest
from roundledger.protocol.encoding import encode
from roundledger.protocol.orders import RemoveData
from roundledger.protocol.takedowns import (
    NO_REMOVED_CHUNKS,
    ChunkRange,
    RemovedChunks,
    RoundReaders,
    list_range_indexes,
    merge_ranges,
)

NO_REMOVAL = RemoveData(NO_REMOVED_CHUNKS, ())
# What the header of an array can grow by.
_MAX_HEADER_BYTES = 4
# A digest with its header, and at worst a range of its own.
_MAX_CHUNK_BYTES = DIGEST_BYTES + 2 + 11


def merge_removals(removals: Iterable[RemoveData | None]) -> RemoveData:
    chunks, hosts = NO_REMOVED_CHUNKS, dict[int, set[int]]()
    for removal in filter(None, removals):
        chunks = _merge_chunks(chunks, removal.chunks)
        for item in removal.readers:
            hosts.setdefault(item.round_number, set()).update(item.host_indexes)
    readers = (RoundReaders(number, tuple(sorted(hosts[number]))) for number in sorted(hosts))
    return RemoveData(chunks, tuple(readers))


def _merge_chunks(earlier: RemovedChunks, later: RemovedChunks) -> RemovedChunks:
    if (ranges := merge_ranges((*earlier.ranges, *later.ranges))) == later.ranges:
        return later
    digests = _map_text_digests(earlier) | _map_text_digests(later)
    return RemovedChunks(ranges, tuple(digests[index] for index in sorted(digests)))


def _map_text_digests(chunks: RemovedChunks) -> dict[int, Digest]:
    indexes = chain.from_iterable(range(item.start, item.stop) for item in chunks.ranges)
    pairs = zip(indexes, chunks.digests, strict=False)
    return {index: digest for index, digest in pairs if index < DATASET_STRIDE_CHUNKS}


def split_removal(removal: RemoveData, applied: RemoveData, max_bytes: int) -> list[RemoveData]:
    """Return orders that add `removal` to `applied`. No chunk precedes any of the readers."""
    if len(encode(removal)) <= max_bytes:
        return [removal]
    hosts = applied.hosts_by_round
    readers = (i for i in removal.readers if set(i.host_indexes) - {*hosts.get(i.round_number, ())})
    parts = [RemoveData(NO_REMOVED_CHUNKS, item) for item in _split_readers(readers, max_bytes)]
    return parts + [
        RemoveData(item, ()) for item in _split_chunks(removal.chunks, applied.chunks, max_bytes)
    ]


def _split_readers(
    readers: Iterable[RoundReaders], max_bytes: int
) -> Iterator[tuple[RoundReaders, ...]]:
    """One round always fits, because a ledger entry has listed its hosts."""
    part, byte_count = list[RoundReaders](), 0
    for item in readers:
        if part and byte_count + len(encode(item)) > _count_free_bytes(max_bytes):
            yield tuple(part)
            part, byte_count = [], 0
        part.append(item)
        byte_count += len(encode(item))
    if part:
        yield tuple(part)


def _split_chunks(
    chunks: RemovedChunks, applied: RemovedChunks, max_bytes: int
) -> Iterator[RemovedChunks]:
    digests, known = _map_text_digests(chunks), _map_text_digests(applied)
    indexes = [index for index, digest in digests.items() if known.get(index) != digest]
    count = max(1, _count_free_bytes(max_bytes) // _MAX_CHUNK_BYTES)
    for start in range(0, len(indexes), count):
        ranges = merge_ranges(ChunkRange(i, i + 1) for i in indexes[start : start + count])
        yield RemovedChunks(ranges, tuple(digests[index] for index in list_range_indexes(ranges)))
    if ranges := tuple(item for item in chunks.ranges if item.start not in digests):
        yield RemovedChunks(ranges)


def _count_free_bytes(max_bytes: int) -> int:
    return max_bytes - len(encode(NO_REMOVAL)) - 2 * _MAX_HEADER_BYTES
