"""The embedding, the RMS norm, SwiGLU and the loss, with their gradients."""

import torch
from torch import Tensor

from roundledger.training.llama.reference.arithmetic import (
    LOG2_E,
    MAX_MAGNITUDE,
    compute_exp2,
    compute_reciprocal,
    compute_sqrt,
    compute_sum,
    convert_to_fixed_point,
)


def gather_rows(embedding: Tensor, tokens: Tensor) -> Tensor:
    return embedding[tokens.flatten()]


def add_to_rows(embedding_gradient: Tensor, tokens: Tensor, gradient: Tensor) -> Tensor:
    """Equal tokens share a row of `totals`, so duplicate indexes write identical values."""
    tokens = tokens.flatten().contiguous()
    indexes = torch.searchsorted(tokens.sort().values, tokens)
    integers, unit = convert_to_fixed_point(gradient, 0)
    totals = torch.zeros_like(integers, dtype=torch.int64).index_add_(0, indexes, integers.long())
    rows = embedding_gradient[tokens] + (totals.float() * unit)[indexes]
    return embedding_gradient.index_put((tokens,), rows.clamp(-MAX_MAGNITUDE, MAX_MAGNITUDE))


def compute_norm(
    residual: Tensor, branch: Tensor, gain: Tensor, epsilon: float
) -> tuple[Tensor, ...]:
    """Return `residual + branch`, its inverse root mean square and its RMS norm."""
    residual = residual + branch.float()
    mean_square = compute_sum(residual * residual) * (1 / residual.shape[-1])
    inverse_rms = compute_reciprocal(compute_sqrt(mean_square + epsilon))
    return residual, inverse_rms, (residual * inverse_rms * gain).bfloat16()


def compute_norm_gradients(
    residual_gradient: Tensor, gradient: Tensor, residual: Tensor, inverse_rms: Tensor, gain: Tensor
) -> tuple[Tensor, Tensor]:
    """Return the accumulated residual gradient and the gain's gradient."""
    normalized = residual * inverse_rms
    scaled = gradient.float() * gain
    projection = compute_sum(scaled * normalized) * (1 / residual.shape[-1])
    residual_gradient = residual_gradient + (scaled - normalized * projection) * inverse_rms
    return residual_gradient, compute_sum(gradient.float() * normalized, 0)


def _compute_sigmoid(values: Tensor) -> Tensor:
    exponential = compute_exp2(values.abs() * -LOG2_E)
    return torch.where(values < 0, exponential, 1.0) / (exponential + 1.0)


def compute_swiglu(gate_up: Tensor) -> Tensor:
    gate, up = gate_up.float().chunk(2, -1)
    return (gate * _compute_sigmoid(gate) * up).bfloat16()


def compute_swiglu_gradient(gradient: Tensor, gate_up: Tensor) -> Tensor:
    gate, up = gate_up.float().chunk(2, -1)
    sigmoid = _compute_sigmoid(gate)
    scaled = gradient.float() * sigmoid
    gate_gradient = scaled * up * (gate * (1.0 - sigmoid) + 1.0)
    return torch.cat((gate_gradient.bfloat16(), (scaled * gate).bfloat16()), -1)


def compute_logit_gradient(logits: Tensor, targets: Tensor, token_count: int) -> Tensor:
    """Return the gradient of the mean cross-entropy of `token_count` tokens."""
    logits = logits.float()
    weights = compute_exp2((logits - logits.amax(-1, keepdim=True)) * LOG2_E)
    total = (weights * 2.0**30).int().sum(-1, keepdim=True).float() * 2.0**-30
    is_target = torch.arange(logits.shape[1], device=logits.device) == targets
    gradient = (weights * compute_reciprocal(total) - is_target.float()) * (1 / token_count)
    return gradient.bfloat16()


FUNCTIONS = (
    gather_rows,
    add_to_rows,
    compute_norm,
    compute_norm_gradients,
    compute_swiglu,
    compute_swiglu_gradient,
    compute_logit_gradient,
)
