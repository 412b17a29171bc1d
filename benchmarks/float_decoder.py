"""The decoder's recipe in float64, without rounding, saturation, codecs or the norm cap.

It starts from the same weights, reads the same windows and interprets the same instructions.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.schedule import compute_rate_ppm
from roundledger.training import optimizer
from roundledger.training.dataset import Dataset
from roundledger.training.decoder import operations
from roundledger.training.decoder.model import (
    PARAMETERS,
    TOKENS,
    Dimensions,
    Routine,
    build_inference_routine,
    build_training_routine,
)
from roundledger.training.decoder.operations import FRACTION_BITS, GRADIENT_SHIFT, ONE, Opcode
from roundledger.training.decoder.program import DecoderProgram, sum_cross_entropy

Floats = NDArray[np.float64]
Tokens = NDArray[np.uint8]


def _multiply_matrices(
    left: Floats,
    right: Floats,
    batch_count: int,
    transpose_left: int,
    transpose_right: int,
    shift: int,
) -> Floats:
    products = operations.multiply_stacks(left, right, batch_count, transpose_left, transpose_right)
    return products * 2.0 ** (FRACTION_BITS - shift)


def _compute_norms(values: Floats) -> Floats:
    return np.sqrt((values * values).mean(axis=1, keepdims=True) + 1 / ONE)


def _backpropagate_norm(gradient: Floats, values: Floats, width_bits: int) -> Floats:
    norms = _compute_norms(values)
    outputs = values / norms
    return (gradient - outputs * (gradient * outputs).mean(axis=1, keepdims=True)) / norms


def _apply_softmax(scores: Floats, is_causal: int) -> Floats:
    if is_causal:
        size = scores.shape[1]
        scores = np.where(np.tile(np.tri(size), (len(scores) // size, 1)), scores, -np.inf)
    exponentials = np.exp(scores - scores.max(axis=1, keepdims=True))
    return exponentials / exponentials.sum(axis=1, keepdims=True)


def _backpropagate_softmax(gradient: Floats, probabilities: Floats) -> Floats:
    return probabilities * (gradient - (probabilities * gradient).sum(axis=1, keepdims=True))


def _encode_one_hot(tokens: Tokens) -> Floats:
    return (tokens.reshape(-1, 1) == np.arange(operations.VOCABULARY_SIZE)).astype(np.float64)


def _sum_by_token(gradient: Floats, tokens: Tokens) -> Floats:
    return _encode_one_hot(tokens[:, :-1]).T @ gradient / 2**GRADIENT_SHIFT


def _sum_by_position(gradient: Floats, context_length: int) -> Floats:
    return gradient.reshape(-1, context_length, gradient.shape[1]).sum(axis=0) / 2**GRADIENT_SHIFT


def _update_tensor(tensor: Floats, gradient: Floats) -> Floats:
    norm = np.sqrt((gradient * gradient).mean()) + 1 / ONE
    return tensor - operations.STEP_SIZE / ONE / norm * gradient


_FUNCTIONS: dict[Opcode, Callable[..., Floats]] = {
    Opcode.SLICE_TENSOR: operations.slice_tensor,
    Opcode.EMBED_TOKENS: operations.embed_tokens,
    Opcode.MULTIPLY_MATRICES: _multiply_matrices,
    Opcode.SWAP_AXES: operations.swap_axes,
    Opcode.ADD_MATRICES: operations.add_matrices,
    Opcode.MASK_INACTIVE: operations.mask_inactive,
    Opcode.NORMALIZE_ROWS: lambda values: values / _compute_norms(values),
    Opcode.BACKPROPAGATE_NORM: _backpropagate_norm,
    Opcode.APPLY_SOFTMAX: _apply_softmax,
    Opcode.BACKPROPAGATE_SOFTMAX: _backpropagate_softmax,
    Opcode.SUBTRACT_TARGETS: lambda values, tokens: values - _encode_one_hot(tokens[:, 1:]),
    Opcode.SUM_BY_TOKEN: _sum_by_token,
    Opcode.SUM_BY_POSITION: _sum_by_position,
    Opcode.UPDATE_TENSOR: _update_tensor,
}


def interpret_routine(routine: Routine, parameters: Floats, data: bytes) -> dict[str, Floats]:
    """Return the value of every instruction of `routine`."""
    tokens = np.frombuffer(data, np.uint8).reshape(routine.tokens_shape)
    values = {PARAMETERS: parameters, TOKENS: tokens}
    for item in routine.instructions:
        inputs = (values[name] for name in item.inputs)
        values[item.name] = _FUNCTIONS[item.opcode](*inputs, *item.arguments)
    return values


def compute_total_loss(dimensions: Dimensions, parameters: Floats, data: bytes) -> float:
    """Return the summed cross-entropy of the windows that `data` concatenates."""
    routine = build_inference_routine(replace(dimensions, batch_size=1))
    total = 0.0
    for window in np.frombuffer(data, np.uint8).reshape(-1, *routine.tokens_shape):
        values = interpret_routine(routine, parameters, window.tobytes())
        total += sum_cross_entropy(values[routine.outputs[0]], window)
    return total


def train_in_float(
    program: DecoderProgram, dataset: Dataset, host_count: int, round_count: int
) -> float:
    """Return the held-out loss after `round_count` rounds."""
    routine = build_training_routine(program.dimensions)
    weights = program.create_initial_weights(range(program.parameter_count)) / ONE
    first_moment, second_moment = np.zeros_like(weights), np.zeros_like(weights)
    epsilon = optimizer.EPSILON / optimizer.MEAN_MULTIPLIER / ONE
    recipe = program.recipe
    for round_number in range(1, round_count + 1):
        mean = np.zeros_like(weights)
        for host_index in range(host_count):
            local = weights
            for step_index in range(program.settings["local_steps"]):
                windows = program.select_windows(step_index, round_number, host_index)
                values = interpret_routine(routine, local, dataset.read_ranges(windows))
                local = np.concatenate([values[name] for name in routine.outputs], axis=None)
            mean += (local - weights) / host_count
        second_rounds = min(round_number, optimizer.SECOND_MOMENT_ROUNDS)
        first_moment += (mean - first_moment) / optimizer.FIRST_MOMENT_ROUNDS
        second_moment += (mean * mean - second_moment) / second_rounds
        rate = (
            compute_rate_ppm(recipe.schedules, round_number) / 1e6 / 2**recipe.optimizer.rate_shift
        )
        direction = first_moment / (np.sqrt(second_moment) + epsilon)
        weights = weights + rate * (direction - recipe.weight_decay_ppm / 1e6 * weights)
    windows = program.get_held_out_ranges()
    total = compute_total_loss(program.dimensions, weights, dataset.read_ranges(windows))
    return total / (len(windows) * program.dimensions.context_length)
