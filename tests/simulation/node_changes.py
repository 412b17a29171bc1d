"""The owner adds and removes nodes, with the steps of `roundledger servers`."""

import asyncio
import dataclasses
from itertools import count

from roundledger.owner.servers.replica_changes import ReplicaChanger
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.ledger_identity.markers import write_floor
from roundledger.server.node_table import write_node_set
from tests.simulation.checkers import require_condition
from tests.simulation.loop import DEFAULT_THREAD_DELAY_MS
from tests.simulation.restores import move_run
from tests.support.nodes import build_addition, build_removal

POLL_INTERVAL_SECONDS = 0.1
VOTER_COUNTS = range(2, 7)
MAX_CHANGE_COUNT = 8


def prepare_node_changes(configuration, random):
    """Only the decoder reads the dataset, which exclusions change."""
    return dataclasses.replace(
        configuration, follows_nodes=True, uses_decoder=random.random() < 0.3
    )


async def add_node(simulation, role):
    """Admit and start a node, and return its name."""
    names = (role.format_name(index) for index in count())
    name = next(name for name in names if name not in simulation.disks)
    simulation.add_machine(name)
    simulation.monitor.durability.watch_disk(name)
    simulation.destroyed_names = [*simulation.destroyed_names, name]  # No fault may start it yet.
    await simulation.submit_order(build_addition(name))
    simulation.destroyed_names = [item for item in simulation.destroyed_names if item != name]
    write_node_set(simulation.node_disks[name], simulation.run, simulation.monitor.state.nodes)
    simulation.start_process(name)
    return name


async def remove_node(simulation, name):
    """For an aggregator. The node keeps running."""
    await simulation.submit_order(build_removal(name))
    _forget_node(simulation, name)


def _forget_node(simulation, name):
    for names in simulation.node_names, simulation.replica_names:
        names[:] = (item for item in names if item != name)


def _build_changer(simulation):
    async def fetch_nodes():
        return simulation.monitor.state.nodes

    async def issue_action(action):
        await simulation.submit_order(action)
        simulation.voter_names[:] = simulation.monitor.state.nodes.voter_names

    def record_floor(floor):
        """Faults keep a node directory, so this one stands for the owner's copy."""
        for name in filter(simulation.node_disks.get, simulation.destroyed_names):
            write_floor(simulation.node_disks[name], simulation.run.run_id, floor)

    return ReplicaChanger(
        simulation.create_session("owner"), fetch_nodes, issue_action, record_floor
    )


async def _repeat_command(run_command, name):
    """A replica can fail between the owner's check and its order."""
    while True:
        try:
            return await run_command(name)
        except InvalidRequestError as error:
            require_condition("cannot change yet" in str(error), "voters", "%s", error)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _change_one_replica(injector):
    simulation, random, durability = injector.simulation, injector.random, injector.durability
    voter_names, changer = list(simulation.voter_names), _build_changer(simulation)
    lost_names = [name for name in simulation.destroyed_names if name in voter_names]
    is_adding = len(voter_names) + 1 in VOTER_COUNTS and (
        len(voter_names) - 1 not in VOTER_COUNTS or random.random() < 0.5
    )
    if is_adding:
        name = await add_node(simulation, NodeRole.REPLICA)
        changed_names = [*voter_names, name]
    else:
        name = random.choice([simulation.find_leader(), *voter_names, *lost_names * 5])
        changed_names = [item for item in voter_names if item != name]
        if len(changed_names) == len(voter_names):
            return
    # The fault model covers both sets of voters until the change is complete.
    durability.replica_groups.append(changed_names)
    if not durability.can_lose_data():
        injector.record_fault("withdrawn_replica_change", name)
        durability.replica_groups.pop()
        if is_adding:
            await _repeat_command(changer.remove_node, name)
            _forget_node(simulation, name)
        return
    injector.record_fault("replica_addition" if is_adding else "replica_removal", name)
    simulation.monitor.counts["removal_of_the_leader"] += name == simulation.find_leader()
    simulation.monitor.counts["removal_of_a_lost_replica"] += name in lost_names
    await _repeat_command(changer.promote_replica if is_adding else changer.remove_node, name)
    del durability.replica_groups[0]
    if not is_adding:
        _forget_node(simulation, name)


async def change_replicas(injector):
    """One owner runs one command at a time. A client must be able to follow each change."""
    simulation = injector.simulation
    if simulation.monitor.state.rules.changes_nodes and not simulation.node_lock.locked():
        async with simulation.node_lock:
            for _ in range(injector.random.randint(1, 3)):
                if len(simulation.monitor.state.nodes.voter_changes) < MAX_CHANGE_COUNT:
                    await _change_one_replica(injector)


async def add_replica_on_slow_disks(injector, *, slows_learner):
    """Add a fourth replica while its own disk is slow, or else those of the voters."""
    simulation = injector.simulation
    if len(simulation.replica_names) > 3 or not simulation.monitor.state.rules.changes_nodes:
        return
    name = await add_node(simulation, NodeRole.REPLICA)
    names = [name] if slows_learner else simulation.voter_names
    processes = [simulation.processes[item] for item in names]
    for process in processes:
        process.thread_delay_ms = (0, 200)
    await _repeat_command(_build_changer(simulation).promote_replica, name)
    injector.durability.replica_groups[:] = [list(simulation.voter_names)]
    for process in processes:
        process.thread_delay_ms = DEFAULT_THREAD_DELAY_MS


async def finish_node_changes(simulation):
    """Some runs then move to copies of their disks."""
    if len(simulation.voter_names) > 2 and simulation.create_random().random() < 0.3:
        await move_run(simulation)
