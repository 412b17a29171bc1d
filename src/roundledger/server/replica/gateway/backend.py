"""A replica's side of the calls of its gateways."""

from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.nodes import ProposeReply, ProposeRequest
from roundledger.protocol.checksums import CheckedReply
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.server.gateway.base import GatewayBackend
from roundledger.server.gateway.endpoints import CALL_TIMEOUT_MS
from roundledger.server.ledger_identity.decisions import Activity
from roundledger.server.replica.api.attached_deltas import AttachedDeltas
from roundledger.server.replica.api.feed import FeedService
from roundledger.server.replica.api.pass_batches import PassMerger, Stage
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.gateway import endpoints
from roundledger.server.replica.liveness import LivenessReporter
from roundledger.server.replica.peer_api import StoredBytesReply
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.state_checks import StateChecker
from roundledger.server.waiting import ChangeNotifier


class ReplicaBackend(GatewayBackend):
    def __init__(
        self,
        public_service: Service,
        cluster: Cluster,
        applier: Applier,
        checker: StateChecker,
        liveness: LivenessReporter,
        feed: FeedService,
        passes: PassMerger,
        deltas: AttachedDeltas,
    ) -> None:
        super().__init__(public_service)
        self._cluster = cluster
        self._applier = applier
        self._state = applier.state
        self._checker = checker
        self._liveness = liveness
        self._feed = feed
        self._passes = passes
        self._deltas = deltas
        self._changes = ChangeNotifier()
        applier.entry_listeners.append(lambda _: self._changes.notify())
        liveness.view_listeners.append(self._changes.notify)
        self.service.bind(endpoints.GET_SNAPSHOT, self._get_snapshot)
        self.service.bind(endpoints.FOLLOW_REPLICA, self._follow_replica)
        self.service.bind(endpoints.PASS_BARRIER, self._pass_barrier)
        self.service.bind(endpoints.REPORT_PRESENCES, self._add_presences)
        self.service.bind(endpoints.GET_DELTAS, self._get_deltas)
        self.service.bind(endpoints.RECORD_PASSES, self._record_passes)

    async def run(self) -> None:
        while True:
            await self._cluster.role_changes.wait_for_change()
            self._changes.notify()

    def _build_view(self) -> endpoints.ReplicaView:
        cluster, view = self._cluster, self._liveness.view
        refusal = None
        if not cluster.log.is_available():
            refusal = str(cluster.build_stall_error())
        elif cause := cluster.forks.explain_refusal(Activity.ADVANCE):
            refusal = f"this replica is not serving: {cause}"
        return endpoints.ReplicaView(
            refusal, view.round_blocker, view.busy_replica_name, self._liveness.report_number
        )

    async def _get_snapshot(self, _: Empty) -> StoredBytesReply:
        """It is encoded already. A gateway is part of this node, so it need not be confirmed."""
        checker = self._checker
        await checker.changes.wait_until(lambda: checker.latest, CALL_TIMEOUT_MS // 2)
        if checker.latest is None:
            raise UnavailableError(f"{self._cluster.node_name} has not caught up yet")
        return StoredBytesReply(checker.latest.payload)

    async def _follow_replica(self, request: endpoints.FollowRequest) -> endpoints.FollowReply:
        state, first_index = self._state, request.first_index
        await self._changes.wait_until(
            lambda: state.log_index >= first_index or self._build_view() != request.known_view,
            endpoints.FOLLOW_WAIT_MS,
        )
        self._applier.verify_head()
        position, elapsed_ms = state.position, self._applier.estimate_time_ms() - state.time_ms
        entries = await self._feed.read_range(first_index, position.log_index)
        capture = self._checker.latest
        return endpoints.FollowReply(
            position, entries, self._build_view(), elapsed_ms, capture.check if capture else None
        )

    async def _pass_barrier(self, request: endpoints.BarrierRequest) -> CheckedReply:
        if request.barrier >= endpoints.Barrier.COMMITTED:
            await self._applier.synchronize()
        if request.barrier >= endpoints.Barrier.VERIFIED:
            await self._cluster.forks.wait_until_verified()
        await self._applier.wait_for_index(0)
        self._cluster.forks.require_activity(Activity.ADVANCE)
        self._applier.verify_head()
        return CheckedReply(self._state.position)

    async def _add_presences(self, report: endpoints.PresenceReport) -> Empty:
        self._liveness.add_presences(report.presences)
        return Empty()

    async def _get_deltas(self, _: Empty) -> endpoints.DeltasReply:
        if commit := self._state.head_commit:
            await self._deltas.fetch_deltas(commit, len(self._state.active_hosts))
        return endpoints.DeltasReply(self._deltas.digests, self._deltas.deltas)

    async def _record_passes(self, request: ProposeRequest) -> ProposeReply:
        self._cluster.forks.require_activity(Activity.ADVANCE)
        reply = await self._passes.answer_proposal(request, Stage.FROM_GATEWAY)
        self._cluster.forks.require_activity(Activity.ADVANCE)
        return reply
