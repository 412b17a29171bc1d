"""Copies stopped nodes to a scratch directory, so that reading them leaves their data as it is.

A started node changes its log and its anchor, and an aggregator would write to the archive.
"""

import shutil
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from roundledger.owner.directory import RunDirectory
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.config import NodeDirectory
from roundledger.server.ledger_identity.markers import mark_copied_directory
from roundledger.storage.disk import FileDisk, lock_directory
from roundledger.storage.local_files import RECOVERY_DIRECTORY_NAME

# An aggregator reads, replaces or unlinks the files in these directories, so the copy has symbolic
# links to them. It appends to those of open rounds, and to the results of final ones.
_LINKED_DIRECTORY_NAMES = {"final", "initial-weights", "shards", "snapshots", "sums", "weights"}
_RESULT_SUFFIX = ".result"
_DATA_NAME = "data"


@dataclass(frozen=True)
class StoppedNodes:
    directory: RunDirectory
    # By node name: each data directory that a replica or an aggregator of this run has used.
    data_paths: dict[str, Path]

    @property
    def replica_paths(self) -> list[Path]:
        return [self.data_paths[name] for name in NodeRole.REPLICA.select_names(self.data_paths)]

    def copy_nodes(self, target: RunDirectory) -> None:
        """Write the nodes and their URLs to `target`. Its replicas serve only reads."""
        directory, urls = self.directory, self.directory.read_urls()
        voter_names = directory.list_replica_names()
        for name in voter_names:
            if not (path := directory.get_node_directory(name).config_path).exists():
                raise ConfigurationError(f"{path} is missing, and no ledger starts without {name}")
        if 2 * len(self.data_paths.keys() & voter_names) <= len(voter_names):
            raise ConfigurationError(
                f"only {', '.join(map(str, self.replica_paths))} has a replica's data, and the "
                f"ledger needs that of a majority of its {len(voter_names)} replicas"
            )
        names = [
            name
            for name in (*voter_names, *NodeRole.AGGREGATOR.select_names(urls.urls))
            if name in urls.urls and directory.get_node_directory(name).config_path.exists()
        ]
        with ExitStack() as stack:
            for path in self.data_paths.values():
                stack.enter_context(lock_directory(path))
            for name in names:
                self._copy_node(name, target.get_node_directory(name))
        replace(urls, urls={name: urls.urls[name] for name in names}).write(target.urls_path)

    def hold_replicas(self) -> None:
        """Make the replicas serve only reads from their next start on."""
        for path in self.replica_paths:
            with lock_directory(path):
                mark_copied_directory(FileDisk(path))

    def _copy_node(self, name: str, target: NodeDirectory) -> None:
        node, data_path = self.directory.get_node_directory(name), self.data_paths.get(name)
        config = node.read_config()
        is_replica = config.role is NodeRole.REPLICA
        own_data_path = node.path / config.data_directory

        def list_ignored_names(parent: str, names: Sequence[str]) -> list[str]:
            paths = own_data_path, node.path / _DATA_NAME, Path(parent, RECOVERY_DIRECTORY_NAME)
            return [item for item in names if Path(parent, item) in paths]

        def copy_file(source: str, destination: str) -> None:
            path = Path(destination)
            is_linked = _LINKED_DIRECTORY_NAMES.intersection(path.relative_to(target.path).parts)
            if is_linked and not is_replica and path.suffix != _RESULT_SUFFIX:
                path.symlink_to(Path(source).absolute())
            else:
                shutil.copy2(source, path)

        for source, path in (node.path, target.path), (data_path, target.path / _DATA_NAME):
            if source:
                shutil.copytree(source, path, ignore=list_ignored_names, copy_function=copy_file)
        if is_replica and data_path:
            mark_copied_directory(FileDisk(target.path / _DATA_NAME))
        # No bucket and no retention. The disk has no room to keep free, because nothing is added.
        cache_bytes = config.settings.aggregator.cache_bytes
        aggregator = AggregatorSettings(cache_bytes=cache_bytes, min_free_bytes=0, gateway_count=0)
        settings = replace(config.settings, aggregator=aggregator)
        target.write_config(replace(config, data_directory=_DATA_NAME, settings=settings))


def find_stopped_nodes(directory: RunDirectory) -> StoppedNodes | None:
    """Return None unless a replica has data on this machine."""
    run_id, data_paths = directory.read_run().run_id, {}
    names = directory.read_urls().urls
    for name in (*NodeRole.REPLICA.select_names(names), *NodeRole.AGGREGATOR.select_names(names)):
        node = directory.get_node_directory(name)
        has_config = node.config_path.exists()
        path = node.path / (node.read_config().data_directory if has_config else _DATA_NAME)
        # An absolute path can be that of another run on this machine.
        if (path / f"identity.{name}.{run_id.hex()[:16]}").exists():
            data_paths[name] = path
    nodes = StoppedNodes(directory, data_paths)
    return nodes if nodes.replica_paths else None
