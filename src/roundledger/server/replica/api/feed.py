"""Committed entries and state snapshots, for readers and for nodes that follow the ledger."""

from roundledger.planning.intervals import compute_call_spacing_ms
from roundledger.protocol.api import nodes
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.reads import EntriesRead, EntriesReply
from roundledger.protocol.checksums import CheckedReply
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import decode
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.fair_queues import FairSemaphore
from roundledger.server.ledger_identity.decisions import Activity
from roundledger.server.polls import ParkedPolls
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.liveness import LivenessReporter
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.snapshots import StoredSnapshot
from roundledger.server.replica.state.state_checks import StateChecker
from roundledger.server.shared_calls import SharedCalls

# A reply ends with the entry that reaches this size.
MAX_REPLY_BYTES = 1024 * 1024
# Anyone can read old entries, and each such read takes a worker thread that log writes need too.
MAX_CONCURRENT_PUBLIC_READS = 4


class FeedService:
    def __init__(
        self, cluster: Cluster, applier: Applier, checker: StateChecker, liveness: LivenessReporter
    ) -> None:
        self._cluster = cluster
        self._log = cluster.log
        self._applier = applier
        self._state = applier.state
        self._checker = checker
        self._liveness = liveness
        self._read_permits = FairSemaphore(MAX_CONCURRENT_PUBLIC_READS)
        # By the awaited log index.
        self._polls: ParkedPolls[int] = ParkedPolls()
        # An aggregator needs one for each stripe of an upload, and each is a round of heartbeats.
        self._barriers: SharedCalls[None, None] = SharedCalls(
            lambda _: applier.synchronize(), lambda: compute_call_spacing_ms(applier.state)
        )
        applier.entry_listeners.append(lambda _: self._polls.wake_polls([self._state.log_index]))

    async def run(self) -> None:
        """End the parked polls whenever this replica stops serving."""
        log, role_changes = self._log, self._cluster.role_changes
        while True:
            await role_changes.wait_for_change()
            if not log.is_available():
                self._polls.wake_polls(None)

    async def read_entries(self, request: EntriesRead) -> EntriesReply:
        state, first_index = self._state, request.first_index
        await self._applier.prepare_read(request)
        if request.wait_ms and state.log_index < first_index:
            await self._polls.park_poll(first_index, request.wait_ms)
            await self._applier.prepare_read(request)
        position = state.position
        last_index = min(position.log_index, first_index + request.max_count - 1)
        async with self._read_permits:
            entries = await self.read_range(first_index, last_index)
        if not entries:
            return EntriesReply(position, entries)
        indexes = first_index - 1, first_index - 1 + len(entries)
        return EntriesReply(position, entries, *map(self._identify_log, indexes))

    def _identify_log(self, log_index: int) -> Digest:
        """See `StateCheck.rejoin_nonce`. The chain digest of an old index would take a replay."""
        return hash_values("log-prefix", log_index, self._log.find_rejoin_nonce(log_index))

    async def follow_ledger(self, request: nodes.FollowRequest) -> nodes.FollowReply:
        state, log, first_index = self._state, self._log, request.first_index
        self._cluster.forks.observe_poll(request)
        if request.anchor:
            await self._check_anchor(request.anchor)
        self._liveness.observe_node(request.node_name)

        def has_changes() -> bool:
            has_entries = first_index is None or state.log_index >= first_index
            return (has_entries or log.term > request.leadership_id) and log.is_available()

        await self._applier.changes.wait_until(has_changes, request.wait_ms)
        self._applier.verify_head()
        position, leader_name, term = state.position, self._cluster.leader_name, log.term
        if leader_name is None or not log.is_available():
            raise self._cluster.build_stall_error()
        # A lagging follower would advance its anchor on a ledger that the others reject.
        self._cluster.forks.require_activity(Activity.READ)
        entries = await self.read_range(first_index, position.log_index) if first_index else ()
        return nodes.FollowReply(
            position, entries, leader_name, term, self._checker.get_confirmed_check()
        )

    async def check_anchor(self, request: nodes.AnchorRequest) -> nodes.AnchorReply:
        if request.anchor:
            await self._check_anchor(request.anchor)
        if not self._log.is_available():
            raise self._cluster.build_stall_error()
        forks = self._cluster.forks
        is_verified = forks.is_verified()
        is_accepted = is_verified and forks.is_accepted()
        return nodes.AnchorReply(self._state.position, is_verified, is_accepted)

    async def get_snapshot(self, request: nodes.SnapshotRequest) -> nodes.SnapshotReply:
        await self._cluster.wait_until_serving()
        stored = decode((await self._checker.copy_snapshot(request)).data, StoredSnapshot)
        return nodes.SnapshotReply(self._state.position, stored.encoded_state)

    async def get_commit_position(self, _: Empty) -> CheckedReply:
        await self._barriers.join_call(None)
        self._applier.verify_head()
        return CheckedReply(self._state.position)

    async def _check_anchor(self, anchor: nodes.StateCheck) -> None:
        log, log_index = self._log, anchor.log_index
        if log_index > log.commit_index:
            await self._applier.synchronize()
        if log_index > log.commit_index or log.find_rejoin_nonce(log_index) != anchor.rejoin_nonce:
            raise InvalidRequestError(
                f"the ledger of {self._cluster.node_name} lacks the committed entry {log_index}"
            )

    async def read_range(self, first_index: int, last_index: int) -> tuple[bytes, ...]:
        if last_index < first_index:
            return ()
        max_bytes = MAX_REPLY_BYTES if last_index > first_index else 1
        entries = await self._log.read_entries(first_index, max_bytes)
        return tuple(entries[: last_index + 1 - first_index])
