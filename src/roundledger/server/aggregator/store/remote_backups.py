"""The copies of one stripe's backups in the second bucket, which let a short disk evict its own.

A backup is stored as blocks. Its receipt follows once they have proved durable, and names their
versions. Any member can therefore check, without waiting, that the same writes are still there.
"""

import asyncio
from collections.abc import Sequence

from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER, Record
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.store.archive import (
    MAX_CONCURRENT_OBJECTS,
    ArchiveClient,
    ObjectInfo,
    decode_checked,
    encode_checked,
    map_objects,
)
from roundledger.server.aggregator.store.archived_rounds import ARCHIVE_BLOCK_BYTES, MAX_INDEX_BYTES
from roundledger.server.aggregator.store.backups import RangeReader
from roundledger.server.aggregator.store.durability import (
    STORE_CLOCK_RESOLUTION_MS,
    Durability,
    judge_durability,
    wait_for_durability,
)
from roundledger.server.aggregator.store.verified import matches_digest
from roundledger.server.aggregator.stripe import Stripe, StripeCommit
from roundledger.storage.disk import DamagedRecordError

RECEIPT_NAME = "receipt"


class BlockWrite(Record, frozen=True):
    digest: Digest
    byte_count: int
    version: str


class BackupReceipt(Record, frozen=True):
    commit: StripeCommit
    blocks: tuple[BlockWrite, ...]


def _describe_write(info: ObjectInfo) -> BlockWrite:
    return BlockWrite(info.summary.digest, info.summary.byte_count, info.version)


class RemoteBackups:
    def __init__(self, client: ArchiveClient, run_id: Digest, stripe: Stripe) -> None:
        self._client = client
        self._prefix = f"{run_id.hex()}/{stripe.directory}"
        self._durability_ms = stripe.settings.archive_durability_ms

    async def find_receipt(self, commit: StripeCommit, pause_ms: int = 0) -> BackupReceipt | None:
        """Return the receipt if its writes are still there. Wait `pause_ms` per request."""
        await asyncio.sleep(pause_ms / 1000)
        key = self._format_key(commit, RECEIPT_NAME)
        data = await self._client.read_object(key, MAX_INDEX_BYTES)
        receipt = decode_checked(data, BackupReceipt)
        if receipt is None or receipt.commit != commit:
            return None

        async def is_present(block_index: int) -> bool:
            await asyncio.sleep(pause_ms * min(len(receipt.blocks), MAX_CONCURRENT_OBJECTS) / 1000)
            info = await self._client.inspect_object(self._format_block_key(commit, block_index))
            return info is not None and _describe_write(info) == receipt.blocks[block_index]

        return receipt if all(await map_objects(is_present, range(len(receipt.blocks)))) else None

    async def upload_blocks(
        self, commit: StripeCommit, read_range: RangeReader
    ) -> list[ObjectInfo]:
        async def upload_block(start: int) -> ObjectInfo:
            key = self._format_block_key(commit, start // ARCHIVE_BLOCK_BYTES)
            part = await read_range(start, start + ARCHIVE_BLOCK_BYTES)
            return await self._client.ensure_object(key, bytes(part.data))

        total_bytes = (await read_range(0, 1)).total_bytes
        return await map_objects(upload_block, range(0, total_bytes, ARCHIVE_BLOCK_BYTES))

    async def write_receipt(self, commit: StripeCommit, blocks: Sequence[ObjectInfo]) -> None:
        """Wait until `blocks` are durable. Raise `UnavailableError` if one has changed."""

        async def confirm_block(block_index: int) -> None:
            key = self._format_block_key(commit, block_index)
            while True:
                current = await self._client.inspect_object(key)
                durability = judge_durability(blocks[block_index], current, self._durability_ms)
                if durability is Durability.DURABLE:
                    return
                if durability is Durability.CHANGED:
                    raise UnavailableError(f"backup object {key} changed before it was durable")
                await asyncio.sleep(STORE_CLOCK_RESOLUTION_MS / 1000)

        await wait_for_durability(self._durability_ms)
        await map_objects(confirm_block, range(len(blocks)))
        receipt = BackupReceipt(commit, tuple(map(_describe_write, blocks)))
        key = self._format_key(commit, RECEIPT_NAME)
        await self._client.ensure_object(key, encode_checked(receipt))

    async def delete_receipt(self, commit: StripeCommit) -> None:
        await self._client.delete_object(self._format_key(commit, RECEIPT_NAME))

    async def verify_block(self, receipt: BackupReceipt, block_index: int) -> bytes:
        """Return a block, or raise `DamagedRecordError`. The next copy then replaces it."""
        key = self._format_block_key(receipt.commit, block_index)
        data = await self._client.read_object(key, ARCHIVE_BLOCK_BYTES)
        if data is None or not await matches_digest(data, receipt.blocks[block_index].digest):
            self._client.record_loss(key, is_damaged=data is not None)
            raise DamagedRecordError(f"backup object {key} is missing or damaged")
        return data

    def open_reader(self, commit: StripeCommit, receipt: BackupReceipt | None) -> RangeReader:
        """Only the commit's sum verifies what is read. Recovery therefore needs no receipt."""
        size, latest = ARCHIVE_BLOCK_BYTES, dict[int, bytes]()

        async def read_block(block_index: int) -> bytes:
            if block_index in latest:
                return latest[block_index]
            if receipt is None:
                key = self._format_block_key(commit, block_index)
                return await self._client.read_object(key, size) or b""
            is_listed = block_index < len(receipt.blocks)
            return await self.verify_block(receipt, block_index) if is_listed else b""

        async def read_range(start: int, stop: int) -> ByteRange:
            nonlocal latest
            parts, block_indexes = [], range(start // size, -(-stop // size))
            # Only the first short block shows the end.
            for first in range(0, len(block_indexes), MAX_CONCURRENT_OBJECTS):
                batch = block_indexes[first : first + MAX_CONCURRENT_OBJECTS]
                for block_index, block in zip(
                    batch, await map_objects(read_block, batch), strict=True
                ):
                    latest, offset = {block_index: block}, block_index * size
                    parts.append(block[max(0, start - offset) : stop - offset])
                    if len(block) < size:
                        return ByteRange(memoryview(b"".join(parts)), offset + len(block))
            return ByteRange(memoryview(b"".join(parts)), MAX_INTEGER)

        return read_range

    def _format_block_key(self, commit: StripeCommit, block_index: int) -> str:
        return self._format_key(commit, f"{block_index:06}")

    def _format_key(self, commit: StripeCommit, name: str) -> str:
        return f"{self._prefix}/{commit.round_number:010}/backup-{name}"
