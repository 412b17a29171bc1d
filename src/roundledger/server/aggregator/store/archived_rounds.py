"""The objects of one stripe's rounds in the archive: blocks of updates, and result files."""

from contextlib import suppress
from functools import partial

from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import NotFoundError
from roundledger.server.aggregator.store.archive import (
    ArchiveClient,
    decode_checked,
    encode_checked,
    map_objects,
)
from roundledger.server.aggregator.store.final_index import (
    PRUNED_LOCATIONS,
    SUM_LOCATIONS,
    FinalIndex,
    Location,
    RoundResult,
)
from roundledger.server.aggregator.store.records import Extent, StoredObject
from roundledger.server.aggregator.store.verified import (
    matches_digest,
    sum_verified_updates,
    verify_record,
    verify_sum,
)
from roundledger.server.aggregator.stripe import Stripe, StripeCommit
from roundledger.server.caching import LruCache, SingleFlight
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import StripeSum

# A round's updates are archived as objects of this size. Part of the stored format.
ARCHIVE_BLOCK_BYTES = 4 * MEBIBYTE
INDEX_OBJECT_NAME = "index"
# The index of a sum that was copied at finality, while the members still hold the updates.
EARLY_INDEX_OBJECT_NAME = "sum-index"
MAX_INDEX_BYTES = 16 * MEBIBYTE
# A client reads one archive object in several ranges.
MAX_CACHED_BLOCK_COUNT = 2


def format_block_name(location: Location, block_index: int) -> str:
    return f"{'sum-' if location in SUM_LOCATIONS else ''}{block_index:06}"


def format_delta_name(digest: Digest) -> str:
    return f"delta-{digest.hex()}"


def format_struck_name(update_digest: Digest) -> str:
    return f"struck-{update_digest.hex()}"


def build_result_objects(
    index: FinalIndex, result: RoundResult, index_name: str = INDEX_OBJECT_NAME
) -> dict[str, bytes]:
    """Return the archive's copy of a result file, by object name and in order of upload."""
    return {
        **{format_delta_name(digest): delta for digest, delta in result.deltas.items()},
        **{format_struck_name(digest): record for digest, record in result.struck.items()},
        index_name: encode_checked(index),
    }


def build_pruned_error(round_number: int) -> NotFoundError:
    return NotFoundError(
        f"the updates of round {round_number} were deleted after retention_rounds; "
        "re-execution reproduces them"
    )


