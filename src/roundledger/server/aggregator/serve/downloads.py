"""Serves one stripe's weights, deltas and updates by digest."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from roundledger.concurrency import TaskScope
from roundledger.protocol.api.stripes import ByteRange, ObjectRead, RangeRead, UpdatesRead
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER, Buffer
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.serve.weights import WeightsBuilder
from roundledger.server.aggregator.store.catalog import (
    RoundState,
)
from roundledger.server.aggregator.store.records import parse_record
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import Stripe, StripeCommit
from roundledger.server.caching import SingleFlight
from roundledger.server.fair_queues import FairSemaphore
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import serialize_weights


def resolve_range(request: RangeRead, total_bytes: int) -> tuple[int, int]:
    start = min(request.offset, total_bytes)
    return start, min(total_bytes, start + (request.max_bytes or total_bytes))


def select_range(request: RangeRead, data: Buffer, *, is_permanent: bool = True) -> ByteRange:
    start, stop = resolve_range(request, len(data))
    return ByteRange(memoryview(data)[start:stop], len(data), is_permanent)


def select_state_range(stripe: Stripe, request: RangeRead, data: Buffer) -> ByteRange:
    """A large stripe's range is a copy. A view would keep the whole array for a slow reader."""
    reply = select_range(request, data)
    return replace(reply, data=memoryview(bytes(reply.data))) if stripe.holds_one_state else reply


