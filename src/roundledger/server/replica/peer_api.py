"""Endpoints that replicas call on each other, besides those of the replicated log."""

from roundledger.protocol.api import nodes
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.reads import Blocker, NodeHealth, RoundRead
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.checksums import CheckedMessage
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.groups import MoveProgress
from roundledger.protocol.identifiers import PositiveRoundField
from roundledger.protocol.replies import ErrorReply
from roundledger.protocol.rpc import define_replica_endpoint
from roundledger.protocol.signatures import Signature, Signed

# How long a call to another replica may make no progress.
PEER_TIMEOUT_MS = 5_000


class Verification(Message, frozen=True):
    """What one replica knows for `ForkGuard.is_verified`."""

    # As in `ReplicatedLog.list_member_nonces`, and those of them that are verified.
    member_nonces: tuple[Unsigned, ...] = ()
    verified_nonces: tuple[Unsigned, ...] = ()
    # The latest in its log, and the followers whose anchors that log has contained since.
    rejoin_nonce: Unsigned = 0
    accepting_names: tuple[str, ...] = ()
    # Those of `member_nonces` that count for `ForkGuard.is_history_confirmed`.
    confirmed_nonces: tuple[Unsigned, ...] = ()


class LivenessReport(CheckedMessage, frozen=True):
    """The participants and nodes that lately polled one replica."""

    # From `pack_presence`.
    presences: tuple[int, ...]
    node_names: tuple[str, ...]
    verification: Verification = Verification()


class OnlineSets(CheckedMessage, frozen=True):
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
    # See `Duties.busy_replica_name`.
    busy_replica_name: str | None = None
    verification: Verification = Verification()
    move_progress: tuple[MoveProgress, ...] = ()


class PassBatch(CheckedMessage, frozen=True):
    passes: tuple[Signed[AuditPass], ...]


class BatchRequest(Message, frozen=True):
    requests: tuple[nodes.ProposeRequest, ...]


class BatchReply(CheckedMessage, frozen=True):
    # One of the two for each request.
    outcomes: tuple[tuple[nodes.ProposeReply | None, ErrorReply | None], ...]


class CosignReply(Message, frozen=True):
    signature: Signature


class StoredRoundRequest(CheckedMessage, frozen=True):
    round_number: PositiveRoundField


class StoredBytesReply(CheckedMessage, frozen=True):
    data: bytes


class StoredRoundReply(StoredBytesReply, frozen=True):
    # That of the latest `Rejoin` entry before the round's finalization. It names the history.
    rejoin_nonce: Unsigned


class StateCheckRequest(CheckedMessage, frozen=True):
    log_index: Positive


class DrawCheckRequest(CheckedMessage, frozen=True):
    # That of the state from which the leader has drawn.
    log_index: Unsigned
    commands: tuple[DrawAudits, ...]


class DrawCheckReply(CheckedMessage, frozen=True):
    # The first draw that this replica derives differently.
    contradiction: str | None


class WallClockReply(CheckedMessage, frozen=True):
    unix_time_ms: int


# These four are never forwarded again, so stale views of the leader cannot form a cycle.
LEADER_PROPOSE = define_replica_endpoint(
    "leader_propose", nodes.ProposeRequest, nodes.ProposeReply, "A forwarded `propose`."
)
LEADER_PROPOSE_BATCH = define_replica_endpoint(
    "leader_propose_batch", BatchRequest, BatchReply, "Several forwarded proposals."
)
LEADER_REPORT_STRIPES = define_replica_endpoint(
    "leader_report_stripes",
    nodes.AggregatorReport,
    nodes.ReportReply,
    "A forwarded `report_stripes`.",
)
LEADER_REPORT_LIVENESS = define_replica_endpoint(
    "leader_report_liveness", LivenessReport, LeaderView, "Tell the leader who is live."
)
COSIGN_ROUND = define_replica_endpoint(
    "cosign_round", RoundRead, CosignReply, "Sign the finalization that this replica derives."
)
GET_STORED_ROUND = define_replica_endpoint(
    "get_stored_round",
    StoredRoundRequest,
    StoredRoundReply,
    "This replica's record of a final round.",
)
GET_STATE_CHECK = define_replica_endpoint(
    "get_state_check", StateCheckRequest, nodes.StateCheck, "This replica's digests of its state."
)
CHECK_DRAWS = define_replica_endpoint(
    "check_draws", DrawCheckRequest, DrawCheckReply, "Repeat draws that the leader wants to log."
)
GET_WALL_CLOCK = define_replica_endpoint(
    "get_wall_clock", Empty, WallClockReply, "This replica's time of day."
)
COPY_SNAPSHOT = define_replica_endpoint(
    "copy_snapshot", nodes.SnapshotRequest, StoredBytesReply, "The latest confirmed snapshot file."
)
