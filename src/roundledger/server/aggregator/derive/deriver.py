"""Keeps one stripe's checkpoint at the ledger's head, and computes the sealed round's result.

A commit, a restart and a rollback all leave the newest state in memory behind the head or
absent, and `reconcile` closes that gap in the same way each time.
"""

import asyncio
import logging
from contextlib import suppress

from roundledger.ledger.state import Round
from roundledger.protocol.api.nodes import SealResult
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import RequestError
from roundledger.server.aggregator.derive.running_sum import RunningSum
from roundledger.server.aggregator.store.history_store import StripeCommit
from roundledger.server.aggregator.store.round_store import StoredObject
from roundledger.server.aggregator.store.states import (
    SNAPSHOT_INTERVAL_ROUNDS,
    HeldState,
    StateStore,
)
from roundledger.server.aggregator.stripe import Stripe
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import StateMemory, StripeState, StripeSum, advance_stripe

logger = logging.getLogger(__name__)

# A member that is further behind than this copies the head's state from a peer.
MAX_REPLAY_ROUNDS = 2 * SNAPSHOT_INTERVAL_ROUNDS
# The same limit for a member that has to wait for the repair of updates before it can replay.
MAX_REPAIR_WAIT_ROUNDS = 1
# How long a read waits for this member to compute a round that a majority has committed.
DERIVATION_WAIT_MS = 500


