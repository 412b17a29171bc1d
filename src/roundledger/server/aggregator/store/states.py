"""One stripe's committed checkpoints: a bounded number in memory, and snapshots on the disk.

The disk normally holds two snapshots. One is of a final round, so every rollback can replay from
it. The other is of a non-final round, and replaces the first when that round becomes final.
"""

import asyncio
import re
from contextlib import suppress
from typing import NamedTuple

from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import NotFoundError
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.sizes import SNAPSHOT_COUNT
from roundledger.server.aggregator.store.records import decode_stored
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.sums import SumStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import TEMPORARY_SUFFIX, replace_segment
from roundledger.training.aggregation import InitialStripeSource, StripeState, build_initial_state

# A snapshot is due when replay would cover this many rounds, or read this multiple of its size.
SNAPSHOT_INTERVAL_ROUNDS = 32
SNAPSHOT_REPLAY_RATIO = 2
_SNAPSHOT_NAME = re.compile(r"([0-9]+)-([0-9]+)\.state")


class HeldState(NamedTuple):
    commit: StripeCommit
    state: StripeState

    @property
    def round_number(self) -> int:
        return self.commit.round_number

    def matches_commit(self) -> bool:
        result, state = self.commit.result, self.state
        return (state.weights_digest, state.optimizer_digest) == (result.weights, result.optimizer)

    def is_intact(self) -> bool:
        """Like `matches_commit`, but hash the state again."""
        digests = tuple(map(hash_object, self.state.to_buffers()))
        return digests == (self.commit.result.weights, self.commit.result.optimizer)


class SnapshotKey(NamedTuple):
    round_number: int
    seal_index: int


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
        self._cached_epoch = 0
        self._snapshots: set[SnapshotKey] = set()
        self._write_lock = asyncio.Lock()
        self.sums = SumStore(store)
        store.space.snapshot_reservations.append(
            lambda: max(0, SNAPSHOT_COUNT - len(self._snapshots)) * stripe.state_bytes
        )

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
            self._cached = [held for held in self._cached if not ledger.is_abandoned(held.commit)]
        return self._cached

    def get_newest(self) -> HeldState | None:
        cached = self.list_cached()
        return cached[-1] if cached else None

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
        self._store.changes.notify()

    def clear_cache(self) -> None:
        self._cached = []

    async def verify_cached_states(self) -> None:
        for held in self.list_cached():
            if not (await self._matches_ledger(held) and await asyncio.to_thread(held.is_intact)):
                self._store.wrong_value_count += not self._store.ledger.is_abandoned(held.commit)
                self._cached = [other for other in self._cached if other is not held]
                self._store.changes.notify()

    def list_snapshots(self) -> list[SnapshotKey]:
        """Return the snapshots of the current lineage, oldest first."""
        return sorted(key for key in self._snapshots if not self._store.ledger.is_abandoned(key))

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
        return await asyncio.to_thread(self._create_initial_state)

    async def load_snapshot(self, key: SnapshotKey) -> HeldState | None:
        """Return a verified snapshot. A damaged one is deleted, and None is returned."""
        with suppress(DamagedRecordError):
            held = await asyncio.to_thread(self._read_snapshot, key)
            if await self._matches_ledger(held):
                return held
        if key in self.list_snapshots():
            self._store.damage_count += 1
            await self._delete_snapshot(key)
            self._store.catalog.record_gap(key.round_number)
        return None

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
        if not await self._matches_ledger(held):
            await self.verify_cached_states()
            return
        key = SnapshotKey(held.round_number, held.commit.seal_index)
        async with self._write_lock:
            if key not in self._snapshots:
                await asyncio.to_thread(self._write_snapshot, key, held)
                self._snapshots.add(key)
        self._store.changes.notify()

    async def _store_newest(self) -> None:
        """A state that was selected before the pacer's delay would stay in memory during it."""
        if not ((newest := self.get_newest()) and self._is_snapshot_due()):
            return
        await self.store_snapshot(newest)

    async def _matches_ledger(self, held: HeldState) -> bool:
        with suppress(NotFoundError):
            return held.commit == await self._store.load_commit(held.round_number)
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

    def _format_name(self, key: SnapshotKey) -> str:
        return f"{self._directory}/{key.round_number:010}-{key.seal_index}.state"

    async def _delete_snapshot(self, key: SnapshotKey) -> None:
        self._snapshots.discard(key)
        await asyncio.to_thread(self._store.disk.delete_file, self._format_name(key))

    def _write_snapshot(self, key: SnapshotKey, held: HeldState) -> None:
        with replace_segment(self._store.disk, self._format_name(key), is_cached=False) as segment:
            segment.append([encode(held.commit), *held.state.to_buffers()])

    def _read_snapshot(self, key: SnapshotKey) -> HeldState:
        with SegmentFile(self._store.disk, self._format_name(key), is_cached=False) as segment:
            match [record.payload for record in segment.scan()]:
                case [bytes(commit), bytes(weights), bytes(optimizer)]:
                    state = StripeState.from_buffers(weights, optimizer)
                    held = HeldState(decode_stored(commit, StripeCommit), state)
                    if held.matches_commit():
                        return held
        raise DamagedRecordError(f"{segment.name} is damaged")

    def _create_initial_state(self) -> HeldState:
        stripe = self._stripe
        state = build_initial_state(stripe.recipe, self._load_initial_weights(stripe.index))
        held = HeldState(stripe.extract_commit(None), state)
        if not held.matches_commit():
            raise ConfigurationError(
                f"the initial weights of stripe {stripe.index} have digest "
                f"{state.weights_digest.hex()}, but the manifest names "
                f"{held.commit.result.weights.hex()}"
            )
        return held
