"""Compares a stored copy of a final round with its aggregate digest."""

import asyncio
from contextlib import suppress

from roundledger.protocol.errors import VerificationError
from roundledger.server.aggregator.store.archived_rounds import ArchivedRounds
from roundledger.server.aggregator.store.final_index import FinalIndex, Location
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.storage.disk import DamagedRecordError


async def verify_local_content(store: StripeStore, index: FinalIndex) -> None:
    """Report the round for repair and raise `DamagedRecordError` unless it has the right sum."""
    commit = index.commit
    if index.location is Location.SUM:
        await store.read_sum(index)
        return
    stripe_sum = await store.compute_sum(commit)
    if await asyncio.to_thread(stripe_sum.compute_digest) != commit.result.aggregate:
        store.record_damage(commit.round_number)
        raise DamagedRecordError(f"this copy of round {commit.round_number} differs from its sum")


async def has_committed_sum(archive: ArchivedRounds, index: FinalIndex) -> bool:
    """Return whether the archived updates that `index` names are intact and have the right sum."""
    with suppress(DamagedRecordError, VerificationError):
        await archive.compute_sum(index)
        return True
    return False
