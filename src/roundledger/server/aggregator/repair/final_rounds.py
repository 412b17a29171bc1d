"""Gives every final round its permanent files, from this disk, the group or the archive.

A round that has just become final, one that a wiped disk lacks and one that the scrubber found
damaged are all members of `Stripe.incomplete_rounds`, and are completed in the same way.
"""

import asyncio
import logging
from contextlib import suppress
from heapq import nlargest

from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.stripes import GET_UPDATES, UpdatesRead
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.server.aggregator.endpoints import FETCH_INDEX, IndexRequest
from roundledger.server.aggregator.store.history_store import (
    LOCAL_LOCATIONS,
    RESULT_SUFFIX,
    ROUNDS_PER_DIRECTORY,
    FinalIndex,
    Location,
    StripeCommit,
)
from roundledger.server.aggregator.store.round_store import Extent
from roundledger.server.aggregator.stripe import Stripe, split_buffer
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.storage.disk import MissingFileError, StorageError
from roundledger.storage.segment import SegmentFile
from roundledger.training.aggregation import StripeSum

logger = logging.getLogger(__name__)

# A round's segment is rewritten when it exceeds its accepted payloads by more than this.
MAX_OVERHEAD_PERCENT = 10
# A read verifies whole records, so this bounds the extra bytes that a range costs.
COMPACTED_RECORD_BYTES = 256 * 1024
# Copying a small round is a chain of round trips and syncs, which these rounds overlap.
MAX_CONCURRENT_ROUNDS = 8


async def fetch_delta(stripe: Stripe, round_number: int, digest: Digest) -> bytes:
    """Return a delta of any lineage from another member, or else from the archive."""
    try:
        return await stripe.peers.fetch_object(round_number, digest)
    except RequestError:
        history = stripe.history
        if delta := await history.find_archived_delta(round_number, digest, stripe.delta_bytes):
            return delta
        raise


