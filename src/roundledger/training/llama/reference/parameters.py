"""Operations on the parameter vector: loading, gradient clipping, Adam and the update."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor
from torch.nn import functional

from roundledger.training.codecs.base import MAX_MAGNITUDE as MAX_UPDATE
from roundledger.training.llama.model import ADAM_EPSILON, BETA1, BETA2, MAX_WEIGHT, NORM_BLOCK_ROWS
from roundledger.training.llama.reference.arithmetic import (
    TORCH_DTYPES,
    compute_reciprocal,
    compute_sqrt,
    compute_sum,
)
from roundledger.training.optimizer import WEIGHT_FRACTION_BITS
from roundledger.training.values import Shape


def create_constant(shape: Shape, dtype: type, value: float, device: str = "cpu") -> Tensor:
    return torch.full(shape, value, dtype=TORCH_DTYPES[dtype], device=device)


def select_matrix(weights: Tensor, offset: int, shape: Shape) -> Tensor:
    return weights[offset : offset + math.prod(shape)].view(shape)


def join_values(values: Sequence[Tensor]) -> Tensor:
    return torch.cat([value.flatten() for value in values])


def convert_weights(base: Tensor) -> Tensor:
    """Convert any Q16 integers to float32 weights of at most `MAX_WEIGHT` in magnitude."""
    return base.float().mul_(2.0**-WEIGHT_FRACTION_BITS).clamp_(-MAX_WEIGHT, MAX_WEIGHT)


def compute_update(trained: Tensor, base: Tensor, scale: float) -> Tensor:
    change = trained - convert_weights(base)
    return change.mul_(scale).clamp_(-MAX_UPDATE, MAX_UPDATE).round_().int()


def compute_row_squares(gradient: Tensor) -> Tensor:
    return compute_sum(gradient * gradient)


def sum_blocks(squares: Tensor) -> Tensor:
    padded = functional.pad(squares, (0, -len(squares) % NORM_BLOCK_ROWS))
    return compute_sum(padded.view(-1, NORM_BLOCK_ROWS)).flatten()


def compute_clip_factor(squares: Tensor) -> Tensor:
    return compute_reciprocal(compute_sqrt(compute_sum(squares)).clamp_min(1.0))


def update_means(means: Tensor, gradient: Tensor, clip_factor: Tensor) -> Tensor:
    return (gradient * clip_factor).mul_(1 - BETA1).add_(means * BETA1)


def update_variances(variances: Tensor, gradient: Tensor, clip_factor: Tensor) -> Tensor:
    clipped = gradient * clip_factor
    return clipped.mul_(clipped).mul_(1 - BETA2).add_(variances * BETA2)


def update_weights(weights: Tensor, means: Tensor, variances: Tensor, step_size: float) -> Tensor:
    return weights - (means / compute_sqrt(variances).add_(ADAM_EPSILON)).mul_(step_size)


FUNCTIONS = (
    create_constant,
    select_matrix,
    join_values,
    convert_weights,
    compute_update,
    compute_row_squares,
    sum_blocks,
    compute_clip_factor,
    update_means,
    update_variances,
    update_weights,
)
