"""The values of a trace: their types, their byte layouts and their digests."""

import math
from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.errors import VerificationError
from roundledger.training.hash_tree import LEAF_BYTES, OBJECT_PREFIX

Value = NDArray[Any]
Shape = tuple[int, ...]
# A rectangular part of a value: one range of indexes per axis.
Region = tuple[range, ...]

# These zeros complete the hash tree's first leaf, so that every tile starts a leaf.
TILE_HEADER_BYTES = LEAF_BYTES - len(OBJECT_PREFIX)


class ResidentValue(ABC):
    """An output of a fused function that stays in the program's own memory, such as a GPU's.

    The next fused step may overwrite it, after which only its `digest` remains valid.
    """

    digest: Digest

    @abstractmethod
    def load_array(self) -> Value:
        """Return the value in host memory."""

    @abstractmethod
    def offload(self) -> None:
        """Move the value to host memory, so that another computation can use the device."""


def load_value(value: Value | ResidentValue) -> Value:
    return value.load_array() if isinstance(value, ResidentValue) else value


def serialize_value(value: Value) -> memoryview:
    """Return the elements of `value` in row-major order as little-endian bytes."""
    array = np.ascontiguousarray(value, value.dtype.newbyteorder("<"))
    return array.reshape(-1).view(np.uint8).data


def hash_value(value: Value) -> Digest:
    """Hash the elements of `value`. The graph, not the digest, fixes its shape and dtype."""
    return hash_object(serialize_value(value))


def crop_value(value: Value, origin: Region, region: Region) -> Value:
    """Return the elements of `region` from `value`, which holds those of `origin`."""
    return value[
        tuple(
            slice(inner.start - outer.start, inner.stop - outer.start)
            for outer, inner in zip(origin, region, strict=True)
        )
    ]


def select_region(value: Value, region: Region) -> Value:
    return crop_value(value, tuple(map(range, value.shape)), region)


@dataclass(frozen=True)
class ValueType:
    shape: Shape
    dtype: type[np.integer[Any] | np.float32] = np.int32
    # Operations that read the value need to be exact only up to this absolute value.
    max_magnitude: int | None = None
    # If set, the value is hashed tile by tile, so that a strip of rows or of columns has a small
    # proof. Each extent divides that of `shape`. Row-major order suits a vector.
    tile_shape: Shape | None = None

    def __post_init__(self) -> None:
        if self.tile_shape and any(
            size % extent for size, extent in zip(self.shape, self.tile_shape, strict=True)
        ):
            raise ValueError(f"tile_shape={self.tile_shape} does not divide shape={self.shape}")

    @property
    def item_bytes(self) -> int:
        return np.dtype(self.dtype).itemsize

    @property
    def tile_counts(self) -> Shape:
        extents = self.tile_shape or self.shape
        return tuple(size // extent for size, extent in zip(self.shape, extents, strict=True))

    @property
    def padded_tile_bytes(self) -> int:
        tile_bytes = math.prod(self.tile_shape or self.shape) * self.item_bytes
        return tile_bytes + -tile_bytes % LEAF_BYTES

    @property
    def serialized_bytes(self) -> int:
        if self.tile_shape is None:
            return math.prod(self.shape) * self.item_bytes
        return TILE_HEADER_BYTES + math.prod(self.tile_counts) * self.padded_tile_bytes

    def serialize_value(self, value: Value) -> memoryview:
        """Return the bytes that `compute_digest` hashes."""
        if self.tile_shape is None:
            return serialize_value(value)
        data = np.zeros(self.serialized_bytes, np.uint8)
        tiles = self._view_tiles(data)
        tiles[...] = value.reshape(tiles.shape)
        return data.data

    def compute_digest(self, value: Value | ResidentValue) -> Digest:
        if isinstance(value, ResidentValue):
            return value.digest
        return hash_object(self.serialize_value(value))

    def verify_value(self, name: str, value: Value) -> None:
        if value.shape != self.shape or value.dtype.type != self.dtype:
            raise VerificationError(
                f"value {name!r} has shape={value.shape} and dtype={value.dtype}; "
                f"expected shape={self.shape} and dtype={self.dtype.__name__}"
            )
        limit = self.max_magnitude
        if limit is not None and not -limit <= value.min().item() <= value.max().item() <= limit:
            raise VerificationError(f"value {name!r} exceeds max_magnitude={limit}")

    def parse_value(self, name: str, data: bytes) -> Value:
        """Invert `serialize_value`. Raise unless `data` is a value of this type."""
        if len(data) != self.serialized_bytes:
            raise VerificationError(
                f"value {name!r} has {len(data)} bytes; expected {self.serialized_bytes}"
            )
        array = np.frombuffer(data, np.uint8)
        elements = self._view_tiles(array) if self.tile_shape else self._view_elements(array)
        value = elements.reshape(self.shape)
        self.verify_value(name, value)
        return value

    def _view_elements(self, data: Value) -> Value:
        return data.view(np.dtype(self.dtype).newbyteorder("<"))

    def _view_tiles(self, data: Value) -> Value:
        """View serialized tiles with two axes, tile index and offset, for each axis of `shape`."""
        tile_shape, rank = self.tile_shape or self.shape, len(self.shape)
        padded = self._view_elements(data[TILE_HEADER_BYTES:].reshape(-1, self.padded_tile_bytes))
        tiles = padded[:, : math.prod(tile_shape)].reshape(*self.tile_counts, *tile_shape)
        return tiles.transpose([axis + offset for axis in range(rank) for offset in (0, rank)])
