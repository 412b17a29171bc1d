"""Screens each committed round for conspicuous updates, off the round's critical path."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from roundledger.concurrency import run_concurrently
from roundledger.ledger.audits.lifecycle import is_fully_audited
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.nodes import GET_SKETCH_SEED
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import RecordScreens
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.derive.round_sums import RoundSums
from roundledger.server.aggregator.endpoints import (
    GET_STATISTICS,
    StatisticsReply,
    StatisticsRequest,
)
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.states import HeldState
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.server.caching import LruCache, SingleFlight
from roundledger.server.node import NodeContext
from roundledger.training.memory import allocate_array
from roundledger.training.optimizer import Int16Array
from roundledger.training.screens import (
    StatisticsCollector,
    StripeStatistics,
    build_leverage_statistics,
    select_high_leverage,
    select_outliers,
)

MAX_CONCURRENT_ROUNDS = 3
# The oldest of those rounds is compared with its parent.
MAX_CACHED_ROUNDS = MAX_CONCURRENT_ROUNDS + 1
# A low estimate of how fast a member measures payloads, from which the timeouts follow.
MEASURED_BYTES_PER_MS = 50_000
# A member of stripe 0's group waits this long, times its rank, for an earlier one to screen.
# All screeners ask the same members, which measure once, so an early takeover wastes little.
TAKEOVER_DELAY_MS = 500


class _Moments(NamedTuple):
    round_number: int
    second_moments: Int16Array


class StatisticsProvider:
    """Measures one stripe of a round when a screener asks for it."""

    def __init__(
        self,
        store: StripeStore,
        deriver: Deriver,
        sums: RoundSums,
        pacer: BulkPacer,
        permits: asyncio.Semaphore,
    ) -> None:
        self._store = store
        self._sums = sums
        self._deriver = deriver
        self._pacer = pacer
        self._permits = permits
        # By seal index.
        self._replies: LruCache[int, StatisticsReply] = LruCache(MAX_CACHED_ROUNDS)
        self._measurements: SingleFlight[int, StatisticsReply] = SingleFlight()

    async def get_statistics(self, request: StatisticsRequest) -> StatisticsReply:
        return self._replies.get(request.seal_index) or await self._measurements.compute(
            request.seal_index, lambda: self._measure_round(request)
        )

    def _find_nearest_state(self, round_number: int) -> HeldState:
        """The optimizer's denominators change slowly, so no state is rebuilt for them."""
        if not (cached := self._deriver.list_states()):
            raise UnavailableError(f"stripe {self._store.stripe.index} has no state in memory")
        return min(cached, key=lambda held: abs(held.round_number - round_number))

    async def _copy_moments(self, round_number: int) -> _Moments:
        """A reference to a large stripe's state would make its next step copy all of it."""
        stripe, moments = self._store.stripe, None
        if stripe.holds_one_state:
            moments = await stripe.allocate(
                lambda: allocate_array(stripe.parameter_count, np.int16)
            )
        held = self._find_nearest_state(round_number)
        if moments is None:
            return _Moments(held.round_number, held.state.second_moments)
        await asyncio.to_thread(np.copyto, moments, held.state.second_moments)
        return _Moments(held.round_number, moments)

    async def _measure_round(self, request: StatisticsRequest) -> StatisticsReply:
        ledger = self._store.ledger
        await ledger.require_current(request.commit_index)
        content = await ledger.fetch_round(request.round_number)
        commit = self._store.stripe.extract_commit(content.commit)
        if (commit.seal_index, commit.update_count) != (request.seal_index, len(content.headers)):
            raise NotFoundError(f"seal_index={request.seal_index} was abandoned")
        await self._deriver.wait_for_commit(commit)
        host_indexes = [header.body.slot.host_index for header in content.headers]
        round_ = ledger.state.rounds.get(request.round_number)
        if round_ and is_fully_audited(ledger.state, round_):
            rows = await self._obtain_leverages(commit, content.list_update_digests())
            parameter_count = self._store.stripe.parameter_count
            statistics = build_leverage_statistics(host_indexes, rows, parameter_count)
        else:
            statistics = await self._collect_statistics(commit, host_indexes, request.commit_index)
        return self._replies.put(commit.seal_index, StatisticsReply(statistics))

    async def _obtain_leverages(
        self, commit: StripeCommit, digests: Sequence[Digest]
    ) -> list[bytes]:
        """The first member of the round's rotation has usually measured them while it summed."""
        cache, number = self._sums.leverages, commit.round_number
        if (known_rows := cache.find_rows(number, digests)) is not None:
            return known_rows
        rows: dict[int, bytes] = {}
        async with self._permits:
            moments = await self._copy_moments(number - 1)
            async for indexes, payloads in self._store.iterate_payloads(commit):
                batch = [digests[index] for index in indexes]
                async with self._pacer.schedule_bulk_step():
                    batch_rows = await cache.measure_payloads(
                        number, moments.round_number, moments, batch, payloads
                    )
                rows.update(zip(indexes, batch_rows, strict=True))
        return [rows[index] for index in range(len(digests))]

    async def _fetch_sketch_seed(self, commit_index: int) -> Digest:
        """Finality waits for this, so one replica suffices if no other has the beacon chain."""
        ledger, request = self._store.ledger, Read(min_log_index=commit_index)
        with suppress(UnavailableError):
            return await ledger.read_confirmed(GET_SKETCH_SEED, request, lambda reply: reply.seed)
        return (await ledger.call_replica(GET_SKETCH_SEED, request)).seed

    async def _collect_statistics(
        self, commit: StripeCommit, host_indexes: Sequence[int], commit_index: int
    ) -> StripeStatistics:
        store, stripe = self._store, self._store.stripe
        seed = await self._fetch_sketch_seed(commit_index)
        async with self._permits:
            # The collector keeps a sum and optimizer moments in memory, so it starts only now.
            await self._pacer.wait_for_distribution()
            moments = await self._copy_moments(commit.round_number - 1)
            stripe_sum = await self._sums.load_sum(commit)  # No bulk step may await the archive.
            collector = StatisticsCollector(stripe.recipe, stripe.index, stripe_sum, moments, seed)
            async for indexes, payloads in store.iterate_payloads(commit):
                batch = [host_indexes[index] for index in indexes]
                async with self._pacer.schedule_bulk_step():
                    await asyncio.to_thread(collector.add_payloads, batch, payloads)
        return collector.build_statistics()


