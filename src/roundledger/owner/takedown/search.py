"""Finds byte strings in a dataset, also where an erased chunk has cut a copy."""

import codecs
import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate

from roundledger.protocol.added_data import select_local_ranges
from roundledger.protocol.takedowns import (
    ChunkRange,
    list_range_indexes,
    merge_ranges,
)
from roundledger.training.dataset import Dataset, count_chunks

SEARCH_BATCH_CHUNKS = 1024
# Fewer bytes of a pattern next to an erased chunk are likely to match by chance.
MIN_FRAGMENT_BYTES = 8
# Above this many patterns, an index of their blocks selects those to search for in a batch.
MAX_UNINDEXED_PATTERN_COUNT = 16
BLOCK_BYTES = 32
# The bytes of tokens per decoded byte, if each byte and a space after it take four.
MAX_TOKEN_EXPANSION = 8

ChunkDecoder = Callable[[int, bytes], bytes]


def normalize_text(text: bytes) -> bytes:
    """Return `text` as a dataset holds it: without a byte-order mark, and with LF line ends."""
    if b"\r" not in (text := replace_crlf(text)):
        return text
    return re.sub(rb"(?<!\r)\r+\n", b"\n", text).replace(b"\r", b"\n")


def replace_crlf(text: bytes) -> bytes:
    """Return `text` as the dataset of an earlier release holds it, which can keep a CR."""
    return text.removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n")


def list_cr_variants(text: bytes) -> list[bytes]:
    """Return the other forms in which such a dataset can hold the document `text`."""
    document = normalize_text(text).strip()
    variants = {document.replace(b"\n", line_end) for line_end in (b"\r", b"\r\n")}
    return sorted((variants | {replace_crlf(text).strip()}) - {document})


def _iterate_offsets(data: bytes, pattern: bytes, start: int = 0) -> Iterator[int]:
    while (start := data.find(pattern, start)) >= 0:
        yield start
        start += 1


def _measure_fragment(data: bytes, pattern: bytes, is_cut_twice: bool) -> int:
    """Return the length of the longest end of `pattern` with which `data` starts, or 0.

    With `is_cut_twice`, `data` ends at an erased chunk too, and may be any part of `pattern`.
    """
    if len(data) < MIN_FRAGMENT_BYTES:
        return 0
    if is_cut_twice and data in pattern:
        return len(data)
    view = memoryview(pattern)
    offsets = _iterate_offsets(pattern, data[:MIN_FRAGMENT_BYTES])
    return next((len(view[offset:]) for offset in offsets if data.startswith(view[offset:])), 0)


class _PatternIndex:
    """Keeps the time from growing with the product of the dataset and the number of patterns.

    A copy of a pattern holds an aligned block of the data within its first two blocks.
    """

    def __init__(self, patterns: Sequence[bytes]) -> None:
        self.patterns = patterns
        self._unindexed: set[int] = set()
        self._by_block: defaultdict[bytes, list[int]] = defaultdict(list)
        for index, pattern in enumerate(patterns):
            if len(patterns) <= MAX_UNINDEXED_PATTERN_COUNT or len(pattern) < 2 * BLOCK_BYTES:
                self._unindexed.add(index)
                continue
            for offset in range(BLOCK_BYTES):
                self._by_block[pattern[offset : offset + BLOCK_BYTES]].append(index)

    def select_candidates(self, data: bytes) -> set[int]:
        offsets = range(0, len(data) if self._by_block else 0, BLOCK_BYTES)
        blocks = self._by_block.keys() & {data[offset : offset + BLOCK_BYTES] for offset in offsets}
        return self._unindexed.union(*map(self._by_block.__getitem__, blocks))


def is_zeroed(data: bytes) -> bool:
    """A successor's dataset has zeros in the chunks that its parent had excluded."""
    return not data.strip(b"\0")


def select_zeroed_ranges(dataset: Dataset, chunk_indexes: Iterable[int]) -> tuple[ChunkRange, ...]:
    zeroed = (index for index in chunk_indexes if is_zeroed(dataset.get_chunk(index).data))
    return merge_ranges(ChunkRange(index, index + 1) for index in zeroed)


def _list_intact_ranges(dataset: Dataset, erased: Sequence[ChunkRange]) -> list[range]:
    starts = [0, *(item.stop for item in erased)]
    stops = [*(item.start for item in erased), count_chunks(dataset.spec)]
    return list(filter(None, map(range, starts, stops)))


