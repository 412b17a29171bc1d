"""Faults within the fault model of docs/promises.md. They overlap freely.

Each fault is a coroutine that causes it, waits in `hold_fault`, and removes its cause.
"""

import asyncio
from contextlib import contextmanager, suppress

from roundledger.consensus.status import ReplicaState
from roundledger.owner.servers.lost_replicas import declare_lost
from roundledger.protocol import entries
from roundledger.protocol.nodes import parse_node_name
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole
from tests.simulation.checkers.monitor import MAX_CLOCK_ERROR_MS
from tests.simulation.disk import DEFAULT_CAPACITY_BYTES
from tests.simulation.injector import DURATIONS_MS
from tests.simulation.loop import DEFAULT_THREAD_DELAY_MS, wait_until
from tests.simulation.simulation import POLL_INTERVAL_MS

TRIGGER_COMMANDS = (
    entries.OpenRound,
    entries.Accept,
    entries.Seal,
    entries.Commit,
    entries.Finalize,
    entries.OpenDispute,
    entries.RecordVerdict | entries.RecordEquivocation,
)
CLOCK_STEP_SECONDS = 3_600
DAMAGE_MARKER_BYTES = 12
TAIL_BYTES = 500
# Long enough for a restarted replica to read its log.
STARTUP_MS = 50


async def crash_nodes(injector):
    names, loses_power = injector.draw_nodes(), injector.random.random() < 0.6
    injector.record_fault("power_loss" if loses_power else "kill", names)
    injector.kill_processes(names, loses_power=loses_power)
    # A machine that is off does not even refuse connections.
    is_silent = injector.random.random() < 0.3
    with injector.block_links(injector.list_links(names) if is_silent else ()):
        await injector.hold_fault()
    injector.start_processes(names)


async def disconnect_for_many_rounds(injector):
    simulation = injector.simulation
    names = [injector.random.choice(simulation.node_names)]
    injector.record_fault("long_absence", names)
    if injector.random.random() < 0.5:
        injector.kill_processes(names, loses_power=True)
    with injector.block_links(injector.list_links(names, simulation.node_names)):
        await injector.hold_fault(2 * DURATIONS_MS[-1])
    injector.start_processes(names)


async def crash_during_write(injector):
    """Cut the power of one node, or of all, between two operations of a write."""
    simulation, random = injector.simulation, injector.random
    name = injector.draw_nodes()[0]
    disk, remaining_count = simulation.disks[name], random.randint(1, 8)
    other_names = [other for other in simulation.node_names if other != name]
    # The writer comes last, because killing it unwinds the hook.
    names = [*(other_names if random.random() < 0.3 else ()), name]

    def count_write(operation, file_name):
        nonlocal remaining_count
        remaining_count -= simulation.loop.is_in_thread
        if remaining_count == 0:
            disk.before_write = None
            injector.record_fault("crash_during_write", names, operation, file_name)
            injector.kill_processes(names, loses_power=random.random() < 0.8)

    disk.before_write = count_write
    while disk.before_write is count_write and not injector.healed.is_set():
        await injector.hold_fault(POLL_INTERVAL_MS)
    if disk.before_write is count_write:
        disk.before_write = None
    await injector.hold_fault()
    injector.start_processes(names)


async def cut_all_power(injector):
    names = list(injector.simulation.node_names)
    injector.record_fault("power_loss_of_all")
    injector.kill_processes(names, loses_power=True)
    await injector.hold_fault()
    for name in injector.random.sample(names, len(names)):
        injector.start_processes([name])
        await injector.hold_fault(injector.random.choice([1, 100]))


async def _pause_processes(injector, kind, names):
    simulation = injector.simulation
    injector.record_fault(kind, names)
    processes = [simulation.processes[name] for name in names if name in simulation.processes]
    for process in processes:
        process.pause()
    await injector.hold_fault()
    for process in processes:
        process.resume()


async def pause_nodes(injector):
    await _pause_processes(injector, "pause", injector.draw_nodes())


async def pause_replicas(injector):
    await _pause_processes(injector, "pause_of_all_replicas", injector.simulation.replica_names)


