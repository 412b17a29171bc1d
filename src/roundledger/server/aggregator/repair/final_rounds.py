"""Gives every final round its permanent files, from this disk, the group or the archive.

A round that has just become final, one that a wiped disk lacks and one that a scrubber found
damaged are all members of `StripeStore.incomplete_rounds`, and are completed in the same way. A
round of which the archive has lost a block thus returns to the disk, and is archived again.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from heapq import nsmallest
from typing import NamedTuple

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.protocol.digests import Digest
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.aggregator.endpoints import FETCH_INDEX, IndexRequest
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.compaction import write_compacted
from roundledger.server.aggregator.repair.ledger_guard import LedgerGuard
from roundledger.server.aggregator.repair.results import collect_result
from roundledger.server.aggregator.store.final_index import LOCAL_LOCATIONS, FinalIndex, Location
from roundledger.server.aggregator.store.history_store import RESULT_SUFFIX, ROUNDS_PER_DIRECTORY
from roundledger.server.aggregator.store.records import Extent
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.storage.disk import MissingFileError

# A round's segment is rewritten when it exceeds its accepted payloads by more than this.
MAX_OVERHEAD_PERCENT = 10
# Copying a small round is a chain of round trips and syncs, which these rounds overlap.
MAX_CONCURRENT_ROUNDS = 8
# A failing round is attempted again after up to this many retry intervals.
MAX_RETRY_INTERVALS = 16


class RoundFailure(NamedTuple):
    error: Exception
    attempt_count: int
    retry_ms: int


class HistoryKeeper:
    def __init__(
        self,
        store: StripeStore,
        peers: PeerGroup,
        pacer: BulkPacer,
        guard: LedgerGuard,
        get_derived_round: Callable[[], int],
    ) -> None:
        self._store = store
        self._peers = peers
        self._pacer = pacer
        self._guard = guard
        self._get_derived_round = get_derived_round
        self._temporary_names = [
            f"{store.stripe.directory}/compaction-{index}.tmp"
            for index in range(MAX_CONCURRENT_ROUNDS)
        ]
        self._batch_size = 1
        # Every later final round has yet to be added to `incomplete_rounds`.
        self._listed_round = 0
        # By round number.
        self.failures: dict[int, RoundFailure] = {}

    async def recover(self) -> None:
        store, history = self._store, self._store.history
        for name in self._temporary_names:
            await asyncio.to_thread(store.disk.delete_file, name)
        names: set[str] = set()
        final_round = store.ledger.require_final_round()
        may_lack_updates = store.archive or store.stripe.settings.retention_rounds
        for number in range(1, final_round + 1):
            if number == 1 or number % ROUNDS_PER_DIRECTORY == 0:
                names = await history.list_names(number)
            is_local = any(history.format_name(number, kind) in names for kind in LOCAL_LOCATIONS)
            has_result = history.format_name(number, RESULT_SUFFIX) in names
            if not (has_result and (is_local or may_lack_updates)):
                store.incomplete_rounds.add(number)
            elif is_local and store.archive:
                store.unarchived_rounds.add(number)
        self._listed_round = final_round

    async def reconcile(self) -> None:
        while batch := self._select_batch():
            await self._pacer.wait_for_state_transfers()
            await run_concurrently(map(self._try_round, batch, self._temporary_names))
            if self.failures.keys().isdisjoint(batch):
                self._batch_size = min(2 * len(batch), MAX_CONCURRENT_ROUNDS)
            else:
                # A nearly full disk may have space for only one temporary file.
                self._batch_size = 1
                await asyncio.sleep(self._store.stripe.settings.retry_interval_ms / 1000)
        if failures := self.failures:
            raise UnavailableError(
                f"{len(failures)} final rounds of stripe {self._store.stripe.index} are "
                f"incomplete, such as round {min(failures)}: {failures[min(failures)].error}"
            )

    def _select_batch(self) -> list[int]:
        """Return the rounds that a replay needs next, or else the newest."""
        store, final_round = self._store, self._store.ledger.require_final_round()
        store.incomplete_rounds.update(
            range(self._listed_round + 1, final_round + 1),
            (number for number in store.rounds.list_rounds() if number <= final_round),
        )
        self._listed_round = final_round
        now_ms, derived_round = get_monotonic_ms(), self._get_derived_round()
        delayed = {number for number, item in self.failures.items() if item.retry_ms > now_ms}
        return nsmallest(
            self._batch_size,
            store.incomplete_rounds - delayed,
            key=lambda number: (number <= derived_round, abs(number - derived_round)),
        )

    async def _try_round(self, round_number: int, temporary_name: str) -> None:
        store = self._store
        try:
            async with store.history.lock_round(round_number):
                await self._complete_round(round_number, temporary_name)
        except RECOVERABLE_ERRORS as error:
            store.ledger.forget_round(round_number)
            previous = self.failures.get(round_number)
            count = previous.attempt_count + 1 if previous else 1
            delay_ms = min(count, MAX_RETRY_INTERVALS) * store.stripe.settings.retry_interval_ms
            # The traceback would keep a sum and a batch of payloads in memory.
            error.__context__ = error.__cause__ = None
            self.failures[round_number] = RoundFailure(
                error.with_traceback(None), count, get_monotonic_ms() + delay_ms
            )
        else:
            self.failures.pop(round_number, None)
            store.incomplete_rounds.discard(round_number)
        store.changes.notify()

    async def _complete_round(self, round_number: int, temporary_name: str) -> None:
        """Write the result file, then move the updates into position, then delete their sources."""
        store, history = self._store, self._store.history
        commit = store.stripe.extract_commit(await store.ledger.fetch_commit(round_number))
        if stored := await history.find_index(round_number):
            self._guard.require_agreement(stored.commit, commit, "this disk")
        result = await collect_result(store, self._peers, commit)
        if reusable := await self._find_reusable_extents(round_number):
            index = FinalIndex(commit, Location.UPLOADS, tuple(extent for _, extent in reusable))
            await history.write_result(index, result)
            await store.rounds.retire(
                round_number, history.format_name(round_number, index.location), dict(reusable)
            )
        else:
            extents: tuple[Extent, ...] = ()
            if (remote_index := await self._find_remote_index(commit, stored)) is None:
                extents = await write_compacted(store, self._peers, commit, temporary_name)
                name = history.format_name(round_number, Location.COMPACTED)
                # Every compacted file of a round has the same layout, so an old index stays valid.
                await asyncio.to_thread(store.disk.rename_file, temporary_name, name)
            index = remote_index or FinalIndex(commit, Location.COMPACTED, extents)
            await history.write_result(index, result)
            await store.rounds.retire(round_number)
        await history.delete_other_copies(index)
        if store.archive and index.location in LOCAL_LOCATIONS:
            store.unarchived_rounds.add(round_number)

    async def _find_reusable_extents(self, round_number: int) -> list[tuple[Digest, Extent]]:
        """Return the updates' extents, if the upload segment is complete and needs no rewrite."""
        store, rounds = self._store, self._store.rounds
        if round_number not in rounds.list_rounds():
            return []
        digests = (await store.ledger.fetch_round(round_number)).list_update_digests()
        with suppress(MissingFileError):
            extents = rounds.get_extents(round_number, digests)
            byte_count = len(extents) * store.stripe.payload_bytes
            # The archive gets only the accepted payloads, and the segment is deleted then.
            may_rewrite = not store.archive and store.space.has_room(
                byte_count, SpaceUse.OLDEST_ROUND
            )
            max_bytes = byte_count * (1 + MAX_OVERHEAD_PERCENT / 100)
            if extents and not (may_rewrite and rounds.get_file_bytes(round_number) > max_bytes):
                return list(zip(digests, extents, strict=True))
        return []

    async def _find_remote_index(
        self, commit: StripeCommit, stored: FinalIndex | None
    ) -> FinalIndex | None:
        """Return the index of a round whose updates this disk need not hold.

        Otherwise a replacement machine would download the whole archive, only to delete it.
        """
        store, peers, number = self._store, self._peers, commit.round_number
        indexes = [stored] if stored else await self._fetch_peer_indexes(commit)
        locations = {index.location for index in indexes}
        if stored and store.archive and locations == {Location.ARCHIVED}:
            # Another member may have pruned the blocks that this one misses.
            locations = {(await store.archive.find_index(number) or stored).location}
        if locations == {Location.PRUNED}:
            is_certain = stored or len(indexes) == len(peers.peer_names)
            is_unneeded = number != store.awaited_round
            may_prune = is_unneeded and (is_certain or store.stripe.settings.retention_rounds)
            return FinalIndex(commit, Location.PRUNED) if may_prune else None
        if stored or not store.archive:
            return None
        archived = [index for index in indexes if index.location is Location.ARCHIVED]
        # One member's word is not enough for the digests of the blocks.
        if len(archived) > 1 and archived[0] == archived[1]:
            return archived[0]
        if archived or not (indexes or await self._has_local_updates(number)):
            index = await store.archive.find_index(number)
            if index and index.commit == commit and index.location is Location.ARCHIVED:
                return index
        return None

    async def _fetch_peer_indexes(self, commit: StripeCommit) -> list[FinalIndex]:
        peers, request = (
            self._peers,
            IndexRequest(self._store.stripe.index, RoundNumber(commit.round_number)),
        )
        indexes: list[FinalIndex] = []
        for name in peers.sort_by_health(peers.peer_names):
            if not (indexes and peers.is_suspected(name)):
                with suppress(RequestError):
                    indexes.append(await peers.call(name, FETCH_INDEX, request))
        return [index for index in indexes if index.commit == commit]

    async def _has_local_updates(self, round_number: int) -> bool:
        history = self._store.history
        names = {history.format_name(round_number, kind) for kind in LOCAL_LOCATIONS}
        has_final_file = bool(names & await history.list_names(round_number))
        return has_final_file or round_number in self._store.rounds.list_rounds()