class DownloadHandler:
    def __init__(
        self,
        store: StripeStore,
        peers: PeerGroup,
        pacer: BulkPacer,
        deriver: Deriver,
        weights: WeightsBuilder,
        update_permits: FairSemaphore,
        delta_permits: FairSemaphore,
        archive_permits: FairSemaphore,
    ) -> None:
        self._store = store
        self._peers = peers
        self._pacer = pacer
        self._deriver = deriver
        self._weights = weights
        self._update_permits = update_permits
        self._delta_permits = delta_permits
        self._archive_permits = archive_permits
        self._delta_reads: SingleFlight[Digest, Buffer] = SingleFlight()

    async def get_weights(self, request: ObjectRead) -> ByteRange:
        values = self._weights.find_weights(request.digest)
        if values is None:
            commit = await self._resolve_commit(request, lambda result: result.weights)
            await self._deriver.wait_for_commit(commit)
            values = await self._weights.obtain_weights(commit)
        reply = select_state_range(self._store.stripe, request, serialize_weights(values))
        self._weights.record_reply(request.digest, is_whole=len(reply.data) == reply.total_bytes)
        return reply

    async def get_delta(self, request: ObjectRead) -> ByteRange:
        store, digest = self._store, request.digest
        with self._pacer.prioritize_delta():
            if (delta := store.deltas.get(digest)) is None:
                if request.round_number == 0:
                    raise NotFoundError("round 0 has no delta")
                commit = await self._resolve_commit(request, lambda result: result.delta)
                delta = await self._delta_reads.compute(digest, lambda: self._load_delta(commit))
        return select_range(request, delta)

    async def get_updates(self, request: UpdatesRead) -> ByteRange:
        """Only a commit names an aggregate digest, so updates are unreadable before the seal."""
        store = self._store
        if self._is_ambiguous(request):
            await store.ledger.synchronize()
        commit = await self._resolve_commit(
            request, lambda result: result.aggregate, request.seal_index
        )
        if store.ledger.is_abandoned(commit):
            raise NotFoundError(f"that commit of round {request.round_number} was abandoned")
        if self._is_ambiguous(request):
            raise UnavailableError(
                f"round {commit.round_number} is not final, so the request must name its commit "
                f"with seal_index={commit.seal_index}"
            )
        if store.catalog.is_withheld(commit.round_number):
            raise UnavailableError(f"round {commit.round_number} is about to be pruned")
        total_bytes = commit.update_count * store.stripe.payload_bytes
        start, stop = resolve_range(request, total_bytes)
        try:
            async with self._select_permits(commit.round_number):
                data = await store.read_updates(commit, start, stop)
        except DamagedRecordError as error:
            if not await self._has_only_sum(commit):
                raise
            raise NotFoundError(
                f"the archive has lost updates of round {commit.round_number} that no "
                "re-execution reproduces; their sum remains"
            ) from error
        is_final = commit.round_number <= store.ledger.state.final_round
        return ByteRange(
            memoryview(data), total_bytes, is_final and not store.ledger.is_abandoned(commit)
        )

    async def get_sum(self, request: ObjectRead) -> ByteRange:
        store, number = self._store, request.round_number
        commit = await self._resolve_commit(request, lambda result: result.aggregate)
        if (index := await store.find_sum_index(commit)) is None:
            if await self._has_only_sum(commit):
                start, stop = resolve_range(request, MAX_INTEGER)
                async with self._update_permits:
                    return await store.backups.read_range(commit, start, stop)
            if store.catalog.is_incomplete(number):
                raise DamagedRecordError(f"round {number} awaits repair")
            raise NotFoundError(f"no sum has replaced the updates of round {number}")
        total_bytes = index.count_content_bytes(store.stripe.payload_bytes)
        async with self._select_permits(number):
            data = await store.history.read_content(index, *resolve_range(request, total_bytes))
        return ByteRange(memoryview(data), total_bytes)

    async def get_struck_update(self, request: ObjectRead) -> ByteRange:
        store, number, digest = self._store, request.round_number, request.digest
        if number == 0:
            raise NotFoundError("round 0 has no updates")
        for needs_barrier in (False, True):
            if needs_barrier:
                await store.ledger.synchronize()
            headers = await store.ledger.fetch_struck_headers(number)
            if any(header.body.update_digest == digest for header in headers):
                async with self._update_permits:
                    _, payload = parse_record(await store.read_struck(number, digest))
                return select_range(request, payload)
        raise NotFoundError(f"committed round {number} has no struck update {digest.hex()}")

    def _select_permits(self, round_number: int) -> FairSemaphore:
        store = self._store
        is_final = round_number <= store.ledger.state.final_round
        is_local = store.catalog.get_state(round_number) is RoundState.UNARCHIVED
        may_be_archived = store.archive and is_final and not is_local
        return self._archive_permits if may_be_archived else self._update_permits

    async def _has_only_sum(self, commit: StripeCommit) -> bool:
        store, backups = self._store, self._store.backups
        is_irreparable = store.catalog.is_irreparable(commit.round_number)
        return is_irreparable and await backups.holds_sum(commit)

    def _is_ambiguous(self, request: UpdatesRead) -> bool:
        """Until the round is final, a rollback can commit other updates with the same sum."""
        is_final = request.round_number <= self._store.ledger.state.final_round
        return request.seal_index is None and not is_final

    async def _load_delta(self, commit: StripeCommit) -> Buffer:
        store, digest = self._store, commit.result.delta
        if commit.round_number > self._deriver.get_derived_round():
            # A majority has computed it, so this member's hosts need not wait for this member.
            async with TaskScope() as scope:
                sources = (self._deriver.wait_for_commit(commit), self._copy_delta(commit))
                tasks = [scope.create_task(source) for source in sources]
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if delta := store.deltas.get(digest):
            return delta
        try:
            async with self._delta_permits:
                return store.deltas.put(digest, await store.read_delta(commit.round_number, digest))
        except DamagedRecordError as error:
            if digest not in store.catalog.irreproducible_digests:
                raise
            raise NotFoundError(f"nothing reproduces the lost delta {digest.hex()}") from error

    async def _copy_delta(self, commit: StripeCommit) -> None:
        store, digest = self._store, commit.result.delta
        try:
            store.deltas.put(digest, await self._peers.fetch_object(commit.round_number, digest))
        except RequestError:
            await self._deriver.wait_for_commit(commit)

    async def _resolve_commit(
        self,
        request: ObjectRead | UpdatesRead,
        get_digest: Callable[[StripeResult], Digest],
        seal_index: int | None = None,
    ) -> StripeCommit:
        """Return the commit, of any lineage, that produced the requested object."""
        store, round_number = self._store, request.round_number
        for needs_barrier in (False, True):
            if needs_barrier:
                await store.ledger.synchronize()
            commits = []
            with suppress(NotFoundError):
                commits.append(await store.load_commit(round_number))
            commits += map(
                store.stripe.extract_commit, store.ledger.list_abandoned_commits(round_number)
            )
            for commit in commits:
                is_requested = seal_index in (None, commit.seal_index)
                if is_requested and get_digest(commit.result) == request.digest:
                    return commit
        raise NotFoundError(
            f"round {round_number} of stripe {store.stripe.index} has no object "
            f"{request.digest.hex()}"
        )
