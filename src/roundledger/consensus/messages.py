"""Log entries, and the messages that replicas exchange."""

from enum import IntEnum
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from roundledger.consensus.status import ReplicaHealth
from roundledger.protocol.encoding import Message, Record, Unsigned, encode

# Limits in bytes charge each entry this much besides its payload.
ENTRY_OVERHEAD_BYTES = 128


class LogPosition(NamedTuple):
    """Identifies an entry and everything before it. The greater position is more up to date."""

    term: int
    log_index: int


class MembershipKind(IntEnum):
    REJOIN = 0
    SUSPEND = 1
    CONFIRM_SUSPEND = 2
    # The two holds change no quorum. They record that the log may lack committed entries.
    # A majority of the replicas started on copies of their directories, or without them.
    HOLD_RESTORED = 3
    # The log's owner has proof that it lacks some.
    HOLD_CONTRADICTED = 4
    # The replica becomes a voter. Its nonce acts as in `REJOIN`; release 0.4.0 stored none.
    ADD = 5
    REMOVE = 6

    @property
    def is_hold(self) -> bool:
        return self in (MembershipKind.HOLD_RESTORED, MembershipKind.HOLD_CONTRADICTED)

    @property
    def admits_process(self) -> bool:
        return self in (MembershipKind.REJOIN, MembershipKind.ADD)

    @property
    def changes_voters(self) -> bool:
        return self in (MembershipKind.ADD, MembershipKind.REMOVE)


class MembershipChange(Record, frozen=True):
    kind: MembershipKind
    replica_index: Unsigned
    nonce: Unsigned


class Entry(Record, frozen=True, gc=False):
    """`create_entry` sets the checksum, which covers the entry in memory and between replicas."""

    term: Unsigned
    log_index: Unsigned
    # Empty in the entries that consensus adds: the first of a term, and membership changes.
    payload: bytes
    change: MembershipChange | None
    checksum: int

    def get_size(self) -> int:
        return len(self.payload) + ENTRY_OVERHEAD_BYTES

    def is_intact(self) -> bool:
        return self == create_entry(self.term, self.log_index, self.payload, self.change)


def create_entry(
    term: int, log_index: int, payload: bytes = b"", change: MembershipChange | None = None
) -> Entry:
    checksum = xxh3_64_intdigest(payload, xxh3_64_intdigest(encode((term, log_index, change))))
    return Entry(term, log_index, payload, change, checksum)


class HardState(Record, frozen=True):
    term: Unsigned = 0
    # The replica index and the nonce of the candidate that has this term's vote.
    voted_for: tuple[Unsigned, Unsigned] | None = None


class Incarnation(Record, frozen=True):
    """One start of one replica, as it describes itself in every message."""

    replica_index: Unsigned
    nonce: Unsigned
    # Its `REJOIN` or `ADD` entry is committed and on its own disk.
    is_active: bool = False
    is_disk_failing: bool = False
    # The `Outline.origin` of its log, or of the log that it has lost. 0 if there is neither.
    origin: Unsigned = 0
    # It has held the ledger before, started without it, and has not rejoined in any start since.
    has_lost_log: bool = False
    # It started without the log, also as a new machine, and has not rejoined or begun the ledger.
    is_new: bool = False
    # It started on a copy of its directory, which may be old, and has not rejoined since.
    is_copy: bool = False
    # The number of committed `ADD` and `REMOVE` entries that it has stored apart from its log.
    floor: Unsigned = 0


class _PeerMessage(Message, frozen=True, tag=True, omit_defaults=True):
    sender: Incarnation
    term: Unsigned


class VoteRequest(_PeerMessage, frozen=True):
    # A pre-vote asks whether the sender could win `term + 1`, and changes nothing.
    is_pre_vote: bool
    last: LogPosition
    # The number of `ADD` and `REMOVE` entries in the sender's log.
    change_count: Unsigned = 0


class VoteReply(_PeerMessage, frozen=True):
    requester_nonce: Unsigned
    is_pre_vote: bool
    is_granted: bool


class AppendRequest(_PeerMessage, frozen=True):
    """Without entries, this is a heartbeat or a probe."""

    sequence: Unsigned
    # A time is only ever compared with the clock that it came from.
    sent_ms: float
    previous: LogPosition
    commit_index: Unsigned
    # The follower's nonce and its latest `sent_ms`, echoed while the leader has a quorum. The
    # follower thus knows the age of a request even if it waited in a buffer during a pause.
    echo: tuple[Unsigned, float] | None
    entries: tuple[Entry, ...] = ()
    health: tuple[ReplicaHealth, ...] = ()
    # The previous leader was only slow, so the election timeout may be too tight for the load.
    is_predecessor_alive: bool = False
    # That of the latest `REJOIN` entry up to `previous`. A restored cluster reuses terms, so
    # `previous` alone can match an entry of another history.
    rejoin_nonce: Unsigned | None = None
    # The leader's measurement, to this follower or to a majority, whichever is longer.
    round_trip_ms: Unsigned = 0
    # As in `VoteRequest`.
    change_count: Unsigned = 0


class AppendReply(_PeerMessage, frozen=True):
    """Sent at once for each request, and again when more entries have become durable."""

    requester_nonce: Unsigned
    sequence: Unsigned
    request_sent_ms: float
    sent_ms: float
    # The last index at which the follower's log equals the leader's: in memory, and on disk.
    matched_index: Unsigned
    durable_index: Unsigned
    # Set if `previous` did not match: the follower's last entry that still can.
    conflict: LogPosition | None = None
    # The follower takes no more entries until its disk has caught up.
    is_backlogged: bool = False


PeerMessage = VoteRequest | VoteReply | AppendRequest | AppendReply


class Envelope(NamedTuple):
    target_index: int
    message: PeerMessage
    # The entries of this `AppendRequest` have left memory. The caller adds them from disk.
    needs_stored_entries: bool = False
