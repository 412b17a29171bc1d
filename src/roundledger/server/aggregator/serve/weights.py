"""Rebuilds the weights of any round, of the current lineage or an abandoned one, from deltas.

Applying a delta is an exact integer addition, so it can be undone. A rebuild therefore walks
forwards or backwards from the nearest weights in memory, and old rounds need no snapshots.
"""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.store.history_store import StripeCommit
from roundledger.server.aggregator.store.states import HeldState, StateStore
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.caching import LruCache, SingleFlight
from roundledger.training.aggregation import hash_weights
from roundledger.training.codecs.base import Int32Array

# These two apply to the whole process, and leave worker threads free for the open round.
MAX_CONCURRENT_AUDIT_REBUILDS = 2
MAX_CONCURRENT_HISTORY_REBUILDS = 1
MAX_QUEUED_HISTORY_REBUILDS = 32


class _RoundWeights(NamedTuple):
    commit: StripeCommit
    values: Int32Array


class RebuildPermits:
    """Anyone can ask for old weights, so the rebuilds that audits need never wait behind those."""

    def __init__(self) -> None:
        self.audits = asyncio.Semaphore(MAX_CONCURRENT_AUDIT_REBUILDS)
        self.history = asyncio.Semaphore(MAX_CONCURRENT_HISTORY_REBUILDS)


class WeightsBuilder:
    def __init__(
        self, stripe: Stripe, states: StateStore, deriver: Deriver, permits: RebuildPermits
    ) -> None:
        self._stripe = stripe
        self._states = states
        self._deriver = deriver
        self._permits = permits
        self._rebuilt: LruCache[Digest, _RoundWeights] = LruCache(
            stripe.count_cacheable(WEIGHT_BYTES * stripe.parameter_count)
        )
        # The ledger bounds the number of these.
        self._audit_rebuilds: SingleFlight[Digest, Int32Array] = SingleFlight()
        self._history_rebuilds: SingleFlight[Digest, Int32Array] = SingleFlight(
            MAX_QUEUED_HISTORY_REBUILDS
        )

    def list_states(self) -> list[HeldState]:
        """Return the states in memory, newest first, including the one that awaits its commit."""
        candidate = self._deriver.candidate
        return [*([candidate] if candidate else []), *reversed(self._states.list_cached())]

    def find_weights(self, digest: Digest) -> Int32Array | None:
        for held in self.list_states():
            if held.state.weights_digest == digest:
                return held.state.weights
        rebuilt = self._rebuilt.get(digest)
        return rebuilt.values if rebuilt else None

    async def obtain_weights(self, commit: StripeCommit) -> Int32Array:
        digest = commit.result.weights
        if (values := self.find_weights(digest)) is not None:
            return values
        rebuilds, permits = self._history_rebuilds, self._permits.history
        if self._is_needed_for_audits(commit):
            rebuilds, permits = self._audit_rebuilds, self._permits.audits
        return await rebuilds.compute(digest, lambda: self._rebuild_weights(commit, permits))

    def _is_needed_for_audits(self, commit: StripeCommit) -> bool:
        """Return whether `commit` may be the base of a non-final or a disputed contribution."""
        stripe, state = self._stripe, self._stripe.ledger.state
        return commit.round_number >= state.final_round or any(
            dispute.stripe_weights[stripe.index] == commit.result.weights
            for dispute in state.disputes
        )

    async def _rebuild_weights(
        self, commit: StripeCommit, permits: asyncio.Semaphore
    ) -> Int32Array:
        stripe, digest = self._stripe, commit.result.weights
        async with permits:
            branch = self._list_abandoned_branch(commit)
            # A rollback may remove a round of the walk, although `commit` still exists.
            with suppress(NotFoundError):
                values = await self._walk_lineage(commit.round_number - len(branch))
                for abandoned in branch:
                    await self._apply_delta(values, stripe.extract_commit(abandoned), sign=1)
                if await asyncio.to_thread(hash_weights, values) == digest:
                    return self._rebuilt.put(digest, _RoundWeights(commit, values)).values
        raise UnavailableError(f"the lineage changed while round {commit.round_number} was rebuilt")

    def _list_abandoned_branch(self, commit: StripeCommit) -> list[CommittedRound]:
        """Return the abandoned commits that lead from the current lineage to `commit`."""
        ledger = self._stripe.ledger
        branch: list[CommittedRound] = []
        candidates = ledger.list_abandoned_commits(commit.round_number)
        matches = [item for item in candidates if item.seal_index == commit.seal_index]
        while matches:
            branch.insert(0, child := matches[0])
            matches = [
                parent
                for parent in ledger.list_abandoned_commits(child.round_number - 1)
                if build_checkpoint(parent.results).compute_weights_digest() == child.parent_digest
            ]
        return branch

    async def _walk_lineage(self, round_number: int) -> Int32Array:
        """Return a new array with the weights of a round of the current lineage."""
        stripe = self._stripe
        starts = [
            _RoundWeights(held.commit, held.state.weights) for held in self._states.list_cached()
        ] + [
            rebuilt
            for rebuilt in self._rebuilt.list_values()
            if not stripe.ledger.is_abandoned(rebuilt.commit)
        ]
        starts.sort(key=lambda start: abs(start.commit.round_number - round_number))
        if not starts or abs(starts[0].commit.round_number - round_number) > round_number:
            initial = await self._states.load_nearest(0)
            starts = [_RoundWeights(initial.commit, initial.state.weights)]
        start_round = starts[0].commit.round_number
        values = await asyncio.to_thread(starts[0].values.copy)
        for number in range(start_round + 1, round_number + 1):
            await self._apply_delta(values, await stripe.load_commit(number), sign=1)
        for number in range(start_round, round_number, -1):
            await self._apply_delta(values, await stripe.load_commit(number), sign=-1)
        return values

    async def _apply_delta(self, values: Int32Array, commit: StripeCommit, sign: int) -> None:
        stripe, digest = self._stripe, commit.result.delta
        delta = stripe.deltas.get(digest) or await stripe.read_delta(commit.round_number, digest)
        await asyncio.to_thread(stripe.delta_codec.accumulate, [delta], values, sign)
