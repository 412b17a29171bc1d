"""The calls between the replicas' logs."""

from roundledger.consensus.log import Outline
from roundledger.consensus.messages import AppendReply, Entry, LogPosition, PeerMessage, VoteReply
from roundledger.protocol.api.common import Empty
from roundledger.protocol.checksums import CheckedMessage
from roundledger.protocol.encoding import Positive, Unsigned
from roundledger.protocol.rpc import define_replica_endpoint


class MessageRequest(CheckedMessage, frozen=True):
    message: PeerMessage


class MessageReply(CheckedMessage, frozen=True):
    # The replies that need no write. The others follow as requests of their own.
    replies: list[VoteReply | AppendReply]
    # False while this replica's own calls do not reach the message's sender.
    reaches_sender: bool = True


class RelayRequest(CheckedMessage, frozen=True):
    target_index: Unsigned
    # None only tests the route.
    message: PeerMessage | None


class ReadIndexReply(CheckedMessage, frozen=True):
    commit_index: Unsigned


class CopyRequest(CheckedMessage, frozen=True):
    first: LogPosition
    # As in `AppendRequest`.
    rejoin_nonce: Unsigned | None = None


class CopyReply(CheckedMessage, frozen=True):
    # Empty if the replica's log does not contain `first`.
    entries: tuple[Entry, ...]


class OutlineRequest(CheckedMessage, frozen=True):
    last_index: Positive


class OutlineReply(CheckedMessage, frozen=True):
    outline: Outline
    last_entry: Entry


class LogDescription(CheckedMessage, frozen=True):
    """A whole log, with its uncommitted entries."""

    outline: Outline
    last_index: Unsigned
    # The replicas whose messages it ignores, because they have another history.
    conflicting_indexes: tuple[Unsigned, ...]

    def contains(self, log_index: int, rejoin_nonce: int) -> bool:
        is_logged = log_index <= self.last_index
        return is_logged and self.outline.find_rejoin_nonce(log_index) == rejoin_nonce

    def has_same_entries(self, other: "LogDescription") -> bool:
        return (self.last_index, self.outline) == (other.last_index, other.outline)


class LatencyReply(CheckedMessage, frozen=True):
    quorum_latency_ms: Unsigned


class WorkReply(CheckedMessage, frozen=True):
    work_ms: Unsigned


class ConnectionsReply(CheckedMessage, frozen=True):
    # The peers that the replica can call directly, and that can call it.
    peer_count: Unsigned


class TakeOverRequest(CheckedMessage, frozen=True):
    term: Unsigned
    # How long the successor leads before it may transfer the leadership in turn.
    min_tenure_ms: Unsigned
    # The leader's latency. Load may make the successor as slow, but not much slower.
    latency_ms: Unsigned


DELIVER_MESSAGE = define_replica_endpoint(
    "log.deliver_message", MessageRequest, MessageReply, "Deliver one consensus message."
)
RELAY_MESSAGE = define_replica_endpoint(
    "log.relay_message", RelayRequest, MessageReply, "Pass a consensus message on to its target."
)
GET_READ_INDEX = define_replica_endpoint(
    "log.get_read_index", Empty, ReadIndexReply, "Confirm the leader's commit index."
)
COPY_ENTRIES = define_replica_endpoint(
    "log.copy_entries", CopyRequest, CopyReply, "Copy entries that another replica cannot read."
)
GET_OUTLINE = define_replica_endpoint(
    "log.get_outline", OutlineRequest, OutlineReply, "Describe a committed prefix of the log."
)
DESCRIBE_LOG = define_replica_endpoint(
    "log.describe_log", Empty, LogDescription, "Describe the log, also without a leader."
)
PING = define_replica_endpoint("log.ping", Empty, Empty, "Answer at once.")
MEASURE_LATENCY = define_replica_endpoint(
    "log.measure_latency", Empty, LatencyReply, "Measure the round trip to a majority."
)
MEASURE_WORK = define_replica_endpoint(
    "log.measure_work", Empty, WorkReply, "Measure the duration of a fixed computation."
)
COUNT_CONNECTIONS = define_replica_endpoint(
    "log.count_connections", Empty, ConnectionsReply, "Test the direct calls to and from each peer."
)
TAKE_OVER = define_replica_endpoint(
    "log.take_over", TakeOverRequest, Empty, "Campaign at the leader's request."
)
