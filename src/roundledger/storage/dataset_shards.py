"""A dataset as a directory of shard files, written and read in constant memory."""

import os
import shutil
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain, groupby, islice, repeat
from pathlib import Path

from roundledger.protocol.added_data import ADDED_SHARDS, select_local_ranges
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.merkle import MerkleProof, MerkleTree
from roundledger.protocol.recipe import DatasetSpec, ShardSpec
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS, RemovedChunks, contains_chunk
from roundledger.storage.local_files import replace_file
from roundledger.storage.system_calls import sync_file
from roundledger.training.dataset import Dataset, DatasetChunk, hash_chunk
from roundledger.training.shards import SHARD_CHUNK_BYTES, ShardLayout, get_added_directory_name


class ShardedDataset(Dataset):
    """Verifies each chunk as it reads it, so damage is never passed on."""

    def __init__(
        self,
        directory: Path,
        spec: DatasetSpec,
        shards: ShardSpec,
        removed: RemovedChunks = NO_REMOVED_CHUNKS,
    ) -> None:
        self.spec = spec
        self.removed = removed
        self.layout = ShardLayout(spec, shards)
        self.directory = directory

    def get_path(self, shard_index: int) -> Path:
        return self.directory / self.layout.get_file_name(shard_index)

    def get_chunk(self, chunk_index: int) -> DatasetChunk:
        self._check_not_removed(chunk_index)
        name, byte_range = self.layout.locate_record(chunk_index)
        path = self.directory / name
        try:
            # Without O_NONBLOCK, a named pipe in an untrusted export would block for good.
            with os.fdopen(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as file:
                record = os.pread(file.fileno(), len(byte_range), byte_range.start)
            return self.layout.verify_record(chunk_index, record)
        except OSError as error:
            raise VerificationError(f"cannot read {path}: {error.strerror}") from error
        except VerificationError as error:
            raise VerificationError(f"{path} is damaged: {error}") from error

    def verify_shard(self, shard_index: int) -> None:
        for chunk_index in self.layout.get_chunk_indexes(shard_index):
            if not contains_chunk(self.removed.ranges, chunk_index):
                self.get_chunk(chunk_index)

    def list_damaged_chunks(self, chunk_indexes: Iterable[int]) -> list[int]:
        damaged_indexes = []
        for chunk_index in chunk_indexes:
            try:
                self.get_chunk(chunk_index)
            except VerificationError:
                damaged_indexes.append(chunk_index)
        return damaged_indexes

    def write_chunks(self, chunks: Iterable[DatasetChunk]) -> None:
        """Replace the records of verified `chunks`, and create any file that is absent."""
        records = ((chunk.proof.leaf_index, self.layout.encode_record(chunk)) for chunk in chunks)
        self._write_records(records, creates_files=True)

    def erase_removed_chunks(self) -> None:
        """A run with a mirror may have no files."""
        ranges = select_local_ranges(self.removed.ranges, range(self.layout.chunk_count))
        indexes = chain.from_iterable(range(item.start, item.stop) for item in ranges)
        self._write_records(zip(indexes, repeat(bytes(self.layout.record_bytes))))

    def _write_records(
        self, records: Iterable[tuple[int, bytes]], *, creates_files: bool = False
    ) -> None:
        """Write each record at its chunk index, in place, which also changes hard links."""
        layout = self.layout
        for shard_index, items in groupby(records, lambda item: layout.get_shard_index(item[0])):
            path = self.get_path(shard_index)
            try:
                if creates_files:
                    self.directory.mkdir(exist_ok=True)
                    path.touch()
                with suppress(FileNotFoundError), path.open("r+b") as file:
                    for chunk_index, record in items:
                        file.seek(layout.locate_record(chunk_index)[1].start)
                        file.write(record)
                    file.flush()
                    sync_file(file.fileno())
            except OSError as error:
                raise ConfigurationError(f"cannot write {path}: {error.strerror}") from error


def open_added_dataset(
    shards_path: Path, spec: DatasetSpec, removed: RemovedChunks = NO_REMOVED_CHUNKS
) -> ShardedDataset:
    return ShardedDataset(shards_path / get_added_directory_name(spec), spec, ADDED_SHARDS, removed)


def write_added_dataset(
    shards_path: Path, parts: Iterable[bytes], chunk_bytes: int
) -> DatasetSpec | None:
    """Store the concatenation of `parts` under its root. Return None if it is empty."""
    parts, staging_path = filter(None, parts), shards_path / ".added.tmp"
    if (first_part := next(parts, None)) is None:
        return None
    try:
        shutil.rmtree(staging_path, ignore_errors=True)
        spec = write_shards(staging_path, chain([first_part], parts), ADDED_SHARDS, chunk_bytes)
        shutil.rmtree(path := shards_path / get_added_directory_name(spec), ignore_errors=True)
        staging_path.rename(path)
    except OSError as error:
        raise ConfigurationError(f"cannot write {staging_path}: {error.strerror}") from error
    finally:
        shutil.rmtree(staging_path, ignore_errors=True)
    return spec


def write_shards(
    directory: Path, parts: Iterable[bytes], shards: ShardSpec, chunk_bytes: int = SHARD_CHUNK_BYTES
) -> DatasetSpec:
    """Store the concatenation of `parts`. Proofs need the root, so a second pass inserts them."""
    directory.mkdir(parents=True, exist_ok=True)
    chunks, top_nodes, byte_count = _split_chunks(parts, chunk_bytes), [], 0
    for shard_index, first_chunk in enumerate(chunks):
        leaves = []
        with (directory / f"{shard_index}.tmp").open("wb") as file:
            for data in chain([first_chunk], islice(chunks, shards.chunks_per_shard - 1)):
                byte_count += file.write(data)
                leaves.append(hash_chunk(data))
        top_nodes.append(MerkleTree(leaves).top_node)
    upper_tree = MerkleTree.from_subtrees(top_nodes, -(-byte_count // chunk_bytes))
    layout = ShardLayout(DatasetSpec(upper_tree.root, byte_count, chunk_bytes), shards)
    for shard_index in range(layout.shard_count):
        _insert_proofs(directory, layout, upper_tree.build_proof(shard_index))
    return layout.spec


def _split_chunks(parts: Iterable[bytes], chunk_bytes: int) -> Iterator[bytes]:
    pending = b""
    for part in parts:
        pending += part
        stop = len(pending) - len(pending) % chunk_bytes
        for offset in range(0, stop, chunk_bytes):
            yield pending[offset : offset + chunk_bytes]
        pending = pending[stop:]
    if pending:
        yield pending


def _read_chunks(path: Path, chunk_bytes: int) -> Iterator[bytes]:
    with path.open("rb") as file:
        yield from iter(partial(file.read, chunk_bytes), b"")


def _insert_proofs(directory: Path, layout: ShardLayout, shard_proof: MerkleProof) -> None:
    shard_index = shard_proof.leaf_index
    source_path, indexes = directory / f"{shard_index}.tmp", layout.get_chunk_indexes(shard_index)
    read_chunks = partial(_read_chunks, source_path, layout.spec.chunk_bytes)
    tree = MerkleTree(list(map(hash_chunk, read_chunks())))
    with (
        replace_file(directory / layout.get_file_name(shard_index)) as path,
        path.open("wb") as file,
    ):
        for index, data in enumerate(read_chunks()):
            siblings = tree.build_proof(index).siblings + shard_proof.siblings
            proof = MerkleProof(indexes[index], layout.chunk_count, siblings)
            file.write(layout.encode_record(DatasetChunk(data, proof)))
    source_path.unlink()
