"""Bounds the decoding of a request body by its items, which its size does not bound.

One byte can be an empty array, which becomes a record with a hundred bytes and a validation.
"""

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.encoding import Buffer
from roundledger.protocol.replies import TooLargeError
from roundledger.training.jit import Kernel

MAX_ITEM_COUNT = 2**21
# A container is an array or a map. The base count admits an order with 4,096 short ranges.
MAX_CONTAINER_COUNT = 2**18
BASE_CONTAINER_COUNT = 4608
BYTES_PER_CONTAINER = 8
# With `Route.has_dense_body`. A removal lists a round with one reader as 2 arrays in 6 bytes.
DENSE_BYTES_PER_CONTAINER = 3
# Every body up to this size is within the limits.
MAX_UNSCANNED_BYTES = BASE_CONTAINER_COUNT


def _scan_items(data: NDArray[np.uint8]) -> tuple[int, int]:
    """Return the counts of MessagePack items and of containers. `data` may be malformed."""
    offset = item_count = container_count = 0
    while offset < len(data):
        marker, length_bytes = int(data[offset]), 0
        offset += 1
        item_count += 1
        if 0x80 <= marker <= 0x9F:  # fixmap, fixarray
            container_count += 1
        elif 0xA0 <= marker <= 0xBF:  # fixstr
            offset += marker - 0xA0
        elif 0xC4 <= marker <= 0xC9:  # bin, ext
            length_bytes = 1 << (marker - 0xC4) % 3
        elif 0xCA <= marker <= 0xD3:  # float, uint, int
            offset += 1 << (marker - 0xC8) % 4
        elif 0xD4 <= marker <= 0xD8:  # fixext
            offset += 1 + (1 << marker - 0xD4)
        elif 0xD9 <= marker <= 0xDB:  # str
            length_bytes = 1 << marker - 0xD9
        elif 0xDC <= marker <= 0xDF:  # array, map
            container_count += 1
            offset += 2 << marker % 2
        if length_bytes:
            length = 0
            for index in range(offset, min(offset + length_bytes, len(data))):
                length = length << 8 | int(data[index])
            offset += length_bytes + length + (0xC7 <= marker <= 0xC9)  # An ext has a type byte.
    return item_count, container_count


_scan_kernel = Kernel(_scan_items, boundscheck=True, nogil=False)


def count_items(body: Buffer, *, is_dense: bool = False) -> int:
    """Return the count of values in `body`, or raise `TooLargeError`. It allocates no value."""
    data = np.frombuffer(memoryview(body).toreadonly(), np.uint8)
    item_count, container_count = _scan_kernel(data)
    max_count = min(BASE_CONTAINER_COUNT + len(data) // BYTES_PER_CONTAINER, MAX_CONTAINER_COUNT)
    if is_dense:
        max_count = BASE_CONTAINER_COUNT + len(data) // DENSE_BYTES_PER_CONTAINER
    if item_count > MAX_ITEM_COUNT:
        raise TooLargeError(f"the body has {item_count} values; the limit is {MAX_ITEM_COUNT}")
    if container_count > max_count:
        raise TooLargeError(
            f"the body has {container_count} arrays and maps; "
            f"the limit for its {len(data)} bytes is {max_count}"
        )
    return item_count


def load_item_counter() -> None:
    count_items(b"")
