"""The updates and deltas of one stripe's non-final rounds: one append-only segment per round.

A segment spans rollbacks, so it can hold updates on several bases.
"""

import asyncio
import re
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from itertools import islice, takewhile

from roundledger.concurrency import await_shielded
from roundledger.ledger.state import Round
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.store.changes import StripeChanges
from roundledger.server.aggregator.store.records import (
    Extent,
    Label,
    StoredObject,
    copy_records,
    parse_record,
    read_records,
)
from roundledger.server.aggregator.store.round_file import ChangedSegmentError, RoundFile
from roundledger.server.aggregator.tasks import convert_storage_errors
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import DamagedRecordError, Disk, MissingFileError, StorageError
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import TEMPORARY_SUFFIX

_SEGMENT_NAME = re.compile(r"([0-9]{10})\.uploads")


class RoundStore:
    def __init__(
        self,
        disk: Disk,
        directory: str,
        get_max_recent_count: Callable[[], int],
        changes: StripeChanges,
        on_damage: Callable[[int], None],
        get_max_open_count: Callable[[], int],
    ) -> None:
        """The segments of the latest `get_max_open_count` rounds stay open between writes."""
        self._get_max_open_count = get_max_open_count
        self._disk = disk
        self._directory = directory
        self._get_max_recent_count = get_max_recent_count
        self._changes = changes
        self._on_damage = on_damage
        self._files: dict[int, RoundFile] = {}
        # Payloads that were just written, so that sums and screens need not read them back.
        self._recent_payloads: dict[Digest, Buffer] = {}
        # By round number: the objects that `store` has yet to make durable.
        self.unwritten_counts: Counter[int] = Counter()
        # Rounds whose segments are being opened or closed. An `asyncio.Lock` would resume only
        # one of the waiting writes per iteration of the event loop.
        self._locked_rounds: set[int] = set()
        self._lock_changes = ChangeNotifier()
        # Rounds whose segments may have a damaged record header, at which a restart would truncate.
        self.suspect_rounds: set[int] = set()

    async def recover(self) -> list[SignedHeader]:
        """Index the segments on the disk, and return the headers of their updates."""
        headers: list[SignedHeader] = []
        self._close_files()
        for name in await asyncio.to_thread(self._disk.list_files, self._directory):
            if match := _SEGMENT_NAME.fullmatch(name):
                number = int(match[1])
                self._files[number] = await asyncio.to_thread(
                    self._open_file, number, headers, stays_open=False
                )
            elif _SEGMENT_NAME.fullmatch(name.removesuffix(TEMPORARY_SUFFIX)):
                await asyncio.to_thread(self._disk.delete_file, f"{self._directory}/{name}")
        return headers

    async def run(self) -> None:
        """Close the segments when cancelled."""
        try:
            await asyncio.Event().wait()
        finally:
            self._close_files()

    def list_rounds(self) -> list[int]:
        return list(self._files)

    def list_digests(self, round_number: int) -> list[Digest]:
        file = self._files.get(round_number)
        return list(file.extents) if file else []

    def holds(self, round_number: int, digest: Digest) -> bool:
        file = self._files.get(round_number)
        return file is not None and digest in file.extents

    def count_headers(self, round_number: int) -> int:
        file = self._files.get(round_number)
        return len(file.headers) if file else 0

    def holds_header(self, header: Header) -> bool:
        file = self._files.get(header.slot.round_number)
        return file is not None and header in file.headers

    def holds_seal(
        self, round_number: int, seal_index: int, list_digests: Callable[[], Iterable[Digest]]
    ) -> bool:
        """Return whether all digests of a seal are stored.

        Listing them decodes the round's headers, so both answers are cached.
        """
        file = self._files.get(round_number)
        if file is None:
            return False
        if file.held_seal_index == seal_index:
            return True
        if file.incomplete_seal_index == seal_index and file.missing_digest not in file.extents:
            return False
        if missing_digests := [digest for digest in list_digests() if digest not in file.extents]:
            file.incomplete_seal_index, file.missing_digest = seal_index, missing_digests[-1]
            return False
        file.held_seal_index = seal_index
        return True

    def holds_accepted(self, round_: Round) -> bool:
        """Return whether the filled slots' updates are stored. Each stored one is checked once."""
        if (file := self._files.get(round_.round_number)) is None:
            return False
        newest_first = reversed(round_.filled_slots.values())
        ids = sorted(takewhile(lambda key: key >= file.unchecked_id, newest_first))
        headers = round_.table.decode_headers(round_.table.convert_ids(ids))
        for contribution_id, header in zip(ids, headers, strict=True):
            if header.body.update_digest not in file.extents:
                return False
            file.unchecked_id = contribution_id + 1
        return True

    def list_arrivals(self, round_number: int, base_digest: Digest) -> Sequence[Digest]:
        file = self._files.get(round_number)
        return file.arrivals.get(base_digest, ()) if file else ()

    def get_file_bytes(self, round_number: int) -> int:
        return self._files[round_number].get_size()

    def get_extents(self, round_number: int, digests: Sequence[Digest]) -> list[Extent]:
        try:
            return [self._files[round_number].extents[digest] for digest in digests]
        except KeyError:
            raise MissingFileError(f"{self._format_name(round_number)} lacks an object") from None

    async def store(self, objects: list[StoredObject]) -> None:
        """Return when `objects` are durable, or raise `UnavailableError`."""
        round_numbers = Counter(stored.round_number for stored in objects)
        self.unwritten_counts += round_numbers
        try:
            with convert_storage_errors():
                for number in round_numbers:
                    selected = [stored for stored in objects if stored.round_number == number]
                    await self._write_objects(number, selected)
        except UnavailableError:
            self._changes.notify()
            raise
        finally:
            self.unwritten_counts -= round_numbers

    async def read(self, round_number: int, digests: Sequence[Digest]) -> list[memoryview]:
        """Read verified objects from the disk. Any that are damaged stop counting as held."""
        return [data for _, data in await self.read_labelled(round_number, digests)]

    async def read_labelled(
        self, round_number: int, digests: Sequence[Digest]
    ) -> list[tuple[Label, memoryview]]:
        if not (extents := self.get_extents(round_number, digests)):
            return []
        file = self._files[round_number]
        segment = file.segment
        try:
            objects = await asyncio.to_thread(self._read_objects, segment.name, extents)
        except MissingFileError:
            await self._forget_file(round_number, file)
            raise
        pairs = zip(digests, objects, strict=True)
        if damaged := [digest for digest, item in pairs if not item or item[0].digest != digest]:
            await self._wait_until_unlocked(round_number)
            if file.segment is not segment:  # A rewrite has moved the records.
                return await self.read_labelled(round_number, digests)
            self.discard(round_number, damaged)
            raise DamagedRecordError(f"{file.segment.name} has damaged records")
        return list(filter(None, objects))

    def is_cached(self, digest: Digest) -> bool:
        return digest in self._recent_payloads

    async def load_payloads(
        self, round_number: int, digests: Sequence[Digest], *, is_last_use: bool
    ) -> list[Buffer]:
        """Like `read`, but prefer the payloads in memory, which their last use releases."""
        recent = self._recent_payloads
        cached = [recent.pop(key, None) if is_last_use else recent.get(key) for key in digests]
        uncached = [key for key, data in zip(digests, cached, strict=True) if data is None]
        stored = iter(await self.read(round_number, uncached))
        return [data or next(stored) for data in cached]

    def release_payloads(self, round_number: int) -> None:
        for digest in self.list_digests(round_number):
            self._recent_payloads.pop(digest, None)

    def discard(self, round_number: int, digests: Iterable[Digest]) -> None:
        """Treat objects as missing, so that repair appends new copies of them."""
        if file := self._files.get(round_number):
            file.held_seal_index, file.unchecked_id = None, 0
            for digest in digests:
                file.extents.pop(digest, None)
            self.suspect_rounds.add(round_number)
            self._changes.notify()
        self._on_damage(round_number)

    async def check_headers(self, round_number: int) -> None:
        """Find damage in the headers of records that nothing reads, such as replaced ones."""
        if not (file := self._files.get(round_number)):
            return
        if not await asyncio.to_thread(self._is_recoverable, file):
            # A concurrent append has the same effect, so `repair_segment` checks again.
            self.suspect_rounds.add(round_number)
            self._changes.notify()

    async def repair_segment(self, round_number: int) -> None:
        """Rewrite a suspect segment if a restart would drop some of its records."""
        async with self._lock_round(round_number):
            if file := self._files.get(round_number):
                try:
                    if not await asyncio.to_thread(self._is_recoverable, file):
                        await self._rewrite_segment(round_number, file, dict(file.extents))
                except MissingFileError:
                    self._close_file(round_number)
                    self._on_damage(round_number)
            self.suspect_rounds.discard(round_number)

    async def drop_records(
        self, round_number: int, list_digests: Callable[[], set[Digest]]
    ) -> None:
        """Free the space of the objects that `list_digests` returns once no write is running."""
        async with self._lock_round(round_number):
            if (file := self._files.get(round_number)) and (dropped := list_digests()):
                kept = {key: extent for key, extent in file.extents.items() if key not in dropped}
                await self._rewrite_segment(round_number, file, kept)

    async def retire(
        self,
        round_number: int,
        new_name: str | None = None,
        indexed_extents: Mapping[Digest, Extent] | None = None,
    ) -> None:
        """Delete a final round's segment, or rename it if it still has `indexed_extents`."""
        name = self._format_name(round_number)
        async with self._lock_round(round_number):
            if indexed_extents:
                extents = self.get_extents(round_number, list(indexed_extents))
                if extents != list(indexed_extents.values()):
                    raise DamagedRecordError(f"{name} was rewritten after it was indexed")
            try:
                if new_name:
                    await asyncio.to_thread(self._disk.rename_file, name, new_name)
                elif round_number in self._files:
                    await asyncio.to_thread(self._disk.delete_file, name)
            except MissingFileError:
                self._close_file(round_number)
                raise
            self._close_file(round_number)

    async def _wait_until_unlocked(self, round_number: int) -> None:
        await self._lock_changes.wait_until(lambda: round_number not in self._locked_rounds, None)

    @asynccontextmanager
    async def _lock_round(self, round_number: int) -> AsyncIterator[None]:
        """Wait for the writes to a round's segment that have started, and delay all others."""
        await self._wait_until_unlocked(round_number)
        self._locked_rounds.add(round_number)
        try:
            if file := self._files.get(round_number):
                await file.writer.wait_until_idle()
            yield
        finally:
            self._unlock_round(round_number)

    def _unlock_round(self, round_number: int) -> None:
        self._locked_rounds.remove(round_number)
        self._lock_changes.notify()

    def _format_name(self, round_number: int) -> str:
        return f"{self._directory}/{round_number:010}.uploads"

    def _close_file(self, round_number: int) -> None:
        # A payload that was never summed keeps the buffer of its whole relay batch alive.
        self.release_payloads(round_number)
        self.suspect_rounds.discard(round_number)
        if file := self._files.pop(round_number, None):
            file.close()

    def _close_files(self) -> None:
        for round_number in self.list_rounds():
            self._close_file(round_number)

    def _is_recent(self, round_number: int) -> bool:
        return max(round_number, *self._files, 0) - round_number < self._get_max_open_count()

    def _release_old_segments(self) -> None:
        for number, file in self._files.items():
            file.stays_open = self._is_recent(number)
            if number not in self._locked_rounds and file.writer.is_idle():
                file.release_descriptors()

    def _open_file(
        self, round_number: int, headers: list[SignedHeader], *, stays_open: bool
    ) -> RoundFile:
        """Open or create a segment, and add the headers that it holds to `headers`."""
        name = self._format_name(round_number)
        file = RoundFile(
            self._disk,
            SegmentFile(self._disk, name, create=True, is_cached=False),
            self._cache_payloads,
            stays_open=stays_open,
        )
        try:
            for record in file.segment.recover() if file.segment.get_size() else ():
                with suppress(DecodingError):  # Such a record is repaired like a missing one.
                    label, data = parse_record(record.payload or b"")
                    file.add_record(label, Extent(record.offset, len(data)))
                    if not isinstance(label.identity, bytes):
                        headers.append(label.identity)
        except StorageError:
            file.close()
            raise
        file.release_descriptors()
        return file

    def _read_objects(
        self, name: str, extents: Sequence[Extent]
    ) -> list[tuple[Label, memoryview] | None]:
        with SegmentFile(self._disk, name, is_cached=False) as segment:
            return [parse_record(item) if item else None for item in read_records(segment, extents)]

    def _is_recoverable(self, file: RoundFile) -> bool:
        with SegmentFile(self._disk, file.segment.name) as current:
            return current.get_size() == file.get_size() and current.has_intact_headers()

    async def _rewrite_segment(
        self, round_number: int, file: RoundFile, extents: Mapping[Digest, Extent]
    ) -> None:
        """Copy only `extents`. Scanning past a damaged header would trust hosts' payloads."""
        name = file.segment.name
        temporary_name = name + TEMPORARY_SUFFIX

        def write_copy() -> list[tuple[Label, Extent]]:
            self._disk.delete_file(temporary_name)
            try:
                with (
                    file.open_for_reading() as source,
                    SegmentFile(self._disk, temporary_name, create=True) as target,
                ):
                    return copy_records(source, target, sorted(extents.values()))
            except StorageError:
                self._disk.delete_file(temporary_name)
                raise

        def replace_file() -> SegmentFile:
            self._disk.rename_file(temporary_name, name)
            return SegmentFile(self._disk, name, is_cached=False)

        records = await asyncio.to_thread(write_copy)
        try:
            file.replace_segment(await asyncio.to_thread(replace_file), records)
            await asyncio.to_thread(file.segment.sync)
            file.release_descriptors()
        except StorageError:
            # The name may refer to either file, so the next write indexes it again.
            self._close_file(round_number)
            self._on_damage(round_number)
            raise
        if len(records) < len(extents):
            self._on_damage(round_number)
        self._changes.notify()

    async def _write_objects(self, round_number: int, objects: list[StoredObject]) -> None:
        await self._wait_until_unlocked(round_number)
        while (file := self._files.get(round_number)) is None:
            await await_shielded(self._start_opening(round_number))
            await self._wait_until_unlocked(round_number)
        file.stays_open = self._is_recent(round_number)
        if error := await file.writer.submit_items(objects):
            if isinstance(error, ChangedSegmentError):
                await self._forget_file(round_number, file)
            raise error

    async def _forget_file(self, round_number: int, file: RoundFile) -> None:
        """The next write indexes whatever the disk holds."""
        async with self._lock_round(round_number):
            if self._files.get(round_number) is file:  # Otherwise `retire` removed it.
                self._close_file(round_number)
                self._on_damage(round_number)

    def _start_opening(self, round_number: int) -> asyncio.Future[RoundFile]:
        """Lock the round until the thread ends: its recovery would truncate concurrent writes."""

        def finish_opening(job: asyncio.Future[RoundFile]) -> None:
            self._unlock_round(round_number)
            if job.exception() is None:
                self._files[round_number] = job.result()
                self._release_old_segments()

        self._locked_rounds.add(round_number)
        open_file = partial(self._open_file, stays_open=self._is_recent(round_number))
        job = asyncio.get_running_loop().run_in_executor(None, open_file, round_number, [])
        job.add_done_callback(finish_opening)
        return job

    def _cache_payloads(self, objects: list[StoredObject]) -> None:
        self._changes.notify_routine()
        for stored in objects:
            if not isinstance(stored.label.identity, bytes):
                self._recent_payloads[stored.label.digest] = stored.data
        excess_count = max(0, len(self._recent_payloads) - self._get_max_recent_count())
        for digest in list(islice(self._recent_payloads, excess_count)):
            del self._recent_payloads[digest]
