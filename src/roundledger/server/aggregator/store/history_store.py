"""The files of one stripe's final rounds.

A round has a result file with two records, a `FinalIndex` and its deltas, and its updates in the
location that the index names. Nothing about them is held in memory or read at start.
"""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from enum import StrEnum
from functools import partial

from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import DIGEST_BYTES, Digest, hash_object
from roundledger.protocol.encoding import Record, Unsigned, decode, encode
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.store.archive import (
    ARCHIVE_BLOCK_BYTES,
    INDEX_OBJECT_NAME,
    Archive,
    format_block_name,
    format_delta_name,
)
from roundledger.server.aggregator.store.round_store import Extent, read_extents
from roundledger.server.caching import LruCache, SingleFlight
from roundledger.storage.disk import DamagedRecordError, Disk, StorageError
from roundledger.storage.framing import HEADER_BYTES
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import replace_segment

ROUNDS_PER_DIRECTORY = 1000  # Part of the stored format.
RESULT_SUFFIX = "result"
# A client reads one archive object in several ranges.
MAX_CACHED_BLOCK_COUNT = 2


class StripeCommit(Record, frozen=True):
    """One stripe's part of a round's commit."""

    round_number: Unsigned
    seal_index: Unsigned
    update_count: Unsigned
    result: StripeResult


class Location(StrEnum):
    """Where a final round's updates are. The first two values are file suffixes."""

    # The segment to which the uploads were appended.
    UPLOADS = "uploads"
    # A segment of the accepted payloads alone.
    COMPACTED = "compacted"
    ARCHIVED = "archived"


LOCAL_LOCATIONS = (Location.UPLOADS, Location.COMPACTED)


class FinalIndex(Record, frozen=True):
    commit: StripeCommit
    location: Location
    # Their concatenation is the round's payloads in order of host index.
    extents: tuple[Extent, ...] = ()
    # The same for archived updates: the digest of each object.
    block_digests: tuple[Digest, ...] = ()


class _Deltas(Record, frozen=True):
    # The round's delta, and those of its abandoned commits.
    items: tuple[tuple[Digest, bytes], ...]


def build_result_objects(index: FinalIndex, deltas: dict[Digest, bytes]) -> dict[str, bytes]:
    """Return the archive's copy of a result file, by object name and in order of upload."""
    objects = {format_delta_name(digest): delta for digest, delta in deltas.items()}
    encoded_index = encode(index)
    return {**objects, INDEX_OBJECT_NAME: hash_object(encoded_index) + encoded_index}


