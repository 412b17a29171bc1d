"""Compares this replica's state with the others' at each empty entry.

Only a state that a majority has confirmed is stored or given to another node.
"""

import asyncio
import logging
from contextlib import suppress
from typing import NamedTuple

from roundledger.concurrency import TaskScope
from roundledger.consensus.log import LogDivergedError
from roundledger.ledger.snapshots import compute_layout_digest, hash_encoded_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.api.nodes import RECHECK_INTERVAL_MS, SnapshotRequest, StateCheck
from roundledger.protocol.checksums import is_intact
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.caching import LruCache
from roundledger.server.replica import peer_api
from roundledger.server.replica.cluster import BRIEF_WAIT_MS, Cluster
from roundledger.server.replica.state.history_records import derive_records
from roundledger.server.replica.state.snapshots import (
    SNAPSHOT_NAME,
    Snapshot,
    encode_snapshot,
    load_snapshot,
)
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.snapshot import read_snapshot

RETAINED_CHECK_COUNT = 64
RETRY_DELAY_MS = 200
DERIVE_BATCH_BYTES = 256 * 1024

logger = logging.getLogger(__name__)


class Capture(NamedTuple):
    check: StateCheck
    # The content of the snapshot file, which is equal on all replicas.
    payload: bytes
    final_round: int


