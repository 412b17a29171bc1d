"""Finds and opens every source of a `restore`, without changing any of them."""

import asyncio
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from roundledger.harness.cluster import LocalCluster
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery.archive_source import download_archive_sources
from roundledger.owner.recovery.backup import copy_run_files
from roundledger.owner.recovery.node_copies import StoppedNodes, find_stopped_nodes
from roundledger.owner.recovery.node_source import check_lost_run, download_node_source
from roundledger.owner.recovery.sources import Source, open_source
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.storage.disk import lock_directory

SCRATCH_NAME = ".roundledger-sources"


@dataclass(frozen=True)
class OpenedSources:
    sources: Sequence[Source]
    # The owner's run directories and backups, one for each set of URLs.
    directories: Sequence[RunDirectory]
    stopped_nodes: Sequence[StoppedNodes]

    def hold_run(self) -> None:
        """Keep the stopped replicas from going on. Raise if the run is alive by now."""
        for directory in self.directories:
            asyncio.run(check_lost_run(directory))
        for source in self.sources:
            if source.has_grown():
                raise ConfigurationError(
                    f"{source.name} has got further ledger entries meanwhile, so the run is alive "
                    "although no replica answers this machine; stop its nodes first"
                )
        for nodes in self.stopped_nodes:
            nodes.hold_replicas()


@contextmanager
def create_scratch_directory(successor_path: Path) -> Iterator[Path]:
    """It is not in the system's temporary directory, which may be too small for a checkpoint."""
    is_new, root = not successor_path.exists(), successor_path / SCRATCH_NAME
    try:
        with lock_directory(root):
            try:
                root.chmod(0o700)
                shutil.rmtree(root / "files", ignore_errors=True)  # A killed command left it.
                yield root / "files"
            finally:
                shutil.rmtree(root, ignore_errors=True)
    finally:
        if is_new:
            with suppress(OSError):  # It holds a result.
                successor_path.rmdir()


def open_sources(
    owner: Owner,
    paths: Sequence[Path],
    scratch_path: Path,
    report_note: Callable[[str], None],
    *,
    skips_archive: bool,
) -> OpenedSources:
    """Open the directory of `owner`, `paths`, the nodes that those name, and the archive."""
    unique_paths = {path.resolve(): path for path in (owner.directory.path, *paths)}.values()
    sources = [open_source(path, owner, report_note) for path in unique_paths]
    directories = [RunDirectory(item.owner_path.parent) for item in sources if item.owner_path]
    by_urls = {frozenset(item.read_urls().urls.values()): item for item in reversed(directories)}
    stopped_nodes = []
    for index, directory in enumerate(directories):
        path, source = scratch_path / f"nodes-{index}", None
        if directory in by_urls.values():
            download = download_node_source(directory, "the restored nodes", path, report_note)
            source = asyncio.run(download)
        if not source and (nodes := find_stopped_nodes(directory)):
            report_note(f"Reading a copy of the nodes in {directory.nodes_path}.")
            stopped_nodes.append(nodes)
            source = asyncio.run(_read_stopped_nodes(nodes, path, report_note))
        sources += filter(None, [source])
    if not skips_archive:
        sources += download_archive_sources(directories, scratch_path)
    return OpenedSources(sources, list(by_urls.values()), stopped_nodes)


async def _read_stopped_nodes(
    nodes: StoppedNodes, scratch_path: Path, report_note: Callable[[str], None]
) -> Source:
    name, copy = f"the nodes in {nodes.directory.nodes_path}", RunDirectory(scratch_path / "run")
    try:
        copy_run_files(Owner(nodes.directory.path), copy.path)
        shutil.rmtree(copy.nodes_path, ignore_errors=True)
        nodes.copy_nodes(copy)
        async with LocalCluster(copy.path, tolerates_faults=True):
            source = await download_node_source(copy, name, scratch_path / "backup", report_note)
        return source or Source(name, problems=["no replica has started"])
    except (RoundledgerError, OSError) as error:
        return Source(name, problems=[str(error)])
