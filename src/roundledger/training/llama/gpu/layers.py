"""The RMS norm, SwiGLU and the loss. All tensor arguments must be contiguous."""

import torch
import triton
import triton.language as tl
from triton import cdiv

from roundledger.training.llama.dimensions import BLOCK_SIZE
from roundledger.training.llama.gpu.primitives import (
    LOG2_E,
    MIN_MAGNITUDE,
    SEGMENT_SIZE,
    compute_exp2,
    compute_sum,
    compute_units,
    get_program_index,
    get_row_offsets,
    launch_kernel,
    launch_row_kernel,
    load_float,
)

NORM_GRADIENT_ROWS = 16


@triton.jit
def compute_norm_kernel(
    residuals, branches, gains, sums, inverse_rms_values, outputs,
    NORM_EPSILON: tl.constexpr, WIDTH: tl.constexpr, PADDED_WIDTH: tl.constexpr,
):  # fmt: skip
    row, columns = get_program_index(0), tl.arange(0, PADDED_WIDTH)
    offsets, mask = row * WIDTH + columns, columns < WIDTH
    residual = load_float(residuals + offsets, mask) + load_float(branches + offsets, mask)
    mean_square = compute_sum(residual * residual) * (1 / WIDTH)
    inverse_rms = tl.div_rn(1.0, tl.sqrt_rn(mean_square + NORM_EPSILON))
    tl.store(sums + offsets, residual, mask)
    tl.store(inverse_rms_values + row + tl.arange(0, 1), inverse_rms)
    tl.store(outputs + offsets, residual * inverse_rms * load_float(gains + columns, mask), mask)


def compute_norm(residual, branch, gain, epsilon):
    inverse_rms = residual.new_empty((len(residual), 1))
    output = torch.empty_like(residual, dtype=torch.bfloat16)
    results = torch.empty_like(residual), inverse_rms, output
    launch_row_kernel(
        compute_norm_kernel, *residual.shape, residual, branch, gain, *results, epsilon
    )
    return results


@triton.jit
def compute_residual_gradient_kernel(
    gradients, residuals, inverse_rms_values, magnitudes, residual_gradients, gains, outputs,
    ROWS: tl.constexpr, WIDTH: tl.constexpr, PADDED_WIDTH: tl.constexpr,
):  # fmt: skip
    """Also accumulate the largest term of each gain gradient in `magnitudes`."""
    columns = tl.arange(0, PADDED_WIDTH)
    mask = columns < WIDTH
    gain = load_float(gains + columns, mask)
    magnitude = tl.full((PADDED_WIDTH,), MIN_MAGNITUDE, tl.float32)
    for index in range(ROWS):
        row = get_program_index(0) * ROWS + index
        offsets, inverse_rms = row * WIDTH + columns, tl.load(inverse_rms_values + row)
        gradient = load_float(gradients + offsets, mask)
        previous = load_float(residual_gradients + offsets, mask)
        normalized = load_float(residuals + offsets, mask) * inverse_rms
        scaled = gradient * gain
        projection = compute_sum(scaled * normalized) * (1 / WIDTH)
        output = previous + (scaled - normalized * projection) * inverse_rms
        tl.store(outputs + offsets, output, mask)
        magnitude = tl.maximum(magnitude, tl.abs(gradient * normalized))
    tl.atomic_max(magnitudes + columns, magnitude.to(tl.int32, bitcast=True), mask, sem="relaxed")


@triton.jit
def sum_gain_gradient_kernel(
    gradients, residuals, inverse_rms_values, magnitudes, totals, units, width
):
    rows, columns = get_row_offsets(tl.program_id(1))[:, None], get_row_offsets(tl.program_id(0))
    offsets = rows * width + columns[None, :]
    normalized = tl.load(residuals + offsets) * tl.load(inverse_rms_values + rows)
    terms = tl.load(gradients + offsets).to(tl.float32) * normalized
    unit, inverse_unit = compute_units(tl.load(magnitudes + columns))
    integers = (terms * inverse_unit[None, :]).to(tl.int32).to(tl.int64)
    tl.atomic_add(totals + columns, tl.sum(integers, 0), sem="relaxed")
    tl.store(units + columns, unit, tl.program_id(1) == 0)