class StateChecker:
    def __init__(self, snapshot: Snapshot, cluster: Cluster, disk: Disk) -> None:
        self.latest: Capture | None = None
        self.confirmed_index = 0
        self.confirmed_final_round = snapshot.state.final_round
        # Notified at each capture and each confirmation.
        self.changes = ChangeNotifier()
        self._snapshot = snapshot
        self._cluster = cluster
        self._run = cluster.context.run
        self._disk = disk
        self._confirmed: Capture | None = None
        self._checks: LruCache[int, StateCheck] = LruCache(RETAINED_CHECK_COUNT)

    def capture_state(self, log_index: int) -> None:
        self.latest = self._build_capture(self._snapshot, log_index)
        self._checks.put(log_index, self.latest.check)
        self.changes.notify()

    async def run(self) -> None:
        """Raise `CorruptMemoryError` or `LogDivergedError` once no majority can agree."""

        def is_unconfirmed() -> bool:
            return self.latest is not self._confirmed

        while True:
            await self.changes.wait_until(is_unconfirmed, RECHECK_INTERVAL_MS)
            if (capture := self.latest) is None:
                continue
            log_index = capture.check.log_index
            if capture is self._confirmed:
                # A wrong value that stops the run would never reach another comparison.
                is_idle = log_index == self._cluster.log.applied_index
                if is_idle and self._build_capture(self._snapshot, log_index) != capture:
                    raise CorruptMemoryError(f"the state changed after log_index={log_index}")
            elif await self._compare_with_peers(capture.check):
                self._confirmed, self.confirmed_index = capture, log_index
                self.confirmed_final_round = RoundNumber(capture.final_round)
                self.changes.notify()
            else:
                await asyncio.sleep(RETRY_DELAY_MS / 1000)

    def get_confirmed_check(self) -> StateCheck | None:
        return self._confirmed.check if self._confirmed else None

    def get_confirmed_payload(self) -> bytes:
        if self._confirmed is None:
            raise UnavailableError("no majority has confirmed this replica's state yet")
        check, payload, _ = self._confirmed
        if hash_encoded_state(payload) != check.snapshot_digest:
            raise UnavailableError(f"the snapshot of log_index={check.log_index} has changed")
        return payload

    async def copy_snapshot(self, request: SnapshotRequest) -> peer_api.StoredBytesReply:
        if self._cluster.log.is_available():
            await self.changes.wait_until(lambda: self._confirmed, BRIEF_WAIT_MS)
        if self._confirmed and self._confirmed.check.layout_digest != request.layout_digest:
            raise UnavailableError(f"{self._cluster.node_name} runs another release")
        return peer_api.StoredBytesReply(self.get_confirmed_payload())

    async def copy_any_snapshot(self, request: SnapshotRequest) -> peer_api.StoredBytesReply:
        """Answer a starting replica, also without a quorum. No bytes mean that there is none.

        A majority had confirmed the stored snapshot before it was written.
        """
        with suppress(UnavailableError):
            return await self.copy_snapshot(request)
        try:
            payload = await asyncio.to_thread(read_snapshot, self._disk, SNAPSHOT_NAME)
        except StorageError:
            return peer_api.StoredBytesReply(b"")
        log = self._cluster.log
        log.get_incarnation()  # It raises until the log runs.
        is_usable = log.last_index >= log.get_known_commit_index() and not log.describe_conflict()
        return peer_api.StoredBytesReply(payload if is_usable else b"")

    async def get_check(self, request: peer_api.StateCheckRequest) -> StateCheck:
        await self.changes.wait_until(lambda: self._checks.get(request.log_index), BRIEF_WAIT_MS)
        if check := self._checks.get(request.log_index):
            return check
        raise UnavailableError(f"no state digest for log_index={request.log_index}")

    def _build_capture(self, snapshot: Snapshot, log_index: int) -> Capture:
        payload, state_digest = encode_snapshot(snapshot)
        check = StateCheck(
            log_index,
            self._cluster.log.find_rejoin_nonce(log_index),
            snapshot.state.chain_digest,
            compute_layout_digest(),
            state_digest,
            hash_encoded_state(payload),
        )
        return Capture(check, payload, snapshot.state.final_round)

    async def _compare_with_peers(self, own: StateCheck) -> bool:
        """Return whether a majority of the unsuspended replicas agrees."""
        if not is_intact(own):
            raise CorruptMemoryError(f"the digests of log_index={own.log_index} have changed")
        names = self._cluster.list_unsuspended_peers()
        voter_count, agreeing_count = len(names) + 1, 1
        majority = compute_majority(voter_count)
        differing: list[StateCheck] = []
        replies: asyncio.Queue[StateCheck | None] = asyncio.Queue()
        async with TaskScope() as scope:
            for name in names:
                scope.create_task(self._fetch_check(name, own.log_index, replies))
            for _ in names:
                if (check := await replies.get()) == own:
                    agreeing_count += 1
                elif check:
                    differing.append(check)
                if voter_count - len(differing) < majority:
                    # In a tie, the replica that reproduces its state waits for the other.
                    if len(differing) < majority and await self._derive_check(own.log_index) == own:
                        return False
                    await self._stop_replica(own, differing)
                if agreeing_count >= majority:
                    break
        return agreeing_count >= majority

    async def _derive_check(self, log_index: int) -> StateCheck | None:
        """Apply the log again from the stored snapshot. Return None if it cannot be read."""
        scratch = await asyncio.to_thread(load_snapshot, self._run, self._disk)
        state, log = scratch.state, self._cluster.log
        with suppress(UnavailableError):
            while (entry_count := log_index - state.log_index) > 0:
                payloads = await log.read_entries(state.log_index + 1, DERIVE_BATCH_BYTES)
                for payload in payloads[:entry_count]:
                    if final_round := apply_entry(state, payload).final_round:
                        derive_records(final_round, scratch)
            return self._build_capture(scratch, log_index).check
        return None

    async def _fetch_check(
        self, name: str, log_index: int, replies: asyncio.Queue[StateCheck | None]
    ) -> None:
        check, request = None, peer_api.StateCheckRequest(log_index)
        with suppress(RequestError):
            check = await self._cluster.call_replica(name, peer_api.GET_STATE_CHECK, request)
        replies.put_nowait(check)

    async def _stop_replica(self, own: StateCheck, differing: list[StateCheck]) -> None:
        difference = f"at log_index={own.log_index} differs from that of {len(differing)} replicas"
        if self._confirmed is None:
            # The state came from this replica's disk, so a restart alone may reproduce it.
            if all(check.chain_digest != own.chain_digest for check in differing):
                raise LogDivergedError(
                    f"the ledger {difference}: unless those have lost their data, start "
                    f"{self._cluster.node_name} on an empty data directory"
                )
            with suppress(StorageError):
                await asyncio.to_thread(self._disk.delete_file, SNAPSHOT_NAME)
        raise CorruptMemoryError(f"the state {difference}")
