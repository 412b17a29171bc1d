"""Lists the parts of an incomplete final round that one disk can still read."""

from contextlib import suppress

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.server.aggregator.store.final_index import UPDATE_LOCATIONS, Location
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.storage.disk import DamagedRecordError


class RoundInventory(Message, frozen=True):
    # Into the round's headers.
    update_indexes: tuple[Unsigned, ...]
    # Of any lineage.
    delta_digests: tuple[Digest, ...]
    struck_digests: tuple[Digest, ...]
    has_parity: bool
    # A sum file, or a backup.
    has_sum: bool

    def includes_parts(self, other: "RoundInventory") -> bool:
        return (
            set(self.update_indexes).issuperset(other.update_indexes)
            and set(self.delta_digests).issuperset(other.delta_digests)
            and set(self.struck_digests).issuperset(other.struck_digests)
            and self.has_parity >= other.has_parity
            and self.has_sum >= other.has_sum
        )


async def read_inventory(store: StripeStore, commit: StripeCommit) -> RoundInventory:
    """Only a missing or damaged part is omitted. Any other `StorageError` propagates."""
    number, history, size = commit.round_number, store.history, store.stripe.payload_bytes
    index = await history.find_index(number)

    async def has_update(update_index: int, digest: Digest) -> bool:
        with suppress(DamagedRecordError):
            await store.rounds.read(number, [digest])
            return True
        if index and index.location in UPDATE_LOCATIONS:
            with suppress(DamagedRecordError):
                await history.read_updates(index, update_index * size, (update_index + 1) * size)
                return True
        return bool(await history.find_kept_update(number, update_index))

    deltas, struck, has_sum = [], [], await store.backups.is_intact(commit)
    abandoned = map(store.stripe.extract_commit, store.ledger.list_abandoned_commits(number))
    for item in commit, *abandoned:
        with suppress(DamagedRecordError):
            await store.read_delta(number, item.result.delta)
            deltas.append(item.result.delta)
    for header in await store.ledger.fetch_struck_headers(number):
        with suppress(DamagedRecordError):
            await store.read_struck(number, header.body.update_digest)
            struck.append(header.body.update_digest)
    if index and index.location is Location.SUM:
        with suppress(DamagedRecordError):
            await store.read_sum(index)
            has_sum = True
    rows = enumerate(await store.list_update_digests(commit))
    return RoundInventory(
        tuple([row[0] for row in rows if await has_update(*row)]),
        tuple(deltas),
        tuple(struck),
        bool(await history.find_parity(number)),
        has_sum,
    )
