"""Writes a backup of a running run.

It is a run directory without the nodes' data and signing keys, so it cannot be started in place.
"""

import os
from contextlib import suppress
from pathlib import Path

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.orders import present_credential
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery.history_directory import (
    HistoryReport,
    download_history,
    open_history,
)
from roundledger.owner.takedown.sealed_fingerprints import download_records
from roundledger.protocol.errors import ConfigurationError
from roundledger.server.config import MANIFEST_FILE, SERVER_IDENTITY_FILE, NodeDirectory
from roundledger.storage.closing_files import CLOSING_NAME, read_closing_file, update_closing_file
from roundledger.storage.disk import lock_directory
from roundledger.storage.local_files import list_visible_paths, write_file


async def write_backup(session: Session, owner: Owner, path: Path) -> HistoryReport:
    """Create the backup in the directory `path`, or update an earlier one of the same run."""
    history, backup = open_history(path, owner.run), RunDirectory(path)
    _prepare_target(backup, history.root, owner)
    present_credential(session, owner.format_credential())  # On a full link, readers come last.
    with lock_directory(history.root):
        copy_run_files(owner, path)
        if (closing_path := owner.directory.path / CLOSING_NAME).exists():
            update_closing_file(path / CLOSING_NAME, read_closing_file(closing_path))
        report = await download_history(session, history, owner.directory.shards_path)
        await download_fingerprints(session, Owner(path))
    return report


async def download_fingerprints(session: Session, owner: Owner) -> None:
    """Complete `owner/` with the hashes of the data that other copies of it have excluded."""
    if (await Reader(session).fetch_takedowns()).exclusions:
        await download_records(session, owner)


def _prepare_target(backup: RunDirectory, history_path: Path, owner: Owner) -> None:
    path = backup.path
    if path.resolve().is_relative_to(owner.directory.path.resolve()):
        raise ConfigurationError(f"{path} is inside the run directory; choose another disk")
    if path.exists() and not (
        path.is_dir() and (history_path.is_dir() or not list_visible_paths(path))
    ):
        raise ConfigurationError(f"{path} is neither an empty directory nor a backup")
    if (path / MANIFEST_FILE).exists() and (run := backup.read_run()) != owner.run:
        raise ConfigurationError(f"{path} is a backup of run {run.run_id.hex()}")
    path.mkdir(mode=0o700, parents=True, exist_ok=True)


def copy_run_files(owner: Owner, path: Path) -> None:
    with owner.lock_files():
        for name in _list_run_files(owner.directory):
            write_file(path / name, (owner.directory.path / name).read_bytes(), is_secret=True)


def _list_run_files(directory: RunDirectory) -> list[Path]:
    """Return the relative paths of what `restore` and the owner's other commands read."""
    paths = [
        directory.path / MANIFEST_FILE,
        directory.run_file_path,
        directory.urls_path,
        directory.revocations_path,
        directory.authority_path,
        directory.peers_path,
        *directory.path.glob("node-orders.*"),
        directory.invite_count_path,
        *directory.owner_path.rglob("*"),
        *directory.path.glob("applied-exclusion-*.bin"),
    ]
    for node in map(NodeDirectory, directory.nodes_path.glob("*")):
        paths += node.config_path, node.path / SERVER_IDENTITY_FILE
        with suppress(ConfigurationError):
            for archive in node.read_config().settings.aggregator.list_archives():
                paths.append(node.path / archive.secret_key_file)
    names = (Path(os.path.relpath(path, directory.path)) for path in paths if path.is_file())
    return [name for name in names if name.parts[0] != os.pardir]
