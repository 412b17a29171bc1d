"""Gives every final round its permanent files, from this disk, the group or the archive.

A round that has just become final, one that a wiped disk lacks and one that a scrubber found
damaged are all incomplete in the `RoundCatalog`, and are completed in the same way. A
round of which the archive has lost a block thus returns to the disk, and is archived again.
"""

import asyncio
import math
from bisect import bisect_right
from collections.abc import Callable
from contextlib import suppress

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import Priority, call_priority
from roundledger.server.aggregator.endpoints import FETCH_INDEX, IndexRequest
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.backups import back_up_archived_sum, restore_backup
from roundledger.server.aggregator.repair.compaction import (
    LostUpdatesError,
    require_updates,
    write_compacted,
)
from roundledger.server.aggregator.repair.ledger_guard import LedgerGuard
from roundledger.server.aggregator.repair.parities import restore_parity
from roundledger.server.aggregator.repair.pruned_sums import find_sum, write_sum
from roundledger.server.aggregator.repair.pruner import is_due_for_pruning
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.repair.results import collect_result
from roundledger.server.aggregator.store.catalog import (
    INCOMPLETE_STATES,
    RoundEvent,
    RoundTask,
)
from roundledger.server.aggregator.store.final_index import (
    ARCHIVED_LOCATIONS,
    LOCAL_LOCATIONS,
    PRUNED_LOCATIONS,
    UPDATE_LOCATIONS,
    FinalIndex,
    Location,
    RoundResult,
)
from roundledger.server.aggregator.store.history_store import (
    PARITY_SUFFIX,
    RESULT_SUFFIX,
    ROUNDS_PER_DIRECTORY,
)
from roundledger.server.aggregator.store.records import Extent
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, BackoffError, RetrySchedule
from roundledger.storage.disk import DamagedRecordError, MissingFileError

# A round's segment is rewritten when it exceeds its accepted payloads by more than this.
MAX_OVERHEAD_PERCENT = 10
# Copying a small round is a chain of round trips and syncs, which these rounds overlap.
MAX_CONCURRENT_ROUNDS = 8
# Each round may hold an encoded sum, so a stripe has workers for this many bytes of weights.
MAX_CONCURRENT_WEIGHTS_BYTES = 512 * MEBIBYTE
MIN_CONCURRENT_ROUNDS = 2
# Fewer failures to copy a round are normal while a member restarts.
MIN_ATTEMPT_COUNT = 3
# Besides the urgent rounds, a listing ranks this many on each side of the derived one.
MAX_RANKED_ROUNDS = 128