async def pause_auditors(injector):
    plans = injector.simulation.configuration.participants
    indexes = injector.simulation.participant_indexes
    if names := [name for name, index in indexes.items() if plans[index].is_auditor]:
        await _pause_processes(injector, "pause_of_auditors", names)


async def kill_participants(injector):
    names = injector.draw_participants()
    injector.record_fault("participant_kill", names)
    injector.kill_processes(names, loses_power=False)
    await injector.hold_fault()
    injector.start_processes(names)


async def kill_referees(injector):
    simulation = injector.simulation
    if await injector.wait_for_command(entries.OpenDispute):
        await asyncio.sleep(injector.random.uniform(0, 40) / 1000)
        names = [name for name in simulation.node_names if name.startswith(NodeRole.REFEREE)]
        injector.record_fault(
            "referee_kill_in_dispute" if simulation.monitor.state.disputes else "kill"
        )
        injector.kill_processes(names, loses_power=False)
        await injector.hold_fault()
        injector.start_processes(names)


async def partition_network(injector):
    random = injector.random
    names, is_two_way = injector.draw_nodes(), random.random() < 0.6
    if random.random() < 0.3:
        names = names + injector.draw_participants()
    injector.record_fault("partition" if is_two_way else "one_way_partition")
    with injector.block_links(injector.draw_links(names, is_two_way=is_two_way)):
        await injector.hold_fault()


async def degrade_network(injector):
    network = injector.simulation.network
    kind, attribute, values = injector.random.choice(
        [
            ("message_loss", "loss_rate", [0.02, 0.1, 0.3]),
            ("message_duplication", "duplication_rate", [0.05, 0.3]),
            ("message_delay", "long_delay_rate", [0.02, 0.1, 0.3]),
        ]
    )
    value = injector.random.choice(values)
    injector.record_fault(kind, value)
    setattr(network, attribute, value)
    await injector.hold_fault(DURATIONS_MS[-1])
    setattr(network, attribute, 0.0)


async def step_clocks(injector):
    simulation, random = injector.simulation, injector.random
    for name in [*injector.draw_nodes(), *injector.draw_participants()[:1]]:
        if process := simulation.processes.get(name):
            injector.record_fault("clock_step", name)
            process.wall_offset_seconds += random.choice([-1, 1]) * CLOCK_STEP_SECONDS
            if random.random() < 0.5:
                simulation.monitor.min_clock_lag_ms -= MAX_CLOCK_ERROR_MS
                simulation.loop.step_monotonic_clock(
                    process, random.choice([1, CLOCK_STEP_SECONDS])
                )


async def slow_down_disks(injector):
    await _delay_threads(injector, "slow_disk", injector.draw_nodes())


async def slow_down_participants(injector):
    await _delay_threads(injector, "slow_participant", injector.draw_participants())


async def _delay_threads(injector, kind, names):
    delay_ms = injector.random.choice([20, 100, 600])
    injector.record_fault(kind, names, delay_ms)
    processes = [item for name in names if (item := injector.simulation.processes.get(name))]
    for process in processes:
        process.thread_delay_ms = (0, delay_ms)
    await injector.hold_fault(DURATIONS_MS[-1])
    for process in processes:
        process.thread_delay_ms = DEFAULT_THREAD_DELAY_MS


async def fail_writes(injector):
    simulation, random = injector.simulation, injector.random
    names, is_full = injector.draw_nodes(), random.random() < 0.6
    injector.record_fault("full_disk" if is_full else "write_errors", names)
    simulation.monitor.replies.failing_disk_names.update(names)
    disks = [simulation.disks[name] for name in names]
    for disk in disks:
        if is_full:
            disk.capacity_bytes = disk.get_used_bytes() + random.choice([0, 300, 5_000])
        else:
            disk.failure_rate = random.choice([0.05, 0.3, 1.0])
    await injector.hold_fault()
    for disk in disks:
        disk.capacity_bytes, disk.failure_rate = DEFAULT_CAPACITY_BYTES, 0.0


def _draw_disk_owners(injector):
    return [name for name in injector.draw_nodes() if not name.startswith(NodeRole.REFEREE)]