class HistoryKeeper:
    def __init__(self, stripe: Stripe) -> None:
        self._stripe = stripe
        self._temporary_names = [
            f"{stripe.directory}/compaction-{index}.tmp" for index in range(MAX_CONCURRENT_ROUNDS)
        ]
        self._batch_size = 1
        # Every later final round has yet to be added to `incomplete_rounds`.
        self._listed_round = 0
        # With an archive: the complete rounds whose updates are on this disk.
        self.unarchived_rounds: set[int] = set()
        # The incomplete rounds for which an attempt has failed.
        self.failed_rounds: set[int] = set()

    async def reconcile(self) -> None:
        stripe = self._stripe
        if stripe.ledger.state.final_round and not self._listed_round:
            for name in self._temporary_names:
                await asyncio.to_thread(stripe.disk.delete_file, name)
            await self._list_stored_rounds(stripe.ledger.state.final_round)
        failures: dict[int, str] = {}
        while remaining := self._list_incomplete_rounds() - failures.keys():
            batch, failure_count = nlargest(self._batch_size, remaining), len(failures)
            async with stripe.history.write_lock:
                await run_concurrently(
                    self._try_round(number, name, failures)
                    for number, name in zip(batch, self._temporary_names, strict=False)
                )
            if len(failures) == failure_count:
                self._batch_size = min(2 * len(batch), MAX_CONCURRENT_ROUNDS)
            else:
                # A nearly full disk may have space for only one temporary file.
                self._batch_size = 1
                await asyncio.sleep(stripe.settings.retry_interval_ms / 1000)
        if failures:
            raise UnavailableError(
                f"{len(failures)} final rounds of stripe {stripe.index} are incomplete, "
                f"such as round {max(failures)}: {failures[max(failures)]}"
            )

    async def _try_round(
        self, round_number: int, temporary_name: str, failures: dict[int, str]
    ) -> None:
        stripe = self._stripe
        try:
            await self._complete_round(round_number, temporary_name)
        except RECOVERABLE_ERRORS as error:
            failures[round_number] = str(error)
            if round_number not in self.failed_rounds:
                self.failed_rounds.add(round_number)
                stripe.changes.notify()
            return
        self.failed_rounds.discard(round_number)
        stripe.incomplete_rounds.discard(round_number)
        if stripe.history.archive:
            self.unarchived_rounds.add(round_number)
        stripe.changes.notify()

    async def _list_stored_rounds(self, final_round: int) -> None:
        history = self._stripe.history
        names: set[str] = set()
        for number in range(1, final_round + 1):
            if number == 1 or number % ROUNDS_PER_DIRECTORY == 0:
                names = await history.list_names(number)
            is_local = any(history.format_name(number, kind) in names for kind in LOCAL_LOCATIONS)
            has_result = history.format_name(number, RESULT_SUFFIX) in names
            if not (has_result and (is_local or history.archive)):
                self._stripe.incomplete_rounds.add(number)
            elif is_local and history.archive:
                self.unarchived_rounds.add(number)
        self._listed_round = final_round

    def _list_incomplete_rounds(self) -> set[int]:
        stripe, final_round = self._stripe, self._stripe.ledger.state.final_round
        stripe.incomplete_rounds.update(
            range(self._listed_round + 1, final_round + 1),
            (number for number in stripe.rounds.list_rounds() if number <= final_round),
        )
        self._listed_round = final_round
        return stripe.incomplete_rounds

    async def _complete_round(self, round_number: int, temporary_name: str) -> None:
        """Write the result file, then move the updates into position, then delete their sources."""
        stripe, history = self._stripe, self._stripe.history
        commit = stripe.extract_commit(await stripe.ledger.fetch_commit(round_number))
        deltas = await self._collect_deltas(commit)
        if extents := await self._find_reusable_extents(round_number):
            index = FinalIndex(commit, Location.UPLOADS, extents)
            await history.write_result(index, deltas)
            await stripe.rounds.retire(
                round_number, history.format_name(round_number, index.location)
            )
        elif archived := await self._copy_archived_index(commit):
            index = archived
            await history.write_result(index, deltas)
        else:
            try:
                extents = await self._write_compacted(commit, temporary_name, uses_local_copy=True)
            except VerificationError:
                extents = await self._write_compacted(commit, temporary_name, uses_local_copy=False)
            index = FinalIndex(commit, Location.COMPACTED, extents)
            name = history.format_name(round_number, index.location)
            # Every compacted file of a round has the same layout, so an old index stays valid.
            await asyncio.to_thread(stripe.disk.rename_file, temporary_name, name)
            await history.write_result(index, deltas)
            await stripe.rounds.retire(round_number)
        await history.delete_other_copies(index)

    async def _find_reusable_extents(self, round_number: int) -> tuple[Extent, ...]:
        """Return the updates' extents, if the upload segment is complete and has little else."""
        rounds = self._stripe.rounds
        if round_number not in rounds.list_rounds():
            return ()
        digests = (await self._stripe.ledger.fetch_round(round_number)).list_update_digests()
        with suppress(MissingFileError):
            extents = rounds.get_extents(round_number, digests)
            max_bytes = len(extents) * self._stripe.payload_bytes * (1 + MAX_OVERHEAD_PERCENT / 100)
            if extents and rounds.get_file_bytes(round_number) <= max_bytes:
                return tuple(extents)
        return ()

    async def _copy_archived_index(self, commit: StripeCommit) -> FinalIndex | None:
        """Return the index of an archived round of which this disk has no index and no updates.

        Otherwise a replacement machine would download the whole archive, only to delete it.
        """
        stripe, history, number = self._stripe, self._stripe.history, commit.round_number
        if not history.archive or number in stripe.rounds.list_rounds():
            return None
        names = (history.format_name(number, kind) for kind in LOCAL_LOCATIONS)
        if not (await history.list_names(number)).isdisjoint(names):
            return None
        with suppress(StorageError):
            await history.read_index(number)
            return None
        request = IndexRequest(stripe.index, number)
        for name in stripe.peers.sort_by_health(stripe.peers.peer_names):
            with suppress(RequestError):
                index = await stripe.peers.call(name, FETCH_INDEX, request)
                if index.commit == commit and index.location is Location.ARCHIVED:
                    return index
        return await history.find_archived_index(commit)

    async def _collect_deltas(self, commit: StripeCommit) -> dict[Digest, bytes]:
        stripe, round_number = self._stripe, commit.round_number
        deltas = {commit.result.delta: await self._obtain_delta(round_number, commit.result.delta)}
        for abandoned in stripe.ledger.list_abandoned_commits(round_number):
            digest = abandoned.results[stripe.index].delta
            try:
                deltas[digest] = await self._obtain_delta(round_number, digest)
            except NotFoundError:
                logger.error("no member has the abandoned delta %s", digest.hex())
        return deltas

    async def _obtain_delta(self, round_number: int, digest: Digest) -> bytes:
        stripe = self._stripe
        with suppress(StorageError):
            return bytes(stripe.deltas.get(digest) or await stripe.read_delta(round_number, digest))
        return await fetch_delta(stripe, round_number, digest)

    async def _write_compacted(
        self, commit: StripeCommit, temporary_name: str, *, uses_local_copy: bool
    ) -> tuple[Extent, ...]:
        """Write the payloads to the temporary file, and verify their sum against the commit."""
        stripe = self._stripe
        stripe_sum = StripeSum(stripe.recipe, stripe.index)

        def append_batch(data: Buffer) -> list[Extent]:
            stripe_sum.add_payloads(split_buffer(data, stripe.payload_bytes))
            records = split_buffer(data, COMPACTED_RECORD_BYTES)
            return list(map(Extent, segment.append(records), map(len, records)))

        extents = []
        await asyncio.to_thread(stripe.disk.delete_file, temporary_name)
        try:
            with await asyncio.to_thread(
                SegmentFile, stripe.disk, temporary_name, create=True
            ) as segment:
                for start, stop in stripe.list_batch_ranges(commit):
                    data = await self._obtain_updates(commit, start, stop, uses_local_copy)
                    extents += await asyncio.to_thread(append_batch, data)
                await asyncio.to_thread(segment.sync)
        except (RequestError, StorageError):
            # A partial file would keep a full disk full.
            await asyncio.to_thread(stripe.disk.delete_file, temporary_name)
            raise
        if await asyncio.to_thread(stripe_sum.compute_digest) != commit.result.aggregate:
            raise VerificationError(
                f"the updates of round {commit.round_number} do not match its aggregate digest"
            )
        return tuple(extents)

    async def _obtain_updates(
        self, commit: StripeCommit, start: int, stop: int, uses_local_copy: bool
    ) -> Buffer:
        stripe, peers = self._stripe, self._stripe.peers
        if uses_local_copy:
            with suppress(StorageError, UnavailableError):
                return await stripe.read_updates(commit, start, stop)
        request = UpdatesRead(
            stripe.index,
            commit.round_number,
            commit.result.aggregate,
            offset=start,
            max_bytes=stop - start,
        )
        reply = await peers.try_members(
            peers.peer_names, lambda name: peers.call(name, GET_UPDATES, request)
        )
        return reply.data
