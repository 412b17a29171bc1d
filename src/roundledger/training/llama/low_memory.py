"""A step with the bytes of `model.run_step` that keeps less on the device.

No slice cuts through a sum or a row that shares a scale. See journal/low-memory-step.md.
"""

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from roundledger.training.llama import placement
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.llama.model import (
    BFLOAT16,
    AdamState,
    Backend,
    GradientPass,
    get_initial_moments,
    get_step_size,
)
from roundledger.training.llama.segments import (
    SegmentedVector,
    allocate_host_tensor,
    iterate_segments,
)


class _RecomputingPass(GradientPass):
    """Keeps only each layer's inputs, and moves each gradient to `vector` once it is complete."""

    def __init__(self, backend: Backend, dimensions: Dimensions, weights: Tensor) -> None:
        super().__init__(backend, dimensions, weights)
        self._is_on_host = backend.placement.offloads_gradients
        self._layer_inputs: list[list[Tensor]] = []
        self.vector = SegmentedVector(backend, len(weights), is_on_host=self._is_on_host)
        self.row_squares: dict[str, list[Tensor]] = {name: [] for name in dimensions.matrices}

    def _save_input(self, tensor: Tensor) -> Tensor:
        if not self._is_on_host:
            return tensor
        copy = allocate_host_tensor(self._backend, tensor.shape, tensor.dtype)
        return copy.copy_(tensor, non_blocking=True)

    def _apply_layer(self, layer: str, residual: Tensor, hidden: Tensor) -> tuple[Tensor, Tensor]:
        self._layer_inputs.append(list(map(self._save_input, (residual, hidden))))
        outputs = super()._apply_layer(layer, residual, hidden)
        self._saved.clear()
        return outputs

    def _backpropagate_layer(self, layer: str, gradient: Tensor) -> Tensor:
        inputs = (item.to(gradient.device, non_blocking=True) for item in self._layer_inputs.pop())
        super()._apply_layer(layer, *inputs)
        return super()._backpropagate_layer(layer, gradient)

    def _store_gradient(self, name: str, gradient: Tensor) -> None:
        self._store_rows(name, 0, gradient, is_complete=True)

    def _store_rows(self, name: str, first_row: int, rows: Tensor, *, is_complete: bool) -> None:
        if is_complete:
            self.row_squares[name].append(self._backend.compute_row_squares(rows))
        offset = self._dimensions.matrices[name].offset + first_row * rows.shape[1]
        self.vector.write_range(offset, rows)

    def _run_head(self, hidden: Tensor, targets: Tensor) -> Tensor:
        backend, dimensions = self._backend, self._dimensions
        name, entry_count = dimensions.head_name, placement.HEAD_SLICE_ENTRIES
        logit_gradient = self._compute_logit_gradient(hidden, targets)
        inputs = backend.quantize_columns(hidden, 1)
        for index, columns in enumerate(logit_gradient.split(entry_count, 1)):
            self._store_rows(
                name,
                index * entry_count,
                backend.multiply_matrices(backend.quantize_columns(columns, 2), inputs, np.float32),
                is_complete=not dimensions.is_head_tied,
            )
        weights = backend.quantize_columns(self._weights[name], 1)
        parts = [
            backend.multiply_matrices(backend.quantize_rows(rows, 2), weights, BFLOAT16)
            for rows in logit_gradient.split(placement.HEAD_SLICE_TOKENS)
        ]
        return torch.cat(parts)

    def _compute_logit_gradient(self, hidden: Tensor, targets: Tensor) -> Tensor:
        backend, dimensions = self._backend, self._dimensions
        weights = backend.quantize_rows(self._weights[dimensions.head_name], 1)
        gradient = hidden.new_empty((len(hidden), dimensions.vocabulary_size))
        slices = (item.split(placement.HEAD_SLICE_TOKENS) for item in (hidden, targets, gradient))
        for inputs, tokens, output in zip(*slices, strict=True):
            logits = backend.multiply_matrices(backend.quantize_rows(inputs, 1), weights, BFLOAT16)
            output.copy_(backend.compute_logit_gradient(logits, tokens, len(hidden)))
            del logits
        return gradient

    def _add_embedding_gradient(self, tokens: Tensor, gradient: Tensor) -> None:
        """`add_to_rows` copies its matrix, so it gets only the rows of `tokens`."""
        offset, shape = self._dimensions.matrices["embedding"]
        matrix = self._backend.create_constant(shape, np.float32, 0.0)
        if self._dimensions.is_head_tied:
            self.vector.read_range(offset, matrix)
        tokens = tokens.flatten().contiguous()
        ordered = tokens.sort().values
        indexes = torch.searchsorted(ordered, tokens)
        matrix[tokens] = self._backend.add_to_rows(matrix[ordered], indexes, gradient)[indexes]
        self._store_gradient("embedding", matrix)


def run_sliced_step(
    backend: Backend,
    dimensions: Dimensions,
    step_index: int,
    weights: Tensor,
    moments: list[SegmentedVector],
    columns: Sequence[Tensor],
) -> list[SegmentedVector]:
    """Update `weights` in place, and return the next moments. The last step returns none."""
    gradients = _RecomputingPass(backend, dimensions, weights)
    gradients.run_passes(*columns)
    squares = [item for items in gradients.row_squares.values() for item in items]
    clip_factor = backend.compute_clip_factor(backend.sum_blocks(backend.join_values(squares)))
    step_size, size = get_step_size(dimensions, step_index), len(weights)

    results: list[SegmentedVector] = []
    if step_index < dimensions.local_steps - 1:
        is_on_host = backend.placement.offloads_moments
        results = moments or [
            SegmentedVector(backend, size, is_on_host=is_on_host) for _ in range(2)
        ]
    hashers = [backend.create_vector_hasher(size) for _ in results]
    for index, bounds in enumerate(iterate_segments(size)):
        segment = weights[bounds]
        parts = [vector.load_segment(index) for vector in moments] or [
            backend.create_constant(segment.shape, np.float32, value)
            for value in get_initial_moments(dimensions)
        ]
        gradient = gradients.vector.load_segment(index)
        backend.apply_adam(AdamState(segment, *parts), [gradient], clip_factor, step_size)
        for vector, hasher, part in zip(results, hashers, parts, strict=False):
            hasher.add_segment(part)
            vector.store_segment(index, part)
    for vector, hasher in zip(results, hashers, strict=True):
        vector.digest = hasher.compute_digest()  # This also waits for the copies.
    return results
