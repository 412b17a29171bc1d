"""The status read, which a replica answers even while it does not serve."""

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger import conditions
from roundledger.ledger.audits.hooks import count_backlog_rounds
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import Blocker, NodeHealth, Status
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.liveness import LivenessReporter
from roundledger.server.replica.state.applier import Applier

# How long one reply is shared while no entry is applied.
STATUS_LIFETIME_MS = 50


def _find_round_blocker(state: LedgerState, time_ms: int) -> Blocker | None:
    round_ = state.current_round
    if round_ is None:
        return conditions.find_open_blocker(state)
    if round_.is_sealed:
        return Blocker(
            "aggregation",
            f"round {round_.round_number} awaits equal results from a majority of each group",
        )
    return conditions.find_seal_blocker(state, round_, time_ms)


def _find_finality_blocker(state: LedgerState, time_ms: int) -> Blocker | None:
    oldest = state.oldest_round
    return conditions.find_finality_blocker(state, oldest, time_ms) if oldest else None


class StatusService:
    def __init__(self, cluster: Cluster, applier: Applier, liveness: LivenessReporter) -> None:
        self._cluster = cluster
        self._applier = applier
        self._liveness = liveness

    async def get_status(self, request: Read) -> Status:
        is_available = self._cluster.log.is_available
        if is_available():
            await self._applier.prepare_read(request)
        key = ("status", is_available(), get_monotonic_ms() // STATUS_LIFETIME_MS)
        return self._applier.memoize(key, self.build_status)

    def build_status(self) -> Status:
        cluster, state, view = self._cluster, self._applier.state, self._liveness.view
        log_status, time_ms = cluster.log.get_status(), self._applier.estimate_time_ms()
        stall = Blocker("quorum", log_status.stall_reason) if log_status.stall_reason else None
        replicas = [
            NodeHealth(name, health.state, health.durable_index)
            for name, health in zip(cluster.replica_names, log_status.replicas, strict=True)
        ]
        return Status(
            position=state.position,
            run_id=state.run_id,
            node_name=cluster.node_name,
            leader_name=cluster.leader_name,
            is_serving=log_status.is_available,
            time_ms=state.time_ms,
            final_round=state.final_round,
            head_round=state.head_round,
            open_round=state.open_round.round_number if state.open_round else None,
            final_checkpoint_digest=state.build_checkpoint(state.final_commit).compute_digest(),
            head_checkpoint_digest=state.build_checkpoint(state.head_commit).compute_digest(),
            non_final_round_count=len(state.rounds),
            backlog_round_count=count_backlog_rounds(state),
            pending_audit_count=len(state.audits.pending),
            open_dispute_count=len(state.disputes),
            host_count=len(state.active_hosts),
            auditor_count=len(state.active_auditors),
            conviction_count=len(state.convictions),
            advisory_count=len(state.advisories),
            is_run_complete=state.is_run_complete,
            waiting_for=stall or view.round_blocker or _find_round_blocker(state, time_ms),
            finality_waiting_for=view.finality_blocker or _find_finality_blocker(state, time_ms),
            last_order_number=state.orders[-1].body.sequence_number if state.orders else 0,
            nodes=(*replicas, *view.nodes),
        )
