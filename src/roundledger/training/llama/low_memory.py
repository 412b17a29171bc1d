"""A step with the bytes of `model.run_step` that keeps less on the device.

No slice cuts through a sum or a row that shares a scale. See journal/low-memory-step.md.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence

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


class _RecomputingPass(GradientPass, ABC):
    """Keeps only each layer's inputs, and computes the head in slices."""

    def __init__(self, backend: Backend, dimensions: Dimensions, weights: Tensor) -> None:
        super().__init__(backend, dimensions, weights)
        self._layer_inputs: dict[str, list[Tensor]] = {}
        self.row_squares: dict[str, list[Tensor]] = {name: [] for name in dimensions.matrices}

    @abstractmethod
    def iterate_gradient(self) -> Iterator[Tensor]:
        """Yield its segments on the device. The caller may then update each segment's weights."""

    def _save_tensor(self, tensor: Tensor) -> Tensor:
        return tensor

    def _apply_layer(self, layer: str, residual: Tensor, hidden: Tensor) -> tuple[Tensor, Tensor]:
        self._layer_inputs[layer] = list(map(self._save_tensor, (residual, hidden)))
        outputs = super()._apply_layer(layer, residual, hidden)
        self._saved.clear()
        return outputs

    def _backpropagate_layer(self, layer: str, gradient: Tensor) -> Tensor:
        inputs = (item.to(gradient.device, non_blocking=True) for item in self._layer_inputs[layer])
        super()._apply_layer(layer, *inputs)
        return super()._backpropagate_layer(layer, gradient)

    def _add_squares(self, name: str, rows: Tensor) -> None:
        self.row_squares[name].append(self._backend.compute_row_squares(rows))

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

    def _iterate_head_rows(self, logit_gradient: Tensor, hidden: Tensor) -> Iterator[Tensor]:
        backend = self._backend
        inputs = backend.quantize_columns(hidden, 1)
        for columns in logit_gradient.split(placement.HEAD_SLICE_ENTRIES, 1):
            yield backend.multiply_matrices(
                backend.quantize_columns(columns, 2), inputs, np.float32
            )

    def _backpropagate_head(self, logit_gradient: Tensor) -> Tensor:
        backend = self._backend
        weights = backend.quantize_columns(self._weights[self._dimensions.head_name], 1)
        parts = [
            backend.multiply_matrices(backend.quantize_rows(rows, 2), weights, BFLOAT16)
            for rows in logit_gradient.split(placement.HEAD_SLICE_TOKENS)
        ]
        return torch.cat(parts)

    def _add_token_rows(self, matrix: Tensor, row_indexes: Tensor, gradient: Tensor) -> None:
        """`add_to_rows` copies its matrix, so it gets only the rows of `row_indexes`."""
        row_indexes = row_indexes.flatten().contiguous()
        ordered = row_indexes.sort().values
        indexes = torch.searchsorted(ordered, row_indexes)
        parts = (item.split(placement.EMBEDDING_SLICE_COLUMNS, 1) for item in (matrix, gradient))
        for target, source in zip(*parts, strict=True):
            target[row_indexes] = self._backend.add_to_rows(target[ordered], indexes, source)[
                indexes
            ]


class _StoringPass(_RecomputingPass):
    """Moves each gradient to one vector on the device."""

    def __init__(self, backend: Backend, dimensions: Dimensions, weights: Tensor) -> None:
        super().__init__(backend, dimensions, weights)
        self._vector = SegmentedVector(backend, len(weights), is_on_host=False)

    def iterate_gradient(self) -> Iterator[Tensor]:
        return iter(self._vector.segments)

    def _backpropagate_layer(self, layer: str, gradient: Tensor) -> Tensor:
        gradient = super()._backpropagate_layer(layer, gradient)
        del self._layer_inputs[layer]
        return gradient

    def _store_gradient(self, name: str, gradient: Tensor) -> None:
        self._add_squares(name, gradient)
        self._vector.write_range(self._dimensions.matrices[name].offset, gradient)

    def _run_head(self, hidden: Tensor, targets: Tensor) -> Tensor:
        name = self._dimensions.head_name
        offset = self._dimensions.matrices[name].offset
        logit_gradient = self._compute_logit_gradient(hidden, targets)
        for rows in self._iterate_head_rows(logit_gradient, hidden):
            if not self._dimensions.is_head_tied:
                self._add_squares(name, rows)
            self._vector.write_range(offset, rows)
            offset += rows.numel()
            del rows
        return self._backpropagate_head(logit_gradient)

    def _add_embedding_gradient(self, tokens: Tensor, gradient: Tensor) -> None:
        offset, shape = self._dimensions.matrices["embedding"]
        matrix = self._backend.create_constant(shape, np.float32, 0.0)
        if self._dimensions.is_head_tied:
            self._vector.read_range(offset, matrix)
        self._add_token_rows(matrix, tokens, gradient)
        self._store_gradient("embedding", matrix)


