"""Looks for a run's excluded chunks, at any offset, in the dataset of a run that continues it."""

from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.takedown.documents import (
    iterate_document_fingerprints,
    list_unconfirmed_records,
    read_signed_ranges,
)
from roundledger.owner.takedown.fingerprints import (
    Fingerprint,
    build_fingerprint,
    find_fingerprints,
)
from roundledger.owner.takedown.line_ends import find_converted_copies
from roundledger.owner.takedown.sealed_fingerprints import download_records
from roundledger.owner.takedown.search import (
    ChunkDecoder,
    find_occurrences,
    is_zeroed,
    select_zeroed_ranges,
)
from roundledger.owner.takedown.signed_removals import read_saved_digests
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.takedowns import (
    ChunkRange,
    Exclusion,
    RemovedChunks,
    contains_chunk,
    list_range_indexes,
    merge_exclusions,
    merge_ranges,
)
from roundledger.storage.dataset_shards import ShardedDataset, open_added_dataset
from roundledger.training.dataset import (
    Dataset,
    JoinedDataset,
    PartialDataset,
    WholeDataset,
    hash_chunk,
)

# A shorter piece of data, such as the last chunk, can also occur by chance.
CONTEXT_BYTES = 64


# What matched, or None if only the position shows the data, and its offset in the new dataset.
_Copy = tuple[Fingerprint | None, int]


class ExcludedDataError(ConfigurationError):
    def __init__(self, byte_count: int, offsets: dict[Fingerprint | None, int]) -> None:
        super().__init__(
            f"an earlier run has excluded data that the new one would publish and train on "
            f"again, at about byte {min(offsets.values()):,} of its {byte_count:,}; delete those "
            "documents from the files that the new run.toml names"
        )
        self.byte_count = byte_count
        self.offsets = offsets


@contextmanager
def name_unconfirmed_records(
    owner_path: Path | None, listed_ranges: Sequence[ChunkRange]
) -> Iterator[None]:
    """Add to a refusal how to go on if its cause is an order that nobody submitted."""
    try:
        yield
    except ExcludedDataError as error:
        if not (paths := owner_path and list_unconfirmed_records(owner_path, listed_ranges)):
            raise
        raise ConfigurationError(
            f"{error}. No replica lists the exclusion of {' and '.join(map(str, paths))}: if its "
            "order was never submitted, pass that file to `roundledger data discard`"
        ) from error


def _refuse_copies(dataset: Dataset, copies: Iterable[_Copy]) -> None:
    if offsets := dict(copies):
        raise ExcludedDataError(dataset.spec.byte_count, offsets)


def check_fingerprints(
    dataset: Dataset,
    recipe: Recipe,
    fingerprints: Collection[Fingerprint],
    decode_chunk: ChunkDecoder | None = None,
) -> None:
    """Without `decode_chunk`, `dataset` is that of `recipe`."""
    if recipe.shards and (decoded := [item for item in fingerprints if item.is_decoded]):
        from roundledger.owner.models.token_text import TokenText

        decode_chunk = decode_chunk or TokenText(recipe, dataset).decode_chunk
        _refuse_copies(dataset, find_fingerprints(dataset, decoded, decode_chunk))
    stored = [item for item in fingerprints if not item.is_decoded]
    _refuse_copies(dataset, _find_stored_copies(dataset, stored))


def _find_stored_copies(dataset: Dataset, fingerprints: Sequence[Fingerprint]) -> Iterator[_Copy]:
    yield from find_fingerprints(dataset, fingerprints)
    if fingerprints and isinstance(dataset, WholeDataset) and b"\r" not in dataset.text:
        for line_end in (b"\r", b"\r\n"):  # An earlier release hashed a text with its CR.
            converted = WholeDataset(dataset.text.replace(b"\n", line_end))
            for item, offset in find_fingerprints(converted, fingerprints):
                yield item, offset * len(dataset.text) // len(converted.text)
        # Only such a release left a document unnamed. A part of a chunk recurs innocently.
        unnamed = (item for item in fingerprints if not item.is_named)
        documents = [item for item in unnamed if item.byte_count != dataset.spec.chunk_bytes]
        yield from find_converted_copies(dataset.text, documents)


