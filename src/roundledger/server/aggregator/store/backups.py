"""The files from which archived rounds can be replayed without the archive.

A backup holds a round's sum, or its updates if those are smaller or an abandoned commit needs them.
Its size tells which. Its first record names the commit, and the others have a fixed size.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from roundledger.protocol.api.reads import GET_ROUND, RoundRead, RoundReply
from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.digests import DIGEST_BYTES
from roundledger.protocol.encoding import MAX_INTEGER, Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.store.evictable_files import EvictableFiles
from roundledger.server.aggregator.store.history_store import (
    KEPT_UPDATE_SUFFIX,
    FinalRoundStore,
    build_trailer,
)
from roundledger.server.aggregator.store.verified import check_sum, sum_verified_updates, verify_sum
from roundledger.server.aggregator.stripe import (
    MAX_TRANSFER_BYTES,
    Stripe,
    StripeCommit,
    split_buffer,
)
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.storage.framing import HEADER_BYTES
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import TEMPORARY_SUFFIX
from roundledger.training.aggregation import StripeSum

BACKUP_SUFFIX = "backup"
_KEPT_UPDATE_PATTERN = rf"[0-9]+\.{KEPT_UPDATE_SUFFIX}"
# Part of the stored format. It divides `MAX_TRANSFER_BYTES`.
BACKUP_RECORD_BYTES = 256 * 1024

ResultT = TypeVar("ResultT")
# Takes a start and a stop offset.
RangeReader = Callable[[int, int], Awaitable[ByteRange]]


class BackupStore:
    def __init__(
        self, stripe: Stripe, ledger: LedgerView, disk: Disk, history: FinalRoundStore
    ) -> None:
        self._stripe = stripe
        self._ledger = ledger
        self._disk = disk
        self._history = history
        self.kept_update_files = EvictableFiles(disk, history, _KEPT_UPDATE_PATTERN)
        self.backup_files = EvictableFiles(disk, history, BACKUP_SUFFIX)
        self.evicted_count = 0

    def uses_sum(self, commit: StripeCommit) -> bool:
        """Return whether every release and setting backs this round up as a sum."""
        has_abandoned_commit = bool(self._ledger.list_abandoned_commits(commit.round_number))
        return not has_abandoned_commit and self._stripe.is_sum_worth_storing(commit.update_count)

    async def is_sum_sufficient(self, commit: StripeCommit) -> bool:
        """Return whether a final round's sum may replace its updates.

        Replay derives each abandoned commit on which a final update rests. The sum and the struck
        updates give one that summed every final update.
        """
        stripe = self._stripe
        # The updates must be larger than the sum, so that a backup's size tells them apart.
        is_larger = stripe.is_sum_worth_storing(commit.update_count - 1)
        is_allowed = stripe.settings.archive_sums and is_larger
        if self.uses_sum(commit) or not is_allowed:
            return self.uses_sum(commit)

        def has_only_supersets(reply: RoundReply) -> bool:
            return all(
                retained.contribution_count - len(reply.headers)
                == sum(i.accept_index < retained.seal_index < i.strike_index for i in reply.struck)
                for retained in reply.retained_commits
            )

        log_index = self._ledger.state.log_index
        request = RoundRead(RoundNumber(commit.round_number), min_log_index=log_index)
        return await self._ledger.read_confirmed(GET_ROUND, request, has_only_supersets)

    async def holds_sum(self, commit: StripeCommit) -> bool:
        """Return whether the round has a backup, and that is not one of updates."""
        with suppress(DamagedRecordError):
            total_bytes = (await self.read_range(commit, 0, 0)).total_bytes
            update_bytes = commit.update_count * self._stripe.payload_bytes
            return self.uses_sum(commit) or total_bytes != update_bytes
        return False

    def estimate_bytes(self, commit: StripeCommit) -> int:
        if self.uses_sum(commit):
            return self._stripe.weights_bytes
        return commit.update_count * self._stripe.payload_bytes

    async def has_backup(self, commit: StripeCommit) -> bool:
        with suppress(DamagedRecordError):
            await self.read_range(commit, 0, 0)
            return True
        return False

    async def read_range(self, commit: StripeCommit, start: int, stop: int) -> ByteRange:
        """Raise `DamagedRecordError` if the range is missing or damaged."""
        name = self._format_name(commit)
        return await asyncio.to_thread(self._read_range, name, commit, start, stop)

    async def scan_records(self, commit: StripeCommit) -> int:
        """Return the backup's size, or raise `DamagedRecordError` if a checksum fails."""
        total_bytes = (await self.read_range(commit, 0, 0)).total_bytes
        for start in range(0, total_bytes, MAX_TRANSFER_BYTES):
            await self.read_range(commit, start, start + MAX_TRANSFER_BYTES)
        return total_bytes

    async def find_sum(self, commit: StripeCommit) -> StripeSum | None:
        """Return the round's verified sum, if its backup is intact."""
        if await self.has_backup(commit):
            with suppress(DamagedRecordError, VerificationError):
                read_range = partial(self.read_range, commit)
                return await self._verify_bytes(commit, read_range, verify_sum)
        return None

    async def is_intact(self, commit: StripeCommit) -> bool:
        """Like `find_sum`, without the memory of a sum unless the backup holds updates."""
        if await self.has_backup(commit):
            with suppress(DamagedRecordError, VerificationError):
                await self.verify_content(commit, partial(self.read_range, commit))
                return True
        return False

    async def verify_content(self, commit: StripeCommit, read_range: RangeReader) -> None:
        """Raise `VerificationError` unless a backup's bytes give the commit's sum."""
        await self._verify_bytes(commit, read_range, check_sum)

    async def _verify_bytes(
        self,
        commit: StripeCommit,
        read_range: RangeReader,
        verify_encoded: Callable[[Stripe, StripeCommit, Buffer], Awaitable[ResultT]],
    ) -> StripeSum | ResultT:
        async def read_bytes(start: int, stop: int) -> memoryview:
            return (await read_range(start, stop)).data

        if not self.uses_sum(commit):
            size = commit.update_count * self._stripe.payload_bytes
            if len(await read_bytes(max(0, size - 1), size + 1)) == min(1, size):
                return await sum_verified_updates(self._stripe, commit, read_bytes)
        data = await read_bytes(0, MAX_INTEGER)
        return await verify_encoded(self._stripe, commit, data)

    async def write_backup(self, commit: StripeCommit, read_range: RangeReader) -> None:
        """Raise `VerificationError` unless the written bytes give the commit's sum."""
        disk, name = self._disk, self._format_name(commit)
        temporary_name = name + TEMPORARY_SUFFIX
        await asyncio.to_thread(disk.delete_file, temporary_name)
        try:
            with await asyncio.to_thread(SegmentFile, disk, temporary_name, create=True) as segment:
                await asyncio.to_thread(segment.append, [build_trailer(commit)])
                for start in range(0, MAX_INTEGER, MAX_TRANSFER_BYTES):
                    part = await read_range(start, start + MAX_TRANSFER_BYTES)
                    records = split_buffer(part.data, BACKUP_RECORD_BYTES)
                    await asyncio.to_thread(segment.append, records)
                    if not records or start + MAX_TRANSFER_BYTES >= part.total_bytes:
                        break
                await asyncio.to_thread(segment.sync)
            await self.verify_content(commit, self._open_reader(temporary_name, commit))
            await asyncio.to_thread(disk.rename_file, temporary_name, name)
        except RECOVERABLE_ERRORS:
            await asyncio.to_thread(disk.delete_file, temporary_name)
            raise
        self.backup_files.record_write(commit.round_number)

    async def write_kept_update(
        self, round_number: int, update_index: int, payload: Buffer
    ) -> None:
        await self._history.write_kept_update(round_number, update_index, payload)
        self.kept_update_files.record_write(round_number)

    def _format_name(self, commit: StripeCommit) -> str:
        return self._history.format_name(commit.round_number, BACKUP_SUFFIX)

    def _open_reader(self, name: str, commit: StripeCommit) -> RangeReader:
        return lambda start, stop: asyncio.to_thread(self._read_range, name, commit, start, stop)

    def _read_range(self, name: str, commit: StripeCommit, start: int, stop: int) -> ByteRange:
        first_offset, size = HEADER_BYTES + DIGEST_BYTES, BACKUP_RECORD_BYTES
        with SegmentFile(self._disk, name) as segment:
            if segment.read_record(0) != build_trailer(commit):
                raise DamagedRecordError(f"{name} belongs to another commit")
            offsets = range(first_offset, segment.get_size(), HEADER_BYTES + size)
            total_bytes = segment.get_size() - first_offset - HEADER_BYTES * len(offsets)
            data = b"".join(map(segment.read_record, offsets[start // size : -(-stop // size)]))
        return ByteRange(memoryview(data)[start % size :][: stop - start], total_bytes)