async def _replace_disks(injector, kind, images):
    for name, image in images.items():
        injector.replace_disk(name, kind, image)
    await injector.hold_fault()
    injector.start_processes(images)


async def wipe_disks(injector):
    await _replace_disks(injector, "empty_disk", {name: {} for name in _draw_disk_owners(injector)})


async def restore_old_disks(injector):
    disks = injector.simulation.disks
    images = {name: disks[name].copy_image() for name in _draw_disk_owners(injector)}
    await injector.hold_fault()
    await _replace_disks(injector, "old_disk", images)


async def delete_files(injector):
    disks = injector.simulation.disks
    images = {name: disks[name].copy_image() for name in _draw_disk_owners(injector)}
    for image in filter(None, images.values()):
        del image[injector.random.choice(sorted(image))]
    await _replace_disks(injector, "missing_file", images)


def _flip_bit(injector, name, *, is_near_end):
    disk, random = injector.simulation.disks[name], injector.random
    sizes = {file_name: len(data) for file_name, data in disk.copy_image().items() if data}
    if sizes and injector.durability.can_lose_data(name):
        file_name = max(sizes, key=sizes.get) if is_near_end else random.choice(list(sizes))
        first_offset = max(0, sizes[file_name] - TAIL_BYTES) if is_near_end else 0
        offset = random.randrange(first_offset, sizes[file_name])
        injector.record_fault("bit_flip", name, file_name, offset)
        injector.durability.record_data_loss(name)
        disk.flip_bit(file_name, offset)
        window = slice(max(0, offset - DAMAGE_MARKER_BYTES), offset + DAMAGE_MARKER_BYTES)
        injector.durability.record_damage(name, disk.copy_image()[file_name][window])


async def flip_bits(injector):
    names = _draw_disk_owners(injector)
    for name in names * injector.random.choice([1, 1, 4]):
        _flip_bit(injector, name, is_near_end=injector.random.random() < 0.3)
    # Recovery, and not the scrubber, should sometimes be the first to read the damage.
    if injector.random.random() < 0.4:
        injector.kill_processes(names, loses_power=True)
        injector.start_processes(names)


async def wipe_quorum_intersection(injector):
    """Write to a bare majority, then connect a majority in which only a wiped disk had that."""
    simulation, random = injector.simulation, injector.random
    if not await injector.wait_for_command(entries.OpenRound):
        return
    group = random.choice(
        [simulation.replica_names, simulation.monitor.state.groups[0].member_names]
    )
    names = random.sample(group, len(group))
    names.sort(key=lambda name: name == simulation.find_leader())
    minority_count = len(names) // 2
    lagging_names, [wiped_name, *holder_names] = names[:minority_count], names[minority_count:]
    image = random.choice([{}, simulation.disks[wiped_name].copy_image()])
    with injector.block_links(injector.list_links(lagging_names)):
        await injector.hold_fault(random.choice([100, 500]))
    with injector.block_links(injector.list_links(holder_names, names)):
        injector.replace_disk(wiped_name, "loss_in_quorum_intersection", image)
        injector.start_processes([wiped_name])
        await injector.hold_fault(random.choice(DURATIONS_MS[-2:]))


async def damage_uncommitted_entries(injector):
    """A cut-off leader appends entries, a bit in them flips, and then all nodes lose power."""
    if not await injector.wait_for_command(entries.OpenRound):
        return
    if name := injector.simulation.find_leader():
        with injector.block_links(injector.list_links([name], injector.simulation.replica_names)):
            await injector.hold_fault(500)
            _flip_bit(injector, name, is_near_end=True)
            injector.kill_processes([name], loses_power=True)
        await cut_all_power(injector)


async def _declare_lost(simulation, name):
    """Return False if the replicas do not wait for it, or if they refuse."""
    session, index = simulation.create_session("owner"), parse_node_name(name).index
    session.retry_timeout_ms = 30_000
    with suppress(RequestError):
        return await declare_lost(session, simulation.run, simulation.keyed_run.owner_key, [index])
    return False


