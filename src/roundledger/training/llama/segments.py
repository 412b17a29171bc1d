"""Parameter vectors in segments, which stay on the device or in pinned main memory.

All copies and kernels run in order on one CUDA stream, so none can race with another.
"""

import copy
from collections.abc import Iterator
from typing import Self

import numpy as np
import torch
from torch import Tensor

from roundledger.training.llama import placement
from roundledger.training.llama.model import Backend
from roundledger.training.values import ResidentValue, Value


def allocate_host_tensor(backend: Backend, shape: tuple[int, ...], dtype: torch.dtype) -> Tensor:
    return torch.empty(shape, dtype=dtype, pin_memory=backend.device.startswith("cuda"))


def iterate_segments(size: int, step: int | None = None) -> Iterator[slice]:
    step = step or placement.SEGMENT_SIZE
    return (slice(start, min(start + step, size)) for start in range(0, size, step))


class SegmentedVector(ResidentValue):
    """Whoever writes the last segment sets `digest`."""

    def __init__(self, backend: Backend, size: int, *, is_on_host: bool) -> None:
        self._backend = backend
        self._is_on_host = is_on_host
        self._slices = list(iterate_segments(size))
        self.segments = [self._allocate_segment(item.stop - item.start) for item in self._slices]

    def _allocate_segment(self, size: int) -> Tensor:
        if self._is_on_host:
            return allocate_host_tensor(self._backend, (size,), torch.float32)
        return torch.empty(size, dtype=torch.float32, device=self._backend.device)

    def take_segments(self) -> Self:
        """A second reader of this vector fails, instead of computing on overwritten values."""
        successor = copy.copy(self)
        del self.segments
        return successor

    def load_segment(self, index: int) -> Tensor:
        """Return the segment on the device. The caller may overwrite it."""
        return self.segments[index].to(self._backend.device, non_blocking=True)

    def store_segment(self, index: int, tensor: Tensor) -> None:
        if self._is_on_host:
            self.segments[index].copy_(tensor, non_blocking=True)
        else:
            self.segments[index] = tensor

    def write_range(self, offset: int, tensor: Tensor) -> None:
        for stored, part in self._pair_parts(offset, tensor):
            stored.copy_(part, non_blocking=True)

    def read_range(self, offset: int, tensor: Tensor) -> None:
        for stored, part in self._pair_parts(offset, tensor):
            part.copy_(stored, non_blocking=True)

    def _pair_parts(self, offset: int, tensor: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
        values = tensor.view(-1)
        for segment, bounds in zip(self.segments, self._slices, strict=True):
            start, stop = max(bounds.start, offset), min(bounds.stop, offset + len(values))
            if start < stop:
                stored = segment[start - bounds.start : stop - bounds.start]
                yield stored, values[start - offset : stop - offset]

    def load_array(self) -> Value:
        array = np.empty(self._slices[-1].stop, np.float32)
        for segment, bounds in zip(self.segments, self._slices, strict=True):
            array[bounds] = segment.cpu().numpy()
        return array

    def offload(self) -> None:
        for index, segment in enumerate(self.segments):
            self.segments[index] = segment.cpu()
