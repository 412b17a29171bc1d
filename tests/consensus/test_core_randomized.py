"""Safety and liveness of the core under any order of messages, writes, ticks and restarts.

More seeds: python -m tests.consensus.test_core_randomized REPLICA_COUNT FIRST_SEED COUNT [BUG]
"""

from unittest.mock import patch

import pytest

from roundledger.consensus.membership import DeclaredLoss
from tests.consensus.cluster import SafetyError
from tests.consensus.cores import EMPTY_DISK, Group
from tests.consensus.seeds import PLANTED_BUGS, find_unsafe_seeds, report_unsafe_seeds

STEP_COUNT = 2500
MAX_RECOVERY_SECONDS = 120


class RandomRun:
    def __init__(self, replica_count, seed):
        self.group = Group(
            replica_count,
            seed,
            suspend_timeout_ms=(50, 200, 1000)[seed % 3],
            max_batch_bytes=(1, 1000)[seed % 2],
            max_tail_bytes=600,
            max_unsaved_bytes=2000,
        )
        self.random = self.group.random
        self.sides = [0] * replica_count
        self.stalled_disks = [False] * replica_count
        self.disk_images = [[EMPTY_DISK] for _ in range(replica_count)]
        self.proposal_count = 0
        self.reads = []

    def inject_faults(self):
        choose = self.random.choice
        weights = {
            self.deliver_message: 100,
            self.finish_write: choose([15, 60]),
            self.propose_entry: 10,
            self.tick_node: 6,
            self.begin_read: 2,
            self.copy_disk: 2,
            self.stall_disk: choose([0, 2]),
            self.settle_side: choose([0, 3, 10]),
            self.change_partition: choose([0.3, 1]),
            self.start_election: choose([0.5, 1, 2]),
            self.restart_node: choose([0.3, 1, 2]),
        }
        for action in self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            action(choose(self.group.nodes))
            self.check_reads()

    def deliver_message(self, _):
        envelopes, draw = self.group.envelopes, self.random.random
        if envelopes:
            # Mostly a recent message, so that some stay in flight for a very long time.
            start = max(0, len(envelopes) - 6) if draw() < 0.9 else 0
            index = self.random.randrange(start, len(envelopes))
            envelope = envelopes[index] if draw() < 0.05 else envelopes.pop(index)
            source_index = envelope.message.sender.replica_index
            if self.sides[source_index] == self.sides[envelope.target_index]:
                self.group.deliver(envelope)
            elif draw() < 0.3:
                envelopes.insert(0, envelope)
            else:
                self.group.drop(envelope)

    def settle_side(self, node, round_count=None):
        """Run one side of the partition without delay, so that runs reach deep states."""
        group = self.group
        side = {index for index, side in enumerate(self.sides) if side == self.sides[node.index]}
        delayed = []
        for _ in range(round_count or self.random.randint(1, 8)):
            envelopes, group.envelopes = group.envelopes, []
            for envelope in envelopes:
                if {envelope.target_index, envelope.message.sender.replica_index} <= side:
                    group.deliver(envelope)
                else:
                    delayed.append(envelope)
            for index in side:
                self.finish_write(group.nodes[index])
        group.envelopes[:0] = delayed

    def finish_write(self, node):
        if node.write and not self.stalled_disks[node.index]:
            self.tear_write(node)
            node.finish_write(has_succeeded=self.random.random() > 0.01)

    def tear_write(self, node):
        if node.write and self.random.random() < 0.5:
            node.store_write(self.random.randint(0, len(node.write.entries)))

    def propose_entry(self, node):
        if node.is_leader and not node.core.log.is_backlogged:
            self.proposal_count += 1
            node.propose(str(self.proposal_count))

    def tick_node(self, node):
        node.tick()

    def begin_read(self, node):
        if node.is_leader:
            role = node.core.role
            is_stale = max(node.core.log.commit_index, role.first_index) < len(self.group.committed)
            sequence = role.request_heartbeat()
            node.collect_output()
            if is_stale:
                self.reads.append((node, role, sequence))

    def check_reads(self):
        for node, role, sequence in self.reads:
            if node.core.role is role and role.is_confirmed(node.core.own, sequence):
                raise SafetyError(f"replica {node.index} confirmed a stale read index")

    def copy_disk(self, node):
        self.disk_images[node.index].append(node.disk)

    def change_partition(self, _):
        self.sides = [self.random.random() < 0.3 for _ in self.sides]

    def stall_disk(self, node):
        self.stalled_disks[node.index] = self.random.random() < 0.4

    def start_election(self, node):
        # Safety must not depend on pre-vote or on timeouts, so this bypasses both.
        if not node.is_leader and node.core._may_campaign():
            node.core._start_campaign(is_pre_vote=False)
            node.collect_output()

    def restart_node(self, node):
        nodes = self.group.nodes
        lost_count = sum(other.has_lost_state for other in nodes if other is not node)
        is_rolled_back = lost_count < len(nodes) // 2 and self.random.random() < 0.7
        self.tear_write(node)
        self.stalled_disks[node.index] = False
        node.restart(self.random.choice(self.disk_images[node.index]) if is_rolled_back else None)

    def require_progress(self):
        """Without faults, every live replica must rejoin and commit a new entry."""
        group = self.group
        live_nodes = [node for node in group.nodes if node.is_up]
        old_count = len(group.committed)
        for _ in range(MAX_RECOVERY_SECONDS * 5):
            group.run_for(200)
            for node in live_nodes:
                self.propose_entry(node)
            group.settle()
            if all(node.is_active and node.checked_index > old_count for node in live_nodes):
                return
        raise TimeoutError(f"no commit within {MAX_RECOVERY_SECONDS} s of the last fault")

    def run(self):
        group = self.group
        self.require_progress()
        self.inject_faults()
        self.require_progress()
        if len(group.nodes) > 1:
            # One machine is gone for good, and later all others lose power together.
            group.nodes[0].stop()
            self.require_progress()
            group.run_for(group.settings.suspend_timeout_ms + 100)
            for node in group.nodes[1:]:
                self.restart_node(node)
            self.require_progress()