class Deriver:
    def __init__(self, stripe: Stripe, states: StateStore) -> None:
        self._stripe = stripe
        self._states = states
        self._running_sum: RunningSum | None = None
        # Allocated while a round is open, which takes page faults off the path to its commit.
        self._next_memory: StateMemory | None = None
        # The result of the sealed round, until its commit confirms it.
        self.candidate: HeldState | None = None
        # The latest sealed set's sum, which the screens reuse.
        self.latest_sum: tuple[StripeCommit, StripeSum] | None = None
        self.mismatch_count = 0

    def get_derived_round(self) -> int:
        """Return the round of the newest committed state in memory, or -1."""
        newest = self._states.get_newest()
        return newest.round_number if newest else -1

    async def wait_for_commit(self, commit: StripeCommit) -> None:
        """Wait briefly for the state of `commit`, if this member has yet to compute it."""
        ledger = self._stripe.ledger
        await self._stripe.changes.wait_until(
            lambda: self.get_derived_round() >= commit.round_number or ledger.is_abandoned(commit),
            DERIVATION_WAIT_MS,
        )

    def get_seal_result(self) -> SealResult | None:
        """Return the sealed round's result, if it can be rebuilt from this disk."""
        stripe, round_ = self._stripe, self._stripe.ledger.state.current_round
        if not (round_ and self.candidate):
            return None
        commit = self.candidate.commit
        is_durable = (
            commit.seal_index == round_.seal_index
            and stripe.holds_updates(round_)
            and stripe.rounds.holds(commit.round_number, commit.result.delta)
            and self._states.can_rebuild(commit.round_number - 1)
        )
        return SealResult(commit.seal_index, commit.result) if is_durable else None

    async def reconcile(self) -> None:
        """Take one step. A step that makes progress notifies the stripe, which causes the next."""
        state, newest = self._stripe.ledger.state, self._states.get_newest()
        if self.candidate and self._stripe.ledger.is_abandoned(self.candidate.commit):
            self.candidate = None
        if newest is None:
            self._states.add_newest(await self._states.load_nearest(state.head_round))
        elif newest.round_number < state.head_round:
            await self._catch_up(newest)
        elif round_ := state.current_round:
            if round_.seal_index is None:
                if round_.contributions and not self._next_memory:
                    sizes = self._stripe.recipe, self._stripe.parameter_count
                    self._next_memory = await asyncio.to_thread(StateMemory, *sizes)
                await self._get_running_sum(round_).add_arrivals()
            else:
                await self._prepare_candidate(newest, round_, round_.seal_index)

    async def rederive_delta(self, round_number: int) -> None:
        """Recompute and store the delta of a committed round, when no member has it."""
        held = await self._states.load_nearest(round_number - 1)
        while held.round_number < round_number:
            commit = await self._stripe.load_commit(held.round_number + 1)
            held = await self._advance(
                held, commit.seal_index, await self._stripe.sum_round(commit)
            )
            if held.commit != commit:
                raise VerificationError(f"round {commit.round_number} differs from its commit")
        await self._store_delta(held.commit)

    def _get_running_sum(self, round_: Round) -> RunningSum:
        running, key = self._running_sum, (round_.round_number, round_.base_digest)
        if running is None or (running.round_number, running.base_digest) != key:
            running = self._running_sum = RunningSum(self._stripe, *key)
        return running

    async def _finish_sum(self, round_: Round) -> StripeSum | None:
        """Return the sum of a sealed, non-final round, or None while updates are missing."""
        if round_.contributions and not self._stripe.holds_updates(round_):
            await self._get_running_sum(round_).add_arrivals()
            return None
        digests = [item.header.update_digest for item in round_.contributions.values()]
        stripe_sum = await self._get_running_sum(round_).correct(digests)
        self._running_sum = None
        return stripe_sum

    async def _prepare_candidate(self, base: HeldState, round_: Round, seal_index: int) -> None:
        candidate = self.candidate
        if (
            candidate is None
            or candidate.commit.seal_index != seal_index
            or not await self._store_delta(candidate.commit)
        ) and (stripe_sum := await self._finish_sum(round_)):
            self.candidate = await self._advance(base, seal_index, stripe_sum)
            self._stripe.changes.notify()

    async def _advance(self, base: HeldState, seal_index: int, stripe_sum: StripeSum) -> HeldState:
        stripe, memory, self._next_memory = self._stripe, self._next_memory, None
        state, delta, result = await asyncio.to_thread(
            advance_stripe, stripe.recipe, base.state, stripe_sum, memory
        )
        commit = StripeCommit(base.round_number + 1, seal_index, stripe_sum.update_count, result)
        stripe.deltas.put(result.delta, delta)
        self.latest_sum = commit, stripe_sum
        return HeldState(commit, state)

    async def _store_delta(self, commit: StripeCommit) -> bool:
        """Make a delta durable. Return False if it is neither on the disk nor in the cache."""
        stripe, digest = self._stripe, commit.result.delta
        if not stripe.rounds.holds(commit.round_number, digest):
            if (delta := stripe.deltas.get(digest)) is None:
                return False
            await stripe.rounds.store([StoredObject(commit.round_number, digest, delta)])
        return True

    async def _catch_up(self, newest: HeldState) -> None:
        state = self._stripe.ledger.state
        lag_rounds = state.head_round - newest.round_number
        # Each round that is replayed from the archive can transfer more bytes than the state has.
        may_read_archive = self._stripe.history.archive and newest.round_number < state.final_round
        if lag_rounds > (MAX_REPAIR_WAIT_ROUNDS if may_read_archive else MAX_REPLAY_ROUNDS):
            with suppress(RequestError):
                await self._copy_head_state()
                return
        for _ in range(min(lag_rounds, MAX_REPLAY_ROUNDS)):
            if (held := await self._replay_round(newest)) is None:
                break
            self._states.add_newest(newest := held)
            lag_rounds -= 1
        if held is None and lag_rounds > MAX_REPAIR_WAIT_ROUNDS:
            await self._copy_head_state()

    async def _copy_head_state(self) -> None:
        stripe = self._stripe
        commit = stripe.extract_commit(stripe.ledger.state.head_commit)
        if commit.round_number > self.get_derived_round():
            weights = await stripe.peers.fetch_object(commit.round_number, commit.result.weights)
            moments = await stripe.peers.fetch_object(commit.round_number, commit.result.optimizer)
            state = await asyncio.to_thread(StripeState.from_buffers, weights, moments)
            stripe.record_gap(commit.round_number)
            self._states.add_newest(HeldState(commit, state))

    async def _replay_round(self, base: HeldState) -> HeldState | None:
        """Return the verified state of the round after `base`, or None if that is not possible."""
        stripe = self._stripe
        commit = await stripe.load_commit(base.round_number + 1)
        held, self.candidate = self.candidate, None
        if held and held.commit.seal_index == commit.seal_index and held.commit != commit:
            self._record_mismatch(commit)
        if held is None or held.commit != commit:
            if (stripe_sum := await self._sum_committed_round(commit)) is None:
                return None
            held = await self._advance(base, commit.seal_index, stripe_sum)
        if stripe.ledger.is_abandoned(commit) or stripe.ledger.is_abandoned(base.commit):
            return None
        if held.commit != commit:
            self._record_mismatch(commit)
            await self._discard_inputs(held.commit, commit)
            raise VerificationError(f"round {commit.round_number} differs from its commit")
        # A final round that was re-executed has no other source of its delta.
        has_uploads = commit.round_number in stripe.rounds.list_rounds()
        if commit.round_number > stripe.ledger.state.final_round or has_uploads:
            with suppress(RequestError):  # Repair stores it when the disk has space again.
                await self._store_delta(commit)
        return held

    async def _sum_committed_round(self, commit: StripeCommit) -> StripeSum | None:
        if round_ := self._stripe.ledger.state.rounds.get(commit.round_number):
            return await self._finish_sum(round_)
        with suppress(DamagedRecordError):
            return await self._stripe.sum_round(commit)
        return None

    def _record_mismatch(self, commit: StripeCommit) -> None:
        self.mismatch_count += 1
        logger.error(
            "the result of stripe %d in round %d differs from the commit and will be rebuilt",
            self._stripe.index,
            commit.round_number,
        )

    async def _discard_inputs(self, actual: StripeCommit, expected: StripeCommit) -> None:
        """Discard whichever input made a replay from the disk differ from the commit."""
        if actual.result.aggregate == expected.result.aggregate:
            self._states.clear_cache()
        else:
            content = await self._stripe.ledger.fetch_round(expected.round_number)
            self._stripe.rounds.discard(expected.round_number, content.list_update_digests())
