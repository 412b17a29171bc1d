"""Consensus cores whose messages, writes and ticks a test performs one at a time."""

import dataclasses
from random import Random

from msgspec.structs import replace

from roundledger.consensus.core import Consensus
from roundledger.consensus.leadership import Leadership
from roundledger.consensus.log import Provenance, StoredState
from roundledger.consensus.messages import AppendReply, AppendRequest, VoteReply, VoteRequest
from roundledger.consensus.settings import LogSettings
from tests.consensus.cluster import SafetyError

NAMES = "ABCDEFGH"
EMPTY_DISK = (StoredState(), ())


def format_entry(entry):
    if entry.change:
        return f"{entry.change.kind.name.lower()}({NAMES[entry.change.replica_index]})"
    return entry.payload.decode() or f"term({entry.term})"


def format_envelope(envelope):
    message = envelope.message
    match message:
        case VoteRequest():
            body = "pre-vote?" if message.is_pre_vote else "vote?"
        case VoteReply():
            body = "granted" if message.is_granted else "refused"
        case AppendRequest():
            entries = " ".join(map(format_entry, message.entries))
            body = f"after={message.previous.log_index} [{entries}] commit={message.commit_index}"
        case AppendReply(conflict=None):
            body = f"matched={message.matched_index} durable={message.durable_index}"
        case AppendReply():
            body = f"conflict, try after={message.conflict.log_index}"
    source, target = NAMES[message.sender.replica_index], NAMES[envelope.target_index]
    return f"{source}->{target} term={message.term} {body}"


class Node:
    def __init__(self, group, index):
        self.group = group
        self.index = index
        self.is_up = True
        # It runs on an old disk and has not rejoined since.
        self.has_lost_state = False
        self.disk = EMPTY_DISK
        # It is stored apart from `disk`.
        self.floor = 0

    @property
    def is_leader(self):
        return isinstance(self.core.role, Leadership)

    @property
    def is_active(self):
        return self.core.own.is_active

    def stop(self):
        self.is_up = False

    def restart(self, disk=None, provenance=None):
        """Start a new process. The outstanding write of the old one is lost."""
        if disk:
            self.disk, self.has_lost_state = disk, True
        group = self.group
        self.core = Consensus(
            self.index,
            group.initial_count,
            self.disk[0],
            group.settings,
            group.random,
            dataclasses.replace(provenance or Provenance(), floor=self.floor),
        )
        self.is_up, self.write, self.checked_index = True, None, 0
        self.collect_output()

    def tick(self, tick_count=1):
        for _ in range(tick_count):
            self.core.tick(self.group.now_ms)
            self.collect_output()

    def expire_election_timeout(self):
        self.group.now_ms += self.core.timer.contact_timeout_ms
        old_role = self.core.role
        while self.core.role is old_role:
            self.tick()

    def propose(self, text):
        log_index = self.core.propose([text.encode()], self.core.term)
        self.collect_output()
        return log_index

    def store_floor(self):
        self.floor = max(self.floor, self.core.log.count_committed_changes())
        self.core.record_floor(self.floor)

    def order_voters(self, target_indexes):
        """As a replica does that has applied the owner's order."""
        if self.is_leader and self.core.log.commit_index >= self.core.role.first_index:
            peer_indexes = [node.index for node in self.group.nodes if node is not self]
            self.core.role.set_replicas(peer_indexes, sorted(target_indexes))

    def store_write(self, entry_count):
        """Put the outstanding write on disk, with only `entry_count` of its entries."""
        state = self.write.state
        entries = self.disk[1][: self.write.previous_index] + self.write.entries[:entry_count]
        outline = state.outline.get_prefix(len(entries))
        self.disk = (StoredState(state.hard_state, outline, len(entries)), entries)

    def finish_write(self, has_succeeded=True):
        if has_succeeded:
            self.store_write(len(self.write.entries))
        self.write = None
        self.core.end_write(has_succeeded, self.group.now_ms)
        self.collect_output()

    def get_entry(self, log_index):
        if log_index >= self.core.log.first_tail_index:
            return self.core.log.get_entries(log_index, log_index, 1)[0]
        return self.disk[1][log_index - 1]

    def collect_output(self):
        for envelope in self.core.take_envelopes(self.group.now_ms):
            if envelope.needs_stored_entries:
                entries = self.disk[1][envelope.message.previous.log_index :][:20]
                envelope = envelope._replace(message=replace(envelope.message, entries=entries))
            self.group.envelopes.append(envelope)
        self.write = self.write or self.core.begin_write()
        self.has_lost_state &= not self.is_active
        while self.checked_index < self.core.log.commit_index:
            self.checked_index += 1
            self.group.check_commit(self.get_entry(self.checked_index))


class Group:
    def __init__(self, replica_count, seed=0, **settings):
        self.random = Random(seed)
        self.settings = LogSettings(**settings)
        self.now_ms = 0
        self.envelopes = []
        self.transcript = []
        self.cut_indexes = set()
        self.committed = []
        self.initial_count = replica_count
        self.nodes = []
        for _ in range(replica_count):
            self.add_node()

    def add_node(self):
        self.nodes.append(node := Node(self, len(self.nodes)))
        node.restart()
        return node

    def check_commit(self, entry):
        if entry.log_index > len(self.committed):
            self.committed.append(entry)
        elif (earlier := self.committed[entry.log_index - 1]) != entry:
            raise SafetyError(f"both {earlier} and {entry} were committed")

    def deliver(self, envelope):
        target = self.nodes[envelope.target_index]
        if target.is_up and not self._is_cut(envelope):
            self.transcript.append(envelope)
            if not target.core.receive(envelope.message, self.now_ms):
                self.drop(envelope)
            target.collect_output()
        else:
            self.drop(envelope)

    def _is_cut(self, envelope):
        return (
            len({envelope.target_index, envelope.message.sender.replica_index} & self.cut_indexes)
            == 1
        )

    def drop(self, envelope):
        """Lose a message, and let the call that it belongs to time out."""
        message = envelope.message
        source, target = self.nodes[message.sender.replica_index], self.nodes[envelope.target_index]
        if isinstance(message, AppendReply) and target.is_leader:
            target.core.role.handle_lost_request(source.index, message.sequence)
        source.core.report_lost(envelope)

    def deliver_all(self):
        while self.envelopes:
            self.deliver(self.envelopes.pop(0))

    def settle(self):
        """Deliver messages and finish writes until neither is left."""
        self.deliver_all()
        while writers := [node for node in self.nodes if node.is_up and node.write]:
            for node in writers:
                node.finish_write()
            self.deliver_all()

    def elect(self, node):
        node.expire_election_timeout()
        self.settle()
        node.tick()
        self.settle()
        self.transcript.clear()

    def run_for(self, duration_ms):
        for _ in range(duration_ms // self.settings.heartbeat_interval_ms):
            self.now_ms += self.settings.heartbeat_interval_ms
            for node in self.nodes:
                if node.is_up:
                    node.tick()
                    self.settle()

    def take_transcript(self):
        envelopes, self.transcript = self.transcript, []
        return [format_envelope(envelope) for envelope in envelopes]

    def format_committed(self):
        return " ".join(map(format_entry, self.committed))
