"""Keeps a backup of each archived round, because no re-execution reproduces a missed fake.

A short disk goes without a backup only if `has_second_copy`, and restores it once it has space
again. See journal/archived-round-backups.md and journal/second-bucket.md.
"""

import asyncio
from contextlib import aclosing, suppress
from functools import partial
from random import Random

from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.encoding import MEBIBYTE, Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.endpoints import FETCH_BACKUP, BackupRead
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.scrubber import (
    wait_for_rate_limit,
)
from roundledger.server.aggregator.store.backups import RangeReader
from roundledger.server.aggregator.store.catalog import (
    RoundEvent,
    RoundState,
    RoundTask,
)
from roundledger.server.aggregator.store.final_index import (
    ARCHIVED_LOCATIONS,
    SUM_LOCATIONS,
    FinalIndex,
)
from roundledger.server.aggregator.store.space import EVICTION_MARGIN_ROUNDS, SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.sums import SumStore
from roundledger.server.aggregator.store.verified import verify_sum
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.training.sum_coding import encode_sum, is_compact

# The scrubber reads a large backup's checksums. At random it also checks the sum, which alone shows
# a truncation, so that a check decodes this much on average.
MEAN_SUMMED_BYTES = 16 * MEBIBYTE


async def store_backup(store: StripeStore, peers: PeerGroup, index: FinalIndex) -> None:
    """Raise unless the local content that `index` names may be deleted."""
    commit = index.commit
    if not needs_backup(store, commit):
        return
    _request_second_copy(store, peers, commit.round_number)
    if await store.backups.has_backup(commit):
        return
    try:
        # Without eviction, only replacing a round by its backup frees space, so that may use any.
        if may_evict_backups(store):
            _allocate_backup(store, commit)
        await store.backups.write_backup(commit, await open_backup_content(store, index))
    except VerificationError:
        store.record_damage(commit.round_number)
        raise
    except StorageError:
        if not await has_second_copy(store, commit):
            raise


def _request_second_copy(store: StripeStore, peers: PeerGroup, round_number: int) -> None:
    if store.remote_backups and not peers.get_rank(round_number):
        store.catalog.request_task(round_number, RoundTask.UPLOAD_BACKUP)


async def restore_backup(store: StripeStore, peers: PeerGroup, index: FinalIndex) -> None:
    """Copy a missing backup from a peer. Raise `UnavailableError` unless a majority answers.

    A short disk omits only a backup that it could evict, and raises if another does not fit.
    """
    commit = index.commit
    if not needs_backup(store, commit) or await store.backups.has_backup(commit):
        return
    if await _may_restore(store, commit):
        with suppress(StorageError):
            await _copy_from_group(store, peers, commit)
            return
    is_offered = await peers.search_majority(partial(_has_peer_backup, store, peers, commit))
    if is_offered and not (
        await has_second_copy(store, commit) and await has_intact_blocks(store, index)
    ):
        await _copy_from_group(store, peers, commit)


async def ensure_backup(store: StripeStore, peers: PeerGroup, commit: StripeCommit) -> bool:
    """Return whether this disk has, or could copy, an intact backup of an irreparable round."""
    if store.catalog.get_state(commit.round_number) is RoundState.SUM_ONLY:
        # The scrubber verifies it from then on.
        is_held = await store.backups.has_backup(commit)
    else:
        is_held = await store.backups.is_intact(commit)
    if is_held:
        return True
    store.catalog.apply_event(commit.round_number, RoundEvent.SUM_LOST)
    if not needs_backup(store, commit):
        return False
    try:
        # A peer restores a backup of updates itself, and then serves them.
        is_sum = await store.backups.is_sum_sufficient(commit)
        if is_sum and await _copy_from_group(store, peers, commit):
            return True
    except UnavailableError:
        if not store.remote_backups:
            raise
    return await _copy_from_bucket(store, commit)


async def back_up_archived_sum(store: StripeStore, commit: StripeCommit) -> None:
    """Copy the sum that was archived at finality, from which an incomplete round is derived."""
    if not store.archive or await store.backups.has_backup(commit):
        return
    with suppress(*RECOVERABLE_ERRORS):  # The round's next failure repeats this.
        if index := await store.archive.infer_sum_index(commit):
            byte_count = index.count_content_bytes(store.stripe.payload_bytes)
            store.space.allocate_bytes(byte_count, SpaceUse.OLDEST_ROUND)
            data = await store.archive.read_content(index, 0, byte_count)
            await store.backups.write_backup(commit, _open_bytes(data))


def may_evict_backups(store: StripeStore) -> bool:
    return bool(store.remote_backups) or store.stripe.settings.is_archive_replicated


async def has_second_copy(store: StripeStore, commit: StripeCommit) -> bool:
    """Return whether a round outlives the archive's loss of it without this disk.

    This downloads the second bucket's copy, and requests a new one if that is not intact.
    """
    if (remote := store.remote_backups) is None:
        return may_evict_backups(store)
    if receipt := await remote.find_receipt(commit):
        try:
            await store.backups.verify_content(commit, remote.open_reader(commit, receipt))
            return True
        except (DamagedRecordError, VerificationError):
            await remote.delete_receipt(commit)
    store.catalog.request_task(commit.round_number, RoundTask.UPLOAD_BACKUP)
    return False


async def open_backup_content(store: StripeStore, index: FinalIndex) -> RangeReader:
    """Return a reader of the round's backup, which is computed from what `index` names."""
    commit, total_bytes = index.commit, index.count_content_bytes(store.stripe.payload_bytes)
    if index.location not in SUM_LOCATIONS and await store.backups.is_sum_sufficient(commit):
        return _open_bytes(await asyncio.to_thread(encode_sum, await store.compute_sum(commit)))

    async def read_range(start: int, stop: int) -> ByteRange:
        data = await store.history.read_content(index, start, min(stop, total_bytes))
        return ByteRange(memoryview(data), total_bytes)

    return read_range


