"""A leader's record of one follower."""

from dataclasses import dataclass

from roundledger.consensus.guarded import guard_attributes
from roundledger.consensus.membership import NO_QUORUM
from roundledger.consensus.messages import AppendReply


@guard_attributes(
    "next_index",
    "reply",
    "first_sequence",
    "matched_index",
    "durable_index",
    "in_flight",
    "notified_commit_index",
    "contact_ms",
    "absence_ms",
    "write_test_index",
    "admission_index",
)
@dataclass
class Progress:
    """What the leader knows about one incarnation of a follower."""

    next_index: int
    # The latest reply, whose `sender` is the incarnation.
    reply: AppendReply | None = None
    # Requests from this sequence number on were sent after that incarnation had started.
    first_sequence: int = 0
    matched_index: int = 0
    durable_index: int = 0
    # Until `next_index` is known to match, one request is sent at a time.
    is_probing: bool = True
    # Only heartbeats are sent until the next reply.
    is_paused: bool = False
    in_flight: tuple[int, ...] = ()
    notified_commit_index: int = 0
    # When the latest answered request was sent.
    contact_ms: float = NO_QUORUM
    absence_ms: int = 0
    # It falls to each lower sample, and rises by 1 per reply, so a brief queue hardly counts.
    round_trip_ms: int | None = None
    # While it is overdue: the entry that must commit before it is suspended.
    write_test_index: int = 0
    # If it is suspended or a learner, it must sync the entries up to this one before it votes.
    admission_index: int = 0

    def finish_request(self, sequence: int) -> bool:
        """Return whether the request was in flight."""
        was_in_flight = sequence in self.in_flight
        self.in_flight = tuple(item for item in self.in_flight if item != sequence)
        return was_in_flight

    def record_reply(self, reply: AppendReply, next_sequence: int) -> None:
        """Replies can arrive twice and in any order."""
        self.contact_ms = max(self.contact_ms, reply.request_sent_ms)
        self.matched_index = max(self.matched_index, reply.matched_index)
        self.durable_index = max(self.durable_index, reply.durable_index)
        # A stored sequence number that was never sent is a wrong value, and would hide every reply.
        if self.reply is None or not reply.sequence < self.reply.sequence < next_sequence:
            self.reply = reply
        self.is_paused = reply.is_backlogged
        if not reply.sender.is_disk_failing:
            self.absence_ms = self.write_test_index = 0
