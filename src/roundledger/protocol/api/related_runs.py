"""Replica endpoints through which verdicts reach a run's ancestors and successors."""

from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.api.reads import build_read_route
from roundledger.protocol.closing import ClosingStatement
from roundledger.protocol.encoding import Message
from roundledger.protocol.identifiers import PositiveRoundField
from roundledger.protocol.related_runs import VerdictReport
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import Signed


class VerdictsRead(Read, frozen=True):
    # The final round whose finalization the notice includes.
    round_number: PositiveRoundField | None = None


class VerdictsReply(Reply, frozen=True):
    report: VerdictReport


class ReportRequest(Message, frozen=True):
    report: VerdictReport


class ClosingRequest(Message, frozen=True):
    closing: Signed[ClosingStatement]


class ClosingsReply(Reply, frozen=True):
    closings: tuple[Signed[ClosingStatement], ...]


GET_VERDICTS = Endpoint(
    "get_verdicts",
    VerdictsRead,
    VerdictsReply,
    "The cosigned convictions of this run and its related runs, and whether it is retired.",
    build_read_route("/v1/verdicts"),
)
SUBMIT_VERDICTS = Endpoint(
    "submit_verdicts",
    ReportRequest,
    Reply,
    "Log what is new in the cosigned report of an ancestor that is not retired.",
    Route(NodeRole.REPLICA, "POST", "/v1/related-verdicts"),
)
SUBMIT_CLOSING = Endpoint(
    "submit_closing",
    ClosingRequest,
    Reply,
    "Log the closing statement of an ancestor, or of this run once it is retired.",
    Route(NodeRole.REPLICA, "POST", "/v1/closings"),
)
GET_CLOSINGS = Endpoint(
    "get_closings",
    Read,
    ClosingsReply,
    "The closing statements in the ledger.",
    build_read_route("/v1/closings"),
)
