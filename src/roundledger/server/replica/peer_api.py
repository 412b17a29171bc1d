"""Endpoints that replicas call on each other, besides those of the replicated log."""

from roundledger.protocol.api import nodes
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.api.reads import Blocker, NodeHealth, RoundRead
from roundledger.protocol.encoding import Message
from roundledger.protocol.rpc import Endpoint
from roundledger.protocol.signatures import Signature

# How long a call to another replica may make no progress.
PEER_TIMEOUT_MS = 5_000


class LivenessReport(Message, frozen=True):
    """The participants and nodes that lately polled one replica."""

    presences: tuple[Presence, ...]
    node_names: tuple[str, ...]


class OnlineSets(Message, frozen=True):
    """Sets of participant indexes, as the starts and stops of their ranges."""

    participants: tuple[int, ...]
    # Those that accept audits.
    auditors: tuple[int, ...]


class LeaderView(Message, frozen=True):
    """What only the leader knows."""

    round_blocker: Blocker | None = None
    finality_blocker: Blocker | None = None
    # Aggregators and referees.
    nodes: tuple[NodeHealth, ...] = ()
    online: OnlineSets | None = None


class CosignReply(Message, frozen=True):
    signature: Signature


class StoredRoundReply(Message, frozen=True):
    record: bytes


# These three are never forwarded again, so stale views of the leader cannot form a cycle.
LEADER_PROPOSE = Endpoint(
    "leader_propose", nodes.ProposeRequest, nodes.ProposeReply, "A forwarded `propose`."
)
LEADER_REPORT_STRIPES = Endpoint(
    "leader_report_stripes",
    nodes.AggregatorReport,
    nodes.ReportReply,
    "A forwarded `report_stripes`.",
)
LEADER_REPORT_LIVENESS = Endpoint(
    "leader_report_liveness", LivenessReport, LeaderView, "Tell the leader who is live."
)
COSIGN_ROUND = Endpoint(
    "cosign_round", RoundRead, CosignReply, "Sign the finalization that this replica derives."
)
GET_STORED_ROUND = Endpoint(
    "get_stored_round", RoundRead, StoredRoundReply, "This replica's record of a final round."
)
