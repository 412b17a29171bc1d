"""Asks each node that a fault hit whether it has recovered its copy of the final rounds."""

import asyncio
from collections.abc import Iterable, Sequence
from random import Random

from roundledger.client.reader import Reader
from roundledger.client.session import Session
from roundledger.concurrency import run_concurrently
from roundledger.harness.loadtest.history import FaultRecord
from roundledger.harness.loadtest.scenario import FaultKind
from roundledger.protocol.api.stripes import GET_SUM, GET_UPDATES, ObjectRead, UpdatesRead
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.replies import NotFoundError, RequestError
from roundledger.protocol.rpc import Transport
from roundledger.verify.export_directory import ExportDirectory
from roundledger.verify.export_updates import UPDATES_RANGE_BYTES

REPAIR_TIMEOUT_MS = 60_000
# A node must answer even if one of these is never undone.
_SURVIVABLE_KINDS = {
    FaultKind.FLIP_BITS,
    FaultKind.SLOW_CPU,
    FaultKind.SLOW_DISK,
    FaultKind.SLOW_NETWORK,
    FaultKind.CLOCK_JUMP,
}


def list_recovered_targets(faults: Sequence[FaultRecord]) -> list[str]:
    lost_names = {
        name
        for fault in faults
        if fault.end_seconds is None and fault.kind not in _SURVIVABLE_KINDS
        for name in fault.target_names
    }
    return sorted({name for fault in faults for name in fault.target_names} - lost_names)


async def find_unrepaired_copies(
    transport: Transport,
    node_names: Iterable[str],
    entries: Sequence[bytes],
    commits: Sequence[CommittedRound],
    export: ExportDirectory,
) -> list[str]:
    """Return one message for each node that does not serve `entries` or the exported updates."""
    manifest = export.run.manifest

    async def inspect_node(name: str) -> str | None:
        session = Session(transport, [name], Random(), retry_timeout_ms=REPAIR_TIMEOUT_MS)
        try:
            if name in manifest.list_replica_names():
                stream = Reader(session).follow_entries(1, len(entries))
                if [entry async for entry in stream] != entries:
                    raise VerificationError("its ledger differs from the recorded one")
            for stripe_index in range(manifest.recipe.stripe_count):
                if name in manifest.list_group_names(stripe_index):
                    for commit in commits:
                        await _compare_updates(session, name, export, commit, stripe_index)
        except (RequestError, VerificationError) as error:
            return f"{name} has not recovered: {error}"
        return None

    return [message for message in await run_concurrently(map(inspect_node, node_names)) if message]


async def _compare_updates(
    session: Session, name: str, export: ExportDirectory, commit: CommittedRound, stripe_index: int
) -> None:
    if not commit.contribution_count:
        return  # Convictions emptied the round, so the export has no file for it.
    target = (stripe_index, commit.round_number, commit.results[stripe_index].aggregate)
    try:
        if export.get_pruned_path(commit.round_number).exists():
            await session.call([name], GET_UPDATES, UpdatesRead(*target, max_bytes=1))
            return
        with export.get_updates_path(commit.round_number, stripe_index).open("rb") as file:
            while expected := await asyncio.to_thread(file.read, UPDATES_RANGE_BYTES):
                offset = file.tell() - len(expected)
                request = UpdatesRead(*target, offset=offset, max_bytes=len(expected))
                if bytes((await session.call([name], GET_UPDATES, request)).data) != expected:
                    raise VerificationError(f"its updates of round {commit.round_number} differ")
    except NotFoundError:
        # Retention replaces the updates by their sum, perhaps after the export.
        await session.call([name], GET_SUM, ObjectRead(*target, max_bytes=1))
