"""Safety and liveness of `ReplicatedLog`, with its files, under seeded faults.

More seeds: python -m tests.consensus.test_replicated_log_randomized REPLICA_COUNT FIRST_SEED COUNT
"""

import asyncio
import itertools
from contextlib import suppress
from unittest.mock import patch

import pytest

from roundledger.protocol.replies import UnavailableError
from tests.consensus.cluster import Cluster, SafetyError
from tests.consensus.seeds import PLANTED_BUGS, find_unsafe_seeds, report_unsafe_seeds
from tests.simulation.disk import DEFAULT_CAPACITY_BYTES
from tests.simulation.loop import DEFAULT_THREAD_DELAY_MS

FAULT_COUNT = 30


class RandomRun:
    def __init__(self, replica_count, seed):
        self.cluster = Cluster(
            replica_count,
            seed,
            suspend_timeout_ms=(500, 3000)[seed % 2],
            scrub_interval_ms=200,
            max_batch_bytes=1000,
            max_tail_bytes=500,
            max_unsaved_bytes=3000,
        )
        self.random = self.cluster.random
        self.disk_images = [[{}] for _ in range(replica_count)]
        # The replicas that have lost data and not recovered. They stay a minority.
        self.rolled_back = set()
        self.damaged = set()
        self.acknowledged = {}
        self.payloads = (b"%d" % number for number in itertools.count())

    def can_lose_data(self, replica):
        self.rolled_back -= {other for other in self.rolled_back if other.is_serving()}
        return len(self.rolled_back | self.damaged | {replica}) <= len(self.cluster.replicas) // 2

    def restart_replica(self, replica):
        image = None
        if self.random.random() < 0.6 and self.can_lose_data(replica):
            image = self.random.choice(self.disk_images[replica.index])
            self.rolled_back.add(replica)
        self.repair_machine(replica)
        applied_index = self.random.randint(0, replica.log.applied_index)
        if image is None and self.random.random() < 0.3:
            replica.process.kill()  # The page cache survives.
            replica.start(applied_index)
        else:
            replica.restart(image, applied_index)

    def restart_all(self, _):
        for replica in self.cluster.replicas:
            self.restart_replica(replica)

    def kill_during_write(self, replica):
        countdown = itertools.count(self.random.randrange(6), -1)
        replica.disk.before_write = lambda *_: next(countdown) or replica.process.kill()

    def pause_replica(self, replica):
        replica.process.pause()
        self.cluster.loop.call_later(self.random.uniform(0, 2), replica.process.resume)

    def copy_disk(self, replica):
        self.disk_images[replica.index].append(replica.disk.copy_image())

    def flip_bit(self, replica):
        if self.can_lose_data(replica):
            self.damaged.add(replica)
            replica.disk.flip_bit()

    def degrade_disk(self, replica):
        if not replica.is_serving():
            return  # A process that cannot open its files exits, which fails the simulation.
        match self.random.randrange(3):
            case 0:
                replica.disk.capacity_bytes = 0
            case 1:
                replica.disk.failure_rate = 0.2
            case 2:
                replica.process.thread_delay_ms = (10, 1500)

    def repair_machine(self, replica):
        replica.disk.capacity_bytes = DEFAULT_CAPACITY_BYTES
        replica.disk.failure_rate, replica.disk.before_write = 0, None
        replica.process.thread_delay_ms = DEFAULT_THREAD_DELAY_MS

    def change_network(self, replica):
        network, choose = self.cluster.network, self.random.choice
        network.heal()
        network.loss_rate, network.duplication_rate = choose([0, 0, 0.1]), choose([0, 0.1])
        network.delay_ms = (0.1, choose([2, 2, 80]))
        others = [other.name for other in self.cluster.get_others(replica)]
        for sources, targets in ([replica.name], others), (others, [replica.name]):
            if self.random.random() < 0.6:
                network.block(sources, targets)

    def remove_faults(self, _):
        self.cluster.network.heal()
        self.cluster.network.loss_rate = 0
        for replica in self.cluster.replicas:
            self.repair_machine(replica)
            if not replica.process.is_alive:
                replica.restart()

    async def write_entry(self, log):
        payload, term = next(self.payloads), log.term
        with suppress(UnavailableError):
            log_index = log.propose([payload], term)
            while log.commit_index < log_index:
                await log.wait_for_change()
            is_acknowledged = log.get_term(log_index) == term
            if is_acknowledged and self.acknowledged.setdefault(log_index, payload) != payload:
                raise SafetyError(f"two writes were acknowledged at index {log_index}")

    async def check_read_barrier(self, log):
        acknowledged_index = max(self.acknowledged, default=0)
        with suppress(UnavailableError):
            await log.wait_for_read_barrier(timeout_ms=1000)
            if log.applied_index < acknowledged_index:
                raise SafetyError(f"a read at {log.applied_index} missed {acknowledged_index}")

    async def generate_load(self):
        while True:
            await asyncio.sleep(self.random.expovariate(15))
            for replica in self.cluster.replicas:
                if replica.log.is_leader and replica.process.is_alive:
                    replica.process.start(self.write_entry(replica.log))
            reader = self.random.choice(self.cluster.replicas)
            if reader.process.is_alive and self.random.random() < 0.3:
                reader.process.start(self.check_read_barrier(reader.log))

    async def inject_faults(self):
        weights = {
            self.restart_replica: 6,
            self.change_network: 6,
            self.remove_faults: 4,
            self.copy_disk: 3,
            self.kill_during_write: 2,
            self.pause_replica: 2,
            self.degrade_disk: 2,
            self.flip_bit: self.random.choice([0, 5]),
            self.restart_all: 1,
        }
        for fault in self.random.choices(list(weights), list(weights.values()), k=FAULT_COUNT):
            await asyncio.sleep(self.random.expovariate(2))
            leader = self.cluster.find_leader() if self.random.random() < 0.3 else None
            fault(leader or self.random.choice(self.cluster.replicas))

    async def run_scenario(self):
        load = asyncio.create_task(self.generate_load())
        await self.inject_faults()
        load.cancel()
        self.remove_faults(None)
        await self.cluster.commit(b"last")
        for replica in await self.cluster.wait_until_settled():
            payloads = dict(enumerate(await replica.read_log(), 1))
            if not self.acknowledged.items() <= payloads.items():
                raise SafetyError(f"{replica.name} lacks an acknowledged write")

    def run(self):
        self.cluster.loop.run(self.run_scenario())


@pytest.mark.parametrize(("replica_count", "seed_count"), [(1, 5), (3, 14), (5, 7)])
def test_acknowledged_writes_survive_and_progress_resumes(replica_count, seed_count):
    assert list(find_unsafe_seeds(RandomRun, replica_count, range(seed_count))) == []


def test_removing_the_rejoin_rule_is_detected():
    with patch.object(*PLANTED_BUGS["no-rejoin-rule"]):
        assert next(find_unsafe_seeds(RandomRun, 3, range(500)), None) is not None


def test_seed_reproduces_run():
    runs = [RandomRun(3, 7), RandomRun(3, 7)]
    for run in runs:
        run.run()
    assert runs[0].cluster.committed == runs[1].cluster.committed
    assert runs[0].cluster.loop.time() == runs[1].cluster.loop.time()


if __name__ == "__main__":
    report_unsafe_seeds(RandomRun)
