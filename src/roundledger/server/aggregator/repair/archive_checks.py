"""The scrubber's checks of a final round's objects in the archive and in the second bucket."""

import asyncio
from contextlib import suppress
from random import Random

from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.repair.backups import needs_backup
from roundledger.server.aggregator.repair.scrubber import MEAN_DOWNLOAD_BYTES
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
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.storage.disk import DamagedRecordError


class ArchiveChecks:
    def __init__(self, store: StripeStore, archive: ArchivedRounds, random: Random) -> None:
        self._store = store
        self._archive = archive
        self._random = random
        rate = store.stripe.settings.archive_scrub_requests_per_second
        self._pause_ms = 1000 * store.stripe.held_stripe_count // rate

    async def check_round(self, number: int) -> None:
        store = self._store
        if store.catalog.get_state(number) is not RoundState.SETTLED:
            return
        index = await store.history.read_index(number)
        if index.location in LOCAL_LOCATIONS:
            return
        with suppress(UnavailableError):
            await self._check_remote_backup(index)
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

    async def _check_remote_backup(self, index: FinalIndex) -> None:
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
