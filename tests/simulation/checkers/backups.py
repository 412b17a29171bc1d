"""P3: a node deletes a backup only if a second bucket has it, or the archive is replicated."""

from functools import partial

from roundledger.storage.segment import SegmentFile
from tests.simulation.checkers import require_condition
from tests.simulation.disk import MemoryDisk

CONTENT_SUFFIXES = ("backup", "uploads", "compacted", "sum")


def watch_backups(simulation):
    for node_name in simulation.disks:
        watch_node_backups(simulation, node_name)


def watch_node_backups(simulation, node_name):
    disk = simulation.disks[node_name]
    disk.delete_file = partial(_delete_file, simulation, node_name, disk.delete_file)


def check_released_backups(simulation, stripe_index, source_name, target_name):
    """The target has the backup or the content of each round that the source has backed up."""
    monitor = simulation.monitor
    if monitor.durability.has_lost_data(target_name) or (
        target_name in monitor.replies.failing_disk_names
    ):
        return
    previous = monitor.timeline.states[-2].terms.groups[stripe_index]
    target_files = simulation.disks[target_name].copy_image()
    for name in simulation.disks[source_name].copy_image():
        stem, _, suffix = name.rpartition(".")
        is_backup = name.startswith(f"stripe-{stripe_index}/") and suffix == "backup"
        if is_backup and int(stem.rpartition("/")[2]) <= previous.required_round:
            is_copied = any(f"{stem}.{item}" in target_files for item in CONTENT_SUFFIXES)
            require_condition(is_copied, "P3", "%s lacks the released %s", target_name, name)
            monitor.counts["moved_backup"] += 1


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