@dataclass(frozen=True)
class ExcludedData:
    # The excluded chunks that are not erased, and the chunks next to the erased ones.
    chunks: PartialDataset
    served_indexes: list[int]
    removed: RemovedChunks
    exclusions: tuple[Exclusion, ...] = ()
    # The excluded chunks that the run has inherited as zeros.
    zeroed_ranges: tuple[ChunkRange, ...] = ()

    def list_document_fingerprints(self, owner_path: Path) -> list[Fingerprint]:
        ranges = (*merge_exclusions(self.exclusions), *read_signed_ranges(owner_path))
        return list(iterate_document_fingerprints(owner_path, ranges, self.chunks))

    def check_dataset(self, dataset: Dataset) -> None:
        _refuse_copies(dataset, self._find_copies(dataset))

    def _find_copies(self, dataset: Dataset) -> Iterator[_Copy]:
        for index in sorted([*self.served_indexes, *list_range_indexes(self.removed.ranges)]):
            spec, leaf_index = self.chunks.locate_chunk(index)
            if spec == dataset.spec and not is_zeroed(dataset.get_chunk(leaf_index).data):
                yield None, spec.chunk_bytes * leaf_index
                return
        chunks = (self.chunks.get_chunk(index).data for index in self.served_indexes)
        if patterns := [data for data in chunks if len(data) >= CONTEXT_BYTES]:
            offsets = {index: item.start for index, item in find_occurrences(dataset, patterns)}
            yield from ((build_fingerprint(patterns[index]), offsets[index]) for index in offsets)
        yield from self._find_erased_copies(dataset)

    def _find_erased_copies(self, dataset: Dataset) -> Iterator[_Copy]:
        """The bytes before and after an erased range tell where its copy would be."""
        spec, ranges = self.chunks.spec, merge_ranges((*self.removed.ranges, *self.zeroed_ranges))
        # By pattern: the erased range, and the offset of its start from the pattern's.
        patterns, anchors = list[bytes](), list[tuple[ChunkRange, int]]()
        for item in ranges:
            span = self.chunks.get_dataset_indexes(item.start)
            if item.start > span.start:
                patterns.append(self.chunks.get_chunk(item.start - 1).data[-CONTEXT_BYTES:])
                anchors.append((item, CONTEXT_BYTES))
            if item.stop < span.stop:
                patterns.append(self.chunks.get_chunk(item.stop).data[:CONTEXT_BYTES])
                anchors.append((item, (item.start - item.stop) * spec.chunk_bytes))
        digests = dict(
            zip(list_range_indexes(self.removed.ranges), self.removed.digests, strict=False)
        )
        zero_digest = hash_chunk(bytes(spec.chunk_bytes))
        digests = {index: digest for index, digest in digests.items() if digest != zero_digest}
        for pattern_index, found in find_occurrences(dataset, patterns) if patterns else ():
            item, distance = anchors[pattern_index]
            start, span = found.start + distance, self.chunks.get_dataset_indexes(item.start)
            indexes = range(item.start, item.stop)
            for index in filter(digests.__contains__, indexes):
                data = self._read_chunk(dataset, start, item, index)
                if len(data) >= CONTEXT_BYTES and hash_chunk(data) == digests[index]:
                    yield build_fingerprint(data), start + (index - item.start) * spec.chunk_bytes
            # Removed shards and zeros have no digests, so only an unchanged length shows the data.
            unknown = (
                self._read_chunk(dataset, start, item, i) for i in indexes if i not in digests
            )
            is_anchored = distance > 0 or (start, item.start) == (0, span.start)
            has_length = is_anchored and self._has_length(dataset, start, item)
            if has_length and not all(map(is_zeroed, unknown)):
                yield None, start

    def _has_length(self, dataset: Dataset, start: int, erased: ChunkRange) -> bool:
        """Return whether what followed `erased`, or the end, follows its copy at byte `start`."""
        if erased.stop < self.chunks.get_dataset_indexes(erased.start).stop:
            following = self.chunks.get_chunk(erased.stop).data[:CONTEXT_BYTES]
            return self._read_chunk(dataset, start, erased, erased.stop).startswith(following)
        spec, leaf_index = self.chunks.locate_chunk(erased.start)
        return dataset.spec.byte_count - start == spec.byte_count - leaf_index * spec.chunk_bytes

    def _read_chunk(self, dataset: Dataset, start: int, erased: ChunkRange, index: int) -> bytes:
        """Return what would be the old chunk `index` if `erased` began at byte `start`."""
        spec, leaf_index = self.chunks.locate_chunk(index)
        start += (index - erased.start) * spec.chunk_bytes
        stop = start + min(spec.chunk_bytes, spec.byte_count - leaf_index * spec.chunk_bytes)
        byte_range = range(start, min(stop, dataset.spec.byte_count))
        return dataset.read_range(byte_range) if byte_range and start >= 0 else b""


