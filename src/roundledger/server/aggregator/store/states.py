"""One stripe's committed checkpoints: a bounded number in memory, and snapshots on the disk.

The disk normally holds two snapshots. One is of a final round, so every rollback can replay from
it. The other is of a non-final round, and replaces the first when that round becomes final.
"""

import asyncio
import re
from collections.abc import Callable
from typing import NamedTuple

from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import ConfigurationError
from roundledger.server.aggregator.store.history_store import StripeCommit
from roundledger.server.aggregator.stripe import Stripe
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import replace_segment
from roundledger.training.aggregation import StripeState
from roundledger.training.codecs.base import Int32Array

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

    def count_bytes(self) -> int:
        return sum(map(len, self.state.to_buffers()))

    def matches_commit(self) -> bool:
        result, state = self.commit.result, self.state
        return (state.weights_digest, state.optimizer_digest) == (result.weights, result.optimizer)


class SnapshotKey(NamedTuple):
    round_number: int
    seal_index: int


class StateStore:
    def __init__(self, stripe: Stripe, load_initial_weights: Callable[[int], Int32Array]) -> None:
        self._stripe = stripe
        self._load_initial_weights = load_initial_weights
        self._directory = f"{stripe.directory}/snapshots"
        # In order of round number.
        self._cached: list[HeldState] = []
        self._cached_epoch = 0
        self._snapshots: set[SnapshotKey] = set()

    async def recover(self) -> None:
        disk = self._stripe.disk
        for name in await asyncio.to_thread(disk.list_files, self._directory):
            if match := _SNAPSHOT_NAME.fullmatch(name):
                self._snapshots.add(SnapshotKey(int(match[1]), int(match[2])))
            else:  # A crash interrupted its write.
                await asyncio.to_thread(disk.delete_file, f"{self._directory}/{name}")

    def list_cached(self) -> list[HeldState]:
        """Return the states of the current lineage that are in memory, oldest first."""
        ledger = self._stripe.ledger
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
        if not stripe.ledger.is_abandoned(newest.commit):
            first_round = stripe.ledger.state.final_round
            older = [held for held in self.list_cached() if held.round_number >= first_round]
            self._cached = [*older, newest][-stripe.count_cacheable(newest.count_bytes()) :]
        stripe.changes.notify()

    def clear_cache(self) -> None:
        self._cached = []

    def list_snapshots(self) -> list[SnapshotKey]:
        """Return the snapshots of the current lineage, oldest first."""
        return sorted(key for key in self._snapshots if not self._stripe.ledger.is_abandoned(key))

    def get_snapshot_round(self) -> int:
        """Return the round from which a restart would replay."""
        return max((key.round_number for key in self.list_snapshots()), default=0)

    def can_rebuild(self, round_number: int) -> bool:
        """Return whether this disk alone suffices to rebuild the cached state of a round."""
        return self.get_snapshot_round() >= min(self._stripe.last_gap_round, round_number)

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
        try:
            return await asyncio.to_thread(self._read_snapshot, key)
        except DamagedRecordError:
            if key in self._snapshots:
                self._stripe.damage_count += 1
                await self._delete_snapshot(key)
                self._stripe.record_gap(key.round_number)
            return None

    async def reconcile_snapshots(self) -> None:
        current = self.list_snapshots()
        final_round = self._stripe.ledger.state.final_round
        superseded = [key for key in current if key.round_number <= final_round][:-1]
        for key in [*superseded, *sorted(self._snapshots.difference(current))]:
            await self._delete_snapshot(key)
        if (newest := self.get_newest()) and self._is_snapshot_due(newest):
            key = SnapshotKey(newest.round_number, newest.commit.seal_index)
            await self._stripe.wait_for_distribution()
            await asyncio.to_thread(self._write_snapshot, key, newest)
            self._snapshots.add(key)
            self._stripe.changes.notify()

    def _is_snapshot_due(self, newest: HeldState) -> bool:
        stripe, snapshot_round = self._stripe, self.get_snapshot_round()
        if not self.can_rebuild(newest.round_number):
            return True
        round_count = newest.round_number - snapshot_round
        if round_count <= 0 or snapshot_round > stripe.ledger.state.final_round:
            return False
        replay_bytes = round_count * newest.commit.update_count * stripe.payload_bytes
        return (
            round_count >= SNAPSHOT_INTERVAL_ROUNDS
            or replay_bytes >= SNAPSHOT_REPLAY_RATIO * newest.count_bytes()
            # Updates stay out of the archive for as long as a restart would replay them.
            or stripe.history.archive is not None
        )

    def _format_name(self, key: SnapshotKey) -> str:
        return f"{self._directory}/{key.round_number:010}-{key.seal_index}.state"

    async def _delete_snapshot(self, key: SnapshotKey) -> None:
        self._snapshots.discard(key)
        await asyncio.to_thread(self._stripe.disk.delete_file, self._format_name(key))

    def _write_snapshot(self, key: SnapshotKey, held: HeldState) -> None:
        with replace_segment(self._stripe.disk, self._format_name(key)) as segment:
            segment.append([encode(held.commit), *held.state.to_buffers()])

    def _read_snapshot(self, key: SnapshotKey) -> HeldState:
        with SegmentFile(self._stripe.disk, self._format_name(key)) as segment:
            match [record.payload for record in segment.scan()]:
                case [bytes(commit), bytes(weights), bytes(optimizer)]:
                    state = StripeState.from_buffers(weights, optimizer)
                    held = HeldState(decode(commit, StripeCommit), state)
                    if held.matches_commit():
                        return held
        raise DamagedRecordError(f"{segment.name} is damaged")

    def _create_initial_state(self) -> HeldState:
        stripe = self._stripe
        state = StripeState.from_weights(stripe.recipe, self._load_initial_weights(stripe.index))
        held = HeldState(stripe.extract_commit(None), state)
        if not held.matches_commit():
            raise ConfigurationError(
                f"the initial weights of stripe {stripe.index} have digest "
                f"{state.weights_digest.hex()}, but the manifest names "
                f"{held.commit.result.weights.hex()}"
            )
        return held
