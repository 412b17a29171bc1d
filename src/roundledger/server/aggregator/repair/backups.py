"""Keeps a backup of each archived round, because no re-execution reproduces a missed fake.

A short disk deletes the oldest backups instead of delaying rounds, and they are restored once it
has space again. See journal/archived-round-backups.md.
"""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress
from functools import partial
from random import Random
from typing import NamedTuple, NoReturn

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.endpoints import FETCH_BACKUP, BackupRead
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.scrubber import (
    iterate_scrubbed_rounds,
    wait_for_rate_limit,
)
from roundledger.server.aggregator.store.archived_rounds import (
    ARCHIVE_BLOCK_BYTES,
    format_block_name,
)
from roundledger.server.aggregator.store.backups import RangeReader
from roundledger.server.aggregator.store.final_index import (
    ARCHIVED_LOCATIONS,
    SUM_LOCATIONS,
    FinalIndex,
)
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, BackoffError, RetrySchedule
from roundledger.storage.disk import DamagedRecordError, StorageError

EVICTION_INTERVAL_MS = 500
EVICTION_RETRY_DELAY_MS = 5_000
# Rounds that keep failing precede the others at most this often.
FAILURE_RESET_INTERVAL_MS = 60_000
# Eviction starts this many rounds before the disk would delay a new one.
EVICTION_MARGIN_ROUNDS = 1


async def store_backup(store: StripeStore, index: FinalIndex) -> None:
    """Call before the local content that `index` names is deleted."""
    if _needs_backup(store, index.commit) and not await store.backups.has_backup(index.commit):
        # The disk may need the deletion, and `scrub_backups` tries again.
        with suppress(StorageError, VerificationError):
            await _copy_content(store, index)


async def restore_backup(store: StripeStore, peers: PeerGroup, index: FinalIndex) -> None:
    """Copy a missing backup from a peer. Raise `UnavailableError` unless a majority answers.

    A short disk omits only a backup that it could evict, and raises if another does not fit.
    """
    commit = index.commit
    if not _needs_backup(store, commit) or await store.backups.has_backup(commit):
        return
    if await _may_restore(store, commit):
        with suppress(StorageError):
            await _copy_from_group(store, peers, commit)
            return
    is_offered = await peers.search_majority(partial(_has_peer_backup, store, peers, commit))
    if is_offered and not await has_intact_blocks(store, index):
        await _copy_from_group(store, peers, commit)


async def ensure_backup(store: StripeStore, peers: PeerGroup, commit: StripeCommit) -> bool:
    """Return whether this disk has, or could copy, an intact backup of an irreparable round."""
    if commit.round_number in store.sum_only_rounds:  # The scrubber verifies it from then on.
        is_held = await store.backups.has_backup(commit)
    else:
        is_held = await store.backups.find_sum(commit) is not None
    if is_held:
        return True
    store.sum_only_rounds.discard(commit.round_number)
    return _needs_backup(store, commit) and await _copy_from_group(store, peers, commit)


async def scrub_backups(
    store: StripeStore,
    peers: PeerGroup,
    random: Random,
    scrub_copies: Callable[[int], Awaitable[None]],
) -> NoReturn:
    """Replace each missing or damaged backup, from a peer or else from the archive."""
    while True:
        await asyncio.sleep(store.stripe.settings.scrub_interval_ms / 1000)
        for round_number in iterate_scrubbed_rounds(store, random):
            byte_count = 0
            with suppress(*RECOVERABLE_ERRORS):
                byte_count = await _scrub_backup(store, peers, round_number)
            await wait_for_rate_limit(store.stripe, byte_count)
            with suppress(*RECOVERABLE_ERRORS):
                await scrub_copies(round_number)


class _Candidate(NamedTuple):
    round_number: int
    # False for the round's copies of updates that read removed data.
    is_backup: bool


class BackupEvictor:
    """Deletes backups while the disk is short. See journal/blocked-evictions.md."""

    def __init__(self, store: StripeStore, on_copies_evicted: Callable[[int], None]) -> None:
        self._store = store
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
                with suppress(*RECOVERABLE_ERRORS):
                    # `space.free_bytes` is also 0 after a failed measurement.
                    free_bytes = await asyncio.to_thread(store.disk.get_free_bytes)
                    await self._free_bytes(required_bytes - free_bytes)

    async def _free_bytes(self, byte_count: int) -> None:
        async with aclosing(self._iterate_candidates()) as candidates:
            while byte_count > 0 and (candidate := await anext(candidates, None)):
                try:
                    if await self._may_evict(candidate.round_number):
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

    async def _may_evict(self, number: int) -> bool:
        store = self._store
        if number in store.incomplete_rounds:
            return False
        if not await has_intact_blocks(store, await store.history.read_index(number)):
            store.record_damage(number)
            return False
        return number not in store.incomplete_rounds  # Another read may have found a loss.


