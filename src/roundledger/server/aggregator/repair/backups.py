"""Keeps a backup of each archived round, because no re-execution reproduces a missed fake.

A short disk deletes the oldest backups instead of delaying rounds, and they are restored once it
has space again. See journal/archived-round-backups.md.
"""

import asyncio
from contextlib import suppress
from functools import partial
from random import Random
from typing import NoReturn

from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.endpoints import FETCH_BACKUP, BackupRead
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.scrubber import (
    iterate_complete_rounds,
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
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.storage.disk import DamagedRecordError, StorageError

EVICTION_INTERVAL_MS = 500
# Eviction starts this many rounds before the disk would delay a new one.
EVICTION_MARGIN_ROUNDS = 1


async def store_backup(store: StripeStore, index: FinalIndex) -> None:
    """Call before the local content that `index` names is deleted."""
    if _needs_backup(store, index.commit) and not await store.backups.has_backup(index.commit):
        # The disk may need the deletion, and `scrub_backups` tries again.
        with suppress(StorageError, VerificationError):
            await _copy_content(store, index)


async def restore_backup(store: StripeStore, peers: PeerGroup, commit: StripeCommit) -> None:
    """Copy a missing backup from a peer. Raise `UnavailableError` unless a majority answers."""
    if _may_restore(store, commit) and not await store.backups.has_backup(commit):
        with suppress(StorageError):
            await peers.search_majority(partial(_copy_from_peer, store, peers, commit))


async def scrub_backups(store: StripeStore, peers: PeerGroup, random: Random) -> NoReturn:
    """Replace each missing or damaged backup, from a peer or else from the archive."""
    while True:
        await asyncio.sleep(store.stripe.settings.scrub_interval_ms / 1000)
        for round_number in iterate_complete_rounds(store, random):
            byte_count = 0
            with suppress(*RECOVERABLE_ERRORS):
                byte_count = await _scrub_backup(store, peers, round_number)
            await wait_for_rate_limit(store.stripe, byte_count)


async def evict_backups(store: StripeStore) -> NoReturn:
    while True:
        await asyncio.sleep(EVICTION_INTERVAL_MS / 1000)
        required_bytes = store.space.count_required_bytes(EVICTION_MARGIN_ROUNDS)
        if store.space.free_bytes < required_bytes:
            with suppress(*RECOVERABLE_ERRORS):
                # `space.free_bytes` is also 0 after a failed measurement.
                free_bytes = await asyncio.to_thread(store.disk.get_free_bytes)
                if free_bytes < required_bytes:
                    byte_count = required_bytes - free_bytes
                    await store.backups.evict_oldest(byte_count, partial(_may_evict, store))


async def _may_evict(store: StripeStore, round_number: int) -> bool:
    """Require intact blocks in the archive, and no proved fake. A loss or an outage raises."""
    advised_rounds: set[int] = {item.slot.round_number for item in store.ledger.state.advisories}
    archive = store.archive
    if not archive or round_number in store.incomplete_rounds or round_number in advised_rounds:
        return False
    index = await store.history.read_index(round_number)
    for block_index, digest in enumerate(index.block_digests):
        name = format_block_name(index.location, block_index)
        try:
            await archive.read_verified(index, name, digest, ARCHIVE_BLOCK_BYTES)
        except (DamagedRecordError, NotFoundError):
            store.record_damage(round_number)
            raise
    return True


def _needs_backup(store: StripeStore, commit: StripeCommit) -> bool:
    has_updates = commit.update_count > 0 and store.has_plausible_count(commit)
    return store.stripe.settings.keep_backups and has_updates


def _may_restore(store: StripeStore, commit: StripeCommit) -> bool:
    """Leave space for the history bound, or each backlog would evict what was just restored."""
    state, space = store.ledger.state, store.space
    margin_rounds = max(EVICTION_MARGIN_ROUNDS + 1, state.policy.history_bound - len(state.rounds))
    spare_bytes = space.free_bytes - space.count_required_bytes(margin_rounds)
    return _needs_backup(store, commit) and spare_bytes >= store.backups.estimate_bytes(commit)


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
    if not (has_backup or _may_restore(store, commit)):
        return 0
    async with store.history.lock_round(round_number):
        with suppress(UnavailableError):
            if await peers.search_majority(partial(_copy_from_peer, store, peers, commit)):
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


async def _copy_from_peer(
    store: StripeStore, peers: PeerGroup, commit: StripeCommit, name: str
) -> bool:
    fields = store.stripe.index, RoundNumber(commit.round_number), commit.result.aggregate

    async def read_range(start: int, stop: int) -> ByteRange:
        request = BackupRead(*fields, offset=start, max_bytes=stop - start)
        return await peers.call(name, FETCH_BACKUP, request)

    with suppress(NotFoundError, VerificationError):
        await read_range(0, 1)  # A peer without the backup must cost no allocation.
        await _write_backup(store, commit, read_range)
        return True
    return False


async def _write_backup(store: StripeStore, commit: StripeCommit, read_range: RangeReader) -> None:
    store.space.allocate_bytes(store.backups.estimate_bytes(commit), SpaceUse.OPTIONAL)
    await store.backups.write_backup(commit, read_range)
