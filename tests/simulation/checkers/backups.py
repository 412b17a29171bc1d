"""P3: a node deletes a backup only if a second bucket has it, or the archive is replicated."""

from functools import partial

from roundledger.storage.segment import SegmentFile
from tests.simulation.checkers import require_condition
from tests.simulation.disk import MemoryDisk


def watch_backups(simulation):
    for node_name, disk in simulation.disks.items():
        disk.delete_file = partial(_delete_file, simulation, node_name, disk.delete_file)


def _delete_file(simulation, node_name, delete_file, name):
    if name.endswith(".backup"):
        simulation.monitor.guard_check(_check_eviction, simulation, node_name, name)
    delete_file(name)


def _check_eviction(simulation, node_name, name):
    simulation.monitor.counts["evicted_backup"] += 1
    if (bucket := simulation.backup_archive) is None:
        is_replicated = simulation.aggregator_settings.is_archive_replicated
        require_condition(is_replicated, "P3", "%s deleted %s, the only copy", node_name, name)
        return
    copy = MemoryDisk(0)
    copy.restore_image({name: simulation.disks[node_name].copy_image()[name]})
    with SegmentFile(copy, name) as segment:
        # The first record names the commit.
        records = [record.payload for record in segment.scan() if record.payload][1:]
    is_copied = all(bucket.is_durable(bytes(record)) for record in records)
    require_condition(is_copied, "P3", "%s deleted %s before its copy was durable", node_name, name)
