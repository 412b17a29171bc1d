"""Finds the LF copy of a document that an earlier release hashed with any mix of line ends.

Its n lines have 3^n forms, but each block of a fingerprint has only a few.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from itertools import product

from xxhash import xxh3_64_intdigest

from roundledger.owner.takedown.fingerprints import Fingerprint
from roundledger.training.dataset import hash_chunk

LINE_ENDS = (b"\n", b"\r", b"\r\n")
# The most line ends of which every combination is tried.
MAX_LINE_END_COUNT = 6


def find_converted_copies(
    text: bytes, fingerprints: Collection[Fingerprint]
) -> Iterator[tuple[Fingerprint, int]]:
    """Yield each with an offset in `text`. One with many lines matches by its blocks alone."""
    # By block size, then by block hash: the index of that block, and its fingerprint.
    tables = defaultdict[int, dict[int, list[tuple[int, Fingerprint]]]](dict)
    for item in fingerprints:
        for index, block_hash in enumerate(item.block_hashes):
            tables[len(item.block_hashes)].setdefault(block_hash, []).append((index, item))
    found = set[Fingerprint]()
    for block_bytes, table in tables.items():
        # The blocks of a document start at no fewer than half as many offsets of its copy.
        for offset in range(0, len(text), max(1, block_bytes // 2)):
            for block in _list_forms(text[offset : offset + block_bytes], block_bytes):
                for index, item in table.get(xxh3_64_intdigest(block), ()):
                    if item not in found and _is_copy(text, offset, index, item):
                        found.add(item)
                        yield item, offset


def _list_forms(text: bytes, byte_count: int) -> list[bytes]:
    """Return the first `byte_count` bytes of `text` with each combination of line ends."""
    if not (count := text.count(b"\n")):
        return [text]
    if count > MAX_LINE_END_COUNT:
        return [text.replace(b"\n", line_end)[:byte_count] for line_end in LINE_ENDS]
    template = text.replace(b"%", b"%%").replace(b"\n", b"%b")
    return [(template % line_ends)[:byte_count] for line_ends in product(LINE_ENDS, repeat=count)]


def _is_copy(text: bytes, offset: int, block_index: int, item: Fingerprint) -> bool:
    """Block `block_index` of `item` is at `offset`. Each earlier CR LF moves the start by one."""
    size = len(item.block_hashes)
    windows = (
        window
        for start in range(max(0, offset - block_index), offset - block_index // 2 + 1)
        for window in _list_forms(text[start : start + 2 * size - 1], 2 * size - 1)
    )
    if not any(
        all(xxh3_64_intdigest(window[i : i + size]) == h for i, h in enumerate(item.block_hashes))
        for window in windows
    ):
        return False
    first_start = offset - block_index - item.offset
    span = text[max(0, first_start) : first_start + item.byte_count]
    if (count := span.count(b"\n")) > MAX_LINE_END_COUNT:
        return True
    forms = (form for i in range(count + 1) for form in _list_forms(span[i:], item.byte_count))
    return any(hash_chunk(form) == item.digest for form in forms)
