"""The training text, split into chunks under a Merkle root."""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from itertools import islice, starmap

from roundledger.protocol.added_data import (
    DATASET_STRIDE_CHUNKS,
    AddedSpecs,
    get_byte_offsets,
    get_chunk_indexes,
    locate_chunk,
)
from roundledger.protocol.added_data import count_chunks as count_chunks
from roundledger.protocol.amendments import Training
from roundledger.protocol.digests import Digest, hash_bytes
from roundledger.protocol.encoding import Record
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.merkle import MerkleProof, MerkleTree, verify_merkle_proof
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.takedowns import (
    NO_REMOVED_CHUNKS,
    RemovedChunks,
    contains_chunk,
)

DEFAULT_CHUNK_BYTES = 4096


class DatasetChunk(Record, frozen=True):
    """One chunk and its proof. Its index in its own dataset is `proof.leaf_index`."""

    data: bytes
    proof: MerkleProof


def load_default_text() -> bytes:
    """Return the text of `pydoc_data.topics`, which differs between Python releases."""
    from pydoc_data.topics import topics

    return "\n".join(topics[name] for name in sorted(topics)).encode()


def list_chunk_indexes(
    spec: DatasetSpec, byte_ranges: Iterable[range], added: AddedSpecs = ()
) -> list[int]:
    """Return the indexes of the chunks that overlap `byte_ranges`, in increasing order."""
    return sorted({index for item in byte_ranges for index in _get_chunk_range(spec, item, added)})


def verify_chunk(spec: DatasetSpec, chunk: DatasetChunk) -> None:
    """Raise unless `chunk` is the chunk of `spec` at `chunk.proof.leaf_index`."""
    verify_merkle_proof(spec.root, hash_chunk(chunk.data), chunk.proof)


def hash_chunk(data: bytes) -> Digest:
    return hash_bytes("dataset-chunk", data)


