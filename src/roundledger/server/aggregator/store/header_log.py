"""A file of headers that are kept as evidence. It is rewritten when it has doubled or is stale."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.encoding import Record, encode
from roundledger.server.aggregator.store.records import decode_stored
from roundledger.server.aggregator.tasks import convert_storage_errors
from roundledger.server.waiting import Batcher
from roundledger.storage.disk import DamagedRecordError, Disk, MissingFileError
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import replace_segment

MIN_REWRITE_RECORD_COUNT = 1024
MAX_STALE_FRACTION = 1 / 4


class KeptHeader(Record, frozen=True):
    header: SignedHeader
    # Whether it was forwarded and compared with its final round.
    is_settled: bool


class HeaderLog:
    def __init__(
        self, disk: Disk, file_name: str, list_kept_headers: Callable[[], list[KeptHeader]]
    ) -> None:
        self._disk = disk
        self._file_name = file_name
        self._list_kept_headers = list_kept_headers
        self._unwritten: list[KeptHeader] = []
        # How many more records may be appended. At 0, the next write replaces the file.
        self._append_allowance = 0
        self._stale_count = 0
        self._needs_rewrite = False
        self._group_commit: Batcher[None] = Batcher(self._write_headers)

    async def recover(self) -> list[KeptHeader]:
        def read_file() -> list[KeptHeader]:
            headers = []
            with suppress(MissingFileError), SegmentFile(self._disk, self._file_name) as segment:
                # A header's signature is verified again before it becomes part of a proof.
                for payload in segment.salvage_payloads():
                    with suppress(DamagedRecordError):
                        headers.append(decode_stored(payload, KeptHeader))
            return headers

        return await asyncio.to_thread(read_file)

    async def run(self) -> None:
        await self._group_commit.run()

    def add_header(self, header: SignedHeader) -> None:
        self._unwritten.append(KeptHeader(header, is_settled=False))

    async def flush(self) -> None:
        """Return when every header added so far is durable, or raise `UnavailableError`."""
        if self._unwritten:
            await self._group_commit.submit_item(None)

    async def discard_stale_records(self, stale_count: int, kept_count: int) -> None:
        """Rewrite the file once it has many records that a restart would settle again."""
        self._stale_count += stale_count
        if self._stale_count >= max(MIN_REWRITE_RECORD_COUNT, MAX_STALE_FRACTION * kept_count):
            self._needs_rewrite = True
            await self._group_commit.submit_item(None)

    async def _write_headers(self, _: object) -> None:
        count, needs_rewrite, self._needs_rewrite = len(self._unwritten), self._needs_rewrite, False
        if not (count or needs_rewrite):
            return
        allowance, self._append_allowance = self._append_allowance - count, 0
        if allowance >= 0 and not needs_rewrite:
            await asyncio.to_thread(self._append_records, self._unwritten[:count])
        else:
            # One entry keeps `flush` waiting. More would accumulate while the disk fails.
            del self._unwritten[1:]
            count, records, self._stale_count = min(count, 1), self._list_kept_headers(), 0
            await asyncio.to_thread(self._replace_records, records)
            allowance = len(records) + MIN_REWRITE_RECORD_COUNT
        del self._unwritten[:count]
        self._append_allowance = allowance

    def _append_records(self, records: list[KeptHeader]) -> None:
        with convert_storage_errors(), SegmentFile(self._disk, self._file_name) as segment:
            segment.append(list(map(encode, records)))
            segment.sync()

    def _replace_records(self, records: list[KeptHeader]) -> None:
        with convert_storage_errors(), replace_segment(self._disk, self._file_name) as segment:
            segment.append(list(map(encode, records)))
