"""Says who or what a waiting run lacks."""

from collections.abc import Collection, Hashable, Iterator, Sequence

from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.reads import NodeHealth
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.rpc import NodeRole
from roundledger.server.replica.api.table_reads import list_awaited_auditors
from roundledger.server.replica.presence import PresenceTable

MAX_LISTED_INDEXES = 10
_HOST_CODES = ("min_contributions", "thin_round", "recomputation")
_AUDIT_CODES = ("audits", "auditors", "passes", "coverage", "backlog_bound", "audit_pace")
_REFEREE_CODES = ("dispute", "struck", *_AUDIT_CODES)
_AGGREGATOR_CODES = ("aggregation", "screens")


class DurationTracker:
    """Measures for how long each subject has had its present value."""

    def __init__(self) -> None:
        self._starts: dict[Hashable, tuple[object, int]] = {}

    def measure_ms(self, subject: Hashable, value: object, now_ms: int) -> int:
        if subject not in self._starts or self._starts[subject][0] != value:
            self._starts[subject] = value, now_ms
        return now_ms - self._starts[subject][1]


def iterate_causes(
    code: str, state: LedgerState, presence: PresenceTable, nodes: Sequence[NodeHealth]
) -> Iterator[str]:
    if code in _HOST_CODES and (round_ := state.current_round):
        expected_hosts = round_.host_indexes if round_.has_roster else state.active_hosts
        yield from _describe_awaited("hosts", expected_hosts - round_.get_filled_hosts(), presence)
        if len(state.active_hosts) < state.policy.min_contributions:
            yield f"the run has only {len(state.active_hosts)} enrolled hosts; invite more"
    if code in _AUDIT_CODES:
        yield from _describe_auditors(state, presence)
    if code in _REFEREE_CODES and (cause := describe_referee_outage(nodes)):
        yield cause
    if code in _AGGREGATOR_CODES:
        yield from _describe_inactive(NodeRole.AGGREGATOR, nodes)


def describe_referee_outage(nodes: Sequence[NodeHealth]) -> str | None:
    causes = _describe_inactive(NodeRole.REFEREE, nodes)
    referee_count = sum(node.node_name.startswith(NodeRole.REFEREE) for node in nodes)
    return f"no referee works ({', '.join(causes)})" if 0 < referee_count == len(causes) else None


def _describe_inactive(role: NodeRole, nodes: Sequence[NodeHealth]) -> list[str]:
    return [
        f"{node.node_name} is {node.state}"
        for node in nodes
        if node.node_name.startswith(role) and node.state != "active"
    ]


def _describe_auditors(state: LedgerState, presence: PresenceTable) -> Iterator[str]:
    auditors = set(state.active_auditors)
    if not auditors:
        yield "no auditor is enrolled, so the referee audits"
    elif presence.is_known and not auditors & presence.auditing_indexes:
        yield f"no auditor is online and auditing (enrolled: {_format_indexes(auditors)})"
    else:
        assignees = list_awaited_auditors(state)
        yield from _describe_awaited("auditors", auditors & assignees, presence)
        if None in assignees and presence.is_known:
            yield from _describe_awaited(
                "other auditors", auditors - presence.online_indexes - assignees, presence
            )


def _describe_awaited(
    role: str, indexes: set[ParticipantIndex], presence: PresenceTable
) -> Iterator[str]:
    offline_indexes = indexes - presence.online_indexes if presence.is_known else set()
    if offline_indexes:
        yield f"offline {role}: {_format_indexes(offline_indexes)}"
    if busy_indexes := indexes - offline_indexes:
        yield f"awaited {role}: {_format_indexes(busy_indexes)}"


def _format_indexes(indexes: Collection[int]) -> str:
    text = ", ".join(map(str, sorted(indexes)[:MAX_LISTED_INDEXES]))
    omitted_count = len(indexes) - MAX_LISTED_INDEXES
    return f"{text} and {omitted_count} more" if omitted_count > 0 else text
