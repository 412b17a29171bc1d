"""Replica endpoints that anyone can read."""

from enum import StrEnum

from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.api.health import Problem
from roundledger.protocol.certificates import AncestorStatus, Certificate, InclusionProof
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.enrollment import InviteId
from roundledger.protocol.groups import MoveStatus
from roundledger.protocol.history import (
    Advisory,
    CommittedRound,
    Conviction,
    PardonedConviction,
    Rollback,
    StruckContribution,
    Taint,
    Variation,
)
from roundledger.protocol.identifiers import (
    LogIndexField,
    ParticipantField,
    PositiveRoundField,
    RoundField,
)
from roundledger.protocol.losses import RoundLoss
from roundledger.protocol.manifest import SignedManifest
from roundledger.protocol.orders import Order, Withdraw
from roundledger.protocol.probation import ProbationStatus
from roundledger.protocol.progress import TrainingProgress
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import PublicKey, Signed
from roundledger.protocol.versions import UNNAMED_PROTOCOL_VERSION


class Phase(StrEnum):
    # A rollback abandoned the round, and it reopens when the head reaches it.
    ABANDONED = "abandoned"
    OPEN = "open"
    SEALED = "sealed"
    COMMITTED = "committed"
    FINAL = "final"


class RunReply(Reply, frozen=True):
    manifest: SignedManifest
    # The base URL at which clients reach each node, by node name. Of the replicas, only the voters.
    node_urls: dict[str, str]
    protocol_version: Unsigned = UNNAMED_PROTOCOL_VERSION
    # The owner's orders that have removed nodes, or changed the voting replicas or their keys.
    node_orders: tuple[Signed[Order], ...] = ()
    # The aggregators that hold each stripe now. Empty: those of the manifest.
    stripe_groups: tuple[tuple[Unsigned, ...], ...] = ()


class Blocker(Message, frozen=True):
    """What a round is waiting for: a stable `code` for programs and a `message` for people."""

    code: str
    message: str
    # For how long the answering replica has seen this wait.
    duration_ms: Unsigned = 0
    # Who or what is missing.
    causes: tuple[str, ...] = ()


class NodeHealth(Message, frozen=True):
    node_name: str
    # active, rejoining, suspended, or the code of its first disabling problem.
    state: str
    # The last log index that a replica has made durable, if it is known.
    durable_index: Unsigned | None = None
    # For how long the answering replica has seen this state.
    duration_ms: Unsigned = 0
    problems: tuple[Problem, ...] = ()


class Status(Reply, frozen=True):
    run_id: Digest
    node_name: str
    leader_name: str | None
    # False while the replica is inactive or cut off. The ledger fields may then be stale.
    is_serving: bool
    time_ms: Unsigned
    final_round: Unsigned
    head_round: Unsigned
    open_round: Unsigned | None
    final_checkpoint_digest: Digest
    head_checkpoint_digest: Digest
    non_final_round_count: Unsigned
    backlog_round_count: Unsigned
    pending_audit_count: Unsigned
    open_dispute_count: Unsigned
    host_count: Unsigned
    auditor_count: Unsigned
    conviction_count: Unsigned
    advisory_count: Unsigned
    is_run_complete: bool
    waiting_for: Blocker | None
    finality_waiting_for: Blocker | None
    # The owner's next order needs a higher sequence number than this.
    last_order_number: Unsigned = 0
    nodes: tuple[NodeHealth, ...] = ()
    # None for a few seconds after a change of leader.
    online_host_count: Unsigned | None = None
    online_auditor_count: Unsigned | None = None
    # The latest and the lowest held-out loss of the final rounds.
    loss: RoundLoss | None = None
    best_loss: RoundLoss | None = None
    # Problems of the whole run. Those of one node are in `nodes`.
    problems: tuple[Problem, ...] = ()
    # The keys whose probation is active. `conviction_count` includes them.
    probation_key_count: Unsigned = 0
    # What the audit policy in force lets through.
    audit_assurance: str = ""
    # The round length in force, which an order can change.
    round_ms: Unsigned | None = None
    # The replicas of the run that continues this one, once the owner has ordered a hand-over.
    successor_urls: tuple[str, ...] = ()
    # An estimate of the part of the online keys' compute that went into the head round.
    useful_share: float | None = None
    # None from a replica of an earlier release.
    training: TrainingProgress | None = None
    stripe_moves: tuple[MoveStatus, ...] = ()


class RoundSummary(Message, frozen=True):
    round_number: RoundField
    phase: Phase
    base_digest: Digest
    contribution_count: Unsigned
    reexecuted_count: Unsigned
    # The next three are None until the round commits.
    commit: CommittedRound | None
    weights_digest: Digest | None
    checkpoint_digest: Digest | None
    loss_micronats: Unsigned | None
    finalized_ms: Unsigned | None


class RoundsRead(Read, frozen=True):
    first_round: Positive = 1
    # A node may return fewer, but at least one if `first_round` has opened.
    max_count: Positive = 100
    # The difference between the numbers of two listed rounds.
    stride: Positive = 1


