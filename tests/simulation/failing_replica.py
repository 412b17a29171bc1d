"""One machine fails slowly, for longer than `suspend_timeout_ms`. The others must carry on."""

import asyncio
import dataclasses
from contextlib import suppress

from msgspec.structs import replace

from roundledger.protocol.replies import UnavailableError
from tests.simulation.disk import DEFAULT_CAPACITY_BYTES
from tests.simulation.injector import FaultInjector
from tests.simulation.loop import wait_until

SUSPEND_TIMEOUT_MS = 8_000
FAULT_DURATION_MS = 11_000
HANGING_DELAY_MS = 10**9


def shorten_suspension(configuration, _random):
    settings = configuration.replica_settings
    log_settings = replace(settings.log, suspend_timeout_ms=SUSPEND_TIMEOUT_MS)
    return dataclasses.replace(configuration, replica_settings=replace(settings, log=log_settings))


async def cut_leader_from_minority(injector, name):
    """The leader loses some connections, in one direction or both, and later dies."""
    simulation, random = injector.simulation, injector.random
    peer_names = [other for other in simulation.replica_names if other != name]
    lost_names = random.sample(peer_names, len(peer_names) // 2)
    links = injector.list_links([name], lost_names, is_two_way=random.random() < 0.4)
    with injector.block_links(links if random.random() < 0.5 else [link[::-1] for link in links]):
        await injector.hold_fault(FAULT_DURATION_MS)
        injector.kill_processes([name], loses_power=True)


async def hang_writes(injector, name):
    """The writes of one replica never end, and later all others restart."""
    injector.simulation.processes[name].thread_delay_ms = (HANGING_DELAY_MS, HANGING_DELAY_MS)
    await injector.hold_fault(FAULT_DURATION_MS)
    other_names = [other for other in injector.simulation.replica_names if other != name]
    injector.kill_processes(other_names, loses_power=True)
    injector.start_processes(other_names)


async def fill_disk(injector, name):
    """One replica's disk stays full through a power cut of all replicas."""
    simulation = injector.simulation
    simulation.monitor.replies.failing_disk_names.add(name)
    simulation.disks[name].capacity_bytes = 0
    await injector.hold_fault(FAULT_DURATION_MS)
    injector.kill_processes(simulation.replica_names, loses_power=True)
    injector.start_processes(simulation.replica_names)


async def check_progress_after_replica_fault(simulation):
    injector = FaultInjector(simulation, random := simulation.create_random())
    await simulation.wait_for_ledger(lambda: simulation.monitor.state.head_round, "a commit")
    await wait_until(lambda: all(map(simulation.is_ready, simulation.replica_names)))
    fault = random.choice([cut_leader_from_minority, hang_writes, fill_disk])
    name = await wait_until(simulation.find_leader)
    if fault is not cut_leader_from_minority:
        name = random.choice(simulation.replica_names)
    injector.record_fault(fault.__name__, name)
    # An idle ledger would attempt no write.
    ticks = asyncio.create_task(_propose_empty_entries(simulation))
    await fault(injector, name)
    ticks.cancel()
    await simulation.check_progress()
    injector.kill_processes([name], loses_power=True)
    simulation.disks[name].capacity_bytes = DEFAULT_CAPACITY_BYTES
    injector.start_processes([name])
    await simulation.check_completion()


async def _propose_empty_entries(simulation):
    while True:
        if name := simulation.find_leader():
            log = simulation.nodes[name].log
            with suppress(UnavailableError):
                simulation.processes[name].call(log.propose, [b""], log.term)
        await asyncio.sleep(0.5)