def _search_chunks(
    dataset: Dataset,
    indexes: range,
    erased: Sequence[ChunkRange],
    index: _PatternIndex,
    decode_chunk: ChunkDecoder | None,
    includes_erased: bool,
) -> Iterator[tuple[int, range]]:
    patterns = index.patterns
    chunk_bytes, overlap_bytes = dataset.spec.chunk_bytes, max(map(len, patterns))
    is_end_cut = indexes.stop < count_chunks(dataset.spec)
    # The bounds of `indexes` together with the erased ranges on either side.
    first_byte = chunk_bytes * next(
        (item.start for item in erased if item.stop == indexes.start), indexes.start
    )
    stop_byte = chunk_bytes * next(
        (item.stop for item in erased if item.start == indexes.stop), indexes.stop
    )
    # The decoded chunks from `first_index` on, of which `searched_bytes` were in the last batch.
    parts, first_index, searched_bytes = list[bytes](), indexes.start, 0
    for batch_start in indexes[::SEARCH_BATCH_CHUNKS]:
        batch = range(batch_start, min(batch_start + SEARCH_BATCH_CHUNKS, indexes.stop))
        for chunk_index in batch:
            chunk = dataset.get_chunk(chunk_index).data
            parts.append(decode_chunk(chunk_index, chunk) if decode_chunk else chunk)
        ends, is_last = list(accumulate(map(len, parts))), batch.stop == indexes.stop
        if ends[-1] < searched_bytes + overlap_bytes and not is_last:
            continue
        data = b"".join(parts)
        candidates = index.select_candidates(data)
        for pattern_index, pattern in enumerate(patterns):
            start = max(0, searched_bytes - len(pattern) + 1)
            offsets = _iterate_offsets(data, pattern, start) if pattern_index in candidates else ()
            spans = [(offset, offset + len(pattern)) for offset in offsets]
            if indexes.start and not searched_bytes:
                spans.append((0, _measure_fragment(data, pattern, is_last and is_end_cut)))
            if is_last and is_end_cut:
                tail = data[-len(pattern) :][::-1]
                spans.append((len(data) - _measure_fragment(tail, pattern[::-1], False), len(data)))
            for start, stop in (span for span in spans if span[0] < span[1]):
                missing_bytes = (len(pattern) - (stop - start)) * includes_erased
                before, after = missing_bytes * (start == 0), missing_bytes * (stop == len(data))
                if before and after:
                    before, after = pattern.rfind(data), missing_bytes - pattern.find(data)
                if decode_chunk:
                    before, after = before * MAX_TOKEN_EXPANSION, after * MAX_TOKEN_EXPANSION
                    start = bisect_right(ends, start) * chunk_bytes
                    stop = (bisect_right(ends, stop - 1) + 1) * chunk_bytes
                offset = first_index * chunk_bytes
                yield (
                    pattern_index,
                    range(
                        max(first_byte, offset + start - before),
                        min(stop_byte, offset + stop + after),
                    ),
                )
        dropped_count = bisect_right(ends, len(data) - overlap_bytes)
        parts, first_index = parts[dropped_count:], first_index + dropped_count
        searched_bytes = sum(map(len, parts))


def find_occurrences(
    dataset: Dataset,
    patterns: Sequence[bytes],
    decode_chunk: ChunkDecoder | None = None,
    includes_erased: bool = False,
    excluded_ranges: Sequence[ChunkRange] = (),
) -> Iterator[tuple[int, range]]:
    """Yield the index of a pattern and a byte range that holds it, or what an erasure left of it.

    With `decode_chunk(index, data)`, its results are searched, and each range is of whole chunks.
    With `includes_erased`, the range of a fragment also covers the erased part that it implies.
    A chunk of `excluded_ranges` that holds only zeros counts as erased.
    """
    index = _PatternIndex(patterns)
    removed = select_local_ranges(dataset.removed.ranges, range(count_chunks(dataset.spec)))
    stored = sorted({*list_range_indexes(excluded_ranges)}.difference(list_range_indexes(removed)))
    erased = merge_ranges((*removed, *select_zeroed_ranges(dataset, stored)))
    for indexes in _list_intact_ranges(dataset, erased):
        yield from _search_chunks(dataset, indexes, erased, index, decode_chunk, includes_erased)