async def has_intact_blocks(store: StripeStore, index: FinalIndex) -> bool:
    """Download the round's archived blocks. An outage raises `UnavailableError`."""
    if store.archive:
        with suppress(DamagedRecordError, NotFoundError):
            for block_index, digest in enumerate(index.block_digests):
                name = format_block_name(index.location, block_index)
                await store.archive.read_verified(index, name, digest, ARCHIVE_BLOCK_BYTES)
            return True
    return False


def _needs_backup(store: StripeStore, commit: StripeCommit) -> bool:
    has_updates = commit.update_count > 0 and store.has_plausible_count(commit)
    return store.stripe.settings.keep_backups and has_updates


def count_spare_bytes(store: StripeStore) -> int:
    """Leave space for the history bound, or each backlog would evict what was just restored."""
    state, space = store.ledger.state, store.space
    margin_rounds = max(EVICTION_MARGIN_ROUNDS + 1, state.policy.history_bound - len(state.rounds))
    return space.free_bytes - space.count_required_bytes(margin_rounds)


async def _may_restore(store: StripeStore, commit: StripeCommit) -> bool:
    """Require spare space, or copies of single updates that the backup can displace."""
    if count_spare_bytes(store) >= store.backups.estimate_bytes(commit):
        return True
    if store.space.free_bytes >= store.space.count_required_bytes(EVICTION_MARGIN_ROUNDS):
        files = store.backups.kept_update_files
        async with aclosing(files.iterate_rounds(store.ledger.state.final_round)) as numbers:
            async for number in numbers:
                if number not in store.incomplete_rounds:
                    return True
    return False


async def _scrub_backup(store: StripeStore, peers: PeerGroup, round_number: int) -> int:
    """Return roughly how many bytes were read."""
    index = await store.history.read_index(round_number)
    commit = index.commit
    if index.location not in ARCHIVED_LOCATIONS or not _needs_backup(store, commit):
        return 0
    byte_count = store.backups.estimate_bytes(commit)
    has_backup = await store.backups.has_backup(commit)
    if has_backup and await store.backups.find_sum(commit):
        return byte_count
    store.sum_only_rounds.discard(round_number)
    if round_number in store.irreparable_rounds:  # Its repair calls `ensure_backup`.
        return byte_count
    if not (has_backup or await _may_restore(store, commit)):
        return 0
    async with store.history.lock_round(round_number):
        with suppress(UnavailableError):
            if await _copy_from_group(store, peers, commit):
                return byte_count
        if index == await store.history.read_index(round_number):
            await _copy_content(store, index)
    return index.count_content_bytes(store.stripe.payload_bytes)


async def _copy_content(store: StripeStore, index: FinalIndex) -> None:
    commit, total_bytes = index.commit, index.count_content_bytes(store.stripe.payload_bytes)
    sum_data = None
    if store.backups.uses_sum(commit) and index.location not in SUM_LOCATIONS:
        sum_data = await asyncio.to_thread((await store.compute_sum(commit)).to_buffer)

    async def read_range(start: int, stop: int) -> ByteRange:
        if sum_data is not None:
            return ByteRange(sum_data[start:stop], len(sum_data))
        data = await store.history.read_content(index, start, min(stop, total_bytes))
        return ByteRange(memoryview(data), total_bytes)

    await _write_backup(store, commit, read_range)


async def _copy_from_group(store: StripeStore, peers: PeerGroup, commit: StripeCommit) -> bool:
    async def copy_from_peer(name: str) -> bool:
        # A peer without the backup must cost no allocation.
        if await _has_peer_backup(store, peers, commit, name):
            read_range = partial(_fetch_range, store, peers, commit, name)
            with suppress(NotFoundError, VerificationError):
                await _write_backup(store, commit, read_range)
                return True
        return False

    return bool(await peers.search_majority(copy_from_peer))


async def _has_peer_backup(
    store: StripeStore, peers: PeerGroup, commit: StripeCommit, name: str
) -> bool:
    with suppress(NotFoundError):
        await _fetch_range(store, peers, commit, name, 0, 1)
        return True
    return False


async def _fetch_range(
    store: StripeStore, peers: PeerGroup, commit: StripeCommit, name: str, start: int, stop: int
) -> ByteRange:
    fields = store.stripe.index, RoundNumber(commit.round_number), commit.result.aggregate
    request = BackupRead(*fields, offset=start, max_bytes=stop - start)
    return await peers.call(name, FETCH_BACKUP, request)


async def _write_backup(store: StripeStore, commit: StripeCommit, read_range: RangeReader) -> None:
    store.space.allocate_bytes(store.backups.estimate_bytes(commit), SpaceUse.OPTIONAL)
    await store.backups.write_backup(commit, read_range)
