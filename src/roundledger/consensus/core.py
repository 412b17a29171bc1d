"""One replica's consensus state machine: Raft with pre-vote, check-quorum and the rejoin rule.

The caller feeds in messages (`receive`), ticks (`tick`) and proposals (`propose`). After each it
sends `take_envelopes`, persists `begin_write`, and applies entries up to `log.commit_index`.
Messages never wait for the caller's write: the core itself withholds whatever must be durable
first. Every `AppendRequest` must end in a reply or in `report_lost`.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from roundledger.consensus.guarded import guard_attributes, verify_attributes
from roundledger.consensus.leadership import Leadership
from roundledger.consensus.log import Log, Provenance, StoredState, Write
from roundledger.consensus.membership import NO_QUORUM, UNUSED_NONCE, DeclaredLoss
from roundledger.consensus.messages import (
    AppendReply,
    AppendRequest,
    Envelope,
    HardState,
    Incarnation,
    LogPosition,
    MembershipKind,
    PeerMessage,
    VoteReply,
    VoteRequest,
)
from roundledger.consensus.settings import LogSettings
from roundledger.consensus.status import ReplicaHealth, ReplicaState
from roundledger.consensus.timer import ElectionTimer, RandomSource
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.replies import UnavailableError

TICKS_PER_HEALTH_REPORT = 10
# A conflict is reported for this long after its latest message.
CONFLICT_LIFETIME_MS = 10_000


@guard_attributes("is_pre_vote", "voters")
@dataclass
class Candidacy:
    is_pre_vote: bool
    voters: tuple[Incarnation, ...]
    # During a pre-vote: the election of the current term, whose votes may wait for a slow disk.
    election: "Candidacy | None" = None


@guard_attributes("latest_request", "heard_ms", "matched_index", "contact_ms")
@dataclass
class Following:
    # Without its entries.
    latest_request: AppendRequest
    heard_ms: float = 0
    matched_index: int = 0
    # When this replica last had every committed entry of a leader that had a quorum.
    contact_ms: float = NO_QUORUM
    health: tuple[ReplicaHealth, ...] = ()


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
class Consensus:
    own: Incarnation
    # The index of this incarnation's `REJOIN` entry, once it is active.
    rejoin_index: int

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
        self._settings = settings
        self._random = random
        self.timer = ElectionTimer(settings, random)
        self.log = Log(replica_count, stored, settings, provenance.anchor)
        self._known_origin = provenance.known_origin
        self._may_have_held_log = provenance.may_have_held_log or bool(provenance.known_origin)
        self._is_new = provenance.is_new or not stored.outline.origin
        self._is_copy = provenance.is_copy
        # Whether this process took part in the first election of the ledger.
        self.has_begun_ledger = False
        # None while this replica neither knows a leader nor campaigns.
        self.role: Leadership | Following | Candidacy | None = None
        self._outbox: list[Envelope] = []
        # The granted request whose reply waits until the vote is durable.
        self._unanswered_vote: VoteRequest | None = None
        self._last_heard: dict[int, tuple[Incarnation, float]] = {}
        # By replica index: the nonce of a process with another history, and when it was heard.
        self._conflicts: dict[int, tuple[int, float]] = {}
        # The term and the nonce of the latest leader that this replica knows of.
        self._leader_term, self._leader_nonce = 0, UNUSED_NONCE
        self._tick_count = 0
        # For how long changes have waited since the end of the latest write.
        self._write_delay_ms = 0
        self._last_tick_ms: float = 0
        self._settled_change_count = 0
        self._start_incarnation(replica_index)
        if replica_count == 1:
            self._start_campaign(is_pre_vote=False)

    @property
    def term(self) -> int:
        return self.log.hard_state.term

    @property
    def leader_index(self) -> int | None:
        if isinstance(self.role, Following):
            return self.role.latest_request.sender.replica_index
        return self.own.replica_index if isinstance(self.role, Leadership) else None

    def has_quorum_contact(self, now_ms: float) -> bool:
        """Return whether this replica recently was, or kept up with, a leader with a quorum."""
        contact_ms = NO_QUORUM
        if isinstance(self.role, Leadership):
            contact_ms = self.role.compute_contact_ms(self.own, now_ms)
        elif isinstance(self.role, Following):
            contact_ms = self.role.contact_ms
        return now_ms - contact_ms < self.timer.contact_timeout_ms

    def get_leadership(self, term: int) -> Leadership:
        if not isinstance(self.role, Leadership) or self.term != term:
            raise UnavailableError(f"this replica is not the leader of term {term}")
        return self.role

    def propose(self, payloads: Sequence[bytes], expected_term: int) -> int:
        """Append `payloads` as the leader of `expected_term`. Return the last one's index."""
        leadership = self.get_leadership(expected_term)
        if self.log.is_backlogged:
            raise UnavailableError("the leader's disk has not caught up with earlier entries")
        if leadership.refuses_proposals:
            raise UnavailableError(f"the leader of term {expected_term} is handing over")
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
        elif is_expired and self.log.is_durable:
            self._start_campaign(is_pre_vote=True)
            self._advance_state()
        elif is_expired and isinstance(self.role, Following):
            self.role = None  # A replica does not campaign while it waits for its disk.

    def receive(self, message: PeerMessage, now_ms: float) -> bool:
        """Return False if `message` is of another history. It then changes nothing."""
        self.log.verify_outline()
        sender = message.sender
        if self._is_conflicting(message):
            self._conflicts[sender.replica_index] = (sender.nonce, now_ms)
            self._last_heard.pop(sender.replica_index, None)
            if self.leader_index == sender.replica_index:
                self.role = None
            return False
        self._conflicts.pop(sender.replica_index, None)
        self._last_heard[message.sender.replica_index] = (message.sender, now_ms)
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

    def list_conflicting_indexes(self, now_ms: float) -> list[int]:
        return sorted(
            replica_index
            for replica_index, (_, heard_ms) in self._conflicts.items()
            if now_ms - heard_ms < CONFLICT_LIFETIME_MS
        )

    def list_lost_indexes(self) -> list[int]:
        """Return the replicas that have lost their logs, if that prevents every cold quorum."""
        incarnations = [self.own, *(sender for sender, _ in self._last_heard.values())]
        has_log = self.log.outline.origin or not all(item.is_new for item in incarnations)
        if has_log and not self.log.membership.is_log_lost(incarnations):
            return []
        return sorted(item.replica_index for item in incarnations if item.has_lost_log)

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

    def yield_leadership(self) -> None:
        """Stop leading or campaigning, and let the other replicas campaign first."""
        self.role = None
        self.timer.restart(extra_ms=self.timer.contact_timeout_ms)

    def take_over(self, term: int) -> None:
        """Campaign at the request of the leader of `term`, who would defeat a pre-vote."""
        if term == self.term and isinstance(self.role, Following):
            self._start_campaign(is_pre_vote=False)

    def discard_entries(self, first_index: int) -> None:
        """Drop an uncommitted suffix that is unreadable, and rejoin as if the disk were old."""
        self.log.truncate(first_index - 1)
        self._start_incarnation(self.own.replica_index)

    def get_health(self, now_ms: float) -> tuple[ReplicaHealth, ...]:
        """Return the leader's view of the replicas, or this replica's own if it has no leader."""
        if (
            isinstance(self.role, Following)
            and self.role.health
            and self.has_quorum_contact(now_ms)
        ):
            return self.role.health
        durable_indexes = {self.own.replica_index: self.log.durable_index}
        if isinstance(self.role, Leadership):
            followers = self.role.progress.items()
            durable_indexes |= {
                index: item.durable_index for index, item in followers if item.reply
            }
        return tuple(
            ReplicaHealth(self._get_replica_state(index, now_ms), durable_indexes.get(index))
            for index in range(len(self.log.membership.latest))
        )

    def _get_replica_state(self, replica_index: int, now_ms: float) -> ReplicaState:
        if replica_index not in self.log.membership.cold_quorum:
            return ReplicaState.SUSPENDED
        own_heard_ms = now_ms if replica_index == self.own.replica_index else NO_QUORUM
        incarnation, heard_ms = self._last_heard.get(replica_index, (self.own, own_heard_ms))
        if now_ms - heard_ms >= self.timer.contact_timeout_ms:
            return ReplicaState.UNREACHABLE
        if incarnation.is_disk_failing:
            return ReplicaState.DISK_FAILING
        return ReplicaState.ACTIVE if incarnation.is_active else ReplicaState.REJOINING

    def _start_incarnation(self, replica_index: int) -> None:
        self.own = Incarnation(
            replica_index,
            self._random.randint(UNUSED_NONCE + 1, MAX_INTEGER),
            origin=self.log.outline.origin or self._known_origin,
            has_lost_log=self._is_new and self._may_have_held_log,
            is_new=self._is_new,
            is_copy=self._is_copy,
        )
        self.role = None
        self.rejoin_index = 0

    def _clear_disk_flags(self) -> None:
        self._is_new = self._is_copy = False
        self.own = replace(self.own, has_lost_log=False, is_new=False, is_copy=False)

    def _begin_ledger_with(self, candidate: Incarnation) -> None:
        """A replica that takes part in the first election has lost nothing."""
        if not candidate.origin and not self.own.origin:
            self.has_begun_ledger = True
            self._clear_disk_flags()

    def _detect_hanging_write(self) -> None:
        settings = self._settings
        self._write_delay_ms += 0 if self.log.is_durable else settings.heartbeat_interval_ms
        if self._write_delay_ms >= settings.hanging_disk_timeout_ms:
            self.own = replace(self.own, is_disk_failing=True)

    def _is_conflicting(self, message: PeerMessage) -> bool:
        sender, origin = message.sender, self.own.origin
        known_nonce, _ = self._conflicts.get(sender.replica_index, (UNUSED_NONCE, 0))
        if sender.nonce == known_nonce or (origin and sender.origin not in (UNUSED_NONCE, origin)):
            return True
        is_current = message.term >= self.term
        return isinstance(message, AppendRequest) and is_current and self.log.contradicts(message)

    def _enter_term(self, hard_state: HardState) -> None:
        self.timer.record_new_term()
        if self._leader_term != self.term:
            self.timer.back_off()  # The previous election failed.
        self.log.set_hard_state(hard_state)
        self.role = self._unanswered_vote = None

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
            if change.kind is MembershipKind.REJOIN and change.nonce == self.own.nonce:
                self._clear_disk_flags()
                self.own, self.rejoin_index = replace(self.own, is_active=True), log_index
            elif self.own.is_active:
                self._start_incarnation(self.own.replica_index)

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
            is_report_due = self._tick_count % TICKS_PER_HEALTH_REPORT == 0
            leadership.request_heartbeat(self.get_health(now_ms) if is_report_due else ())

    def _start_campaign(self, *, is_pre_vote: bool) -> None:
        if not is_pre_vote:
            self._enter_term(HardState(self.term + 1, (self.own.replica_index, self.own.nonce)))
        earlier = self.role if isinstance(self.role, Candidacy) else None
        election = earlier.election if earlier and earlier.is_pre_vote else earlier
        self.role = Candidacy(is_pre_vote, (), election)
        self.timer.restart()
        last = self.log.get_position(self.log.last_index)
        request = VoteRequest(self.own, self.term, is_pre_vote, last)
        self._outbox += [
            Envelope(replica_index, request)
            for replica_index in range(len(self.log.membership.latest))
            if replica_index != self.own.replica_index
        ]

    def _count_votes(self, candidacy: Candidacy) -> None:
        voters = [self.own, *candidacy.voters]
        if not self.log.outline.origin and any(voter.has_lost_log for voter in voters):
            return  # This replica would start a second history.
        if not self.log.membership.is_quorum(voters):
            return
        if candidacy.is_pre_vote:
            self._start_campaign(is_pre_vote=False)
        elif self.log.durable_hard_state == self.log.hard_state:
            self.role = Leadership(self.log, self.own, self._leader_nonce, self._settings)
            self._begin_ledger_with(self.own)
            self._leader_term, self._leader_nonce = self.term, self.own.nonce
            self.timer.restart()

    def _handle_reply(self, reply: VoteReply | AppendReply, now_ms: float) -> None:
        role = self.role
        if isinstance(reply, AppendReply):
            if isinstance(role, Leadership):
                role.handle_reply(reply)
                role.measure_round_trip(reply, now_ms)
        elif isinstance(role, Candidacy) and reply.is_granted:
            for candidacy in role, role.election:
                if candidacy and candidacy.is_pre_vote == reply.is_pre_vote:
                    voters = {
                        item.replica_index: item for item in (*candidacy.voters, reply.sender)
                    }
                    candidacy.voters = tuple(voters.values())

    def _handle_vote_request(self, request: VoteRequest, now_ms: float) -> None:
        log = self.log
        is_eligible = request.term == self.term and request.last >= log.get_position(log.last_index)
        candidate = (request.sender.replica_index, request.sender.nonce)
        if request.is_pre_vote:
            # A new term would void the vote that this replica is still writing.
            is_voting = log.hard_state.voted_for and log.durable_hard_state != log.hard_state
            is_disk_ready = not is_voting and not self.own.is_disk_failing
            can_vote = is_disk_ready and not self._hears_leader(now_ms)
            is_granted = is_eligible and can_vote and self._break_pre_vote_tie(request)
            self._send_vote_reply(request, is_granted=is_granted)
        elif not is_eligible or log.hard_state.voted_for not in (None, candidate):
            self._send_vote_reply(request, is_granted=False)
        else:
            self.timer.restart()
            self._begin_ledger_with(request.sender)
            log.set_hard_state(HardState(self.term, candidate))
            if log.durable_hard_state == log.hard_state:
                self._send_vote_reply(request, is_granted=True)
            else:
                self._unanswered_vote = request

    def _break_pre_vote_tie(self, request: VoteRequest) -> bool:
        """Return whether to grant an eligible pre-vote. Mutual grants would split the election.

        The longer log wins, and then the lower replica index. The winner refuses only while its own
        pre-vote is recent, because it may be unable to reach a quorum.
        """
        if not isinstance(self.role, Candidacy) or not self.role.is_pre_vote:
            return True
        is_longer = request.last > self.log.get_position(self.log.last_index)
        if is_longer or request.sender.replica_index < self.own.replica_index:
            self.role = self.role.election
            return True
        return not self.timer.is_restart_recent()

    def _hears_leader(self, now_ms: float) -> bool:
        if isinstance(self.role, Following):
            return now_ms - self.role.heard_ms < self.timer.timeout_ms / 2
        return isinstance(self.role, Leadership)

    def _send_vote_reply(self, request: VoteRequest, *, is_granted: bool) -> None:
        candidate = request.sender
        reply = VoteReply(self.own, self.term, candidate.nonce, request.is_pre_vote, is_granted)
        self._outbox.append(Envelope(candidate.replica_index, reply))

    def _handle_append_request(self, request: AppendRequest, now_ms: float) -> None:
        log, leader = self.log, request.sender
        if request.term < self.term:
            # Only the term matters. The sender may since have won it, so it must not take this
            # for a reply to one of that term's requests.
            stale_request = replace(request, sender=replace(leader, nonce=UNUSED_NONCE))
            self._send_append_reply(stale_request, 0, now_ms)
            return
        if not isinstance(self.role, Following):
            self.role = Following(replace(request, entries=()))
            self._leader_term, self._leader_nonce = self.term, leader.nonce
        self.timer.follow_round_trip(request.round_trip_ms)
        if request.is_predecessor_alive:
            self.timer.back_off()
        if log.hard_state.voted_for is None:
            # An earlier incarnation may have voted for this leader, and forgotten it.
            log.set_hard_state(HardState(self.term, (leader.replica_index, leader.nonce)))
        following = self.role
        following.latest_request, following.heard_ms = replace(request, entries=()), now_ms
        following.health = request.health or following.health
        self.timer.restart()
        conflict = None
        if not log.contains(request.previous):
            conflict = log.find_possible_match(request.previous)
        else:
            entries = () if log.is_backlogged else request.entries
            log.merge_entries(entries)
            last_index = request.previous.log_index + len(entries)
            following.matched_index = max(following.matched_index, last_index)
        log.commit_index = max(log.commit_index, min(request.commit_index, following.matched_index))
        nonce, sent_ms = request.echo or (UNUSED_NONCE, NO_QUORUM)
        if nonce == self.own.nonce and log.commit_index >= request.commit_index:
            following.contact_ms = max(following.contact_ms, sent_ms)
        self._send_append_reply(request, following.matched_index, now_ms, conflict)

    def _send_append_reply(
        self,
        request: AppendRequest,
        matched_index: int,
        now_ms: float,
        conflict: LogPosition | None = None,
    ) -> None:
        reply = AppendReply(
            self.own,
            self.term,
            request.sender.nonce,
            request.sequence,
            request.sent_ms,
            float(now_ms),
            matched_index,
            min(matched_index, self.log.durable_index),
            conflict,
            self.log.is_backlogged,
        )
        self._outbox.append(Envelope(request.sender.replica_index, reply))
