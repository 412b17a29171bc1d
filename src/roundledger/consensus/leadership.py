"""What a leader does during its term: replicate, commit, admit and suspend replicas."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from roundledger.consensus.guarded import guard_attributes
from roundledger.consensus.log import Log
from roundledger.consensus.messages import (
    AppendReply,
    AppendRequest,
    Entry,
    Envelope,
    Incarnation,
    MembershipChange,
    MembershipKind,
    create_entry,
)
from roundledger.consensus.progress import Progress
from roundledger.consensus.settings import LogSettings
from roundledger.consensus.status import ReplicaHealth
from roundledger.consensus.voter_changes import plan_voter_change

MAX_BATCHES_IN_FLIGHT = 4


class _Batch(NamedTuple):
    sequence: int
    previous_index: int
    entries: tuple[Entry, ...] | None  # None if they have to be read from disk.


@guard_attributes(
    "first_index",
    "refuses_proposals",
    "_term",
    "_next_sequence",
    "_min_commit_index",
    "target_indexes",
)
class Leadership:
    def __init__(
        self, log: Log, own: Incarnation, predecessor_nonce: int, settings: LogSettings
    ) -> None:
        self._log = log
        self._settings = settings
        self._term = log.hard_state.term
        self.first_index = self._min_commit_index = log.last_index + 1
        # Those of the replicas for which this leader has appended `HOLD_RESTORED`.
        self._held_nonces: frozenset[int] = frozenset()
        # The voters that the owner has ordered. Until `set_replicas`, the present ones.
        self.target_indexes = tuple(log.membership.voter_indexes)
        # Of the voters, and of the learners that `set_replicas` has named.
        self.progress = {
            replica_index: Progress(self.first_index)
            for replica_index in self.target_indexes
            if replica_index != own.replica_index
        }
        self._predecessor_nonce = predecessor_nonce
        self.is_predecessor_alive = own.nonce == predecessor_nonce
        # While the leader transfers its leadership, so that its successor can catch up.
        self.refuses_proposals = False
        self._next_sequence = 1
        self._is_heartbeat_due = False
        self._health: tuple[ReplicaHealth, ...] = ()
        # A commit index that this replica's disk has yet to reach, and for how long it has lagged.
        self._lagging_index = 0
        self._lag_ms = 0
        # Earlier terms' entries commit only together with an entry of this term.
        self.append_payloads([b""])
        self._admit_unsuspended(own)

    def append_payloads(self, payloads: Sequence[bytes]) -> None:
        numbered = enumerate(payloads, self._log.last_index + 1)
        self._log.append(
            tuple(create_entry(self._term, index, payload) for index, payload in numbered)
        )

    def request_heartbeat(self, health: tuple[ReplicaHealth, ...] = ()) -> int:
        """Have every follower sent a request. Return the lowest sequence number of those."""
        self._is_heartbeat_due = True
        self._health = health or self._health
        return self._next_sequence

    def inherit_absences(self, absences_ms: Mapping[int, int], grace_ms: int) -> None:
        """Otherwise frequent elections would keep a dead replica from being suspended."""
        max_ms = max(0, self._settings.suspend_timeout_ms - grace_ms)
        for replica_index, progress in self.progress.items():
            progress.absence_ms = min(absences_ms.get(replica_index, 0), max_ms)

    def set_replicas(self, replica_indexes: Collection[int], target_indexes: Sequence[int]) -> None:
        """Replicate to all of `replica_indexes`, and make `target_indexes` the voters in time.

        `replica_indexes` omits the leader. Call this again after each commit of a change.
        """
        log = self._log
        # A replica that had its own uncommitted `REMOVE` could have the longest log, and no vote.
        if log.count_committed_changes() == log.membership.change_count:
            for replica_index in set(replica_indexes).difference(self.progress):
                self.progress[replica_index] = Progress(log.last_index + 1)
        for replica_index in self.progress.keys() - log.membership.latest.keys():
            if replica_index not in replica_indexes:
                del self.progress[replica_index]
            elif replica_index not in self.target_indexes:
                self.progress[replica_index].admission_index = log.commit_index
        self.target_indexes = tuple(target_indexes)

    def change_voters(self, own: Incarnation) -> None:
        log = self._log
        if (
            list(self.target_indexes) == log.membership.voter_indexes
            or log.commit_index < self.first_index
        ):
            return
        peers = [
            item.reply.sender
            for item in self.progress.values()
            if item.reply
            and item.durable_index >= item.admission_index
            and item.absence_ms < self._settings.election_timeout_ms
            and not item.reply.sender.is_disk_failing
        ]
        if change := plan_voter_change(log, self.target_indexes, own, peers):
            self._append_change(change.kind, change.replica_index, change.nonce)
            if change.kind is MembershipKind.REMOVE:
                del self.progress[change.replica_index]

    def mark_overdue(self, replica_indexes: frozenset[int]) -> None:
        """Suspend these without the usual wait, unless they answer again."""
        for replica_index in replica_indexes & self.progress.keys():
            progress = self.progress[replica_index]
            progress.absence_ms = max(progress.absence_ms, self._settings.suspend_timeout_ms)

    def suspend_absent_replicas(self, elapsed_ms: int, contact_age_ms: float) -> None:
        """`contact_age_ms` is the age of the latest request that a quorum has answered."""
        for progress in self.progress.values():
            progress.absence_ms += elapsed_ms
        # A majority must have answered for at least half of the absence. Otherwise a leader that
        # can send but not receive would suspend a replica that the others need for an election.
        absences_ms = sorted([0, *(progress.absence_ms for progress in self._list_voters())])
        majority_absence_ms = max(absences_ms[self._log.membership.majority - 1], contact_age_ms)
        limit_ms = max(self._settings.suspend_timeout_ms, 2 * majority_absence_ms)
        loss = self._log.membership.loss
        lost_limit_ms = min(limit_ms, max(self._settings.peer_timeout_ms, 2 * majority_absence_ms))
        for replica_index, progress in self.progress.items():
            # Until it is suspended, another restart would need another declaration.
            is_lost = loss and replica_index in loss.lost_indexes and progress.reply is None
            is_overdue = progress.absence_ms >= (lost_limit_ms if is_lost else limit_ms)
            if not is_overdue or not self._log.membership.can_suspend(replica_index):
                progress.write_test_index = 0
            elif not progress.write_test_index:
                # `SUSPEND` shrinks the normal quorum even if it never commits. The remaining
                # replicas must first show that they can write, which their replies do not.
                self.append_payloads([b""])
                progress.write_test_index = self._log.last_index

    def measure_disk_lag_ms(self, elapsed_ms: int) -> int:
        """Return how long the followers' disks have been ahead; zero if all are equally slow."""
        if self._log.durable_index >= self._lagging_index:
            self._lagging_index, self._lag_ms = self._log.commit_index, 0
        else:
            self._lag_ms += elapsed_ms
        return self._lag_ms

    def handle_reply(self, reply: AppendReply) -> None:
        replica_index = reply.sender.replica_index
        progress = self.progress[replica_index]
        was_in_flight = progress.finish_request(reply.sequence)
        if progress.reply is None:
            progress.first_sequence = self._next_sequence
        elif progress.reply.sender.nonce != reply.sender.nonce:
            if reply.sequence < progress.first_sequence:
                return  # It may be a delayed reply of an earlier incarnation.
            # The follower may have lost any entry that it had acknowledged.
            progress = Progress(self._log.last_index + 1, first_sequence=self._next_sequence)
            self.progress[replica_index], was_in_flight = progress, False
        if progress.reply is None:
            progress.admission_index = max(self.first_index, self._log.commit_index)
        self._admit_unsuspended(reply.sender)
        self.is_predecessor_alive |= reply.sender.nonce == self._predecessor_nonce
        progress.record_reply(reply, self._next_sequence)
        if reply.conflict is None:
            progress.is_probing &= progress.matched_index < progress.next_index - 1
        elif was_in_flight:
            progress.next_index = self._log.find_possible_match(reply.conflict).log_index + 1
            progress.is_probing = True
            progress.in_flight = ()

    def measure_round_trip(self, reply: AppendReply, now_ms: float) -> None:
        progress = self.progress[reply.sender.replica_index]
        sample_ms = max(0, int(now_ms - reply.request_sent_ms))
        if progress.round_trip_ms is not None:
            sample_ms = min(sample_ms, progress.round_trip_ms + 1)
        progress.round_trip_ms = sample_ms

    def handle_lost_request(self, replica_index: int, sequence: int) -> None:
        progress = self.progress.get(replica_index)
        if progress and progress.finish_request(sequence):
            progress.is_paused = True

    def hold_restored_log(self, own: Incarnation) -> None:
        """Nothing commits before the hold, because a committed `REJOIN` clears `is_copy`."""
        senders = [own, *(item.reply.sender for item in self._list_voters() if item.reply)]
        senders = [item for item in senders if item.nonce not in self._held_nonces]
        if self._log.membership.is_restored(senders):
            self._held_nonces |= {item.nonce for item in senders}
            copy = next(item for item in senders if item.is_copy)
            self._append_change(MembershipKind.HOLD_RESTORED, copy.replica_index, copy.nonce)
            self._min_commit_index = self._log.last_index

    def hold_contradicted_log(self, own: Incarnation) -> None:
        if all(item.kind is MembershipKind.HOLD_RESTORED for item in self._log.membership.holds):
            self._append_change(MembershipKind.HOLD_CONTRADICTED, own.replica_index, own.nonce)

    def advance_commit_index(self, own: Incarnation) -> None:
        log = self._log
        if log.commit_index == log.last_index:
            return
        # No hash detects a `durable_index` that was wrong when it was stored.
        indexes = [min(item.durable_index, item.matched_index) for item in self.progress.values()]
        quorum_index = self._compute_quorum_value(own, log.durable_index, indexes)
        if quorum_index < self._min_commit_index or quorum_index <= log.commit_index:
            return
        log.commit_index = int(quorum_index)
        for change in log.membership.latest.values():
            if (
                change.kind is MembershipKind.SUSPEND
                and change in log.build_membership(log.commit_index).latest.values()
            ):
                kind = MembershipKind.CONFIRM_SUSPEND
                self._append_change(kind, change.replica_index, change.nonce)
        for replica_index, progress in self.progress.items():
            is_due = 0 < progress.write_test_index <= log.commit_index
            if is_due and log.membership.can_suspend(replica_index):
                nonce = log.membership.latest[replica_index].nonce
                self._append_change(MembershipKind.SUSPEND, replica_index, nonce)

    def admit_suspended_replicas(self, own: Incarnation) -> None:
        """A `REJOIN` entry returns its replica to the cold quorum even before it commits.

        It is therefore appended only once the others can commit it, and suspend that replica again.
        """
        log = self._log
        if len(log.membership.cold_quorum) == len(log.membership.latest):
            return
        reports = [(own, log.durable_index >= self.first_index)] + [
            (item.reply.sender, item.durable_index >= item.admission_index and not item.absence_ms)
            for item in self._list_voters()
            if item.reply
        ]
        if log.membership.has_normal_quorum(incarnation for incarnation, _ in reports):
            for incarnation, has_caught_up in reports:
                if has_caught_up and not incarnation.is_disk_failing:
                    self._admit_replica(incarnation)

    def list_active_nonces(self, own: Incarnation) -> list[int]:
        senders = [own, *(item.reply.sender for item in self.progress.values() if item.reply)]
        is_member = self._log.membership.is_member
        return [sender.nonce for sender in senders if sender.is_active and is_member(sender)]

    def compute_contact_ms(self, own: Incarnation, now_ms: float) -> float:
        """Return the latest time after which a quorum is known to have followed this leader."""
        values = [progress.contact_ms for progress in self.progress.values()]
        return self._compute_quorum_value(own, now_ms, values)

    def compute_round_trip_ms(self) -> int:
        """Return the time in which the nearest majority answers, or 0 if that is unknown."""
        measured = (item.round_trip_ms for item in self._list_voters())
        values_ms = sorted([0, *(value for value in measured if value is not None)])
        majority = self._log.membership.majority
        return values_ms[majority - 1] if len(values_ms) >= majority else 0

    def is_confirmed(self, own: Incarnation, sequence: int) -> bool:
        """Return whether a quorum has answered requests numbered `sequence` or later."""
        replies = [progress.reply for progress in self.progress.values()]
        values: list[float] = [reply.sequence if reply else 0 for reply in replies]
        return self._compute_quorum_value(own, sequence, values) >= sequence

    def build_requests(
        self, own: Incarnation, now_ms: float, contact_timeout_ms: int
    ) -> list[Envelope]:
        """Return the entries, commit notifications and heartbeats that are due."""
        batches = [
            (replica_index, batch)
            for replica_index, progress in self.progress.items()
            for batch in self._plan_batches(progress)
        ]
        self._is_heartbeat_due = False
        if not batches:
            return []
        has_quorum = now_ms - self.compute_contact_ms(own, now_ms) < contact_timeout_ms
        envelopes, round_trip_ms = [], self.compute_round_trip_ms()
        for replica_index, batch in batches:
            reply = self.progress[replica_index].reply
            request = AppendRequest(
                own,
                self._term,
                batch.sequence,
                float(now_ms),
                self._log.get_position(batch.previous_index),
                self._log.commit_index,
                (reply.sender.nonce, reply.sent_ms) if reply and has_quorum else None,
                batch.entries or (),
                self._health,
                self.is_predecessor_alive,
                self._log.outline.find_rejoin_nonce(batch.previous_index),
                max(round_trip_ms, self.progress[replica_index].round_trip_ms or 0),
                self._log.membership.change_count,
            )
            envelopes.append(Envelope(replica_index, request, batch.entries is None))
        self._health = ()
        return envelopes

    def _list_voters(self) -> list[Progress]:
        voters = self._log.membership.latest
        return [progress for index, progress in self.progress.items() if index in voters]

    def _plan_batches(self, progress: Progress) -> list[_Batch]:
        log = self._log
        if not progress.is_probing and not progress.in_flight:
            progress.next_index = progress.matched_index + 1
        progress.next_index = max(progress.next_index, progress.matched_index + 1)
        batches = []
        while self._can_send_entries(progress):
            first_index = progress.next_index
            entries: tuple[Entry, ...] | None = None
            if first_index >= log.first_tail_index:
                max_bytes = self._settings.max_batch_bytes
                entries = log.get_entries(first_index, log.last_index, max_bytes)
                progress.next_index += 0 if progress.is_probing else len(entries)
            batches.append(self._number_batch(progress, first_index - 1, entries))
            progress.in_flight += (batches[-1].sequence,)
        is_behind = progress.notified_commit_index < min(log.commit_index, progress.matched_index)
        if self._is_heartbeat_due or is_behind:
            batches.append(self._number_batch(progress, progress.matched_index, ()))
        return batches

    def _can_send_entries(self, progress: Progress) -> bool:
        if progress.is_paused or progress.matched_index == self._log.last_index:
            return False
        return not progress.in_flight or (
            not progress.is_probing
            and len(progress.in_flight) < MAX_BATCHES_IN_FLIGHT
            and self._log.first_tail_index <= progress.next_index <= self._log.last_index
        )

    def _number_batch(
        self, progress: Progress, previous_index: int, entries: tuple[Entry, ...] | None
    ) -> _Batch:
        commit_index = min(self._log.commit_index, progress.matched_index)
        progress.notified_commit_index = max(progress.notified_commit_index, commit_index)
        self._next_sequence += 1
        return _Batch(self._next_sequence - 1, previous_index, entries)

    def _compute_quorum_value(
        self, own: Incarnation, own_value: float, follower_values: Sequence[float]
    ) -> float:
        pairs = zip(self.progress.values(), follower_values, strict=True)
        reports = [(progress.reply.sender, value) for progress, value in pairs if progress.reply]
        return self._log.membership.compute_quorum_value([(own, own_value), *reports])

    def _admit_unsuspended(self, incarnation: Incarnation) -> None:
        if incarnation.replica_index in self._log.membership.cold_quorum:
            self._admit_replica(incarnation)

    def _admit_replica(self, incarnation: Incarnation) -> None:
        # A suspended incarnation keeps its nonce in the log, so it is never admitted twice.
        latest = self._log.membership.latest[incarnation.replica_index]
        if not incarnation.is_active and latest.nonce != incarnation.nonce:
            self._append_change(MembershipKind.REJOIN, incarnation.replica_index, incarnation.nonce)

    def _append_change(self, kind: MembershipKind, replica_index: int, nonce: int) -> None:
        change = MembershipChange(kind, replica_index, nonce)
        self._log.append((create_entry(self._term, self._log.last_index + 1, change=change),))