class Screener:
    """Runs on the members of stripe 0's group: gathers all stripes' statistics and selects."""

    def __init__(
        self,
        context: NodeContext,
        first_store: StripeStore,
        pacer: BulkPacer,
        get_local_statistics: Callable[[StatisticsRequest], Awaitable[StatisticsReply]],
    ) -> None:
        first_stripe = first_store.stripe
        self._ledger = first_store.ledger
        self._pacer = pacer
        self._get_local_statistics = get_local_statistics
        self._groups = [
            PeerGroup(context, first_store.ledger, index, first_stripe.settings.peer_timeout_ms)
            for index in range(first_stripe.recipe.stripe_count)
        ]
        self._recipe = first_stripe.recipe
        self._bytes_per_update = first_stripe.payload_bytes * first_stripe.held_stripe_count
        # By seal index.
        self._due_times: dict[int, float] = {}
        # By seal index and stripe index.
        self._gathered: LruCache[tuple[int, int], StripeStatistics] = LruCache(
            MAX_CACHED_ROUNDS * len(self._groups)
        )

    async def reconcile(self) -> None:
        loop = asyncio.get_running_loop()
        while commits := self._list_unscreened():
            delay_ms = self._pacer.estimate_distribution_ms()
            delay_ms += self._groups[0].get_rank(0) * TAKEOVER_DELAY_MS
            due_time = loop.time() + delay_ms / 1000
            self._due_times = {
                commit.seal_index: self._due_times.get(commit.seal_index, due_time)
                for commit in commits
            }
            await asyncio.sleep(self._due_times[commits[0].seal_index] - loop.time())
            # Consecutive rounds are measured by different members, which can work at once.
            later_commits = [
                commit
                for commit in commits[1:MAX_CONCURRENT_ROUNDS]
                if self._due_times[commit.seal_index] <= loop.time()
            ]
            await run_concurrently(
                [self._screen_round(commits[0]), *map(self._screen_later_round, later_commits)]
            )

    def _list_unscreened(self) -> list[CommittedRound]:
        rounds = self._ledger.state.rounds.values()
        return [
            round_.commit for round_ in rounds if round_.commit and not round_.audits.is_screened
        ]

    def _estimate_work_ms(self, commit: CommittedRound) -> int:
        work_ms = commit.contribution_count * self._bytes_per_update // MEASURED_BYTES_PER_MS
        return work_ms + self._pacer.max_delay_ms

    async def _screen_later_round(self, commit: CommittedRound) -> None:
        with suppress(*RECOVERABLE_ERRORS):  # A failure must not cancel an earlier round.
            await self._screen_round(commit)

    async def _screen_round(self, commit: CommittedRound) -> None:
        if commit not in self._list_unscreened():
            return
        ledger = self._ledger
        round_ = ledger.state.rounds[commit.round_number]
        screen_count, is_sampled = (
            round_.audits.policy.screen_count,
            not is_fully_audited(ledger.state, round_),
        )
        parent, previous = ledger.find_commit(commit.round_number - 1), None
        statistics = await self._gather_statistics(commit)
        if is_sampled and parent and parent.contribution_count:
            # Without these, only resubmitted updates go unnoticed, which must not block finality.
            with suppress(RequestError):
                previous = await self._gather_statistics(parent)
        if is_sampled:
            host_indexes = await asyncio.to_thread(
                select_outliers, statistics, previous, screen_count
            )
        else:  # These get a second audit, because one such fake can plant a backdoor.
            host_indexes = select_high_leverage(statistics, screen_count)
        if commit in self._list_unscreened():
            await ledger.propose(
                RecordScreens(commit.seal_index, tuple(map(ParticipantIndex, host_indexes)))
            )

    async def _gather_statistics(self, commit: CommittedRound) -> list[StripeStatistics]:
        host_indexes = await self._list_hosts(commit)
        return await run_concurrently(
            self._fetch_statistics(index, commit, host_indexes)
            for index in range(len(self._groups))
        )

    async def _list_hosts(self, commit: CommittedRound) -> tuple[int, ...]:
        """Prefer the roster to the headers, from which this node's own statistics take them."""
        if round_ := self._ledger.state.rounds.get(commit.round_number):
            return tuple(sorted(round_.host_indexes))
        content = await self._ledger.fetch_round(commit.round_number)
        return tuple(header.body.slot.host_index for header in content.headers)

    async def _fetch_statistics(
        self, stripe_index: int, commit: CommittedRound, host_indexes: tuple[int, ...]
    ) -> StripeStatistics:
        """Return statistics of exactly `host_indexes`. A member or the cache may have others."""
        key = commit.seal_index, stripe_index
        expected = host_indexes, len(self._recipe.get_stripe_range(stripe_index))

        def matches_round(statistics: StripeStatistics) -> bool:
            return (statistics.host_indexes, statistics.parameter_count) == expected

        if (cached := self._gathered.get(key)) and matches_round(cached):
            return cached
        group, work_ms = self._groups[stripe_index], self._estimate_work_ms(commit)
        request = StatisticsRequest(
            stripe_index, commit.round_number, commit.seal_index, commit.commit_index
        )

        async def ask_member(name: str) -> StripeStatistics:
            if name == group.own_name:
                reply = await self._get_local_statistics(request)
            else:
                reply = await group.call(name, GET_STATISTICS, request, work_ms=work_ms)
            if not matches_round(reply.statistics):
                raise UnavailableError(
                    f"host_indexes or parameter_count do not match round {commit.round_number}"
                )
            return reply.statistics

        members = group.rotate_members(commit.round_number)
        return self._gathered.put(key, await group.try_members(members, ask_member))
