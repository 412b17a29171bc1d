"""Rotary position embeddings (RoPE), and the conversions between token rows and attention heads."""

import math
from functools import lru_cache

import mpmath
import torch
from torch import Tensor

from roundledger.training.llama.dimensions import Rope
from roundledger.training.llama.model import Quantized
from roundledger.training.llama.reference.arithmetic import LOG2_E, compute_sum, quantize_values


@lru_cache(maxsize=4)
def build_rope_tables(rope: Rope, positions: range) -> tuple[Tensor, Tensor]:
    """Return the cosines and the signed sines. Software arithmetic avoids the platform's libm."""
    context = mpmath.MPContext()
    context.prec = 128
    frequencies = []
    for index in range(0, rope.head_width, 2):
        frequency = context.power(rope.base, -index / rope.head_width)
        turn_count = rope.original_length * frequency / (2 * context.pi)
        unscaled_share = (turn_count - rope.low_factor) / (rope.high_factor - rope.low_factor)
        unscaled = frequency * min(max(unscaled_share, 0), 1)
        frequencies.append(unscaled + (frequency - unscaled) / rope.factor)
    table = [
        [list(map(float, context.cos_sin(position * frequency))) for frequency in frequencies]
        for position in positions
    ]
    cosine, sine = torch.tensor(table, dtype=torch.float32).unbind(-1)
    return torch.cat((cosine, cosine), -1), torch.cat((-sine, sine), -1)


def apply_rope(heads: Tensor, cosine: Tensor, signed_sine: Tensor) -> Tensor:
    return heads * cosine + heads.roll(heads.shape[-1] // 2, -1) * signed_sine


def _split_heads(values: Tensor, head_shape: torch.Size, kv_head_count: int) -> Tensor:
    context_length, head_width = head_shape
    group_size = values.shape[-1] // (kv_head_count * head_width)
    heads = values.float().reshape(-1, context_length, kv_head_count, group_size, head_width)
    return heads.permute(0, 2, 3, 1, 4).contiguous().flatten(0, 1)


def merge_heads(heads: Tensor, kv_head_count: int) -> Tensor:
    heads = heads.bfloat16().unflatten(0, (-1, kv_head_count))
    return heads.permute(0, 3, 1, 2, 4).contiguous().flatten(2).flatten(0, 1)


def quantize_attention_inputs(
    qkv: Tensor, cosine: Tensor, signed_sine: Tensor, kv_head_count: int
) -> tuple[Quantized, ...]:
    kv_width = kv_head_count * cosine.shape[1]
    parts = qkv.split((qkv.shape[-1] - 2 * kv_width, kv_width, kv_width), -1)
    query, key, value = (_split_heads(part, cosine.shape, kv_head_count) for part in parts)
    query = apply_rope(query, cosine, signed_sine) * (LOG2_E / math.sqrt(cosine.shape[1]))
    return tuple(map(quantize_values, (query, apply_rope(key, cosine, signed_sine), value)))


def quantize_attention_gradient(
    gradient: Tensor, output: Tensor, kv_head_count: int
) -> tuple[Quantized, Tensor]:
    """Return the quantized `gradient` and, from that rounded value, the softmax correction."""
    quantized = quantize_values(_split_heads(gradient, output.shape[2:], kv_head_count))
    return quantized, compute_sum(quantized.high.float() * output) * quantized.scales


def merge_attention_gradients(
    query: Tensor,
    key: Tensor,
    value: Tensor,
    cosine: Tensor,
    signed_sine: Tensor,
    kv_head_count: int,
) -> Tensor:
    """Sum the per-head gradients of each group in ascending order, and invert RoPE."""
    key, value = (sum(heads.split(1, 1)[1:], heads[:, :1]) for heads in (key, value))
    inverse_sine = signed_sine * -1.0
    query = apply_rope(query * (1 / math.sqrt(cosine.shape[1])), cosine, inverse_sine)
    key = apply_rope(key * (1 / LOG2_E), cosine, inverse_sine)
    return torch.cat([merge_heads(heads, kv_head_count) for heads in (query, key, value)], -1)


FUNCTIONS = (
    build_rope_tables,
    merge_heads,
    quantize_attention_inputs,
    quantize_attention_gradient,
    merge_attention_gradients,
)
