"""A restored run keeps the lost run's dataset, with zeros in the chunks that were excluded."""

import shutil
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from roundledger.ledger.state import LedgerState
from roundledger.owner.recovery.sources import Source
from roundledger.owner.succession.carried_data import carry_datasets, iterate_kept_chunks
from roundledger.owner.takedown.documents import (
    has_document_records,
    iterate_document_fingerprints,
    list_discarded_names,
    read_signed_ranges,
)
from roundledger.owner.takedown.fingerprints import (
    Fingerprint,
    build_fingerprints,
    read_fingerprints,
)
from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS, AddedSpecs, get_chunk_indexes
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.orders import AmendTraining
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.takedowns import (
    ChunkRange,
    list_range_indexes,
    merge_exclusions,
    merge_ranges,
)
from roundledger.storage.dataset_shards import open_added_dataset, write_shards
from roundledger.training.dataset import (
    Dataset,
    JoinedDataset,
    PartialDataset,
    WholeDataset,
    count_chunks,
)


@dataclass(frozen=True)
class RecoveredDataset:
    spec: DatasetSpec
    # Empty if the dataset has shards.
    text: bytes
    excluded_ranges: tuple[ChunkRange, ...]
    # Of the data that the run or an ancestor has excluded.
    fingerprints: Sequence[Fingerprint]
    # The orders that add the lost run's added datasets.
    additions: Sequence[AmendTraining] = ()


def _list_named_ranges(sources: Sequence[Source]) -> Iterator[ChunkRange]:
    """Yield the exclusions that the sources show besides their ledgers."""
    owner_paths = [source.owner_path for source in sources if source.owner_path]
    discarded_names = {name for path in owner_paths for name in list_discarded_names(path)}
    for source in sources:
        yield from (item for order in source.exclusions for item in order.ranges)
        if source.owner_path:
            yield from read_signed_ranges(source.owner_path, discarded_names)
        # Nobody signs that list. The ledger of a genuine export has the same chunks.
        for stored in source.datasets if source.is_trusted else ():
            with suppress(ConfigurationError, VerificationError):
                yield from stored.read_removed().ranges


def list_missing_datasets(state: LedgerState, sources: Sequence[Source]) -> dict[int, int]:
    """Return the index and the first round of each added dataset that the sources lack."""
    ranges = merge_ranges((*merge_exclusions(state.exclusions), *_list_named_ranges(sources)))
    copies = list(_open_added_copies(sources, list_added_specs(state.training_amendments)))
    excluded_indexes, first_rounds = set(list_range_indexes(ranges)), {}
    for amendment in state.training_amendments:
        if dataset := amendment.change.dataset:
            try:
                for index in get_chunk_indexes(dataset.index, dataset.spec):
                    if index not in excluded_indexes:
                        _read_chunk(copies, index)
            except ConfigurationError:
                first_rounds[dataset.index] = amendment.first_round
    return first_rounds


