"""Obtains and stores the sum that replaces a pruned round's updates."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from roundledger.protocol.api.stripes import GET_SUM
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import MAX_INTEGER, Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.endpoints import FETCH_INDEX, IndexRequest
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.compaction import COMPACTED_RECORD_BYTES
from roundledger.server.aggregator.store.final_index import SUM_LOCATIONS, FinalIndex, Location
from roundledger.server.aggregator.store.history_store import build_trailer
from roundledger.server.aggregator.store.records import Extent
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.verified import check_sum, matches_digest, verify_sum
from roundledger.server.aggregator.stripe import StripeCommit, split_buffer
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.framing import compute_checksum
from roundledger.storage.snapshot import replace_segment
from roundledger.training.aggregation import StripeSum
from roundledger.training.sum_coding import encode_sum, is_compact


async def find_sum(
    store: StripeStore, peers: PeerGroup, commit: StripeCommit, *, needs_index: bool = False
) -> StripeSum | None:
    """Return the sum from any copy, or None if neither the archive nor a reachable one has it.

    With `needs_index`, only a pruned round's sum counts, and not one that was copied at finality.
    """

    async def download_sum(name: str) -> StripeSum:
        number, digest = commit.round_number, commit.result.aggregate
        # A peer also serves its backup. Adopting that would delete the archive's remaining updates.
        request = IndexRequest(store.stripe.index, RoundNumber(number))
        if (await peers.call(name, FETCH_INDEX, request)).location not in SUM_LOCATIONS:
            raise NotFoundError(f"{name} has not pruned round {number}")
        data = await peers.download_ranges(GET_SUM, number, digest, name)
        try:
            return await verify_sum(store.stripe, commit, data)
        except VerificationError as error:
            raise UnavailableError(str(error)) from error

    outage = None
    if index := await store.find_sum_index(commit):
        try:
            with suppress(DamagedRecordError):
                return await store.read_sum(index)
        except UnavailableError as error:
            outage = error
    with suppress(NotFoundError, UnavailableError):
        return await peers.try_members(peers.rotate_peers(commit.round_number), download_sum)
    if outage:
        raise outage
    archived = await store.find_archived_index(commit, Location.ARCHIVED_SUM)
    if store.archive and not (archived or index or needs_index):
        with suppress(UnavailableError):
            archived = await store.archive.infer_sum_index(commit)
    if archived and archived != index:
        with suppress(DamagedRecordError, UnavailableError):
            return await store.read_sum(archived)
    return await store.saved.find_sum(commit)


async def write_sum(store: StripeStore, commit: StripeCommit, stripe_sum: StripeSum) -> FinalIndex:
    """Write the round's sum file and return its index, or raise `VerificationError`."""
    data = await asyncio.to_thread(encode_sum, stripe_sum)
    verify_data = partial(check_sum, store.stripe, commit, data)
    return await _write_encoded_sum(store, commit, data, verify_data)


async def copy_backup_sum(store: StripeStore, commit: StripeCommit) -> FinalIndex | None:
    """Like `write_sum`, from a compact backup, which was verified when it was written."""

    async def read_backup() -> Buffer:
        return (await store.backups.read_range(commit, 0, MAX_INTEGER)).data

    async def verify_data() -> None:
        if not await matches_digest(
            data, await asyncio.to_thread(hash_object, await read_backup())
        ):
            raise VerificationError(f"the backup of round {commit.round_number} changed in memory")

    if not await store.backups.holds_sum(commit):
        return None
    with suppress(DamagedRecordError, VerificationError):
        if is_compact(data := await read_backup(), store.stripe.parameter_count):
            return await _write_encoded_sum(store, commit, data, verify_data)
    return None


async def _write_encoded_sum(
    store: StripeStore,
    commit: StripeCommit,
    data: Buffer,
    verify_data: Callable[[], Awaitable[object]],
) -> FinalIndex:
    name = store.history.format_name(commit.round_number, Location.SUM)
    records = split_buffer(data, COMPACTED_RECORD_BYTES)

    def write_file() -> tuple[Extent, ...]:
        with replace_segment(store.disk, name) as segment:
            offsets = segment.append(records, checksums)
            segment.append([build_trailer(commit)])
        return tuple(map(Extent, offsets, map(len, records)))

    store.space.allocate_bytes(len(data), SpaceUse.OLDEST_ROUND)
    # The checksums precede the verification, for the reason given in `store.verified`.
    checksums = await asyncio.to_thread(lambda: [compute_checksum([item]) for item in records])
    await verify_data()
    return FinalIndex(commit, Location.SUM, await asyncio.to_thread(write_file))
