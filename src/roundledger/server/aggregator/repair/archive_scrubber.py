"""Finds the objects of final rounds that the archive has lost."""

import asyncio
from contextlib import suppress
from random import Random
from typing import NoReturn

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.backups import count_spare_bytes, needs_backup
from roundledger.server.aggregator.repair.parities import build_parity, restore_parity
from roundledger.server.aggregator.repair.scrubber import (
    iterate_complete_rounds,
    wait_for_rate_limit,
)
from roundledger.server.aggregator.store.archive import summarize_object
from roundledger.server.aggregator.store.archived_rounds import (
    ARCHIVE_BLOCK_BYTES,
    ArchivedRounds,
    build_result_objects,
    format_block_name,
)
from roundledger.server.aggregator.store.catalog import (
    RoundEvent,
    RoundState,
    RoundTask,
)
from roundledger.server.aggregator.store.final_index import LOCAL_LOCATIONS, FinalIndex, Location
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.storage.disk import DamagedRecordError

# Objects are downloaded at random, so that a request transfers at most this many bytes on average.
MEAN_DOWNLOAD_BYTES = 64 * 1024


class ArchiveScrubber:
    def __init__(
        self, store: StripeStore, archive: ArchivedRounds, peers: PeerGroup, random: Random
    ) -> None:
        self._store = store
        self._archive = archive
        self._peers = peers
        self._random = random
        self._first_parity_round = MAX_INTEGER
        rate = store.stripe.settings.archive_scrub_requests_per_second
        self._pause_ms = 1000 * store.stripe.held_stripe_count // rate

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(self._store.stripe.settings.scrub_interval_ms / 1000)
            for round_number in iterate_complete_rounds(self._store, self._random):
                if self._store.catalog.get_state(round_number) is RoundState.SETTLED:
                    with suppress(*RECOVERABLE_ERRORS):
                        await self._scrub_round(round_number)

    async def _scrub_round(self, number: int) -> None:
        store = self._store
        index = await store.history.read_index(number)
        if index.location in LOCAL_LOCATIONS:
            return
        with suppress(UnavailableError):
            await self._scrub_remote_backup(index)
        async with store.history.lock_round(number):
            with suppress(UnavailableError):
                await restore_parity(store, self._peers, number)
        if index.location is Location.PRUNED and not await self._archive.find_index(number):
            # This proves no loss: release 0.2.0 may have pruned the round without an archive.
            store.catalog.apply_event(number, RoundEvent.UPLOAD_NEEDED)
            return
        total_bytes = index.count_content_bytes(store.stripe.payload_bytes)
        for block_index, digest in enumerate(index.block_digests):
            byte_count = min(ARCHIVE_BLOCK_BYTES, total_bytes - block_index * ARCHIVE_BLOCK_BYTES)
            name = format_block_name(index.location, block_index)
            if await self._is_lost(index, name, digest, byte_count):
                store.record_damage(number)
                return
        result = await store.history.read_result(number)
        for name, data in build_result_objects(index, result).items():
            digest = (await summarize_object(data)).digest
            if await self._is_lost(index, name, digest, len(data)):
                store.catalog.apply_event(number, RoundEvent.UPLOAD_NEEDED)
        if await store.history.find_parity(number):
            self._first_parity_round = min(self._first_parity_round, number)
        elif index.location is Location.ARCHIVED and total_bytes and self._may_add_parity(number):
            store.space.allocate_bytes(store.stripe.payload_bytes, SpaceUse.OPTIONAL)
            async with store.history.lock_round(number):
                await build_parity(store, index.commit)
            await wait_for_rate_limit(store.stripe, total_bytes)

    async def _scrub_remote_backup(self, index: FinalIndex) -> None:
        store, commit = self._store, index.commit
        has_content = index.location is not Location.PRUNED and needs_backup(store, commit)
        if not (has_content and (remote := store.remote_backups)):
            return
        with suppress(DamagedRecordError):
            if receipt := await remote.find_receipt(commit, self._pause_ms):
                for block_index, block in enumerate(receipt.blocks):
                    if self._draws_download(block.byte_count):
                        await remote.verify_block(receipt, block_index)
                return
        store.catalog.request_task(commit.round_number, RoundTask.UPLOAD_BACKUP)

    def _draws_download(self, byte_count: int) -> bool:
        return self._random.randrange(byte_count) < MEAN_DOWNLOAD_BYTES

    def _may_add_parity(self, number: int) -> bool:
        """Nothing evicts a parity, so it must not take the space that rounds need."""
        store, space, byte_count = self._store, self._store.space, self._store.stripe.payload_bytes
        if number > self._first_parity_round:
            return space.free_bytes - byte_count > space.count_required_bytes()
        # Release 0.2.0 may have archived the round, on a disk that was sized without parities.
        total_bytes = store.ledger.state.final_round * byte_count * store.stripe.held_stripe_count
        return store.stripe.settings.keep_backups and count_spare_bytes(store) >= 2 * total_bytes

    async def _is_lost(self, index: FinalIndex, name: str, digest: Digest, byte_count: int) -> bool:
        """An object that fails without being lost does not keep the others from being checked."""
        try:
            await self._verify_object(index, name, digest, byte_count)
        except DamagedRecordError:
            # This member's own pruner or repair may have replaced the object meanwhile.
            return index == await self._store.history.read_index(index.commit.round_number)
        except NotFoundError:  # Another member has pruned the round, so repair adopts the sum.
            self._store.record_damage(index.commit.round_number)
            raise
        except UnavailableError:
            return False
        return False

    async def _verify_object(
        self, index: FinalIndex, name: str, digest: Digest, byte_count: int
    ) -> None:
        key = self._archive.format_key(index.commit.round_number, name)
        await asyncio.sleep(self._pause_ms / 1000)
        if not self._draws_download(byte_count):
            info = await self._archive.client.inspect_object(key)
            if info and info.summary[:2] in ((digest, byte_count), (b"", byte_count)):
                return
        await self._archive.read_verified(index, name, digest, byte_count)
