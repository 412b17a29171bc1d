"""A copy of the dataset on disk, from which chunks can be erased."""

from dataclasses import dataclass
from pathlib import Path

from roundledger.protocol.recipe import Recipe
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, RemovedChunks
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.storage.local_files import (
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

    def erase_chunks(self, removed: RemovedChunks) -> None:
        """Overwrite the chunks with zeros in the files that exist. A crash leaves a valid copy."""
        spec = self.recipe.dataset
        write_record_file(self.removed_path, _FILE_KIND, removed)
        if shards := self.recipe.shards:
            ShardedDataset(self.shards_path, spec, shards, removed).erase_removed_chunks()
        elif self.text_path.is_file():
            text = bytearray(read_file(self.text_path, spec.byte_count))
            for item in removed.ranges:
                span = slice(item.start * spec.chunk_bytes, item.stop * spec.chunk_bytes)
                text[span] = bytes(len(text[span]))
            write_file(self.text_path, text)
