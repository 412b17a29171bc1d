"""Exact primitives, quantization and the matrix product."""

from collections.abc import Callable

import numpy as np
import torch
from torch import Tensor

from roundledger.training.llama.model import BFLOAT16, Quantized

MIN_MAGNITUDE = 2.0**-80
# Linear layers saturate here. With bounded weights, that keeps every value of a step finite.
MAX_MAGNITUDE = 2.0**20
MIN_EXPONENT = -60.0
LOG2_E = 1.4426950408889634
EXP2_COEFFICIENTS = (0.69328293, 0.24221097, 0.05500893)
TORCH_DTYPES: dict[type, torch.dtype] = {BFLOAT16: torch.bfloat16, np.float32: torch.float32}


def compute_sqrt(values: Tensor) -> Tensor:
    """Return the correctly rounded square root, which `torch.sqrt` is not on the CPU."""
    return torch.from_numpy(np.sqrt(values.numpy())) if values.is_cpu else values.sqrt()


def compute_reciprocal(values: Tensor) -> Tensor:
    return torch.ones_like(values) / values


def compute_exp2(exponents: Tensor) -> Tensor:
    """Return 2 ** min(exponents, 0), with a relative error of about 1e-4."""
    exponents = exponents.clamp(MIN_EXPONENT, 0.0)
    integer_part = exponents.round()
    fraction = exponents - integer_part
    linear, quadratic, cubic = EXP2_COEFFICIENTS
    mantissa = ((fraction * cubic + quadratic) * fraction + linear) * fraction + 1.0
    return (mantissa.view(torch.int32) + (integer_part.int() << 23)).view(torch.float32)


def convert_to_fixed_point(values: Tensor, dim: int) -> tuple[Tensor, Tensor]:
    """Return integers below 2 ** 30 and their power-of-two unit, which is shared along `dim`."""
    magnitude = values.abs().amax(dim, keepdim=True).clamp_min(MIN_MAGNITUDE)
    biased_exponent = (magnitude.view(torch.int32) >> 23) - 29
    inverse_unit = ((254 - biased_exponent) << 23).view(torch.float32)
    return (values * inverse_unit).int(), (biased_exponent << 23).view(torch.float32)


def compute_sum(values: Tensor, dim: int = -1) -> Tensor:
    """Sum `values` along `dim` in int64, and keep that dimension."""
    integers, unit = convert_to_fixed_point(values, dim)
    return integers.sum(dim, keepdim=True).float() * unit


def rotate_blocks(values: Tensor) -> Tensor:
    """Apply the orthonormal Hadamard transform, which spreads outliers, to each 64 columns."""
    result = values.float()
    for stride in (1, 2, 4, 8, 16, 32):
        first, second = result.reshape(-1, 2, stride).unbind(1)
        result = torch.stack((first + second, first - second), 1)
    return result.reshape(values.shape) * 0.125


def quantize_values(values: Tensor, limb_count: int = 1) -> Quantized:
    """Round each row to `limb_count` (1 or 2) int8 limbs, scaled by its largest magnitude."""
    magnitude = values.abs().amax(-1, keepdim=True).clamp_min(MIN_MAGNITUDE)
    limit = 127.0 * 256 ** (limb_count - 1)
    integers = (values * (compute_reciprocal(magnitude) * limit)).round().int()
    scales = magnitude * (1 / 127)
    if limb_count == 1:
        return Quantized(integers.to(torch.int8), scales)
    high = (integers + 128) >> 8
    return Quantized(high.to(torch.int8), scales, (integers - (high << 8)).to(torch.int8))


def quantize_rows(values: Tensor, limb_count: int) -> Quantized:
    return quantize_values(rotate_blocks(values), limb_count)


def quantize_columns(values: Tensor, limb_count: int) -> Quantized:
    return quantize_rows(values.T, limb_count)


def multiply_integers(left: Tensor, right: Tensor) -> Tensor:
    """Return the int32 product `left @ right.mT` of int8 tensors. Float64 holds it exactly."""
    return (left.double() @ right.double().mT).int()


def multiply_matrices(
    left: Quantized,
    right: Quantized,
    dtype: type,
    multiply_limbs: Callable[[Tensor, Tensor], Tensor] = multiply_integers,
) -> Tensor:
    """Return `left @ right.mT`, saturated and rounded to `dtype`. `right` has one limb."""
    result = multiply_limbs(left.high, right.high).float()
    if left.low is not None:
        result += multiply_limbs(left.low, right.high).float().mul_(1 / 256)
    result.mul_(left.scales).mul_(right.scales.mT)
    return result.clamp_(-MAX_MAGNITUDE, MAX_MAGNITUDE).to(TORCH_DTYPES[dtype])


FUNCTIONS = (quantize_rows, quantize_columns, multiply_matrices)
