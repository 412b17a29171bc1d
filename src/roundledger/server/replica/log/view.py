"""What a replica's other parts may know about its log. Nothing here changes the log."""

from roundledger.concurrency import get_monotonic_ms
from roundledger.consensus.core import Consensus
from roundledger.consensus.guarded import guard_attributes
from roundledger.consensus.leadership import Leadership
from roundledger.consensus.messages import Incarnation, LogPosition, MembershipChange
from roundledger.consensus.status import (
    LogStatus,
    explain_commit_delay,
    explain_conflict,
    explain_lost_logs,
    explain_outdated_log,
    explain_stall,
)
from roundledger.protocol.replies import UnavailableError
from roundledger.server.ledger_identity.log_identity import LogIdentity
from roundledger.server.replica.log import endpoints
from roundledger.server.replica.log.pending_reads import PendingReads
from roundledger.server.replica.log.reader import LogReader


@guard_attributes("applied_index", "_snapshot_index")
class LogView:
    """The queries of `ReplicatedLog`, which owns and updates these fields."""

    applied_index: int
    replica_index: int
    _snapshot_index: int
    _core: Consensus
    _identity: LogIdentity
    # None unless the log is running.
    _reader: LogReader | None
    _read_error: str | None
    _pending_reads: PendingReads
    # The millisecond in which the core last had quorum contact. Each of its steps clears this.
    _contact_ms: int | None = None

    @property
    def term(self) -> int:
        return self._core.term

    @property
    def leader_index(self) -> int | None:
        return self._core.leader_index

    @property
    def is_leader(self) -> bool:
        return isinstance(self._core.role, Leadership)

    @property
    def commit_index(self) -> int:
        return self._core.log.commit_index

    @property
    def last_index(self) -> int:
        return self._core.log.last_index

    @property
    def anchored_index(self) -> int:
        """The entries up to this one were committed before this process started."""
        return self._core.log.get_anchored_index()

    @property
    def change_count(self) -> int:
        """The number of `ADD` and `REMOVE` entries, also the uncommitted ones."""
        return self._core.log.membership.change_count

    @property
    def uncopied_entry_count(self) -> int:
        return self._reader.uncopied_entry_count if self._reader else 0

    @property
    def has_rejoined(self) -> bool:
        """Whether this process has stored and applied the log up to its own `REJOIN` entry."""
        core = self._core
        is_active = core.own.is_active and not self._identity.is_marked
        return is_active and self.applied_index >= core.rejoin_index > self._snapshot_index

    @property
    def has_begun_ledger(self) -> bool:
        return self._core.has_begun_ledger

    @property
    def origin(self) -> int:
        return self._core.log.outline.origin

    @property
    def nonce(self) -> int:
        return self._core.own.nonce

    @property
    def holds(self) -> tuple[MembershipChange, ...]:
        """The log's hold entries, also the uncommitted ones."""
        return self._core.log.membership.holds

    @property
    def voter_indexes(self) -> list[int]:
        """Those of the whole log, including its uncommitted entries."""
        return self._core.log.membership.voter_indexes

    @property
    def floor(self) -> int:
        return self._core.own.floor

    def count_committed_changes(self) -> int:
        return self._core.log.count_committed_changes()

    def describe_committed_voters(self) -> tuple[tuple[int, ...], int]:
        """Return their indexes, and the number of their changes."""
        membership = self._core.log.build_membership(self.commit_index)
        return tuple(membership.voter_indexes), membership.change_count

    def is_leaving_leader(self) -> bool:
        role = self._core.role
        return isinstance(role, Leadership) and self.replica_index not in role.target_indexes

    def get_incarnation(self) -> Incarnation:
        if self._reader is None:
            raise UnavailableError("the replicated log is not running")
        return self._core.own

    def get_last_position(self) -> LogPosition:
        return self._core.log.get_position(self.last_index)

    def get_known_commit_index(self) -> int:
        """Return the highest index that this replica, in any start, knows to be committed."""
        return max(self._snapshot_index, self._core.log.anchor.log_index, self.commit_index)

    def list_member_nonces(self) -> list[int]:
        """A leader omits the processes that have not shown in its term that they are active."""
        core = self._core
        if isinstance(core.role, Leadership):
            return core.role.list_active_nonces(core.own)
        return list(core.log.membership.member_nonces.values())

    def describe_conflict(self) -> str | None:
        indexes = self._core.list_conflicting_indexes(get_monotonic_ms())
        return explain_conflict(indexes) if indexes else None

    def build_description(self) -> endpoints.LogDescription:
        indexes = self._core.list_conflicting_indexes(get_monotonic_ms())
        return endpoints.LogDescription(self._core.log.outline, self.last_index, tuple(indexes))

    def describe_commit_delay(self) -> str:
        return explain_commit_delay(self._core.get_health(get_monotonic_ms()), self.commit_index)

    def describe_lost_logs(self) -> str | None:
        """Return the cause if replicas without their logs keep a leader from being elected."""
        indexes = self._core.list_lost_indexes()
        return explain_lost_logs(indexes) if indexes and self.leader_index is None else None

    def list_unsuspended_indexes(self) -> list[int]:
        return self._core.log.membership.cold_quorum

    def find_rejoin_nonce(self, log_index: int) -> int:
        return self._core.log.outline.find_rejoin_nonce(log_index)

    def get_term(self, log_index: int) -> int:
        return self._core.log.outline.get_term(log_index)

    def is_available(self) -> bool:
        """Return whether this replica has rejoined, caught up and lately heard from a quorum.

        It reads the clock, so it is also right in the first callback after a process pause.
        """
        return (
            self._reader is not None
            and self.has_rejoined
            and self._describe_read_failure() is None
            and self._has_quorum_contact()
        )

    def is_current_learner(self) -> bool:
        """Return whether this replica has no vote, and lately had every committed entry."""
        is_learner = self._reader is not None and self.replica_index not in self.voter_indexes
        return is_learner and self._has_quorum_contact()

    def is_ready_leader(self) -> bool:
        """Return whether this replica leads, is available and has applied all earlier terms."""
        role = self._core.role
        is_current = isinstance(role, Leadership) and self.applied_index >= role.first_index
        return is_current and self.is_available()

    def get_status(self) -> LogStatus:
        replicas = self._core.get_health(get_monotonic_ms())
        is_available = self.is_available()
        waiting_for, stall_reason = explain_stall(replicas, self.leader_index)
        if not is_available:
            if (change_count := self._core.log.membership.change_count) < self.floor:
                waiting_for, stall_reason = (), explain_outdated_log(self.floor, change_count)
            elif self.replica_index not in self.voter_indexes:
                waiting_for, stall_reason = (), "it is a learner, which has no vote"
            stall_reason = self.describe_conflict() or self.describe_lost_logs() or stall_reason
        return LogStatus(
            self.replica_index,
            self.term,
            self.leader_index,
            self.commit_index,
            self.last_index,
            is_available,
            () if is_available else waiting_for,
            None if is_available else self._describe_read_failure() or stall_reason,
            replicas,
        )

    def _has_quorum_contact(self) -> bool:
        """Every waiting request asks after each change."""
        if (now_ms := get_monotonic_ms()) != self._contact_ms:
            self._contact_ms = now_ms if self._core.has_quorum_contact(now_ms) else None
        return self._contact_ms is not None

    def _describe_read_failure(self) -> str | None:
        """Heartbeats need no disk, so they do not show that a state or a follower stands still."""
        return self._read_error or self._pending_reads.describe_hang()
