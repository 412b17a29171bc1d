"""The fast path: whole steps that update the weights and moments in place, on the device."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import torch
from torch import Tensor

from roundledger.protocol.recipe import Recipe
from roundledger.training.llama import placement
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.llama.low_memory import run_sliced_step
from roundledger.training.llama.model import AdamState, Backend, create_state, run_step
from roundledger.training.llama.runtime import convert_to_array, convert_to_tensor, load_backend
from roundledger.training.llama.segments import SegmentedVector, iterate_segments
from roundledger.training.values import ResidentValue, Value


class DeviceVector(ResidentValue):
    def __init__(self, backend: Backend, tensor: Tensor) -> None:
        self.tensor = tensor
        hasher = backend.create_vector_hasher(len(tensor))
        hasher.add_segment(tensor)
        self.digest = hasher.compute_digest()

    def load_array(self) -> Value:
        self.offload()
        return convert_to_array(self.tensor)

    def offload(self) -> None:
        self.tensor = self.tensor.cpu()


def _take_vector(backend: Backend, value: Value | DeviceVector) -> Tensor:
    """Return a tensor that the caller may overwrite."""
    if not isinstance(value, DeviceVector):
        return convert_to_tensor(value).to(backend.device, copy=True)
    tensor = value.tensor
    del value.tensor  # A second reader fails, instead of computing on overwritten values.
    return tensor.to(backend.device)


def _take_segments(backend: Backend, value: Value | SegmentedVector) -> SegmentedVector:
    """Return a vector that the caller may overwrite."""
    if isinstance(value, SegmentedVector):
        return value.take_segments()
    vector = SegmentedVector(backend, len(value), is_on_host=backend.placement.offloads_moments)
    vector.write_range(0, convert_to_tensor(value))
    return vector


def _iterate_transfers(size: int) -> Iterator[slice]:
    return iterate_segments(size, placement.TRANSFER_SIZE)


def load_weights(backend: Backend, stripes: Sequence[Value]) -> Tensor:
    sizes = list(map(len, stripes))
    weights = torch.empty(sum(sizes), dtype=torch.float32, device=backend.device)

    def load_stripe(target: Tensor, stripe: Value) -> None:
        with backend.select_device():
            for bounds in _iterate_transfers(len(stripe)):
                backend.load_segment(target[bounds], convert_to_tensor(stripe[bounds]))

    with ThreadPoolExecutor(placement.count_threads(backend.name)) as pool:
        list(pool.map(load_stripe, weights.split(sizes), stripes))
    return weights


def compute_step(
    device: str,
    dimensions: Dimensions,
    step_index: int,
    inputs: Sequence[Value],
    tokens: Sequence[Value],
) -> list[ResidentValue]:
    """Return the live part of the next `AdamState`, from the previous one or the base stripes."""
    backend = load_backend(device)
    with backend.select_device():
        weights = _take_vector(backend, inputs[0]) if step_index else load_weights(backend, inputs)
        stored_moments = inputs[1:] if step_index else ()
        columns = [convert_to_tensor(column).to(backend.device) for column in tokens]
        if backend.placement:
            moments = [_take_segments(backend, value) for value in stored_moments]
            moments = run_sliced_step(backend, dimensions, step_index, weights, moments, columns)
            return [DeviceVector(backend, weights), *moments]
        if step_index:
            state = AdamState(weights, *(_take_vector(backend, value) for value in stored_moments))
        else:
            state = create_state(backend, dimensions, weights)
        state = run_step(backend, dimensions, step_index, state, *columns)
        is_last = step_index == dimensions.local_steps - 1
        vectors = state[:1] if is_last else state
        return list(backend.map_items(partial(DeviceVector, backend), vectors))


def encode_update(
    device: str,
    trained: Value | DeviceVector,
    start: int,
    base: Value,
    scale: float,
    recipe: Recipe,
) -> bytes:
    """Return the encoded update of the stripe `base`, which begins at parameter `start`."""
    backend = load_backend(device)
    weights = trained.tensor if isinstance(trained, DeviceVector) else convert_to_tensor(trained)
    with backend.select_device():
        return b"".join(
            backend.encode_segment(
                weights[start:][bounds], convert_to_tensor(base[bounds]), scale, recipe
            )
            for bounds in _iterate_transfers(len(base))
        )
