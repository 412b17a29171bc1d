"""A randomized model of the replicated log whose replicas are added and removed one at a time.

Messages are lost, duplicated, delayed and partitioned. Replicas restart on old or empty disks, and
removed ones keep running. See journal/membership-changes.md. Each rule adds to the one before:

  raft     Raft's single-server changes, with the rejoin rule and the cold quorum.
  staged   A replica is added as a suspended one, and removed only after a confirmed suspension.
  floor    Outside its data directory, each replica stores the number of a committed change, and
           ignores logs without it. A change is complete once a majority of the previous members
           has stored its number. Until then, no other begins, and the smaller fault budget holds.
  direct   What the product does: floors without staging. A replica takes its floor only from its
           own commits, and a majority of the present members completes a change. There are two to
           six members, the owner declares replicas lost, and machines are replaced from the owner's
           copy of their directories, which gets a floor only once its change is complete. A
           removal that any leader has appended is the next change.

Two unsafe variants of `direct`:

  stale      The owner's copy never gets a floor.
  withdrawn  A removal that did not commit is forgotten.
"""

import argparse
import random
from dataclasses import dataclass, field
from typing import Any, NamedTuple

RULES = ("raft", "staged", "floor", "direct", "stale", "withdrawn")
INITIAL_MEMBERS = frozenset(range(3))
MACHINE_COUNT = 8
STEP_COUNT = 6_000
CHANGE_KINDS = ("add", "remove")


class SafetyError(Exception):
    """Two replicas have committed different entries at one index."""


class Entry(NamedTuple):
    term: int
    kind: str
    replica_index: int | None
    nonce: int


class Voter(NamedTuple):
    replica_index: int
    nonce: int
    is_active: bool


Log = tuple[Entry, ...]


@dataclass
class Replica:
    index: int
    term: int = 0
    voted_for: tuple[int, int] | None = None
    log: Log = ()
    role: str = "follower"
    commit_index: int = 0
    nonce: int = 0
    is_active: bool = True
    has_lost_state: bool = False
    floor: int = 0
    # The indexes that the owner has declared lost, and the nonces of the processes at that time.
    declaration: tuple[frozenset[int], tuple[int, ...]] | None = None
    votes: dict[int, Voter] = field(default_factory=dict)
    acknowledgements: dict[int, tuple[int, Voter]] = field(default_factory=dict)
    disk_images: list[Any] = field(default_factory=lambda: [(0, None, ())])

    def build_voter(self) -> Voter:
        return Voter(self.index, self.nonce, self.is_active)


def list_configurations(log: Log) -> list[frozenset[int]]:
    configurations = [INITIAL_MEMBERS]
    for entry in log:
        if entry.kind in CHANGE_KINDS:
            configurations.append(configurations[-1] ^ {entry.replica_index})
    return configurations


def count_changes(log: Log) -> int:
    return sum(entry.kind in CHANGE_KINDS for entry in log)


def find_latest_entry(log: Log, index: int) -> Entry:
    entries = (entry for entry in reversed(log) if entry.replica_index == index)
    return next(entries, Entry(0, "rejoin", index, 0))


def get_position(log: Log) -> tuple[int, int]:
    return log[-1].term if log else 0, len(log)


