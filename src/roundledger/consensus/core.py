"""One replica's consensus state machine: Raft with pre-vote, check-quorum and the rejoin rule.

The caller feeds in messages (`receive`), ticks (`tick`) and proposals (`propose`). After each it
sends `take_envelopes`, persists `begin_write`, and applies entries up to `log.commit_index`.
Messages never wait for the caller's write: the core itself withholds whatever must be durable
first. Every `AppendRequest` must end in a reply or in `report_lost`.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from roundledger.consensus.elections import ElectionRules
from roundledger.consensus.following import FollowerRules
from roundledger.consensus.guarded import guard_attributes, verify_attributes
from roundledger.consensus.leadership import Leadership
from roundledger.consensus.log import Provenance, StoredState, Write
from roundledger.consensus.membership import DeclaredLoss
from roundledger.consensus.messages import (
    AppendReply,
    AppendRequest,
    Envelope,
    HardState,
    PeerMessage,
    VoteReply,
    VoteRequest,
)
from roundledger.consensus.replica import Candidacy, Following
from roundledger.consensus.settings import LogSettings
from roundledger.consensus.timer import RandomSource
from roundledger.protocol.replies import UnavailableError

TICKS_PER_HEALTH_REPORT = 10


@guard_attributes(
    "own",
    "rejoin_index",
    "has_begun_ledger",
    "_known_origin",
    "_may_have_held_log",
    "_is_new",
    "_is_copy",
    "_unanswered_vote",
    "_settled_change_count",
)
class Consensus(ElectionRules, FollowerRules):
    def __init__(
        self,
        replica_index: int,
        replica_count: int,
        stored: StoredState,
        settings: LogSettings,
        random: RandomSource,
        provenance: Provenance = Provenance(),  # noqa: B008 (frozen)
    ) -> None:
        """`random` draws the nonce, so it must not repeat the values of an earlier start."""
        super().__init__(replica_index, replica_count, stored, settings, random, provenance)
        self._tick_count = 0
        # For how long changes have waited since the end of the latest write.
        self._write_delay_ms = 0
        self._last_tick_ms: float = 0
        self._settled_change_count = 0
        if self.log.membership.voter_indexes == [replica_index] and self._may_campaign():
            self._start_campaign(is_pre_vote=False)

    def propose(self, payloads: Sequence[bytes], expected_term: int) -> int:
        """Append `payloads` as the leader of `expected_term`. Return the last one's index."""
        leadership = self.get_leadership(expected_term)
        if self.log.is_backlogged:
            raise UnavailableError("the leader's disk has not caught up with earlier entries")
        if leadership.refuses_proposals:
            raise UnavailableError(
                f"the leader of term {expected_term} is transferring its leadership"
            )
        leadership.append_payloads(payloads)
        return self.log.last_index

    def tick(self, now_ms: float) -> None:
        """Call this every `heartbeat_interval_ms`. Do not make up for missed ticks."""
        followers = self.role.progress.values() if isinstance(self.role, Leadership) else ()
        verify_attributes(self, self.log, self.role, *followers)
        self.log.verify_outline()
        self._tick_count += 1
        elapsed_ms, self._last_tick_ms = round(now_ms - self._last_tick_ms), now_ms
        self._detect_hanging_write()
        is_expired = self.timer.advance()
        if isinstance(self.role, Leadership):
            self._tick_leader(self.role, is_expired, now_ms, elapsed_ms)
        elif is_expired and self.log.is_durable and self._may_campaign():
            self._start_campaign(is_pre_vote=True)
            self._advance_state()
        elif is_expired and isinstance(self.role, Following):
            self.role = None  # It waits for its disk, or for a leader with a later log.

    def receive(self, message: PeerMessage, now_ms: float) -> bool:
        """Return False if `message` is of another history, or of former voters. It is ignored."""
        self.log.verify_outline()
        sender = message.sender
        if (
            isinstance(message, AppendRequest | VoteRequest)
            and message.change_count < self.own.floor
        ):
            return False
        if self._is_conflicting(message):
            self._conflicts[sender.replica_index] = (sender.nonce, now_ms)
            self._last_heard.pop(sender.replica_index, None)
            if self.leader_index == sender.replica_index:
                self.role = None
            return False
        self._conflicts.pop(sender.replica_index, None)
        self._last_heard[message.sender.replica_index] = (message.sender, now_ms)
        if not sender.is_disk_failing:
            self._absences_ms.pop(sender.replica_index, None)
        if message.term > self.term:
            self._enter_term(HardState(message.term))
        if isinstance(message, AppendRequest):
            self._handle_append_request(message, now_ms)
        elif isinstance(message, VoteRequest):
            self._handle_vote_request(message, now_ms)
        elif message.term == self.term and message.requester_nonce == self.own.nonce:
            self._handle_reply(message, now_ms)
        self._advance_state()
        return True

    def report_lost(self, envelope: Envelope) -> None:
        """Report that `envelope` got no reply. It may still have arrived."""
        request = envelope.message
        is_current = request.term == self.term
        if isinstance(self.role, Leadership) and isinstance(request, AppendRequest) and is_current:
            self.role.handle_lost_request(envelope.target_index, request.sequence)

    def take_envelopes(self, now_ms: float) -> list[Envelope]:
        envelopes, self._outbox = self._outbox, []
        if isinstance(self.role, Leadership):
            envelopes += self.role.build_requests(self.own, now_ms, self.timer.contact_timeout_ms)
        return envelopes

    def begin_write(self) -> Write | None:
        """Return what to persist next. No other write begins before `end_write`."""
        return self.log.begin_write()

    def end_write(self, has_succeeded: bool, now_ms: float) -> None:
        log = self.log
        old_hard_state = log.durable_hard_state
        log.end_write(has_succeeded)
        self._write_delay_ms = 0
        self.own = replace(self.own, is_disk_failing=not has_succeeded)
        if not has_succeeded:
            if not isinstance(self.role, Following):
                self.yield_leadership()
        elif isinstance(self.role, Following):
            self._send_append_reply(self.role.latest_request, self.role.matched_index, now_ms)
        elif log.durable_hard_state != old_hard_state and log.hard_state.voted_for:
            self.timer.restart()  # The time that a vote takes to persist is not the election's.
        if self._unanswered_vote and log.durable_hard_state == log.hard_state:
            self._send_vote_reply(self._unanswered_vote, is_granted=True)
            self._unanswered_vote = None
        self._advance_state()

    def declare_loss(self, loss: DeclaredLoss) -> None:
        self.log.declare_loss(loss)
        if isinstance(self.role, Leadership):
            self.role.mark_overdue(loss.lost_indexes)

    def record_floor(self, change_count: int) -> None:
        """Call this once a result of `log.count_committed_changes` is stored apart from the log."""
        self.own = replace(self.own, floor=max(self.own.floor, change_count))

    def discard_entries(self, first_index: int) -> None:
        """Drop an uncommitted suffix that is unreadable, and rejoin as if the disk were old."""
        self.log.truncate(first_index - 1)
        self._start_incarnation(self.own.replica_index, self.own.floor)

    def _detect_hanging_write(self) -> None:
        settings = self._settings
        self._write_delay_ms += 0 if self.log.is_durable else settings.heartbeat_interval_ms
        if self._write_delay_ms >= settings.hanging_disk_timeout_ms:
            self.own = replace(self.own, is_disk_failing=True)

    def _advance_state(self) -> None:
        """Take the steps that a message or a finished write may have enabled."""
        if isinstance(self.role, Candidacy) and self.role.election:
            self._count_votes(self.role.election)
        if isinstance(self.role, Candidacy):
            self._count_votes(self.role)
        if isinstance(self.role, Leadership):
            self.role.hold_restored_log(self.own)
            self.role.advance_commit_index(self.own)
            self.role.admit_suspended_replicas(self.own)
            self.role.change_voters(self.own)
        if not self.own.origin and (origin := self.log.outline.origin):
            self.own = replace(self.own, origin=origin)
        # Only durable entries count: a replica has recovered once a crash cannot undo that.
        settled_index = min(self.log.commit_index, self.log.durable_index)
        for log_index, change in self.log.outline.changes[self._settled_change_count :]:
            if log_index > settled_index:
                break
            self._settled_change_count += 1
            if change.kind.is_hold or change.replica_index != self.own.replica_index:
                continue
            if change.kind.admits_process and change.nonce == self.own.nonce:
                self._clear_disk_flags()
                self.own, self.rejoin_index = replace(self.own, is_active=True), log_index
            elif self.own.is_active:
                self._start_incarnation(self.own.replica_index, self.own.floor)

    def _tick_leader(
        self, leadership: Leadership, is_expired: bool, now_ms: float, elapsed_ms: int
    ) -> None:
        tick_ms = self._settings.heartbeat_interval_ms
        self.timer.follow_round_trip(leadership.compute_round_trip_ms())
        if leadership.is_predecessor_alive:
            self.timer.back_off()
        has_quorum = self.has_quorum_contact(now_ms)
        if is_expired and not has_quorum:
            self.role = None
        elif leadership.measure_disk_lag_ms(tick_ms) >= self._settings.slow_disk_timeout_ms:
            self.yield_leadership()
        else:
            if has_quorum:
                self.timer.restart()
                # A busy leader's ticks are late. Counting them would delay the suspension.
                absence_ms = min(max(tick_ms, elapsed_ms), self.timer.contact_timeout_ms)
                contact_age_ms = now_ms - leadership.compute_contact_ms(self.own, now_ms)
                leadership.suspend_absent_replicas(absence_ms, contact_age_ms)
                self._absences_ms = {i: item.absence_ms for i, item in leadership.progress.items()}
            is_report_due = self._tick_count % TICKS_PER_HEALTH_REPORT == 0
            leadership.request_heartbeat(self.get_health(now_ms) if is_report_due else ())

    def _handle_reply(self, reply: VoteReply | AppendReply, now_ms: float) -> None:
        role = self.role
        if isinstance(reply, AppendReply):
            if isinstance(role, Leadership) and reply.sender.replica_index in role.progress:
                role.handle_reply(reply)
                role.measure_round_trip(reply, now_ms)
        elif isinstance(role, Candidacy) and reply.is_granted:
            for candidacy in role, role.election:
                if candidacy and candidacy.is_pre_vote == reply.is_pre_vote:
                    voters = {
                        item.replica_index: item for item in (*candidacy.voters, reply.sender)
                    }
                    candidacy.voters = tuple(voters.values())
