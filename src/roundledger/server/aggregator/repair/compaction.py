"""Writes a final round's accepted payloads to one file, from whichever copies have them."""

import asyncio
from contextlib import suppress

from roundledger.protocol.api.stripes import GET_UPDATES, UpdatesRead
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.records import Extent
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit, split_buffer
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.storage.disk import StorageError
from roundledger.storage.framing import compute_checksum
from roundledger.storage.segment import SegmentFile
from roundledger.training.aggregation import StripeSum

# A read verifies whole records, so this bounds the extra bytes that a range costs.
COMPACTED_RECORD_BYTES = 256 * 1024


class LostUpdatesError(UnavailableError):
    """Neither this disk, the archive nor a reachable member has some updates."""

    def __init__(self, update_indexes: list[int]) -> None:
        super().__init__(f"no reachable copy has {len(update_indexes)} of its updates")
        # Into the round's headers.
        self.update_indexes = update_indexes


async def write_compacted(
    store: StripeStore, peers: PeerGroup, commit: StripeCommit, name: str
) -> tuple[Extent, ...]:
    """Write the file `name`, whose payloads have the commit's sum, and return their extents."""
    store.space.allocate_bytes(
        commit.update_count * store.stripe.payload_bytes, SpaceUse.OLDEST_ROUND
    )
    try:
        # The sum does not show which copy was wrong, so each source comes first once.
        for attempt_index in range(len(peers.member_names)):
            with suppress(VerificationError):
                return await _Compaction(store, peers, commit, attempt_index).write_file(name)
            store.wrong_value_count += 1
        raise VerificationError(
            f"no copy of the updates of round {commit.round_number} has its aggregate digest"
        )
    except RECOVERABLE_ERRORS:
        # A partial file would keep a full disk full.
        await asyncio.to_thread(store.disk.delete_file, name)
        raise


class _Compaction:
    def __init__(
        self, store: StripeStore, peers: PeerGroup, commit: StripeCommit, attempt_index: int
    ) -> None:
        self._store = store
        self._peers = peers
        self._commit = commit
        self._attempt_index = attempt_index
        self._sum = StripeSum(store.stripe.recipe, store.stripe.index)

    async def write_file(self, name: str) -> tuple[Extent, ...]:
        disk, stripe = self._store.disk, self._store.stripe
        extents: list[Extent] = []
        lost_indexes: list[int] = []
        await asyncio.to_thread(disk.delete_file, name)
        with await asyncio.to_thread(SegmentFile, disk, name, create=True) as segment:
            for start, stop in stripe.list_batch_ranges(self._commit):
                if (data := await self._obtain_updates(start, stop)) is None:
                    size = stripe.payload_bytes
                    lost_indexes += range(start // size, stop // size)
                elif not lost_indexes:
                    extents += await asyncio.to_thread(self._append_batch, segment, data)
            if lost_indexes:
                raise LostUpdatesError(lost_indexes)
            await asyncio.to_thread(segment.sync)
        if await asyncio.to_thread(self._sum.compute_digest) != self._commit.result.aggregate:
            raise VerificationError(f"the sum of {name} differs from the commit")
        return tuple(extents)

    def _append_batch(self, segment: SegmentFile, data: Buffer) -> list[Extent]:
        """The checksums precede the sum, for the reason given in `store.verified`."""
        stripe, records = self._store.stripe, split_buffer(data, COMPACTED_RECORD_BYTES)
        checksums = [compute_checksum([record]) for record in records]
        payloads = split_buffer(data, stripe.payload_bytes)
        for payload in payloads:  # The sum ignores wrong padding.
            stripe.update_codec.validate(payload, stripe.parameter_count, stripe.recipe.norm_cap)
        self._sum.add_payloads(payloads)
        return list(map(Extent, segment.append(records, checksums), map(len, records)))

    async def _obtain_updates(self, start: int, stop: int) -> Buffer | None:
        """Return None if the updates seem lost. An outage of the archive does not mean that."""
        peers, commit, outage = self._peers, self._commit, None
        if self._attempt_index == 0:
            try:
                with suppress(StorageError, NotFoundError):
                    return await self._store.read_updates(commit, start, stop)
            except UnavailableError as error:
                outage = str(error)
        request = UpdatesRead(
            self._store.stripe.index,
            RoundNumber(commit.round_number),
            commit.result.aggregate,
            commit.seal_index,
            offset=start,
            max_bytes=stop - start,
        )
        names = peers.rotate_peers(commit.round_number + self._attempt_index)
        with suppress(RequestError):
            reply = await peers.try_members(names, lambda n: peers.call(n, GET_UPDATES, request))
            return reply.data
        if outage:
            raise UnavailableError(outage)
        return None
