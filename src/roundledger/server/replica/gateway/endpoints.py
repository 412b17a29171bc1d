"""The calls of a gateway to its replica, which no other node can make."""

from enum import IntEnum

from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.nodes import ProposeReply, ProposeRequest, StateCheck
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.checksums import CheckedMessage, CheckedReply
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.rpc import Endpoint
from roundledger.server.replica.peer_api import StoredBytesReply

FOLLOW_WAIT_MS = 200


class ReplicaView(Message, frozen=True):
    """What polls and passes depend on besides the ledger."""

    # Why the replica would refuse them.
    refusal: str | None = None
    round_blocker: Blocker | None = None
    busy_replica_name: str | None = None
    # It changes whenever the leader may lack the presences that were reported before.
    report_number: Unsigned = 0


class FollowRequest(CheckedMessage, frozen=True):
    # The replica waits up to `FOLLOW_WAIT_MS` for this entry, or for another view.
    first_index: Positive
    known_view: ReplicaView | None


class FollowReply(CheckedReply, frozen=True):
    entries: tuple[bytes, ...]
    view: ReplicaView
    # How far the estimated ledger time is ahead of the state at `position`.
    elapsed_ms: Unsigned
    state_check: StateCheck | None


class Barrier(IntEnum):
    """What the position includes."""

    APPLIED = 0
    COMMITTED = 1
    # Also, the ledger is known to be no old copy.
    VERIFIED = 2


class BarrierRequest(CheckedMessage, frozen=True):
    barrier: Barrier


class PresenceReport(CheckedMessage, frozen=True):
    # From `pack_presence`.
    presences: tuple[int, ...]


class DeltasReply(CheckedMessage, frozen=True):
    # Both by stripe index.
    digests: tuple[Digest, ...]
    deltas: tuple[memoryview, ...]


GET_SNAPSHOT = Endpoint("gateway_snapshot", Empty, StoredBytesReply, "A recent state snapshot.")
FOLLOW_REPLICA = Endpoint(
    "gateway_follow", FollowRequest, FollowReply, "Wait for applied entries or another view."
)
PASS_BARRIER = Endpoint(
    "gateway_barrier", BarrierRequest, CheckedReply, "The position of a replica that serves."
)
REPORT_PRESENCES = Endpoint(
    "gateway_presences", PresenceReport, Empty, "Add to the next report to the leader."
)
GET_DELTAS = Endpoint("gateway_deltas", Empty, DeltasReply, "The head's deltas, if small.")
RECORD_PASSES = Endpoint("gateway_passes", ProposeRequest, ProposeReply, "Log verified passes.")
