"""Obtains a round's sum from the cheapest source: memory, a stored sum, or the updates."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from functools import partial

import numpy as np

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.audits.lifecycle import is_fully_audited
from roundledger.ledger.state import Round
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.server.aggregator.derive.leverages import LeverageCache
from roundledger.server.aggregator.derive.running_sum import RunningSum
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.running_parity import RunningParity
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.sums import RoundSum
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.training.aggregation import StripeSum
from roundledger.training.sum_stream import StreamedSum

# For this share of a round, a large stripe's sum waits for the memory of the previous one.
MAX_MEMORY_WAIT_ROUND_FRACTION = 1 / 3


def _is_mostly_kept(round_: Round, summed_digests: Counter[Digest]) -> bool:
    """Return whether correcting the sum of an earlier seal is faster than a new sum."""
    kept = Counter(round_.list_update_digests()) & summed_digests
    return 2 * kept.total() > summed_digests.total()


class RoundSums:
    def __init__(
        self, store: StripeStore, states: StateStore, peers: PeerGroup, pacer: BulkPacer
    ) -> None:
        self._store = store
        self._states = states
        self._peers = peers
        self._pacer = pacer
        self.leverages = LeverageCache(store)
        # By round number.
        self._running_sums: dict[int, RunningSum] = {}
        # The sum that was derived last, until it has been screened and stored.
        self.latest: tuple[StripeCommit, StripeSum] | None = None
        # That of the latest result of `finish_sum`.
        self._parity: RunningParity | None = None
        # Its seal index and its update digests.
        self._finished_seal: tuple[int | None, Sequence[Digest]] = None, ()

    async def add_arrivals(self, round_: Round) -> None:
        ledger = self._store.ledger
        if self._store.stripe.holds_one_state:
            max_wait_ms = MAX_MEMORY_WAIT_ROUND_FRACTION * ledger.state.policy.round_ms
            is_early = get_monotonic_ms() < ledger.round_closed_ms + max_wait_ms
            is_needed = self.latest and is_early and not ledger.is_abandoned(self.latest[0])
            if is_needed or self._has_other_sum(round_.round_number):
                return
            self.latest = None
        await (await self._obtain_running_sum(round_)).add_arrivals()

    @asynccontextmanager
    async def reserve_memory(self, round_number: int | None) -> AsyncIterator[bool]:
        """Enter this to derive a round, or any with None. Yield whether its sum may then stay.

        A large stripe has the memory of one sum, which the open round keeps through a rollback.
        """
        stripe = self._store.stripe
        if stripe.holds_one_state and self.latest and self.latest[0].round_number != round_number:
            self.latest = None
        if not self._has_other_sum(round_number):
            yield True
            return
        kept_rounds = set(self._running_sums)
        async with stripe.memory.reserve_second_sum(stripe.index):
            try:
                yield False
            finally:
                for number in self._running_sums.keys() - kept_rounds:
                    del self._running_sums[number]

    def _has_other_sum(self, round_number: int | None) -> bool:
        is_large = self._store.stripe.holds_one_state
        return is_large and any(number != round_number for number in self._running_sums)

    async def finish_sum(self, round_: Round) -> StripeSum | None:
        """Return the sum of a sealed, non-final round, or None while updates are missing."""
        self.latest = None  # Its memory serves the next sum.
        if round_.contribution_count and not self._store.holds_updates(round_):
            await self.add_arrivals(round_)
            return None
        digests = round_.list_update_digests()
        self._finished_seal = round_.seal_index, digests
        running = await self._obtain_running_sum(round_)
        stripe_sum, self._parity = await running.correct(digests), running.parity
        del self._running_sums[round_.round_number]
        return stripe_sum

    async def stream_sum(self, round_: Round) -> StreamedSum | None:
        """Like `finish_sum`, for a large stripe's round that has only lost a few updates.

        The result is no stripe-sized array, so it needs no `reserve_memory`.
        """
        stripe, number, files = self._store.stripe, round_.round_number, self._states.sums
        latest = self.latest if self.latest and self.latest[0].round_number == number else None
        has_source = latest or number in files.seal_indexes
        if not (stripe.holds_one_state and has_source) or number in self._running_sums:
            return None
        digests, self._parity = round_.list_update_digests(), None
        # A conviction soon after a commit finds that round's sum only in memory.
        if latest and latest[0].seal_index == self._finished_seal[0]:
            self.latest, data = None, latest[1].totals.view(np.uint8).data
            streamed = StreamedSum(stripe.recipe, stripe.index, data, latest[1].update_count)
            return await files.subtract_struck(number, streamed, self._finished_seal[1], digests)
        return await files.stream_sum(number, digests)

    def keep_parity(self, commit: StripeCommit) -> None:
        """`commit` is this member's result for the sum that `finish_sum` has just returned."""
        if self._parity:
            self._store.parities.put(commit, self._parity)

    def release_running_sums(self, derived_round: int) -> None:
        rounds = self._store.ledger.state.rounds
        for number, running in list(self._running_sums.items()):
            round_ = rounds.get(RoundNumber(number))
            if number <= derived_round or not round_ or round_.base_digest != running.base_digest:
                del self._running_sums[number]

    async def discard_sum(self, round_number: int) -> None:
        self.latest = None
        self._running_sums.pop(round_number, None)
        self._store.rounds.release_payloads(round_number)
        await self._states.sums.delete_sum(round_number)

    async def load_sum(self, commit: StripeCommit) -> StripeSum:
        """Return the sum of a committed round. The caller must not change it."""
        store, number = self._store, commit.round_number
        if self.latest and self.latest[0] == commit:
            return self.latest[1]
        round_ = store.ledger.state.rounds.get(RoundNumber(number))

        def is_useful(stored_commit: StripeCommit, digests: Counter[Digest]) -> bool:
            return stored_commit == commit or bool(
                round_ and store.holds_updates(round_) and _is_mostly_kept(round_, digests)
            )

        if stored := await self._states.sums.load_sum(number, is_useful):
            if stored.commit == commit or round_ is None:
                return stored.stripe_sum
            running, stored = self._create_running_sum(round_, stored), None
            return await running.correct(await store.list_update_digests(commit))
        if round_ is None and (corrected := await self._states.sums.load_corrected_sum(commit)):
            return corrected
        if store.catalog.is_incomplete(number) and (backup := await store.backups.find_sum(commit)):
            return backup
        if index := await store.find_sum_index(commit):
            return await store.read_sum(index)
        return await store.compute_sum(commit)

    async def reconcile_files(self) -> None:
        """Keep a sum for each round after the snapshot from which a rollback would replay."""
        await self._states.sums.delete_sums_before(self._states.get_final_snapshot_round() + 1)
        if not self._select_unstored_commit():
            return
        await self._pacer.wait_for_distribution()
        async with self._pacer.schedule_bulk_step():
            if (commit := self._select_unstored_commit()) is None:  # It may have changed.
                return
            if self.latest and self.latest[0] == commit:
                await self._write_sum(commit)
                return
        await self._write_sum(commit)  # It may wait for memory, so it delays no other bulk step.

    async def _write_sum(self, commit: StripeCommit) -> None:
        digests = Counter(await self._store.list_update_digests(commit))
        await self._states.sums.write_sum(RoundSum(commit, digests, await self.load_sum(commit)))

    def _select_unstored_commit(self) -> StripeCommit | None:
        """The sum in memory is first, and is released before any other is loaded."""
        if not self._states.has_head_state():
            return None
        commits = self._list_unstored_commits()
        if self.latest and self.latest[0] in commits:
            return self.latest[0]
        if self.latest and not self._awaits_screens(self.latest[0].round_number):
            self.latest = None
        return next(iter(commits), None)

    def _awaits_screens(self, round_number: int) -> bool:
        """Only the screens of a sampled round read its sum."""
        state = self._store.ledger.state
        if (round_ := state.rounds.get(RoundNumber(round_number))) is None:
            return False
        return not (
            round_.commit and (round_.audits.is_screened or is_fully_audited(state, round_))
        )

    def _list_unstored_commits(self) -> list[StripeCommit]:
        """The oldest is first, because its backup needs its sum soonest."""
        store, stripe = self._store, self._store.stripe
        return [
            stripe.extract_commit(round_.commit)
            for round_ in store.ledger.state.rounds.values()
            if round_.commit
            and self._states.sums.seal_indexes.get(round_.round_number) != round_.seal_index
            and stripe.is_sum_worth_storing(round_.commit.contribution_count)
            and store.holds_updates(round_)
            and store.space.has_room(stripe.weights_bytes, SpaceUse.OPTIONAL)
        ]

    async def _obtain_running_sum(self, round_: Round) -> RunningSum:
        number = round_.round_number
        running = self._running_sums.get(number)
        if running is None or running.base_digest != round_.base_digest:
            self._running_sums.pop(number, None)
            running = stored = None
            if round_.contribution_count:
                files = self._states.sums
                stored = await files.load_sum(number, lambda _, i: _is_mostly_kept(round_, i))
            running = self._running_sums[number] = self._create_running_sum(round_, stored)
        return running

    def _create_running_sum(self, round_: Round, stored: RoundSum | None) -> RunningSum:
        # The screens of a sampled round depend on its sum, so they need every update again.
        is_sampled = not is_fully_audited(self._store.ledger.state, round_)
        return RunningSum(
            self._store,
            round_,
            stored,
            partial(self._add_batch, round_),
            keeps_payloads=is_sampled and self._will_screen(round_),
            builds_parity=self._will_write_parity(round_.round_number),
        )

    def _will_write_parity(self, round_number: int) -> bool:
        """With `archive_sums`, the other members copy that of the first."""
        is_copied = self._store.stripe.settings.archive_sums and self._peers.get_rank(round_number)
        return bool(self._store.archive) and not is_copied

    def _will_screen(self, round_: Round) -> bool:
        """Screeners ask the first member of the round's rotation first."""
        audits, is_first = round_.audits, self._peers.get_rank(round_.round_number) == 0
        return is_first and audits.policy.screen_count > 0 and not audits.is_screened

    async def _add_batch(
        self,
        round_: Round,
        stripe_sum: StripeSum,
        digests: Sequence[Digest],
        payloads: Sequence[Buffer],
    ) -> None:
        number = round_.round_number
        if (
            is_fully_audited(self._store.ledger.state, round_)
            and self._will_screen(round_)
            and (held := self._states.get_newest())
            and held.round_number == number - 1
        ):
            await self.leverages.measure_payloads(
                number, held.round_number, held.state, digests, payloads, stripe_sum
            )
        else:
            await asyncio.to_thread(stripe_sum.add_payloads, payloads)
