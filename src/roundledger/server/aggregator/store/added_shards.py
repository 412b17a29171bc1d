"""The shard files of added datasets in an aggregator's node directory. Every call blocks."""

from collections.abc import Container, Mapping
from contextlib import closing, suppress

from roundledger.protocol.added_data import ADDED_SHARDS
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import DatasetSpec
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.training.dataset import DatasetChunk
from roundledger.training.shards import SHARDS_NAME, ShardLayout, get_added_directory_name


class AddedShards:
    """Chunk indexes are relative to the dataset. One caller at a time may update a shard."""

    def __init__(self, disk: Disk, spec: DatasetSpec) -> None:
        self.layout = ShardLayout(spec, ADDED_SHARDS)
        self._disk = disk
        self._directory = f"{SHARDS_NAME}/{get_added_directory_name(spec)}"

    def list_absent_shards(self) -> list[int]:
        names, layout = set(self._disk.list_files(self._directory)), self.layout
        return [i for i in range(layout.shard_count) if layout.get_file_name(i) not in names]

    def read_chunk(self, chunk_index: int) -> DatasetChunk:
        """Raise `VerificationError` if it is absent or damaged."""
        record = self._read_bytes(*self.layout.locate_record(chunk_index))
        return self.layout.verify_record(chunk_index, record)

    def parse_shard(self, shard_index: int, data: bytes) -> dict[int, bytes]:
        """Return the intact records of a shard file, by chunk index."""
        records, size = {}, self.layout.record_bytes
        for offset, chunk_index in enumerate(self.layout.get_chunk_indexes(shard_index)):
            record = data[offset * size : (offset + 1) * size]
            with suppress(VerificationError):
                self.layout.verify_record(chunk_index, record)
                records[chunk_index] = record
        return records

    def update_shard(
        self, shard_index: int, new_records: Mapping[int, bytes], erased_indexes: Container[int]
    ) -> list[int]:
        """Durably add and erase records. Return the chunks that the shard then lacks."""
        layout, name = self.layout, self.layout.get_file_name(shard_index)
        indexes = layout.get_chunk_indexes(shard_index)
        stored = self._read_bytes(name, range(len(indexes) * layout.record_bytes))
        records = {**self.parse_shard(shard_index, stored), **new_records}
        records = {index: item for index, item in records.items() if index not in erased_indexes}
        data = b"".join(records.get(index) or bytes(layout.record_bytes) for index in indexes)
        path = f"{self._directory}/{name}"
        # An interrupted write can hold records that were erased since.
        if erased_indexes:
            self._disk.delete_file(f"{path}.tmp")
        if data != stored and (records or stored):
            with closing(self._disk.open_file(f"{path}.tmp", create=True)) as file:
                file.truncate(0)
                file.append([data])
                file.sync()
            self._disk.rename_file(f"{path}.tmp", path)
        return [index for index in indexes if index not in records]

    def _read_bytes(self, name: str, offsets: range) -> bytes:
        with (
            suppress(DamagedRecordError),
            closing(self._disk.open_file(f"{self._directory}/{name}")) as file,
        ):
            return file.read(offsets.start, len(offsets))
        return b""
