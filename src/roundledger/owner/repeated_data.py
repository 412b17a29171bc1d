"""Refuses an added dataset that repeats the run's held-out data, or a file that the run has.

Reading the run's datasets could take hours, so evenly spaced samples of each are searched for in
the new one. See journal/added-data-repeats.md.
"""

import asyncio
from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Sequence
from pathlib import Path

from roundledger.client.download.transfers import Downloader
from roundledger.protocol.added_data import get_byte_offsets
from roundledger.protocol.api.ownership import Takedowns
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.takedowns import contains_chunk, merge_exclusions
from roundledger.training.dataset import Dataset, PartialDataset
from roundledger.training.registry import load_program

SAMPLE_BYTES = 512
# Of all datasets together, and at least of each.
SAMPLE_COUNT, MIN_SAMPLE_COUNT = 256, 4
# Unrelated data shares some boilerplate, but not this much.
MAX_REPEATED_SHARE = 0.5
BLOCK_BYTES = 64 * MEBIBYTE


def _find_offsets(dataset: Dataset, samples: Collection[bytes]) -> dict[bytes, int]:
    offsets, byte_count = dict[bytes, int](), dataset.spec.byte_count
    for start in range(0, byte_count, BLOCK_BYTES):
        block = dataset.read_range(
            range(start, min(byte_count, start + BLOCK_BYTES + SAMPLE_BYTES))
        )
        for sample in samples:
            if sample not in offsets and (offset := block.find(sample)) >= 0:
                offsets[sample] = start + offset
    return offsets


class RepeatCheck:
    def __init__(self, downloader: Downloader, recipe: Recipe, takedowns: Takedowns) -> None:
        added = tuple(i.change.dataset.spec for i in takedowns.training if i.change.dataset)
        self._downloader = downloader
        self._known = PartialDataset(recipe.dataset, added=added)
        self._excluded = merge_exclusions(takedowns.exclusions)
        self._spans = [get_byte_offsets(*item) for item in enumerate(self._known.specs)]
        # By description.
        self._parts = {f"dataset {index}": span for index, span in enumerate(self._spans) if index}
        first = self._spans[0]
        if windows := load_program(recipe).get_held_out_ranges():
            held_out = range(min(i.start for i in windows), max(i.stop for i in windows))
            self._parts = {"held-out data": held_out, **self._parts}
            first = range(held_out.start)
        self._parts["first dataset"] = first

    async def check_dataset(
        self, dataset: Dataset, paths: Sequence[Path], file_stops: Sequence[int]
    ) -> None:
        """`file_stops` has the offset in `dataset` at which each of `paths` ends."""
        count = max(MIN_SAMPLE_COUNT, SAMPLE_COUNT // len(self._parts))
        for description, part in self._parts.items():
            stride = max(SAMPLE_BYTES, len(part) // count)
            size = min(SAMPLE_BYTES, len(part))
            starts = range(part.start, part.stop - size + 1, stride) if size else ()
            samples = await self._fetch_ranges([range(start, start + size) for start in starts])
            offsets = await asyncio.to_thread(_find_offsets, dataset, set(samples.values()))
            # By file index and its offset in the run's data.
            matches: Counter[tuple[int, int]] = Counter()
            for byte_range, sample in samples.items():
                if (offset := offsets.get(sample)) is not None:
                    matches[bisect_right(file_stops, offset), byte_range.start - offset] += 1
            for index, shift in matches:
                file_range = range(file_stops[index - 1] if index else 0, file_stops[index])
                if await self._has_same_ends(dataset, file_range, shift):
                    raise ConfigurationError(
                        f"the run's {description} has {paths[index]} already; add only new files"
                    )
            if matches.total() > MAX_REPEATED_SHARE * len(samples):
                raise ConfigurationError(
                    f"the files hold {matches.total()} of {len(samples)} samples of the run's "
                    f"{description}; delete those documents from them"
                )

    async def _has_same_ends(self, dataset: Dataset, file_range: range, shift: int) -> bool:
        """Return whether the run's data has the file's first and last bytes, `shift` further on."""
        # Only one of the two may have got a line break after a text file.
        file_range = file_range[:-1]
        known = range(file_range.start + shift, file_range.stop + shift)
        if not any(known.start in span and known.stop <= span.stop for span in self._spans):
            return False
        ends = await self._fetch_ranges([known[:SAMPLE_BYTES], known[-SAMPLE_BYTES:]])
        return bool(ends) and all(
            data == dataset.read_range(range(item.start - shift, item.stop - shift))
            for item, data in ends.items()
        )

    async def _fetch_ranges(self, byte_ranges: list[range]) -> dict[range, bytes]:
        """Leave out those with excluded chunks, which the servers may have erased."""
        known = self._known
        byte_ranges = [
            item
            for item in byte_ranges
            if not any(contains_chunk(self._excluded, i) for i in known.list_chunks([item]))
        ]
        await self._downloader.fill_chunks(known, known.list_chunks(byte_ranges))
        return {item: known.read_range(item) for item in byte_ranges}
