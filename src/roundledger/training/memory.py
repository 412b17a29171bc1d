"""Recycles the memory of stripe-sized arrays, and lends them to readers.

Every round replaces some of them by others of the same size. The C allocator returns such blocks
to the kernel, and faulting them in again can cost more than the arithmetic that fills them. See
journal/real-size.md.
"""

import ctypes
import gc
import math
import platform
import weakref
from collections import defaultdict, deque
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from roundledger.training.jit import Scalar

PAGE_BYTES = 4096
# Sizes are rounded up to a multiple of this, and smaller arrays are left to the C allocator.
SIZE_CLASS_BYTES = 4 * 1024**2
MAX_SPARE_BYTES_PER_CLASS = 4 * 1024**3
# Mapping this many bytes takes about as long as a server's garbage collection.
MIN_COLLECTING_BYTES = 64 * 1024**2

# By size. Appending to and popping from a deque are atomic, so any thread may do both.
_spare_blocks: defaultdict[int, deque[NDArray[np.uint8]]] = defaultdict(deque)
_min_collecting_bytes = math.inf


def allocate_array(count: int, dtype: type[Scalar]) -> NDArray[Scalar]:
    """Return an array with arbitrary content. The pages of a large one are already mapped."""
    byte_count = count * np.dtype(dtype).itemsize
    if byte_count < SIZE_CLASS_BYTES:
        return np.empty(count, dtype)
    block_bytes = -(-byte_count // SIZE_CLASS_BYTES) * SIZE_CLASS_BYTES
    if (block := _take_spare_block(block_bytes)) is None and block_bytes >= _min_collecting_bytes:
        gc.collect()  # The traceback of a handled error can keep a block in a reference cycle.
        if (block := _take_spare_block(block_bytes)) is None:
            free_spare_blocks()
            _trim_heap()
    if block is None:
        block = np.empty(block_bytes, np.uint8)
        block[::PAGE_BYTES] = 0
    # Its base is a memoryview, so NumPy makes `array`, and not `block`, the base of every view.
    array = np.frombuffer(block.data, dtype, count)
    weakref.finalize(array, _release_block, block)
    return array


def copy_array(array: NDArray[Scalar]) -> NDArray[Scalar]:
    copy = allocate_array(len(array), array.dtype.type)
    np.copyto(copy, array)
    return copy


def lend_array(array: NDArray[Scalar]) -> tuple[NDArray[Scalar], Callable[[], NDArray[Scalar]]]:
    """Return a read-only view of a contiguous vector, and a function that reclaims it.

    That function returns `array` once the view and all slices and buffers of it are gone, and until
    then the view. A reader's reference is thus its lease, and it never sees a change.
    """
    # Its base is a memoryview, so NumPy makes `view` the base of every further view.
    view = np.frombuffer(array.data.toreadonly(), array.dtype)
    get_view = weakref.ref(view)
    return view, lambda: array if (lent := get_view()) is None else lent


def free_spare_blocks() -> None:
    """Call it while the blocks that every round needs are in use."""
    for spare_blocks in list(_spare_blocks.values()):
        spare_blocks.clear()


def limit_growth() -> None:
    """Map a large block only after freeing the unused ones. It suits a process of few objects."""
    global _min_collecting_bytes
    _min_collecting_bytes = MIN_COLLECTING_BYTES


def _trim_heap() -> None:
    """Return the pages of freed buffers, which glibc keeps if a later allocation follows them."""
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).malloc_trim(0)


def _take_spare_block(block_bytes: int) -> NDArray[np.uint8] | None:
    try:
        return _spare_blocks[block_bytes].pop()
    except IndexError:
        return None


def _release_block(block: NDArray[np.uint8]) -> None:
    spare_blocks = _spare_blocks[len(block)]
    if (len(spare_blocks) + 1) * len(block) <= MAX_SPARE_BYTES_PER_CLASS:
        spare_blocks.append(block)
