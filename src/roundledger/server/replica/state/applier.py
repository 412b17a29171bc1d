"""Applies committed entries to this replica's state, and lets requests wait for that state."""

import asyncio
import logging
from collections.abc import Callable, Hashable
from typing import Any, TypeVar, cast

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.protocol.api.common import Read
from roundledger.protocol.replies import EpochSupersededError, UnavailableError
from roundledger.server.replica.cluster import BRIEF_WAIT_MS, Cluster
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.history import HistoryStore
from roundledger.server.replica.state.snapshots import SNAPSHOT_NAME, Snapshot, encode_snapshot
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.snapshot import write_snapshot

T = TypeVar("T")

MIN_SNAPSHOT_INTERVAL_BYTES = 1024 * 1024
MAX_MEMOIZED_VALUES = 256

logger = logging.getLogger(__name__)


class Applier:
    def __init__(
        self,
        snapshot: Snapshot,
        disk: Disk,
        cluster: Cluster,
        history: HistoryStore,
        settings: ReplicaSettings,
    ) -> None:
        self.state = snapshot.state
        # Called synchronously after each entry.
        self.entry_listeners: list[Callable[[Outcome], None]] = []
        # Notified after each batch of entries and at each change of role.
        self.changes = ChangeNotifier()
        self._snapshot = snapshot
        self._disk = disk
        self._cluster = cluster
        self._history = history
        self._settings = settings
        self._applied_ms = 0
        self._applied_bytes = 0
        self._memoized_values: dict[Hashable, Any] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._apply_entries())
            tasks.create_task(self._write_snapshots())
            while True:
                await self._cluster.role_changes.wait_for_change()
                self.changes.notify()

    def memoize(self, key: Hashable, compute_value: Callable[[], T]) -> T:
        """Share a value derived from the state between requests, until the next entry."""
        values = self._memoized_values
        if key not in values:
            if len(values) >= MAX_MEMOIZED_VALUES:
                values.clear()
            values[key] = compute_value()
        return cast(T, values[key])

    def estimate_time_ms(self) -> int:
        """Estimate the leader's ledger clock. It informs clients and decides nothing."""
        tick_interval_ms = self._settings.compute_tick_interval_ms(self.state.policy.round_ms)
        return self.state.time_ms + min(get_monotonic_ms() - self._applied_ms, 2 * tick_interval_ms)

    async def wait_for_index(self, log_index: int, timeout_ms: int = BRIEF_WAIT_MS) -> None:
        """Wait until this replica serves and has applied `log_index`, or raise unavailable."""
        state, log = self.state, self._cluster.log
        if await self.changes.wait_until(
            lambda: state.log_index >= log_index and log.is_available(), timeout_ms
        ):
            return
        if not log.is_available():
            raise self._cluster.build_stall_error()
        raise UnavailableError(f"log_index={state.log_index} is behind min_log_index={log_index}")

    async def prepare_read(self, read: Read) -> None:
        """After this returns, the state satisfies `read` until the caller's next await."""
        await self.wait_for_index(read.min_log_index)
        self.check_epoch(read)

    def check_epoch(self, read: Read) -> None:
        epoch = self.state.epoch
        if read.epoch is not None and read.epoch != epoch:
            error_type = EpochSupersededError if read.epoch < epoch else UnavailableError
            raise error_type(f"the read pins epoch={read.epoch}; the replica is in epoch {epoch}")

    async def synchronize(self) -> None:
        """Wait for every entry that was committed before this call."""
        await self._cluster.wait_until_serving()
        await self._cluster.log.wait_for_read_barrier(PEER_TIMEOUT_MS)

    async def _apply_entries(self) -> None:
        async for batch in self._cluster.log.follow():
            for _, encoded_entry in batch:
                outcome = apply_entry(self.state, encoded_entry)
                self._applied_bytes += len(encoded_entry)
                self._memoized_values.clear()
                if outcome.final_round:
                    self._history.add_round(outcome.final_round, self._snapshot.unaudited_counts)
                for listener in self.entry_listeners:
                    listener(outcome)
            self._applied_ms = get_monotonic_ms()
            self.changes.notify()

    async def _write_snapshots(self) -> None:
        """Write one whenever applying the entries since the last would cost more than loading."""
        snapshot_bytes = 0
        while True:
            due_index = self.state.log_index + self._settings.snapshot_interval_entries
            due_bytes = self._applied_bytes + max(MIN_SNAPSHOT_INTERVAL_BYTES, snapshot_bytes)
            while self.state.log_index < due_index and self._applied_bytes < due_bytes:
                await self.changes.wait_for_change()
            snapshot_bytes = await self._write_snapshot()

    async def _write_snapshot(self) -> int:
        payload = encode_snapshot(self._snapshot)
        # A restart from this snapshot does not derive its final rounds again.
        await self._history.wait_until_saved(self.state.final_round)
        try:
            await asyncio.to_thread(write_snapshot, self._disk, SNAPSHOT_NAME, payload)
        except StorageError as error:
            logger.warning("cannot write the state snapshot: %s", error)
        return len(payload)
