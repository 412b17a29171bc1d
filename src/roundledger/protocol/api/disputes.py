"""Referee endpoints. A party polls every referee for questions and posts signed answers."""

from roundledger.protocol.api.common import Empty, Reply
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Record, Unsigned
from roundledger.protocol.evidence import (
    MAX_WITNESS_BYTES,
    EncodedWitness,
    OperationCounts,
    TraceClaim,
)
from roundledger.protocol.identifiers import ContributionField, ParticipantField
from roundledger.protocol.orders import RefereeInstance
from roundledger.protocol.rpc import DEFAULT_MAX_REQUEST_BYTES, Endpoint, NodeRole, Route
from roundledger.protocol.signatures import NamedStatement, Signed, Statement

MAX_MOVE_BYTES = MAX_WITNESS_BYTES + DEFAULT_MAX_REQUEST_BYTES
# One exchange descends this many levels of a value's hash tree.
SUBTREE_DEPTH = 12


class CommitmentQuestion(Record, frozen=True, tag="commitment"):
    """Asks for the step digests behind the party's trace commitment."""


class ClaimsQuestion(Record, frozen=True, tag="claims"):
    """Asks for one signed claim about the states after each of `operation_counts` operations."""

    step_index: Unsigned
    operation_counts: OperationCounts


class WitnessQuestion(Record, frozen=True, tag="witness"):
    """Asks for the inputs of one operation."""

    step_index: Unsigned
    operation_index: Unsigned


class SubtreeQuestion(Record, frozen=True, tag="subtree"):
    """Asks for the digests `SUBTREE_DEPTH` levels below one node of an operation's output."""

    step_index: Unsigned
    operation_index: Unsigned
    first_leaf: Unsigned
    stop_leaf: Unsigned


class LeafQuestion(Record, frozen=True, tag="leaf"):
    """Asks for the parts of an operation's inputs that one leaf of its output needs."""

    step_index: Unsigned
    operation_index: Unsigned
    leaf_index: Unsigned


class CommitmentAnswer(Record, frozen=True, tag="commitment"):
    step_digests: tuple[Digest, ...]


class ClaimsAnswer(Record, frozen=True, tag="claims"):
    claim: Signed[TraceClaim]


class SubtreeAnswer(Record, frozen=True, tag="subtree"):
    # The digests of the values that are live after the operation, which link the root to a claim.
    state: tuple[Digest, ...]
    digests: tuple[Digest, ...]


class WitnessAnswer(Record, frozen=True, tag="witness"):
    # None if the witness exceeds `MAX_WITNESS_BYTES`.
    witness: EncodedWitness | None


Question = CommitmentQuestion | ClaimsQuestion | SubtreeQuestion | LeafQuestion | WitnessQuestion
Answer = CommitmentAnswer | ClaimsAnswer | SubtreeAnswer | WitnessAnswer


class PartyCredential(Statement, frozen=True):
    """Authenticates moves. It is never published, so one signature serves a whole dispute."""

    DOMAIN = "party-credential"

    party_index: ParticipantField
    header_digest: Digest


class QuestionRead(Message, frozen=True):
    header_digest: Digest
    party_index: ParticipantField
    # How long to wait for a question that the party has not answered.
    wait_ms: Unsigned = 0


class QuestionReply(Reply, frozen=True):
    question: Question | None


class MoveRequest(Message, frozen=True):
    credential: Signed[PartyCredential]
    question: Question
    answer: Answer


class Hint(NamedStatement, frozen=True, kw_only=True):
    """The auditor's first execution differs from the header. It is no evidence against anybody."""

    DOMAIN = "hint"

    auditor_index: ParticipantField
    contribution_id: ContributionField
    header_digest: Digest


class HintRequest(Message, frozen=True):
    hint: Signed[Hint]
    min_log_index: Unsigned = 0


class RefereeInstanceReply(Reply, frozen=True):
    instance: RefereeInstance


GET_REFEREE_INSTANCE = Endpoint(
    "get_referee_instance",
    Empty,
    RefereeInstanceReply,
    "The running process of this referee, which the owner's confirmation names.",
    Route(NodeRole.REFEREE, "GET", "/v1/referee-instance"),
)
GET_QUESTION = Endpoint(
    "get_question",
    QuestionRead,
    QuestionReply,
    "The question that this referee awaits an answer to from one party of a dispute.",
    Route(
        NodeRole.REFEREE,
        "GET",
        "/v1/disputes/{header_digest}/questions/{party_index}",
        is_round_traffic=True,
    ),
)
SUBMIT_MOVE = Endpoint(
    "submit_move",
    MoveRequest,
    Reply,
    "Answer a question. A move that answers no pending question is ignored.",
    Route(NodeRole.REFEREE, "POST", "/v1/moves"),
)
SUBMIT_HINT = Endpoint(
    "submit_hint",
    HintRequest,
    Reply,
    "Let an idle referee start on an assigned audit before its challenge. It may be ignored.",
    Route(NodeRole.REFEREE, "POST", "/v1/hints"),
)