class InterruptedSuspensionRun(RandomRun):
    """Starts by replacing a leader that has just appended `SUSPEND`, which chance rarely does."""

    def inject_faults(self):
        nodes = self.group.nodes
        leader, successor, absent, *_ = sorted(nodes, key=lambda node: not node.is_leader)
        self.sides = [node is absent for node in nodes]
        while leader.is_leader and leader.core.log.membership.can_suspend(absent.index):
            leader.tick()
            self.settle_side(leader, round_count=1)
        self.sides = [node is leader for node in nodes]
        self.start_election(successor)
        self.settle_side(successor, round_count=10)
        self.sides = [node is absent for node in nodes]
        self.restart_node(successor)
        super().inject_faults()


class DeclaredLossRun(RandomRun):
    """The owner often declares replicas lost, also ones that are only cut off."""

    def copy_disk(self, node):
        super().copy_disk(node)
        nodes = self.group.nodes
        lost = self.random.sample(nodes, self.random.randint(1, len(nodes) // 2))
        if sum(item.has_lost_state or item in lost for item in nodes) > len(nodes) // 2:
            return
        indexes = frozenset(item.index for item in lost)
        loss = DeclaredLoss(indexes, tuple(item.core.own.nonce for item in nodes))
        for item in nodes:
            if item in lost:
                item.has_lost_state = True
            else:
                item.core.declare_loss(loss)


@pytest.mark.parametrize(("replica_count", "seed_count"), [(3, 60), (5, 20)])
def test_committed_entries_survive_declared_losses(replica_count, seed_count):
    assert not list(find_unsafe_seeds(DeclaredLossRun, replica_count, range(seed_count)))


@pytest.mark.parametrize(("replica_count", "seed_count"), [(1, 10), (3, 100), (5, 50)])
def test_committed_entries_survive_and_progress_resumes(replica_count, seed_count):
    assert list(find_unsafe_seeds(RandomRun, replica_count, range(seed_count))) == []


@pytest.mark.parametrize(("replica_count", "seed_count"), [(3, 100), (5, 30)])
def test_committed_entries_survive_an_interrupted_suspension(replica_count, seed_count):
    assert not list(find_unsafe_seeds(InterruptedSuspensionRun, replica_count, range(seed_count)))


@pytest.mark.parametrize("bug_name", PLANTED_BUGS)
def test_planted_bug_is_detected(bug_name):
    run_type, seed_count = RandomRun, 2000
    if bug_name == "one-phase-suspend":
        run_type, seed_count = InterruptedSuspensionRun, 100  # The seeds of the test above.
    with patch.object(*PLANTED_BUGS[bug_name]):
        assert next(find_unsafe_seeds(run_type, 3, range(seed_count)), None) is not None


if __name__ == "__main__":
    report_unsafe_seeds(RandomRun)
