"""The sums of recent rounds, so that a rollback or a restart need not add their updates again."""

import asyncio
import re
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import NamedTuple, TypeVar

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record, encode
from roundledger.protocol.errors import DecodingError
from roundledger.server.aggregator.store.catalog import RoundTask
from roundledger.server.aggregator.store.records import decode_stored, parse_record
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import TEMPORARY_SUFFIX, replace_segment
from roundledger.training.aggregation import StripeSum
from roundledger.training.sum_coding import decode_sum, encode_sum
from roundledger.training.sum_stream import StreamedSum

ResultT = TypeVar("ResultT")

# Coverage audits can finalize this many rounds at once.
MAX_AWAITING_SUM_COUNT = 16
_SUM_NAME = re.compile(r"([0-9]+)-([0-9]+)\.sum")


class RoundSum(NamedTuple):
    commit: StripeCommit
    # A multiset, because two hosts can submit the same bytes.
    update_digests: Counter[Digest]
    stripe_sum: StripeSum


class _SumLabel(Record, frozen=True):
    commit: StripeCommit
    update_digests: tuple[Digest, ...]


class SumStore:
    """Holds one sum per round at most, which may be that of an abandoned commit."""

    def __init__(self, store: StripeStore) -> None:
        self._store = store
        self._directory = f"{store.stripe.directory}/sums"
        # By round number.
        self.seal_indexes: dict[int, int] = {}
        self._write_lock = asyncio.Lock()

    async def recover(self) -> None:
        disk = self._store.disk
        self.seal_indexes.clear()
        for name in await asyncio.to_thread(disk.list_files, self._directory):
            if (match := _SUM_NAME.fullmatch(name)) and int(match[1]) not in self.seal_indexes:
                self.seal_indexes[int(match[1])] = int(match[2])
            elif match or name.endswith(TEMPORARY_SUFFIX):  # A crash interrupted a write.
                await asyncio.to_thread(disk.delete_file, f"{self._directory}/{name}")

    def holds(self, commit: StripeCommit) -> bool:
        return self.seal_indexes.get(commit.round_number) == commit.seal_index

    async def write_sum(self, round_sum: RoundSum) -> None:
        commit, store = round_sum.commit, self._store
        label = _SumLabel(commit, tuple(round_sum.update_digests.elements()))

        def write_file() -> None:
            name = self._format_name(commit.round_number, commit.seal_index)
            with replace_segment(store.disk, name, is_cached=False) as segment:
                segment.append([encode(label), encode_sum(round_sum.stripe_sum)])

        async with self._write_lock:
            await self.delete_sum(commit.round_number)
            store.space.allocate_bytes(store.stripe.weights_bytes, SpaceUse.OPTIONAL)
            await asyncio.to_thread(write_file)
            self.seal_indexes[commit.round_number] = commit.seal_index
        store.changes.notify()

    async def load_sum(
        self, round_number: int, is_useful: Callable[[StripeCommit, Counter[Digest]], bool]
    ) -> RoundSum | None:
        """Return a round's sum, if its commit and updates are useful. A damaged one is deleted.

        Its digest is not checked, because a derivation's result is compared with the group's.
        """
        stripe = self._store.stripe

        async def read_sum(name: str) -> RoundSum | None:
            label, data = await self._read_records(name)
            if not is_useful(label.commit, digests := Counter(label.update_digests)):
                return None
            arguments = stripe.recipe, stripe.index, data, label.commit.update_count
            stripe_sum = await stripe.allocate(lambda: decode_sum(*arguments))
            return RoundSum(label.commit, digests, stripe_sum)

        return await self._read_intact(round_number, read_sum)

    async def stream_committed_sum(self, commit: StripeCommit) -> StreamedSum | None:
        """Like `stream_sum`, for a committed round, final or not."""
        if (stored := await self._open_sum(commit.round_number)) is None:
            return None
        label, streamed = stored
        if label.commit == commit:
            return streamed
        digests = await self._store.list_update_digests(commit)
        return await self.subtract_struck(
            commit.round_number, streamed, label.update_digests, digests
        )

    async def stream_sum(self, round_number: int, digests: Sequence[Digest]) -> StreamedSum | None:
        """Like `load_sum`, if the stored sum is that of `digests` plus a few struck updates."""
        if (stored := await self._open_sum(round_number)) is None:
            return None
        label, streamed = stored
        return await self.subtract_struck(round_number, streamed, label.update_digests, digests)

    async def _open_sum(self, round_number: int) -> tuple[_SumLabel, StreamedSum] | None:
        stripe = self._store.stripe

        async def read_sum(name: str) -> tuple[_SumLabel, StreamedSum]:
            label, data = await self._read_records(name)
            arguments = stripe.recipe, stripe.index, data, label.commit.update_count
            return label, await asyncio.to_thread(StreamedSum, *arguments)

        return await self._read_intact(round_number, read_sum)

    async def subtract_struck(
        self,
        round_number: int,
        streamed: StreamedSum,
        summed_digests: Sequence[Digest],
        kept_digests: Sequence[Digest],
    ) -> StreamedSum | None:
        """Return None unless removing one batch of stored updates leaves `kept_digests`."""
        store, removed = self._store, Counter(summed_digests) - Counter(kept_digests)
        is_subset = len(summed_digests) - removed.total() == len(kept_digests)
        if is_subset and removed.total() <= store.stripe.sum_batch_count:
            with suppress(DamagedRecordError):
                records = [await store.read_struck(round_number, i) for i in removed.elements()]
                streamed.subtract_payloads([parse_record(record)[1] for record in records])
                return streamed
        return None

    async def load_corrected_sum(self, commit: StripeCommit) -> StripeSum | None:
        """Return the result of `stream_committed_sum` as an array."""
        streamed = await self.stream_committed_sum(commit)
        return await self._store.stripe.allocate(streamed.to_sum) if streamed else None

    async def replace_abandoned_sum(self, commit: StripeCommit) -> None:
        """Store the sum of `commit`, if that of an abandoned commit of its round gives it."""
        async with self._write_lock:  # A write that is in progress has deleted the earlier file.
            if self.holds(commit):
                return
        if stripe_sum := await self.load_corrected_sum(commit):
            digests = Counter(await self._store.list_update_digests(commit))
            with suppress(StorageError):
                await self.write_sum(RoundSum(commit, digests, stripe_sum))

    async def check_sum(self, round_number: int) -> None:
        """Delete a sum whose checksum fails. The updates or the backup replace a wrong one."""
        await self._read_intact(round_number, self._read_records)

    async def read_encoded(self, commit: StripeCommit) -> bytes | None:
        """Return the unverified result of `encode_sum`, or an earlier release's plain form."""
        stored = await self._read_intact(commit.round_number, self._read_records)
        return stored[1] if stored and stored[0].commit == commit else None

    async def delete_sums_before(self, first_round: int) -> None:
        """A sum that awaits its backup stays, which saves adding the round's updates again."""
        for number in [number for number in self.seal_indexes if number < first_round]:
            if not self._awaits_backup(number):
                await self.delete_sum(number)

    def _awaits_backup(self, round_number: int) -> bool:
        store, catalog = self._store, self._store.catalog
        if not (store.archive and store.space.can_open_round()):
            return False
        is_recent = round_number > store.ledger.state.final_round - MAX_AWAITING_SUM_COUNT
        return is_recent and (
            round_number > catalog.listed_round
            or catalog.is_incomplete(round_number)
            or round_number in catalog.get_task_rounds(RoundTask.BACK_UP_SUM)
        )

    async def delete_sum(self, round_number: int) -> None:
        if (seal_index := self.seal_indexes.pop(round_number, None)) is not None:
            name = self._format_name(round_number, seal_index)
            await asyncio.to_thread(self._store.disk.delete_file, name)

    async def _read_intact(
        self, round_number: int, read_file: Callable[[str], Awaitable[ResultT]]
    ) -> ResultT | None:
        if (seal_index := self.seal_indexes.get(round_number)) is None:
            return None
        with suppress(StorageError, DecodingError):
            return await read_file(self._format_name(round_number, seal_index))
        if self.seal_indexes.get(round_number) == seal_index:
            self._store.damage_count += 1
            self._store.catalog.record_gap(round_number)
            await self.delete_sum(round_number)
        return None

    def _format_name(self, round_number: int, seal_index: int) -> str:
        return f"{self._directory}/{round_number:010}-{seal_index}.sum"

    async def _read_records(self, name: str) -> tuple[_SumLabel, bytes]:
        return await asyncio.to_thread(self._scan_records, name)

    def _scan_records(self, name: str) -> tuple[_SumLabel, bytes]:
        with SegmentFile(self._store.disk, name, is_cached=False) as segment:
            match [record.payload for record in segment.scan()]:
                case [bytes(encoded_label), bytes(data)]:
                    return decode_stored(encoded_label, _SumLabel), data
        raise DamagedRecordError(f"{name} is damaged")
