"""Keeps one stripe's checkpoint at the ledger's head, and computes the sealed rounds' results.

A commit, a restart and a rollback all leave the newest state in memory behind the head or
absent, and `reconcile` closes that gap in the same way each time. A large stripe's state is
advanced in place, unless something refers to it, so no frame here keeps a parent during a step.
See journal/step-in-place.md.
"""

from contextlib import nullcontext, suppress

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.state import Round
from roundledger.protocol.api.nodes import SealResult
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    LogIndex,
    RoundNumber,
)
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.server.aggregator.derive.round_sums import RoundSums
from roundledger.server.aggregator.derive.stall_timer import StallTimer
from roundledger.server.aggregator.derive.state_transfer import StateTransfer
from roundledger.server.aggregator.derive.stepper import Stepper
from roundledger.server.aggregator.memory_budget import is_deriving
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.store.states import HeldState, SnapshotKey, StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import StateDraft, StripeSum
from roundledger.training.memory import free_spare_blocks
from roundledger.training.sum_stream import StreamedSum

# How long a read waits for this member to compute a round that a majority has committed.
DERIVATION_WAIT_MS = 500
# A replay hashes the state after at most this many rounds.
MAX_UNHASHED_ROUNDS = 8


class Deriver:
    def __init__(
        self,
        store: StripeStore,
        states: StateStore,
        sums: RoundSums,
        transfer: StateTransfer,
        stepper: Stepper,
        pacer: BulkPacer,
        problems: ProblemRegistry,
    ) -> None:
        self._store = store
        self._stripe = store.stripe
        self._ledger = store.ledger
        self._states = states
        self._sums = sums
        self._transfer = transfer
        self._pacer = pacer
        self._problems = problems
        self.stepper = stepper
        # The results of consecutive sealed rounds, until their commits confirm them.
        self._unconfirmed: list[StripeCommit] = []
        # The states of the last of those, as far as the cache has room.
        self.candidates: list[HeldState] = []
        # The commit whose state a running step has taken from the cache.
        self._taken_commit: StripeCommit | None = None
        # The round number and the digest of a delta whose state is being hashed.
        self._early_deltas: list[tuple[int, Digest]] = []
        self._stall_timer = StallTimer(store)
        self._may_skip_hashes = True
        self._needs_recomputation = False
        # From the start, or from a replay's wait for repair, until the head is reached.
        self.is_rebuilding = True
        self.mismatch_count = 0

    def get_derived_round(self) -> int:
        """Return the latest committed round that this member has reproduced, or -1."""
        if self._unconfirmed and not self._ledger.is_abandoned(self._unconfirmed[-1]):
            return self._unconfirmed[0].round_number - 1
        newest = self._states.get_newest()
        commit = newest.commit if newest else self._taken_commit
        return commit.round_number if commit and not self._ledger.is_abandoned(commit) else -1

    def list_states(self) -> list[HeldState]:
        """Return the states in memory, oldest first, including those that await their commits."""
        return [*self._states.list_cached(), *self.candidates]

    def list_uncommitted_deltas(self) -> list[tuple[int, Digest]]:
        """Return the round numbers and digests of the deltas that await their commits."""
        deltas = [(commit.round_number, commit.result.delta) for commit in self._unconfirmed]
        return deltas + self._early_deltas

    async def wait_for_state(self, timeout_ms: int) -> None:
        """Wait until a committed state is in memory, if a step has taken the only one."""
        await self._store.changes.wait_until(
            lambda: self._states.list_cached() or self.get_derived_round() < 0, timeout_ms
        )

    async def wait_for_commit(self, commit: StripeCommit) -> None:
        """Wait briefly for the state of `commit`, if this member has yet to compute it."""
        ledger = self._ledger
        await self._store.changes.wait_until(
            lambda: self.get_derived_round() >= commit.round_number or ledger.is_abandoned(commit),
            DERIVATION_WAIT_MS,
        )

    def list_seal_results(self) -> list[SealResult]:
        """Return the results of the sealed rounds, as far as this disk can rebuild them."""
        store, results = self._store, []
        for commit in self._unconfirmed:
            round_ = self._ledger.state.rounds.get(RoundNumber(commit.round_number))
            if not (
                round_
                and commit.seal_index == round_.seal_index
                and store.holds_updates(round_)
                and store.rounds.holds(commit.round_number, commit.result.delta)
                and self._states.can_rebuild(self._unconfirmed[0].round_number - 1)
            ):
                break
            results.append(SealResult(LogIndex(commit.seal_index), commit.result))
        return results

    def request_recomputation(self) -> None:
        """The members' results differ and none has a majority, so this one may be wrong."""
        self._needs_recomputation = True
        self._store.changes.notify()

    async def reconcile(self) -> None:
        """Take one step. A step that makes progress notifies the store, which causes the next."""
        is_deriving.set(True)
        state = self._ledger.state
        if not self._unconfirmed and (state.sealed_rounds or not self._states.has_head_state()):
            await self._states.prepare_step()
        await self._confirm_results()
        state, newest = self._ledger.state, self._get_newest_commit()
        self._sums.release_running_sums(min(self.get_derived_round(), state.head_round))
        if newest is None or newest.round_number < state.head_round:
            if newest and self._stripe.holds_one_state and state.sealed_rounds:
                await self._pacer.wait_for_results()
                newest = self._get_newest_commit()
            with self._pacer.prioritize_delta():
                await self._catch_up(newest)
            return
        self._transfer.record_progress()
        self._may_skip_hashes = True
        if self.is_rebuilding:
            self.is_rebuilding = False
            self._store.changes.notify()
        round_ = state.rounds.get(RoundNumber(newest.round_number + 1))
        awaits_commit = bool(self._unconfirmed) and not self.candidates
        if round_ and round_.seal_index is not None and not awaits_commit:
            with self._pacer.prioritize_result():
                await self._prepare_candidate(newest, round_, round_.seal_index)
            return
        if self._stall_timer.has_expired and self.candidates and not self._states.list_cached():
            self.candidates = []  # Their results stay, and their commits are replayed.
            self._store.changes.notify()
        for round_ in state.open_rounds:
            # A round that a rollback left nearly complete takes no memory until its turn.
            if not round_.has_roster or round_ is state.current_round:
                await self._sums.add_arrivals(round_)

    async def rederive_delta(self, round_number: int, stripe_sum: StripeSum | None = None) -> None:
        """Recompute and store the delta of a committed round, when no member has it."""
        parents = [await self.rebuild_state(round_number - 1)]
        await self._store_delta((await self.rederive_round(parents, stripe_sum)).commit)

    async def rebuild_state(self, round_number: int) -> HeldState:
        """Return the state of a committed round of the lineage, however old it is."""
        parents = [await self._states.load_nearest(round_number)]
        while parents[0].round_number < round_number:
            parents.append(await self.rederive_round(parents))
        return parents[0]

    async def rederive_round(
        self, parents: list[HeldState], stripe_sum: StripeSum | None = None
    ) -> HeldState:
        """Return the verified state of the committed round after the one in `parents`.

        That one is removed from the list, so that the step can change it in place.
        """
        parent, create_draft = parents[0].commit, parents.pop().state.create_draft
        commit = await self._store.load_commit(parent.round_number + 1)
        stripe_sum = stripe_sum or await self._sums.load_sum(commit)
        held = await self._advance(create_draft(), commit, stripe_sum)
        if self._ledger.is_abandoned(commit) or self._ledger.is_abandoned(parent):
            raise UnavailableError(f"round {commit.round_number} was abandoned meanwhile")
        if held.commit != commit:
            await self._discard_inputs(held.commit, commit)
            raise VerificationError(f"round {commit.round_number} differs from its commit")
        return held

    async def derive_abandoned(
        self, parent: HeldState, commit: StripeCommit, stripe_sum: StripeSum
    ) -> HeldState:
        """Store the delta of an abandoned commit, and return its verified state."""
        held = await self._advance(parent.state.create_draft(), commit, stripe_sum)
        if held.commit != commit:
            raise VerificationError(f"seal_index={commit.seal_index} differs from its commit")
        await self._store_delta(commit)
        return held

    async def _confirm_results(self) -> None:
        """Make each candidate that the ledger has committed the newest state."""
        store = self._store
        if self._needs_recomputation:
            self._needs_recomputation = False
            await self._discard_candidates(is_suspect=True)
        while self._unconfirmed:
            own = self._unconfirmed[0]
            is_committed = own.round_number <= self._ledger.state.head_round
            commit = await store.load_commit(own.round_number) if is_committed else None
            if self._ledger.is_abandoned(self._unconfirmed[-1]):
                await self._discard_candidates(is_suspect=False)
            elif commit is None:
                if not await self._make_reportable():
                    await self._discard_candidates(is_suspect=False)
                elif own.round_number > self._ledger.state.head_round:
                    return
            elif commit != own:
                self._record_mismatch(commit)
                await self._discard_candidates(is_suspect=True)
            else:
                del self._unconfirmed[0]
                if len(self.candidates) > len(self._unconfirmed):
                    self._add_newest(self.candidates.pop(0))
                if not self._unconfirmed:
                    self._stall_timer.cancel()
                store.changes.notify()
                await self._store_committed_delta(commit)

    async def _make_reportable(self) -> bool:
        """Store the candidates' deltas. Return False if they must be derived again for a report."""
        for commit in self._unconfirmed:
            if not await self._store_delta(commit):
                return False
        # The snapshot that closes a gap on this disk can be taken only of the newest state.
        parent_round, newest = self._unconfirmed[0].round_number - 1, self._states.get_newest()
        has_parent = newest is not None and newest.round_number == parent_round
        is_current = not self._ledger.is_abandoned(self._unconfirmed[-1])
        return is_current and (has_parent or self._states.can_rebuild(parent_round))

    async def _discard_candidates(self, *, is_suspect: bool) -> None:
        commits, self._unconfirmed, self.candidates = self._unconfirmed, [], []
        if is_suspect:
            for commit in commits:
                await self._sums.discard_sum(commit.round_number)
            await self._states.verify_cached_states()

    def _get_newest_commit(self) -> StripeCommit | None:
        newest = self.candidates[-1] if self.candidates else self._states.get_newest()
        return newest.commit if newest else None

    async def _take_newest(self, expected: StripeCommit) -> StateDraft:
        if not (self.candidates or self._states.can_rebuild(expected.round_number)):
            await self._states.prepare_step()  # Damage may have been found since the last call.
        if self._get_newest_commit() != expected:
            raise UnavailableError(f"the state of round {expected.round_number} was discarded")
        if not self.candidates:
            self._taken_commit = expected
            return await self._states.take_newest()
        create_draft = self.candidates[-1].state.create_draft
        if self._stripe.holds_one_state:
            self.candidates = []
            return await self._states.reclaim_draft(create_draft)
        return create_draft()

    async def _prepare_candidate(
        self, parent: StripeCommit, round_: Round, seal_index: int
    ) -> None:
        number, start_ms = round_.round_number, get_monotonic_ms()
        is_resummed = self._stripe.holds_one_state and number in self._states.sums.seal_indexes
        streamed = await self._sums.stream_sum(round_)
        reservation = nullcontext(False) if streamed else self._sums.reserve_memory(number)
        async with reservation as may_keep_sum:
            stripe_sum = streamed or await self._sums.finish_sum(round_)
            if stripe_sum is None or self._ledger.is_abandoned(SnapshotKey(number, seal_index)):
                return
            step = await self.stepper.take_step(number, await self._take_newest(parent), stripe_sum)
            self._early_deltas = [(number, step.delta_digest)]
            self._store.changes.notify()
            held = await self.stepper.hash_step(step, seal_index)
        self._sums.keep_parity(held.commit)
        if may_keep_sum and isinstance(stripe_sum, StripeSum):
            self._sums.latest = held.commit, stripe_sum
            if self._stripe.holds_one_state and not is_resummed:
                free_spare_blocks()  # Every stripe of the process has its sum now.
        max_count = self._stripe.count_cacheable(self._stripe.state_bytes)
        self.candidates = [*self.candidates, held][-max_count:]
        self._unconfirmed.append(held.commit)
        self._early_deltas, self._taken_commit = [], None
        self._stall_timer.restart(get_monotonic_ms() - start_ms)
        self._store.changes.notify()

    async def _advance(
        self, draft: StateDraft, commit: StripeCommit, stripe_sum: StripeSum
    ) -> HeldState:
        """Return this member's own result for the round and seal of `commit`."""
        step = await self.stepper.take_step(commit.round_number, draft, stripe_sum)
        return await self.stepper.hash_step(step, commit.seal_index)

    async def _store_delta(self, commit: StripeCommit) -> bool:
        """Make a delta durable. Return False if it is neither on the disk nor in the cache."""
        store, digest = self._store, commit.result.delta
        if not store.rounds.holds(commit.round_number, digest):
            if (delta := store.deltas.get(digest)) is None:
                return False
            await store.store_delta(commit.round_number, digest, delta)
        return True

    async def _store_committed_delta(self, commit: StripeCommit) -> None:
        # A final round that was re-executed has no other source of its delta.
        has_uploads = commit.round_number in self._store.rounds.list_rounds()
        if commit.round_number > self._ledger.state.final_round or has_uploads:
            with suppress(RequestError, VerificationError):  # Repair copies it instead.
                await self._store_delta(commit)

    async def _catch_up(self, newest: StripeCommit | None) -> None:
        """Copy the head's state, or else replay a few rounds and consider the copy again."""
        head_round, self._taken_commit = self._ledger.state.head_round, None
        start_round = newest.round_number if newest else self._states.get_snapshot_round()
        if await self._transfer.is_preferable(start_round):
            with suppress(RequestError):
                self._add_newest(await self._transfer.copy_head_state())
                return
            newest = self._get_newest_commit()  # The copy may have discarded it.
        is_next = newest is not None and newest.round_number + 1 == head_round
        if self._stripe.holds_one_state and self._may_skip_hashes and not is_next:
            self._may_skip_hashes = False  # After any failure, each round is verified by itself.
            with suppress(DamagedRecordError):
                self._may_skip_hashes = await self._replay_unhashed(newest)
            self._store.changes.notify()
        elif newest is None:
            await self._load_snapshot()
        elif not await self._replay_round(newest):
            self.is_rebuilding = True
            await self._transfer.wait_for_repair(newest.round_number + 1)

    async def _load_snapshot(self) -> None:
        """The initial state takes the memory of a sum while it is built."""
        states = self._states
        async with self._sums.reserve_memory(None):
            await states.discard_states()
            states.add_newest(await states.load_nearest(self._ledger.state.head_round))

    async def _replay_unhashed(self, newest: StripeCommit | None) -> bool:
        """Replay up to `MAX_UNHASHED_ROUNDS`, hash the state once, and return whether it is right.

        Nothing can read the state meanwhile, and each delta has the digest of its commit.
        """
        store, ledger = self._store, self._ledger
        if newest:
            commit, draft = newest, None
        elif rewound := await self._states.rewind_abandoned():
            commit, draft = rewound
        else:
            await self._load_snapshot()
            return True
        for _ in range(min(MAX_UNHASHED_ROUNDS, ledger.state.head_round - commit.round_number)):
            next_commit = await store.load_commit(commit.round_number + 1)
            streamed = await self._states.sums.stream_committed_sum(next_commit)
            async with nullcontext() if streamed else self._sums.reserve_memory(None):
                if (stripe_sum := streamed or await self._sum_committed_round(next_commit)) is None:
                    break
                draft, commit = draft or await self._take_newest(commit), next_commit
                if not await self._replay_step(draft, commit, stripe_sum):
                    return False
                del stripe_sum, streamed  # Their memory serves the next sum.
            await self._store_committed_delta(commit)
            if await self._transfer.is_preferable(commit.round_number):
                break
        if (
            draft is None
            or not (held := await self.stepper.hash_state(draft, commit)).matches_commit()
        ):
            return False
        self._add_newest(held)
        return True

    async def _replay_step(
        self, draft: StateDraft, commit: StripeCommit, stripe_sum: StripeSum | StreamedSum
    ) -> bool:
        """Return False at a wrong delta. A stored one leaves only the moments to compute."""
        number, delta = commit.round_number, None
        if isinstance(stripe_sum, StreamedSum) and not self._stripe.recipe.optimizer.error_feedback:
            with suppress(DamagedRecordError):
                delta = await self._store.load_delta(number, commit.result.delta)
            if delta is not None:
                await self.stepper.replay_delta(draft, stripe_sum, delta)
                return True
        step = await self.stepper.take_step(number, draft, stripe_sum)
        return step.delta_digest == commit.result.delta

    async def _replay_round(self, parent: StripeCommit) -> bool:
        """Return False if the round after `parent` awaits repair."""
        commit = await self._store.load_commit(parent.round_number + 1)
        async with self._sums.reserve_memory(commit.round_number) as may_keep_sum:
            if (stripe_sum := await self._sum_committed_round(commit)) is None:
                return False
            held = await self._advance(await self._take_newest(parent), commit, stripe_sum)
            self._sums.latest = (held.commit, stripe_sum) if may_keep_sum else None
            del stripe_sum
        if self._ledger.is_abandoned(commit) or self._ledger.is_abandoned(parent):
            self._store.changes.notify()
            return True
        if held.commit != commit:
            await self._discard_inputs(held.commit, commit)
            raise VerificationError(f"round {commit.round_number} differs from its commit")
        await self._store_committed_delta(commit)
        self._add_newest(held)
        return True

    async def _sum_committed_round(self, commit: StripeCommit) -> StripeSum | None:
        round_ = self._ledger.state.rounds.get(RoundNumber(commit.round_number))
        if round_ and not self._states.sums.holds(commit):
            return await self._sums.finish_sum(round_)
        try:
            return await self._sums.load_sum(commit)
        except (DamagedRecordError, UnavailableError):
            return None
        except NotFoundError:
            if self._ledger.is_abandoned(commit):
                raise
            self._store.record_damage(commit.round_number)  # It is pruned.
            return None

    def _add_newest(self, held: HeldState) -> None:
        self._states.add_newest(held)
        self._taken_commit = None
        self._transfer.record_progress()
        if held.round_number >= self._ledger.state.head_round:
            self._problems.clear_problem("result_mismatch", subject=self._stripe.directory)

    def _record_mismatch(self, commit: StripeCommit) -> None:
        self.mismatch_count += 1
        self._problems.report_problem(
            "result_mismatch",
            f"this node's result for stripe {self._stripe.index} of round {commit.round_number} "
            "differs from the commit, and it reports no other until it has rebuilt that one; "
            "test the machine's memory",
            subject=self._stripe.directory,
        )

    async def _discard_inputs(self, actual: StripeCommit, expected: StripeCommit) -> None:
        """Discard whichever input made a replay from the disk differ from the commit."""
        number, sums = expected.round_number, self._states.sums
        self._record_mismatch(expected)
        self._ledger.forget_round(number)
        used_updates = number not in sums.seal_indexes
        await self._sums.discard_sum(number)
        if actual.result.aggregate == expected.result.aggregate:
            self._states.clear_cache()
            self._store.record_damage(number)
        elif used_updates:
            await self._store.verify_updates(number)
