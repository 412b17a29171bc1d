"""The layout of a dataset as shard files, which any server of byte ranges can serve.

A shard is a sequence of records of one size: a chunk and the siblings of its Merkle proof, each
padded with zeros. One read therefore gives a chunk that can be verified against the manifest.
"""

from roundledger.protocol.digests import DIGEST_BYTES
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.merkle import MerkleProof
from roundledger.protocol.recipe import DatasetSpec, ShardSpec
from roundledger.training.dataset import DatasetChunk, count_chunks, verify_chunk

SHARD_CHUNK_BYTES = 8192
# In a run directory, a node directory, an export and a backup.
SHARDS_NAME = "shards"


def get_added_directory_name(spec: DatasetSpec) -> str:
    """Return the subdirectory of `SHARDS_NAME` that holds an added dataset."""
    return f"added-{spec.root.hex()}"


class ShardLayout:
    def __init__(self, spec: DatasetSpec, shards: ShardSpec) -> None:
        self.spec = spec
        self.chunk_count = count_chunks(spec)
        self.shard_count = -(-self.chunk_count // shards.chunks_per_shard)
        self._chunks_per_shard = shards.chunks_per_shard
        self._height = (self.chunk_count - 1).bit_length()
        self.record_bytes = spec.chunk_bytes + self._height * DIGEST_BYTES

    def get_file_name(self, shard_index: int) -> str:
        return f"shard-v1-{shard_index:06}.bin"

    def get_shard_index(self, chunk_index: int) -> int:
        return chunk_index // self._chunks_per_shard

    def get_chunk_indexes(self, shard_index: int) -> range:
        start = shard_index * self._chunks_per_shard
        return range(start, min(start + self._chunks_per_shard, self.chunk_count))

    def locate_record(self, chunk_index: int) -> tuple[str, range]:
        """Return the name of a chunk's file, and the byte range of its record."""
        if not 0 <= chunk_index < self.chunk_count:
            raise VerificationError(f"chunk_index={chunk_index} is not below {self.chunk_count}")
        shard_index, index = divmod(chunk_index, self._chunks_per_shard)
        offset = index * self.record_bytes
        return self.get_file_name(shard_index), range(offset, offset + self.record_bytes)

    def encode_record(self, chunk: DatasetChunk) -> bytes:
        data = chunk.data.ljust(self.spec.chunk_bytes, b"\0")
        return b"".join((data, *chunk.proof.siblings)).ljust(self.record_bytes, b"\0")

    def verify_record(self, chunk_index: int, record: bytes) -> DatasetChunk:
        """Invert `encode_record`. Raise unless `record` is that of `chunk_index`."""
        chunk_bytes, last_index = self.spec.chunk_bytes, self.chunk_count - 1
        sibling_count = sum(
            chunk_index >> height ^ 1 <= last_index >> height for height in range(self._height)
        )
        offsets = range(chunk_bytes, chunk_bytes + sibling_count * DIGEST_BYTES, DIGEST_BYTES)
        siblings = tuple(record[offset : offset + DIGEST_BYTES] for offset in offsets)
        data = record[: min(chunk_bytes, self.spec.byte_count - chunk_index * chunk_bytes)]
        chunk = DatasetChunk(data, MerkleProof(chunk_index, self.chunk_count, siblings))
        if self.encode_record(chunk) != record:
            raise VerificationError(
                f"the record of chunk {chunk_index} has a wrong size or padding"
            )
        verify_chunk(self.spec, chunk)
        return chunk
