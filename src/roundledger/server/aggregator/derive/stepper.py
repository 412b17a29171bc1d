"""Takes one stripe's optimizer steps and hashes their results, on several threads."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

from roundledger.concurrency import compute_by_size, run_concurrently
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import Buffer
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.states import HeldState
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.training.aggregation import PartStep, StateDraft, StripeSum, TotalsHasher
from roundledger.training.codecs.base import BLOCK_PARAMETERS
from roundledger.training.sum_stream import BlockPass, StreamedSum

ResultT = TypeVar("ResultT")

# One thread steps this many parameters at a time, in about 30 ms.
PART_PARAMETERS = 128 * BLOCK_PARAMETERS
# The same for the blocks of a streamed sum.
PART_BLOCK_COUNT = 8


class Step(NamedTuple):
    """A round whose delta exists, and whose state has yet to be hashed."""

    round_number: int
    draft: StateDraft
    stripe_sum: StripeSum | StreamedSum
    delta: bytes
    delta_digest: Digest


class Stepper:
    def __init__(self, store: StripeStore, peers: PeerGroup, pacer: BulkPacer) -> None:
        self._store = store
        self._peers = peers
        self._pacer = pacer
        # The steps that began with a copy, because their parent was cached or being read.
        self.copy_count = 0

    async def take_step(
        self, round_number: int, draft: StateDraft, stripe_sum: StripeSum | StreamedSum
    ) -> Step:
        """Advance `draft` to that round, and put the delta into the store's cache."""
        stripe = self._store.stripe
        recipe = stripe.recipe.append_schedules(
            self._store.ledger.state.list_schedules(round_number)
        )
        await self._copy_shared_arrays(draft)
        if isinstance(stripe_sum, StreamedSum):
            hasher = TotalsHasher(stripe_sum.update_count)
            step_block = draft.start_part_steps(recipe, stripe_sum.update_count)
            parts = await self._process_blocks(stripe_sum, step_block, hasher)
            stripe_sum.early_digest = hasher.digest()
        else:
            parameters = range(stripe.parameter_count)
            step_range = draft.start_step(recipe, stripe_sum)
            parts = await run_concurrently(
                self._run_job(partial(step_range, parameters[start : start + PART_PARAMETERS]))
                for start in parameters[::PART_PARAMETERS]
            )

        def join_parts() -> Step:
            delta = b"".join(parts)
            return Step(round_number, draft, stripe_sum, delta, hash_object(delta))

        step = await compute_by_size(stripe.delta_bytes, join_parts)
        self._store.deltas.put(step.delta_digest, step.delta)
        return step

    async def replay_delta(self, draft: StateDraft, streamed: StreamedSum, delta: Buffer) -> None:
        """Advance `draft` by a round whose `delta` is known. Residuals would need `take_step`."""
        await self._copy_shared_arrays(draft)
        update_moments = draft.start_moment_updates(streamed.update_count)
        await self._process_blocks(streamed, update_moments, None)
        codec = self._store.stripe.delta_codec
        await self._run_job(partial(codec.accumulate, [delta], draft.weights))

    async def hash_step(self, step: Step, seal_index: int) -> HeldState:
        """An early digest serves one result, so a second derivation hashes the totals again."""
        aggregate, step.stripe_sum.early_digest = step.stripe_sum.early_digest, None
        jobs = [] if aggregate else [step.stripe_sum.compute_digest]
        digests = await self._hash_draft(step.draft, jobs, self._is_spare_result(step.round_number))
        aggregate = aggregate or digests.pop(0)
        result = StripeResult(aggregate, step.delta_digest, *digests)
        commit = StripeCommit(step.round_number, seal_index, step.stripe_sum.update_count, result)
        self._store.deltas.put(step.delta_digest, step.delta)  # Reads may have displaced it.
        return HeldState(commit, step.draft.to_state(digests))

    async def hash_state(self, draft: StateDraft, commit: StripeCommit) -> HeldState:
        """The caller checks `matches_commit`."""
        return HeldState(commit, draft.to_state(await self._hash_draft(draft)))

    def _is_spare_result(self, round_number: int) -> bool:
        """Return whether a majority without this member hashes the stripe before its others.

        The stripes of one group get different ranks, so each member defers only some of them.
        """
        groups, index = self._store.ledger.state.groups, self._store.stripe.index
        members = set(groups[index].member_indexes)
        position = sum(set(group.member_indexes) == members for group in groups[:index])
        return self._peers.get_rank(round_number + position) >= self._peers.majority

    async def _copy_shared_arrays(self, draft: StateDraft) -> None:
        if draft.list_shared_arrays():
            self.copy_count += 1
            await self._store.stripe.allocate(draft.copy_shared_arrays)

    async def _process_blocks(
        self, streamed: StreamedSum, process_block: PartStep[ResultT], hasher: TotalsHasher | None
    ) -> list[ResultT]:
        blocks = BlockPass(streamed, process_block, hasher)
        await run_concurrently(
            self._run_job(partial(blocks.process_blocks, PART_BLOCK_COUNT))
            for _ in range(0, blocks.block_count, PART_BLOCK_COUNT)
        )
        return blocks.list_results()

    async def _hash_draft(
        self, draft: StateDraft, jobs: Sequence[Callable[[], Digest]] = (), is_spare: bool = False
    ) -> list[Digest]:
        """Return the results of `jobs`, and then the digests of the state."""
        all_jobs: list[Callable[[], Digest]] = [
            *jobs,
            *(partial(hash_object, buffer) for buffer in draft.to_buffers()),
        ]
        return await run_concurrently(self._run_job(job, is_spare=is_spare) for job in all_jobs)

    async def _run_job(self, job: Callable[[], ResultT], *, is_spare: bool = False) -> ResultT:
        """Permits go to the earliest waiter, so all stripes' deltas precede their hashes."""
        async with self._pacer.derivation_permits.hold_permit(is_deferrable=is_spare):
            return await asyncio.to_thread(job)
