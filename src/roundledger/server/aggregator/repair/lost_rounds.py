"""Recomputes the parts of final rounds that neither the group nor the archive has."""

import math
from contextlib import suppress

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.rpc import Priority, call_priority
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.backups import ensure_backup
from roundledger.server.aggregator.repair.compaction import LostUpdatesError, collect_sum
from roundledger.server.aggregator.repair.final_rounds import MIN_ATTEMPT_COUNT, FinalRoundRepairer
from roundledger.server.aggregator.repair.pruned_sums import find_sum
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.repair.updates import UpdateRestorer
from roundledger.server.aggregator.store.catalog import (
    RoundEvent,
)
from roundledger.server.aggregator.store.final_index import ARCHIVED_LOCATIONS, Location
from roundledger.server.aggregator.store.saved_updates import SAVED_DIRECTORY_NAME
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, ItemFailure, RetrySchedule
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import DamagedRecordError

# A repair counts as advancing for this long after a step.
PROGRESS_TIMEOUT_MS = 10_000


class LostRoundRepairer:
    """It stores what it recomputes in the round's upload segment, which completes it."""

    def __init__(
        self,
        store: StripeStore,
        peers: PeerGroup,
        final_rounds: FinalRoundRepairer,
        deriver: Deriver,
        restorer: UpdateRestorer,
        problems: ProblemRegistry,
    ) -> None:
        self._store = store
        self._peers = peers
        self._final_rounds = final_rounds
        self._deriver = deriver
        self._restorer = restorer
        self._problems = problems
        # By round number: the failure at which only fakes were missing, and the message.
        self._lost_fakes: dict[int, tuple[ItemFailure, str]] = {}
        # The round that a referee is re-executing, and those whose latest recomputation has failed.
        self._active_round: int | None = None
        self._failed_rounds: set[int] = set()
        # When a recomputation last stored an object or identified a fake.
        self._progress_ms = -math.inf
        self.repair = Repair(
            RepairPriority.NORMAL,
            self._list_rounds,
            self._try_round,
            # A lost group commits nothing until this succeeds.
            RetrySchedule(store.stripe.settings, max_intervals=1),
            rank_round=lambda number: (number,),
        )

    def is_advancing(self, number: int) -> bool:
        """Other rounds' steps count, because this one awaits its turn. Repeated failures do not."""
        progress_ms = self._progress_ms
        if number not in self._failed_rounds:
            if self._active_round and self._active_round not in self._failed_rounds:
                return True  # One re-execution can take minutes.
            progress_ms = max(progress_ms, self._final_rounds.progress_ms)
        return get_monotonic_ms() - progress_ms < PROGRESS_TIMEOUT_MS

    def _list_rounds(self) -> list[int]:
        failures = self._final_rounds.failures
        for number in self._lost_fakes.keys() - failures.keys():
            del self._lost_fakes[number]
        self._failed_rounds.intersection_update(failures)
        self._report_problem()
        return list(filter(self._is_due, failures))

    def _is_due(self, number: int) -> bool:
        failure = self._final_rounds.failures.get(number)
        if failure is None or self._lost_fakes.get(number, (None,))[0] is failure:
            return False
        # A re-execution needs the weights of the round before.
        next_round = self._deriver.get_derived_round() + 1
        has_attempts = failure.attempt_count >= MIN_ATTEMPT_COUNT
        return number == next_round or (has_attempts and number < next_round)

    async def _try_round(self, number: int) -> None:
        is_next = number == self._deriver.get_derived_round() + 1
        if not (self._is_due(number) and (is_next or self._may_start(number))):
            return
        call_priority.set(Priority.ROUND if is_next else Priority.BULK)
        result_count = self._count_results(number)
        try:
            await self._recompute_round(number, self._final_rounds.failures[number])
            self._failed_rounds.discard(number)
        except RECOVERABLE_ERRORS:
            self._failed_rounds.add(number)
            raise
        finally:
            self._active_round = None
            if self._count_results(number) > result_count:
                self._progress_ms = get_monotonic_ms()
                self._failed_rounds.discard(number)

    def _report_problem(self) -> None:
        failures, subject = self._final_rounds.failures, self._store.stripe.directory
        lasting_rounds = [
            number
            for number, failure in failures.items()
            if failure.attempt_count >= MIN_ATTEMPT_COUNT or number in self._lost_fakes
        ]
        if not lasting_rounds:
            self._problems.clear_problem("final_round_incomplete", subject=subject)
            return
        number = min(lasting_rounds)
        cause = str(self.repair.retries.failures.get(number, failures[number]).error)
        message = (
            f"{len(lasting_rounds)} final rounds of {subject} await repair, such as round "
            f"{number}: {self._lost_fakes.get(number, (None, cause))[1]}"
        )
        self._problems.report_problem("final_round_incomplete", message, subject=subject)

    def _count_results(self, number: int) -> int:
        return len(self._store.rounds.list_digests(number)) + len(self._restorer.final_fakes)

    def _may_start(self, number: int) -> bool:
        """A repair stores its round twice, so too many at once would leave no space to end one."""
        store = self._store
        started = self._final_rounds.failures.keys() & store.rounds.list_rounds()
        if number in started or not started:
            return True
        return store.space.free_bytes >= store.space.count_required_bytes(2 * (len(started) + 1))

    async def _settle_irreparable_round(self, commit: StripeCommit) -> None:
        """Without its fakes the round stays incomplete, so nothing else would free its segment."""
        store, number = self._store, commit.round_number
        async with store.history.lock_round(number):
            index = await store.history.find_index(number)
            if is_archived := index is not None and index.location in ARCHIVED_LOCATIONS:
                await store.rounds.retire(number)
            if store.archive:
                with suppress(*RECOVERABLE_ERRORS):  # The round's next failure repeats this.
                    has_backup = await ensure_backup(store, self._peers, commit)
                    if has_backup and is_archived and await store.backups.holds_sum(commit):
                        store.catalog.apply_event(number, RoundEvent.SUM_VERIFIED)

    async def _recompute_round(self, number: int, failure: ItemFailure) -> None:
        store, error = self._store, failure.error
        content = await store.ledger.fetch_round(number)
        headers = content.headers
        commit = store.stripe.extract_commit(content.commit)
        if isinstance(error, LostUpdatesError):
            headers = tuple(headers[index] for index in error.update_indexes)
        elif number <= self._deriver.get_derived_round():
            is_held = store.rounds.holds(number, commit.result.delta)
            is_lost = isinstance(error, NotFoundError) and not is_held
            if is_lost and (not headers or await self._restore_from_archive(commit, headers)):
                await self._deriver.rederive_delta(number)
            return
        elif isinstance(error, NotFoundError | UnavailableError):
            if not (headers := await self._restore_from_archive(commit, headers)):
                return
        else:
            return
        lacking = [
            item for item in headers if not store.rounds.holds(number, item.body.update_digest)
        ]
        reproducible = [
            item
            for item in lacking
            if not (
                self._restorer.is_final_fake(item.body.slot)
                or has_removed_data(store.ledger.state, item.body.slot)
            )
        ]
        missing = await self._restorer.copy_batch(number, reproducible or lacking)
        if not (missing and number in self._final_rounds.failures):
            return
        if reproducible:
            stripe_weights = await store.ledger.fetch_base_weights(content)
            self._active_round = number
            await self._restorer.reexecute_share(missing, stripe_weights)
            return
        if await self._restore_saved_updates(missing):
            return
        if isinstance(error, LostUpdatesError) and len(lacking) < len(headers):
            return  # With the restored updates, the parity may give the fake.
        if store.catalog.is_irreparable(number):  # The backup has been tried too.
            await self._settle_irreparable_round(commit)
        store.catalog.apply_event(number, RoundEvent.UPDATES_LOST)
        slot = missing[0].body.slot
        reason, advice = "is false", ""
        if not self._restorer.is_final_fake(slot):
            reason = "read removed data"
            advice = (
                f", or copy {SAVED_DIRECTORY_NAME}/ from the run directory into this node's "
                "directory and restart it"
            )
        message = (
            f"the final update of host_index={slot.host_index} {reason}, so no "
            f"re-execution reproduces it; restore a copy of a member's disk{advice}"
        )
        self._lost_fakes[number] = failure, message
        self._report_problem()

    async def _restore_saved_updates(self, headers: list[SignedHeader]) -> bool:
        """Return whether the node directory has supplied any of them."""
        store = self._store
        if found := [item for header in headers if (item := await store.saved.find_update(header))]:
            await store.store_updates(found)
            store.changes.notify()
        return bool(found)

    async def _restore_from_archive(
        self, commit: StripeCommit, headers: tuple[SignedHeader, ...]
    ) -> tuple[SignedHeader, ...]:
        """Return the `headers` that the archive does not supply. Derive the delta if it is lost.

        No index is stored without the delta, and a replay reads no block without an index.
        """
        store, archive, number = self._store, self._store.archive, commit.round_number
        if saved_sum := await store.saved.find_sum(commit):
            if not store.rounds.holds(number, commit.result.delta):
                await self._deriver.rederive_delta(number, saved_sum)
            return ()
        if archive is None:
            return headers
        index, digest = await archive.find_any_index(number), commit.result.delta
        if index and (index.commit != commit or index.location not in ARCHIVED_LOCATIONS):
            return headers
        if store.rounds.holds(number, digest) or await archive.find_delta(number, digest):
            return () if index else headers
        try:
            stripe_sum = None
            if not index or index.location is Location.ARCHIVED_SUM:
                stripe_sum = await find_sum(store, self._peers, commit)
            if stripe_sum is None:
                stripe_sum = await collect_sum(store, self._peers, commit)
        except LostUpdatesError as error:
            return tuple(headers[update_index] for update_index in error.update_indexes)
        except (DamagedRecordError, VerificationError):
            return headers
        await self._deriver.rederive_delta(number, stripe_sum)
        return ()
