"""The selection of a chunk's largest magnitudes, on inputs that defeat its bound by columns."""

import numpy as np
import pytest

from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.training.codecs.largest import allocate_candidates, select_largest

INDEXES = np.arange(CHUNK_PARAMETERS)
NOISE = np.random.default_rng(0).integers(2**20, size=CHUNK_PARAMETERS)
PATTERNS = {
    "zeros": 0 * INDEXES,
    "equal": 0 * INDEXES + 7,
    "few values": NOISE % 3,
    "ascending": INDEXES,
    "descending": INDEXES[::-1],
    "three columns": NOISE * (INDEXES % 256 < 3),
    "three large columns": np.where(INDEXES % 256 < 3, 2**20, NOISE % 5),
    "one mask": NOISE * (INDEXES >= CHUNK_PARAMETERS - 64),
    "noise": NOISE,
}


@pytest.mark.parametrize("name", PATTERNS)
def test_the_selection_equals_a_stable_sort(name):
    magnitudes = PATTERNS[name].astype(np.int32)
    order = np.argsort(-magnitudes, kind="stable")[: np.count_nonzero(magnitudes)]
    for capacity in 1, 47, 48, 57, 255, 256, 257, CHUNK_PARAMETERS:
        guarded = np.full(capacity + 1, -1, np.int32)
        count = select_largest(magnitudes, capacity, guarded[:-1], allocate_candidates())
        assert guarded[:count].tolist() == sorted(order[:capacity])
        assert guarded[-1] == -1