class _RepeatedPass(_RecomputingPass):
    """Keeps only the gradient's norm, and computes the gradient again in parameter order.

    Each layer's inputs and output gradient wait in main memory, so the layers are independent.
    """

    def __init__(self, backend: Backend, dimensions: Dimensions, weights: Tensor) -> None:
        super().__init__(backend, dimensions, weights)
        self._output_gradients: dict[str, Tensor] = {}
        self._is_repeating = False
        # That of the logits, from the end of the first pass until the embedding is updated.
        self._tied_gradient: Tensor | None = None

    def iterate_gradient(self) -> Iterator[Tensor]:
        """A part reads its weights before it yields a row, so it never sees updated ones."""
        self._is_repeating = True
        return _join_segments(self._iterate_rows())

    def _iterate_rows(self) -> Iterator[Tensor]:
        yield from self._iterate_embedding_rows()
        self._tied_gradient = None
        for layer in self._layer_inputs:
            gradient = self._output_gradients[layer].to(self._backend.device, non_blocking=True)
            super()._backpropagate_layer(layer, gradient)
            names = (name for name in self._dimensions.matrices if name.startswith(f"{layer}."))
            yield from map(self._gradients.pop, names)
        yield self._gradients.pop("norm")
        if not self._dimensions.is_head_tied:
            logit_gradient = self._compute_logit_gradient(*self._head_inputs)
            yield from self._iterate_head_rows(logit_gradient, self._head_inputs[0])

    def _save_tensor(self, tensor: Tensor) -> Tensor:
        copy = allocate_host_tensor(self._backend, tensor.shape, tensor.dtype)
        return copy.copy_(tensor, non_blocking=True)

    def _backpropagate_layer(self, layer: str, gradient: Tensor) -> Tensor:
        self._output_gradients[layer] = self._save_tensor(gradient)
        return super()._backpropagate_layer(layer, gradient)

    def _store_gradient(self, name: str, gradient: Tensor) -> None:
        if not self._is_repeating:
            self._add_squares(name, gradient)
        if self._is_repeating or name == "norm":
            self._gradients[name] = gradient

    def _run_head(self, hidden: Tensor, targets: Tensor) -> Tensor:
        self._head_inputs = hidden, targets
        logit_gradient = self._compute_logit_gradient(hidden, targets)
        if not self._dimensions.is_head_tied:
            for rows in self._iterate_head_rows(logit_gradient, hidden):
                self._add_squares("head", rows)
                del rows
        return self._backpropagate_head(logit_gradient)

    def _add_embedding_gradient(self, tokens: Tensor, gradient: Tensor) -> None:
        self._embedding_inputs = tokens, gradient
        if self._dimensions.is_head_tied:
            self._tied_gradient = self._compute_logit_gradient(*self._head_inputs)
        for rows in self._iterate_embedding_rows():
            self._add_squares("embedding", rows)
            del rows

    def _iterate_embedding_rows(self) -> Iterator[Tensor]:
        (tokens, gradient), dimensions = self._embedding_inputs, self._dimensions
        head_rows = None
        if self._tied_gradient is not None:
            head_rows = self._iterate_head_rows(self._tied_gradient, self._head_inputs[0])
        for bounds in iterate_segments(dimensions.vocabulary_size, placement.HEAD_SLICE_ENTRIES):
            # The extra row takes the tokens of the other slices, without a wait for the device.
            count = bounds.stop - bounds.start
            matrix = self._backend.create_constant((count + 1, dimensions.width), np.float32, 0.0)
            if head_rows:
                matrix[:count] = next(head_rows)
            is_inside = (tokens >= bounds.start) & (tokens < bounds.stop)
            self._add_token_rows(matrix, (tokens - bounds.start).where(is_inside, count), gradient)
            yield matrix[:count]
            del matrix


def _join_segments(matrices: Iterable[Tensor]) -> Iterator[Tensor]:
    """Yield the concatenation of `matrices` in the segments of `iterate_segments`."""
    size, filled_count, segment = placement.SEGMENT_SIZE, 0, torch.empty(0)
    for values in map(torch.flatten, matrices):
        while len(values):
            segment = segment if filled_count else values.new_empty(size)
            count = min(len(values), size - filled_count)
            segment[filled_count : filled_count + count] = values[:count]
            values, filled_count = values[count:], (filled_count + count) % size
            if not filled_count:
                yield segment
        del values
    if filled_count:
        yield segment[:filled_count]


def run_sliced_step(
    backend: Backend,
    dimensions: Dimensions,
    step_index: int,
    weights: Tensor,
    moments: list[SegmentedVector],
    columns: Sequence[Tensor],
) -> list[SegmentedVector]:
    """Update `weights` in place, and return the next moments. The last step returns none."""
    pass_type = _RepeatedPass if backend.placement.repeats_gradients else _StoringPass
    gradients = pass_type(backend, dimensions, weights)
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
    segments = zip(iterate_segments(size), gradients.iterate_gradient(), strict=True)
    for index, (bounds, gradient) in enumerate(segments):
        segment = weights[bounds]
        parts = [vector.load_segment(index) for vector in moments] or [
            backend.create_constant(segment.shape, np.float32, value)
            for value in get_initial_moments(dimensions)
        ]
        backend.apply_adam(AdamState(segment, *parts), [gradient], clip_factor, step_size)
        for vector, hasher, part in zip(results, hashers, parts, strict=False):
            hasher.add_segment(part)
            vector.store_segment(index, part)
    for vector, hasher in zip(results, hashers, strict=True):
        vector.digest = hasher.compute_digest()  # This also waits for the copies.
    return results
