"""The optimizer's arithmetic for 64 parameters with small moments, in int32 and float32 lanes.

The moments are exact. A step is an estimate with a bound on its error, and the few steps that this
bound leaves in doubt are reported to the caller. See journal/fused-step.md.
"""

from typing import Any

from llvmlite import ir  # type: ignore[import-untyped]

from roundledger.training.codecs.base import EPSILON
from roundledger.training.jit import define_intrinsic
from roundledger.training.lanes import FLOAT, INT16, INT32, INT64, Lanes

# The mean update has four more fraction bits than the weights.
MEAN_MULTIPLIER = 16
FIRST_MOMENT_ROUNDS = 4
# Rates have this many more fraction bits than the weights, so that a step is rounded only once.
RATE_FRACTION_BITS = 10
DECAY_FRACTION_BITS = 28

# Below these limits, a scaled total, a mean's square and a moment are under 2 ** 22.
NUMERATOR_LIMIT = 2**22
MEAN_LIMIT = 2**11 - 1
_PACKED_LIMIT = 23 << 10
# A packed moment is a float32 with a smaller exponent bias and without its last 13 fraction bits.
_DROPPED_BITS = 13
_BIAS_DIFFERENCE = 126 << 10 << _DROPPED_BITS
# Adding this float32 rounds a magnitude below 2 ** 22 to the integer in the low bits of the sum.
_ROUNDER, _ROUNDER_BITS = 3 * 2**22, 0x4B400000
# Each of the two terms of an estimate has at most seven roundings, of 2 ** -24 each.
_RELATIVE_ERROR = 2**-21
# The exact step rounds both terms down to `RATE_FRACTION_BITS` first. That changes it only within
# half such a unit of a half-integer. The rest is a margin for the roundings of the check itself.
_MAX_DISTANCE = 0.5 - 0.51 / 2**RATE_FRACTION_BITS


def _broadcast_float(builder: Any, integer: Any) -> Lanes:
    return Lanes.broadcast_scalar(builder, builder.sitofp(integer, FLOAT))


def _divide_rounded(numerators: Lanes, denominator: Any) -> Lanes:
    """Return `_ROUNDER` plus the quotients, with halves rounded up.

    The offset keeps a quotient 1 / (2 * denominator) from any half-integer. That exceeds the error
    of the reciprocal and of the product while a numerator's magnitude is below 2 ** 22.
    """
    builder = numerators.builder
    offset = builder.select(builder.trunc(denominator, ir.IntType(1)), FLOAT(0), FLOAT(0.5))
    factor = builder.fdiv(FLOAT(1), builder.sitofp(denominator, FLOAT))
    numerators += Lanes.broadcast_scalar(builder, offset)
    return numerators.call_intrinsic("fmuladd", Lanes.broadcast_scalar(builder, factor), _ROUNDER)


def _unpack_bits(packed: Lanes) -> Lanes:
    return (packed << _DROPPED_BITS) + _BIAS_DIFFERENCE


def _truncate_bits(bits: Lanes) -> Lanes:
    return bits.convert_to(FLOAT, "bitcast").convert_to(INT32, "fptosi")


def _pack_magnitudes(magnitudes: Lanes) -> Lanes:
    bits = magnitudes.convert_to(INT32, "bitcast") + ((1 << _DROPPED_BITS - 1) - _BIAS_DIFFERENCE)
    return (bits >> _DROPPED_BITS).call_intrinsic("smax", 0)


@define_intrinsic("boolean")
def is_narrow(builder: Any, totals: Any, firsts: Any, seconds: Any, total_limit: Any) -> Any:
    """Return whether `update_narrow` is exact. The magnitude of a total must be below the limit."""
    limits = Lanes.broadcast_scalar(builder, builder.trunc(total_limit, INT32))
    moments = abs(Lanes.load_from(builder, firsts, INT16)).call_intrinsic(
        "umax", Lanes.load_from(builder, seconds, INT16)
    )
    is_small = abs(Lanes.load_from(builder, totals, INT32)).call_intrinsic("umin", limits) < limits
    is_small &= moments.call_intrinsic("umin", _PACKED_LIMIT) < _PACKED_LIMIT
    return builder.icmp_signed("==", is_small.pack_mask(), INT64(-1))


@define_intrinsic("void")
def update_narrow(
    builder: Any,
    totals: Any,
    firsts: Any,
    seconds: Any,
    update_count: Any,
    second_rounds: Any,
    numerators: Any,
    roots: Any,
) -> None:
    """Update the packed moments at `firsts` and `seconds` from the int32 values at `totals`.

    Write the unrounded first moments, and the integer roots of the second ones, as int32.
    """
    scaled = Lanes.load_from(builder, totals, INT32).convert_to(FLOAT, "sitofp") * MEAN_MULTIPLIER
    biased_mean = _divide_rounded(scaled, update_count)
    packed = Lanes.load_from(builder, firsts, INT16).convert_to(INT32, "sext")
    first = _truncate_bits(_unpack_bits(abs(packed)) | packed & -(2**31))
    packed = Lanes.load_from(builder, seconds, INT16).convert_to(INT32, "zext")
    second = _truncate_bits(_unpack_bits(packed)).convert_to(FLOAT, "sitofp")

    difference = biased_mean.convert_to(INT32, "bitcast") - _ROUNDER_BITS - first
    first += difference + FIRST_MOMENT_ROUNDS // 2 >> FIRST_MOMENT_ROUNDS.bit_length() - 1
    mean = biased_mean - _ROUNDER
    difference = mean.call_intrinsic("fmuladd", mean, -second)
    second += _divide_rounded(difference, second_rounds) - _ROUNDER

    packed = _pack_magnitudes(abs(first.convert_to(FLOAT, "sitofp")))
    (first < 0).select_lanes(-packed, packed).convert_to(INT16, "trunc").store_to(firsts)
    _pack_magnitudes(second).convert_to(INT16, "trunc").store_to(seconds)
    first.store_to(numerators)
    second.call_intrinsic("sqrt").convert_to(INT32, "fptosi").store_to(roots)


@define_intrinsic("int64")
def estimate_steps(
    builder: Any, numerators: Any, roots: Any, weights: Any, rate: Any, decay: Any, steps: Any
) -> Any:
    """Write int32 steps at `steps`. Return one bit for each that may differ from the exact step.

    The other addresses have int32 values too.
    """
    numerator, denominator, weight = (
        (Lanes.load_from(builder, address, INT32) + offset).convert_to(FLOAT, "sitofp")
        for address, offset in ((numerators, 0), (roots, EPSILON), (weights, 0))
    )
    moved = _broadcast_float(builder, rate) * 2**-RATE_FRACTION_BITS * numerator / denominator
    decayed = _broadcast_float(builder, decay) * 2**-DECAY_FRACTION_BITS * weight
    estimate = moved - decayed + 0.5 / 2**RATE_FRACTION_BITS
    biased = estimate + _ROUNDER
    (biased.convert_to(INT32, "bitcast") - _ROUNDER_BITS).store_to(steps)
    distance = (abs(moved) + abs(decayed)).call_intrinsic(
        "fmuladd", _RELATIVE_ERROR, abs(estimate - (biased - _ROUNDER))
    )
    return builder.not_((distance < _MAX_DISTANCE).pack_mask())