def recover_dataset(
    state: LedgerState,
    sources: Sequence[Source],
    shards_path: Path,
    dropped_indexes: Collection[int] = (),
) -> RecoveredDataset:
    """Shards are written to `shards_path`. Each chunk comes from any source that has it intact.

    The added datasets of `dropped_indexes` are left out.
    """
    recipe, added = state.manifest.recipe, list_added_specs(state.training_amendments)
    training = tuple(
        item
        for item in state.training_amendments
        if item.change.dataset and item.change.dataset.index not in dropped_indexes
    )
    copies = [*_open_copies(sources), *_open_added_copies(sources, added)]
    owner_paths = [source.owner_path for source in sources if source.owner_path]
    named_ranges = (*merge_exclusions(state.exclusions), *_list_named_ranges(sources))
    # No ledger has accepted an exclusion of the model's files.
    spec = recipe.dataset
    limit = min([count_chunks(spec), *(item.offset // spec.chunk_bytes for item in recipe.files)])
    ranges = merge_ranges(
        ChunkRange(i.start, min(i.stop, limit)) for i in named_ranges if i.start < limit
    )
    parts = iterate_kept_chunks(spec, ranges, partial(_read_chunk, copies))
    shutil.rmtree(shards_path, ignore_errors=True)
    if recipe.shards:
        text, spec = b"", write_shards(shards_path, parts, recipe.shards)
    else:
        text = b"".join(parts)
        spec = WholeDataset(text, recipe.dataset.chunk_bytes).spec
    first_added = max(DATASET_STRIDE_CHUNKS, count_chunks(recipe.dataset))
    all_ranges = merge_ranges((*ranges, *(i for i in named_ranges if i.start >= first_added)))
    additions, added_ranges = carry_datasets(
        training, all_ranges, partial(_read_chunk, copies), shards_path, spec
    )
    chunks = PartialDataset(recipe.dataset, added=added)
    fingerprints = _collect_fingerprints(chunks, copies, all_ranges, owner_paths)
    return RecoveredDataset(spec, text, (*ranges, *added_ranges), fingerprints, additions)


def _open_copies(sources: Sequence[Source]) -> Iterator[Dataset]:
    """A text is verified as a whole, and held in memory, so the first intact one suffices."""
    removed_ranges: set[tuple[ChunkRange, ...]] = set()
    for stored in (item for source in sources for item in source.datasets):
        with suppress(ConfigurationError, VerificationError):
            ranges = stored.read_removed().ranges
            if stored.recipe.shards or ranges not in removed_ranges:
                yield stored.open_dataset()
                removed_ranges.add(ranges)


def _open_added_copies(sources: Sequence[Source], added: AddedSpecs) -> Iterator[Dataset]:
    for stored in (item for source in sources for item in source.datasets if added):
        parts = [open_added_dataset(stored.shards_path, spec) for spec in added]
        yield JoinedDataset([PartialDataset(stored.recipe.dataset), *parts])


def _read_chunk(copies: Sequence[Dataset], chunk_index: int) -> bytes:
    for copy in copies:
        with suppress(VerificationError):
            return copy.get_chunk_data(chunk_index)
    dataset_index, leaf_index = divmod(chunk_index, DATASET_STRIDE_CHUNKS)
    name = f"added dataset {dataset_index}" if dataset_index else "the dataset"
    offset = leaf_index * copies[0].spec.chunk_bytes if copies else 0
    raise ConfigurationError(
        f"no source has {name} intact at byte {offset:,}; pass a backup, an export "
        "or the run directory with --from"
    )


def _collect_fingerprints(
    chunks: PartialDataset,
    copies: Sequence[Dataset],
    ranges: tuple[ChunkRange, ...],
    owner_paths: Sequence[Path],
) -> list[Fingerprint]:
    indexes = list_range_indexes(ranges)
    for copy in copies:
        for index in indexes:
            with suppress(VerificationError):
                chunks.set_chunk(index, copy.get_chunk(index))
    fingerprints = build_fingerprints(chunks, list(filter(chunks.has_chunk, indexes)))
    for path in owner_paths:
        fingerprints += (
            *read_fingerprints(path),
            *iterate_document_fingerprints(path, ranges, chunks),
        )
    return list(dict.fromkeys(fingerprints))


def list_unmatched_datasets(
    state: LedgerState, sources: Sequence[Source], inherited_ranges: tuple[ChunkRange, ...]
) -> list[int]:
    """Return the added datasets with excluded chunks of which no source has the bytes or hashes.

    The run was created with the hashes of `inherited_ranges`.
    """
    first_index = max(DATASET_STRIDE_CHUNKS, count_chunks(state.manifest.recipe.dataset))
    copies = list(_open_added_copies(sources, list_added_specs(state.training_amendments)))
    owner_paths = [source.owner_path for source in sources if source.owner_path]

    def has_bytes(chunk_range: ChunkRange) -> bool:
        with suppress(ConfigurationError):
            return all(_read_chunk(copies, index) for index in list_range_indexes([chunk_range]))
        return False

    return sorted(
        {
            item.start // DATASET_STRIDE_CHUNKS
            for item in (*merge_exclusions(state.exclusions), *_list_named_ranges(sources))
            if item.start >= first_index
            and not any(has_document_records(path, [item]) for path in owner_paths)
            and merge_ranges((*inherited_ranges, item)) != inherited_ranges
            and not has_bytes(item)
        }
    )
