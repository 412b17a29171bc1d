"""Copies a run's added datasets to its successor, with zeros in their excluded chunks."""

import asyncio
import shutil
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.takedown.documents import read_signed_ranges
from roundledger.owner.takedown.planner import build_exclusion
from roundledger.owner.takedown.served_shards import open_served_additions
from roundledger.protocol.added_data import get_chunk_indexes, select_local_ranges
from roundledger.protocol.amendments import Training, TrainingChange, list_added_specs
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import Action, AmendTraining
from roundledger.protocol.recipe import DatasetSpec, Recipe
from roundledger.protocol.takedowns import (
    ChunkRange,
    list_range_indexes,
    merge_exclusions,
    merge_ranges,
)
from roundledger.storage.dataset_shards import open_added_dataset, write_added_dataset
from roundledger.training.dataset import Dataset, JoinedDataset, PartialDataset

# Of the zeros that stand for a wholly excluded dataset. They must hold one window.
MAX_PLACEHOLDER_BYTES = 2**20


def carry_datasets(
    training: Training,
    excluded_ranges: Sequence[ChunkRange],
    read_chunk: Callable[[int], bytes],
    shards_path: Path,
    first_spec: DatasetSpec,
) -> tuple[list[AmendTraining], tuple[ChunkRange, ...]]:
    """Write them to the `shards_path` of a run on `first_spec`.

    Return that run's first orders, and the chunks that it must exclude. Every byte keeps its
    offset, so a takedown still finds what an excluded chunk has cut from a document.
    """
    for path in shards_path.glob("added-*"):
        shutil.rmtree(path)
    specs, actions, new_ranges = [first_spec], [], list[ChunkRange]()
    for dataset in (item.change.dataset for item in training if item.change.dataset):
        indexes = get_chunk_indexes(dataset.index, dataset.spec)
        ranges = select_local_ranges(excluded_ranges, indexes)
        source_spec, chunk_bytes = dataset.spec, first_spec.chunk_bytes
        if ranges == (ChunkRange(0, len(indexes)),):
            # It keeps its index and its weight. Zeros of another length have another root.
            chunk_count = min(len(indexes), MAX_PLACEHOLDER_BYTES // chunk_bytes)
            while any(item.byte_count == chunk_count * chunk_bytes for item in specs):
                chunk_count += 1
            source_spec = replace(source_spec, byte_count=chunk_count * chunk_bytes)
            ranges = (ChunkRange(0, chunk_count),)
        parts = iterate_kept_chunks(source_spec, ranges, read_chunk, indexes.start)
        spec = write_added_dataset(shards_path, parts, chunk_bytes)
        if spec and spec not in specs:
            change = TrainingChange(dataset=replace(dataset, index=len(specs), spec=spec))
            start = get_chunk_indexes(len(specs), spec).start
            new_ranges += (ChunkRange(start + item.start, start + item.stop) for item in ranges)
            specs.append(spec)
            actions.append(AmendTraining(change))
    return actions, tuple(new_ranges)


def iterate_kept_chunks(
    spec: DatasetSpec,
    excluded_ranges: Sequence[ChunkRange],
    read_chunk: Callable[[int], bytes],
    first_index: int = 0,
) -> Iterator[bytes]:
    """Yield zeros for `excluded_ranges`, which are relative to `first_index`."""
    excluded_indexes = set(list_range_indexes(excluded_ranges))
    for index, offset in enumerate(range(0, spec.byte_count, spec.chunk_bytes)):
        if index in excluded_indexes:
            yield bytes(min(spec.chunk_bytes, spec.byte_count - offset))
        else:
            yield read_chunk(first_index + index)


@dataclass
class CarriedDatasets:
    """Those of a hand-over."""

    recipe: Recipe
    shards_path: Path
    actions: list[Action] = field(default_factory=list)
    _copied: object = None

    async def update_copies(
        self, session: Session, owner: Owner, report_note: Callable[[str], None]
    ) -> None:
        """Return once the copies agree with the present ledger of `owner`'s run."""
        manifest, directory = owner.run.manifest, owner.directory
        while manifest.rules.allows_takedowns:
            takedowns = await Reader(session).fetch_takedowns()
            added, signed = (
                list_added_specs(takedowns.training),
                read_signed_ranges(directory.owner_path),
            )
            ranges = merge_ranges((*merge_exclusions(takedowns.exclusions), *signed))
            if not added or self._copied == (added, ranges):
                return
            if _identify_tokens(manifest.recipe) != _identify_tokens(self.recipe):
                raise ConfigurationError(
                    "the new run has another tokenizer, so it cannot read the added datasets; "
                    "pass --drop-added-data, and repeat `data add` there"
                )
            report_note(f"Added datasets to copy, with their weights: {len(added)}.")
            downloader = Downloader(session, manifest)
            parts = open_served_additions(downloader, directory.shards_path, added, ranges)
            source = JoinedDataset([PartialDataset(manifest.recipe.dataset), *parts])
            additions, new_ranges = await asyncio.to_thread(
                carry_datasets,
                takedowns.training,
                ranges,
                source.get_chunk_data,
                self.shards_path,
                self.recipe.dataset,
            )
            self.actions = [*additions]
            if new_ranges:
                self.actions.append(build_exclusion(self.recipe, new_ranges))
            self._copied = added, ranges

    def open_datasets(self) -> list[Dataset]:
        added = (item.change.dataset for item in self.actions if isinstance(item, AmendTraining))
        return [open_added_dataset(self.shards_path, item.spec) for item in added if item]


def _identify_tokens(recipe: Recipe) -> object:
    return recipe.program.name, [
        item.digest for item in recipe.files if item.name == "tokenizer.json"
    ]