class RoundsReply(Reply, frozen=True):
    rounds: tuple[RoundSummary, ...]


class RoundRead(Read, frozen=True):
    round_number: PositiveRoundField


class RoundReply(Reply, frozen=True):
    summary: RoundSummary
    # In order of host index.
    headers: tuple[SignedHeader, ...]
    reexecuted_hosts: tuple[Unsigned, ...]
    # As in `FinalRound`.
    base_commit: CommittedRound | None = None
    retained_commits: tuple[CommittedRound, ...] = ()
    struck: tuple[StruckContribution, ...] = ()
    # Of a final round: the hosts whose passes a later conviction has voided.
    voided_hosts: tuple[Unsigned, ...] = ()


class ParticipantRead(Read, frozen=True):
    participant_index: ParticipantField


class ParticipantReply(Reply, frozen=True):
    participant_index: ParticipantField
    public_key: PublicKey
    enroll_index: LogIndexField
    is_host: bool
    is_auditor: bool
    is_revoked: bool
    conviction: Conviction | None
    credited_round_count: Unsigned
    # This many of its next contributions are audited twice.
    probation_count: Unsigned = 0
    # None for an invite that named its index.
    invite_id: InviteId | None = None
    probation: ProbationStatus = ProbationStatus.AVAILABLE


class IncidentsReply(Reply, frozen=True):
    convictions: tuple[Conviction, ...]
    rollbacks: tuple[Rollback, ...]
    advisories: tuple[Advisory, ...]
    taints: tuple[Taint, ...] = ()
    variations: tuple[Variation, ...] = ()
    withdrawals: tuple[Withdraw, ...] = ()
    pardons: tuple[PardonedConviction, ...] = ()
    # The convictions that the start of a probation has ended, without the owner.
    probations: tuple[PardonedConviction, ...] = ()

    def list_all_convictions(self) -> list[Conviction]:
        return [*self.convictions, *(i.conviction for i in (*self.pardons, *self.probations))]

    # As in a certificate.
    ancestors: tuple[AncestorStatus, ...] = ()


class EntriesRead(Read, frozen=True):
    first_index: Positive
    max_count: Positive = 10_000
    # How long to wait for the entry at `first_index` to commit.
    wait_ms: Unsigned = 0


class EntriesReply(Reply, frozen=True):
    # Each is an encoded `Entry`, or empty. A node limits the bytes of one reply.
    entries: tuple[bytes, ...]
    # Opaque values that identify the log before `entries`, and with them. Those of a restored log
    # differ. None if there are no entries.
    start_digest: Digest | None = None
    end_digest: Digest | None = None


class CertificateRead(Read, frozen=True):
    # None: the latest final round.
    round_number: Positive | None = None


class CertificateReply(Reply, frozen=True):
    certificate: Certificate


class InclusionRead(Read, frozen=True):
    round_number: PositiveRoundField
    host_index: ParticipantField


class InclusionReply(Reply, frozen=True):
    proof: InclusionProof


def build_read_route(path: str) -> Route:
    return Route(NodeRole.REPLICA, "GET", path)


GET_RUN = Endpoint(
    "get_run",
    Read,
    RunReply,
    "The signed manifest and node addresses.",
    build_read_route("/v1/run"),
)
GET_STATUS = Endpoint(
    "get_status",
    Read,
    Status,
    "Progress, and what the run waits for.",
    build_read_route("/v1/status"),
)
LIST_ROUNDS = Endpoint(
    "list_rounds",
    RoundsRead,
    RoundsReply,
    "Rounds of the current lineage, in order.",
    build_read_route("/v1/rounds"),
)
GET_ROUND = Endpoint(
    "get_round",
    RoundRead,
    RoundReply,
    "One round of the current lineage, with its accepted headers.",
    build_read_route("/v1/rounds/{round_number}"),
)
GET_PARTICIPANT = Endpoint(
    "get_participant",
    ParticipantRead,
    ParticipantReply,
    "One host or auditor.",
    build_read_route("/v1/participants/{participant_index}"),
)
GET_INCIDENTS = Endpoint(
    "get_incidents",
    Read,
    IncidentsReply,
    "All convictions, rollbacks and advisories.",
    build_read_route("/v1/incidents"),
)
READ_ENTRIES = Endpoint(
    "read_entries",
    EntriesRead,
    EntriesReply,
    "Consecutive committed ledger entries.",
    build_read_route("/v1/entries"),
)
GET_CERTIFICATE = Endpoint(
    "get_certificate",
    CertificateRead,
    CertificateReply,
    "The certificate of a final checkpoint.",
    build_read_route("/v1/certificate"),
)
GET_INCLUSION_PROOF = Endpoint(
    "get_inclusion_proof",
    InclusionRead,
    InclusionReply,
    "Proof that a final round holds a host's contribution.",
    build_read_route("/v1/rounds/{round_number}/inclusion/{host_index}"),
)
