"""The run of one seed: random faults, then healing, progress, repair and replay."""

import asyncio
import logging
from contextlib import ExitStack, nullcontext
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from roundledger.consensus.status import ReplicaState
from roundledger.ledger.games import list_open_games
from roundledger.protocol.nodes import parse_node_name
from tests.simulation.archive import draw_backup_policy, list_backup_faults, provoke_evictions
from tests.simulation.configuration import DEFAULT_RULES_NAMES, draw_configuration
from tests.simulation.faults import FAULTS, TRIGGER_COMMANDS, disable_minority
from tests.simulation.features import draw_feature
from tests.simulation.injector import FaultInjector
from tests.simulation.levels import LEVEL_FAULTS, count_upper_work, draw_levels, enable_levels
from tests.simulation.simulation import Simulation
from tests.simulation.successors import hand_over_run, isolate_owner, start_successor
from tests.simulation.witness import WitnessScenario
from tests.simulation.workload import (
    INTERVENTIONS,
    RandomClient,
    audit_unassigned,
    read_every_copy,
    replay_offline,
)

WITNESS_SHARE = 0.2

logger = logging.getLogger(__name__)


class Scenario:
    def __init__(
        self, seed, *, faults=None, adjust_configuration=None, feature_name=None, rules_name=None
    ):
        """The keyword arguments narrow what the seed draws, to aim at one kind of bug."""
        self._seed = seed
        self._random = random = Random(f"scenario-{seed}")
        self._feature = draw_feature(seed, "none" if faults else feature_name)
        rules_name = rules_name or Random(f"rules-{seed}").choice(DEFAULT_RULES_NAMES)
        configuration = draw_configuration(random, rules_name)
        configuration = self._feature.adjust_configuration(configuration, random)
        backup_random = Random(f"backups-{seed}")
        configuration = draw_backup_policy(configuration, backup_random)
        # The owner's commands refuse two levels with the simulator's codec.
        has_one_level = faults or self._feature.succession_type
        unequal = None if has_one_level else draw_levels(configuration, Random(f"levels-{seed}"))
        configuration, self._has_levels = unequal or configuration, bool(unequal)
        if adjust_configuration:
            configuration = adjust_configuration(configuration)
        self._provokes_evictions = configuration.has_archive and backup_random.random() < 0.4
        self.simulation = Simulation(seed, configuration)
        all_faults = FAULTS + INTERVENTIONS
        fault_count = random.choice([1, 2, 3, 5, 8, len(all_faults)])
        self._faults = faults or random.sample(all_faults, fault_count)
        self._faults = [*self._faults, *self._feature.faults * len(self._faults)]
        self._faults += [] if faults else list_backup_faults(configuration)
        self._faults += LEVEL_FAULTS * self._has_levels
        self._injector = FaultInjector(self.simulation, random)
        witness_random = Random(f"witness-{seed}")
        has_witness = witness_random.random() < WITNESS_SHARE and not faults
        self._witness = WitnessScenario(self.simulation, witness_random) if has_witness else None

    def run(self, watch_simulation=nullcontext):
        """Each simulation, also that of a successor, runs within `watch_simulation(it)`."""
        simulation = self.simulation
        with ExitStack() as stack:
            if succession_type := self._feature.succession_type:
                root = Path(stack.enter_context(TemporaryDirectory()))
                stack.enter_context(isolate_owner(root))
                simulation.succession = succession_type(simulation, root)
            with watch_simulation(simulation):
                simulation.run_scenario(self._run_phases())
            if succession_type and (configuration := simulation.succession.create_successor()):
                faults = self._random.sample(FAULTS + INTERVENTIONS, 8)
                successor = Scenario(
                    self._seed, faults=faults, adjust_configuration=lambda _: configuration
                )
                successor.run(watch_simulation)
                simulation.monitor.counts["successor_run"] += 1

    async def _run_phases(self):
        simulation, random = self.simulation, self._random
        logger.info("%s", simulation.configuration)
        simulation.network.delay_ms = random.choice([(0.1, 0.5), (0.1, 2.0), (0.1, 15.0)])
        simulation.network.reset_delay_ms = None if random.random() < 0.2 else (100, 2_000)
        simulation.network.cancels_handlers = random.random() < 0.6
        simulation.loop.batching_ms = random.choice([0, 1, 5])
        simulation.loop.result_delay_share = random.choice([0, 0.5, 0.9])
        simulation.start_processes()
        if self._feature.check_run:
            await self._feature.check_run(simulation)
            return
        if simulation.keyed_run.directory:
            await simulation.limit_duration(start_successor(simulation), "the inherited orders")
        client = asyncio.create_task(RandomClient(simulation, simulation.create_random()).run())
        await self._inject_faults()
        client.cancel()
        if random.random() < 0.3:
            await audit_unassigned(self._injector)
        # A replica that has not rejoined cannot stand in for one that fails next.
        await simulation.wait_until_healthy(self._find_inactive_replica, "progress")
        if self._feature.continue_run:
            await self._feature.continue_run(simulation)
            await simulation.wait_until_healthy(self._find_inactive_replica, "progress")
        with ExitStack() as lasting_faults:
            if random.random() < 0.4:
                lasting_faults.enter_context(disable_minority(self._injector))
            if simulation.configuration.archive_sync_delay_ms and random.random() < 0.5:
                self._injector.record_fault("progress_despite_archive_outage")
                lasting_faults.enter_context(simulation.archive.fail_requests(random))
            is_handed_over = self._feature.continue_run is hand_over_run
            if not (is_handed_over and simulation.monitor.state.is_run_complete):
                await simulation.check_progress()
        await simulation.check_completion()
        await simulation.wait_for_ledger(
            lambda: not list_open_games(simulation.monitor.state), "the result of every game"
        )
        count_upper_work(simulation.monitor)
        if self._witness:
            await self._witness.check_completion()
        if self._provokes_evictions:
            await provoke_evictions(simulation)
        if self._feature.finish_run:
            await self._feature.finish_run(simulation)
        if has_wrong_value := bool(simulation.monitor.faulty_name):
            await replay_offline(simulation)
        if random.random() < 0.2 or has_wrong_value:
            logger.info("restarting every node, so that reads come from the disks")
            self._injector.kill_processes(simulation.node_names, loses_power=True)
            self._injector.start_processes(simulation.node_names)
            await simulation.wait_for_repair()
            simulation.monitor.faulty_name = None
            await read_every_copy(simulation)
            simulation.monitor.counts["read_of_every_copy"] += 1
        # Only a replay shows that the sums and the struck updates give the abandoned commits.
        has_rollbacks = simulation.monitor.state.rollbacks
        if random.random() < 0.2 or (simulation.aggregator_settings.archive_sums and has_rollbacks):
            await replay_offline(simulation)
            simulation.monitor.counts["offline_replay"] += 1

    def _find_inactive_replica(self):
        simulation = self.simulation
        if not (leader_name := simulation.find_leader()):
            return "no replica leads"
        status = simulation.processes[leader_name].call(
            simulation.nodes[leader_name].log.get_status
        )
        for name in simulation.replica_names:
            health = status.replicas[parse_node_name(name).index :][:1]
            is_member = [(i.state, i.durable_index) for i in health] == [
                (ReplicaState.ACTIVE, status.last_index)
            ]
            if name not in simulation.destroyed_names and not (
                is_member and simulation.is_ready(name)
            ):
                return f"{name} has not rejoined: {health}"
        return None

    async def _inject_faults(self):
        random, loop = self._random, self.simulation.loop
        end_seconds, mean_interval_seconds = random.uniform(3, 8), random.choice([0.25, 0.5, 1.0])
        end_seconds *= 3 if random.random() < 0.05 else 1
        tasks = []
        if self._witness:
            tasks.append(asyncio.create_task(self._witness.inject_faults(self._injector)))
        if self._has_levels:
            tasks.append(asyncio.create_task(enable_levels(self._injector)))
        # Most seeds let the run start first, so that there is data to lose.
        await asyncio.sleep(random.uniform(0, 2))
        while loop.time() < end_seconds:
            tasks.append(loop.create_process("faults").start(self._inject_fault()))
            interval_seconds = 0.01 if random.random() < 0.3 else mean_interval_seconds
            await asyncio.sleep(min(1.5, random.expovariate(1 / interval_seconds)))
        logger.info("healing")
        self._injector.healed.set()
        await self.simulation.limit_duration(asyncio.gather(*tasks), "the owner's orders")

    async def _inject_fault(self):
        random, injector = self._random, self._injector
        if random.random() < 0.6 or await injector.wait_for_command(
            random.choice(TRIGGER_COMMANDS)
        ):
            await random.choice(self._faults)(injector)
