"""Obtains the deltas and struck updates that stay with a round for good."""

from collections.abc import Iterator
from contextlib import contextmanager

from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import NotFoundError, RequestError
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.final_index import RoundResult
from roundledger.server.aggregator.store.records import StoredObject
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.verified import verify_record
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.storage.disk import DamagedRecordError, StorageError


@contextmanager
def _require_damage(local_error: Exception) -> Iterator[None]:
    """An object that the peers lack is not lost if this disk has only failed to open its file."""
    try:
        yield
    except NotFoundError:
        if isinstance(local_error, DamagedRecordError | VerificationError):
            raise
        raise local_error from None


async def collect_result(store: StripeStore, peers: PeerGroup, commit: StripeCommit) -> RoundResult:
    number = commit.round_number

    async def obtain_delta(digest: Digest) -> bytes:
        try:
            return bytes(await store.load_delta(number, digest))
        except StorageError as error:
            with _require_damage(error):
                return await fetch_delta(store, peers, number, digest)

    async def obtain_struck(header: SignedHeader) -> StoredObject:
        try:
            record = await store.read_struck(number, header.body.update_digest)
            return await verify_record(store.stripe, header, record)
        except (StorageError, VerificationError) as error:
            with _require_damage(error):
                return await fetch_struck(store, peers, header)

    result = RoundResult({commit.result.delta: await obtain_delta(commit.result.delta)}, {})
    for abandoned in store.ledger.list_abandoned_commits(number):
        digest = abandoned.results[store.stripe.index].delta
        try:
            result.deltas[digest] = await obtain_delta(digest)
        except NotFoundError:
            store.catalog.record_lost_part(number, digest)
    for header in await store.ledger.fetch_struck_headers(number):
        try:
            result.struck[header.body.update_digest] = (await obtain_struck(header)).join_record()
        except NotFoundError:
            store.catalog.record_lost_part(number, header.body.update_digest)
    return result


async def fetch_delta(
    store: StripeStore, peers: PeerGroup, round_number: int, digest: Digest
) -> bytes:
    """Return a delta of any lineage from another member, or else from the archive."""
    try:
        return await peers.fetch_object(round_number, digest)
    except RequestError:
        if store.archive and (delta := await store.archive.find_delta(round_number, digest)):
            return delta
        raise


async def fetch_struck(store: StripeStore, peers: PeerGroup, header: SignedHeader) -> StoredObject:
    """Like `fetch_delta`, for a struck update."""

    async def fetch_update(name: str) -> StoredObject:
        for stored in await peers.fetch_updates(name, store.stripe, [header]):
            return stored
        raise NotFoundError(f"update {header.body.update_digest.hex()} is not held")

    try:
        return await peers.try_members(peers.peer_names, fetch_update)
    except RequestError:
        if stored := await store.saved.find_update(header):
            return stored
        if store.archive and (stored := await store.archive.find_struck(header)):
            return stored
        raise
