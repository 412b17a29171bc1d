"""Gives this disk a state from which it can replay up to any rollback's target by itself.

A new member copies only the head's state, which a rollback abandons, and of an archived round only
the result file. It therefore also needs the state of a final round that is at least as late.
"""

import asyncio
from collections import Counter
from contextlib import suppress

from roundledger.protocol.replies import NotFoundError, RequestError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.repair.snapshot_copies import SnapshotCopier
from roundledger.server.aggregator.store.catalog import (
    RoundState,
)
from roundledger.server.aggregator.store.final_index import LOCAL_LOCATIONS
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.sums import MAX_AWAITING_SUM_COUNT, RoundSum
from roundledger.server.aggregator.tasks import RetrySchedule

# A peer's final snapshot is copied if it shortens a rollback's replay by this many rounds.
MIN_SAVED_ROUND_COUNT = 2


class FinalStateRepairer:
    def __init__(
        self,
        store: StripeStore,
        states: StateStore,
        deriver: Deriver,
        copier: SnapshotCopier,
        pacer: BulkPacer,
    ) -> None:
        self._store = store
        self._states = states
        self._deriver = deriver
        self._copier = copier
        self._pacer = pacer
        self._retries: RetrySchedule[int] = RetrySchedule(store.stripe.settings)
        # These final rounds were found to replay from this disk, at that `damage_count`.
        self._local_rounds = range(0)
        self._damage_count = self._asked_round = 0

    def can_roll_back(self) -> bool:
        return not self._list_unchecked_rounds()

    async def reconcile(self) -> None:
        is_derived = self._deriver.get_derived_round() >= self._store.ledger.require_final_round()
        if is_derived and (remote_round := await self._find_remote_round()):
            await self._retries.attempt_all([remote_round], self._store_state)
        elif is_derived:
            await self._shorten_replay()

    async def _shorten_replay(self) -> None:
        """Until the state that it copied is final, a rollback would replay more than on its peers.

        The group would then wait for its slowest other member. This asks once per final round.
        """
        store, own_round = self._store, self._states.get_final_snapshot_round()
        min_round, final_round = own_round + MIN_SAVED_ROUND_COUNT, store.ledger.state.final_round
        is_behind = own_round < store.catalog.last_gap_round and min_round <= final_round
        has_room = store.space.has_room(store.stripe.state_bytes, SpaceUse.OPTIONAL)
        if (
            store.stripe.holds_one_state
            and is_behind
            and has_room
            and self._asked_round < final_round
        ):
            await self._pacer.wait_for_state_transfers()
            await self._pacer.wait_for_distribution()
            # The peers must have learned of that finality too.
            await asyncio.sleep(store.stripe.settings.retry_interval_ms / 1000)
            with suppress(RequestError):
                await self._copier.copy_snapshot(min_round)
            self._asked_round = final_round

    async def _store_state(self, min_round: int) -> None:
        """Store the state of a final round from `min_round` on, or the sum of that round."""
        states, final_round = self._states, self._store.ledger.state.final_round
        if not any(min_round <= held.round_number <= final_round for held in states.list_cached()):
            await self._copy_snapshot()
        if states.get_final_snapshot_round() >= min_round or await self._store_sum(min_round):
            return
        parents = [await states.load_nearest(self._store.ledger.state.final_round)]
        while parents[0].round_number < min_round:
            parents.append(await self._deriver.rederive_round(parents))
            if states.get_final_snapshot_round() >= min_round:
                return  # The snapshot of the head has become final.
        await states.store_snapshot(parents[0])

    async def _store_sum(self, round_number: int) -> bool:
        """A replay holds one more state, so a large stripe keeps a few sums, as its peers do."""
        store, stripe = self._store, self._store.stripe
        sum_count = round_number - self._states.get_final_snapshot_round()
        has_room = store.space.has_room(sum_count * stripe.weights_bytes, SpaceUse.OPTIONAL)
        if not (stripe.holds_one_state and sum_count <= MAX_AWAITING_SUM_COUNT and has_room):
            return False
        commit = await store.load_commit(round_number)
        if stripe_sum := await store.backups.find_sum(commit):
            # Only the correction of a non-final round's sum needs the digests of its updates.
            await self._states.sums.write_sum(RoundSum(commit, Counter(), stripe_sum))
        return stripe_sum is not None

    async def _copy_snapshot(self) -> None:
        await self._pacer.wait_for_state_transfers()
        own_round = self._states.get_final_snapshot_round()
        try:
            await self._copier.copy_snapshot(own_round + 1)
        except RequestError as error:
            # An absent peer must not cause a replay of the whole run.
            if not (own_round or isinstance(error, NotFoundError)):
                raise

    def _list_unchecked_rounds(self) -> range:
        """Return the final rounds after the final snapshot that are not known to be local."""
        first_round = self._states.get_final_snapshot_round() + 1
        if self._damage_count == self._store.damage_count and first_round in self._local_rounds:
            first_round = self._local_rounds.stop
        return range(first_round, self._store.ledger.state.final_round + 1)

    async def _find_remote_round(self) -> int:
        """Return the last round that a replay could not read from this disk, or 0."""
        store, numbers = self._store, self._list_unchecked_rounds()
        first_round, damage_count = self._states.get_final_snapshot_round() + 1, store.damage_count
        # Only its repair can tell where the content of an incomplete round is.
        if any(number in numbers for number in store.catalog.list_rounds(RoundState.INCOMPLETE)):
            return 0
        for number in filter(self._states.needs_updates, reversed(numbers)):
            if store.catalog.is_irreparable(number):
                return number
            if (index := await store.history.find_index(number)) is None:
                return 0
            if index.location not in LOCAL_LOCATIONS:
                return number
        self._local_rounds, self._damage_count = range(first_round, numbers.stop), damage_count
        return 0