async def has_intact_blocks(store: StripeStore, index: FinalIndex) -> bool:
    """Download the round's archived blocks. An outage raises `UnavailableError`."""
    if store.archive:
        with suppress(DamagedRecordError, NotFoundError):
            await store.archive.verify_blocks(index)
            return True
    return False


def needs_backup(store: StripeStore, commit: StripeCommit) -> bool:
    has_updates = commit.update_count > 0 and store.has_plausible_count(commit)
    return store.stripe.settings.keep_backups and has_updates


async def _may_restore(store: StripeStore, commit: StripeCommit) -> bool:
    """Require spare space, or copies of single updates that the backup can displace."""
    if not may_evict_backups(store):
        return True
    if store.space.count_spare_bytes() >= store.backups.estimate_bytes(commit):
        return True
    if store.space.free_bytes >= store.space.count_required_bytes(EVICTION_MARGIN_ROUNDS):
        files = store.backups.kept_update_files
        async with aclosing(files.iterate_rounds(store.ledger.state.final_round)) as numbers:
            async for number in numbers:
                if not store.catalog.is_incomplete(number):
                    return True
    return False


def _open_bytes(data: Buffer) -> RangeReader:
    async def read_range(start: int, stop: int) -> ByteRange:
        return ByteRange(memoryview(data)[start:stop], len(data))

    return read_range


async def back_up_stored_sum(
    store: StripeStore, peers: PeerGroup, sums: SumStore, pacer: BulkPacer, round_number: int
) -> None:
    """Use the sum that was kept for rollbacks. Without it, the updates are added again later."""
    try:
        # A round that was summed again can be final before its new sum is stored.
        await pacer.wait_for_distribution()
        await sums.replace_abandoned_sum(await store.load_commit(round_number))
        # The archiver holds that lock during its requests, and screens need the bulk steps.
        async with store.history.lock_round(round_number), pacer.schedule_bulk_step():
            commit = (await store.history.read_index(round_number)).commit
            is_due = sums.holds(commit) and not await store.backups.has_backup(commit)
            if is_due and await store.backups.is_sum_sufficient(commit):
                data = await sums.read_encoded(commit)
                # Release 0.3.0 stored the plain form, and members compare their backups' bytes.
                if data and not is_compact(data, store.stripe.parameter_count):
                    stripe_sum = await verify_sum(store.stripe, commit, data)
                    data = bytes(await asyncio.to_thread(encode_sum, stripe_sum))
                    del stripe_sum
                if data:
                    store.space.allocate_bytes(len(data), SpaceUse.OPTIONAL)
                    await store.backups.write_backup(commit, _open_bytes(data))
    finally:
        _request_second_copy(store, peers, round_number)
        store.catalog.finish_task(round_number, RoundTask.BACK_UP_SUM)
        store.changes.notify()


async def check_backup(store: StripeStore, random: Random, round_number: int) -> None:
    index = await store.history.read_index(round_number)
    commit = index.commit
    if index.location not in ARCHIVED_LOCATIONS or not needs_backup(store, commit):
        return
    has_backup = await store.backups.has_backup(commit)
    byte_count = store.backups.estimate_bytes(commit)
    if has_backup and random.randrange(byte_count) >= MEAN_SUMMED_BYTES:
        with suppress(DamagedRecordError):
            await wait_for_rate_limit(store.stripe, await store.backups.scan_records(commit))
            return
    if not (has_backup and await store.backups.is_intact(commit)):
        store.catalog.apply_event(round_number, RoundEvent.SUM_LOST)
        # The repair of an irreparable round calls `ensure_backup`.
        is_irreparable = store.catalog.is_irreparable(round_number)
        if not is_irreparable and (has_backup or await _may_restore(store, commit)):
            store.catalog.request_task(round_number, RoundTask.RESTORE_BACKUP)
    if has_backup:
        await wait_for_rate_limit(store.stripe, byte_count)


async def replace_backup(store: StripeStore, peers: PeerGroup, round_number: int) -> None:
    """Copy it from a peer, or else from the archive. After a failure, the scrubber asks again."""
    store.catalog.finish_task(round_number, RoundTask.RESTORE_BACKUP)
    async with store.history.lock_round(round_number):
        index = await store.history.read_index(round_number)
        commit, byte_count = index.commit, store.backups.estimate_bytes(index.commit)
        if await store.backups.is_intact(commit):
            return
        # The rounds that were requested before this one may have taken the space.
        if not (await store.backups.has_backup(commit) or await _may_restore(store, commit)):
            return
        is_copied = False
        with suppress(UnavailableError):
            is_copied = await _copy_from_group(store, peers, commit)
        if not is_copied:
            _allocate_backup(store, commit)
            await store.backups.write_backup(commit, await open_backup_content(store, index))
            byte_count = index.count_content_bytes(store.stripe.payload_bytes)
    await wait_for_rate_limit(store.stripe, byte_count)


def _allocate_backup(store: StripeStore, commit: StripeCommit) -> None:
    store.space.allocate_bytes(store.backups.estimate_bytes(commit), SpaceUse.OPTIONAL)


async def _copy_from_bucket(store: StripeStore, commit: StripeCommit) -> bool:
    if remote := store.remote_backups:
        read_range = remote.open_reader(commit, None)
        # A bucket without the backup must cost no allocation.
        if (await read_range(0, 1)).data:
            with suppress(VerificationError):
                await _write_backup(store, commit, read_range)
                return True
    return False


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
    _allocate_backup(store, commit)
    await store.backups.write_backup(commit, read_range)
