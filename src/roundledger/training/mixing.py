"""Which dataset each sample of a run comes from, once the owner has added some."""

from collections.abc import Callable
from typing import NamedTuple

from roundledger.protocol.added_data import MAX_WEIGHT_PPM, AddedDataset, get_byte_offsets
from roundledger.protocol.amendments import Training
from roundledger.protocol.digests import hash_values


class Sample(NamedTuple):
    # 0 is the manifest's dataset.
    dataset_index: int
    # Counts the samples of that dataset, from 0 and without gaps.
    position: int
    # The offsets of an added dataset's bytes.
    byte_offsets: range = range(0)


class DataMix:
    """Each added dataset takes its weight's share of the positions from its first round on.

    The others keep their order, so no sample of the earlier datasets is skipped or repeated.
    """

    def __init__(
        self,
        training: Training,
        sample_bytes: int,
        get_first_position: Callable[[int], int] = lambda round_number: 0,
    ) -> None:
        """A dataset shorter than `sample_bytes` is ignored."""
        self._additions = [
            (dataset, get_first_position(item.first_round))
            for item in reversed(training)
            if (dataset := item.change.dataset) and dataset.spec.byte_count >= sample_bytes
        ]

    def locate_sample(self, position: int) -> Sample:
        for dataset, first_position in self._additions:
            if position >= first_position:
                is_added, added_count = _split_position(dataset, position - first_position)
                if is_added:
                    offsets = get_byte_offsets(dataset.index, dataset.spec)
                    return Sample(dataset.index, added_count, offsets)
                position -= added_count
        return Sample(0, position)


def _split_position(dataset: AddedDataset, position: int) -> tuple[bool, int]:
    """Return whether `dataset` takes `position`, and how many earlier positions it takes.

    The side with the lower weight has one drawn position in each stratum. Fixed positions would
    always fall to the same hosts, and their absence would then change the mix.
    """
    minority_ppm = min(dataset.weight_ppm, MAX_WEIGHT_PPM - dataset.weight_ppm)
    is_minority, count = False, position * minority_ppm // MAX_WEIGHT_PPM
    if minority_ppm:
        start, stop = (-(-item * MAX_WEIGHT_PPM // minority_ppm) for item in (count, count + 1))
        draw = int.from_bytes(hash_values("data-mix", dataset.spec.root, count)[:8], "little")
        drawn_position = start + draw % (stop - start)
        is_minority, count = position == drawn_position, count + (position > drawn_position)
    if minority_ppm == dataset.weight_ppm:
        return is_minority, count
    return not is_minority, position - count