class ArchivedRounds:
    def __init__(self, client: ArchiveClient, run_id: Digest, stripe: Stripe) -> None:
        self.client = client
        self._prefix = f"{run_id.hex()}/{stripe.directory}"
        self._stripe = stripe
        self._blocks: LruCache[Digest, bytes] = LruCache(MAX_CACHED_BLOCK_COUNT)
        self._block_reads: SingleFlight[Digest, bytes] = SingleFlight()

    def format_key(self, round_number: int, object_name: str) -> str:
        return f"{self._prefix}/{round_number:010}/{object_name}"

    def count_blocks(self, index: FinalIndex) -> int:
        return -(-index.count_content_bytes(self._stripe.payload_bytes) // ARCHIVE_BLOCK_BYTES)

    def clear_cache(self) -> None:
        self._blocks = LruCache(MAX_CACHED_BLOCK_COUNT)

    async def find_index(
        self, round_number: int, object_name: str = INDEX_OBJECT_NAME
    ) -> FinalIndex | None:
        """Return None unless the archive has an intact index of the round."""
        key = self.format_key(round_number, object_name)
        return decode_checked(await self.client.read_object(key, MAX_INDEX_BYTES), FinalIndex)

    async def find_any_index(self, round_number: int) -> FinalIndex | None:
        """Like `find_index`, but also for a round that awaits retention."""
        index = await self.find_index(round_number)
        return index or await self.find_index(round_number, EARLY_INDEX_OBJECT_NAME)

    async def infer_index(self, commit: StripeCommit) -> FinalIndex | None:
        """Replace a lost index by the blocks' own digests. Only the sum verifies those blocks."""
        digests = []
        for block_index in range(self.count_blocks(FinalIndex(commit, Location.ARCHIVED))):
            name = format_block_name(Location.ARCHIVED, block_index)
            info = await self.client.inspect_object(self.format_key(commit.round_number, name))
            digests.append(info.summary.digest if info else b"")
        if not any(digests):
            return None
        return FinalIndex(commit, Location.ARCHIVED, block_digests=tuple(digests))

    async def infer_sum_index(self, commit: StripeCommit) -> FinalIndex | None:
        """Like `infer_index`, for the blocks of a sum up to the first missing one."""
        digests: list[Digest] = []
        total_bytes = 0
        while total_bytes == len(digests) * ARCHIVE_BLOCK_BYTES:
            name = format_block_name(Location.ARCHIVED_SUM, len(digests))
            info = await self.client.inspect_object(self.format_key(commit.round_number, name))
            if info is None:
                break
            digests.append(info.summary.digest)
            total_bytes += info.summary.byte_count
        extents = (Extent(0, total_bytes),)
        return (
            FinalIndex(commit, Location.ARCHIVED_SUM, extents, tuple(digests)) if digests else None
        )

    async def find_pruned_index(self, index: FinalIndex) -> FinalIndex | None:
        """Return the archive's index if another member has pruned the updates of `index`."""
        if index.location in PRUNED_LOCATIONS:
            return None
        archived = await self.find_index(index.commit.round_number)
        is_pruned = archived and archived.location in PRUNED_LOCATIONS
        return archived if archived and is_pruned and archived.commit == index.commit else None

    async def delete_updates(self, commit: StripeCommit) -> None:
        block_indexes = range(self.count_blocks(FinalIndex(commit, Location.ARCHIVED)))
        names = (format_block_name(Location.ARCHIVED, item) for item in block_indexes)
        keys = [self.format_key(commit.round_number, name) for name in names]
        # With `archive_sums` they were never uploaded. The first block is deleted last.
        if any(await map_objects(self.client.inspect_object, keys[:1] + keys[-1:])):
            for part in keys[1:], keys[:1]:
                await map_objects(self.client.delete_object, part)

    async def find_delta(self, round_number: int, digest: Digest) -> bytes | None:
        key = self.format_key(round_number, format_delta_name(digest))
        delta = await self.client.read_object(key, self._stripe.delta_bytes)
        return delta if delta and await matches_digest(delta, digest) else None

    async def find_struck(self, header: SignedHeader) -> StoredObject | None:
        name = format_struck_name(header.body.update_digest)
        key = self.format_key(header.body.slot.round_number, name)
        if record := await self.client.read_object(key, self._stripe.record_bytes):
            with suppress(VerificationError):
                return await verify_record(self._stripe, header, record)
        return None

    async def read_content(self, index: FinalIndex, start: int, stop: int) -> bytes:
        block_indexes = range(start // ARCHIVE_BLOCK_BYTES, -(-stop // ARCHIVE_BLOCK_BYTES))

        async def load_block(block_index: int) -> bytes:
            digest = index.block_digests[block_index]
            return self._blocks.get(digest) or await self._block_reads.compute(
                digest, partial(self._read_block, index, block_index)
            )

        parts = []
        blocks = await map_objects(load_block, block_indexes)
        for block_index, block in zip(block_indexes, blocks, strict=True):
            self._blocks.put(index.block_digests[block_index], block)
            position = block_index * ARCHIVE_BLOCK_BYTES
            parts.append(block[max(0, start - position) : stop - position])
        return b"".join(parts)

    async def verify_blocks(self, index: FinalIndex) -> None:
        """Download every block. This raises like `read_verified`."""

        async def verify_block(block_index: int) -> None:
            await self._read_block(index, block_index)

        await map_objects(verify_block, range(len(index.block_digests)))

    async def _read_block(self, index: FinalIndex, block_index: int) -> bytes:
        name, digest = (
            format_block_name(index.location, block_index),
            index.block_digests[block_index],
        )
        return await self.read_verified(index, name, digest, ARCHIVE_BLOCK_BYTES)

    async def compute_sum(self, index: FinalIndex) -> StripeSum:
        """Return the verified sum of an archived round, without any file of this disk."""
        stripe, commit = self._stripe, index.commit
        if index.location in SUM_LOCATIONS:
            data = await self.read_content(
                index, 0, index.count_content_bytes(stripe.payload_bytes)
            )
            return await verify_sum(stripe, commit, data)
        return await sum_verified_updates(stripe, commit, partial(self.read_content, index))

    async def read_verified(
        self, index: FinalIndex, name: str, digest: Digest, max_bytes: int
    ) -> bytes:
        key = self.format_key(index.commit.round_number, name)
        data = await self.client.read_object(key, max_bytes)
        if data is None or not await matches_digest(data, digest):
            if await self.find_pruned_index(index):
                raise build_pruned_error(index.commit.round_number)
            self.client.record_loss(key, is_damaged=data is not None)
            raise DamagedRecordError(f"archive object {key} is missing or damaged")
        return data
