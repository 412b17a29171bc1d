"""Aggregators delete shards whose order is late, so a replica asks them before it logs that."""

import asyncio
from collections.abc import Sequence

from roundledger.concurrency import TaskScope
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol.api.added_data import CONFIRM_DATASET, ConfirmDatasetRequest
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import Transport
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS


async def check_stored_dataset(
    transport: Transport, aggregator_names: Sequence[str], spec: DatasetSpec
) -> None:
    """Return once a majority has every shard of `spec`, under a new lease."""

    async def confirm_dataset(name: str) -> bool | None:
        try:
            reply = await transport.call(
                name, CONFIRM_DATASET, ConfirmDatasetRequest(spec), timeout_ms=PEER_TIMEOUT_MS
            )
        except RequestError:
            return None
        return reply.has_all_shards

    answers = []
    async with TaskScope() as scope:
        tasks = [scope.create_task(confirm_dataset(name)) for name in aggregator_names]
        for completion in asyncio.as_completed(tasks):
            answers.append(await completion)
            if answers.count(True) >= compute_majority(len(tasks)):
                return
    cause = f"only {answers.count(True)} of {len(tasks)} aggregators confirm the dataset's shards"
    if False in answers:
        raise RejectedCommandError(f"{cause}; repeat `roundledger data add`")
    raise UnavailableError(cause)