class HistoryStore:
    def __init__(
        self,
        disk: Disk,
        directory: str,
        archive: Archive | None,
        archive_prefix: str,
        on_damage: Callable[[int], None],
    ) -> None:
        self._disk = disk
        self._directory = directory
        self.archive = archive
        self._archive_prefix = archive_prefix
        self._on_damage = on_damage
        self._blocks: LruCache[str, bytes] = LruCache(MAX_CACHED_BLOCK_COUNT)
        self._block_reads: SingleFlight[str, bytes] = SingleFlight()
        # Held while a round's files are replaced.
        self.write_lock = asyncio.Lock()

    def format_name(self, round_number: int, suffix: str) -> str:
        return f"{self._format_directory(round_number)}/{round_number:010}.{suffix}"

    def format_archive_key(self, round_number: int, object_name: str) -> str:
        return f"{self._archive_prefix}/{round_number:010}/{object_name}"

    async def list_names(self, round_number: int) -> set[str]:
        """Return the full names of the files in the directory of `round_number`."""
        directory = self._format_directory(round_number)
        names = await asyncio.to_thread(self._disk.list_files, directory)
        return {f"{directory}/{name}" for name in names}

    async def read_index(self, round_number: int) -> FinalIndex:
        with self._report_damage(round_number):
            return decode(await asyncio.to_thread(self._read_result, round_number, 0), FinalIndex)

    async def read_deltas(self, round_number: int) -> dict[Digest, bytes]:
        with self._report_damage(round_number):
            record = await asyncio.to_thread(self._read_result, round_number, 1)
        return dict(decode(record, _Deltas).items)

    async def read_updates(self, index: FinalIndex, start: int, stop: int) -> bytes:
        """Return the verified bytes `start` to `stop` of a round's concatenated payloads."""
        with self._report_damage(index.commit.round_number):
            if index.location is Location.ARCHIVED:
                return await self._read_archived_updates(index, start, stop)
            return await asyncio.to_thread(self._read_local_updates, index, start, stop)

    async def find_archived_index(self, commit: StripeCommit) -> FinalIndex | None:
        """Return None unless the archive has an intact index of `commit`."""
        data = await self._read_archive_object(
            commit.round_number, INDEX_OBJECT_NAME, ARCHIVE_BLOCK_BYTES
        )
        if hash_object(data[DIGEST_BYTES:]) != data[:DIGEST_BYTES]:
            return None
        index = decode(data[DIGEST_BYTES:], FinalIndex)
        return index if index.commit == commit else None

    async def find_archived_delta(
        self, round_number: int, digest: Digest, delta_bytes: int
    ) -> bytes | None:
        delta = await self._read_archive_object(
            round_number, format_delta_name(digest), delta_bytes
        )
        return delta if await asyncio.to_thread(hash_object, delta) == digest else None

    async def write_result(self, index: FinalIndex, deltas: dict[Digest, bytes]) -> None:
        def write_file() -> None:
            name = self.format_name(index.commit.round_number, RESULT_SUFFIX)
            with replace_segment(self._disk, name) as segment:
                segment.append([encode(index), encode(_Deltas(tuple(deltas.items())))])

        await asyncio.to_thread(write_file)

    async def delete_other_copies(self, index: FinalIndex) -> None:
        """Delete the round's update files that `index` does not refer to."""
        for location in LOCAL_LOCATIONS:
            if location is not index.location:
                name = self.format_name(index.commit.round_number, location)
                await asyncio.to_thread(self._disk.delete_file, name)

    def _format_directory(self, round_number: int) -> str:
        return f"{self._directory}/{round_number // ROUNDS_PER_DIRECTORY:07}"

    @contextmanager
    def _report_damage(self, round_number: int) -> Iterator[None]:
        try:
            yield
        except StorageError:
            self._on_damage(round_number)
            raise

    def _read_result(self, round_number: int, record_index: int) -> bytes:
        with SegmentFile(self._disk, self.format_name(round_number, RESULT_SUFFIX)) as segment:
            first = segment.read_record(0)
            return segment.read_record(HEADER_BYTES + len(first)) if record_index else first

    def _read_local_updates(self, index: FinalIndex, start: int, stop: int) -> bytes:
        parts = []
        position = 0
        name = self.format_name(index.commit.round_number, index.location)
        with SegmentFile(self._disk, name) as segment:
            for extent in index.extents:
                if start < position + extent.byte_count and position < stop:
                    if (data := read_extents(segment, [extent])[0]) is None:
                        raise DamagedRecordError(f"{name} is damaged at offset {extent.offset}")
                    parts.append(data[max(0, start - position) : stop - position])
                position += extent.byte_count
        return b"".join(parts)

    async def _read_archived_updates(self, index: FinalIndex, start: int, stop: int) -> bytes:
        parts = []
        for block_index in range(start // ARCHIVE_BLOCK_BYTES, -(-stop // ARCHIVE_BLOCK_BYTES)):
            key = self.format_archive_key(index.commit.round_number, format_block_name(block_index))
            block = self._blocks.get(key) or await self._block_reads.compute(
                key, partial(self._read_block, key, index.block_digests[block_index])
            )
            position = block_index * ARCHIVE_BLOCK_BYTES
            parts.append(block[max(0, start - position) : stop - position])
        return b"".join(parts)

    async def _read_archive_object(
        self, round_number: int, object_name: str, max_bytes: int
    ) -> bytes:
        """Return the unverified bytes, which are empty without the object or an archive."""
        key = self.format_archive_key(round_number, object_name)
        return (await self.archive.read_object(key, max_bytes) if self.archive else None) or b""

    async def _read_block(self, key: str, digest: Digest) -> bytes:
        if self.archive is None:
            raise UnavailableError(f"{key} is archived, but this node has no archive settings")
        block = await self.archive.read_object(key, ARCHIVE_BLOCK_BYTES) or b""
        if await asyncio.to_thread(hash_object, block) != digest:
            raise DamagedRecordError(f"archive object {key} is missing or damaged")
        return self._blocks.put(key, block)
