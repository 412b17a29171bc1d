"""How a replica campaigns and votes."""

from roundledger.consensus.leadership import Leadership
from roundledger.consensus.membership import NO_QUORUM
from roundledger.consensus.messages import (
    AppendRequest,
    Envelope,
    HardState,
    Incarnation,
    VoteReply,
    VoteRequest,
)
from roundledger.consensus.replica import Candidacy, Following, ReplicaCore


class ElectionRules(ReplicaCore):
    def yield_leadership(self) -> None:
        """Stop leading or campaigning, and let the other replicas campaign first."""
        self.role = None
        self.timer.restart(extra_ms=self.timer.contact_timeout_ms)

    def take_over(self, term: int) -> None:
        """Campaign at the request of the leader of `term`, who would defeat a pre-vote."""
        if term == self.term and isinstance(self.role, Following) and self._may_campaign():
            self._start_campaign(is_pre_vote=False)

    def suspect_leader(self, latest_request: AppendRequest) -> None:
        """Report that the sender of `latest_request` has since refused a call, as if it had died.

        The campaign waits until the other followers can have found the same. Any later request of
        the leader undoes this.
        """
        if isinstance(self.role, Following) and self.role.latest_request is latest_request:
            self.role.heard_ms = NO_QUORUM
            self.timer.expire_after(latest_request.round_trip_ms)

    def _may_campaign(self) -> bool:
        membership, own = self.log.membership, self.own
        return own.replica_index in membership.latest and membership.change_count >= own.floor

    def _start_campaign(self, *, is_pre_vote: bool) -> None:
        if not is_pre_vote:
            self._enter_term(HardState(self.term + 1, (self.own.replica_index, self.own.nonce)))
        earlier = self.role if isinstance(self.role, Candidacy) else None
        election = earlier.election if earlier and earlier.is_pre_vote else earlier
        self.role = Candidacy(is_pre_vote, (), election)
        self.timer.restart()
        last, membership = self.log.get_position(self.log.last_index), self.log.membership
        request = VoteRequest(self.own, self.term, is_pre_vote, last, membership.change_count)
        self._outbox += [
            Envelope(replica_index, request)
            for replica_index in membership.voter_indexes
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
            self.role.inherit_absences(self._absences_ms, self.timer.contact_timeout_ms)
            self._begin_ledger_with(self.own)
            self._leader_term, self._leader_nonce = self.term, self.own.nonce
            self.timer.restart()

    def _begin_ledger_with(self, candidate: Incarnation) -> None:
        """A replica that takes part in the first election has lost nothing."""
        if not candidate.origin and not self.own.origin:
            self.has_begun_ledger = True
            self._clear_disk_flags()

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
