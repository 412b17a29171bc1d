"""The files of one stripe's final rounds.

A round has a result file with a `FinalIndex`, its deltas and a record per struck update. Its
updates are in the location that the index names. None of this is held in memory or read at start.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain, repeat
from weakref import WeakValueDictionary

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import DIGEST_BYTES, Digest, hash_object
from roundledger.protocol.encoding import Buffer, Record, encode
from roundledger.protocol.errors import DecodingError, VerificationError
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.store.archived_rounds import ArchivedRounds, build_pruned_error
from roundledger.server.aggregator.store.final_index import (
    ARCHIVED_LOCATIONS,
    LOCAL_LOCATIONS,
    PRUNED_LOCATIONS,
    UPDATE_LOCATIONS,
    FinalIndex,
    Location,
    RoundResult,
)
from roundledger.server.aggregator.store.records import (
    Extent,
    decode_stored,
    parse_record,
    read_records,
)
from roundledger.server.aggregator.store.verified import matches_digest, sum_verified_updates
from roundledger.server.aggregator.stripe import Stripe, StripeCommit
from roundledger.server.caching import LruCache, SingleFlight
from roundledger.storage.disk import DamagedRecordError, Disk, StorageError
from roundledger.storage.framing import HEADER_BYTES
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import read_snapshot, replace_segment, write_snapshot

ROUNDS_PER_DIRECTORY = 1000  # Part of the stored format.
RESULT_SUFFIX = "result"
PARITY_SUFFIX = "parity"
KEPT_UPDATE_SUFFIX = "update"
# Marks a directory whose rounds are all in the archive. A start then reads none of their files.
ARCHIVED_MARKER_NAME = "all-archived"
MAX_CACHED_CHECKS = 256
_RESULT_NAME = re.compile(rf".*/([0-9]{{10}})\.{RESULT_SUFFIX}")


class _Deltas(Record, frozen=True):
    # The round's delta, and those of its abandoned commits.
    items: tuple[tuple[Digest, bytes], ...]


def build_trailer(commit: StripeCommit) -> Digest:
    """Return the last record of a compacted or sum file, whose other records name no round."""
    return hash_object(encode(commit))


def _build_index_trailer(index: FinalIndex) -> Digest:
    """Each member has its own order of uploads, so their trailer covers the extents too."""
    is_uploads = index.location is Location.UPLOADS
    return hash_object(encode(index)) if is_uploads else build_trailer(index.commit)


def _find_trailer(segment: SegmentFile, index: FinalIndex) -> bytes | None:
    """Release 0.2.0 wrote none."""
    offset = segment.get_size() - HEADER_BYTES - DIGEST_BYTES
    if offset >= 0 and index.extents[-1:] != (Extent(offset, DIGEST_BYTES),):
        with suppress(DamagedRecordError):
            return segment.read_record(offset)
    return None


class _MissingTrailerError(Exception):
    """Only its content can show that an update file belongs to its index."""


class _ForeignRecordError(DamagedRecordError):
    """An intact record holds another update than its index names."""


def _verify_label(record: Buffer, round_number: int, digest: Digest | None) -> None:
    with suppress(DecodingError):
        label = parse_record(record)[0]
        identity = label.identity
        has_round = isinstance(identity, bytes) or identity.body.slot.round_number == round_number
        if has_round and digest in (None, label.digest):
            return
    raise _ForeignRecordError(f"an upload record is not one of round {round_number}")


class FinalRoundStore:
    def __init__(
        self,
        disk: Disk,
        stripe: Stripe,
        archive: ArchivedRounds | None,
        on_damage: Callable[[int], None],
        list_update_digests: Callable[[StripeCommit], Awaitable[list[Digest]]],
    ) -> None:
        self._disk = disk
        self._stripe = stripe
        self._directory = f"{stripe.directory}/final"
        self._archive = archive
        self._on_damage = on_damage
        self._list_update_digests = list_update_digests
        # Both by the missing trailer: whether the file is foreign, and when to check it again.
        self._file_checks: SingleFlight[Digest, tuple[bool, int]] = SingleFlight()
        self._check_results: LruCache[Digest, tuple[bool, int]] = LruCache(MAX_CACHED_CHECKS)
        self._locks: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()
        # By round number: an index that is true, but that a full disk has yet to take.
        self.unwritten_indexes: dict[int, FinalIndex] = {}
        # The names of the markers that exist or are being written.
        self._marker_names: set[str] = set()

    def lock_round(self, round_number: int) -> asyncio.Lock:
        """Return the lock to hold while a round's files are replaced."""
        return self._locks.setdefault(round_number, asyncio.Lock())

    def format_name(self, round_number: int, suffix: str) -> str:
        return f"{self._format_directory(round_number)}/{round_number:010}.{suffix}"

    async def list_names(self, round_number: int) -> set[str]:
        """Return the full names of the files in the directory of `round_number`."""
        directory = self._format_directory(round_number)
        names = await asyncio.to_thread(self._disk.list_files, directory)
        return {f"{directory}/{name}" for name in names}

    async def read_index(self, round_number: int) -> FinalIndex:
        with self._report_damage(round_number):
            return await asyncio.to_thread(self._read_index, round_number)

    async def find_index(self, round_number: int) -> FinalIndex | None:
        """Like `read_index`, but a missing or damaged file is not reported."""
        return (await self.find_indexes([round_number])).get(round_number)

    async def find_indexes(self, round_numbers: Sequence[int]) -> dict[int, FinalIndex]:
        """Like `find_index`, in one call of a thread."""
        indexes: dict[int, FinalIndex] = {}

        def read_indexes() -> None:
            for number in round_numbers:
                with suppress(DamagedRecordError):
                    indexes[number] = self._read_index(number)

        if round_numbers:
            await asyncio.to_thread(read_indexes)
        return indexes

    def adopt_marker(self, round_number: int, names: set[str]) -> bool:
        """Return whether the directory's `names` show that all its rounds are archived."""
        if has_marker := (name := self._format_marker_name(round_number)) in names:
            self._marker_names.add(name)
        return has_marker

    async def mark_archived_directory(self, round_numbers: range) -> None:
        """`round_numbers` are all those of one directory."""
        if (name := self._format_marker_name(round_numbers[0])) in self._marker_names:
            return
        self._marker_names.add(name)
        is_marked = False
        try:
            indexes = (await self.find_indexes(round_numbers)).values()
            if sum(item.location in ARCHIVED_LOCATIONS for item in indexes) == len(round_numbers):
                await asyncio.to_thread(write_snapshot, self._disk, name, b"")
                is_marked = name in self._marker_names  # A round may have returned to the disk.
        finally:
            if not is_marked:
                await self._delete_marker(name)

    async def _delete_marker(self, name: str) -> None:
        self._marker_names.discard(name)
        await asyncio.to_thread(self._disk.delete_file, name)

    async def read_deltas(self, round_number: int) -> dict[Digest, bytes]:
        with self._report_damage(round_number):
            record = await asyncio.to_thread(self._read_result, round_number, 1)
            deltas = dict(decode_stored(record, _Deltas).items)
            for digest, delta in deltas.items():
                if not await matches_digest(delta, digest):
                    raise DamagedRecordError(f"delta {digest.hex()} was stored with wrong bytes")
        return deltas

    async def read_struck(self, round_number: int) -> dict[Digest, bytes]:
        with self._report_damage(round_number):
            records = await asyncio.to_thread(self._read_result_records, round_number, None)
        return {parse_record(record)[0].digest: record for record in records[2:]}

    async def read_result(self, round_number: int) -> RoundResult:
        deltas = await self.read_deltas(round_number)
        return RoundResult(deltas, await self.read_struck(round_number))

    async def find_last_round(self, recent_round: int) -> int:
        """Return the last round with a result file, or 0. The search starts at `recent_round`."""
        number = recent_round
        while await self.list_names(number + ROUNDS_PER_DIRECTORY):
            number += ROUNDS_PER_DIRECTORY
        for candidate in range(number, -1, -ROUNDS_PER_DIRECTORY):
            matches = map(_RESULT_NAME.fullmatch, await self.list_names(candidate))
            if numbers := [int(match[1]) for match in matches if match]:
                return max(numbers)
        return 0

    async def read_updates(self, index: FinalIndex, start: int, stop: int) -> bytes:
        """Return the verified bytes `start` to `stop` of a round's concatenated payloads."""
        if index.location in PRUNED_LOCATIONS:
            raise build_pruned_error(index.commit.round_number)
        return await self.read_content(index, start, stop)

    async def read_content(self, index: FinalIndex, start: int, stop: int) -> bytes:
        """Like `read_updates`, but read the sum if that has replaced them."""
        round_number = index.commit.round_number
        with self._report_damage(round_number):
            if index.location in ARCHIVED_LOCATIONS:
                if self._archive is None:
                    raise UnavailableError(
                        f"round {round_number} is archived, but this node has no archive settings"
                    )
                try:
                    return await self._archive.read_content(index, start, stop)
                except NotFoundError:  # Another member has pruned it, so repair adopts the sum.
                    self._on_damage(round_number)
                    raise
            read_file = partial(self._read_local_updates, index, start, stop)
            with suppress(_MissingTrailerError):
                needs_trailer = index.location in UPDATE_LOCATIONS and bool(index.extents)
                return await asyncio.to_thread(read_file, needs_trailer=needs_trailer)
            await self._verify_file(index)
            return await asyncio.to_thread(read_file)

    async def write_result(self, index: FinalIndex, result: RoundResult) -> None:
        def write_file() -> None:
            name = self.format_name(index.commit.round_number, RESULT_SUFFIX)
            with replace_segment(self._disk, name) as segment:
                deltas = _Deltas(tuple(result.deltas.items()))
                segment.append([encode(index), encode(deltas), *result.struck.values()])

        async def revoke_marker() -> None:
            name = self._format_marker_name(index.commit.round_number)
            if index.location not in ARCHIVED_LOCATIONS and name in self._marker_names:
                await self._delete_marker(name)

        await revoke_marker()
        await asyncio.to_thread(write_file)
        await revoke_marker()  # A new one may rest on the previous index.
        self.unwritten_indexes.pop(index.commit.round_number, None)

    async def append_trailer(self, index: FinalIndex) -> None:
        """Mark a final update file. It is valid without this record, so that needs no sync."""

        def append_record() -> None:
            name = self.format_name(index.commit.round_number, index.location)
            with suppress(StorageError), SegmentFile(self._disk, name) as segment:
                segment.append([_build_index_trailer(index)])

        await asyncio.to_thread(append_record)

    async def find_parity(self, round_number: int) -> bytes | None:
        """Return the XOR of a round's updates, unless it is missing or damaged."""
        return await self._find_file(self.format_name(round_number, PARITY_SUFFIX))

    async def write_parity(self, round_number: int, parity: Buffer) -> None:
        name = self.format_name(round_number, PARITY_SUFFIX)
        await asyncio.to_thread(write_snapshot, self._disk, name, parity)

    async def find_kept_update(self, round_number: int, update_index: int) -> bytes | None:
        """Return the payload of an update that read removed data, if this disk has it intact."""
        return await self._find_file(self._format_kept_name(round_number, update_index))

    async def write_kept_update(
        self, round_number: int, update_index: int, payload: Buffer
    ) -> None:
        name = self._format_kept_name(round_number, update_index)
        await asyncio.to_thread(write_snapshot, self._disk, name, payload)

    async def delete_other_copies(self, index: FinalIndex) -> None:
        """Delete the round's update files that `index` does not refer to."""
        for location in LOCAL_LOCATIONS:
            if location is not index.location:
                name = self.format_name(index.commit.round_number, location)
                await asyncio.to_thread(self._disk.delete_file, name)

    async def _verify_file(self, index: FinalIndex) -> None:
        """Raise `DamagedRecordError` if a file without a trailer has other updates."""
        key = _build_index_trailer(index)
        is_foreign, expiry_ms = self._check_results.get(key) or (False, -1)
        if get_monotonic_ms() > expiry_ms:
            result = await self._file_checks.compute(key, partial(self._check_file, index))
            is_foreign, _ = self._check_results.put(key, result)
        if is_foreign:
            name = self.format_name(index.commit.round_number, index.location)
            raise DamagedRecordError(f"{name} belongs to another commit or member")

    async def _check_file(self, index: FinalIndex) -> tuple[bool, int]:
        is_uploads, is_foreign = index.location is Location.UPLOADS, False
        digests = await self._list_update_digests(index.commit) if is_uploads else []
        read_file = partial(self._read_local_updates, index, digests=digests)
        try:
            await sum_verified_updates(
                self._stripe,
                index.commit,
                lambda start, stop: asyncio.to_thread(read_file, start, stop),
            )
            await self.append_trailer(index)
        except (VerificationError, _ForeignRecordError):
            is_foreign = True
        except DamagedRecordError:  # It must not hide the intact updates, which repair needs.
            self._on_damage(index.commit.round_number)
        return is_foreign, get_monotonic_ms() + self._stripe.settings.scrub_interval_ms

    async def _find_file(self, name: str) -> bytes | None:
        with suppress(DamagedRecordError):
            return await asyncio.to_thread(read_snapshot, self._disk, name)
        return None

    def _format_kept_name(self, round_number: int, update_index: int) -> str:
        return self.format_name(round_number, f"{update_index}.{KEPT_UPDATE_SUFFIX}")

    def _format_marker_name(self, round_number: int) -> str:
        return f"{self._format_directory(round_number)}/{ARCHIVED_MARKER_NAME}"

    def _format_directory(self, round_number: int) -> str:
        return f"{self._directory}/{round_number // ROUNDS_PER_DIRECTORY:07}"

    @contextmanager
    def _report_damage(self, round_number: int) -> Iterator[None]:
        try:
            yield
        except StorageError:
            self._on_damage(round_number)
            raise

    def _read_index(self, round_number: int) -> FinalIndex:
        index = decode_stored(self._read_result(round_number, 0), FinalIndex)
        if index.commit.round_number != round_number:
            raise DamagedRecordError(f"the result file of round {round_number} is another round's")
        return self.unwritten_indexes.get(round_number, index)

    def _read_result(self, round_number: int, record_index: int) -> bytes:
        return self._read_result_records(round_number, record_index + 1)[-1]

    def _read_result_records(self, round_number: int, count: int | None) -> list[bytes]:
        """Return the first `count` records of a result file, or all of them for None."""
        records: list[bytes] = []
        offset = 0
        with SegmentFile(self._disk, self.format_name(round_number, RESULT_SUFFIX)) as segment:
            while len(records) < count if count else offset < segment.get_size():
                records.append(segment.read_record(offset))
                offset += HEADER_BYTES + len(records[-1])
        return records

    def _read_local_updates(
        self,
        index: FinalIndex,
        start: int,
        stop: int,
        *,
        needs_trailer: bool = False,
        digests: Sequence[Digest] = (),
    ) -> bytes:
        parts = []
        position = 0
        name = self.format_name(index.commit.round_number, index.location)
        with SegmentFile(self._disk, name) as segment:
            trailer = _find_trailer(segment, index)
            if trailer is None and needs_trailer:
                raise _MissingTrailerError
            if trailer not in (None, _build_index_trailer(index)):
                raise DamagedRecordError(f"{name} belongs to another commit or member")
            for extent, digest in zip(index.extents, chain(digests, repeat(None)), strict=False):
                if start < position + extent.byte_count and position < stop:
                    if (record := read_records(segment, [extent])[0]) is None:
                        raise DamagedRecordError(f"{name} is damaged at offset {extent.offset}")
                    if index.location is Location.UPLOADS:
                        _verify_label(record, index.commit.round_number, digest)
                    data = record[-extent.byte_count :]
                    parts.append(data[max(0, start - position) : stop - position])
                position += extent.byte_count
        return b"".join(parts)
