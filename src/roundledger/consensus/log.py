"""What the core keeps of the log: an outline of all of it, and its most recent entries."""

from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass
from operator import itemgetter

from roundledger.consensus.guarded import guard_attributes
from roundledger.consensus.membership import UNUSED_NONCE, DeclaredLoss, Membership
from roundledger.consensus.messages import (
    AppendRequest,
    Entry,
    HardState,
    LogPosition,
    MembershipChange,
    MembershipKind,
)
from roundledger.consensus.settings import LogSettings
from roundledger.protocol.encoding import Record
from roundledger.protocol.errors import CorruptMemoryError, RoundledgerError

LOG_START = LogPosition(0, 0)


class LogDivergedError(RoundledgerError):
    """A committed entry is gone, so more disks have lost data than the fault model allows."""


class Outline(Record, frozen=True):
    """Terms and membership by log index. It grows with elections and restarts, not with entries."""

    term_starts: tuple[LogPosition, ...] = (LOG_START,)
    changes: tuple[tuple[int, MembershipChange], ...] = ()

    @property
    def origin(self) -> int:
        """The nonce of the first `REJOIN` entry. It differs between logs that began apart."""
        return self.changes[0][1].nonce if self.changes else UNUSED_NONCE

    def get_term(self, log_index: int) -> int:
        start_count = bisect_right(self.term_starts, log_index, key=itemgetter(1))
        return self.term_starts[start_count - 1].term

    def find_rejoin_nonce(self, log_index: int) -> int:
        """Return the nonce of the latest `REJOIN` entry up to `log_index`."""
        for offset in reversed(range(bisect_right(self.changes, log_index, key=itemgetter(0)))):
            if (change := self.changes[offset][1]).kind is MembershipKind.REJOIN:
                return change.nonce
        return UNUSED_NONCE

    def describes(self, entry: Entry) -> bool:
        """Return whether `entry` has the term and the membership change of its index."""
        count = bisect_right(self.changes, entry.log_index, key=itemgetter(0))
        index, change = self.changes[count - 1] if count else (0, None)
        expected_change = change if index == entry.log_index else None
        return (entry.term, entry.change) == (self.get_term(entry.log_index), expected_change)

    def add_entries(self, entries: Iterable[Entry]) -> "Outline":
        term_starts, changes = self.term_starts, self.changes
        for entry in entries:
            if entry.term != term_starts[-1].term:
                term_starts += (LogPosition(entry.term, entry.log_index),)
            if entry.change:
                changes += ((entry.log_index, entry.change),)
        return Outline(term_starts, changes)

    def find_shared_index(self, other: "Outline", last_index: int) -> int:
        """Return the index up to which both are equal, at most `last_index`."""
        indexes = [index for _, index in {*self.term_starts} ^ {*other.term_starts}]
        indexes += [index for index, _ in {*self.changes} ^ {*other.changes}]
        return min([last_index + 1, *indexes]) - 1

    def get_prefix(self, last_index: int) -> "Outline":
        return Outline(
            tuple(start for start in self.term_starts if start.log_index <= last_index),
            tuple(item for item in self.changes if item[0] <= last_index),
        )


@dataclass(frozen=True)
class StoredState:
    hard_state: HardState = HardState()  # noqa: RUF009 (frozen)
    outline: Outline = Outline()  # noqa: RUF009 (frozen)
    last_index: int = 0

    def contains(self, position: LogPosition) -> bool:
        term, log_index = position
        return log_index <= self.last_index and self.outline.get_term(log_index) == term


@dataclass(frozen=True)
class Provenance:
    """What a starting replica knows about its `StoredState` from other files."""

    anchor: LogPosition = LOG_START
    # That of a log which this replica has held, recorded apart from its disk.
    known_origin: int = UNUSED_NONCE
    # False only if something proves that this is the replica's first start.
    may_have_held_log: bool = False
    # The log is one that it fetched from peers after a start without any.
    is_new: bool = False
    # The files are a copy of those that it wrote.
    is_copy: bool = False
    # See `Incarnation`.
    floor: int = 0


