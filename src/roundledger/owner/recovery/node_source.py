"""Nodes that run on copies of their disks, and so serve only reads, as a source of `restore`."""

import asyncio
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from roundledger.client.calls.session import Session
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.orders import present_credential
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery.backup import copy_run_files, download_fingerprints
from roundledger.owner.recovery.history_directory import download_history, open_history
from roundledger.owner.recovery.sources import Source, open_history_source, verify_own_certificate
from roundledger.owner.requests import open_session
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS, Status
from roundledger.protocol.api.restores import GET_RESTORE, RestoreReply
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import RequestError, UnavailableError, WrongNodeError
from roundledger.protocol.rpc import Endpoint, ReplyT

# An overloaded run must not be taken for a lost one.
REPLICA_TIMEOUT_MS = 15_000


async def _call_replicas(
    session: Session, endpoint: Endpoint[Read, ReplyT]
) -> dict[str, ReplyT | RequestError]:
    """Return the reply or the error reply of each replica of this run that answers."""
    replies: dict[str, ReplyT | RequestError] = {}

    async def call_replica(name: str) -> None:
        try:
            replies[name] = await session.transport.call(
                name, endpoint, Read(), timeout_ms=REPLICA_TIMEOUT_MS
            )
        except WrongNodeError:
            pass
        except RequestError as error:
            # Only a node's own reply has a position.
            if error.position or not isinstance(error, UnavailableError):
                replies[name] = error

    await asyncio.gather(*map(call_replica, session.replica_names))
    return replies


async def _ask_replicas(session: Session) -> list[RestoreReply]:
    """Return the replies of held replicas. Raise if any replica answers, and none is held."""
    statuses, restores = await asyncio.gather(
        _call_replicas(session, GET_STATUS), _call_replicas(session, GET_RESTORE)
    )
    replies = [item for item in restores.values() if isinstance(item, RestoreReply)]
    names = ", ".join(sorted(statuses.keys() | restores.keys()))
    if not names or any(item.nonce is not None or item.is_contradicted for item in replies):
        return replies
    if replies:
        raise ConfigurationError(
            "the run's replicas still answer, and can finalize further rounds; use "
            "`roundledger hand-over`, or run `roundledger backup` and then stop them"
        )
    final_round = max(
        (i.final_round for i in statuses.values() if isinstance(i, Status)), default=0
    )
    raise ConfigurationError(
        f"the replicas {names} still answer, with at least {final_round} final rounds, and the run "
        "may go on once they have a quorum. Start the other replicas, or run `roundledger "
        "declare-lost` for those that are gone. If that is impossible, stop them, copy the nodes' "
        "directories to nodes/ of the run directory, and repeat the command"
    )


async def check_lost_run(directory: RunDirectory) -> None:
    """Raise if the run is alive."""
    async with open_session(directory) as session:
        await _ask_replicas(session)


async def download_node_source(
    directory: RunDirectory, name: str, scratch_path: Path, report_note: Callable[[str], None]
) -> Source | None:
    """Write a backup to `scratch_path`. Return None if no replica answers, and raise if alive."""
    run, problems = directory.read_run(), list[str]()
    async with open_session(directory) as session:
        if not (replies := await _ask_replicas(session)):
            return None
        owner = Owner(directory.path)
        present_credential(session, owner.format_credential())
        history = open_history(scratch_path, run)
        copy_run_files(owner, scratch_path)
        try:
            await download_history(session, history, directory.shards_path)
            await download_fingerprints(session, Owner(scratch_path))
        except RequestError as error:
            # A missing object causes its own refusal, but only the ledger shows what is missing.
            if history.certificate_path.exists():
                report_note(f"Not read completely: {name}: {error}")
            else:
                problems.append(str(error))
        replies += await _ask_replicas(session)
    source = open_history_source(name, history)
    presented = filter(None, (reply.certificate for reply in replies))
    return replace(
        source,
        certificates=[*source.certificates, *(verify_own_certificate(c, run) for c in presented)],
        owner_path=RunDirectory(scratch_path).owner_path,
        problems=problems,
    )
