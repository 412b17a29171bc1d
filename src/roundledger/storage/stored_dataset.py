"""A copy of the dataset on disk, from which chunks can be erased."""

from dataclasses import dataclass
from pathlib import Path

from roundledger.protocol.added_data import (
    DATASET_STRIDE_CHUNKS,
    AddedSpecs,
    get_chunk_indexes,
    select_local_ranges,
)
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, RemovedChunks, list_range_indexes
from roundledger.storage.dataset_shards import ShardedDataset, open_added_dataset
from roundledger.storage.local_files import (
    delete_temporary_files,
    read_file,
    read_record_file,
    write_file,
    write_record_file,
)
from roundledger.training.dataset import Dataset, verify_text

_FILE_KIND = "removed-chunks"


@dataclass(frozen=True)
class StoredDataset:
    """A recipe with shards uses `shards_path`, and any other `text_path`."""

    recipe: Recipe
    text_path: Path
    shards_path: Path

    @property
    def removed_path(self) -> Path:
        return self.text_path.with_name(f"{_FILE_KIND}.bin")

    def read_removed(self) -> RemovedChunks:
        if not self.removed_path.is_file():
            return NO_REMOVED_CHUNKS
        return read_record_file(self.removed_path, _FILE_KIND, RemovedChunks)

    def open_dataset(self) -> Dataset:
        spec = self.recipe.dataset
        if shards := self.recipe.shards:
            return ShardedDataset(self.shards_path, spec, shards, self.read_removed())
        return verify_text(spec, read_file(self.text_path, spec.byte_count), self.read_removed())

    def open_added(self, added: AddedSpecs) -> list[ShardedDataset]:
        """Return the added datasets, each with its own part of the removed chunks."""
        ranges, datasets = self.read_removed().ranges if added else (), []
        for index, spec in enumerate(added, 1):
            removed = RemovedChunks(select_local_ranges(ranges, get_chunk_indexes(index, spec)))
            datasets.append(open_added_dataset(self.shards_path, spec, removed))
        return datasets

    def erase_chunks(self, removed: RemovedChunks) -> None:
        """Overwrite the chunks with zeros in the files that exist. A crash leaves a valid copy."""
        spec = self.recipe.dataset
        self._write_removed(removed)
        if shards := self.recipe.shards:
            ShardedDataset(self.shards_path, spec, shards, removed).erase_removed_chunks()
        elif self.text_path.is_file():
            self._write_text(read_file(self.text_path, spec.byte_count), removed)

    def discard_removal(self) -> None:
        """Empty the list of removed chunks. Raise `VerificationError` if any of them is erased."""
        spec, ranges = self.recipe.dataset, self.read_removed().ranges
        # Only the ledger tells which directory has such a chunk, and it may be behind.
        if (
            ranges
            and ranges[-1].stop > DATASET_STRIDE_CHUNKS
            and any(self.shards_path.glob("added-*"))
        ):
            raise VerificationError("chunks of an added dataset may be erased")
        if shards := self.recipe.shards:
            dataset = ShardedDataset(self.shards_path, spec, shards)
            for index in list_range_indexes(ranges):
                path = dataset.get_path(dataset.layout.get_shard_index(index))
                if index < dataset.layout.chunk_count and path.exists():
                    dataset.get_chunk(index)
        else:
            verify_text(spec, read_file(self.text_path, spec.byte_count))
        self.clear_removed()

    def clear_removed(self) -> None:
        self._write_removed(NO_REMOVED_CHUNKS)

    def replace_text(self, text: bytes, removed: RemovedChunks) -> None:
        """Store `text` without the chunks of `removed`."""
        if removed.ranges or self.removed_path.exists():
            self._write_removed(removed)
        self._write_text(text, removed)

    def _write_removed(self, removed: RemovedChunks) -> None:
        delete_temporary_files(self.removed_path)
        write_record_file(self.removed_path, _FILE_KIND, removed)

    def _write_text(self, data: bytes, removed: RemovedChunks) -> None:
        text, chunk_bytes = bytearray(data), self.recipe.dataset.chunk_bytes
        for item in removed.ranges:
            span = slice(item.start * chunk_bytes, item.stop * chunk_bytes)
            text[span] = bytes(len(text[span]))
        # An interrupted write has left a copy with the chunks that were removed after it.
        delete_temporary_files(self.text_path)
        write_file(self.text_path, text)
