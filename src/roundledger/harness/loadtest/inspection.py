"""Asks each node that a fault hit whether it has recovered its copy of the final rounds."""

import asyncio
from collections.abc import Iterable, Sequence
from random import Random

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.concurrency import run_concurrently
from roundledger.harness.loadtest.history import FaultRecord
from roundledger.harness.loadtest.scenario import FaultKind
from roundledger.protocol.api.stripes import GET_SUM, GET_UPDATES, ObjectRead, UpdatesRead
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.groups import StripeGroup
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.replies import NotFoundError, RequestError
from roundledger.protocol.rpc import NodeRole, Transport
from roundledger.training.aggregation import StripeSum
from roundledger.training.layout import get_update_bytes
from roundledger.training.sum_coding import decode_sum
from roundledger.verify.exporting.export_directory import ExportDirectory
from roundledger.verify.exporting.export_updates import UPDATES_RANGE_BYTES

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
    groups: Sequence[StripeGroup],
    entries: Sequence[bytes],
    commits: Sequence[CommittedRound],
    export: ExportDirectory,
    retention_rounds: int | None,
) -> list[str]:
    """Return one message for each node that does not serve `entries` or the exported updates."""
    manifest = export.run.manifest

    async def inspect_stripe(
        session: Session, name: str, commit: CommittedRound, index: int
    ) -> None:
        try:
            await _compare_updates(session, name, export, commit, index)
        except NotFoundError:
            if retention_rounds is None or commit.round_number > len(commits) - retention_rounds:
                raise
            await _compare_sum(session, name, manifest.recipe, commit, index)

    async def inspect_node(name: str) -> str | None:
        session = Session(transport, [name], Random(), retry_timeout_ms=REPAIR_TIMEOUT_MS)
        try:
            if name.startswith(NodeRole.REPLICA):
                stream = Reader(session).follow_entries(1, len(entries))
                if [entry async for entry in stream] != entries:
                    raise VerificationError("its ledger differs from the recorded one")
            for stripe_index, group in enumerate(groups):
                if name in group.member_names:
                    for commit in commits:
                        await inspect_stripe(session, name, commit, stripe_index)
        except (RequestError, VerificationError) as error:
            return f"{name} has not recovered: {error}"
        return None

    return [message for message in await run_concurrently(map(inspect_node, node_names)) if message]


async def _compare_updates(
    session: Session, name: str, export: ExportDirectory, commit: CommittedRound, stripe_index: int
) -> None:
    if not commit.contribution_count:
        return None  # Convictions emptied the round, so the export has no file for it.
    target = (stripe_index, commit.round_number, commit.results[stripe_index].aggregate)
    if export.get_pruned_path(commit.round_number).exists():
        # This member has not pruned the round yet, unless it answers not_found.
        stripe_sum = StripeSum(export.run.manifest.recipe, stripe_index)
        size = get_update_bytes(export.run.manifest.recipe, stripe_index)
        for offset in range(0, commit.contribution_count * size, size):
            request = UpdatesRead(*target, offset=offset, max_bytes=size)
            stripe_sum.add_payloads([(await session.call([name], GET_UPDATES, request)).data])
        return _check_sum(stripe_sum, commit, stripe_index)
    with export.get_updates_path(commit.round_number, stripe_index).open("rb") as file:
        while expected := await asyncio.to_thread(file.read, UPDATES_RANGE_BYTES):
            offset = file.tell() - len(expected)
            request = UpdatesRead(*target, offset=offset, max_bytes=len(expected))
            if bytes((await session.call([name], GET_UPDATES, request)).data) != expected:
                raise VerificationError(f"its updates of round {commit.round_number} differ")
    return None


async def _compare_sum(
    session: Session, name: str, recipe: Recipe, commit: CommittedRound, stripe_index: int
) -> None:
    target = (stripe_index, commit.round_number, commit.results[stripe_index].aggregate)
    data, total_bytes = bytearray(), 1
    while len(data) < total_bytes:
        request = ObjectRead(*target, offset=len(data), max_bytes=UPDATES_RANGE_BYTES)
        reply = await session.call([name], GET_SUM, request)
        data, total_bytes = data + reply.data, reply.total_bytes
    stripe_sum = decode_sum(recipe, stripe_index, data, commit.contribution_count)
    _check_sum(stripe_sum, commit, stripe_index)


def _check_sum(stripe_sum: StripeSum, commit: CommittedRound, stripe_index: int) -> None:
    if stripe_sum.compute_digest() != commit.results[stripe_index].aggregate:
        raise VerificationError(f"its sum of round {commit.round_number} differs")
