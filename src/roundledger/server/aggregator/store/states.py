"""One stripe's committed checkpoints: a bounded number in memory, and snapshots on the disk.

The disk normally holds two snapshots. One is of a final round, so every rollback can replay from
it. The other is of a non-final round, and replaces the first when that round becomes final.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import NotFoundError
from roundledger.server.aggregator.memory_budget import POLL_INTERVAL_MS
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.sizes import SNAPSHOT_COUNT
from roundledger.server.aggregator.store.initial_state import InitialStateFiles
from roundledger.server.aggregator.store.snapshot_files import SnapshotFile
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.sums import SumStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.storage.snapshot import TEMPORARY_SUFFIX
from roundledger.training.aggregation import (
    InitialStripeSource,
    StateDraft,
    StripeState,
    build_initial_state,
    hash_weights,
    serialize_weights,
)
from roundledger.training.codecs.base import Int32Array
from roundledger.training.memory import allocate_array

# A snapshot is due when replay would cover this many rounds, or read this multiple of its size.
SNAPSHOT_INTERVAL_ROUNDS = 32
SNAPSHOT_REPLAY_RATIO = 2
MAX_UNSCRUBBED_ROUNDS = 2
# A step waits this long for a snapshot that reads its state, or for any reader while the memory
# budget has no room, and then works on a copy.
READER_WAIT_ROUND_FRACTION = 1 / 20
# With room, it waits for as long as that copy would take at this rate.
COPIED_BYTES_PER_MS = 2_000_000
_SNAPSHOT_NAME = re.compile(r"([0-9]+)-([0-9]+)\.state")


class HeldState(NamedTuple):
    commit: StripeCommit
    state: StripeState

    @property
    def round_number(self) -> int:
        return self.commit.round_number

    def matches_commit(self) -> bool:
        return (self.state.weights_digest, self.state.optimizer_digest) == self.commit.state_digests

    def is_intact(self) -> bool:
        """Like `matches_commit`, but hash the state again."""
        return tuple(map(hash_object, self.state.to_buffers())) == self.commit.state_digests


class SnapshotKey(NamedTuple):
    round_number: int
    seal_index: int


def _get_weights(initial: Int32Array | StripeState) -> Int32Array:
    return initial.weights if isinstance(initial, StripeState) else initial


class StateStore:
    def __init__(
        self,
        store: StripeStore,
        pacer: BulkPacer,
        load_initial_weights: InitialStripeSource,
    ) -> None:
        self._store = store
        self._stripe = stripe = store.stripe
        self._pacer = pacer
        self._load_initial_weights = load_initial_weights
        self._directory = f"{stripe.directory}/snapshots"
        # In order of round number.
        self._cached: list[HeldState] = []
        self._cached_epoch = self._added_ms = 0
        # The only state in memory when a rollback abandoned it, until `rewind_abandoned` takes it.
        self._abandoned: HeldState | None = None
        self._snapshots: set[SnapshotKey] = set()
        self._write_lock = asyncio.Lock()
        self.sums = SumStore(store)
        # Each drops its references to states, which a large stripe is about to change or replace.
        self.release_callbacks: list[Callable[[], Awaitable[None]]] = []

    def count_reserved_bytes(self) -> int:
        """Return the size of the snapshots that have yet to be written."""
        return max(0, SNAPSHOT_COUNT - len(self._snapshots)) * self._store.stripe.state_bytes

    async def recover(self) -> None:
        await self.sums.recover()
        disk = self._store.disk
        for name in await asyncio.to_thread(disk.list_files, self._directory):
            if match := _SNAPSHOT_NAME.fullmatch(name):
                self._snapshots.add(SnapshotKey(int(match[1]), int(match[2])))
            elif name.endswith(TEMPORARY_SUFFIX):
                await asyncio.to_thread(disk.delete_file, f"{self._directory}/{name}")

    async def delete_foreign_snapshots(self) -> None:
        """After a restore of the replicas, one would replace the final snapshot in its round."""
        for key in self.list_snapshots():
            with suppress(NotFoundError):
                if (await self._store.load_commit(key.round_number)).seal_index == key.seal_index:
                    continue
            await self._delete_snapshot(key)

    def list_cached(self) -> list[HeldState]:
        """Return the states of the current lineage that are in memory, oldest first."""
        ledger = self._store.ledger
        if self._cached_epoch != ledger.state.epoch:
            self._cached_epoch = ledger.state.epoch
            self._store.catalog.discard_gaps(ledger.state.head_round)
            kept = [held for held in self._cached if not ledger.is_abandoned(held.commit)]
            if self._stripe.holds_one_state and self._cached and not kept:
                self._abandoned = self._cached[-1]
            self._cached = kept
        return self._cached

    def get_newest(self) -> HeldState | None:
        cached = self.list_cached()
        return cached[-1] if cached else None

    def has_head_state(self) -> bool:
        newest = self.get_newest()
        return newest is not None and newest.round_number >= self._store.ledger.state.head_round

    def add_newest(self, newest: HeldState) -> None:
        """Cache a verified state. Older ones stay, within the limit, as targets of a rollback."""
        stripe = self._stripe
        if not self._store.ledger.is_abandoned(newest.commit):
            first_round = self._store.ledger.state.final_round
            older = [
                held
                for held in self.list_cached()
                if first_round <= held.round_number < newest.round_number
            ]
            self._cached = [*older, newest][-stripe.count_cacheable(stripe.state_bytes) :]
            self._abandoned, self._added_ms = None, get_monotonic_ms()
        self._store.changes.notify()

    async def allocate_draft(self) -> StateDraft:
        stripe = self._stripe
        optimizer_bytes = stripe.state_bytes - stripe.weights_bytes
        return await stripe.allocate(
            lambda: StateDraft(self._allocate_weights(), allocate_array(optimizer_bytes, np.uint8))
        )

    async def discard_states(self) -> None:
        """Free a large stripe's state, before another is loaded or copied in its place."""
        if self._stripe.holds_one_state and all(
            self.can_rebuild(held.round_number) for held in self.list_cached()
        ):
            self._cached, self._abandoned = [], None
            await self._release_states()

    async def prepare_step(self) -> None:
        """Let the next step take a large stripe's newest state, instead of copying it.

        The disk must be able to rebuild that state, and no snapshot may still be reading it.
        """
        if not (self._stripe.holds_one_state and (newest := self.get_newest())):
            return
        if not self.can_rebuild(newest.round_number):
            with suppress(StorageError):
                await self.store_snapshot(newest)
        timeout_ms = READER_WAIT_ROUND_FRACTION * self._store.ledger.state.policy.round_ms
        await self._store.changes.wait_until(lambda: not self._write_lock.locked(), int(timeout_ms))

    async def take_newest(self) -> StateDraft:
        """Return a draft of the newest state. If that saves a copy, remove the state from memory.

        The disk must then be able to rebuild it, in case the next round is never committed.
        """
        create_draft = self.list_cached()[-1].state.create_draft
        if not (self._stripe.holds_one_state and self.can_rebuild(self._cached[-1].round_number)):
            return create_draft()
        self._cached = []
        return await self.reclaim_draft(create_draft)

    async def reclaim_draft(self, create_draft: Callable[[], StateDraft]) -> StateDraft:
        """Wait briefly for the readers of a state that no cache holds, which saves its copy."""
        await self._release_states()
        stripe, start_ms = self._stripe, get_monotonic_ms()
        max_wait_ms = READER_WAIT_ROUND_FRACTION * self._store.ledger.state.policy.round_ms
        while shared_count := len(create_draft().list_shared_arrays()):
            has_room = stripe.memory.count_free_arrays() >= shared_count
            copy_ms = shared_count * stripe.weights_bytes // COPIED_BYTES_PER_MS
            if get_monotonic_ms() - start_ms >= (copy_ms if has_room else max_wait_ms):
                break
            await asyncio.sleep(POLL_INTERVAL_MS / 1000)
        draft = create_draft()
        for array in draft.list_shared_arrays():  # Its readers keep it, so nothing can evict it.
            stripe.memory.add_cached_array(stripe.index, array, lambda: None)
        return draft

    async def _release_states(self) -> None:
        for release_states in self.release_callbacks:
            await release_states()

    async def rewind_abandoned(self) -> tuple[StripeCommit, StateDraft] | None:
        """Return the newest snapshot's state, unverified, in the memory of an abandoned state.

        Subtracting deltas restores the weights, which halves what is read from the disk.
        """
        store, keys = self._store, self.list_snapshots()
        if not (keys and self._abandoned):
            self._abandoned = None
            return None
        commit, create_draft = self._abandoned.commit, self._abandoned.state.create_draft
        self._abandoned = None
        draft = await self.reclaim_draft(create_draft)
        del create_draft  # It would keep the arrays that are copied.
        await self._stripe.allocate(draft.copy_shared_arrays)
        branch = list(map(self._stripe.extract_commit, store.ledger.list_abandoned_branch(commit)))
        numbers = range(keys[-1].round_number + 1, commit.round_number - len(branch) + 1)
        commits = [await store.load_commit(number) for number in numbers] + branch
        for batch in self._stripe.split_batches(commits):
            deltas = [
                await store.load_delta(item.round_number, item.result.delta) for item in batch
            ]
            await asyncio.to_thread(self._stripe.delta_codec.accumulate, deltas, draft.weights, -1)
        targets = None, draft.optimizer.data
        await asyncio.to_thread(self.get_file(keys[-1]).read_state, targets)
        return await store.load_commit(keys[-1].round_number), draft

    def clear_cache(self) -> None:
        self._cached = []

    async def scrub_cached_states(self) -> None:
        """While rounds are committed, each step's result verifies a stripe's only state."""
        idle_ms = get_monotonic_ms() - self._added_ms
        max_idle_ms = MAX_UNSCRUBBED_ROUNDS * self._store.ledger.state.policy.round_ms
        if not (self._stripe.holds_one_state and idle_ms < max_idle_ms):
            await self.verify_cached_states()

    async def verify_cached_states(self) -> None:
        for held in self.list_cached():
            is_current = await self._matches_ledger(held.commit)
            if not (is_current and await asyncio.to_thread(held.is_intact)):
                self._store.wrong_value_count += not self._store.ledger.is_abandoned(held.commit)
                self._cached = [other for other in self._cached if other is not held]
                self._store.changes.notify()

    def list_snapshots(self) -> list[SnapshotKey]:
        """Return the snapshots of the current lineage, oldest first."""
        return sorted(key for key in self._snapshots if not self._store.ledger.is_abandoned(key))

    def get_file(self, key: SnapshotKey) -> SnapshotFile:
        name = f"{self._directory}/{key.round_number:010}-{key.seal_index}.state"
        return SnapshotFile(self._store.disk, name, self._stripe)

    def get_snapshot_round(self) -> int:
        """Return the round from which a restart would replay."""
        return max((key.round_number for key in self.list_snapshots()), default=0)

    def get_final_snapshot_round(self) -> int:
        """Return the round from which any rollback could replay."""
        final_round = self._store.ledger.state.final_round
        numbers = (key.round_number for key in self.list_snapshots())
        return max((number for number in numbers if number <= final_round), default=0)

    def needs_updates(self, final_round_number: int) -> bool:
        """Return whether a rollback would read that round's updates, which must then stay local."""
        if final_round_number <= self.get_final_snapshot_round():
            return False
        seal_index = self.sums.seal_indexes.get(final_round_number)
        return seal_index is None or self._store.ledger.is_abandoned(
            SnapshotKey(final_round_number, seal_index)
        )

    def can_rebuild(self, round_number: int) -> bool:
        """Return whether this disk alone suffices to rebuild the cached state of a round."""
        return self.get_snapshot_round() >= min(self._store.catalog.last_gap_round, round_number)

    async def load_nearest(self, max_round: int) -> HeldState:
        """Return the latest state up to `max_round` that needs no replay."""
        cached = [held for held in self.list_cached() if held.round_number <= max_round]
        if cached:
            return cached[-1]
        for key in reversed(self.list_snapshots()):
            if key.round_number <= max_round and (held := await self.load_snapshot(key)):
                return held
        commit = self._stripe.extract_commit(None)
        draft = await self._stripe.allocate(self._create_initial_draft)
        return HeldState(commit, draft.to_state(commit.state_digests))

    async def load_weights(self, max_round: int) -> tuple[int, Int32Array]:
        """Return the round and the verified weights of the latest snapshot up to `max_round`.

        They are in a new array. The initial weights count as a snapshot of round 0.
        """
        stripe, source = self._stripe, self._load_initial_weights
        weights = await stripe.allocate(self._allocate_weights)
        for key in reversed(self.list_snapshots()):
            if key.round_number <= max_round:
                with suppress(DamagedRecordError):
                    targets = serialize_weights(weights), None
                    commit = await asyncio.to_thread(self.get_file(key).read_state, targets)
                    digest = await asyncio.to_thread(hash_weights, weights)
                    if digest == commit.result.weights and await self._matches_ledger(commit):
                        return key.round_number, weights
                await self._discard_damaged(key)
        if isinstance(source, InitialStateFiles):
            file = source.list_files(stripe.index)[0]
            await asyncio.to_thread(source.verify_file, file, weights.view(np.uint8))
        else:  # A program may keep the array that it returns.
            async with stripe.memory.reserve_second_sum(stripe.index):
                await asyncio.to_thread(
                    lambda: np.copyto(weights, _get_weights(source(stripe.index)))
                )
        return 0, weights

    async def load_snapshot(self, key: SnapshotKey) -> HeldState | None:
        """Return a verified snapshot. A damaged one is deleted, and None is returned."""
        with suppress(DamagedRecordError):
            held = await asyncio.to_thread(self._read_snapshot, key, await self.allocate_draft())
            if held.matches_commit() and await self._matches_ledger(held.commit):
                return held
        await self._discard_damaged(key)
        return None

    async def check_snapshot(self, key: SnapshotKey) -> None:
        """Like `load_snapshot`, without the memory of a state."""
        with suppress(DamagedRecordError):
            if await self._matches_ledger(await asyncio.to_thread(self.get_file(key).verify_state)):
                return
        await self._discard_damaged(key)

    async def reconcile_snapshots(self) -> None:
        current = self.list_snapshots()
        final_round = self._store.ledger.state.final_round
        superseded = [key for key in current if key.round_number <= final_round][:-1]
        for key in [*superseded, *sorted(self._snapshots.difference(current))]:
            await self._delete_snapshot(key)
        if self._is_snapshot_due():
            await self._pacer.wait_for_distribution()
            async with self._pacer.schedule_bulk_step():
                await self._store_newest()

    async def store_snapshot(self, held: HeldState) -> None:
        if not await self._matches_ledger(held.commit):
            await self.verify_cached_states()
            return
        key = SnapshotKey(held.round_number, held.commit.seal_index)
        async with self._write_lock:
            if key not in self._snapshots:
                write_state = self.get_file(key).write_state
                await asyncio.to_thread(write_state, held.commit, held.state.to_buffers())
                self._snapshots.add(key)
        self._store.changes.notify()

    async def adopt_snapshot(self, commit: StripeCommit, name: str) -> None:
        """Like `store_snapshot`, for the file `name`, which is verified and synced."""
        if not await self._matches_ledger(commit):
            raise DamagedRecordError(f"{name} has another commit than the ledger")
        key = SnapshotKey(commit.round_number, commit.seal_index)
        async with self._write_lock:
            await asyncio.to_thread(self._store.disk.rename_file, name, self.get_file(key).name)
            self._snapshots.add(key)
        self._store.changes.notify()

    async def _store_newest(self) -> None:
        """A state that was selected before the pacer's delay would stay in memory during it."""
        if not ((newest := self.get_newest()) and self._is_snapshot_due()):
            return
        await self.store_snapshot(newest)

    async def _matches_ledger(self, commit: StripeCommit) -> bool:
        with suppress(NotFoundError):
            return commit == await self._store.load_commit(commit.round_number)
        return False

    def _is_snapshot_due(self) -> bool:
        if (newest := self.get_newest()) is None:
            return False
        stripe, snapshot_round = self._stripe, self.get_snapshot_round()
        if not self.can_rebuild(newest.round_number):
            return True
        round_count = newest.round_number - snapshot_round
        if round_count <= 0 or snapshot_round > self._store.ledger.state.final_round:
            return False
        replay_bytes = round_count * newest.commit.update_count * stripe.payload_bytes
        return (
            round_count >= SNAPSHOT_INTERVAL_ROUNDS
            or replay_bytes >= SNAPSHOT_REPLAY_RATIO * stripe.state_bytes
            # Updates or their sums stay on the disk for as long as a rollback would replay them.
            or self._store.archive is not None
        )

    async def _discard_damaged(self, key: SnapshotKey) -> None:
        if key in self.list_snapshots():
            self._store.damage_count += 1
            await self._delete_snapshot(key)
            self._store.catalog.record_gap(key.round_number)

    async def _delete_snapshot(self, key: SnapshotKey) -> None:
        self._snapshots.discard(key)
        await asyncio.to_thread(self._store.disk.delete_file, self.get_file(key).name)

    def _allocate_weights(self) -> Int32Array:
        return allocate_array(self._stripe.parameter_count, np.int32)

    def _read_snapshot(self, key: SnapshotKey, draft: StateDraft) -> HeldState:
        commit = self.get_file(key).read_state(draft.to_buffers())
        return HeldState(commit, draft.to_state())

    def _create_initial_draft(self) -> StateDraft:
        stripe, expected = self._stripe, self._stripe.extract_commit(None)
        state = build_initial_state(stripe.recipe, self._load_initial_weights(stripe.index))
        if not HeldState(expected, state).matches_commit():
            raise ConfigurationError(
                f"the initial weights of stripe {stripe.index} have digest "
                f"{state.weights_digest.hex()}, but the manifest names "
                f"{expected.result.weights.hex()}"
            )
        create_draft = state.create_draft
        del state
        draft = create_draft()
        del create_draft  # Each borrowed array is then freed as soon as it is copied.
        return draft.copy_shared_arrays()
