"""Applies committed entries to this replica's state, and lets requests wait for that state."""

import asyncio
import logging

from roundledger.concurrency import get_monotonic_ms
from roundledger.consensus.log import LogDivergedError
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.api.common import Read
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError, DecodingError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.identifiers import (
    LogIndex,
)
from roundledger.protocol.replies import EpochSupersededError, UnavailableError
from roundledger.server.replica.api.ledger_source import LedgerSource
from roundledger.server.replica.cluster import BRIEF_WAIT_MS, Cluster
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.history import HistoryStore
from roundledger.server.replica.state.snapshots import SNAPSHOT_NAME, Snapshot
from roundledger.server.replica.state.state_checks import StateChecker
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.framing import compute_checksum
from roundledger.storage.snapshot import write_snapshot

MIN_SNAPSHOT_INTERVAL_BYTES = 1024 * 1024
# A replica that is further behind the commit index does not hash its state.
MAX_CHECK_LAG_ENTRIES = 2_000
# After this much work on entries, heartbeats and requests get a pause in which to run.
MAX_BUSY_MS = 20
PAUSE_MS = 1

logger = logging.getLogger(__name__)


class Applier(LedgerSource):
    def __init__(
        self,
        snapshot: Snapshot,
        disk: Disk,
        cluster: Cluster,
        history: HistoryStore,
        checker: StateChecker,
        settings: ReplicaSettings,
    ) -> None:
        super().__init__(snapshot.state, settings)
        # Notified after each batch of entries and at each change of role.
        self.changes = ChangeNotifier()
        self._snapshot = snapshot
        self._disk = disk
        self._cluster = cluster
        self._history = history
        self._checker = checker
        self._expected_head = self._get_head()
        self._applied_bytes = self._busy_ms = 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._apply_entries())
            tasks.create_task(self._write_snapshots())
            while True:
                await self._cluster.role_changes.wait_for_change()
                self.changes.notify()

    async def wait_for_index(self, log_index: int, timeout_ms: int = BRIEF_WAIT_MS) -> None:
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
        await self._cluster.wait_until_serving()
        await self._cluster.log.wait_for_read_barrier(PEER_TIMEOUT_MS)

    def get_applied_index(self) -> int:
        return self._expected_head[0].log_index

    def verify_head(self) -> None:
        """Guard the fields from which a leader takes new entries' indexes and times."""
        if self._get_head() != self._expected_head:
            raise CorruptMemoryError("the position of the state changed between two entries")

    def _get_head(self) -> tuple[ChainLink, int, int]:
        return self.state.link, self.state.epoch, self.state.time_ms

    async def _apply_entries(self) -> None:
        log = self._cluster.log
        async for batch in log.follow():
            self.verify_head()
            check_index = max((index for index, payload in batch if not payload), default=0)
            for log_index, encoded_entry in batch:
                start_ms = get_monotonic_ms()
                self._apply_entry(log_index, encoded_entry, check_index)
                self._busy_ms += get_monotonic_ms() - start_ms
                if self._busy_ms >= MAX_BUSY_MS:
                    self._publish_head()
                    log.record_applied(log_index)
                    self._busy_ms = 0
                    await asyncio.sleep(PAUSE_MS / 1000)
                    self.verify_head()
            self._publish_head()

    def _publish_head(self) -> None:
        self._applied_ms, self._expected_head = get_monotonic_ms(), self._get_head()
        self.changes.notify()

    def _apply_entry(self, log_index: int, encoded_entry: bytes, check_index: int) -> None:
        try:
            outcome = apply_entry(self.state, encoded_entry)
        except DecodingError as error:
            raise ConfigurationError(
                f"cannot decode ledger entry {log_index}; if a later release wrote it, "
                f"upgrade this node: {error}"
            ) from error
        self._applied_bytes += len(encoded_entry)
        self._memoized_values.clear()
        known_link = self._snapshot.known_link
        if log_index == known_link.log_index and self.state.link != known_link:
            raise LogDivergedError(f"another entry {log_index} was applied before")
        if outcome.final_round:
            self._history.add_round(outcome.final_round, self._snapshot)
        if log_index == check_index >= self._cluster.log.commit_index - MAX_CHECK_LAG_ENTRIES:
            self._checker.capture_state(log_index)
        for listener in self.entry_listeners:
            listener(outcome)

    async def _write_snapshots(self) -> None:
        """Write one whenever applying the entries since the last would cost more than loading."""
        checker, snapshot_index, snapshot_bytes = self._checker, self.state.log_index, 0
        while True:
            due_index = snapshot_index + self._settings.snapshot_interval_entries
            due_bytes = self._applied_bytes + max(MIN_SNAPSHOT_INTERVAL_BYTES, snapshot_bytes)
            while checker.confirmed_index <= snapshot_index or (
                checker.confirmed_index < due_index and self._applied_bytes < due_bytes
            ):
                await checker.changes.wait_for_change()
            snapshot_index = LogIndex(checker.confirmed_index)
            try:
                snapshot_bytes = await self._write_snapshot()
            except (StorageError, UnavailableError) as error:
                logger.warning("cannot write the state snapshot: %s", error)

    async def _write_snapshot(self) -> int:
        payload = self._checker.get_confirmed_payload()
        # Computed now, so that a change during the wait makes the file damaged instead of wrong.
        checksum = compute_checksum([payload])
        # A restart from this snapshot does not derive its final rounds again.
        await self._history.wait_until_saved(self._checker.confirmed_final_round)
        await asyncio.to_thread(write_snapshot, self._disk, SNAPSHOT_NAME, payload, checksum)
        return len(payload)
