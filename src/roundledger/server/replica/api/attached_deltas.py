"""The head round's deltas of a small model, which hosts receive together with their duties.

A download of this size costs a host and an aggregator more for its request than for its bytes.
See journal/round-control-path.md.
"""

import asyncio
from abc import ABC, abstractmethod
from contextlib import suppress

from roundledger.concurrency import TaskScope, run_concurrently
from roundledger.protocol.api.participation import MAX_ATTACHED_PARAMETER_COUNT
from roundledger.protocol.api.stripes import GET_DELTA, ByteRange, ObjectRead
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.replies import Assignment, RequestError, UnavailableError
from roundledger.server.caching import SingleFlight
from roundledger.server.group_view import GroupView
from roundledger.server.node import NodeContext

# The longest that a round's announcement waits. Hosts then download the deltas themselves.
MIN_FETCH_TIMEOUT_MS = 100
# The downloads of a large fleet take longer than this wait, and overload the aggregators.
HOSTS_PER_TIMEOUT_MS = 12


class DeltaCache(ABC):
    def __init__(self, manifest: Manifest) -> None:
        self.is_enabled = manifest.recipe.parameter_count <= MAX_ATTACHED_PARAMETER_COUNT
        # Both by stripe index.
        self.digests: tuple[Digest, ...] = ()
        self.deltas: tuple[memoryview, ...] = ()

    def get_deltas(
        self, assignment: Assignment, held_digest: Digest | None
    ) -> tuple[memoryview, ...]:
        """Return the deltas from the weights `held_digest` to the base of `assignment`, or none."""
        is_next_base = held_digest == assignment.parent_digest != assignment.base_digest
        return self.deltas if is_next_base and assignment.stripe_deltas == self.digests else ()

    @abstractmethod
    async def fetch_deltas(self, commit: CommittedRound, host_count: int) -> None:
        """Replace the cached deltas with those of `commit`, unless that fails or takes long."""


class AttachedDeltas(DeltaCache):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context.run.manifest)
        self._view = GroupView(context)
        self._transport = context.transport
        # The replica's gateways ask at the same time as the replica.
        self._fetches: SingleFlight[tuple[Digest, ...], None] = SingleFlight()

    async def fetch_deltas(self, commit: CommittedRound, host_count: int) -> None:
        if (digests := tuple(result.delta for result in commit.results)) != self.digests:
            await self._fetches.compute(digests, lambda: self._fetch_all(commit, host_count))

    async def _fetch_all(self, commit: CommittedRound, host_count: int) -> None:
        digests = tuple(result.delta for result in commit.results)
        timeout_ms = max(MIN_FETCH_TIMEOUT_MS, host_count // HOSTS_PER_TIMEOUT_MS)
        with suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(timeout_ms / 1000):
                deltas = await run_concurrently(
                    self._fetch_delta(
                        ObjectRead(stripe_index, commit.round_number, digest), timeout_ms
                    )
                    for stripe_index, digest in enumerate(digests)
                )
                self.digests, self.deltas = digests, tuple(deltas)

    async def _fetch_delta(self, read: ObjectRead, timeout_ms: int) -> memoryview:
        """Ask the whole group, because any minority may be down or still computing the delta."""
        names = self._view.groups[read.stripe_index].member_names
        replies: asyncio.Queue[ByteRange | None] = asyncio.Queue()

        async def fetch_from_member(name: str) -> None:
            reply = None
            with suppress(RequestError):
                reply = await self._transport.call(name, GET_DELTA, read, timeout_ms=timeout_ms)
            replies.put_nowait(reply)

        async with TaskScope() as scope:
            for name in names:
                scope.create_task(fetch_from_member(name))
            for _ in names:
                if (reply := await replies.get()) and hash_object(reply.data) == read.digest:
                    return reply.data
        raise UnavailableError(f"no aggregator served the delta of stripe {read.stripe_index}")