class Model:
    def __init__(self, rule: str, seed: int) -> None:
        self.is_staged, self.has_floors = rule in ("staged", "floor"), rule not in RULES[:2]
        self.is_direct, self.updates_copies = rule in RULES[3:], rule != "stale"
        self.member_counts = range(2, 7) if self.is_direct else range(3, 6)
        self.complete_number = 0
        # The members after the latest removal that was appended, and the number of that change.
        self.removal, self.keeps_removals = (INITIAL_MEMBERS, 0), rule in ("direct", "stale")
        self.random = random.Random(seed)
        self.replicas = [Replica(index) for index in range(MACHINE_COUNT)]
        self.messages: list[tuple[Any, ...]] = []
        self.committed: Log = ()
        self.sides = [0] * MACHINE_COUNT
        self.next_index, self.last_nonce = len(INITIAL_MEMBERS), 0
        for replica in self.replicas[self.next_index :]:
            self.start_incarnation(replica)

    def draw_nonce(self) -> int:
        self.last_nonce += 1
        return self.last_nonce

    def start_incarnation(self, replica: Replica) -> None:
        replica.role, replica.nonce, replica.is_active = "follower", self.draw_nonce(), False

    def list_cold_quorum(self, log: Log) -> set[int]:
        excused_kinds = ("confirm", "add") if self.is_staged else ("confirm",)
        members = list_configurations(log)[-1]
        return {i for i in members if find_latest_entry(log, i).kind not in excused_kinds}

    def has_quorum(self, replica: Replica, voters: list[Voter]) -> bool:
        log = replica.log
        members = list_configurations(log)[-1]
        if replica.declaration:
            lost, nonces = replica.declaration
            survivors = self.list_cold_quorum(log) - lost
            named = {index for index, nonce, _ in voters if nonces[index] == nonce}
            if len(survivors) > len(members) // 2 and survivors <= named:
                return True
        active_count = sum(
            voter.is_active
            and find_latest_entry(log, voter.replica_index)[1:] == ("rejoin", *voter[:2])
            for voter in voters
            if voter.replica_index in members
        )
        indexes = {voter.replica_index for voter in voters}
        return active_count > len(members) // 2 or self.list_cold_quorum(log) <= indexes

    def list_budget_configurations(self) -> list[frozenset[int]]:
        """Return those of which only a minority may have lost its state."""
        configurations = list_configurations(self.committed)
        proposed = [list_configurations(replica.log) for replica in self.replicas]
        pending = [item[-1] for item in proposed if len(item) > len(configurations)]
        pending += [self.removal[0]] * (self.removal[1] >= len(configurations))
        return pending + configurations[-1 if self.is_change_complete() else -2 :]

    def is_change_complete(self) -> bool:
        if not (self.has_floors and (number := count_changes(self.committed))):
            return True
        members = list_configurations(self.committed)[-1 if self.is_direct else -2]
        if sum(self.replicas[i].floor >= number for i in members) > len(members) // 2:
            self.complete_number = number
        return self.complete_number == number

    def is_within_budget(self, configurations: list[frozenset[int]], extra: int | None) -> bool:
        lost = {replica.index for replica in self.replicas if replica.has_lost_state} | {extra}
        return all(len(lost & members) <= (len(members) - 1) // 2 for members in configurations)

    def advance_commit(self, replica: Replica, commit_index: int) -> None:
        replica.commit_index = max(replica.commit_index, commit_index)
        prefix = replica.log[: replica.commit_index]
        if prefix[: len(self.committed)] != self.committed[: len(prefix)]:
            raise SafetyError
        self.committed = max(self.committed, prefix, key=len)
        own = ("rejoin", replica.index, replica.nonce)
        if find_latest_entry(prefix, replica.index)[1:] == own:
            replica.is_active, replica.has_lost_state = True, False
        elif replica.nonce == 0 or any(entry[1:] == own for entry in prefix):
            self.start_incarnation(replica)

    def append_entry(self, leader: Replica, kind: str, index: int | None, nonce: int = 0) -> None:
        leader.log += (Entry(leader.term, kind, index, nonce or self.draw_nonce()),)

    def admit_replica(self, leader: Replica, index: int, nonce: int) -> None:
        is_member = index in list_configurations(leader.log)[-1]
        if is_member and all(entry[1:] != ("rejoin", index, nonce) for entry in leader.log):
            self.append_entry(leader, "rejoin", index, nonce)

    def can_excuse(self, log: Log, member_count: int, extra_count: int) -> bool:
        """A cold quorum must remain a majority."""
        members = list_configurations(log)[-1]
        joined_kinds = ("rejoin", "add") if self.is_direct else ("rejoin",)
        joined_count = sum(find_latest_entry(log, i).kind in joined_kinds for i in members)
        return joined_count - extra_count > member_count // 2

    def suspend_replica(self, leader: Replica, index: int) -> None:
        members = list_configurations(leader.log)[-1]
        is_joined = index in members and find_latest_entry(leader.log, index).kind == "rejoin"
        if index != leader.index and is_joined and self.can_excuse(leader.log, len(members), 1):
            self.append_entry(leader, "suspend", index)

    def change_members(self, leader: Replica) -> None:
        log, prefix = leader.log, leader.log[: leader.commit_index]
        is_settled = count_changes(log) == count_changes(prefix) == count_changes(self.committed)
        if not (is_settled and get_position(prefix)[0] == leader.term):
            return
        members = list_configurations(log)[-1]
        is_adding = self.random.random() < 0.5 and self.next_index < MACHINE_COUNT
        index = self.next_index if is_adding else self.random.choice(sorted(members))
        if self.removal[1] > count_changes(log):
            is_adding, [index] = False, members - self.removal[0]
        changed = members ^ {index}
        is_ready = is_adding or index not in self.list_cold_quorum(prefix) | self.list_cold_quorum(
            log
        )
        if (
            len(changed) in self.member_counts
            and index != leader.index
            and self.is_change_complete()
            and self.is_within_budget([changed], None)
            and self.can_excuse(
                log, len(changed), int(not is_ready) - (is_adding and self.is_direct)
            )
            and (is_ready or not self.is_staged)
        ):
            self.next_index += is_adding
            if self.keeps_removals and not is_adding:
                self.removal = changed, count_changes(log) + 1
            self.append_entry(leader, "add" if is_adding else "remove", index)

    def broadcast(self, sender: Replica, *body: object) -> None:
        header = sender.term, sender.nonce, count_changes(sender.log)
        peers = sorted(list_configurations(sender.log)[-1] - {sender.index})
        self.messages += [(sender.index, peer, *header, *body) for peer in peers]

    def replicate_log(self, leader: Replica) -> None:
        if not leader.is_active:
            self.admit_replica(leader, leader.index, leader.nonce)
        for index in sorted(list_configurations(leader.log)[-1]):
            latest = find_latest_entry(leader.log, index)
            if latest.kind == "suspend" and latest in leader.log[: leader.commit_index]:
                self.append_entry(leader, "confirm", index)
        self.append_entry(leader, "data", None)
        self.broadcast(leader, "append", leader.log, leader.commit_index)

    def start_election(self, replica: Replica) -> None:
        is_member = replica.index in list_configurations(replica.log)[-1]
        if is_member and count_changes(replica.log) >= replica.floor:
            replica.term, replica.role = replica.term + 1, "candidate"
            replica.voted_for = replica.index, replica.nonce
            replica.votes = {replica.index: replica.build_voter()}
            self.broadcast(replica, "request_vote", get_position(replica.log))

    def restart_replica(self, replica: Replica) -> None:
        may_lose = self.is_within_budget(self.list_budget_configurations(), replica.index)
        if may_lose and self.random.random() < 0.7:
            replica.term, replica.voted_for, replica.log = self.random.choice(replica.disk_images)
            replica.has_lost_state = replica.index < self.next_index
            if self.is_direct and self.is_change_complete() and self.random.random() < 0.5:
                replica.floor = self.complete_number * self.updates_copies
        replica.commit_index, replica.declaration = 0, None
        self.start_incarnation(replica)

    def declare_lost(self, replica: Replica) -> None:
        if self.is_within_budget(self.list_budget_configurations(), replica.index):
            replica.has_lost_state = True
            self.start_incarnation(replica)
            nonces = tuple(item.nonce for item in self.replicas)
            for item in self.replicas:
                if item is not replica:
                    item.declaration = frozenset([replica.index]), nonces

    def deliver_message(
        self, source: int, target: int, term: int, nonce: int, number: int, kind: str, *body: Any
    ) -> None:
        replica = self.replicas[target]
        if term < replica.term or number < replica.floor:
            return
        if term > replica.term:
            replica.term, replica.role, replica.voted_for = term, "follower", None
        header = target, source, term, nonce, number
        if kind == "request_vote":
            if replica.voted_for in (None, (source, nonce)) and body[0] >= get_position(
                replica.log
            ):
                replica.voted_for = source, nonce
                self.messages.append((*header, "vote", replica.build_voter()))
        elif kind == "append":
            replica.role, replica.voted_for = "follower", replica.voted_for or (source, nonce)
            self.merge_log(replica, *body)
            self.messages.append((*header, "acknowledge", len(body[0]), replica.build_voter()))
        elif nonce == replica.nonce and kind == "vote" and replica.role == "candidate":
            replica.votes[source] = body[0]
            if self.has_quorum(replica, list(replica.votes.values())):
                replica.role, replica.acknowledgements = "leader", {}
                self.replicate_log(replica)
        elif nonce == replica.nonce and kind == "acknowledge" and replica.role == "leader":
            self.count_acknowledgement(replica, *body)

    def merge_log(self, replica: Replica, log: Log, commit_index: int) -> None:
        """Entries are matched by term and index alone, as in Raft."""
        lengths = range(min(len(log), len(replica.log)), 0, -1)
        match = next((i for i in lengths if log[i - 1].term == replica.log[i - 1].term), 0)
        if match < len(log):
            replica.log = replica.log[:match] + log[match:]
            replica.commit_index = min(replica.commit_index, match)
        self.advance_commit(replica, commit_index)

    def count_acknowledgement(self, leader: Replica, length: int, voter: Voter) -> None:
        if not voter.is_active:
            self.admit_replica(leader, voter.replica_index, voter.nonce)
        leader.acknowledgements[voter.replica_index] = length, voter
        voters = [item for count, item in leader.acknowledgements.values() if count >= length]
        if self.has_quorum(leader, [*voters, leader.build_voter()]):
            self.advance_commit(leader, length)

    def run_faults(self) -> None:
        choose, draw = self.random.choice, self.random.random
        restart_rate, election_rate = choose([0.002, 0.005, 0.02]), choose([0.003, 0.01, 0.03])
        suspend_rate = choose([0.05, 0.2])
        for _ in range(STEP_COUNT):
            replica = choose(self.replicas[: self.next_index])
            if draw() < restart_rate:
                self.restart_replica(replica)
            elif draw() < election_rate and replica.role != "leader":
                self.start_election(replica)
            elif draw() < 0.01:
                self.sides = [int(draw() < 0.3) for _ in self.replicas]
            elif draw() < 0.03:
                replica.disk_images.append((replica.term, replica.voted_for, replica.log))
            elif draw() < 0.03:
                known = replica.log[: replica.commit_index] if self.is_direct else self.committed
                replica.floor = max(replica.floor, count_changes(known) * self.has_floors)
            elif self.is_direct and draw() < 0.002:
                self.declare_lost(replica)
            elif draw() < 0.2 and replica.role == "leader":
                if draw() < suspend_rate:
                    self.suspend_replica(replica, self.random.randrange(self.next_index))
                if draw() < 0.3:
                    self.change_members(replica)
                self.replicate_log(replica)
            elif count := len(self.messages):
                offset = self.random.randrange(max(0, count - 6) if draw() < 0.8 else 0, count)
                message = self.messages[offset]
                if self.sides[message[0]] == self.sides[message[1]]:
                    if draw() < 0.9:
                        del self.messages[offset]
                    self.deliver_message(*message)

    def heal_cluster(self) -> bool:
        """Return whether the members commit again once no message is lost."""
        self.messages, commit_count = [], len(self.committed)
        for candidate in self.replicas * 4:
            candidate.term = max(replica.term for replica in self.replicas)
            self.start_election(candidate)
            for _ in range(6):
                while self.messages:
                    self.deliver_message(*self.messages.pop(0))
                if candidate.role == "leader":
                    self.replicate_log(candidate)
            if len(self.committed) > commit_count:
                return True
        return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rule", choices=RULES)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    options = parser.parse_args()
    unsafe_seeds, stalled_seeds, change_count = [], [], 0
    for seed in range(options.first_seed, options.first_seed + options.seed_count):
        model = Model(options.rule, seed)
        try:
            model.run_faults()
            stalled_seeds += [] if model.heal_cluster() else [seed]
        except SafetyError:
            unsafe_seeds.append(seed)
        change_count += count_changes(model.committed)
    print(f"{options.rule}: {change_count} committed changes")
    print(f"{len(unsafe_seeds)} unsafe {unsafe_seeds[:8]}")
    print(f"{len(stalled_seeds)} stalled {stalled_seeds[:8]}")


if __name__ == "__main__":
    main()
