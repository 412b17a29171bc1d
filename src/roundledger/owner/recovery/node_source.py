"""Nodes that run on copies of their disks, and so serve only reads, as a source of `restore`."""

import asyncio
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from roundledger.client.calls.session import Session
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.orders import present_credential
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery.backup import download_fingerprints
from roundledger.owner.recovery.history_directory import (
    HistoryDirectory,
    download_history,
)
from roundledger.owner.recovery.sources import Source, open_history_source, verify_own_certificate
from roundledger.owner.requests import open_session
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.restores import GET_RESTORE, RestoreReply
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import RequestError, UnavailableError, WrongNodeError
from roundledger.server.ledger_identity.markers import mark_copied_directory
from roundledger.storage.disk import FileDisk, lock_directory

# An overloaded run must not be taken for a lost one.
REPLICA_TIMEOUT_MS = 15_000
_ALIVE_MESSAGE = (
    "the run's replicas still answer, and can finalize further rounds; use "
    "`roundledger hand-over`, or run `roundledger backup` and then stop them"
)


def mark_node_copies(directory: RunDirectory) -> bool:
    """Make the stopped nodes in `directory` serve only reads. Return whether it has their data."""
    nodes = list(map(directory.get_node_directory, directory.read_urls().urls))
    if not all(node.config_path.exists() for node in nodes):
        return False
    names = directory.list_replica_names()
    replicas = map(directory.get_node_directory, names)
    # An absolute path can be that of another run on this machine.
    paths = [node.path / node.read_config().data_directory for node in replicas]
    paths = [path for path in paths if path.is_relative_to(directory.path) and path.is_dir()]
    if 2 * len(paths) <= len(names):
        return False
    for path in paths:
        with lock_directory(path):
            mark_copied_directory(FileDisk(path))
    return True


async def _ask_replicas(session: Session) -> list[RestoreReply]:
    """Return the replies of those that answer. Raise if they may finalize further rounds."""

    async def ask_replica(name: str) -> RestoreReply | None:
        try:
            return await session.transport.call(
                name, GET_RESTORE, Read(), timeout_ms=REPLICA_TIMEOUT_MS
            )
        except (UnavailableError, WrongNodeError):
            return None
        except RequestError as error:
            raise ConfigurationError(f"{_ALIVE_MESSAGE}. {name} says: {error}") from error

    replies = list(filter(None, await asyncio.gather(*map(ask_replica, session.replica_names))))
    if replies and not any(item.nonce is not None or item.is_contradicted for item in replies):
        raise ConfigurationError(_ALIVE_MESSAGE)
    return replies


async def download_node_source(
    owner: Owner, scratch_path: Path, report_note: Callable[[str], None]
) -> Source | None:
    """Return None if no replica answers, and raise if the run is alive."""
    directory, run, name = owner.directory, owner.run, "the restored nodes"
    async with open_session(directory) as session:
        if not (replies := await _ask_replicas(session)):
            return None
        present_credential(session, owner.format_credential())
        history = HistoryDirectory(scratch_path / "nodes", run)
        try:
            await download_history(session, history, directory.shards_path)
            await download_fingerprints(session, owner)
        except RequestError as error:
            report_note(f"Not read completely: {name}: {error}")
        replies += await _ask_replicas(session)
    source = open_history_source(name, history)
    presented = filter(None, (reply.certificate for reply in replies))
    certificates = [*source.certificates, *(verify_own_certificate(c, run) for c in presented)]
    return replace(source, certificates=certificates)
