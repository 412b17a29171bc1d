"""A witness beside the run, with faults of its own. It must accuse nobody and sign only truth."""

import asyncio
from collections import Counter
from contextlib import suppress
from functools import partial

from roundledger.client.duties.context import RunResources
from roundledger.concurrency import retry_until_success
from roundledger.protocol.replies import Position, RequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole, Service
from roundledger.protocol.witnessing import GET_COSIGNATURE, CosignatureRead, WitnessKey
from roundledger.storage.disk import StorageError
from roundledger.verify.watch.following import follow_ledger, serve_cosignature
from roundledger.verify.watch.sampler import Sampler
from roundledger.verify.watch.watcher import Depth, Watcher, WatchSettings
from tests.simulation.checkers import require_condition, require_equal
from tests.simulation.disk import MemoryDisk
from tests.support.runs import derive_seed

# It calls only witnesses, so its calls are no part of the run's history.
USER_NAME = "witness-user"
RETRY_DELAY_MS = 200
RETRY_TIMEOUT_MS = 3_000


class SimulatedWitness:
    def __init__(
        self, name="witness", *, depth=Depth.UPDATES, start_round=0, sample_count=0, seed=0
    ):
        self.name = name
        self.key = WitnessKey(name, derive_seed(name))
        self.disk = MemoryDisk(seed)
        self.counts = Counter()
        self.settings = WatchSettings(depth, is_witness=True, start_round=start_round)
        self.sample_count = sample_count
        self.process = self.watcher = None

    def start(self, cluster):
        """Return the task, which ends only with a finding."""
        self.process = cluster.loop.create_process(self.name)
        service = Service(lambda: Position(0, 0))
        service.bind(GET_COSIGNATURE, partial(serve_cosignature, self.disk, self.key))
        cluster.network.attach(self.name, service, self.process)
        return self.process.start(self.follow_run(cluster))

    def cut_power(self):
        self.process.kill()
        self.disk.crash()

    async def follow_run(self, cluster, on_progress=lambda is_current: False):
        sampler, session = None, cluster.create_session(self.name)
        session.retry_timeout_ms = RETRY_TIMEOUT_MS
        if self.sample_count:
            resources = RunResources(cluster.run, cluster.node_names)
            sampler = Sampler(resources, self.sample_count, cluster.create_random(), self.counts)
        self.watcher = Watcher(cluster.run, self.disk, self.settings, self.counts, sampler)
        await retry_until_success(self.watcher.load_progress, StorageError, RETRY_DELAY_MS)

        async def fetch_referee_names():
            return NodeRole.REFEREE.select_names(cluster.node_names)

        follow = partial(follow_ledger, self.watcher, session, on_progress, fetch_referee_names)
        await retry_until_success(follow, UnavailableError, RETRY_DELAY_MS)

    async def fetch_digest(self, cluster, round_number):
        """Return the digest that a user obtains a valid cosignature of, or None."""
        request = CosignatureRead(cluster.run.run_id, round_number)
        transport = cluster.network.create_transport(USER_NAME)
        with suppress(RequestError):
            reply = await transport.call(self.name, GET_COSIGNATURE, request, timeout_ms=1_000)
            if reply.note:
                digest = self.key.witness.find_signed_digest(
                    reply.note, request.run_id, round_number
                )
                require_condition(digest, "witness", "the note %r is not valid", reply.note)
                return digest
        return None


class WitnessScenario:
    """Its draws are apart from the seed's, so that it combines with every feature."""

    def __init__(self, simulation, random):
        self._simulation, self._random = simulation, random
        self._witness = SimulatedWitness(
            depth=random.choice([Depth.UPDATES, Depth.UPDATES, Depth.DELTAS, Depth.LEDGER]),
            start_round=random.choice([0, None]),
            sample_count=random.choice([0, 1, 8]),
            seed=random.getrandbits(64),
        )
        self._first_round = None
        simulation.serves_optimizer = True

    async def inject_faults(self, injector):
        simulation, witness, random = self._simulation, self._witness, self._random
        await asyncio.sleep(random.uniform(0, 3))
        witness.start(simulation)
        while not injector.healed.is_set():
            await asyncio.sleep(random.expovariate(2))
            await self._check_round(random.randint(1, simulation.monitor.state.final_round + 1))
            await random.choice([self._cut_power, self._fail_disk, self._cut_links])(injector)

    async def _cut_power(self, injector):
        """Half of the cuts hit one of the next writes."""
        disk, is_writing = self._witness.disk, asyncio.Event()
        remaining_counts = iter(range(self._random.randrange(8), -1, -1))

        def fail_write(operation, name):
            if not next(remaining_counts, 0):
                is_writing.set()
                raise StorageError(f"the power fails before the {operation} of {name}")

        if self._random.random() < 0.5:
            disk.before_write = fail_write
            with suppress(TimeoutError):
                await asyncio.wait_for(is_writing.wait(), 2)
        injector.record_fault("witness_power_cut")
        self._witness.cut_power()
        disk.before_write = None
        await asyncio.sleep(self._random.uniform(0, 1))
        self._witness.start(self._simulation)

    async def _fail_disk(self, injector):
        injector.record_fault("witness_failing_disk")
        self._witness.disk.failure_rate = 0.3
        await asyncio.sleep(self._random.uniform(0, 1))
        self._witness.disk.failure_rate = 0

    async def _cut_links(self, injector):
        injector.record_fault("witness_partition")
        names = self._simulation.node_names
        cut_names = self._random.sample(names, self._random.randint(1, len(names)))
        with injector.block_links(injector.list_links([self._witness.name], cut_names)):
            await asyncio.sleep(self._random.uniform(0, 2))

    async def _check_round(self, round_number):
        """Return whether the witness has cosigned that round."""
        monitor = self._simulation.monitor
        if digest := await self._witness.fetch_digest(self._simulation, round_number):
            is_final = round_number <= monitor.state.final_round
            require_condition(is_final, "witness", "it cosigned the open round %d", round_number)
            expected = monitor.oracle.lineage[round_number].checkpoint.compute_digest()
            require_equal(digest, expected, "witness", f"its digest of round {round_number}")
            self._first_round = min(round_number, self._first_round or round_number)
        return bool(digest)

    async def check_completion(self):
        """It has cosigned every round from its first to the run's last."""
        simulation, last_round = self._simulation, self._simulation.monitor.state.final_round

        async def wait_for_round(round_number):
            while not await self._check_round(round_number):  # noqa: ASYNC110
                await asyncio.sleep(0.2)

        if last_round:
            await simulation.limit_duration(wait_for_round(last_round), "the witness")
            first_round = 1 if self._witness.settings.start_round == 0 else self._first_round
            for number in range(first_round, last_round):
                await simulation.limit_duration(wait_for_round(number), f"cosigned round {number}")
        self._witness.process.kill()
        simulation.monitor.counts.update(
            {f"witness_{k}": n for k, n in self._witness.counts.items()}
        )
