"""Causal grouped-query attention on 64 x 64 blocks.

Sums inside a block are integer sums. Blocks accumulate in float32 in ascending order.
Queries have the shape (batch_size * kv_head_count, group_size, context_length, head_width); keys
and values have a group size of 1. Query scales include log2(e) / sqrt(head_width), so scores are
base-2 exponents.
"""

import torch
from torch import Tensor

from roundledger.training.llama.dimensions import BLOCK_SIZE
from roundledger.training.llama.model import Quantized
from roundledger.training.llama.reference.arithmetic import (
    compute_exp2,
    compute_reciprocal,
    multiply_integers,
    quantize_values,
)

MASKED_SCORE = -1e30


def _select_rows(matrix: Quantized, rows: slice) -> Quantized:
    return Quantized(matrix.high[..., rows, :], matrix.scales[..., rows, :])


def _multiply_rows(left: Quantized, right: Quantized) -> Tensor:
    return multiply_integers(left.high, right.high).float() * left.scales * right.scales.mT


def _multiply_block(block: Tensor, matrix: Quantized) -> Tensor:
    """Return `block @ matrix`. The row scales of `matrix` are folded into `block` first."""
    left = quantize_values(block * matrix.scales.mT)
    return multiply_integers(left.high, matrix.high.mT).float() * left.scales


def _compute_scores(query: Quantized, key: Quantized) -> Tensor:
    """Return the masked scores of `query` and `key` rows that start at the same position."""
    scores = _multiply_rows(query, key)
    mask = torch.ones(scores.shape[-2:], dtype=torch.bool, device=scores.device).triu(1)
    return scores.masked_fill(mask, MASKED_SCORE)


def compute_attention(query: Quantized, key: Quantized, value: Quantized) -> tuple[Tensor, ...]:
    """Return the output, and each row's maximum score and inverse softmax denominator."""
    output = torch.zeros_like(query.high, dtype=torch.float32)
    maximum = torch.full_like(query.scales, MASKED_SCORE)
    total = torch.zeros_like(query.scales)
    for start in range(0, output.shape[2], BLOCK_SIZE):
        rows, columns = slice(start, None), slice(start, start + BLOCK_SIZE)
        scores = _compute_scores(_select_rows(query, rows), _select_rows(key, columns))
        new_maximum = torch.maximum(maximum[:, :, rows], scores.amax(-1, keepdim=True))
        decay = compute_exp2(maximum[:, :, rows] - new_maximum)
        weights = compute_exp2(scores - new_maximum).tril()
        block_total = (weights * 2.0**21).round().int().sum(-1, keepdim=True).float() * 2.0**-21
        block_output = _multiply_block(weights, _select_rows(value, columns))
        total[:, :, rows] = total[:, :, rows] * decay + block_total
        output[:, :, rows] = output[:, :, rows] * decay + block_output
        maximum[:, :, rows] = new_maximum
    inverse_total = compute_reciprocal(total)
    # Devices disagree on the maximum of 0.0 and -0.0. Adding zero makes it positive.
    return output * inverse_total, maximum + 0.0, inverse_total


def compute_attention_gradients(
    query: Quantized,
    key: Quantized,
    value: Quantized,
    gradient: Quantized,
    maximum: Tensor,
    inverse_total: Tensor,
    correction: Tensor,
) -> tuple[Tensor, ...]:
    """Return the query, key and value gradients of each query head.

    `gradient` is the output's gradient, and `correction` its dot product with the output.
    """
    query_gradient, key_gradient, value_gradient = (
        torch.zeros_like(query.high, dtype=torch.float32) for _ in range(3)
    )
    context_length = query_gradient.shape[2]
    for start in range(0, context_length, BLOCK_SIZE):
        rows, columns = slice(start, None), slice(start, start + BLOCK_SIZE)
        key_block = _select_rows(key, columns)
        scores = _compute_scores(_select_rows(query, rows), key_block)
        weights = compute_exp2(scores - maximum[:, :, rows]).tril() * inverse_total[:, :, rows]
        products = _multiply_rows(_select_rows(gradient, rows), _select_rows(value, columns))
        score_gradient = weights * (products - correction[:, :, rows])
        query_gradient[:, :, rows] += _multiply_block(score_gradient, key_block)
        for offset in range(0, context_length - start, BLOCK_SIZE):
            block = slice(offset, offset + BLOCK_SIZE)
            positions = slice(start + offset, start + offset + BLOCK_SIZE)
            key_gradient[:, :, columns] += _multiply_block(
                score_gradient[:, :, block].mT, _select_rows(query, positions)
            )
            value_gradient[:, :, columns] += _multiply_block(
                weights[:, :, block].mT, _select_rows(gradient, positions)
            )
    return query_gradient, key_gradient, value_gradient


FUNCTIONS = (compute_attention, compute_attention_gradients)