@dataclass(frozen=True)
class Write:
    """The state to make durable. `entries` end its log and replace whatever they overlap."""

    state: StoredState
    entries: tuple[Entry, ...]

    @property
    def previous_index(self) -> int:
        return self.state.last_index - len(self.entries)


@guard_attributes(
    "anchor",
    "hard_state",
    "durable_hard_state",
    "last_index",
    "durable_index",
    "commit_index",
    "membership",
    "_replica_count",
    "_tail_bytes",
    "_unsaved_bytes",
    "_has_changes",
    "_writing_index",
)
class Log:
    """The log and the hard state in memory, and how much of them is durable and committed."""

    def __init__(
        self,
        replica_count: int,
        stored: StoredState,
        settings: LogSettings,
        anchor: LogPosition = LOG_START,
    ) -> None:
        # An earlier process committed this position in its own term. Every later leader has it.
        self.anchor = anchor
        self._replica_count = replica_count
        self._settings = settings
        self.hard_state = self.durable_hard_state = stored.hard_state
        self.outline = stored.outline
        self._outline_hash = hash(self.outline)
        self.last_index = self.durable_index = stored.last_index
        self.commit_index = 0
        # Quorums follow the whole log, including its uncommitted entries.
        self.membership = Membership(replica_count, (item for _, item in self.outline.changes))
        self._tail: list[Entry] = []
        self._tail_bytes = 0
        self._unsaved_bytes = 0
        self._has_changes = False
        self._write: Write | None = None
        # The part of the outstanding write that has not been truncated since it began.
        self._writing_index = 0

    @property
    def first_tail_index(self) -> int:
        return self.last_index + 1 - len(self._tail)

    @property
    def is_durable(self) -> bool:
        return not self._has_changes and self._write is None

    @property
    def is_backlogged(self) -> bool:
        return self._unsaved_bytes >= self._settings.max_unsaved_bytes

    def get_position(self, log_index: int) -> LogPosition:
        return LogPosition(self.outline.get_term(log_index), log_index)

    def contains(self, position: LogPosition) -> bool:
        term, log_index = position
        return log_index <= self.last_index and self.outline.get_term(log_index) == term

    def get_anchored_index(self) -> int:
        """Return the index up to which the entries were committed before this process started."""
        return self.anchor.log_index if self.contains(self.anchor) else 0

    def find_next_anchor(self) -> LogPosition | None:
        position = self.get_position(min(self.commit_index, self.durable_index))
        return position if position.log_index and position.term == self.hard_state.term else None

    def contradicts(self, request: AppendRequest) -> bool:
        """Return whether a current leader's `request` continues another history than this log."""
        previous = request.previous
        if not self.contains(previous):
            return False
        if request.rejoin_nonce not in (None, self.outline.find_rejoin_nonce(previous.log_index)):
            return True
        for entry in request.entries:
            if not self.contains(LogPosition(entry.term, entry.log_index)):
                return entry.log_index <= self.get_anchored_index()
            if not self.outline.describes(entry):
                return True
        return False

    def find_possible_match(self, other: LogPosition) -> LogPosition:
        """Return the last position that can also be in a log that ends at `other`."""
        later_starts = (start for start in self.outline.term_starts if start.term > other.term)
        end_index = next((start.log_index - 1 for start in later_starts), self.last_index)
        return self.get_position(min(other.log_index, end_index))

    def build_membership(self, last_index: int, *later_changes: MembershipChange) -> Membership:
        changes = (change for index, change in self.outline.changes if index <= last_index)
        return Membership(self._replica_count, (*changes, *later_changes), self.membership.loss)

    def count_committed_changes(self) -> int:
        """Count the `ADD` and `REMOVE` entries."""
        changes = self.outline.changes
        if not changes or changes[-1][0] <= self.commit_index:
            return self.membership.change_count
        return self.build_membership(self.commit_index).change_count

    def declare_loss(self, loss: DeclaredLoss) -> None:
        changes = (change for _, change in self.outline.changes)
        self.membership = Membership(self._replica_count, changes, loss)

    def get_entries(self, first_index: int, last_index: int, max_bytes: int) -> tuple[Entry, ...]:
        """Return entries of the tail from `first_index`, until they reach `max_bytes`."""
        start = end = first_index - self.first_tail_index
        max_end = last_index + 1 - self.first_tail_index
        while end < max_end and max_bytes > 0:
            max_bytes -= self._tail[end].get_size()
            end += 1
        return tuple(self._tail[start:end])

    def verify_outline(self) -> None:
        """A wrong term or member would be stored, and would outlive every restart."""
        if hash(self.outline) != self._outline_hash:
            raise CorruptMemoryError("the outline of the log has changed in memory")

    def request_write(self) -> None:
        self._has_changes = True

    def set_hard_state(self, hard_state: HardState) -> None:
        self._has_changes |= hard_state != self.hard_state
        self.hard_state = hard_state

    def append(self, entries: tuple[Entry, ...]) -> None:
        size = sum(entry.get_size() for entry in entries)
        self._tail += entries
        self._tail_bytes += size
        self._unsaved_bytes += size
        self._update_outline(self.outline.add_entries(entries), self.last_index + len(entries))

    def merge_entries(self, entries: tuple[Entry, ...]) -> None:
        """Add a leader's `entries`, which follow a matching position, replacing any conflict."""
        for offset, entry in enumerate(entries):
            if not self.contains(LogPosition(entry.term, entry.log_index)):
                if entry.log_index <= self.last_index:
                    self.truncate(entry.log_index - 1)
                self.append(entries[offset:])
                return

    def truncate(self, last_index: int) -> None:
        if last_index < self.commit_index:
            raise LogDivergedError(
                f"the leader's log lacks committed entry {last_index + 1}: "
                "a majority of the replicas has lost data"
            )
        del self._tail[max(0, last_index + 1 - self.first_tail_index) :]
        self._update_outline(self.outline.get_prefix(last_index), last_index)
        self.durable_index = min(self.durable_index, last_index)
        self._writing_index = min(self._writing_index, last_index)
        self._tail_bytes = sum(entry.get_size() for entry in self._tail)
        self._count_unsaved_bytes()

    def begin_write(self) -> Write | None:
        """Return all changes since the last write (group commit), unless one is outstanding."""
        if self._write or not self._has_changes:
            return None
        self.verify_outline()
        state = StoredState(self.hard_state, self.outline, self.last_index)
        self._write = Write(state, tuple(self._get_unsaved_entries()))
        self._writing_index, self._has_changes = self.last_index, False
        return self._write

    def end_write(self, has_succeeded: bool) -> None:
        write, self._write = self._write, None
        if write and has_succeeded:
            self.durable_hard_state = write.state.hard_state
            self.durable_index = self._writing_index
            self._count_unsaved_bytes()
            self._evict_entries()
        else:
            self._has_changes = True

    def _update_outline(self, outline: Outline, last_index: int) -> None:
        if outline != self.outline:
            self.verify_outline()
            self._outline_hash = hash(outline)
        has_membership_changed = len(outline.changes) != len(self.outline.changes)
        self.outline, self.last_index, self._has_changes = outline, last_index, True
        if has_membership_changed:
            self.membership = self.build_membership(last_index)

    def _get_unsaved_entries(self) -> list[Entry]:
        return self._tail[self.durable_index + 1 - self.first_tail_index :]

    def _count_unsaved_bytes(self) -> None:
        self._unsaved_bytes = sum(entry.get_size() for entry in self._get_unsaved_entries())

    def _evict_entries(self) -> None:
        evicted_count = 0
        while self._tail_bytes - self._unsaved_bytes > self._settings.max_tail_bytes:
            self._tail_bytes -= self._tail[evicted_count].get_size()
            evicted_count += 1
        del self._tail[:evicted_count]
