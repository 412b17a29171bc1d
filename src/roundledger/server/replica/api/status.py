"""The status read, which a replica answers even while it does not serve."""

from collections.abc import Callable, Hashable, Sequence
from typing import TypeVar, cast

from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.consensus.status import LogStatus, ReplicaState
from roundledger.ledger import conditions
from roundledger.ledger.audits.explanations import describe_assurance, find_pace_limit
from roundledger.ledger.audits.hooks import count_backlog_rounds
from roundledger.ledger.order_effects import find_handover
from roundledger.ledger.state import LedgerState
from roundledger.planning.useful_share import estimate_useful_share
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.health import Problem
from roundledger.protocol.api.reads import Blocker, NodeHealth, Status
from roundledger.protocol.groups import list_move_statuses
from roundledger.protocol.rpc import NodeRole
from roundledger.server.replica.api.progress import summarize_training
from roundledger.server.replica.api.waits import (
    DurationTracker,
    describe_referee_outage,
    iterate_causes,
)
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.liveness import LivenessReporter
from roundledger.server.replica.state.applier import Applier

T = TypeVar("T")

# How long one reply is shared while no entry is applied.
STATUS_LIFETIME_MS = 50
# The scans of 20,000 keys take about 10 ms, and are shared for 1 s.
KEYS_PER_SCAN_LIFETIME_MS = 20
SAMPLE_INTERVAL_MS = 1_000
# A state of the log, and a problem that says less.
LOG_STATE_PRECEDENCES = (
    ("suspended", "unreachable"),
    ("suspended", "not_ready"),
    ("rejoining", "not_ready"),
)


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
        self._context = cluster.context
        self._cluster = cluster
        self._applier = applier
        self._liveness = liveness
        self._durations = DurationTracker()
        self._sample_due_ms = self._scan_expiry_ms = 0
        self._scan_results: dict[Hashable, object] = {}
        self._scan_version: tuple[int, ...] = ()
        liveness.view_listeners.append(self._sample_durations)

    async def get_status(self, request: Read) -> Status:
        applier, is_available = self._applier, self._cluster.log.is_available
        if is_available() or applier.state.log_index < request.min_log_index:
            await applier.wait_for_index(request.min_log_index)
        applier.check_epoch(request)
        key = ("status", is_available(), get_monotonic_ms() // STATUS_LIFETIME_MS)
        return applier.memoize(key, self.build_status)

    def build_status(self) -> Status:
        cluster, state = self._cluster, self._applier.state
        log_status = self._get_log_status()
        nodes = self._assess_nodes(log_status)
        waiting_for, finality_waiting_for = (
            item and replace(item, causes=self._list_causes(item.code, nodes))
            for item in self._measure_waits(log_status)
        )
        online_host_count, online_auditor_count = self._scan_fleet("online", self._count_online)
        probation_count = sum(map(state.audits.is_on_probation, state.audits.probations))
        return Status(
            position=state.position,
            run_id=state.run_id,
            node_name=cluster.node_name,
            leader_name=cluster.leader_name,
            is_serving=log_status.is_available,
            time_ms=state.time_ms,
            final_round=state.final_round,
            loss=state.losses.latest,
            best_loss=state.losses.best,
            head_round=state.head_round,
            open_round=state.open_round.round_number if state.open_round else None,
            final_checkpoint_digest=state.build_checkpoint(state.final_commit).compute_digest(),
            head_checkpoint_digest=state.build_checkpoint(state.head_commit).compute_digest(),
            non_final_round_count=len(state.rounds),
            backlog_round_count=count_backlog_rounds(state),
            pending_audit_count=state.audits.pending_count,
            open_dispute_count=len(state.disputes),
            host_count=len(state.active_hosts),
            auditor_count=len(state.active_auditors),
            conviction_count=len(state.convictions) + probation_count,
            probation_key_count=probation_count,
            advisory_count=len(state.advisories),
            is_run_complete=state.is_run_complete,
            waiting_for=waiting_for,
            finality_waiting_for=finality_waiting_for,
            last_order_number=state.orders[-1].body.sequence_number if state.orders else 0,
            nodes=nodes,
            online_host_count=online_host_count,
            online_auditor_count=online_auditor_count,
            problems=self._list_run_problems(nodes),
            audit_assurance=describe_assurance(state.audits.policy),
            round_ms=state.policy.round_ms,
            successor_urls=handover.replica_urls if (handover := find_handover(state)) else (),
            useful_share=self._scan_fleet("useful_share", lambda: estimate_useful_share(state)),
            training=summarize_training(state, waiting_for.duration_ms if waiting_for else 0),
            stripe_moves=list_move_statuses(state.groups, self._liveness.view.move_progress),
        )

    def _scan_fleet(self, key: Hashable, compute_value: Callable[[], T]) -> T:
        """Share an estimate across entries, for a time that grows with the cost of computing it."""
        state, now_ms = self._applier.state, get_monotonic_ms()
        version = state.epoch, state.head_round, len(state.revocations), len(state.convictions)
        if now_ms >= self._scan_expiry_ms or version != self._scan_version:
            self._scan_results.clear()
            lifetime_ms = len(state.participants) // KEYS_PER_SCAN_LIFETIME_MS
            self._scan_expiry_ms, self._scan_version = now_ms + lifetime_ms, version
        if key not in self._scan_results:
            self._scan_results[key] = compute_value()
        return cast(T, self._scan_results[key])

    def _count_online(self) -> tuple[int | None, int | None]:
        state, presence = self._applier.state, self._liveness.presence
        if not presence.is_known:
            return None, None
        hosts = presence.online_indexes.intersection(state.active_hosts)
        return len(hosts), len(presence.auditing_indexes.intersection(state.active_auditors))

    def _list_causes(self, code: str, nodes: Sequence[NodeHealth]) -> tuple[str, ...]:
        causes = iterate_causes(code, self._applier.state, self._liveness.presence, nodes)
        return self._scan_fleet((code, *(node.state for node in nodes)), lambda: tuple(causes))

    def _get_log_status(self) -> LogStatus:
        status = self._cluster.log.get_status()
        if status.is_available and (cause := self._cluster.forks.describe_fork()):
            return replace(status, is_available=False, stall_reason=cause)
        if not status.is_available and (cause := self._cluster.forks.describe_conflict()):
            return replace(status, stall_reason=cause)
        return status

    def _sample_durations(self) -> None:
        """A wait starts when it starts, not when somebody first asks."""
        if (now_ms := get_monotonic_ms()) >= self._sample_due_ms:
            self._sample_due_ms = now_ms + SAMPLE_INTERVAL_MS
            log_status = self._get_log_status()
            nodes = self._assess_nodes(log_status)
            self._measure_waits(log_status)
            self._list_run_problems(nodes)

    def _assess_nodes(self, log_status: LogStatus) -> tuple[NodeHealth, ...]:
        """Combine what the log and the leader know with this replica's own probes."""
        nodes = {
            name: NodeHealth(name, ReplicaState.LEARNER) for name in self._cluster.replica_names
        }
        for index, item in enumerate(log_status.replicas):
            name = NodeRole.REPLICA.format_name(index)
            nodes[name] = NodeHealth(name, item.state, item.durable_index)
        for name in self._context.observations.list_node_names():
            nodes.setdefault(name, NodeHealth(name, "active"))
        nodes |= {node.node_name: node for node in self._liveness.view.nodes}
        members = (node for name, node in nodes.items() if name in self._context.node_urls)
        return tuple(map(self._assess_node, members))

    def _assess_node(self, node: NodeHealth) -> NodeHealth:
        context, name, now_ms = self._context, node.node_name, get_monotonic_ms()
        groups = self._applier.state.groups
        problems = tuple(context.observations.iterate_problems(name, groups, now_ms))
        state = next((item.code for item in problems if item.is_disabling), node.state)
        if (node.state, state) in LOG_STATE_PRECEDENCES:
            state = node.state
        duration_ms = self._durations.measure_ms(name, state, now_ms)
        return NodeHealth(name, state, node.durable_index, duration_ms, problems)

    def _measure_waits(self, log_status: LogStatus) -> tuple[Blocker | None, Blocker | None]:
        state, liveness, now_ms = self._applier.state, self._liveness, get_monotonic_ms()
        view, time_ms = liveness.view, self._applier.estimate_time_ms()

        def measure_wait(
            subject: str, round_number: int, blocker: Blocker | None
        ) -> Blocker | None:
            value = round_number, blocker.code if blocker else None
            duration_ms = self._durations.measure_ms(subject, value, now_ms)
            return blocker and replace(blocker, duration_ms=duration_ms)

        stall = Blocker("quorum", log_status.stall_reason) if log_status.stall_reason else None
        round_blocker = stall or view.round_blocker or _find_round_blocker(state, time_ms)
        finality_blocker = view.finality_blocker or _find_finality_blocker(state, time_ms)
        return (
            measure_wait("round", state.head_round, round_blocker),
            measure_wait("finality", state.final_round, finality_blocker),
        )

    def _list_run_problems(self, nodes: Sequence[NodeHealth]) -> tuple[Problem, ...]:
        state, presence = self._applier.state, self._liveness.presence
        outage = describe_referee_outage(nodes)
        messages = {"no_referee": outage and f"{outage}, so its audits and disputes hold finality"}
        for role, enrolled_indexes, online_indexes in (
            ("host", state.active_hosts, presence.online_indexes),
            ("auditor", state.active_auditors, presence.auditing_indexes),
        ):
            is_needed = presence.is_known and enrolled_indexes and not state.is_run_complete
            is_absent = is_needed and online_indexes.isdisjoint(enrolled_indexes)
            message = f"no {role} is online ({len(enrolled_indexes)} enrolled)"
            messages[f"no_{role}"] = message if is_absent else None
        messages["pace_limit"] = find_pace_limit(state, self._applier.estimate_time_ms())
        problems = []
        for code, text in messages.items():
            duration_ms = self._durations.measure_ms(code, bool(text), get_monotonic_ms())
            if text:
                problems.append(Problem(code, text, duration_ms))
        return tuple(problems)
