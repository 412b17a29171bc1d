"""The launcher, and Triton versions of the primitives in `reference.arithmetic`."""

import triton
import triton.language as tl
from triton import cdiv, next_power_of_2

from roundledger.training.llama.dimensions import BLOCK_SIZE
from roundledger.training.llama.reference import arithmetic

TILE = tl.constexpr(BLOCK_SIZE)
LOG2_E = tl.constexpr(arithmetic.LOG2_E)
MIN_MAGNITUDE = tl.constexpr(arithmetic.MIN_MAGNITUDE)
MAX_MAGNITUDE = tl.constexpr(arithmetic.MAX_MAGNITUDE)
MIN_EXPONENT = tl.constexpr(arithmetic.MIN_EXPONENT)
LINEAR, QUADRATIC, CUBIC = map(tl.constexpr, arithmetic.EXP2_COEFFICIENTS)
ROUNDING_OFFSET = tl.constexpr(1.5 * 2**23)  # Adding it leaves round(x) in the low mantissa bits.
ROUNDING_OFFSET_BITS = tl.constexpr(0x4B400000)
SEGMENT_SIZE = 1024

# Triton's defaults contract a * b + c to an FMA, and flush denormals in libdevice functions.
EXACT_OPTIONS = {"enable_fp_fusion": False, "enable_reflect_ftz": False}
# For sm_100 and sm_120, LLVM emits `mul.rn.f32x2` and `add.rn.f32x2`, which ptxas 12.9 contracts
# to an FMA despite `.rn` and --fmad=false. This LLVM option selects scalar instructions.
triton.knobs.setenv("DISABLE_LLVM_OPT", "nvptx-no-f32x2")


def launch_kernel(kernel, grid, *arguments, **options):
    kernel[grid](*arguments, **options, **EXACT_OPTIONS)


def launch_row_kernel(kernel, program_count, width, *arguments):
    """Launch a kernel that holds whole rows of `width` elements in registers."""
    padded_width = next_power_of_2(width)
    warp_count = min(16, cdiv(padded_width, 256))
    launch_kernel(kernel, (program_count,), *arguments, width, padded_width, num_warps=warp_count)


@triton.jit
def get_program_index(axis: tl.constexpr):
    """Return the program id as int64, since offsets into the logits can exceed 2^31."""
    return tl.program_id(axis).to(tl.int64)


@triton.jit
def get_row_offsets(tile_index):
    return tl.arange(0, TILE) + tile_index * TILE


@triton.jit
def get_tile_offsets(tile_index, WIDTH: tl.constexpr):
    return get_row_offsets(tile_index)[:, None] * WIDTH + tl.arange(0, WIDTH)[None, :]


@triton.jit
def load_float(pointers, mask):
    return tl.load(pointers, mask, 0.0).to(tl.float32)


@triton.jit
def round_to_integer(values):
    """Round to nearest even. `values` must be below 2^22 in magnitude."""
    return (values + ROUNDING_OFFSET).to(tl.int32, bitcast=True) - ROUNDING_OFFSET_BITS


@triton.jit
def compute_exp2(exponents):
    """The caller discards the result for any positive exponent."""
    exponents = tl.maximum(exponents, MIN_EXPONENT)
    shifted = exponents + ROUNDING_OFFSET
    fraction = exponents - (shifted - ROUNDING_OFFSET)
    mantissa = ((fraction * CUBIC + QUADRATIC) * fraction + LINEAR) * fraction + 1.0
    bits = mantissa.to(tl.int32, bitcast=True) + (shifted.to(tl.int32, bitcast=True) << 23)
    return bits.to(tl.float32, bitcast=True)


@triton.jit
def compute_magnitude(values):
    return tl.maximum(tl.max(tl.abs(values), -1, keep_dims=True), MIN_MAGNITUDE)


@triton.jit
def compute_units(magnitude):
    """Return the fixed-point unit for `magnitude`, and its inverse."""
    biased_exponent = (magnitude.to(tl.int32, bitcast=True) >> 23) - 29
    unit = (biased_exponent << 23).to(tl.float32, bitcast=True)
    return unit, ((254 - biased_exponent) << 23).to(tl.float32, bitcast=True)


@triton.jit
def compute_sum(values):
    unit, inverse_unit = compute_units(compute_magnitude(values))
    integers = (values * inverse_unit).to(tl.int32).to(tl.int64)
    return tl.sum(integers, -1, keep_dims=True).to(tl.float32) * unit


@triton.jit
def quantize_values(values, magnitude, LIMBS: tl.constexpr):
    """Return the high and low limbs, which are equal if `LIMBS` is 1."""
    factor = tl.div_rn(1.0, magnitude) * (127.0 if LIMBS == 1 else 32512.0)
    integers = round_to_integer(values * factor)
    low = integers.to(tl.int8)
    return low if LIMBS == 1 else ((integers + 128) >> 8).to(tl.int8), low


@triton.jit
def load_four_words(pointers, mask):
    """Load 16 bytes at each pointer into one thread's registers, as a tuple of four vectors."""
    words = tl.load(pointers[:, None] + tl.arange(0, 4)[None, :], mask[:, None], 0)
    even_words, odd_words = words.reshape(pointers.shape[0], 2, 2).split()
    first, third = even_words.split()
    second, fourth = odd_words.split()
    return first, second, third, fourth


@triton.jit
def stack_columns(columns, LOG2_COUNT: tl.constexpr):
    """Return a tuple of 2^LOG2_COUNT vectors as the columns of a matrix."""
    for _ in tl.static_range(LOG2_COUNT):
        joined = ()
        for index in tl.static_range(len(columns) // 2):
            joined += (tl.join(columns[index], columns[index + len(columns) // 2]),)
        columns = joined
    return columns[0].reshape(columns[0].shape[0], 1 << LOG2_COUNT)
