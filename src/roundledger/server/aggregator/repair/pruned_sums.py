"""Obtains and stores the sum that replaces a pruned round's updates."""

import asyncio
from contextlib import suppress

from roundledger.protocol.api.stripes import GET_SUM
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
from roundledger.server.aggregator.store.verified import verify_sum
from roundledger.server.aggregator.stripe import StripeCommit, split_buffer
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.framing import compute_checksum
from roundledger.storage.snapshot import replace_segment
from roundledger.training.aggregation import StripeSum


async def find_sum(store: StripeStore, peers: PeerGroup, commit: StripeCommit) -> StripeSum | None:
    """Return the sum from any copy, or None if neither the archive nor a reachable one has it."""

    async def download_sum(name: str) -> StripeSum:
        number, digest = commit.round_number, commit.result.aggregate
        # A peer also serves its backup. Adopting that would delete the archive's remaining updates.
        request = IndexRequest(store.stripe.index, RoundNumber(number))
        if (await peers.call(name, FETCH_INDEX, request)).location not in SUM_LOCATIONS:
            raise NotFoundError(f"{name} has not pruned round {number}")
        data = await peers.download_ranges(GET_SUM, number, digest, name)
        try:
            return await asyncio.to_thread(verify_sum, store.stripe, commit, data)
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
    if store.archive and not (archived or index):
        with suppress(UnavailableError):
            archived = await store.archive.infer_sum_index(commit)
    if archived and archived != index:
        with suppress(DamagedRecordError, UnavailableError):
            return await store.read_sum(archived)
    return None


async def write_sum(store: StripeStore, commit: StripeCommit, stripe_sum: StripeSum) -> FinalIndex:
    """Write the round's sum file and return its index, or raise `VerificationError`."""
    name = store.history.format_name(commit.round_number, Location.SUM)

    def write_file() -> tuple[Extent, ...]:
        data = stripe_sum.to_buffer()
        records = split_buffer(data, COMPACTED_RECORD_BYTES)
        # The checksums precede the verification, for the reason given in `store.verified`.
        checksums = [compute_checksum([record]) for record in records]
        verify_sum(store.stripe, commit, data)
        with replace_segment(store.disk, name) as segment:
            offsets = segment.append(records, checksums)
            segment.append([build_trailer(commit)])
        return tuple(map(Extent, offsets, map(len, records)))

    store.space.allocate_bytes(store.stripe.weights_bytes, SpaceUse.OLDEST_ROUND)
    return FinalIndex(commit, Location.SUM, await asyncio.to_thread(write_file))
