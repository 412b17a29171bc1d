"""Whole runs on copies of their disks: a move, and the restore of an old backup."""

import asyncio
from typing import NamedTuple

from roundledger.protocol.api.common import Read
from roundledger.protocol.api.restores import GET_RESTORE
from roundledger.protocol.orders import ContinueInPlace, RestoreId
from roundledger.server.aggregator.store.archive import decode_checked
from roundledger.server.aggregator.store.final_index import FinalIndex
from roundledger.server.ledger_identity.markers import LOSS_MARKER_NAME, STAMP_FILE_NAME
from tests.simulation.checkers import require_condition
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import wait_until

# Several rounds of any configuration.
OBSERVATION_SECONDS = 8


class Backup(NamedTuple):
    """All by node name."""

    images: dict
    node_images: dict
    copy_counts: dict
    node_names: tuple
    replica_names: tuple


def _copy_disks(disks):
    return {name: disk.copy_image() for name, disk in disks.items()}


async def take_backup(injector):
    """Copy every disk as a power cut leaves it. `restore_backup` uses the last one."""
    simulation = injector.simulation
    if (
        simulation.replica_names != simulation.voter_names
        or len(injector.durability.replica_groups) > 1
    ):
        return  # `restore_backup` could not tell which replicas will serve.
    injector.record_fault("backup")
    injector.kill_processes(simulation.node_names, loses_power=True)
    simulation.backup = Backup(
        _copy_disks(simulation.disks),
        _copy_disks(simulation.node_disks),
        {name: disk.copy_count for name, disk in simulation.disks.items()},
        tuple(simulation.node_names),
        tuple(simulation.replica_names),
    )
    injector.start_processes(simulation.node_names)


async def move_run(simulation):
    """Start on copies of the latest disks. No command may be logged before the owner's order."""
    await _wait_for_replicas(simulation)
    for name in filter(simulation.processes.get, simulation.node_names):
        simulation.kill_process(name)
    for name, image in _copy_disks(simulation.disks).items():
        simulation.disks[name].restore_image(image, is_file_copy=True)
    for name in simulation.node_names:
        simulation.start_process(name)
    await _wait_for_replicas(simulation)
    session = simulation.create_session("owner")
    reply = await session.call_replica(GET_RESTORE, Read())
    await asyncio.sleep(OBSERVATION_SECONDS / 4)
    is_held = reply.nonce and not any(simulation.monitor.log[reply.position.log_index :])
    require_condition(is_held, "restore", "the copies went on without the owner's order")
    await simulation.submit_order(ContinueInPlace(RestoreId(nonce=reply.nonce)))
    simulation.monitor.counts["move"] += 1


def _has_joined(backup, name):
    """It may also have been destroyed since."""
    image, node_image = backup.images[name], backup.node_images[name]
    has_origin = any(item.startswith("origin.") for item in node_image)
    return has_origin and STAMP_FILE_NAME in image and LOSS_MARKER_NAME not in image


def _is_archived(archive, round_number):
    suffixes = f"/{round_number:010}/index", f"/{round_number:010}/sum-index"
    objects = archive.objects if archive else {}
    return any(
        key.endswith(suffixes) and decode_checked(data, FinalIndex) for key, data in objects.items()
    )


async def restore_backup(simulation):
    """Start a second cluster on the backup. It must not extend a ledger that has gone on."""
    backup = simulation.backup
    if not backup or not all(_has_joined(backup, name) for name in backup.replica_names):
        return
    is_file_copy = simulation.create_random().random() < 0.5
    cluster = SimulatedCluster(
        simulation.loop, simulation.keyed_run, simulation.configuration.referee_count
    )
    cluster.allows_restarts, cluster.build_invitation = True, simulation.build_invitation
    for name in backup.node_names:
        if name not in cluster.node_names:
            cluster.add_machine(name)
    cluster.node_names[:] = backup.node_names
    cluster.replica_names[:] = cluster.voter_names[:] = backup.replica_names
    cluster.replica_settings = simulation.replica_settings
    cluster.aggregator_settings = simulation.aggregator_settings
    if simulation.archive:
        cluster.archive = simulation.archive.copy_objects()
    for name in cluster.node_names:
        disk = cluster.disks[name]
        disk.copy_count = backup.copy_counts[name]
        disk.restore_image(backup.images[name], is_file_copy=is_file_copy)
        cluster.node_disks[name].restore_image(backup.node_images[name])
        cluster.start_node(name)
    await _wait_for_replicas(cluster)
    await _check_restored_cluster(simulation, cluster, is_file_copy)
    for name in list(cluster.processes):
        cluster.kill_process(name)


async def _check_restored_cluster(simulation, cluster, is_file_copy):
    session, commands = cluster.create_session("owner"), []
    first = await session.call_replica(GET_RESTORE, Read())
    require_condition(first.nonce or not is_file_copy, "restore", "no copy was detected")
    final_round = max(cluster.nodes[name].state.final_round for name in cluster.replica_names)
    witnesses = {
        name: store
        for name, store in simulation.certificate_stores.items()
        if store.certificate and store.certificate.finalization.round_number > final_round
    }

    def start_participants(names):
        for name in names:
            index = simulation.participant_indexes[name]
            plan = simulation.configuration.participants[index]
            roles = {"is_host": plan.is_host, "is_auditor": plan.is_auditor}
            yield name, cluster.start_participant(index, name=name, **roles)

    def require_no_finalization():
        last_round = max(cluster.nodes[name].state.final_round for name in cluster.replica_names)
        require_condition(last_round == final_round, "restore", "round %s forked", last_round)

    if not is_file_copy and _is_archived(cluster.archive, final_round + 1):
        names = dict(start_participants(simulation.certificate_stores))  # Without certificates.
        await asyncio.sleep(2 * OBSERVATION_SECONDS)
        require_no_finalization()
        simulation.monitor.counts["restored_behind_archive"] += 1
        for name in names:
            cluster.kill_process(name)
    for name, participant in start_participants(witnesses):
        participant.resources.certificate_store = witnesses[name]
    if not is_file_copy:
        if not witnesses:
            return
        logs = [cluster.nodes[name].log for name in cluster.replica_names]
        await wait_until(lambda: all(log.holds for log in logs), 1000 * OBSERVATION_SECONDS)
    await asyncio.sleep(0.5)  # Every replica applies the entries before the hold.
    for name in cluster.replica_names:
        cluster.nodes[name].applier.entry_listeners.append(
            lambda outcome: commands.append(outcome.command)
        )
    await asyncio.sleep(OBSERVATION_SECONDS)
    require_condition(not any(commands), "restore", "a restored ledger logged %s", commands)
    require_no_finalization()
    last = await session.call_replica(GET_RESTORE, Read())
    require_condition(last.is_contradicted or not witnesses, "restore", "a witness was ignored")
    simulation.monitor.counts["restored_copy" if is_file_copy else "restored_snapshot"] += 1


async def _wait_for_replicas(cluster):
    names = set(cluster.voter_names)
    names -= set(getattr(cluster, "destroyed_names", ()))
    await wait_until(lambda: all(map(cluster.is_ready, names)), interval_ms=20)
