"""`ReplicatedLog` replicas on the simulated loop, with a checker of what they deliver."""

import asyncio
from random import Random

from roundledger.consensus.settings import LogSettings
from roundledger.protocol.replies import Position, UnavailableError
from roundledger.protocol.rpc import NodeRole, Service
from roundledger.server.replica.log.leadership_transfer import LeadershipTransfer
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import SimulatedLoop, wait_until
from tests.simulation.network import SimulatedNetwork


class SafetyError(Exception):
    pass


class Replica:
    def __init__(self, cluster, index):
        self.cluster = cluster
        self.index = index
        self.name = NodeRole.REPLICA.format_name(index)
        self.work_ms = 50
        self.disk = MemoryDisk(cluster.random.getrandbits(64))

    def start(self, applied_index=0):
        cluster = self.cluster
        service = Service(lambda: Position(0, 0))
        self.process = cluster.loop.create_process(self.name)
        self.log = ReplicatedLog(
            self.index,
            len(cluster.replicas),
            self.disk,
            cluster.network.create_transport(self.name),
            service,
            Random(cluster.random.getrandbits(64)),
            cluster.settings,
            applied_index,
        )
        cluster.network.attach(self.name, service, self.process)
        self.process.start(self.log.run())
        transport = cluster.network.create_transport(self.name)
        self.transfer = LeadershipTransfer(
            self.log, transport, service, lambda: 0, measure_work_ms=lambda: self.work_ms
        )
        self.process.start(self.transfer.run())
        self.process.start(self._check_deliveries(self.log))

    def crash(self):
        self.process.kill()
        self.disk.crash()

    def restart(self, image=None, applied_index=0):
        self.crash()
        if image is not None:
            self.disk.restore_image(image)
        self.start(applied_index)

    def is_serving(self):
        return self.process.is_running and self.log.is_available()

    async def read_log(self):
        payloads = []
        while batch := await self.log.read_entries(len(payloads) + 1, 100_000):
            payloads += batch
        return payloads

    async def _check_deliveries(self, log):
        committed, expected_index = self.cluster.committed, log.applied_index + 1
        async for batch in log.follow():
            for log_index, payload in batch:
                assert log_index == expected_index
                expected_index += 1
                entry = (log.get_term(log_index), payload)
                if committed.setdefault(log_index, entry) != entry:
                    raise SafetyError(f"index {log_index} is {committed[log_index]} and {entry}")


class Cluster:
    def __init__(self, replica_count, seed=0, **settings):
        self.loop = SimulatedLoop(seed)
        self.random = Random(seed)
        self.network = SimulatedNetwork(self.loop)
        self.settings = LogSettings(**settings)
        self.committed = {}  # (term, payload) by log index
        self.replicas = [Replica(self, index) for index in range(replica_count)]
        for replica in self.replicas:
            replica.start()

    def get_others(self, *excluded):
        return [replica for replica in self.replicas if replica not in excluded]

    def isolate(self, replica):
        self.network.partition([replica.name], [other.name for other in self.get_others(replica)])

    def find_leader(self, *excluded):
        running = [replica for replica in self.get_others(*excluded) if replica.process.is_running]
        leaders = [replica for replica in running if replica.log.is_ready_leader()]
        return max(leaders, key=lambda replica: replica.log.term, default=None)

    async def wait_for_leader(self, *excluded):
        return await wait_until(lambda: self.find_leader(*excluded), timeout_ms=120_000)

    async def wait_until_settled(self):
        """Wait until every live replica serves the whole log. Return the leader, then the rest."""

        def find_settled_leader():
            leader = self.find_leader()
            live = [replica for replica in self.replicas if replica.process.is_alive]
            is_settled = leader and all(
                replica.is_serving() and replica.log.applied_index == leader.log.last_index
                for replica in live
            )
            return is_settled and leader

        leader = await wait_until(find_settled_leader, timeout_ms=120_000)
        return [leader, *self.get_others(leader)]

    async def commit(self, *payloads):
        """Propose until `payloads` commit, and return the index of the last."""
        async with asyncio.timeout(300):
            while True:
                log = (await self.wait_for_leader()).log
                term = log.term
                try:
                    log_index = log.propose(payloads, term)
                except UnavailableError:
                    await asyncio.sleep(0.1)
                    continue
                while log.is_leader and log.applied_index < log_index:
                    await log.wait_for_change()
                if log.applied_index >= log_index and log.get_term(log_index) == term:
                    return log_index


def simulate(replica_count, **settings):
    """Turn a coroutine function that takes a `Cluster` into a test."""

    def decorate(scenario):
        def run_test():
            cluster = Cluster(replica_count, **settings)
            cluster.loop.run(scenario(cluster))

        return run_test

    return decorate