def _get_chunk_range(spec: DatasetSpec, byte_range: range, added: AddedSpecs) -> range:
    start, stop = 0, spec.byte_count
    if added and (index := byte_range.start // spec.chunk_bytes // DATASET_STRIDE_CHUNKS) > 0:
        spec = added[(index := min(index, len(added))) - 1]
        start = get_byte_offsets(index, spec).start
        stop = start + spec.byte_count
    if not start <= byte_range.start < byte_range.stop <= stop:
        raise ValueError(f"{byte_range} is empty or exceeds byte_count={spec.byte_count}")
    return range(byte_range.start // spec.chunk_bytes, -(-byte_range.stop // spec.chunk_bytes))


class Dataset(ABC):
    """Verified bytes of the dataset that `spec` identifies, and of those that were added to it."""

    spec: DatasetSpec
    added: AddedSpecs = ()
    removed: RemovedChunks = NO_REMOVED_CHUNKS
    # Of the round for which this view was built. An execution on it applies them.
    training: Training = ()

    @abstractmethod
    def get_chunk(self, chunk_index: int) -> DatasetChunk:
        """Return a chunk with its proof. Raise `VerificationError` if it is absent."""

    @property
    def specs(self) -> tuple[DatasetSpec, ...]:
        return self.spec, *self.added

    def map_index(self, chunk_index: int) -> int:
        """Return the index of the chunk that `get_chunk` returns for `chunk_index`."""
        return chunk_index

    def locate_chunk(self, chunk_index: int) -> tuple[DatasetSpec, int]:
        """Return that chunk's dataset and leaf index."""
        dataset_index, leaf_index = locate_chunk(self.specs, self.map_index(chunk_index))
        return self.specs[dataset_index], leaf_index

    def get_dataset_indexes(self, chunk_index: int) -> range:
        """Return the chunk indexes of the dataset that has `chunk_index`, or none."""
        spans = starmap(get_chunk_indexes, enumerate(self.specs))
        return next((span for span in spans if chunk_index in span), range(0))

    def list_chunks(self, byte_ranges: Iterable[range]) -> list[int]:
        return list_chunk_indexes(self.spec, byte_ranges, self.added)

    def read_range(self, byte_range: range) -> bytes:
        indexes = _get_chunk_range(self.spec, byte_range, self.added)
        data = b"".join(self.get_chunk_data(index) for index in indexes)
        offset = byte_range.start % self.spec.chunk_bytes
        return data[offset : offset + len(byte_range)]

    def read_ranges(self, byte_ranges: Iterable[range]) -> bytes:
        return b"".join(map(self.read_range, byte_ranges))

    def get_chunk_data(self, chunk_index: int) -> bytes:
        return self.get_chunk(chunk_index).data

    def _check_not_removed(self, chunk_index: int) -> None:
        if self.removed.ranges and contains_chunk(self.removed.ranges, chunk_index):
            raise VerificationError(f"the dataset chunk with chunk_index={chunk_index} is removed")


class WholeDataset(Dataset):
    """The complete text. It computes its own `spec` and can prove every chunk."""

    def __init__(
        self,
        text: bytes,
        chunk_bytes: int = DEFAULT_CHUNK_BYTES,
        removed: RemovedChunks = NO_REMOVED_CHUNKS,
    ) -> None:
        self.text = text
        self.removed = removed
        offsets = range(0, len(text), chunk_bytes)
        leaves = [hash_chunk(text[i : i + chunk_bytes]) for i in offsets]
        digests = iter(removed.digests)
        for item in removed.ranges:
            if item.start < DATASET_STRIDE_CHUNKS:
                leaves[item.start : item.stop] = islice(digests, item.stop - item.start)
        self._tree = MerkleTree(leaves)
        self.spec = DatasetSpec(self._tree.root, len(text), chunk_bytes)

    def get_chunk(self, chunk_index: int) -> DatasetChunk:
        return DatasetChunk(self.get_chunk_data(chunk_index), self._tree.build_proof(chunk_index))

    def get_chunk_data(self, chunk_index: int) -> bytes:
        chunk_count = count_chunks(self.spec)
        if not 0 <= chunk_index < chunk_count:
            raise VerificationError(f"chunk_index={chunk_index} is not below {chunk_count}")
        self._check_not_removed(chunk_index)
        offset = chunk_index * self.spec.chunk_bytes
        return self.text[offset : offset + self.spec.chunk_bytes]


def verify_text(
    spec: DatasetSpec, text: bytes, removed: RemovedChunks = NO_REMOVED_CHUNKS
) -> WholeDataset:
    """Return `text` as a dataset. Raise unless it is the dataset that `spec` identifies."""
    dataset = WholeDataset(text, spec.chunk_bytes, removed)
    if dataset.spec != spec:
        raise VerificationError(
            f"dataset has {len(text)} bytes and root {dataset.spec.root.hex()}; "
            f"expected {spec.byte_count} bytes and root {spec.root.hex()}"
        )
    return dataset


class JoinedDataset(Dataset):
    """The manifest's dataset and the added ones, in order. Each part has its own chunk indexes."""

    def __init__(self, parts: Sequence[Dataset]) -> None:
        self.parts = parts
        self.spec, self.added = parts[0].spec, tuple(item.spec for item in parts[1:])
        self.removed = parts[0].removed

    def get_chunk(self, chunk_index: int) -> DatasetChunk:
        dataset_index, leaf_index = locate_chunk(self.specs, chunk_index)
        return self.parts[dataset_index].get_chunk(leaf_index)


class PartialDataset(Dataset):
    """The chunks that a host has fetched or that a fraud proof carries."""

    def __init__(
        self, spec: DatasetSpec, chunks: Iterable[DatasetChunk] = (), added: AddedSpecs = ()
    ) -> None:
        self.spec, self.added = spec, added
        self._chunks: dict[int, DatasetChunk] = {}
        for chunk in chunks:
            self.add_chunk(chunk)

    @property
    def held_bytes(self) -> int:
        return len(self._chunks) * self.spec.chunk_bytes

    def add_chunk(self, chunk: DatasetChunk) -> None:
        """Verify a chunk of the manifest's dataset, and keep it."""
        self.set_chunk(chunk.proof.leaf_index, chunk)

    def set_chunk(self, chunk_index: int, chunk: DatasetChunk) -> None:
        """Keep `chunk`. Raise unless it is the one with `chunk_index`."""
        spec, leaf_index = self.locate_chunk(chunk_index)
        if chunk.proof.leaf_index != leaf_index:
            raise VerificationError(
                f"received chunk {chunk.proof.leaf_index}, expected {leaf_index}"
            )
        verify_chunk(spec, chunk)
        self._chunks[chunk_index] = chunk

    def has_chunk(self, chunk_index: int) -> bool:
        return chunk_index in self._chunks

    def list_missing_chunks(self, byte_ranges: Iterable[range]) -> list[int]:
        """Return the indexes of the chunks that must be added before `byte_ranges` are read."""
        return [index for index in self.list_chunks(byte_ranges) if index not in self._chunks]

    def get_chunk(self, chunk_index: int) -> DatasetChunk:
        if chunk_index not in self._chunks:
            raise VerificationError(f"the dataset chunk with chunk_index={chunk_index} is missing")
        return self._chunks[chunk_index]