class FinalRoundRepairer:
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
        # Those that no worker is using.
        self._temporary_names = [
            f"{store.stripe.directory}/compaction-{index}.tmp"
            for index in range(MAX_CONCURRENT_ROUNDS)
        ]
        self._retries: RetrySchedule[int] = RetrySchedule(store.stripe.settings)
        # By round number.
        self.failures = self._retries.failures
        # The rounds that had an upload segment at the latest listing.
        self._local_rounds: set[int] = set()
        # The incomplete rounds nearest to the derived one, while there are too many to rank.
        self._nearest_rounds: list[int] = []
        # Rounds that last failed before this member had derived them.
        self._underived_rounds: set[int] = set()
        # By failed round: the objects in its upload segment when its latest attempt began.
        self._object_counts: dict[int, int] = {}
        # The incomplete rounds that somebody has tried to read.
        self.requested_rounds: set[int] = set()
        # When a failed round was last completed, or came closer to its re-execution.
        self.progress_ms = -math.inf
        # The full directories at the latest pass of `mark_archived_directories`.
        self._directory_count = 0
        worker_count = MAX_CONCURRENT_WEIGHTS_BYTES // store.stripe.weights_bytes
        self.repair = Repair(
            RepairPriority.URGENT,
            self._list_rounds,
            self._try_round,
            self._retries,
            self._rank_round,
            # A nearly full disk may have space for only one temporary file.
            max_worker_count=min(MAX_CONCURRENT_ROUNDS, max(MIN_CONCURRENT_ROUNDS, worker_count)),
            max_batch_count=MAX_CONCURRENT_ROUNDS,
            failure_pause_ms=store.stripe.settings.retry_interval_ms,
            get_min_retry_ms=self._get_min_retry_ms,
        )

    async def recover(self) -> None:
        store = self._store
        for name in self._temporary_names:
            await asyncio.to_thread(store.disk.delete_file, name)
        events: dict[int, RoundEvent] = {}
        final_round = store.ledger.require_final_round()
        for start in range(0, final_round + 1, ROUNDS_PER_DIRECTORY):
            if numbers := range(max(1, start), min(final_round + 1, start + ROUNDS_PER_DIRECTORY)):
                events |= await self._recover_directory(numbers)
        store.catalog.load_rounds(final_round, events)

    async def _recover_directory(self, numbers: range) -> dict[int, RoundEvent]:
        store, history = self._store, self._store.history
        names, events, unread_numbers = await history.list_names(numbers[0]), {}, []
        has_retention = store.stripe.settings.retention_rounds is not None
        is_marked = history.adopt_marker(numbers[0], names)
        for number in numbers:
            has_parity = history.format_name(number, PARITY_SUFFIX) in names
            if history.format_name(number, RESULT_SUFFIX) not in names:
                events[number] = RoundEvent.FILES_MISSING
            elif not any(history.format_name(number, kind) in names for kind in LOCAL_LOCATIONS):
                # Without retention, a parity proves that the archive had it, which saves a read.
                if not (store.archive and (is_marked or (has_parity and not has_retention))):
                    unread_numbers.append(number)
            elif store.archive:
                events[number] = RoundEvent.UPLOAD_NEEDED
                if store.stripe.settings.archive_sums:
                    store.catalog.request_task(number, RoundTask.PRUNE)
        indexes = await history.find_indexes(unread_numbers)
        for number in unread_numbers:
            if not self._needs_no_file(indexes.get(number)):
                events[number] = RoundEvent.FILES_MISSING
        return events

    async def mark_archived_directories(self) -> None:
        """Make one pass after the start, and one whenever a directory has become full."""
        store = self._store
        if not store.archive or store.stripe.settings.retention_rounds is None:
            return
        count = (store.ledger.require_final_round() + 1) // ROUNDS_PER_DIRECTORY
        if count > self._directory_count:
            self._directory_count = count
            for start in range(0, count * ROUNDS_PER_DIRECTORY, ROUNDS_PER_DIRECTORY):
                if numbers := range(max(1, start), start + ROUNDS_PER_DIRECTORY):
                    await store.history.mark_archived_directory(numbers)

    def _needs_no_file(self, index: FinalIndex | None) -> bool:
        """Return whether the round's content is archived or pruned, rather than missing."""
        if index is None or index.location in LOCAL_LOCATIONS:
            return False
        has_retention = self._store.stripe.settings.retention_rounds is not None
        return bool(self._store.archive) or (has_retention and index.location is Location.PRUNED)

    def _list_rounds(self) -> list[int]:
        store, final_round = self._store, self._store.ledger.require_final_round()
        store.catalog.add_final_rounds(final_round)
        self._local_rounds = set(store.rounds.list_rounds())
        for number in self._local_rounds:
            if number <= final_round:
                store.catalog.apply_event(number, RoundEvent.FILES_MISSING)
        if sum(map(store.catalog.count_rounds, INCOMPLETE_STATES)) <= MAX_RANKED_ROUNDS:
            return store.catalog.list_rounds(*INCOMPLETE_STATES)
        derived_round = self._get_derived_round()
        numbers = self._local_rounds.union(
            self._list_nearest_rounds(derived_round),
            range(derived_round + 1, derived_round + 1 + 2 * MAX_CONCURRENT_ROUNDS),
            self.failures,
            self.requested_rounds,
            self._underived_rounds,
        )
        return list(filter(store.catalog.is_incomplete, numbers))

    def _list_nearest_rounds(self, derived_round: int) -> list[int]:
        """After the loss of a disk, ranking all rounds for each batch would be quadratic."""
        catalog, failures = self._store.catalog, self.failures
        nearest = [
            n for n in self._nearest_rounds if catalog.is_incomplete(n) and n not in failures
        ]
        if len(nearest) < 2 * MAX_CONCURRENT_ROUNDS:
            numbers = sorted(set(catalog.list_rounds(*INCOMPLETE_STATES)).difference(failures))
            offset = bisect_right(numbers, derived_round)
            nearest = numbers[max(0, offset - MAX_RANKED_ROUNDS) : offset + MAX_RANKED_ROUNDS]
        self._nearest_rounds = nearest
        return nearest

    def _rank_round(self, number: int) -> tuple[int, ...]:
        """Prefer the rounds that a replay needs, then re-executed, read, new and failed ones."""
        derived_round = self._get_derived_round()
        is_derived = number <= derived_round
        is_urgent = number == derived_round + 1 or (is_derived and number in self._underived_rounds)
        attempt_ms = 0 if is_urgent else self._retries.get_attempt_ms(number)
        if not is_urgent and self._has_new_objects(number):
            attempt_ms = -2  # Ahead of the rounds without an attempt.
        is_requested = number in self.requested_rounds and is_derived and not is_urgent
        if is_requested and self._lacks_attempts(number):
            attempt_ms = min(attempt_ms, -1)
        is_deferred = is_derived and not (is_urgent or is_requested or number in self._local_rounds)
        return not is_urgent, attempt_ms, is_derived, is_deferred, abs(number - derived_round)

    def _get_min_retry_ms(self, round_number: int) -> int:
        """An irreparable round only awaits the return of an old disk."""
        is_irreparable = self._store.catalog.is_irreparable(round_number)
        return self._store.stripe.settings.scrub_interval_ms if is_irreparable else 0

    def _lacks_attempts(self, round_number: int) -> bool:
        failure = self.failures.get(round_number)
        return failure is None or failure.attempt_count < MIN_ATTEMPT_COUNT

    def _has_new_objects(self, round_number: int) -> bool:
        count = self._object_counts.get(round_number)
        return count is not None and len(self._store.rounds.list_digests(round_number)) > count

    async def _try_round(self, round_number: int) -> None:
        await self._pacer.wait_for_state_transfers()
        store, is_derived = self._store, round_number <= self._get_derived_round()
        call_priority.set(Priority.BULK if is_derived else Priority.ROUND)
        self._underived_rounds.discard(round_number)
        self._object_counts[round_number] = len(store.rounds.list_digests(round_number))
        temporary_name = self._temporary_names.pop()
        try:
            async with store.history.lock_round(round_number):
                index = await self._complete_round(round_number, temporary_name)
        except RECOVERABLE_ERRORS as error:
            store.ledger.forget_round(round_number)
            if not isinstance(error, LostUpdatesError):
                store.catalog.apply_event(round_number, RoundEvent.SUM_LOST)
            elif self._lacks_attempts(round_number):
                self.progress_ms = get_monotonic_ms()
            if not is_derived:
                self._underived_rounds.add(round_number)
            if isinstance(error, BackoffError):  # Other rounds may need no archive.
                raise UnavailableError(str(error)) from error
            raise
        finally:
            self._temporary_names.append(temporary_name)
            store.changes.notify()
        failure = self.failures.get(round_number)
        if failure and isinstance(failure.error, LostUpdatesError):
            self.progress_ms = get_monotonic_ms()
        self.requested_rounds.discard(round_number)
        del self._object_counts[round_number]
        self._record_completion(round_number, index)

    def _record_completion(self, round_number: int, index: FinalIndex) -> None:
        store, retention_rounds = self._store, self._store.stripe.settings.retention_rounds
        store.catalog.apply_event(round_number, RoundEvent.FILES_COMPLETED)
        if store.archive and index.location in LOCAL_LOCATIONS:
            store.catalog.apply_event(round_number, RoundEvent.UPLOAD_NEEDED)
        has_updates = index.location in UPDATE_LOCATIONS
        has_sum = has_updates and store.stripe.is_sum_worth_storing(index.commit.update_count)
        if has_sum and store.archive and store.stripe.settings.keep_backups:
            store.catalog.request_task(round_number, RoundTask.BACK_UP_SUM)
        is_old = retention_rounds and round_number <= store.catalog.listed_round - retention_rounds
        if is_old or (has_sum and store.stripe.settings.archive_sums):
            store.catalog.request_task(round_number, RoundTask.PRUNE)

    async def _complete_round(self, round_number: int, temporary_name: str) -> FinalIndex:
        """Write the result file, then move the updates into position, then delete their sources."""
        store, history = self._store, self._store.history
        commit = store.stripe.extract_commit(await store.ledger.fetch_commit(round_number))
        if stored := await history.find_index(round_number):
            self._guard.require_agreement(stored.commit, commit, "this disk")
        result = await collect_result(store, self._peers, commit)
        if stored and stored.commit == commit and store.catalog.is_irreparable(round_number):
            await self._repair_result(stored, result)
        if reusable := await self._find_reusable_extents(round_number):
            index = FinalIndex(commit, Location.UPLOADS, tuple(extent for _, extent in reusable))
            await history.write_result(index, result)
            await store.rounds.retire(
                round_number, history.format_name(round_number, index.location), dict(reusable)
            )
            await history.append_trailer(index)
        else:
            known = [stored] if stored else await self._fetch_peer_indexes(commit)
            index = await self._find_remote_index(
                commit, stored, known
            ) or await self._copy_content(commit, known, temporary_name)
            if store.archive and index.location not in UPDATE_LOCATIONS:
                await restore_parity(store, self._peers, round_number)
            if store.archive and index.location in ARCHIVED_LOCATIONS:
                await restore_backup(store, self._peers, index)
            await history.write_result(index, result)
            await store.rounds.retire(round_number)
        await history.delete_other_copies(index)
        return index

    async def _repair_result(self, index: FinalIndex, result: RoundResult) -> None:
        """Lost updates must not keep a round's deltas and struck updates damaged."""
        history = self._store.history
        with suppress(DamagedRecordError):
            if await history.read_result(index.commit.round_number) == result:
                return
        await history.write_result(index, result)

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

    async def _copy_content(
        self, commit: StripeCommit, known: list[FinalIndex], temporary_name: str
    ) -> FinalIndex:
        """Store the round's updates, or else the sum that has replaced them elsewhere."""
        store, peers = self._store, self._peers
        is_pruned = bool(known) and all(index.location in PRUNED_LOCATIONS for index in known)
        if is_pruned and (copied := await self._copy_sum(commit, uses_backup=True)):
            return copied
        try:
            failure = self.failures.get(commit.round_number)
            if store.archive and failure and isinstance(failure.error, LostUpdatesError):
                await require_updates(store, peers, commit, failure.error.update_indexes)
            extents = await write_compacted(store, peers, commit, temporary_name)
        except LostUpdatesError:
            # A timeout raises this too, and adopting a sum deletes the updates on every member.
            needs_index = not (store.archive and await is_due_for_pruning(store, commit))
            if not is_pruned and (copied := await self._copy_sum(commit, needs_index=needs_index)):
                return copied
            await back_up_archived_sum(store, commit)
            raise
        name = store.history.format_name(commit.round_number, Location.COMPACTED)
        # Every compacted file of a round has the same layout, so an old index stays valid.
        await asyncio.to_thread(store.disk.rename_file, temporary_name, name)
        return FinalIndex(commit, Location.COMPACTED, extents)

    async def _copy_sum(
        self, commit: StripeCommit, *, uses_backup: bool = False, needs_index: bool = False
    ) -> FinalIndex | None:
        store, peers = self._store, self._peers
        stripe_sum = await store.backups.find_sum(commit) if uses_backup else None
        stripe_sum = stripe_sum or await find_sum(store, peers, commit, needs_index=needs_index)
        return await write_sum(store, commit, stripe_sum) if stripe_sum else None

    async def _find_remote_index(
        self, commit: StripeCommit, stored: FinalIndex | None, known: list[FinalIndex]
    ) -> FinalIndex | None:
        """Return the index of a round whose content this disk need not hold.

        Otherwise a replacement machine would download the whole archive, only to delete it.
        """
        store, peers, number = self._store, self._peers, commit.round_number
        locations = {index.location for index in known}
        # Another member may have pruned the blocks that this one misses.
        if store.archive and stored and stored.location is Location.ARCHIVED:
            pruned = await store.archive.find_pruned_index(stored)
            if pruned and pruned.location is Location.ARCHIVED_SUM and pruned.commit == commit:
                return pruned
            locations = {(pruned or stored).location}
        if locations == {Location.PRUNED}:
            is_certain = stored or len(known) == len(peers.peer_names)
            is_unneeded = number != store.catalog.awaited_round
            may_prune = is_unneeded and (is_certain or store.stripe.settings.retention_rounds)
            return FinalIndex(commit, Location.PRUNED) if may_prune else None
        if stored or not store.archive:
            return None
        archived = [index for index in known if index.location in ARCHIVED_LOCATIONS]
        # One member's word is not enough for the digests of the blocks.
        if len(archived) > 1 and archived[0] == archived[1]:
            return archived[0]
        if archived or not (known or await self._has_local_updates(number)):
            index = await store.archive.find_index(number)
            if index and index.commit == commit and index.location in ARCHIVED_LOCATIONS:
                return index
        # No member will archive such a round again, so no better index can appear.
        is_lost = archived and store.catalog.is_irreparable(number)
        return archived[0] if is_lost and await store.backups.is_sum_sufficient(commit) else None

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
