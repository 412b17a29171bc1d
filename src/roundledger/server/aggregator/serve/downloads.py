"""Serves one stripe's weights, deltas and updates by digest."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from roundledger.concurrency import TaskScope
from roundledger.protocol.api.stripes import ByteRange, ObjectRead, RangeRead, UpdatesRead
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.replies import NotFoundError, RequestError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.endpoints import IndexRequest
from roundledger.server.aggregator.serve.weights import WeightsBuilder
from roundledger.server.aggregator.store.history_store import (
    RESULT_SUFFIX,
    FinalIndex,
    StripeCommit,
)
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.caching import SingleFlight
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import serialize_weights


def resolve_range(request: RangeRead, total_bytes: int) -> tuple[int, int]:
    start = min(request.offset, total_bytes)
    return start, min(total_bytes, start + (request.max_bytes or total_bytes))


def select_range(request: RangeRead, data: Buffer) -> ByteRange:
    start, stop = resolve_range(request, len(data))
    return ByteRange(memoryview(data)[start:stop], len(data))


class DownloadHandler:
    def __init__(
        self, stripe: Stripe, deriver: Deriver, weights: WeightsBuilder, permits: asyncio.Semaphore
    ) -> None:
        self._stripe = stripe
        self._deriver = deriver
        self._weights = weights
        self._permits = permits
        self._delta_reads: SingleFlight[Digest, Buffer] = SingleFlight()

    async def get_weights(self, request: ObjectRead) -> ByteRange:
        values = self._weights.find_weights(request.digest)
        if values is None:
            commit = await self._resolve_commit(request, lambda result: result.weights)
            await self._deriver.wait_for_commit(commit)
            values = await self._weights.obtain_weights(commit)
        return select_range(request, serialize_weights(values))

    async def get_delta(self, request: ObjectRead) -> ByteRange:
        stripe, digest = self._stripe, request.digest
        if (delta := stripe.deltas.get(digest)) is None:
            if request.round_number == 0:
                raise NotFoundError("round 0 has no delta")
            commit = await self._resolve_commit(request, lambda result: result.delta)
            delta = await self._delta_reads.compute(digest, lambda: self._load_delta(commit))
        return select_range(request, delta)

    async def get_updates(self, request: UpdatesRead) -> ByteRange:
        """Only a commit names an aggregate digest, so updates are unreadable before the seal."""
        stripe = self._stripe
        commit = await self._resolve_commit(request, lambda result: result.aggregate)
        if stripe.ledger.is_abandoned(commit):
            raise NotFoundError(f"that commit of round {request.round_number} was abandoned")
        total_bytes = commit.update_count * stripe.payload_bytes
        start, stop = resolve_range(request, total_bytes)
        async with self._permits:
            data = await stripe.read_updates(commit, start, stop)
        return ByteRange(memoryview(data), total_bytes)

    async def get_held_object(self, request: ObjectRead) -> ByteRange:
        stripe, digest = self._stripe, request.digest
        for held in self._weights.list_states():
            digests = held.state.weights_digest, held.state.optimizer_digest
            if digest in digests:
                return select_range(request, held.state.to_buffers()[digests.index(digest)])
        try:
            delta = stripe.deltas.get(digest) or await stripe.read_delta(
                request.round_number, digest
            )
        except DamagedRecordError as error:
            raise NotFoundError(f"object {digest.hex()} is not held") from error
        return select_range(request, delta)

    async def get_index(self, request: IndexRequest) -> FinalIndex:
        history, number = self._stripe.history, request.round_number
        # Reading a result file that has yet to be written would count as damage.
        if history.format_name(number, RESULT_SUFFIX) not in await history.list_names(number):
            raise NotFoundError(f"round {number} has no result file")
        return await history.read_index(number)

    async def _load_delta(self, commit: StripeCommit) -> Buffer:
        stripe, digest = self._stripe, commit.result.delta
        if commit.round_number > self._deriver.get_derived_round():
            # A majority has computed it, so this member's hosts need not wait for this member.
            async with TaskScope() as scope:
                sources = (self._deriver.wait_for_commit(commit), self._copy_delta(commit))
                tasks = [scope.create_task(source) for source in sources]
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if delta := stripe.deltas.get(digest):
            return delta
        async with self._permits:
            return stripe.deltas.put(digest, await stripe.read_delta(commit.round_number, digest))

    async def _copy_delta(self, commit: StripeCommit) -> None:
        stripe, digest = self._stripe, commit.result.delta
        try:
            stripe.deltas.put(digest, await stripe.peers.fetch_object(commit.round_number, digest))
        except RequestError:
            await self._deriver.wait_for_commit(commit)

    async def _resolve_commit(
        self, request: ObjectRead | UpdatesRead, get_digest: Callable[[StripeResult], Digest]
    ) -> StripeCommit:
        """Return the commit, of any lineage, that produced the requested object."""
        stripe, round_number = self._stripe, request.round_number
        for needs_barrier in (False, True):
            if needs_barrier:
                await stripe.ledger.synchronize()
            commits = []
            with suppress(NotFoundError):
                commits.append(await stripe.load_commit(round_number))
            commits += map(
                stripe.extract_commit, stripe.ledger.list_abandoned_commits(round_number)
            )
            for commit in commits:
                if get_digest(commit.result) == request.digest:
                    return commit
        raise NotFoundError(
            f"round {round_number} of stripe {stripe.index} has no object {request.digest.hex()}"
        )
