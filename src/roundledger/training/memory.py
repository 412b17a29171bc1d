"""Recycles the memory of stripe-sized arrays.

Every round replaces each of them by another of the same size. The C allocator returns such blocks
to the kernel, and faulting them in again can cost more than the arithmetic that fills them. See
journal/real-size.md.
"""

import weakref
from collections import defaultdict, deque

import numpy as np
from numpy.typing import NDArray

from roundledger.training.jit import Scalar

PAGE_BYTES = 4096
# Sizes are rounded up to a multiple of this, and smaller arrays are left to the C allocator.
SIZE_CLASS_BYTES = 4 * 1024**2
MAX_SPARE_BYTES_PER_CLASS = 4 * 1024**3

# By size. Appending to and popping from a deque are atomic, so any thread may do both.
_spare_blocks: defaultdict[int, deque[NDArray[np.uint8]]] = defaultdict(deque)


def allocate_array(count: int, dtype: type[Scalar]) -> NDArray[Scalar]:
    """Return an array with arbitrary content. The pages of a large one are already mapped."""
    byte_count = count * np.dtype(dtype).itemsize
    if byte_count < SIZE_CLASS_BYTES:
        return np.empty(count, dtype)
    block_bytes = -(-byte_count // SIZE_CLASS_BYTES) * SIZE_CLASS_BYTES
    try:
        block = _spare_blocks[block_bytes].pop()
    except IndexError:
        block = np.empty(block_bytes, np.uint8)
        block[::PAGE_BYTES] = 0
    # Its base is a memoryview, so NumPy makes `array`, and not `block`, the base of every view.
    array = np.frombuffer(block.data, dtype, count)
    weakref.finalize(array, _release_block, block)
    return array


def _release_block(block: NDArray[np.uint8]) -> None:
    spare_blocks = _spare_blocks[len(block)]
    if (len(spare_blocks) + 1) * len(block) <= MAX_SPARE_BYTES_PER_CLASS:
        spare_blocks.append(block)
