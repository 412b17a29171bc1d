"""Endpoints through which aggregators and referees reach the replicas."""

from roundledger.protocol.api.common import Empty, Reply
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.entries import Command
from roundledger.protocol.rpc import Endpoint


class SealResult(Message, frozen=True):
    seal_index: Unsigned
    result: StripeResult


class StripeReport(Message, frozen=True):
    stripe_index: Unsigned
    # Verified headers whose payload for this stripe is durable on a write quorum.
    durable_headers: tuple[SignedHeader, ...]
    # Present while a sealed round awaits its commit and this aggregator can rebuild the result.
    seal_result: SealResult | None
    # The committed, non-final seals whose bytes are all on this aggregator's disk.
    held_seal_indexes: tuple[Unsigned, ...]


class AggregatorReport(Message, frozen=True):
    """Sent at every change and periodically. The leader keeps reports in memory only."""

    aggregator_index: Unsigned
    stripes: tuple[StripeReport, ...]
    has_disk_space: bool


class ReportReply(Reply, frozen=True):
    """The report counts only if `leader_name` is the node that replied."""

    leader_name: str | None
    # When this changes, the leader has lost earlier reports, and durable headers must be resent.
    leadership_id: Unsigned


class ProposeRequest(Message, frozen=True):
    command: Command


class ProposeReply(Reply, frozen=True):
    # Why the ledger rejected the command, or None if the command took effect.
    rejection: str | None


class SnapshotReply(Reply, frozen=True):
    encoded_state: bytes


class ReexecuteRequest(Message, frozen=True):
    header: SignedHeader
    stripe_weights: tuple[Digest, ...]
    stripe_index: Unsigned


class ReexecuteReply(Reply, frozen=True):
    payload: bytes


REPORT_STRIPES = Endpoint(
    "report_stripes", AggregatorReport, ReportReply, "Tell the leader what an aggregator holds."
)
PROPOSE = Endpoint(
    "propose",
    ProposeRequest,
    ProposeReply,
    "Log a verified command through any replica, and wait until it is applied.",
)
GET_SNAPSHOT = Endpoint("get_snapshot", Empty, SnapshotReply, "The current ledger state.")
GET_COMMIT_POSITION = Endpoint(
    "get_commit_position",
    Empty,
    Reply,
    "A position that includes every entry committed before the request.",
)
REEXECUTE_STRIPE = Endpoint(
    "reexecute_stripe",
    ReexecuteRequest,
    ReexecuteReply,
    "Have a referee recompute lost bytes. If the header is false, it convicts instead.",
)
