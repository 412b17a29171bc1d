"""Deletes backups while the disk is short, each only if two independent copies remain.

See journal/blocked-evictions.md and journal/second-bucket.md.
"""

import asyncio
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from typing import NamedTuple, NoReturn

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.memory_budget import scope_leases
from roundledger.server.aggregator.repair.backups import (
    has_intact_blocks,
    has_second_copy,
    may_evict_backups,
)
from roundledger.server.aggregator.store.final_index import LOCAL_LOCATIONS
from roundledger.server.aggregator.store.space import EVICTION_MARGIN_ROUNDS
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, BackoffError, RetrySchedule
from roundledger.server.problems import ProblemRegistry

EVICTION_INTERVAL_MS = 500
EVICTION_RETRY_DELAY_MS = 5_000
# Rounds that keep failing precede the others at most this often.
FAILURE_RESET_INTERVAL_MS = 60_000


class _Candidate(NamedTuple):
    round_number: int
    # False for the round's copies of updates that read removed data.
    is_backup: bool


class BackupEvictor:
    def __init__(
        self,
        store: StripeStore,
        problems: ProblemRegistry,
        on_copies_evicted: Callable[[int], None],
    ) -> None:
        self._store = store
        self._problems = problems
        self._on_copies_evicted = on_copies_evicted
        self._retries: RetrySchedule[_Candidate] = RetrySchedule(store.stripe.settings)
        # From this time on, `_reset_failures` may act. It is None until the next eviction.
        self._next_reset_ms: int | None = 0

    async def run(self) -> NoReturn:
        store = self._store
        while True:
            await asyncio.sleep(EVICTION_INTERVAL_MS / 1000)
            required_bytes = store.space.count_required_bytes(EVICTION_MARGIN_ROUNDS)
            if store.space.free_bytes < required_bytes:
                with suppress(*RECOVERABLE_ERRORS), scope_leases():
                    # `space.free_bytes` is also 0 after a failed measurement.
                    free_bytes = await asyncio.to_thread(store.disk.get_free_bytes)
                    await self._free_bytes(required_bytes - free_bytes)
            else:
                self._problems.clear_problem("backups_fill_disk", subject=store.stripe.directory)

    async def _free_bytes(self, byte_count: int) -> None:
        async with aclosing(self._iterate_candidates()) as candidates:
            while byte_count > 0 and (candidate := await anext(candidates, None)):
                if candidate.is_backup and not may_evict_backups(self._store):
                    self._problems.report_problem(
                        "backups_fill_disk",
                        "the disk is short, and its backups are the only copies besides the "
                        "archive; add space, configure a backup_archive, or set "
                        "is_archive_replicated = true if the archive replicates itself",
                        subject=self._store.stripe.directory,
                    )
                    return
                try:
                    if await self._may_evict(candidate):
                        self._retries.failures.pop(candidate, None)
                        if self._reset_failures():
                            return
                        byte_count -= await self._delete_files(candidate)
                        if self._next_reset_ms is None:
                            self._next_reset_ms = get_monotonic_ms() + FAILURE_RESET_INTERVAL_MS
                except BackoffError:
                    raise
                except RECOVERABLE_ERRORS as error:
                    self._retries.record_failure(candidate, error, EVICTION_RETRY_DELAY_MS)

    async def _delete_files(self, candidate: _Candidate) -> int:
        """Return how many bytes were freed."""
        backups, number = self._store.backups, candidate.round_number
        if candidate.is_backup:
            freed_bytes = await backups.backup_files.delete_files(number)
            backups.evicted_count += 1
            return freed_bytes
        try:
            return await backups.kept_update_files.delete_files(number)
        finally:
            self._on_copies_evicted(number)

    def _reset_failures(self) -> bool:
        """The archive works, so rounds that failed in an outage return to their order."""
        next_ms = self._next_reset_ms
        if not self._retries.failures or next_ms is None or get_monotonic_ms() < next_ms:
            return False
        self._retries.failures.clear()
        self._next_reset_ms = None
        return True

    async def _iterate_candidates(self) -> AsyncGenerator[_Candidate, None]:
        """Yield copies, backups, backups with an advisory, and then the failed ones in turn."""
        backups, state, retries = self._store.backups, self._store.ledger.state, self._retries
        advised_rounds = {int(item.slot.round_number) for item in state.advisories}
        deferred = []
        for files in backups.kept_update_files, backups.backup_files:
            async with aclosing(files.iterate_rounds(state.final_round)) as numbers:
                async for number in numbers:
                    candidate = _Candidate(number, files is backups.backup_files)
                    if candidate in retries.failures:
                        continue
                    if candidate.is_backup and number in advised_rounds:
                        deferred.append(candidate)
                    else:
                        yield candidate
        deferred += sorted(filter(retries.is_due, retries.failures), key=retries.get_attempt_ms)
        for candidate in deferred:
            yield candidate

    async def _may_evict(self, candidate: _Candidate) -> bool:
        store, number = self._store, candidate.round_number
        if store.catalog.is_incomplete(number):
            return False
        index = await store.history.read_index(number)
        if candidate.is_backup and index.location in LOCAL_LOCATIONS:
            return False  # The deletion of the local copy relies on it.
        if candidate.is_backup and not await has_second_copy(store, index.commit):
            raise UnavailableError(f"the backup_archive has yet to get round {number}")
        if not await has_intact_blocks(store, index):
            store.record_damage(number)
            return False
        return not store.catalog.is_incomplete(number)  # Another read may have found a loss.
