"""How a replica takes a leader's entries, and acknowledges them."""

from msgspec.structs import replace

from roundledger.consensus.membership import NO_QUORUM, UNUSED_NONCE
from roundledger.consensus.messages import (
    AppendReply,
    AppendRequest,
    Envelope,
    HardState,
    LogPosition,
)
from roundledger.consensus.replica import Following, ReplicaCore


class FollowerRules(ReplicaCore):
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
        if request.health:
            following.health = request.health
            self._absences_ms = {i: item.absence_ms for i, item in enumerate(request.health)}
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
