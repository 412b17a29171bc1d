"""Wrong numbers and flags anywhere in one core's memory. They may cost a restart, and no more.

More seeds: python -m tests.consensus.test_wrong_counters REPLICA_COUNT FIRST_SEED COUNT
"""

import asyncio
from contextlib import suppress
from functools import partial

import pytest

from roundledger.protocol.errors import CorruptMemoryError
from tests.consensus.cluster import Cluster, SafetyError
from tests.consensus.seeds import find_unsafe_seeds, report_unsafe_seeds
from tests.consensus.test_core_randomized import RandomRun
from tests.consensus.test_scenarios import start_group
from tests.simulation.wrong_values import draw_wrong_value, iterate_all_fields

# Entries have checksums, which this harness does not verify. Its disks share the other objects.
SKIPPED_HOLDERS = ("Log._tail ", "Write.", "StoredState.")
WRONG_VALUE_PROBABILITY = 0.01


def list_fields(node):
    fields = iterate_all_fields(node.core)
    return [field for field in fields if not f"{field.holder} ".startswith(SKIPPED_HOLDERS)]


class WrongCounterRun(RandomRun):
    def __init__(self, replica_count, seed):
        super().__init__(replica_count, seed)
        group = self.group
        self.faulty_node = self.random.choice(group.nodes)
        self.wrong_fields = []  # Since the latest restart, to explain a failure.
        # By replica: each entry that its disk has ever held.
        self.stored_entries = [set() for _ in group.nodes]
        group.check_commit = partial(self.check_copies, group.check_commit)
        for node in group.nodes:
            node.store_write = partial(self.record_write, node, node.store_write)
        group.deliver = partial(self.deliver_or_drop, group.deliver)
        self.restart_at_errors(group, "drop")
        self.restart_at_errors(self.faulty_node, "tick", "finish_write")
        self.restart_at_errors(self, "propose_entry", "begin_read", "start_election", "check_reads")

    def restart_at_errors(self, target, *method_names):
        def call_method(method, *arguments, **options):
            try:
                method(*arguments, **options)
            except CorruptMemoryError:
                self.restart_faulty_node()

        for name in method_names:
            setattr(target, name, partial(call_method, getattr(target, name)))

    def restart_faulty_node(self):
        self.faulty_node.restart()
        self.wrong_fields.clear()

    def deliver_or_drop(self, deliver, envelope):
        try:
            deliver(envelope)
        except CorruptMemoryError:
            self.restart_faulty_node()
            self.group.drop(envelope)

    def record_write(self, node, store_write, entry_count):
        store_write(entry_count)
        self.stored_entries[node.index].update(node.disk[1][node.write.previous_index :])

    def check_copies(self, check_commit, entry):
        if sum(entry in entries for entries in self.stored_entries) <= len(self.group.nodes) // 2:
            raise SafetyError(f"{entry} was committed without a majority of the disks")
        check_commit(entry)

    def deliver_message(self, node):
        if self.random.random() < WRONG_VALUE_PROBABILITY:
            field = self.random.choice(list_fields(self.faulty_node))
            wrong_value = draw_wrong_value(field.value, self.random)
            self.wrong_fields.append(f"{field.holder}{field.path}={wrong_value}")
            field.store_value(wrong_value)
        super().deliver_message(node)


@pytest.mark.parametrize(("replica_count", "seed_count"), [(3, 60), (5, 20)])
def test_wrong_counters_lose_no_entry_and_progress_resumes(replica_count, seed_count):
    assert list(find_unsafe_seeds(WrongCounterRun, replica_count, range(seed_count))) == []


def test_wrong_counter_in_the_leader_commits_no_entry_that_only_it_has():
    group, a, b, c = start_group()
    b.stop()
    c.stop()
    log_index = a.propose("x")
    a.core.role.progress[b.index].durable_index = log_index
    with suppress(CorruptMemoryError):
        group.settle()
    assert a.core.log.commit_index < log_index


@pytest.mark.parametrize("is_leader", [True, False])
@pytest.mark.parametrize("name", ["commit_index", "durable_index", "last_index", "_writing_index"])
def test_replica_exits_soon_after_an_index_has_changed(is_leader, name):
    cluster = Cluster(3)

    async def run_scenario():
        leader, follower, _ = await cluster.wait_until_settled()
        fields = iterate_all_fields((leader if is_leader else follower).log._core)
        field = next(item for item in fields if item.holder == f"Log.{name}")
        field.store_value(field.value ^ 1)
        await asyncio.sleep(0.2)

    with pytest.raises(CorruptMemoryError, match=name):
        cluster.loop.run(run_scenario())


if __name__ == "__main__":
    report_unsafe_seeds(WrongCounterRun)
