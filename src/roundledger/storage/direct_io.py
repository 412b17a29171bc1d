"""Transfers that bypass the page cache, for bulk data that is written once and rarely read.

Direct I/O needs aligned memory, so the bytes pass through a staging buffer. That buffer consists
of huge pages, because a disk request holds a limited number of contiguous memory ranges.
See journal/upload-path.md.
"""

import errno
import mmap
import os
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from io import BytesIO
from pathlib import Path

# A multiple of the logical block size of common disks, and of the size of a page.
ALIGNMENT_BYTES = max(4096, mmap.PAGESIZE)
# A smaller transfer is faster through the page cache.
MIN_TRANSFER_BYTES = 256 * 1024
STAGING_BYTES = 8 * 1024 * 1024
MAX_SPARE_BUFFER_COUNT = 4

# Appending to and popping from a deque are atomic, so any thread may do both.
_spare_buffers: deque[memoryview] = deque(maxlen=MAX_SPARE_BUFFER_COUNT)


def open_descriptor(path: Path) -> int | None:
    """Open the existing file `path` for direct I/O. Return None if that is not supported."""
    if sys.platform == "linux":
        with suppress(OSError):
            return os.open(path, os.O_RDWR | os.O_DIRECT)
    return None


@contextmanager
def suppress_alignment_error() -> Iterator[None]:
    """A file system can open a file for direct I/O, and then need more than `ALIGNMENT_BYTES`."""
    try:
        yield
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise


@contextmanager
def borrow_staging_buffer() -> Iterator[memoryview]:
    try:
        buffer = _spare_buffers.pop()
    except IndexError:
        mapping = mmap.mmap(-1, STAGING_BYTES, flags=mmap.MAP_PRIVATE)
        if sys.platform == "linux":
            with suppress(OSError):  # The kernel may lack transparent huge pages.
                mapping.madvise(mmap.MADV_HUGEPAGE)
        buffer = memoryview(mapping)
    try:
        yield buffer
    finally:
        _spare_buffers.append(buffer)


def stage_views(
    views: Iterable[memoryview], offset: int, buffer: memoryview
) -> Iterator[memoryview]:
    """Copy `views`, which belong at `offset` of a file, to `buffer`, and yield them in pieces.

    A piece consists of whole blocks or lies within one block, and is valid until the next.
    """
    start = stop = offset % ALIGNMENT_BYTES
    for view in views:
        while len(view) >= (free_bytes := len(buffer) - stop):
            buffer[stop:], view = view[:free_bytes], view[free_bytes:]
            yield from _split_at_blocks(buffer, start, len(buffer))
            start = stop = 0
        buffer[stop : stop + len(view)] = view
        stop += len(view)
    yield from _split_at_blocks(buffer, start, stop)


def _split_at_blocks(buffer: memoryview, start: int, stop: int) -> Iterable[memoryview]:
    first = min(stop, start + -start % ALIGNMENT_BYTES)
    last = max(first, stop - stop % ALIGNMENT_BYTES)
    return filter(None, (buffer[start:first], buffer[first:last], buffer[last:stop]))


def read_range(descriptor: int, offset: int, size: int) -> bytes:
    """Return `size` bytes from `offset`, or fewer at the end of the file."""
    data, end_offset = BytesIO(), offset + size
    with borrow_staging_buffer() as buffer:
        while offset < end_offset:
            skipped_bytes = offset % ALIGNMENT_BYTES
            stop = min(len(buffer), skipped_bytes + end_offset - offset)
            blocks = buffer[: stop + -stop % ALIGNMENT_BYTES]
            stop = min(stop, os.preadv(descriptor, [blocks], offset - skipped_bytes))
            if stop <= skipped_bytes:
                break
            data.write(buffer[skipped_bytes:stop])
            offset += stop - skipped_bytes
    return data.getvalue()