async def destroy_machine(injector):
    """A machine is gone for good, and once it is suspended, all others may lose power."""
    simulation = injector.simulation
    machine_names = injector.list_machine(injector.random.choice(simulation.replica_names))
    names = [name for name in machine_names if not name.startswith(NodeRole.REFEREE)]
    names.sort(reverse=True)  # The replica first, also an added one.
    if simulation.destroyed_names or not all(map(injector.durability.can_lose_data, names)):
        return
    for name in names:
        injector.replace_disk(name, "destroyed_machine", {})
    simulation.destroyed_names = names
    is_silent = injector.random.random() < 0.5
    links = injector.list_links(names) if is_silent else ()
    injector.add_partition(links)
    while not (injector.healed.is_set() or _is_suspended(simulation, names[0])):
        await injector.hold_fault(POLL_INTERVAL_MS)
    if not injector.healed.is_set() and injector.random.random() < 0.7:
        await injector.hold_fault(POLL_INTERVAL_MS)
        injector.record_fault("power_loss_after_destruction")
        await cut_all_power(injector)
    await injector.healed.wait()
    await asyncio.sleep(STARTUP_MS / 1000)
    if _is_suspended(simulation, names[0]):
        simulation.monitor.counts["run_ended_without_a_machine"] += 1
    elif injector.random.random() < 0.5 and await _declare_lost(simulation, names[0]):
        injector.record_fault("declared_loss", names[0])
        await wait_until(lambda: _is_suspended(simulation, names[0]), 10_000, POLL_INTERVAL_MS)
    else:
        # This is the one wait of docs/promises.md that needs an operator.
        simulation.destroyed_names = []
        injector.remove_partition(links)
        injector.start_processes(names)


def _is_suspended(simulation, replica_name):
    """Or whether it has lost its vote. A learner has none yet, and the owner waits for it."""
    if replica_name not in simulation.replica_names:
        return True
    index = parse_node_name(replica_name).index
    return all(
        name in simulation.nodes
        and [item.state for item in simulation.nodes[name].log.get_status().replicas[index:][:1]]
        == [ReplicaState.SUSPENDED]
        for name in simulation.voter_names
        if name not in (*simulation.destroyed_names, simulation.monitor.faulty_name)
    )


@contextmanager
def disable_minority(injector):
    """Keep one fault on a minority of each group, which must not stop the run."""
    simulation, random, names = injector.simulation, injector.random, []
    for name in _draw_disk_owners(injector):
        if name in simulation.nodes and injector.durability.can_lose_data(*names, name):
            names.append(name)
    kind = random.choice(["pause", "full_disk", "write_errors", "slow_disk", *["partition"] * 3])
    injector.record_fault("progress_despite_minority_fault", kind, names)
    links = []
    for name in names:
        disk, process = simulation.disks[name], simulation.processes[name]
        simulation.monitor.replies.failing_disk_names.add(name)
        match kind:
            case "pause":
                process.pause()
            case "full_disk":
                disk.capacity_bytes = disk.get_used_bytes()
            case "write_errors":
                disk.failure_rate = random.choice([0.3, 1.0])
            case "slow_disk":
                process.thread_delay_ms = (0, random.choice([600, 5_000]))
            case "partition":
                links += injector.draw_links([name], is_two_way=random.random() < 0.4)
    with injector.block_links(links):
        yield
    for name in names:
        disk = simulation.disks[name]
        disk.capacity_bytes, disk.failure_rate = DEFAULT_CAPACITY_BYTES, 0.0
        if process := simulation.processes.get(name):
            process.thread_delay_ms = DEFAULT_THREAD_DELAY_MS
            process.resume()


FAULTS = (
    crash_nodes,
    crash_during_write,
    disconnect_for_many_rounds,
    cut_all_power,
    pause_nodes,
    pause_replicas,
    pause_auditors,
    kill_participants,
    kill_referees,
    partition_network,
    degrade_network,
    step_clocks,
    slow_down_disks,
    slow_down_participants,
    fail_writes,
    wipe_disks,
    restore_old_disks,
    delete_files,
    flip_bits,
    wipe_quorum_intersection,
    damage_uncommitted_entries,
    destroy_machine,
)