def compute_norm_gradients(residual_gradient, gradient, residual, inverse_rms, gain):
    row_count, width = residual.shape
    output, units = torch.empty_like(residual), torch.empty_like(gain)
    totals = torch.zeros_like(gain, dtype=torch.int64)
    arguments = gradient, residual, inverse_rms, torch.zeros_like(gain, dtype=torch.int32)
    launch_row_kernel(
        compute_residual_gradient_kernel,
        *(row_count // NORM_GRADIENT_ROWS, width),
        *(*arguments, residual_gradient, gain, output, NORM_GRADIENT_ROWS),
    )
    grid = (width // BLOCK_SIZE, row_count // BLOCK_SIZE)
    launch_kernel(sum_gain_gradient_kernel, grid, *arguments, totals, units, width)
    return output, totals.float() * units


@triton.jit
def compute_swiglu_kernel(gradients, gate_up, outputs, width, SEGMENT: tl.constexpr):
    """Compute the forward pass if `gradients` is None, and otherwise the backward pass."""
    row, columns = get_program_index(0), tl.program_id(1) * SEGMENT + tl.arange(0, SEGMENT)
    offsets, mask = 2 * row * width + columns, columns < width
    gate, up = load_float(gate_up + offsets, mask), load_float(gate_up + offsets + width, mask)
    exponential = compute_exp2(tl.abs(gate) * -LOG2_E)
    sigmoid = tl.div_rn(tl.where(gate < 0, exponential, 1.0), exponential + 1.0)
    if gradients is None:
        tl.store(outputs + row * width + columns, gate * sigmoid * up, mask)
    else:
        scaled = load_float(gradients + row * width + columns, mask) * sigmoid
        tl.store(outputs + offsets, scaled * up * (gate * (1.0 - sigmoid) + 1.0), mask)
        tl.store(outputs + offsets + width, scaled * gate, mask)


def launch_swiglu_kernel(gradient, gate_up, output_width):
    row_count, width = len(gate_up), gate_up.shape[1] // 2
    output = gate_up.new_empty((row_count, output_width))
    grid = (row_count, cdiv(width, SEGMENT_SIZE))
    launch_kernel(compute_swiglu_kernel, grid, gradient, gate_up, output, width, SEGMENT_SIZE)
    return output


def compute_swiglu(gate_up):
    return launch_swiglu_kernel(None, gate_up, gate_up.shape[1] // 2)


def compute_swiglu_gradient(gradient, gate_up):
    return launch_swiglu_kernel(gradient, gate_up, gate_up.shape[1])


@triton.jit
def load_logits(row_logits, columns, width):
    return tl.load(row_logits + columns, columns < width, float("-inf")).to(tl.float32)


@triton.jit
def compute_logit_gradient_kernel(
    logits, targets, gradients, width, FACTOR: tl.constexpr, SEGMENT: tl.constexpr
):
    row, segment = get_program_index(0), tl.arange(0, SEGMENT)
    row_logits = logits + row * width
    partial_maxima = tl.full((SEGMENT,), float("-inf"), tl.float32)
    for start in range(0, width, SEGMENT):
        partial_maxima = tl.maximum(partial_maxima, load_logits(row_logits, start + segment, width))
    maximum = tl.max(partial_maxima)
    partial_totals = tl.zeros((SEGMENT,), tl.int64)
    for start in range(0, width, SEGMENT):
        columns = start + segment
        weights = compute_exp2((load_logits(row_logits, columns, width) - maximum) * LOG2_E)
        partial_totals += (weights * 2.0**30).to(tl.int32)
    total = tl.sum(partial_totals).to(tl.float32) * 2.0**-30
    inverse_total, target = tl.div_rn(1.0, total), tl.load(targets + row).to(tl.int32)
    for start in range(0, width, SEGMENT):
        columns = start + segment
        weights = compute_exp2((load_logits(row_logits, columns, width) - maximum) * LOG2_E)
        gradient = (weights * inverse_total - tl.where(columns == target, 1.0, 0.0)) * FACTOR
        tl.store(gradients + row * width + columns, gradient, columns < width)


def compute_logit_gradient(logits, targets, token_count):
    gradient = torch.empty_like(logits)
    arguments = logits, targets, gradient, logits.shape[1], 1 / token_count, 8 * SEGMENT_SIZE
    launch_kernel(compute_logit_gradient_kernel, (len(logits),), *arguments, num_warps=16)
    return gradient


FUNCTIONS = (
    compute_norm,
    compute_norm_gradients,
    compute_swiglu,
    compute_swiglu_gradient,
    compute_logit_gradient,
)
