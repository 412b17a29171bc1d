"""Replica endpoints through which hosts, auditors and the owner act."""

from typing import Annotated

import msgspec

from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.levels import LevelDuties
from roundledger.protocol.audits import AuditPass, AuditReason, Challenge
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.identifiers import (
    ContributionField,
    ParticipantField,
)
from roundledger.protocol.order_authorization import AuthorizedOrder
from roundledger.protocol.orders import HandOver
from roundledger.protocol.probation import ProbationStatus
from roundledger.protocol.replies import Assignment
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import Signature, Signed, Statement

# The deltas of a model up to this size travel with duties, at about one byte per parameter.
MAX_ATTACHED_PARAMETER_COUNT = 128 * 1024
MAX_AUDIT_CAPACITY = 64
MAX_PASSES_PER_REQUEST = 256


class EnrollRequest(Message, frozen=True):
    enrollment: Enrollment


class EnrollReply(Reply, frozen=True):
    participant_index: ParticipantField


class Presence(Statement, frozen=True):
    """Marks a participant as live. It is never published, so one signature serves every poll."""

    DOMAIN = "presence"

    participant_index: ParticipantField
    # The queue length below which the participant asks for more audits. 0: it does not audit.
    audit_capacity: Annotated[int, msgspec.Meta(ge=0, le=MAX_AUDIT_CAPACITY)]
    accepts_substitution: bool


class PollRequest(Message, frozen=True):
    presence: Signed[Presence]
    min_log_index: Unsigned = 0
    # The node waits up to `wait_ms` for duties whose version differs from this one.
    known_version: Unsigned | None = None
    wait_ms: Unsigned = 0
    # The weights that the participant holds or is loading, if it accepts `Duties.deltas`.
    held_weights_digest: Digest | None = None


class AuditTask(Message, frozen=True):
    contribution_id: ContributionField
    reason: AuditReason
    header: SignedHeader
    stripe_weights: tuple[Digest, ...]


class DisputeTask(Message, frozen=True):
    """The participant is the executor or a challenger of `header`, and should poll the referees."""

    header: SignedHeader
    stripe_weights: tuple[Digest, ...]
    # The game only adds evidence now, so nothing waits for the answers.
    has_verdict: bool = False


class Duties(Reply, frozen=True):
    # Changes when there is something to do, to show or to stop, but not when a duty is completed.
    version: Unsigned
    assignment: Assignment | None
    # The hosts whose unfilled slots of the open round this participant may fill, itself included.
    open_slots: tuple[ParticipantField, ...]
    # In order of priority.
    audits: tuple[AuditTask, ...]
    disputes: tuple[DisputeTask, ...]
    credited_round_count: Unsigned
    final_round: Unsigned
    is_revoked: bool
    is_convicted: bool
    # The last round is final.
    is_run_complete: bool
    # Why no round is open, or None.
    waiting_for: str | None
    # The unverified objects that `assignment.stripe_deltas` names, or none. They are attached only
    # if they are small and apply to the request's `held_weights_digest`.
    deltas: tuple[memoryview, ...] = ()
    # The head, if the assignment's base is another commit. The next base will descend from it.
    head_commit: CommittedRound | None = None
    # The replica to call only if the others fail: the leader of a large fleet.
    busy_replica_name: str | None = None
    # The round length, if the owner has amended it.
    round_ms: Unsigned | None = None
    # Set once the run is complete, if it has a successor.
    handover: HandOver | None = None
    # The active hosts. They all call at once when a round opens, which delays every reply.
    host_count: Unsigned = 0
    # The digest of all of the run's exclusions, if it has any.
    exclusions_digest: Digest | None = None
    # Set if the owner has amended the timing.
    move_timeout_ms: Unsigned | None = None
    # While it is pending, the convicted participant should keep polling.
    probation: ProbationStatus = ProbationStatus.AVAILABLE
    # Set if the run has two work levels.
    levels: LevelDuties | None = None
    # That of the latest order about servers. When it changes, ask for the run's nodes again.
    node_order_number: Unsigned = 0


class PresentedPass(Message, frozen=True):
    audit_pass: Signed[AuditPass]
    step_digests: tuple[Digest, ...]


class PassesRequest(Message, frozen=True):
    passes: Annotated[tuple[PresentedPass, ...], msgspec.Meta(max_length=MAX_PASSES_PER_REQUEST)]
    min_log_index: Unsigned = 0


class ChallengeRequest(Message, frozen=True):
    challenge: Signed[Challenge]


class OrderRequest(Message, frozen=True):
    order: AuthorizedOrder
    # An alternative to `order.authorization`.
    authorization: Signature | None = None


ENROLL = Endpoint(
    "enroll",
    EnrollRequest,
    EnrollReply,
    "Redeem an invite. Repeating the request with the same key succeeds.",
    Route(NodeRole.REPLICA, "POST", "/v1/enrollments", needs_version=True),
)
POLL_DUTIES = Endpoint(
    "poll_duties",
    PollRequest,
    Duties,
    "Wait for slots to fill, audits to run and disputes to answer.",
    Route(NodeRole.REPLICA, "POST", "/v1/duties", needs_version=True),
)
SUBMIT_PASSES = Endpoint(
    "submit_passes",
    PassesRequest,
    Reply,
    "Report passed audits. Passes that answer no pending assignment are ignored.",
    Route(NodeRole.REPLICA, "POST", "/v1/passes"),
)
SUBMIT_CHALLENGE = Endpoint(
    "submit_challenge",
    ChallengeRequest,
    Reply,
    "Open a dispute about an assigned audit or about one contribution of the auditor's choice.",
    Route(NodeRole.REPLICA, "POST", "/v1/challenges"),
)
SUBMIT_ORDER = Endpoint(
    "submit_order",
    OrderRequest,
    Reply,
    "Apply an order that the owner signed.",
    Route(NodeRole.REPLICA, "POST", "/v1/orders", has_dense_body=True),
)