async def collect_chunks(
    downloader: Downloader, chunks: PartialDataset, indexes: Sequence[int], shards_path: Path | None
) -> list[int]:
    """Add to `chunks`, and return those of `indexes` that the owner has erased from all shards."""
    shards = downloader.manifest.recipe.shards
    if shards_path:
        first = (
            ShardedDataset(shards_path, chunks.spec, shards)
            if shards
            else PartialDataset(chunks.spec)
        )
        local = JoinedDataset([first, *(open_added_dataset(shards_path, i) for i in chunks.added)])
        for index in indexes:
            with suppress(VerificationError):
                chunks.set_chunk(index, local.get_chunk(index))
    if shards is None:
        await downloader.fill_chunks(chunks, indexes)
        return []
    try:
        await downloader.fill_chunks(chunks, indexes)
    except NotFoundError:
        for index in indexes:
            with suppress(NotFoundError):
                await downloader.fill_chunks(chunks, [index])
    return [index for index in indexes if not chunks.has_chunk(index)]


async def fetch_excluded_data(
    session: Session,
    manifest: Manifest,
    shards_path: Path | None = None,
    owner_path: Path | None = None,
) -> ExcludedData | None:
    """With `owner_path`, complete its hashes, and include its exclusions that the ledger lacks."""
    if not manifest.rules.allows_takedowns:
        return None
    takedowns = await Reader(session).fetch_takedowns()
    chunks = PartialDataset(manifest.recipe.dataset, added=list_added_specs(takedowns.training))
    removed = takedowns.removed
    indexes = list_range_indexes(merge_exclusions(takedowns.exclusions))
    if owner_path and indexes:
        await download_records(session, Owner(owner_path.parent))
    if owner_path:  # The chunks of a lost removal are erased, and have fingerprints.
        ranges = (i for i in read_signed_ranges(owner_path) if chunks.get_dataset_indexes(i.start))
        signed = set(list_range_indexes(ranges))
        indexes = sorted(signed.difference(read_saved_digests(owner_path)).union(indexes))
    if not indexes:
        return None
    indexes = [index for index in indexes if not contains_chunk(removed.ranges, index)]
    downloader = Downloader(session, manifest)
    if absent := await collect_chunks(downloader, chunks, indexes, shards_path):
        ranges = (ChunkRange(index, index + 1) for index in absent)
        removed = RemovedChunks(merge_ranges((*removed.ranges, *ranges)))
    indexes = list(filter(chunks.has_chunk, indexes))
    zeroed = select_zeroed_ranges(chunks, indexes)
    erased = merge_ranges((*removed.ranges, *zeroed))
    neighbours = {index for item in erased for index in (item.start - 1, item.stop)}
    await downloader.fill_chunks(chunks, filter(chunks.get_dataset_indexes, neighbours))
    served_indexes = sorted(set(indexes).difference(list_range_indexes(zeroed)))
    return ExcludedData(chunks, served_indexes, removed, takedowns.exclusions, zeroed)
