"""One evaluation of a program's held-out loss, in the unit of the ledger."""

import math
from collections import defaultdict
from typing import NamedTuple

from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.losses import NON_FINITE_MICRONATS
from roundledger.protocol.manifest import MILLION
from roundledger.training.dataset import Dataset, DatasetChunk
from roundledger.training.exclusions import MappedDataset
from roundledger.training.execution import rehash_inputs
from roundledger.training.program import Program
from roundledger.training.weights import Weights


class LossMeasurement(NamedTuple):
    # None if there is nothing to log.
    micronats: int | None
    # What `compute_loss` did, unless it returned a finite loss.
    failure: str | None = None


class _HeldOutView(Dataset):
    """Reads another held-out range of equal length instead of one with an excluded chunk.

    `source` would read training data there. The program still gets the shapes that it asks for.
    """

    def __init__(self, source: MappedDataset, byte_ranges: list[range]) -> None:
        self.spec, self.added, self.training = source.spec, source.added, source.training
        self._source = source
        kept_by_length: defaultdict[int, list[range]] = defaultdict(list)
        excluded_by_length: defaultdict[int, list[range]] = defaultdict(list)
        for item in byte_ranges:
            is_kept = all(source.map_index(index) == index for index in self.list_chunks([item]))
            (kept_by_length if is_kept else excluded_by_length)[len(item)].append(item)
        self._substitutes = {
            item: kept[offset * len(kept) // len(excluded)]
            for length, excluded in excluded_by_length.items()
            if (kept := kept_by_length[length])
            for offset, item in enumerate(excluded)
        }

    def read_range(self, byte_range: range) -> bytes:
        return super().read_range(self._substitutes.get(byte_range, byte_range))

    def get_chunk(self, chunk_index: int) -> DatasetChunk:
        if self._source.map_index(chunk_index) != chunk_index:
            raise ValueError(
                f"held-out chunk {chunk_index} is excluded, and no kept range can replace its range"
            )
        return self._source.get_chunk(chunk_index)


def measure_loss(program: Program, weights: Weights, dataset: Dataset) -> LossMeasurement:
    """Raise `CorruptInputError` if the inputs are wrong when the evaluation ends."""
    try:
        view = dataset
        if isinstance(dataset, MappedDataset):
            view = _HeldOutView(dataset, program.get_held_out_ranges())
        loss = program.compute_loss(weights, view)
        if loss is not None and math.isfinite(loss) and 0 <= loss * MILLION <= MAX_INTEGER:
            measurement = LossMeasurement(round(float(loss) * MILLION))
        else:
            micronats = None if loss is None or loss < 0 else NON_FINITE_MICRONATS
            measurement = LossMeasurement(micronats, f"returned {loss}")
    except Exception as error:
        measurement = LossMeasurement(None, f"raised {error!r}")
    rehash_inputs(weights, dataset, program.get_held_out_ranges())
    return measurement
