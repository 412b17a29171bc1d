"""The core while voters are added and removed, with old disks and declared losses.

More seeds: python -m tests.consensus.test_voter_changes_randomized REPLICA_COUNT FIRST_SEED COUNT
"""

import pytest

from roundledger.consensus.membership import DeclaredLoss
from tests.consensus.cores import EMPTY_DISK, NAMES
from tests.consensus.seeds import find_unsafe_seeds, report_unsafe_seeds
from tests.consensus.test_core_randomized import MAX_RECOVERY_SECONDS, RandomRun

VOTER_COUNTS = range(2, 7)
PHASE_COUNT = 3


class VoterChangeRun(RandomRun):
    """Removed replicas are not fenced: they keep running, on any of their disks."""

    def __init__(self, replica_count, seed):
        super().__init__(replica_count, seed)
        self.target_indexes = set(range(replica_count))
        # The number of the latest change that a majority of its voters has stored.
        self.complete_count = 0
        self.declares_losses = seed % 4 == 0

    def list_voter_sets(self):
        """Return those of which only a minority may have lost its state."""
        changes = [entry.change for entry in self.group.committed if entry.change]
        voter_sets = [set(range(self.group.initial_count))]
        for change in changes:
            if change.kind.changes_voters:
                voter_sets.append(voter_sets[-1] ^ {change.replica_index})
        floors = [self.group.nodes[index].floor for index in voter_sets[-1]]
        if 2 * floors.count(len(voter_sets) - 1) > len(floors):
            self.complete_count = len(voter_sets) - 1
        return [*voter_sets[self.complete_count :], self.target_indexes]

    def is_within_budget(self, *nodes):
        lost = {item.index for item in self.group.nodes if item.has_lost_state or item in nodes}
        return all(2 * len(lost & voters) < len(voters) for voters in self.list_voter_sets())

    def order_change(self):
        group, previous = self.group, self.target_indexes
        if self.list_voter_sets()[-2] != previous:
            return
        is_adding = self.random.random() < 0.5 and len(group.nodes) < len(NAMES)
        index = len(group.nodes) if is_adding else self.random.choice(sorted(previous))
        self.target_indexes = previous ^ {index}
        if len(self.target_indexes) not in VOTER_COUNTS or not self.is_within_budget():
            self.target_indexes = previous
        elif is_adding:
            group.add_node()
            self.sides.append(0)
            self.stalled_disks.append(False)
            self.disk_images.append([EMPTY_DISK])

    def propose_entry(self, node):
        super().propose_entry(node)
        # A leader that has committed in its term knows every order.
        node.order_voters(self.target_indexes)
        if self.random.random() < 0.3:
            node.store_floor()

    def copy_disk(self, node):
        super().copy_disk(node)
        self.order_change()
        if self.declares_losses and self.random.random() < 0.3 and self.is_within_budget(node):
            node.has_lost_state, nodes = True, self.group.nodes
            loss = DeclaredLoss(frozenset([node.index]), tuple(i.core.own.nonce for i in nodes))
            for item in nodes:
                if item is not node:
                    item.core.declare_loss(loss)

    def restart_node(self, node):
        is_rolled_back = self.is_within_budget(node) and self.random.random() < 0.7
        self.tear_write(node)
        self.stalled_disks[node.index] = False
        node.restart(self.random.choice(self.disk_images[node.index]) if is_rolled_back else None)

    def require_progress(self):
        """Without faults, the ordered voters become the actual ones, rejoin and commit."""
        group, old_count = self.group, len(self.group.committed)
        voters = [group.nodes[index] for index in self.target_indexes]
        for _ in range(MAX_RECOVERY_SECONDS * 5):
            group.run_for(200)
            for node in group.nodes:
                self.propose_entry(node)
                if node.is_leader and node not in voters:
                    node.core.yield_leadership()
            group.settle()
            has_changed = self.list_voter_sets()[0] == self.target_indexes
            if has_changed and all(i.is_active and i.checked_index > old_count for i in voters):
                return
        raise TimeoutError(f"no commit within {MAX_RECOVERY_SECONDS} s of the last fault")

    def run(self):
        self.require_progress()
        for _ in range(PHASE_COUNT):
            self.order_change()
            self.inject_faults()
            self.require_progress()


@pytest.mark.parametrize(("replica_count", "seed_count"), [(1, 5), (3, 15)])
def test_committed_entries_survive_changes_of_the_voters(replica_count, seed_count):
    assert not list(find_unsafe_seeds(VoterChangeRun, replica_count, range(seed_count)))


if __name__ == "__main__":
    report_unsafe_seeds(VoterChangeRun)
