"""The base weights of a contribution."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Self

import numpy as np
from numpy.typing import NDArray

from roundledger.protocol.digests import Digest
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.training.graph import hash_value


@dataclass(frozen=True, eq=False)
class Weights:
    """Per-stripe digests and values. The caller guarantees that they match and never change.

    `stripes` may be None for a program whose `reads_weights` is false.
    """

    stripe_digests: tuple[Digest, ...]
    stripes: tuple[NDArray[np.int32], ...] | None = None

    @classmethod
    def from_stripes(cls, stripes: Iterable[NDArray[np.int32]]) -> Self:
        arrays = tuple(stripes)
        return cls(tuple(map(hash_value, arrays)), arrays)

    @cached_property
    def digest(self) -> Digest:
        """The `base_digest` of slots that are computed on these weights."""
        return compute_merkle_root(self.stripe_digests)

    def get_stripes(self) -> tuple[NDArray[np.int32], ...]:
        if self.stripes is None:
            raise ValueError("weight values are required, but Weights.stripes is None")
        return self.stripes

    def concatenate_stripes(self) -> NDArray[np.int32]:
        return np.concatenate(self.get_stripes())
