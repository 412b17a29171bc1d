"""The gradient's norm, and Adam."""

import triton
import triton.language as tl
from triton import cdiv

from roundledger.training.llama import model
from roundledger.training.llama.gpu.primitives import (
    SEGMENT_SIZE,
    compute_sum,
    get_program_index,
    launch_kernel,
    launch_row_kernel,
    load_float,
)

ADAM_EPSILON = tl.constexpr(model.ADAM_EPSILON)
BETA1, BETA2 = tl.constexpr(model.BETA1), tl.constexpr(model.BETA2)


@triton.jit
def compute_row_squares_kernel(gradients, outputs, WIDTH: tl.constexpr, PADDED_WIDTH: tl.constexpr):
    row, columns = get_program_index(0), tl.arange(0, PADDED_WIDTH)
    gradient = load_float(gradients + row * WIDTH + columns, columns < WIDTH)
    tl.store(outputs + row + tl.arange(0, 1), compute_sum(gradient * gradient))


def compute_row_squares(gradient):
    output = gradient.new_empty((len(gradient), 1))
    launch_row_kernel(compute_row_squares_kernel, len(output), gradient.shape[-1], gradient, output)
    return output


@triton.jit
def apply_adam_kernel(
    weights, means, variances, gradients, clip_factor, step_size, start, size, SEGMENT: tl.constexpr
):
    indexes = get_program_index(0) * SEGMENT + tl.arange(0, SEGMENT)
    offsets, mask = start + indexes, indexes < size
    gradient = load_float(gradients + indexes, mask) * tl.load(clip_factor)
    mean = load_float(means + offsets, mask) * BETA1 + gradient * (1 - BETA1)
    variance = load_float(variances + offsets, mask) * BETA2 + gradient * gradient * (1 - BETA2)
    step = tl.div_rn(mean, tl.sqrt_rn(variance) + ADAM_EPSILON) * step_size
    tl.store(weights + offsets, load_float(weights + offsets, mask) - step, mask)
    tl.store(means + offsets, mean, mask)
    tl.store(variances + offsets, variance, mask)


def apply_adam(state, gradients, clip_factor, step_size):
    start = 0
    for gradient in gradients:
        size = gradient.numel()
        arguments = *state, gradient, clip_factor, step_size, start, size, SEGMENT_SIZE
        launch_kernel(apply_adam_kernel, (cdiv(size, SEGMENT_SIZE),), *arguments)
        start += size
    return state


FUNCTIONS = (compute_row_squares, apply_adam)
