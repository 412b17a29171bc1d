"""Instructions that Numba's own language cannot express, in portable LLVM IR."""

from typing import Any

import numpy as np
from llvmlite import ir  # type: ignore[import-untyped]
from numpy.typing import NDArray

from roundledger.training.jit import define_intrinsic, jit_inline

MASK_BITS = 64


@jit_inline
def get_address(array: NDArray[np.generic]) -> int:
    """Numba's own is unsigned, and its sum with a signed offset would be a float."""
    return int(np.int64(array.ctypes.data))


@define_intrinsic("void")
def prefer_wide_vectors(builder: Any) -> None:
    """Let the calling kernel's loops use AVX-512, which LLVM avoids on Intel's processors."""
    set.add(builder.function.attributes, '"prefer-vector-width"="512"')


@define_intrinsic("int64")
def count_trailing_zeros(builder: Any, word: Any) -> Any:
    return builder.cttz(word, ir.IntType(1)(0))


@define_intrinsic("int64")
def count_ones(builder: Any, word: Any) -> Any:
    return builder.ctpop(word)


@define_intrinsic("int64")
def mask_greater(builder: Any, address: Any, threshold: Any) -> Any:
    """Return one bit for each of the `MASK_BITS` int32 values at `address`."""
    int32 = ir.IntType(32)
    vector_type = ir.VectorType(int32, MASK_BITS)
    values = builder.load(builder.inttoptr(address, vector_type.as_pointer()), align=4)
    lane = builder.insert_element(vector_type(None), builder.trunc(threshold, int32), int32(0))
    thresholds = builder.shuffle_vector(lane, lane, vector_type(None))
    return builder.bitcast(builder.icmp_signed(">", values, thresholds), ir.IntType(MASK_BITS))
